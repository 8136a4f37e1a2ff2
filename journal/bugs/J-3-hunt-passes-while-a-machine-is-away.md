# J-3 A hunt can pass although a machine that is out of reach holds a failure

Status: cannot be fixed.

A review of the journal listed it, also as W-4. A hunter [reports a failure at once, and a machine that returns hands its failures in](B-606-hunt-forgets-a-cut-off-machines-failure.md), [also one that its run had not judged](G-103-agent-restart-just-after-a-crash.md).
What is left is a machine that nobody can reach from before its report until the hunt ends.

Take two hunts, each of which loses a machine at the same moment. In one the machine is destroyed while its run is correct. In the other it is cut off, and its run fails afterwards. No message leaves either machine, so all
that the rest of the fleet sees is the same, and both hunts get the same verdict. The first must pass, since a hunt survives the loss of any one machine. A second copy of the record would not help, because the cut stops that too.

The pass rests only on the runs that were completed. The lost run counts for nothing, its seed is run again if there is time, and `fleet attach` reports the failure once the machine is back.
`a_failure_stands_although_its_run_turns_up_only_after_the_hunt_has_passed`, in the hunt's simulation, shows both hunts.
