# F-16 A machine that returns with another build is readmitted to a run

Status: fixed.

An agent was restarted with another build during a run, and was given a replacement driver. Two builds may read one message differently.

The controller readmitted any machine of the same name. It now treats a machine of another build as still lost. An agent whose program is replaced on
disk starts roles of the new build while it reports the old, so each role also compares its build with its agent's, and exits if they differ. The
controller then places the role elsewhere.

The test is the simulation's `a_machine_that_returns_with_another_build_is_not_readmitted`. Each role reads one more key when it starts.
