# D-111 A group could take many times `tester.key_memory` in a checker

Status: fixed.

A checker held a group's history for as long as its operations, at 128 bytes each, fitted in `key_memory`. One poll of a log or read of a list may return thousands of values, which were not counted.
In a test, a topic of 100 polls took 2.4 MB under a limit of 1 MiB. With a large `messages_per_key` a checker could run out of memory, where the key should be listed as unknown.

A group's size now includes three times the packed size of each call and reply, which is about what their values take in memory. A group over the limit is not read again for the last check either.

The test is `the_memory_limit_counts_the_messages_in_replies`.

Cost: the checker measures each operation of a group model once.
