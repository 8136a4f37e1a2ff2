package faultline;

import static faultline.Tests.expect;

import faultline.IdleClients.Pooled;
import faultline.IdleClients.Purpose;
import faultline.Rig.Fake;
import faultline.Rig.Fakes;
import java.io.EOFException;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;

final class PoolTest {
    private static final Failed BUSY = new Failed("busy");

    public static void onlyARoutingClientServesAnotherNodesRequest() {
        for (boolean routes : List.of(false, true)) {
            Fakes fakes = new Fakes() {
                @Override
                public boolean routes() {
                    return routes;
                }
            };
            Rig rig = new Rig(fakes);
            expect("ok, ok", rig.outcome("write", "node", "a:1"), rig.outcome("write", "node", "b:1"));
            expect(routes ? "1" : "2", fakes.clients.size());
        }
    }

    public static void aPoolOfDeadClientsCostsTwoRequestsAndTimeoutsCloseNoOtherClient() {
        Fakes fakes = new Fakes();
        Rig rig = new Rig(fakes, Map.of("FAULTLINE_REDELIVERY_MS", "3600000"));
        List<Object> receipts = new ArrayList<>();
        while (receipts.size() < 20) {
            receipts.add(rig.ask("dequeue").get("receipt"));
        }
        receipts.forEach(receipt -> rig.ask("ack", "receipt", receipt));
        fakes.clients.forEach(client -> client.error = new Unknown("restarted"));
        for (int count = 0; count < 5; count++) {
            // With no time at all, each failure is a timeout.
            expect("unknown", rig.outcome("write", "timeout_ms", 0));
        }
        expect("[unknown, unknown, ok]", rig.outcomes("write", 3));
    }

    public static void aNodeThatLetsNobodyInIsStillReadAfterFailedWritesAndRefusedReads() {
        Map<String, String> oneWorker = Map.of("FAULTLINE_WORKERS", "1", "FAULTLINE_SPARE_READERS", "1");
        for (Exception shutOut : List.of(new SocketTimeoutException(), BUSY)) {
            for (Map<String, String> environment : List.of(Map.<String, String>of(), oneWorker)) {
                Fakes fakes = new Fakes();
                Rig rig = new Rig(fakes, environment);
                rig.ask("read");
                fakes.error = shutOut;
                rig.outcomes("write", 20);
                fakes.clients.get(0).error = BUSY;
                rig.outcomes("read", 20);
                fakes.clients.get(0).error = null;
                expect("ok", rig.outcomes("read", 4).get(3));
            }
        }
    }

    public static void aDeadReaderThatFailsIsReplacedByTheFirstNewClientThatReads() {
        Fakes fakes = new Fakes();
        Rig rig = new Rig(fakes);
        rig.ask("read");
        fakes.clients.get(0).error = BUSY;
        expect("[failed, failed, ok, ok]", rig.outcomes("read", 4));
        expect("[[read, read, read, closed], [read, read]]", fakes.events());
    }

    public static void aReaderThatMayStillGetItsReplyIsClosedAlthoughItFailed() {
        Failed timedOut = new Failed(new SocketTimeoutException());
        for (var timeoutMs : Map.of(BUSY, 0, timedOut, 60_000, new Failed(new EOFException()), 60_000).entrySet()) {
            Fakes fakes = new Fakes();
            fakes.error = timeoutMs.getKey();
            expect("failed, [[read, closed]]", new Rig(fakes).outcome("read", "timeout_ms", timeoutMs.getValue()), fakes.events());
        }
    }

    public static void aClientThatWasAskedWhoLeadsServesNoOperation() {
        for (String workers : List.of("1", "100")) {
            Adapter adapter = (host, port, timeout) -> new Fake() {
                @Override
                public List<String> leaders(List<String> nodes) {
                    error = new Unknown("this reply is the leader's name");
                    return List.of();
                }
            };
            Rig rig = new Rig(adapter, Map.of("FAULTLINE_WORKERS", workers));
            rig.outcomes("write", 2);
            rig.ask("leader");
            expect("[ok, ok], [ok, ok]", rig.outcomes("write", 2), rig.outcomes("read", 2));
        }
    }

    public static void aNodeThatRefusesEveryReadHoldsTwoClientsAndNeitherForEver() {
        List<Client> closed = new ArrayList<>();
        IdleClients idle = new IdleClients(100, 0, closed::add);
        for (int count = 0; count < 5; count++) {
            idle.putRefused(new Pooled(new Fake()), 0);
        }
        expect("3", closed.size());
        idle.putRefused(idle.beginRequest(Purpose.READ), IdleClients.MAX_REFUSING.toNanos());
        expect("4, 1", closed.size(), idle.takeAll().size());
    }

    public static void noClientIsLentTwiceOrAddedBeyondTheDriversWorkersWhileAnotherIsIdle() {
        Random random = new Random(1);
        for (int round = 0; round < 10; round++) {
            int limit = 1 + round / 2;
            int spare = round % 2;
            Set<Client> open = new HashSet<>();
            Set<Client> lent = new HashSet<>();
            IdleClients idle = new IdleClients(limit, spare, client -> expect("true, false", open.remove(client), lent.contains(client)));
            Queue<Runnable> ends = new ArrayDeque<>();
            for (int step = 0; step < 2000; step++) {
                if (ends.size() < limit && random.nextBoolean()) {
                    Purpose purpose = Purpose.values()[random.nextInt(3)];
                    Pooled reused = idle.beginRequest(purpose);
                    Pooled pooled = reused == null ? new Pooled(new Fake()) : reused;
                    expect("true, true", open.add(pooled.client()) == (reused == null), lent.add(pooled.client()));
                    ends.add(() -> {
                        lent.remove(pooled.client());
                        if (purpose == Purpose.READ && random.nextInt(3) == 0) {
                            idle.putRefused(pooled, 0);
                        } else {
                            idle.put(pooled, purpose);
                        }
                        idle.endRequest();
                    });
                } else if (!ends.isEmpty()) {
                    ends.remove().run();
                }
                expect("true", open.size() <= limit + spare);
            }
        }
    }
}
