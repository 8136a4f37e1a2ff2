# Commands inside nodes, and what a restore may lose

**Problem.** Actions ran on a client's machine, so a plan could not take a backup, restore one, or repair a disk. A restore also loses acknowledged writes by design, and every model called that a violation.

**Decision.** A node's init starts such commands and never waits for them, so faults still reach the node. A restore or a repair takes the place of `init`, which already survives a crash half way.
`/shared` is mounted only in a command's own mount namespace. A store that saw it could keep its data out of reach of every disk fault.

The times of a restore decide a verdict, so the nemesis writes them to the coordination store before it touches a node, and a successor finishes a restore that it finds begun. They become a setting of the `eventual` model, as clock jumps do for logs.
The verifier accepts only the restores that the journal has.

| Alternative | Why not |
| --- | --- |
| `max_loss` | It excuses a loss at any time, and so a stale backup too |
| A restore as an operation on a linearizable register | Its effect depends on the state at an earlier instant, so the checker's and the verifier's searches would both need a second state |
| A network file system for `/shared` | It needs a server that no fault may reach. Copying the folder after each action needs two requests |
| Old keys as the initial values of a run that starts from saved disks | Every model assumes empty keys. New keys and a check of a sample need no change to any checker |

**Limits.** `eventual` does not check `cas`, or that two reads agree on the order of concurrent writes.
A restore replaces every disk, so it also hides earlier damage to a single replica. Saved disks hold no links, and only registers can start from them.

Disks are saved only with `tester.save_disks`, since each takes up to `tester.keep_disks`.
