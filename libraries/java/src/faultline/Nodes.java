package faultline;

import faultline.IdleClients.Purpose;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The requests about the whole cluster. Each asks the nodes at once, since any may be down and take the whole timeout. */
final class Nodes {
    private final Pool pool;
    private final ExecutorService threads;
    private volatile boolean lacksLeaders;

    Nodes(Pool pool, ExecutorService threads) {
        this.pool = pool;
        this.threads = threads;
    }

    /** The first node creates what the workload needs, and then every node must be ready. */
    void prepare(Request request) throws Throwable {
        Duration redelivery = Duration.ofMillis(request.number("redelivery_ms"));
        var workload = new Client.Workload(request.text("model"), request.number("keys"), redelivery, request.object("settings"));
        List<String> nodes = request.nodes();
        awaitReady(nodes.get(0), request.timeout(), workload);

        List<Callable<Void>> visits = new ArrayList<>();
        nodes.stream().skip(1).forEach(node -> visits.add(() -> awaitReady(node, request.timeout(), null)));
        for (Future<Void> visit : threads.invokeAll(visits)) {
            try {
                visit.get();
            } catch (ExecutionException error) {
                throw error.getCause();
            }
        }
    }

    /** The first name that any node gives for each shard, or null. */
    List<String> leaders(Request request) throws InterruptedException, ExecutionException {
        long deadline = System.nanoTime() + request.timeout().toNanos() / 2;
        List<String> nodes = request.nodes();
        CompletionService<List<String>> answers = new ExecutorCompletionService<>(threads);
        nodes.forEach(node -> answers.submit(() -> leadersKnownTo(node, nodes, request.timeout())));

        List<String> leaders = new ArrayList<>(Collections.singleton(null));
        for (int pending = nodes.size(); pending > 0 && leaders.contains(null); pending--) {
            Future<List<String>> answer = answers.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (answer == null) {
                break;
            }
            List<String> names = answer.get();
            for (int shard = 0; shard < names.size(); shard++) {
                if (shard == leaders.size()) {
                    leaders.add(names.get(shard));
                } else if (leaders.get(shard) == null) {
                    leaders.set(shard, names.get(shard));
                }
            }
        }
        return leaders;
    }

    /** Prepares the workload first, unless that is null. */
    private Void awaitReady(String node, Duration timeout, Client.Workload workload) throws Exception {
        Client client = pool.connect(node, timeout);
        try {
            if (workload != null) {
                client.prepare(workload);
            }
            client.ready();
            return null;
        } finally {
            pool.discard(client);
        }
    }

    private List<String> leadersKnownTo(String node, List<String> nodes, Duration timeout) {
        if (lacksLeaders) {
            return List.of();
        }
        try {
            return pool.lend(node, timeout, Purpose.LEADER, loan -> {
                try {
                    return new ArrayList<>(loan.client.leaders(nodes));
                } catch (Unsupported unsupported) {
                    lacksLeaders = true;
                    loan.purpose = Purpose.WRITE;
                    return List.of();
                }
            });
        } catch (Exception unanswered) {
            return List.of();
        }
    }
}
