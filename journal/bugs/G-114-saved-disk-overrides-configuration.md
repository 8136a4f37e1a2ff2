# G-114 A saved disk overrode the later plan's configuration

Status: fixed.

An independent test of the fix of [G-50](G-50-saved-disks-lose-rewritten-files.md) found it. A store had added a comment to its file under `/config`. That copy replaced the later plan's text, which turned on a bug, and the run passed.

That fix is undone outside `/data`, since an unearned pass is worse than the false blame that it removed. The test is `an_upgrade_renders_the_files_that_it_changes_and_a_saved_disk_has_those_that_the_store_changed`.

State that a store keeps in a rendered file outside `/data` is not saved, and a changed one under `/data` still replaces the later plan's. Saving the rendered text too, and refusing a plan whose text differs, would settle both. That was not tried.
