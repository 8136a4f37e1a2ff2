# B-905 In etcd's report, a read of a revision that did not yet exist passed

Status: fixed.

An independent test with public reports and files found it. The reader dropped the return time of a read at a named revision, and the revision of its reply.

Such a read must now return after every earlier revision's request was sent, and its reply's revision must have reached the one that it names. Either breach is a violation. If the request that it overtook has another key, the file is `unknown`, as for any contradiction across keys.

The test is `a_read_of_a_revision_that_the_store_had_not_reached_is_a_violation`.
