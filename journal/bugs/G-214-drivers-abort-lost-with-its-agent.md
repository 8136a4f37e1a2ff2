# G-214 A driver's abort is lost if its agent restarts during a cut

Status: fixed.

An independent review of [J-17](J-17-driver-lost-with-what-it-saw.md) found it, and reproduced it on a fleet. A driver aborted while its machine was cut off, the agent was restarted before the cut ended, and the run passed.

The agent kept the crash only in memory until etcd had it. So an agent that only lost its lease, and began a new incarnation, forgot it too.

The agent now syncs the crash to `.crashes/` in the run's folder before it commits it. Each time before it joins the fleet, it commits the saved crashes of every run that still has a claim. That does not depend on the run using the machine again.

Test: `as_root_a_drivers_crash_outlives_a_restart_of_its_agent_during_a_cut`, in `e2e/tests/losses/load.rs`. It replaces the finder's script, which raced the agent's lease.

Cost: one synced file for each crash, and a listing of the agent's runs at each join. A machine that stays away until the verdict still takes the crash with it, as in J-17.
