package faultline;

import faultline.IdleClients.Purpose;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/** Turns each request into calls of the adapter, and their result into an answer. */
final class Dispatcher {
    private final Map<Object, Session> sessions = new HashMap<>();
    private final Adapter adapter;
    private final ExecutorService threads;
    private final Pool pool;
    private final Deliveries deliveries;
    private final Nodes nodes;

    Dispatcher(Adapter adapter, ExecutorService threads, Map<String, String> environment) {
        this.adapter = adapter;
        this.threads = threads;
        pool = new Pool(adapter, threads, environment);
        deliveries = new Deliveries(pool, environment);
        nodes = new Nodes(pool, threads);
    }

    /**
     * Returns the work that makes the answer's line, which any thread may do. One thread must call this in the order of the
     * requests, so that a {@code disconnect} finds the session of the calls before it.
     */
    Supplier<String> admit(Request request) {
        Object number = request.value("session");
        Session session = number == null ? null : sessions.computeIfAbsent(number, it -> new Session(pool));
        if (request.f().equals("disconnect")) {
            sessions.remove(number);
        }
        return () -> answer(request, session);
    }

    private String answer(Request request, Session session) {
        Call call = session == null ? null : new Call(request);
        String fields;
        try {
            fields = field("outcome", "ok") + (session == null ? perform(request) : perform(request, session, call));
        } catch (Throwable error) {
            Errors.Outcome outcome = Errors.classify(adapter, request.f(), error);
            List<?> received = call == null ? List.of() : call.allReceived();
            fields = field("outcome", outcome.name()) + field("error", outcome.why());
            fields += received.isEmpty() ? "" : field("received", received);
        }
        return "{\"id\":" + request.value("id") + fields + "}\n";
    }

    private String perform(Request request, Session session, Call call) throws Exception {
        if (request.f().equals("disconnect")) {
            threads.execute(session::close);
            return "";
        }
        return ",\"reply\":" + session.call(request, call);
    }

    private String perform(Request request) throws Throwable {
        String node = request.node();
        switch (request.f()) {
            case "read", "read-list" -> {
                return pool.lend(node, request.timeout(), Purpose.READ, loan -> operate(loan, request));
            }
            case "write", "delete", "cas", "append", "enqueue", "dequeue" -> {
                return pool.lend(node, request.timeout(), Purpose.WRITE, loan -> operate(loan, request));
            }
            case "hello" -> {
                return field("models", adapter.models());
            }
            case "leader" -> {
                return field("leaders", nodes.leaders(request));
            }
            case "action" -> {
                return field("output", adapter.action(request.text("name"), node, request.nodes(), request.timeout()));
            }
            case "probe" -> {
                if (!adapter.probe(request.text("name"), node, request.nodes(), request.text("output"), request.timeout())) {
                    throw new Unknown("probe returned false");
                }
            }
            case "prepare" -> nodes.prepare(request);
            case "ack" -> deliveries.acknowledge(node, request.text("receipt"));
            case "close" -> closeAll();
            default -> throw new Unsupported(request.f());
        }
        return "";
    }

    /** The fields are encoded before the client is lent again, since it may reuse what it returned. */
    private String operate(Pool.Loan loan, Request request) throws Exception {
        Client client = loan.client;
        String key = request.text("key");
        String value = request.text("value");
        String found = "";
        switch (request.f()) {
            case "read" -> found = field("value", client.read(key));
            case "write" -> client.write(key, value);
            case "delete" -> client.delete(key);
            case "cas" -> found = field("swapped", client.compareAndSwap(key, request.text("expect"), value));
            case "append" -> client.append(key, value);
            case "read-list" -> found = field("values", List.copyOf(client.readList(key)));
            case "enqueue" -> client.enqueue(key, value);
            default -> {
                return delivery(loan, client.dequeue(key));
            }
        }
        Client.Revisions revisions = client.revisions();
        found += revisions.key() == null ? "" : field("key_revision", revisions.key());
        return found + (revisions.store() == null ? "" : field("store_revision", revisions.store()));
    }

    private String delivery(Pool.Loan loan, Client.Message message) {
        if (message == null || message.ack() == null) {
            return field("value", message == null ? null : message.value());
        }
        loan.purpose = null;
        return field("value", message.value()) + field("receipt", deliveries.add(loan.client, message.ack()));
    }

    private void closeAll() {
        List<Client> clients = new ArrayList<>(deliveries.takeAll());
        clients.addAll(pool.takeAll());
        clients.stream().map(pool::discard).toList().forEach(CompletableFuture::join);
    }

    private static String field(String name, Object value) {
        return ",\"" + name + "\":" + Json.encode(value);
    }
}
