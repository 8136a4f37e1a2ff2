# G-45 A fleet's copies of `/shared` lost their files' times

Status: fixed.

An independent test of the operators' tools found it. A `restore` that took the newest snapshot took different ones on different machines, and real etcd got a violation. The import dated each file by when it was unpacked.

A copy now has the modes and modification times of its files and directories, to the nanosecond. The test is `a_copy_has_the_times_and_modes_of_files_and_directories`.

Cost: none.
