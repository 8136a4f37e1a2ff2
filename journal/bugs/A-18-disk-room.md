# A-18 The check for disk room assumed 24 bytes an operation, and nothing watched the record grow

Status: fixed.

An operation of a watch takes 112 bytes, of a transaction 153, and of a log 170 to 290. So a night of those needed 97 to 250 GB where 21 were asked for, and ended with a full disk and a gap in its record.

The estimate now follows the model (`controller/src/disk_room.rs`). The leader also measures each of the tester's machines every 1 to 10 s. It ends the load when one has only 16 MiB, 20 s of the run's growth there, and the rest of a whole copy of the record, which it may have to collect.
The run is then `invalid`, says why, and has a whole record that is checked to its end. The growth is that of the run's own files: the fall in free space would let a neighbour's burst of writes end a run that has room.

Tests: those of `disk_room.rs`, and `as_root_a_run_that_outgrows_its_disk_ends_with_a_whole_record`.

Cost: such a run makes no final reads. On a fleet, the machines of the store's nodes are not measured.
