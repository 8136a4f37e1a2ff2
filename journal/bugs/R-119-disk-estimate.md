# R-119 A run was admitted on less disk than it would use

Status: fixed, but for the check that follows a gap.

A review found it. The estimate used `rate`, so `rate = 200` with bursts of 20,000 for half of the time was admitted on a fiftieth of its record. It left out any extension of the load, and the temporary files of a controller that checks the record by itself.
It also took the larger of a controller's and a recorder's needs, where a machine that has both needs their sum. The watch over the disks during the load made the same mistake, and counted a recorder's files as collected.

- The estimate now uses the mean rate, and adds `max_extension` up to a tenth of the load. All of it would ask of a run of one minute the room for 31. The three runs of 90 minutes were extended by 0.3 to 3.6%.
- It places the plan's roles as the run will, adds up each machine's, and asks for the largest sum.
- A controller needs room for a check of its own if a pass may depend on that: with FIFO queues, with restores, and with a log whose retention depends on clock jumps.
- During the load only the controllers' machines must keep room for the rest of their copy. The others no longer end a load for a copy that they will not make.

Room for the check that follows a gap is not demanded, since that would double what a night of transactions asks for. Such a run can't pass. By reading, if its check fills the disk the fetch gives the verdict, with every confirmed violation.

Tests: `bursts_and_a_likely_extension_take_room` and `a_machine_needs_room_for_all_its_roles_at_once`, in `controller`.

Cost: `examples/nightly.toml` has a controller beside a recorder, and by this estimate needs about 35 GB on a machine, where it was admitted on 21.
