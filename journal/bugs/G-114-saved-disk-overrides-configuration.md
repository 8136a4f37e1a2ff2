# G-114 A saved disk overrode the later plan's configuration

Status: fixed.

An independent test of the fix of [G-50](G-50-saved-disks-lose-rewritten-files.md) found it. A store had added a comment to its file under `/config`. That copy replaced the later plan's text, which turned on a bug, and the run passed.

That fix was first undone outside `/data`, since an unearned pass is worse than the false blame that it removed. Under `/data` the store's copy still won. The store's changes and the plan's are merged wherever the file is: G-50's entry has the fix and the test.
