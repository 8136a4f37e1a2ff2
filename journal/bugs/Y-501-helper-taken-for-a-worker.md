# Y-501, Y-503, Y-504 The watch of workers took a helper for one, and missed two failures

Status: fixed.

- **Found by** an independent tester of the fix of [X-210](X-210-server-on-its-supervisors-port.md).

| Id | What happened | Cause | Fix |
| --- | --- | --- | --- |
| Y-501 | A worker's snapshot writer, which its parent cancelled, was a crash | Any holder of two connections was a worker if the port's owner had none | Its own parent must have none |
| Y-503 | A worker that opened its own `SO_REUSEPORT` socket later was not watched | The port's sockets were listed once | They are listed at each look |
| Y-504 | A worker's exit with code 134 or 139 was dropped | It was left to the watch of signals, which sees no codes | Only a real signal is left to that |

The tests are in `sandbox/tests/faults/workers.rs`.
