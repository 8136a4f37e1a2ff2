package faultline;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides which of one node's clients serves a request, and which are closed.
 *
 * <p>A node that is cut off may let no new client in, and serve stale reads to those that it has. So the latest readers get
 * no write, which would lose them to a timeout, and they outlive a refusal. But a store may allow no more connections than
 * the plan has workers, so no client is added beyond the limit while another is idle, but for the spare readers.
 *
 * <p>A client that was asked who leads serves no operation afterwards. It may have answered "nobody" at a timeout, and still
 * owe the store's reply.
 */
final class IdleClients {
    /** So many serve only reads. Each driver has its own, and a store may limit its connections. */
    private static final int RESERVED_READERS = 2;
    /** After so many prompt failures in a row the shared clients are closed untried, since a restart leaves them all dead. */
    private static final int DEAD_POOL_FAILURES = 2;
    /** A reader that is refused for this long is closed, since its connection may be dead. */
    static final Duration MAX_REFUSING = Duration.ofMinutes(1);

    enum Purpose { WRITE, READ, LEADER }

    /** A client, and how its requests have ended. {@code refusedSince} is by {@link System#nanoTime}, or null. */
    record Pooled(Client client, boolean hasServed, Long refusedSince) {
        Pooled(Client client) {
            this(client, false, null);
        }
    }

    private final Deque<Pooled> shared = new ArrayDeque<>();
    private final Deque<Pooled> readers = new ArrayDeque<>();
    private final Deque<Pooled> leaderFinders = new ArrayDeque<>();
    private final List<Pooled> refused = new ArrayList<>();
    private final int limit;
    private final int spareReaders;
    /** Must not block. */
    private final Consumer<Client> discard;
    private int inFlight;
    private int failures;
    private boolean isTurnOfRefused;

    IdleClients(int limit, int spareReaders, Consumer<Client> discard) {
        this.limit = limit;
        this.spareReaders = spareReaders;
        this.discard = discard;
    }

    /** Counts a request until {@link #endRequest}. Returns null if it needs a new client, for which there is then room. */
    synchronized Pooled beginRequest(Purpose purpose) {
        inFlight++;
        Pooled taken = take(purpose);
        if (taken == null && isFull()) {
            if (!leaderFinders.isEmpty()) {
                discardAll(leaderFinders);
            } else if (!refused.isEmpty() && readers.size() + refused.size() > spareReaders) {
                trimRefused(refused.size() - 1);
            }
        }
        return taken;
    }

    synchronized void endRequest() {
        inFlight--;
    }

    /** Takes back a client that succeeded. A new client's read shows that the refused readers can be replaced. */
    synchronized void put(Pooled back, Purpose purpose) {
        Pooled served = new Pooled(back.client, true, null);
        if (purpose == Purpose.WRITE) {
            shared.addLast(served);
        } else if (purpose == Purpose.LEADER) {
            discardAll(leaderFinders);
            leaderFinders.addLast(served);
        } else {
            readers.addLast(served);
            if (readers.size() > RESERVED_READERS) {
                shared.addLast(readers.removeFirst());
            }
            boolean isNew = !back.hasServed && back.refusedSince == null;
            trimRefused(isNew ? 0 : RESERVED_READERS - readers.size());
        }
    }

    /** Those that have served come first, since a node may refuse every client that it has not yet let in. */
    synchronized void putRefused(Pooled back, long now) {
        long since = back.refusedSince == null ? now : back.refusedSince;
        if (now - since >= MAX_REFUSING.toNanos()) {
            discard.accept(back.client);
            return;
        }
        refused.add(new Pooled(back.client, back.hasServed, since));
        refused.sort(Comparator.comparing(it -> !it.hasServed));
        trimRefused(RESERVED_READERS - readers.size());
    }

    /** Notes how the request of a client that had been idle ended, unless it timed out. */
    synchronized void noteReuse(boolean hasSucceeded) {
        failures = hasSucceeded ? 0 : failures + 1;
        if (failures >= DEAD_POOL_FAILURES) {
            discardAll(shared);
        }
    }

    synchronized List<Client> takeAll() {
        List<Client> clients = new ArrayList<>();
        for (var group : List.of(shared, readers, leaderFinders, refused)) {
            group.forEach(it -> clients.add(it.client));
            group.clear();
        }
        return clients;
    }

    /** The refused readers take turns with new clients, since they may be dead. */
    private Pooled take(Purpose purpose) {
        if (purpose == Purpose.LEADER && !leaderFinders.isEmpty()) {
            return leaderFinders.removeLast();
        } else if (!shared.isEmpty() && (purpose != Purpose.LEADER || isFull())) {
            return shared.removeLast();
        } else if (!readers.isEmpty() && (purpose == Purpose.READ || isFull() && readers.size() > spareReaders)) {
            return readers.removeLast();
        } else if (purpose == Purpose.READ && !refused.isEmpty()) {
            isTurnOfRefused = !isTurnOfRefused;
            return isTurnOfRefused ? refused.remove(0) : null;
        }
        return null;
    }

    /** Whether a new client for the latest request would exceed the limit. */
    private boolean isFull() {
        return inFlight + shared.size() + readers.size() + refused.size() + leaderFinders.size() > limit;
    }

    private void trimRefused(int room) {
        while (refused.size() > room) {
            discard.accept(refused.remove(refused.size() - 1).client);
        }
    }

    private void discardAll(Deque<Pooled> group) {
        group.forEach(it -> discard.accept(it.client));
        group.clear();
    }
}
