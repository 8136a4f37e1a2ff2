# S-6 A folder from someone else made `report` and `check` write and delete outside it

Status: fixed.

Files were drafted under fixed names, such as `.report.html.draft` and `history.partial`, and opened in a way that follows a link. A check also deleted the evidence
files that it found through a link in `evidence/`. Tar and git keep links, so a published run could overwrite any file of whoever read it.

`history::Draft` now writes every file of a result or an export: it creates a new name exclusively, syncs, and renames, which replaces a link and does not follow it. A check
deletes only files that it names, and refuses an `evidence` that is a link. The index writes no page outside its own
folder, and for reads see [D-140](D-140-report-reads-through-link.md). `shrink` refuses a folder of links that is itself a link. The cost is two syncs for each summary and report.

Test: `no_command_writes_through_a_link_in_a_folder_from_someone_else` in `e2e/tests/tools/folders.rs`.

`man --out` and `fleet certs` wrote through links too, the second a private key. Both now rename new files into place, and the same test covers them. For `fleet up`, see [F-11](F-11-fleet-up-deletes-etcd.md).
