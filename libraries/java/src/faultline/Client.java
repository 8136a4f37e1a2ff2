package faultline;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A connection to one node. Implement the operations in the plan's mix, and the others fail.
 *
 * <p>A client is given one request at a time, though not always by the same thread. It is closed after any exception but a
 * prompt {@link Failed} of a read, or one in a session that has state. Decode the store's bytes as ISO-8859-1, so that
 * Faultline sees any damage.
 */
public interface Client {
    /** Returns only if the node is fit to serve. */
    void ready() throws Exception;

    /** Leaves any consumer group, and acknowledges nothing. */
    void close() throws Exception;

    /** Creates what the workload needs and does not find. It is called many times, so it must reset nothing. */
    default void prepare(Workload workload) throws Exception {}

    /** One of {@code nodes} for each shard, or null where this node knows of no leader. */
    default List<String> leaders(List<String> nodes) throws Exception {
        throw new Unsupported("leaders");
    }

    /** Returns null if the key is absent. */
    default String read(String key) throws Exception {
        throw new Unsupported("read");
    }

    default void write(String key, String value) throws Exception {
        throw new Unsupported("write");
    }

    default void delete(String key) throws Exception {
        throw new Unsupported("delete");
    }

    /** Returns whether it swapped. If {@code expect} is null, the key must be absent. */
    default boolean compareAndSwap(String key, String expect, String value) throws Exception {
        throw new Unsupported("compareAndSwap");
    }

    /** The revisions that came with this client's last reply about a register. See docs/models/revisions.md. */
    default Revisions revisions() {
        return new Revisions(null, null);
    }

    default void append(String key, String value) throws Exception {
        throw new Unsupported("append");
    }

    default List<String> readList(String key) throws Exception {
        throw new Unsupported("readList");
    }

    default void enqueue(String key, String value) throws Exception {
        throw new Unsupported("enqueue");
    }

    /** Returns null if the queue is empty. */
    default Message dequeue(String key) throws Exception {
        throw new Unsupported("dequeue");
    }

    /**
     * Performs a call of a group model. One client gets all the calls of a session. The reply is made of maps, lists,
     * strings, numbers, booleans and null, as the model's page shows it in JSON.
     */
    default Object call(Call call) throws Exception {
        throw new Unsupported("call");
    }

    /**
     * Registers and queues are {@code k0} up to one less than {@code keys}. The keys of other models have no bound, and must
     * be created on first use. Only a group model has settings.
     */
    record Workload(String model, long keys, Duration redelivery, Map<String, Object> settings) {}

    /** Either is null if the store lacks it. */
    record Revisions(Long key, Long store) {}

    /** A delivery. {@code ack} is null unless the store awaits one, and the client gets no other request before it. */
    record Message(String value, Ack ack) {
        public Message {
            Objects.requireNonNull(value, "a message needs a value");
        }
    }

    /** Acknowledges a delivery, and returns only if the store has accepted that. */
    @FunctionalInterface
    interface Ack {
        void send() throws Exception;
    }
}
