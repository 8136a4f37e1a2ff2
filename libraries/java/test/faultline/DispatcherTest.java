package faultline;

import static faultline.Tests.expect;

import faultline.Rig.Fake;
import faultline.Rig.Fakes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

final class DispatcherTest {
    public static void anAckGoesToItsConsumerAndCloseAcknowledgesNothing() {
        Fakes fakes = new Fakes();
        Rig rig = new Rig(fakes, Map.of("FAULTLINE_REDELIVERY_MS", "3600000"));
        Object first = rig.ask("dequeue").get("receipt");
        Object second = rig.ask("dequeue").get("receipt");
        expect("ok, ok, failed", rig.outcome("ack", "receipt", first), rig.outcome("close"), rig.outcome("ack", "receipt", second));
        expect("[[acked, closed], [closed]]", fakes.events());
    }

    public static void aDeliveryThatGetsNoAckIsHeldForThePlansRedelivery() throws InterruptedException {
        CountDownLatch closed = new CountDownLatch(1);
        Adapter adapter = (host, port, timeout) -> new Fake() {
            @Override
            public void close() {
                closed.countDown();
            }
        };
        Rig rig = new Rig(adapter, Map.of("FAULTLINE_REDELIVERY_MS", "7"));
        Object receipt = rig.ask("dequeue").get("receipt");
        closed.await();
        expect("failed", rig.outcome("ack", "receipt", receipt));
    }

    public static void eachShardsLeaderComesFromAnyNodeThatKnows() {
        Rig rig = new Rig((host, port, timeout) -> new Fake() {
            @Override
            public List<String> leaders(List<String> nodes) {
                return Map.of("a", Arrays.asList(null, "b:1", null), "c", Arrays.asList("a:1", "c:1", null)).get(host);
            }
        });
        expect("[a:1, b:1, null]", rig.ask("leader").get("leaders"));
    }

    public static void aClientThatNamesNoLeadersIsAskedOnceAndThenServes() {
        Fakes fakes = new Fakes();
        Rig rig = new Rig(fakes);
        expect("[null], [null], ok", rig.ask("leader").get("leaders"), rig.ask("leader").get("leaders"), rig.outcome("write"));
        expect("[[write]]", fakes.events());
    }

    public static void whatTheAdapterLeavesOutFailsAndAProbeCanSayNo() {
        Rig bare = new Rig(new Fakes());
        expect("failed, failed, failed, failed", bare.outcome("cas"), bare.outcome("action"), bare.outcome("probe"), bare.outcome("new"));
        Rig rig = new Rig(new Fakes() {
            @Override
            public String action(String name, String node, List<String> nodes, Duration timeout) {
                return name + node;
            }

            @Override
            public boolean probe(String name, String node, List<String> nodes, String output, Duration timeout) {
                return output.equals(name + node);
            }
        });
        Object output = rig.ask("action", "name", "compact").get("output");
        expect("ok", rig.outcome("probe", "name", "compact", "output", output));
        expect("unknown", rig.outcome("probe", "name", "compact", "output", ""));
    }

    public static void anAnswerHasTheRevisionsOfItsOwnReplyAndANullListIsNoEmptyOne() {
        Rig rig = new Rig((host, port, timeout) -> new Fake() {
            @Override
            public Revisions revisions() {
                return new Revisions(null, (long) events.size());
            }

            @Override
            public List<String> readList(String key) {
                return null;
            }
        });
        expect("{id=7, outcome=ok, value=null, store_revision=1}, 2", rig.ask("read"), rig.ask("read").get("store_revision"));
        expect("unreadable", rig.outcome("read-list"));
    }

    public static void onlyACallThatDoesNotSucceedListsWhatItReceived() {
        Fakes fakes = new Fakes();
        Rig rig = new Rig(fakes);
        expect("{id=7, outcome=ok, reply=done}", rig.ask("transaction-txn", "session", 1));
        fakes.clients.get(0).error = new Failed("aborted");
        Object received = rig.ask("transaction-txn", "session", 1).get("received");
        expect("true", received.equals(List.of(Map.of("value", "a"), Map.of("key", 3L, "value", "b"))));
    }

    public static void onlyASessionWithStateKeepsItsClientAfterAFailure() {
        Fakes fakes = new Fakes();
        fakes.error = new Failed("no");
        Rig rig = new Rig(fakes);
        for (String f : List.of("log-commit", "log-commit", "disconnect", "transaction-txn", "transaction-txn")) {
            rig.ask(f, "session", f.startsWith("transaction") ? 1 : 2);
        }
        expect("[[call, call, closed], [call, closed], [call, closed]]", fakes.events());
    }

    public static void aSessionEndsWithAClientThatMayOweAReply() {
        for (boolean isSlow : List.of(false, true)) {
            Fakes fakes = new Fakes();
            fakes.error = isSlow ? new Failed("lost") : new Failed("lost", new java.net.SocketTimeoutException());
            Rig rig = new Rig(fakes);
            rig.ask("lock-read", "session", 1, "timeout_ms", isSlow ? 0 : 60_000);
            expect("the session has been closed", rig.ask("lock-read", "session", 1).get("error"));
            expect("[[call, closed]]", fakes.events());
        }
    }

    public static void aCallHasItsArgumentsAndSettingsAndItsReplyMustBeJson() {
        Rig rig = new Rig((host, port, timeout) -> new Fake() {
            @Override
            public Object call(Call call) {
                return call.arg("token") == null ? this : List.of(call.key(), call.arg("token"), call.duration("ttl").toMillis());
            }
        });
        Object reply = rig.ask("lock-renew", "session", 1, "args", Map.of("token", 5), "settings", Map.of("ttl", "1m 2s 30ms"));
        expect("{id=7, outcome=ok, reply=[k0, 5, 62030]}, unreadable", reply, rig.outcome("lock-read", "session", 1));
    }

    public static void prepareAsksTheLaterNodesAtOnceAndNeedsThemAll() {
        CyclicBarrier meeting = new CyclicBarrier(2);
        Adapter adapter = (host, port, timeout) -> new Fake() {
            @Override
            public void prepare(Workload workload) {
                expect("a, register", host, workload.model());
            }

            @Override
            public void ready() throws Exception {
                if (!host.equals("a")) {
                    meeting.await(10, TimeUnit.MINUTES);
                }
                if (host.equals("down")) {
                    throw new Unknown("down");
                }
            }
        };
        Rig rig = new Rig(adapter, Map.of(), Executors.newCachedThreadPool());
        expect("ok, down", rig.outcome("prepare"), rig.ask("prepare", "nodes", List.of("a:1", "b:1", "down:1")).get("error"));
    }
}
