package faultline;

import static faultline.Tests.expect;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.MalformedInputException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

final class ErrorsTest {
    private static Object outcomeOf(Exception error) {
        return new Rig((host, port, timeout) -> new Rig.Fake(error)).outcome("read");
    }

    public static void anAsynchronousChannelsResetIsUnknown() {
        expect("unknown", outcomeOf(new ExecutionException(new IOException("Connection reset"))));
    }

    public static void aLostConnectionOrATimeoutIsUnknown() {
        for (Exception error : List.of(new Unknown("no leader"), new SocketException(), new SocketTimeoutException(),
                new TimeoutException(), new HttpTimeoutException(""), new UncheckedIOException(new IOException("Broken pipe")))) {
            expect("unknown", outcomeOf(error));
        }
    }

    public static void anErrorThatNothingExplainsIsUnreadable() {
        for (Exception error : List.of(new NumberFormatException(), new NullPointerException(), new EOFException(),
                new IOException("a bad checksum"), new RuntimeException(new MalformedInputException(1)),
                new Unreadable(new SocketException()))) {
            expect("unreadable", outcomeOf(error));
        }
    }

    public static void oneStepsCertainFailureDoesNotMakeTheRequestsCertain() {
        Failed refused = new Failed("refused");
        expect("failed, failed", outcomeOf(refused), outcomeOf(new Failed(new Unknown("lost"))));
        expect("unknown, unknown", outcomeOf(new Unknown(refused)), outcomeOf(new ExecutionException(refused)));
        expect("unreadable", outcomeOf(new Unreadable(refused)));
    }

    public static void theAdapterNamesItsStoresErrorsButCannotExcuseDamage() {
        Rig.Fakes fakes = new Rig.Fakes() {
            @Override
            public boolean isUnknown(Throwable error) {
                return error instanceof IllegalStateException;
            }
        };
        fakes.error = new ExecutionException(new IllegalStateException());
        expect("unknown", new Rig(fakes).outcome("write"));
        fakes.error = new IllegalStateException(new MalformedInputException(1));
        expect("unreadable", new Rig(fakes).outcome("write"));
    }

    public static void anErrorFromConnectingIsCertainAndAnyOtherSaysThatANodeIsNotReady() {
        Rig refusing = new Rig((host, port, timeout) -> {
            throw new IllegalStateException("no");
        });
        expect("{id=7, outcome=failed, error=connecting: java.lang.IllegalStateException: no}", refusing.ask("write"));
        expect("unknown", new Rig((host, port, timeout) -> new Rig.Fake(new IllegalStateException())).outcome("prepare"));
        expect("unreadable", new Rig((host, port, timeout) -> new Rig.Fake(new Unreadable("torn"))).outcome("prepare"));
    }

    public static void malformedHttpIsUnreadableUnlessACutCanLeaveIt() throws Exception {
        String whole = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n12";
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY).build();
        for (int length = 0; length < whole.length(); length++) {
            expect(length + ", unknown", length, outcomeAfter(client, whole.substring(0, length)));
        }
        expect("unreadable", outcomeAfter(client, whole.replace("HTTP", "HTTQ")));
        expect("unreadable", outcomeAfter(client, whole.replace("200", "2p0")));
    }

    /** The outcome of a request to a server that sends {@code reply} and closes the connection. */
    private static Object outcomeAfter(HttpClient client, String reply) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            URI uri = URI.create("http://127.0.0.1:" + server.getLocalPort());
            HttpRequest request = HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build();
            CompletableFuture<?> response = client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
            try (Socket socket = server.accept()) {
                new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)).lines().anyMatch(String::isEmpty);
                socket.getOutputStream().write(reply.getBytes(ISO_8859_1));
            }
            return response.get();
        } catch (ExecutionException error) {
            return outcomeOf(error);
        }
    }
}
