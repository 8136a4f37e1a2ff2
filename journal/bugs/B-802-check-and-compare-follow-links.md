# B-802 `check` and `compare` read through links in someone else's folder

Status: fixed.

An independent test of the guards found it. `faultline check FOLDER` followed a linked `history.edn` and copied its target into `--out`. `faultline compare` followed a linked `result.json`, quoted it in its error, and blocked on a pipe there.

The cause was the fix of [D-140](D-140-report-reads-through-link.md): each command had to remember to check the folder first, and these two did not. That check also ran only once, so whoever could write to the folder could swap a link in afterwards (J-45 = W-47).

Every reader of a result's folder now opens its file through `history/src/folder.rs`: from the folder's descriptor, one name at a time with `O_NOFOLLOW`, and only if the open file is a plain one. That covers the facts, the result, the record, the logs, the evidence, a copied history, etcd's reports, the plan that `shrink` reads, a hunt's result and a corpus.
Only the path that the user names may be a link. `openat2` with `RESOLVE_BENEATH` would have been one call, but it can't allow the two links that `check --out` makes.

The plan was to delete the early check. It stays, but only to name the cause: the readers of logs and of the record's copies carry on without a file that they can't open, so a link there would show as a gap, or as a report with no log.

The tests are `no_command_reads_through_a_link_in_a_folder_that_holds_no_run`, and `a_link_that_is_swapped_in_after_the_folder_was_opened_is_refused_at_any_depth` with its neighbours.

Cost: up to six more system calls for each file that is opened. That was not measured. Folders are still listed by path, so a swap can change which names are tried, but not what is read.
