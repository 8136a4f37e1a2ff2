package faultline;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Reads requests, gives each a thread to itself, and writes the answers. */
final class Server {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final StringBuilder unsent = new StringBuilder();
    private final OutputStream out;
    private boolean isWriting;

    private Server(OutputStream out) {
        this.out = out;
    }

    /** It halts the JVM, since a client library's threads and shutdown hooks may wait for a store that is down. */
    static void serveStandardStreams(Adapter adapter) {
        System.setOut(System.err);
        try {
            new Server(new FileOutputStream(FileDescriptor.out)).serve(adapter, System.in);
            Runtime.getRuntime().halt(0);
        } catch (Throwable error) {
            fail(error);
        }
    }

    /** An exit tells Faultline at once that answers are owed, where a dead thread would look like a silent store. */
    private static void fail(Throwable error) {
        try {
            error.printStackTrace();
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private void serve(Adapter adapter, InputStream in) throws IOException {
        Dispatcher dispatcher = new Dispatcher(adapter, threads, System.getenv());
        BufferedReader lines = new BufferedReader(new InputStreamReader(in, UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            Supplier<String> answer = dispatcher.admit(Request.parse(line));
            threads.execute(() -> {
                try {
                    send(answer.get());
                } catch (Throwable error) {
                    fail(error);
                }
            });
        }
    }

    /** One thread writes at a time, and it sends in one call all the answers that came meanwhile. */
    private void send(String line) throws IOException {
        synchronized (this) {
            unsent.append(line);
            if (isWriting) {
                return;
            }
            isWriting = true;
        }
        for (String lines = takeUnsent(); !lines.isEmpty(); lines = takeUnsent()) {
            out.write(lines.getBytes(US_ASCII));
        }
    }

    private synchronized String takeUnsent() {
        String lines = unsent.toString();
        unsent.setLength(0);
        isWriting = !lines.isEmpty();
        return lines;
    }
}
