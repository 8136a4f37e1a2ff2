# Y-602 Another node's wait for a processor can explain a hang

Status: fixed if other nodes served meanwhile. Open if none did, or the late node has background work itself.

- **Found by** an independent tester of the fix of [X-811](X-811-late-recovery-costs-the-night.md), which caused it.
- **How it shows.** On a busy host, n3 sleeps for 15 s at its first restart, against a limit of 12 s, while n1 has three busy background processes. The episode is repeated, and the run passes with a note. Without the background work it is `invalid`.
- **Cause.** A machine reports one sum of the time for which its nodes' and adapters' threads waited for a processor (`sandbox/src/health/cpu_time.rs`). The verdict takes that off any node's silence (`verdict/src/availability/limit.rs`).
- **Fix.** An agent also measures each node's own waits, and the controller logs them as `NodesDelayed`. A node that was late while the others served, or whose own final read was late, is forgiven only its own delay (`verdict/src/availability/node_delays.rs`). A late readiness is held against each node that served nothing within the limit. The nemesis still repeats by the machine's sum, which can only waste a repeat.
- **Tests.** Five cases in the golden `availability/late_recoveries.txt`, and `a_nodes_delay_is_logged_once_and_is_not_spread_over_calm_time`.
- **The finder's script** was `invalid` in 9 runs of 10 on the fix. One passed, with no note of a repeat, so its limit was not taken to be missed at all. That run was not kept, and is not traced. By reading, time in which the drivers send nothing extends the limit on readiness, since a refusal that a yes follows is logged only under `objectives.recovery`.
- **Cost.** A correct node that is late because it waited for a starved leader now makes the run `invalid`. A starved machine logs twice as many events.
- **Still open.** If the whole store is silent, any node's wait explains that, since all may have been waiting for it. And the waits of a node's background threads explain the sleep of its main thread. A black box can't tell either from a correct store on a starved host. The only sound rule is to forgive nothing, which undoes [X-811](X-811-late-recovery-costs-the-night.md): two of three long runs of a correct store on shared machines were then `invalid`.
  The test is `known_bug_y_602_another_nodes_wait_does_not_explain_the_silence_of_the_whole_store`.
