# D-247 `faultline check --out` put lines of this machine's logs into a result, through a link that led nowhere at first

Status: fixed.

A folder from someone else had a crash in its facts, and the link `logs -> ../new/../mine/logs`. That led nowhere, so [D-140](D-140-report-reads-through-link.md)'s check let it pass. `--out new` then made the folder,
and the last lines of `mine/logs/n1.log` were quoted in `result.json`, `summary.md` and `junit.xml`. D-140 had closed this for `record` alone.

`check` now refuses either link if it leads nowhere. The test is `no_command_reads_through_a_link_in_a_folder_from_someone_else`, in `e2e/tests/tools/folders.rs`.
