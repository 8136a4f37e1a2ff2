package faultline;

import java.util.List;

/** The one client that serves a sequence of a group model's calls. */
final class Session {
    /** The sessions of these models have state, such as a consumer, that must outlive a refusal. */
    private static final List<String> STATEFUL_MODELS = List.of("lock-", "log-", "watch-", "weak-reads-");

    private final Pool pool;
    private Client client;
    private boolean isClosed;

    Session(Pool pool) {
        this.pool = pool;
    }

    /** Returns the reply as JSON, since the client may change it at its next call. */
    synchronized String call(Request request, Call call) throws Exception {
        if (isClosed) {
            throw new Failed("the session has been closed");
        }
        long halfway = System.nanoTime() + request.timeout().toNanos() / 2;
        if (client == null) {
            client = pool.connect(request.node(), request.timeout());
        }
        try {
            return Json.encode(client.call(call));
        } catch (Throwable error) {
            // The client may owe a reply, or have left a transaction open, which its next call would commit.
            boolean hasState = STATEFUL_MODELS.stream().anyMatch(call.f()::startsWith);
            if (!hasState || System.nanoTime() - halfway >= 0 || !Errors.isRefusal(error)) {
                discardClient();
                // A new client would lack the state on which the session's later calls rely.
                isClosed = hasState;
            }
            throw error;
        }
    }

    /** Waits for the session's last call. */
    synchronized void close() {
        isClosed = true;
        discardClient();
    }

    private void discardClient() {
        if (client != null) {
            pool.discard(client);
            client = null;
        }
    }
}
