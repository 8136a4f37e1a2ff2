# R-120 The controller's state could outgrow its value in etcd

Status: fixed.

- **Found by** a review. Past 1.5 MiB every commit would fail, and both controllers would exit.
- **Cause.** The state had the latest problem of each cause, node and machine, with its text, and every queue that an early drain had found short of a message. Each commit wrote them all.
- **Fix.** Each machine's problems have a key of their own, which is written only when they change, in the state's transaction. The state keeps 4,096 such queues, and the rest are left to the last drain.
- **Test.** `no_value_grows_with_the_problems_of_a_fleet_and_a_successor_has_them_all`, with 2 MB of problems on 150 machines. The limit on queues has no test.
- **Cost.** One more read whenever the state is loaded. The command of an earlier build does not see the problems in etcd, but only those in the record.
