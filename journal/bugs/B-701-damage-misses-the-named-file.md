# B-701 A bit flip whose `files` matched nothing damaged another file

Status: fixed.

An independent test of the faults found it. A required script named a store's log as `wal-#`, and the log was `#.wal`. The flips and truncations fell on a debug log and were confirmed, and a store with no checksums passed in 4 runs of 4.

The node fell back to all files when no pattern matched. That was meant for the search, which names files that a node may have yet to make.

The node damages only a file that a pattern names, and otherwise has nothing to damage. The nemesis asks again with no pattern only for an optional script, as it takes any node for such a script's roles. Drawn scripts and saved schedules are optional, so they run as before. A pattern also matches the unmasked path, since `000001.wal` had matched nothing and worked only by the fallback.

The tests are `only_a_file_that_a_pattern_names_is_damaged` and `only_an_optional_script_damages_a_file_that_it_did_not_name`. The first replaces a test that asserted the fallback. A plan's own optional script with a misspelt pattern still damages another file, which its evidence names.
