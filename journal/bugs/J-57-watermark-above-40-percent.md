# J-57 A store that stops writing with over 40% of its disk free is blamed

Status: cannot be fixed.

A review of the journal found it.

Take two stores whose disks are half full, which both ask for the free space, and which refuse every write after a fault. One has a watermark of 50% and stays read-only until an operator acts. The other has a bug.
Their requests, replies and system calls are the same, and stay so if the tester enlarges the disk. Any line that excuses the first excuses the second, and a line at 100% excuses every store that stops.

The line stays at [40%](A-1-disk-watermark-is-blamed.md). A store with a higher watermark needs a larger `store.disk`.
