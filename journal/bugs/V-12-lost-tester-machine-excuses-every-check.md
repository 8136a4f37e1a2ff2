# V-12 A lost machine of the tester's excused every later check

Status: fixed.

A review of the design found it, and an independent test reproduced it. A fleet lost a machine that had only a recorder. A check that failed 30 s later was withdrawn, because that machine had "stopped reporting its health".
That excuse concerns the machine's nodes, and lasts for ever. A check may ask any node, so it accepted the excuse although there were none.

A machine with no nodes gives no such excuse. The test is "A machine of the tester's that has stopped reporting excuses no failure", in the golden `checks/commands.txt`.
