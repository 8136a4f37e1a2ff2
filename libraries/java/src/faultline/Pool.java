package faultline;

import faultline.IdleClients.Pooled;
import faultline.IdleClients.Purpose;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Makes, lends and closes clients. It keeps only one that owes no reply, so a late reply is never taken for another's. */
final class Pool {
    private final Map<String, IdleClients> idle = new ConcurrentHashMap<>();
    private final Adapter adapter;
    private final Executor threads;
    private final int workers;
    private final int spareReaders;

    Pool(Adapter adapter, Executor threads, Map<String, String> environment) {
        this.adapter = adapter;
        this.threads = threads;
        workers = Integer.parseInt(environment.getOrDefault("FAULTLINE_WORKERS", "0"));
        spareReaders = Integer.parseInt(environment.getOrDefault("FAULTLINE_SPARE_READERS", "0"));
    }

    /** What a request does with its client. */
    interface Use<T> {
        T apply(Loan loan) throws Exception;
    }

    /** A client that is serving a request. */
    static final class Loan {
        final Client client;
        /** What the client is fit for afterwards, or null if the borrower keeps it. */
        Purpose purpose;

        private Loan(Client client, Purpose purpose) {
            this.client = client;
            this.purpose = purpose;
        }
    }

    <T> T lend(String node, Duration timeout, Purpose purpose, Use<T> use) throws Exception {
        // A request that ends after this may have waited for a timeout.
        long halfway = System.nanoTime() + timeout.toNanos() / 2;
        IdleClients clients = idleAt(node);
        Pooled reused = clients.beginRequest(purpose);
        try {
            Pooled pooled = reused != null ? reused : new Pooled(connect(node, timeout));
            Loan loan = new Loan(pooled.client(), purpose);
            boolean countsAsReuse = reused != null && purpose != Purpose.LEADER;
            T result;
            try {
                result = use.apply(loan);
            } catch (Throwable error) {
                long now = System.nanoTime();
                boolean isPrompt = now - halfway < 0;
                if (purpose == Purpose.READ && isPrompt && Errors.isRefusal(error)) {
                    clients.putRefused(pooled, now);
                } else {
                    discard(loan.client);
                }
                // Timeouts leave the pool alone, since a node that is cut off may serve reads only to the clients that it has.
                if (countsAsReuse && isPrompt) {
                    clients.noteReuse(false);
                }
                throw error;
            }
            if (countsAsReuse) {
                clients.noteReuse(true);
            }
            if (loan.purpose == Purpose.LEADER && System.nanoTime() - halfway >= 0) {
                discard(loan.client);
            } else if (loan.purpose != null) {
                clients.put(pooled, loan.purpose);
            }
            return result;
        } finally {
            clients.endRequest();
        }
    }

    /** Takes back a client that its borrower had kept. */
    void giveBack(String node, Client client) {
        idleAt(node).put(new Pooled(client), Purpose.WRITE);
    }

    /** The client is not the pool's. */
    Client connect(String node, Duration timeout) {
        int colon = node.lastIndexOf(':');
        try {
            Client client = adapter.connect(node.substring(0, colon), Integer.parseInt(node.substring(colon + 1)), timeout);
            return Objects.requireNonNull(client, "connect returned null");
        } catch (Exception error) {
            throw new Failed("connecting: " + error, error);
        }
    }

    /** Closes a client on another thread, since that may take a whole timeout. */
    CompletableFuture<Void> discard(Client client) {
        Runnable close = () -> {
            try {
                client.close();
            } catch (Exception ignored) {
                // A client that is discarded after an error often can't close cleanly.
            }
        };
        return CompletableFuture.runAsync(close, threads);
    }

    List<Client> takeAll() {
        List<Client> clients = new ArrayList<>();
        idle.values().forEach(it -> clients.addAll(it.takeAll()));
        return clients;
    }

    private IdleClients idleAt(String node) {
        int limit = workers > 0 ? workers : Integer.MAX_VALUE;
        return idle.computeIfAbsent(adapter.routes() ? "" : node, it -> new IdleClients(limit, spareReaders, this::discard));
    }
}
