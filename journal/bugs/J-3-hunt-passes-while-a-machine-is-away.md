# J-3 A hunt can pass although a machine that is out of reach holds a failure

Status: fixed. Also listed as W-4.

A hunter [reports a failure at once, and a machine that returns hands its failures in](B-606-hunt-forgets-a-cut-off-machines-failure.md), [also one that its run had not judged](G-103-agent-restart-just-after-a-crash.md).
That left a machine that nobody can reach from before its report until the hunt ends.

We first called this unfixable. A machine that is destroyed during a correct run looks the same as one that is cut off before its run fails, and we wanted the first hunt to pass. But only finding the failure is impossible. Both hunts can say that they don't know.

- **Fix.** The ledger lists each machine that was lost or preempted with a run. A hunt that would pass is `incomplete` until the concluding command has had each one's kept runs. Only the agent that hosted the run can answer, since a restarted one may have an older disk.
- **Tests.** `a_hunt_is_incomplete_until_a_lost_machine_has_handed_in_its_runs`, and two hunts on a fleet that lose an agent and a hunter.
- **Cost.** A gate that loses a machine for good must be run again.

Machines were first listed by name. So one whose agent had restarted at any time during the hunt stayed missing if it was later preempted with a run. The ledger now names each incarnation of an agent.
