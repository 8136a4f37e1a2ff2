# D-140 A link in a folder from someone else put a file of this machine into a report

Status: fixed.

[S-6](S-6-writes-through-links.md) stopped writes through links, and not reads. With `logs/n1.log` as a link, `faultline report` copied lines of its target into the page. `check`, `export`, `shrink` and `faultline-verify`
followed links too, and an index listed the results that a link led out to. Whoever then shared the output gave away a file of their own.

Each of those commands now calls `history::require_plain_files` first, and exits with 2 if anything that it might read is a link, a pipe or a device. One check of the folder covers readers that are added later, where opening each file differently would not.
An index gives such a folder, or a link that leads out to results, a row that counts as no pass.

`faultline check RUN --out DIR` itself links to the run's record and logs, and such folders must stay readable. So those two links are followed if they lead to the same folder of a run with the same id and start time, which a stranger can't know.
A first version let `check` take a link that led nowhere. `record -> ../new/../mine/record` then led to another run, once `--out new` had made its folder. `check` now refuses such a record.

The tests are `no_command_reads_through_a_link_in_a_folder_from_someone_else` and `an_index_shows_nothing_of_a_result_that_a_link_leads_out_to`, in `e2e/tests/tools/folders.rs`.

The check is made once, so it does not protect a folder that someone else can change while the command runs. A history file that the user names is read even if it is a link.
Cost: each command lists the folder once, and an index of links to runs elsewhere no longer shows their verdicts.
