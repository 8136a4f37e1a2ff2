# G-173 One damaged bit in the manifest of a run's last copy made the whole run unreachable

Status: fixed.

An independent test of the operator's tools found it. One keeper had lost its copy. The other's files were intact, but no fetch brought them, and no second copy was made.

A manifest was only ever taken from another keeper. It is a function of the files, so a keeper now also makes it again from those, and keeps it if it has the hash in the run's entry. A fetch that finds no manifest asks for that.
If a file is lost or damaged too, nothing can say which files are good, and a fetch [brings them as unchecked](J-35-files-behind-a-damaged-manifest.md).

Test, in the archive's simulation: `the_last_copy_is_fetched_and_copied_although_its_manifest_is_damaged`. It failed before the fix.

Cost: a copy whose manifest can't be restored is hashed at each attempt to repair it.
