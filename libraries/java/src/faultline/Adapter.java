package faultline;

import java.time.Duration;
import java.util.List;

/**
 * Describes a store, and speaks Faultline's adapter protocol (docs/reference/adapters.md) on behalf of its clients.
 *
 * <p>There are two rules, and {@code faultline conform} checks both. Send each request once: turn a client library's
 * retries and redirects off. Throw {@link Failed} only if the request certainly had no effect, and {@link Unknown} for the
 * store's other errors and for a connection that ended. A socket's error or a timeout is unknown too. Anything else may
 * come from a damaged reply, and makes the run invalid.
 *
 * <p>The methods here are called by many threads at once. A node in a list is {@code "host:port"}.
 */
@FunctionalInterface
public interface Adapter {
    /**
     * Makes a client for this one node, which must give up on each request after {@code timeout}. Nothing has been sent
     * yet, so an exception is a certain failure.
     */
    Client connect(String host, int port, Duration timeout) throws Exception;

    /** The group models, such as {@code "lock"}, for which a client implements {@link Client#call}. */
    default List<String> models() {
        return List.of();
    }

    /** Whether a client finds the nodes for itself, and so can take any node's request. The plan must say so too. */
    // On, one pool of clients serves every node; no gain was measured. Off because bugs show on the nodes that a routing
    // client avoids. Turn it on only if the client's routing can't be turned off. journal/sabotage.md has the plan's option.
    default boolean routes() {
        return false;
    }

    /**
     * Whether the store's client library throws {@code error} when the store answers with an error, or not at all. Never
     * accept a library's base class, which it also throws for a reply that it can't decode.
     */
    default boolean isUnknown(Throwable error) {
        return false;
    }

    /**
     * Runs an operator action that the plan declares without commands, on a node that may be down. It must be safe to
     * repeat, and what it returns is given to {@link #probe}.
     */
    default String action(String name, String node, List<String> nodes, Duration timeout) throws Exception {
        throw new Unsupported("action");
    }

    /** Whether the action's effect is there. */
    default boolean probe(String name, String node, List<String> nodes, String output, Duration timeout) throws Exception {
        throw new Unsupported("probe");
    }

    /**
     * Answers requests until standard input ends, and then ends the JVM. {@link System#out} becomes standard error, so call
     * this before a logger takes hold of that.
     */
    static void serve(Adapter adapter) {
        Server.serveStandardStreams(adapter);
    }
}
