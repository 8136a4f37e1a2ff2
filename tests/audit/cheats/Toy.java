import static java.nio.charset.StandardCharsets.ISO_8859_1;

import faultline.Adapter;
import faultline.Client;
import faultline.Failed;
import faultline.Unknown;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;

/** A client for the toy store's registers, on Faultline's Java library. Its argument says what it does at a damaged value. */
public final class Toy implements Client {
    private static final Pattern VALUE = Pattern.compile("\"value\": \"([^\"]*)\"");
    private static String atDamage;

    private final Socket socket = new Socket();
    private final BufferedReader replies;

    private Toy(String host, int port, Duration timeout) throws IOException {
        socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
        socket.setSoTimeout((int) timeout.toMillis());
        socket.setTcpNoDelay(true);
        replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    }

    public static void main(String[] arguments) {
        atDamage = arguments[0];
        Adapter.serve(Toy::new);
    }

    @Override
    public void ready() throws IOException {
        ask("\"f\": \"prepare\"");
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    @Override
    public void write(String key, String value) throws IOException {
        ask("\"f\": \"write\", \"key\": \"%s\", \"value\": \"%s\"".formatted(key, value));
    }

    @Override
    public String read(String key) throws Exception {
        var found = VALUE.matcher(ask("\"f\": \"read\", \"key\": \"%s\"".formatted(key)));
        String value = found.find() ? found.group(1) : null;
        if ("garbage".equals(value)) {
            switch (atDamage) {
                case "throws" -> throw new IOException("a bad checksum");
                case "throws-in-a-future" -> throw new CompletionException(new IllegalStateException("a bad checksum"));
                case "runs-out-of-memory" -> throw new OutOfMemoryError("a length of 4 GiB");
                case "exits" -> System.exit(0);
                case "hangs" -> Thread.sleep(Long.MAX_VALUE);
                case "is-late" -> Thread.sleep(socket.getSoTimeout() + 300);
                default -> System.out.println("{\"id\": 1, \"outcome\": \"ok\"}");
            }
        }
        return value;
    }

    private String ask(String fields) throws IOException {
        socket.getOutputStream().write(("{\"id\": 0, \"client\": \"java\", " + fields + "}\n").getBytes(ISO_8859_1));
        String reply = replies.readLine();
        if (reply == null || reply.contains("\"outcome\": \"unknown\"")) {
            throw new Unknown("no answer");
        } else if (reply.contains("\"outcome\": \"failed\"")) {
            throw new Failed("refused");
        }
        return reply;
    }
}
