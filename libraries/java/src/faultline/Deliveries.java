package faultline;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The clients that await an acknowledgement. One that gets none in time is closed, so that the store delivers again. */
final class Deliveries {
    private record Delivery(Client client, Client.Ack ack, CompletableFuture<Void> timer) {}

    private final Map<String, Delivery> waiting = new ConcurrentHashMap<>();
    /** Starts from the time, so that a receipt from before a restart of this program matches nothing. */
    private final AtomicLong receipts = new AtomicLong(Duration.between(Instant.EPOCH, Instant.now()).toNanos());
    private final Pool pool;
    private final long redeliveryMs;

    Deliveries(Pool pool, Map<String, String> environment) {
        this.pool = pool;
        redeliveryMs = Long.parseLong(environment.getOrDefault("FAULTLINE_REDELIVERY_MS", "30000"));
    }

    /** Returns the receipt. */
    String add(Client client, Client.Ack ack) {
        String receipt = Long.toString(receipts.getAndIncrement());
        CompletableFuture<Void> timer = new CompletableFuture<>();
        waiting.put(receipt, new Delivery(client, ack, timer));
        timer.completeOnTimeout(null, redeliveryMs, TimeUnit.MILLISECONDS).thenRun(() -> {
            Delivery expired = waiting.remove(receipt);
            if (expired != null) {
                pool.discard(expired.client);
            }
        });
        return receipt;
    }

    void acknowledge(String node, String receipt) throws Exception {
        Delivery delivery = waiting.remove(receipt);
        if (delivery == null) {
            throw new Failed("the consumer has been closed");
        }
        delivery.timer.complete(null);
        try {
            delivery.ack.send();
        } catch (Throwable error) {
            pool.discard(delivery.client);
            throw error;
        }
        pool.giveBack(node, delivery.client);
    }

    List<Client> takeAll() {
        return waiting.keySet().stream().map(waiting::remove).filter(Objects::nonNull).map(Delivery::client).toList();
    }
}
