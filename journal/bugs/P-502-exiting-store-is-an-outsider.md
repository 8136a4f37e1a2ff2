# P-502 A store that was exiting was taken for a process outside its node

Status: fixed.

A real run of the reference store on a busy machine left a `disk-error` unconfirmed: "a process outside the node listens on its port 6379". There was none. The episode was retried, but a run with no retry left would have been `invalid`.

A process that exits loses its table of descriptors first, and Linux releases the files afterwards. In between, its listener is open and no process shows it. `foreign_port` searched three times without waiting, which could all fall in that gap.

A search now counts only if every process still showed a descriptor after it was read. The searches go on for up to 5 s, and only while some listener is unexplained.
To give the benefit of the doubt whenever a process is exiting would be simpler, but a store with short-lived children could then hide a real outsider.

Tests: `sandbox/tests/faults/outsiders.rs`. The first failed before the fix.
