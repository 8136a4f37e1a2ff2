# D-612 An earlier copy of a run's facts could hide an excuse that a later one had

Status: fixed.

A review of the code found it, in the fix of [D-540](D-540-violations-kept-without-their-excuses.md). Of two copies of a list, `Circumstances::add` kept the longer, and its own if they were as long.
But a driver extends its last client failure in place, and the nemesis rewrites its last episode. So after etcd was lost or restored, a result could lack the end of a client's failure, and blame the store for a limit that the client had kept it from meeting.

Client failures are now merged one by one, for each driver. Of two lists of episodes the one that has got further is kept, and of two excess kills the earlier. The other lists are only appended to, or written once.

The tests are in `verdict/src/circumstances.rs`. No cost.
