package faultline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A dispatcher that does all its work on the calling thread, so that each test has one outcome. */
final class Rig {
    private final Dispatcher dispatcher;

    Rig(Adapter adapter) {
        this(adapter, Map.of());
    }

    Rig(Adapter adapter, Map<String, String> environment) {
        this(adapter, environment, new ThreadPoolExecutor(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>()) {
            @Override
            public void execute(Runnable task) {
                task.run();
            }
        });
    }

    Rig(Adapter adapter, Map<String, String> environment, ExecutorService threads) {
        dispatcher = new Dispatcher(adapter, threads, environment);
    }

    /** {@code more} are names and values in turn. */
    Map<?, ?> ask(String f, Object... more) {
        Map<String, Object> fields = new HashMap<>(Map.of("id", 7, "f", f, "node", "a:1", "key", "k0", "timeout_ms", 3_600_000));
        fields.putAll(Map.of("model", "register", "keys", 1, "redelivery_ms", 1, "nodes", List.of("a:1", "b:1", "c:1")));
        for (int index = 0; index < more.length; index += 2) {
            fields.put((String) more[index], more[index + 1]);
        }
        return (Map<?, ?>) Json.parse(dispatcher.admit(Request.parse(Json.encode(fields))).get());
    }

    Object outcome(String f, Object... more) {
        return ask(f, more).get("outcome");
    }

    List<Object> outcomes(String f, int count) {
        List<Object> outcomes = new ArrayList<>();
        while (outcomes.size() < count) {
            outcomes.add(outcome(f));
        }
        return outcomes;
    }

    /** A client that notes what befalls it, and throws its {@code error}, if it has one. */
    static class Fake implements Client {
        final List<String> events = new ArrayList<>();
        Exception error;

        Fake() {}

        Fake(Exception error) {
            this.error = error;
        }

        void note(String event) throws Exception {
            events.add(event);
            if (error != null) {
                throw error;
            }
        }

        @Override
        public void ready() throws Exception {
            note("ready");
        }

        @Override
        public void close() throws Exception {
            note("closed");
        }

        @Override
        public String read(String key) throws Exception {
            note("read");
            return null;
        }

        @Override
        public void write(String key, String value) throws Exception {
            note("write");
        }

        @Override
        public Message dequeue(String key) throws Exception {
            return new Message("m", () -> note("acked"));
        }

        @Override
        public Object call(Call call) throws Exception {
            call.received("a");
            call.received(3, "b");
            note("call");
            return "done";
        }
    }

    /** An adapter that keeps every client that it made. */
    static class Fakes implements Adapter {
        final List<Fake> clients = new ArrayList<>();
        /** What new clients throw. */
        Exception error;

        Fake make(String host) {
            return new Fake(error);
        }

        @Override
        public Client connect(String host, int port, java.time.Duration timeout) {
            clients.add(make(host));
            return clients.get(clients.size() - 1);
        }

        List<List<String>> events() {
            return clients.stream().map(it -> it.events).toList();
        }
    }
}
