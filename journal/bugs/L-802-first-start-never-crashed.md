# L-802 A plan with `faults.first_start` can pass with no crash in the first start

Status: open.

A store that refuses to start from a half-formatted disk passed a plan with `first_start = "kill"`. No node was crashed, and the result did not say so.

By reading, file operations are seen only on a FUSE disk, and a plan that only kills gets a plain one. A store that logs few lines then never reaches its step, and the run does not owe the crash.
Such a plan should get a FUSE disk, and a run whose crash never came should be `invalid`.

The cheat `schedule/first-start-is-not-atomic` shows it.
