# B-213 On one machine, a node whose init was killed was never started again

Status: fixed.

An independent test of the verdict found it. With directory disks, a node whose init the host had killed was never started empty, though `tolerates` allowed it. Each attempt failed with "n3.disk: File exists". The run lost 90 s or more, and then passed on a fresh cluster.

An init removes its disk's folder as it ends, and one that is killed can't. The next init of that node removes the folder first.

The test is `as_root_a_node_whose_init_is_killed_is_started_empty_if_the_store_tolerates_that`. Without the fix its run took 130 s and had a second cluster.
