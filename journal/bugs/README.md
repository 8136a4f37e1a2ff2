# Bugs

Each bug that was found in Faultline has one file here: how it showed, its cause, the fix, its test and any cost.
The letter of an id names the review that found the bug.

## Unearned passes

| Bug | Status | What happened |
| --- | --- | --- |
| [C-2](C-2-undecodable-value.md) | Fixed | A run passed although the store served a damaged value, because the adapter could not carry it |
| [R-1](R-1-large-corrupt-reply.md) | Fixed | A large damaged reply ended its driver, and the run passed |
| [N-2](N-2-crash-after-1000-known.md) | Fixed | After 1,000 known crashes a new one was dropped, and `--allow-known` exited with 0 |
| [F-3](F-3-crash-in-final-reads.md) | Fixed | A node that crashed during the final reads could pass |
| [P-3](P-3-crash-lost-with-agent.md) | Fixed | A crash was forgotten when the node's agent restarted, and the run passed |
| [F-2](F-2-failover-restarts-limit.md) | Fixed | A store that missed its recovery limit while the nemesis was being replaced could pass |
| [F-4](F-4-unsent-load-forgotten.md) | Fixed | A new controller forgets the load that lost drivers left unsent, and an invalid run passes |
| [N-1](N-1-later-fault-excuses-crash.md) | Fixed | A crash was excused by a fault that came later |
| [N-3](N-3-power-loss-erases-supervised-crash.md) | Fixed | A power loss erased a crash under a supervisor |
| [N-4](N-4-wipe-excuses-for-ever.md) | Fixed | The exemption after a wipe began again at every restart |
| [N-15](N-15-crash-while-stopping.md) | Fixed | A crash during a `restart` action was taken for an orderly stop |
| [N-16](N-16-crash-takes-next-signature.md) | Fixed | A new crash took the signature of the next one |
| [L-3](L-3-new-anomaly-on-a-known-key.md) | Fixed | `--allow-known` exited with 0 for a new anomaly on a key that had a known one |
| [M-1](M-1-retired-groups.md) | Fixed | A store that lost the data of retired key groups at a later fault passed |
| [M-2](M-2-watch-reads-no-state.md) | Fixed | A store could lose acknowledged updates, answer "compacted" to every watch, and pass |
| [Too few probes](too-few-probes.md) | Fixed | The nemesis stopped waiting before a key had had enough probes to be judged |
| [Early loss](claim-lapses-after-an-early-loss.md) | Fixed | A run lost its machines if both controllers went silent in their first 2.5 s |
| [Open bugs](open.md) | Open | Those that have no test yet |
| [Hung group](hung-group-probed-by-chance.md) | Fixed | A group whose reads hung was probed only by chance |
| [M-3](M-3-read-only-shard.md) | Fixed | A shard that stayed read-only after a heal passed in every group model |
| [M-4](M-4-torn-transaction.md) | Fixed | A log that applied only part of a transaction with an unknown outcome could pass |
| [M-5](M-5-final-read-within-skew.md) | Fixed | The loss of a group's last commit passed if the final read began within the clock skew of it |
| [C-9](C-9-dead-queue.md) | Fixed | A dead queue or key ended invalid, and one that returned late passed |
| [M-10](M-10-false-refusal.md) | Fixed | At the `session` level, a store could refuse a swap from the only value that the key had |
| [M-11](M-11-unknown-batch-order.md) | Fixed | An idempotent log could store a batch backwards if its outcome was unknown |
| [C-15](C-15-fifo-deep-loss.md) | Fixed | A FIFO queue that lost messages only from deep queues passed |
| [U-2](U-2-all-kinds-narrowed-silently.md) | Fixed | Without root, a hunt or a batch passed and did not say that power loss was left out |
| [N-11](N-11-memory-files-survive-power-loss.md) | Fixed | `/dev/shm` and `/run` survived a power loss |
| [N-24](N-24-one-node-confirms-all.md) | Fixed | One node confirmed a disk fault on all |
| [N-23](N-23-scripts-with-one-name.md) | Fixed | A step that was never reached was overlooked if two scripts shared a name |
| [N-25](N-25-downgrade-changes-nothing.md) | Fixed | A downgrade that changed nothing was confirmed |
| [N-26](N-26-raw-gettimeofday.md) | Fixed | A clock jump was confirmed although the store's wall clock never moved |
| [L-1](L-1-sidecar-confirms-a-kind.md) | Fixed | A kind of fault counted although only a sidecar met it |
| [L-2](L-2-probe-never-asks-the-store.md) | Fixed | An operator action was confirmed by a probe that never asks the store |
| [R-4](R-4-untimed-operations-pass.md) | Fixed | Ten seconds of a driver's operations escaped the skew limit, and stale reads passed |
| [C-10](C-10-load-not-sent.md) | Fixed | A run passed although the tester left half of its load unsent, or nine tenths |
| [C-1](C-1-hunt-drops-a-run.md) | Fixed | A hunt passed although one of its runs never got its store started |
| [C-5](C-5-var-on-a-saved-plan.md) | Fixed | `--var` on a saved plan was reported, and not applied |
| [C-6](C-6-shrink-pins-an-old-build.md) | Fixed | `shrink --out` made the user's other plans test an old build |
| [O-4](O-4-report-overclaims.md) | Fixed | The report of a pass said "no stale read" of a store that served them |
| [C-17](C-17-batch-error-hides-a-violation.md) | Fixed | An error in a batch hid an earlier violation, and the index showed only passes |
| [C-18](C-18-hunt-shrinks-the-known-failure.md) | Fixed | `hunt --shrink` shrank the known failure, and showed the plan as the new one's |
| [C-19](C-19-hunt-metrics.md) | Fixed | A hunt that had found a violation served `faultline_can_pass 1` |
| [O-10](O-10-passes-of-other-builds.md) | Fixed | "Passes since" counted the passes of other builds |
| [R-11](R-11-record-of-another-run.md) | Fixed | Nothing ties a record to its run |
| [K-6](K-6-verifier-takes-another-model.md) | Fixed | `faultline-verify` confirmed a forged pass by the rules of a weaker model |
| [K-7](K-7-jepsen-drains-and-holes.md) | Fixed | Jepsen files gave false losses after a drain, and passed with visible holes |
| [K-11](K-11-dropped-options-and-revisions.md) | Fixed | Options of `check RUN`, and revisions in a Jepsen export, were dropped silently |
| [D-400](D-400-verdict-before-restore-is-noticed.md) | Fixed | A run at its end could pass before any agent had noticed that etcd was restored from a backup |
| [D-441](D-441-go-torn-value-is-unknown.md) | Fixed | The Go library called a torn value, and a malformed frame of HTTP/2, unknown |
| [D-442](D-442-python-damage-is-unknown.md) | Fixed | The Python library called three more kinds of damaged value unknown, and the run passed |
| [D-444](D-444-kafka-torn-batch.md) | Fixed | Kafka's adapter recorded a torn batch as an empty poll, and the run passed |
| [D-445](D-445-index-misses-deep-results.md) | Fixed | The index left out results more than four folders deep, and said that every run passed |
| [D-446](D-446-earlier-pass-outlives-a-missing-file.md) | Fixed | A check of a missing file left the last check's pass in its folder |
| [D-449](D-449-final-reads-miss-data.md) | Fixed | The final reads overwrote a weakly read key before they read its replicas, and skipped a transaction group's last write |
| [D-430](D-430-supervised-crash-before-linux-6-15.md) | Fixed | Before Linux 6.15, a supervisor hid its server's crashes, and the run passed |
| [D-410](D-410-etcd-framing-error.md) | Fixed | A reply from etcd with a damaged HTTP/2 frame was an ordinary unknown outcome |
| [D-411](D-411-redis-assertions-share-a-signature.md) | Fixed | Different failed assertions of Redis had one signature |
| [D-414](D-414-key-first-fails-after-the-last-window.md) | Fixed | A run can pass although a key's writes fail from after the last recovery window until the load ends |
| [D-463](D-463-damage-in-an-unrecorded-value.md) | Fixed | A damaged value that an adapter received and did not pass on left the run a pass |
| [D-466](D-466-unrecorded-value-is-not-judged.md) | Fixed | An intact but wrong value passed if no reply recorded it |
| [D-450](D-450-search-ignored-tuning.md) | Fixed | The default scheduler ignored a tuned `hold`, and shrank a tuned `by` |
| [D-451](D-451-unnoticed-full-disk.md) | Fixed | A full disk that a node never noticed excused its crash |
| [D-454](D-454-current-leader-in-an-election.md) | Fixed | A step for the `current-leader` fell on the dead leader |
| [D-473](D-473-cancelled-run-passes.md) | Fixed | A cancelled run passed |
| [D-474](D-474-index-omits-unfetched-run.md) | Fixed | The index left out a fleet run whose command had died |
| [D-480](D-480-restart-behind-a-shell.md) | Fixed | Behind `sh -c`, a restart killed the server, and was confirmed as a stop by SIGTERM |
| [D-482](D-482-spare-that-never-runs.md) | Fixed | An `add-member` was confirmed although its spare never ran |
| [D-483](D-483-missed-limit-in-a-rolling-action.md) | Fixed | A limit that was missed in the middle of a rolling upgrade was retried away |
| [D-484](D-484-crash-point-at-a-panic-message.md) | Fixed | A crash point fired at the store's panic message, and the crash passed as a planned kill |
| [D-520](D-520-failed-final-read-is-not-judged.md) | Fixed | A wrong value passed if only a failed final read, or an adapter program's failed call, received it |
| [D-530](D-530-torn-grpc-message.md) | Fixed | A torn or missing gRPC message from etcd was an ordinary unknown outcome |
| [D-535](D-535-deep-runs-behind-a-link.md) | Fixed | The index had no row for a link that hid runs more than four folders deep |
| [D-550](D-550-session-ended-in-an-outage.md) | Fixed | A program's `weak-reads` sessions ended during an outage, and reads that went back passed |
| [D-551](D-551-current-leader-was-deposed.md) | Fixed | A step for the `current-leader` fell on the deposed leader |
| [D-570](D-570-group-writes-that-hang.md) | Fixed | A run of a group model could pass although a shard's writes hung until the load ended |
| [D-591](D-591-kill-erases-an-unreaped-crash.md) | Fixed | A kill erased the crash of a supervised server that nothing had reaped yet, and the run passed |
| [D-592](D-592-final-commit-skipped.md) | Fixed | A log's final reads skipped a group's commit if their time ran out just before it, and the run could pass |
| [D-600](D-600-reads-and-commits-that-hang.md) | Fixed | A recovery window, or the load, could end while a group's reads or commits of offsets hung |
| [D-601](D-601-hang-with-a-timeout-near-the-limit.md) | Fixed | With a timeout of over three quarters of `ready.heal`, a consumer group that hangs until the next fault could pass |
| [D-602](D-602-key-fails-as-the-load-ends.md) | Fixed | A run could pass although a key's writes failed from just before the load ended |
| [D-603](D-603-restart-during-the-final-reads.md) | Fixed | A run passed although a restart during the final reads lost a key that had been read already |
| [D-621](D-621-kill-during-an-exit.md) | Fixed | A kill erased the crash of a store that had begun to exit |
| [D-622](D-622-helper-segfault-at-a-restart.md) | Fixed | A process beside the server had a segmentation fault at each restart, and the run passed |
| [D-660](D-660-server-that-nothing-reaps.md) | Fixed | The exit of a server that nothing reaps was missed, or dated by a later kill |
| [D-661](D-661-fault-on-a-restarted-leader.md) | Fixed | Any fault that began on a killed leader put off the next kill, and a violation passed |
| [D-651](D-651-unfinished-result-taken-for-final.md) | Fixed | A result whose record and evidence were never collected was taken for final, and passed |
| [D-670](D-670-late-answer-is-thrown-away.md) | Fixed | A program's late answer was thrown away, even if it showed damage |
| [D-671](D-671-crash-at-a-late-reply.md) | Fixed | A program that crashed at a late reply had not lost a reply |
| [D-672](D-672-two-pairs-for-one-key.md) | Fixed | Of etcd's two pairs for one key, only the last was judged |
| [D-673](D-673-token-with-a-sign.md) | Fixed | etcd's lock adapter took `+7` and `007` for token 7 |
| [D-674](D-674-batch-misses-a-signal.md) | Fixed | A batch missed a SIGTERM between two runs, and could pass |
| [D-678](D-678-earlier-pass-outlives-a-bad-flag.md) | Fixed | A check with a bad flag left the last check's pass in its folder |
| [D-664](D-664-undumpable-server-is-not-watched.md) | Fixed | Without root, the crash of a supervised server that is not dumpable passed |
| [D-665](D-665-fault-after-a-short-kill-delays-the-next.md) | Fixed | A harmless fault that began just after a short kill put off the next kill, and a violation passed |
| [D-695](D-695-undumpable-server-before-linux-5-14.md) | Fixed | Without root before Linux 5.14, the crash of a supervised server that is not dumpable passed |
| [D-710](D-710-wipe-excuses-a-crash-under-way.md) | Fixed | A power loss of a store that does not sync excuses a crash that was under way |
| [D-713](D-713-unfinished-pass-without-its-record.md) | Fixed | A pass that an earlier build archived unfinished was still shown if the fetch did not bring its record |
| [D-700](D-700-restart-during-the-third-pass.md) | Fixed | A run could pass although a restart during the third pass of the final reads lost a key |
| [D-701](D-701-lost-driver-takes-its-failing-keys.md) | Fixed | A run could pass although a key's writes were failing for a driver that was lost |
| [D-702](D-702-lost-driver-takes-its-last-values.md) | Fixed | A run could pass although a failed call of a driver that was then killed had received a wrong value |
| [D-703](D-703-late-answer-with-a-wrong-value.md) | Fixed | A run can pass although a program's late answer held another key's value |
| [D-693](D-693-hang-forgotten-between-probes.md) | Fixed | With a timeout of several limits, a group whose reads hung could pass, because its driver forgot the hang between two probes |
| [D-627](D-627-kill-during-a-core-dump.md) | Fixed | A kill during a core dump erased the crash, and the run passed |
| [D-722](D-722-restart-between-two-replicas.md) | Fixed | A run passed although a restart lost a key between the final reads of two replicas |
| [D-723](D-723-supervised-restart-in-the-final-reads.md) | Fixed | A run passed although a server that its supervisor restarted lost a key after its final read |
| [D-724](D-724-late-restart-lost-with-the-nemesis.md) | Fixed | A hang that a late restart ended passed if the nemesis was lost after that restart |
| [D-750](D-750-lost-controller-forgets-that-reads-were-given-up.md) | Fixed | A run could pass although its final reads were given up, if the controller was then lost |
| [D-728](D-728-incident-excuses-any-wait.md) | Fixed | Any incident after the last heal excused a final read that failed for any length of time |
| [D-735](D-735-python-damaged-http-is-unknown.md) | Fixed | The Python library called a damaged HTTP chunk size unknown |
| [D-736](D-736-example-sql-clients-hide-damage.md) | Fixed | The example clients for Patroni and Galera called every damaged reply unknown |
| [D-737](D-737-stale-pass-around-a-check.md) | Fixed | A refused check left an earlier pass, an index left out a failed check, and a run killed in its check could not be exported |
| [D-761](D-761-late-incident-excuses-a-wait.md) | Fixed | An incident late in the final reads can excuse a read that had missed its limit before it |
| [A-5](A-5-helper-segfault-passes.md) | Fixed | A segmentation fault in a process that does not listen passed |
| [A-6](A-6-key-field-ignored.md) | Fixed | `check` ignored a `:key` field, and merged all keys |
| [A-7](A-7-data-group-meets-no-fault.md) | Fixed | The group that holds the data met almost no fault, and the run passed |
| [A-8](A-8-saturated-adapter-passes.md) | Fixed | A saturated adapter sent a fraction of the load, and the run passed |
| [A-9](A-9-ext4-flush-unseen-on-older-kernels.md) | Fixed | Before Linux 6.5, a flush of an ext4 disk from outside went unseen, so a store that never syncs could pass |

## Lost data

| Bug | Status | What happened |
| --- | --- | --- |
| [K-1](K-1-check-out-deletes-histories.md) | Fixed | `faultline check FILE --out DIR` deleted the user's histories, and could turn a failed night green |
| [C-16](C-16-out-over-another-run.md) | Fixed | `run --out` could write over another run |
| [F-11](F-11-fleet-up-deletes-etcd.md) | Fixed | `fleet up` deleted the user's `fleet/etcd` folder |
| [R-15](R-15-unsupported-export.md) | Fixed | An export that is not supported exited with 70, and emptied `--out` |
| [R-3](R-3-large-witness.md) | Fixed | A large witness kills every controller, and the violation is lost |
| [O-3](O-3-abandoned-violation.md) | Fixed | An abandoned run drops its confirmed violations, and JUnit says that none was found |
| [R-9](R-9-lost-clocks.md) | Fixed | Losing both clocks hangs the run for minutes, and drops confirmed violations |
| [C-14](C-14-closed-stderr.md) | Fixed | A run panicked and left no result when the reader of its stderr went away |
| [L-4](L-4-full-disk-drops-violation.md) | Fixed | A full disk turns a confirmed violation into `incomplete` with no violation |
| [P-5](P-5-crowded-roles.md) | Fixed | Replacements crowd onto one machine, and then one loss ends the run |
| [R-6](R-6-hung-recorder.md) | Fixed | One hung recorder stops the restoring of lost copies |
| [R-12](R-12-evidence-not-synced.md) | Fixed | A finished run's evidence is not synced |
| [F-8](F-8-gap-pruned.md) | Fixed | After a gap, pruning deleted acknowledged operations that the archive lacked |
| [R-5](R-5-stalled-agent.md) | Fixed | One stalled agent makes a gap, with nothing lost |
| [R-10](R-10-brief-read-error.md) | Fixed | A brief read error makes recorders disown intact files for good |
| [P-12](P-12-gap-that-is-not-there.md) | Fixed | A gap that is not there stays for good, and the commands disagree about it |
| [O-1](O-1-bucket-outage.md) | Fixed | A bucket outage of a few seconds spoiled a run's only archive, and the machines then deleted the run |
| [O-2](O-2-replaced-controller.md) | Fixed | A replaced controller overwrote `result.json` in the bucket |
| [F-6](F-6-absent-machine-pruned.md) | Fixed | `fleet fetch --archive` while a machine was down got that machine's only files deleted |
| [F-7](F-7-dead-run-without-facts.md) | Fixed | A run that died was fetched without its facts, and `--archive` then destroyed them |
| [O-7](O-7-trimmed-copy-spreads.md) | Fixed | A fetch during a keeper's restart replaced a whole archive with a trimmed one |
| [F-12](F-12-damaged-copy.md) | Fixed | A damaged copy of an archive was never restored |
| [F-13](F-13-damaged-manifest.md) | Fixed | One damaged manifest failed fetches, although the other copy was whole |
| [F-17](F-17-mixed-salvage.md) | Fixed | A run that was never archived was fetched with a mix of two controllers' files |
| [F-18](F-18-delete.md) | Fixed | `fleet delete` reported success while a copy remained |
| [O-5](O-5-slow-fetch.md) | Fixed | A file that took over three minutes to fetch from a bucket could never be fetched |
| [O-8](O-8-one-copy.md) | Fixed | If only one copy was made, nobody was told, and `fleet fetch --archive` did nothing |
| [D-401](D-401-directories-stall-on-one-file.md) | Fixed | Directories that stalled on some files held a finished run's machines for two minutes for each machine in the fleet |
| [D-402](D-402-listed-copy-without-manifest.md) | Fixed | No fetch could bring a replaced copy that had lost its manifest |
| [D-447](D-447-new-authority-replaces-credentials.md) | Fixed | `fleet certs` replaced the operator's and the agents' credentials if the authority had been moved away |
| [D-470](D-470-shared-archive-directory.md) | Fixed | Agents that shared one archive directory deleted every archived run |
| [D-471](D-471-agent-deletes-operators-files.md) | Fixed | An agent deleted the operator's own files under `--data` |
| [D-472](D-472-violations-lost-with-etcd.md) | Fixed | A fleet run lost its confirmed violations and its plan if etcd was restored or rebuilt |
| [D-502](D-502-shrink-discards-other-failures.md) | Fixed | `shrink` deleted a run that showed another failure, and said nothing |
| [D-541](D-541-archived-without-the-controllers-copies.md) | Fixed | A run that was archived while its controllers' machines were away lost its plan and its violations |
| [D-542](D-542-shared-directory-counted-as-second-copy.md) | Fixed | A keeper was replaced by a machine that shared the other keeper's directory, and then deleted the only second copy |
| [D-543](D-543-archive-where-the-agent-deletes.md) | Fixed | An agent deleted every archived run if `--archive` lay in a folder that it empties |
| [D-590](D-590-fetch-verdict-displaces-final-result.md) | Fixed | A verdict that a fetch had reached displaced the controller's final result |
| [D-650](D-650-damaged-files-replace-the-archive.md) | Fixed | After etcd was rebuilt, a machine's damaged files replaced both good copies of the archive |
| [D-652](D-652-replaced-result-displaces-the-archive.md) | Fixed | After etcd was rebuilt, a replaced controller's result displaced the run's archive |
| [D-653](D-653-unfinished-results-violations-lost.md) | Fixed | A fetch's verdict lacked the violations that only an unfinished result had |
| [D-711](D-711-archive-bound-from-the-disks.md) | Fixed | An agent deleted its archive if that was a bind mount of a folder inside one that it empties |
| [D-712](D-712-no-keeper-no-hashes.md) | Fixed | A fetch with no entry and no keeper brought a machine's damaged files, and called them whole |
| [D-725](D-725-no-copy-replaced-at-the-seal.md) | Fixed | The copy of a recorder that was cut off at the seal was not replaced |
| [D-760](D-760-interrupted-hunt-drops-a-violation.md) | Fixed | An interrupt during a slow fetch made a fleet's hunt delete a violation |
| [D-730](D-730-disk-and-name-part.md) | Fixed | A machine that was away pruned the only copy of a record, if its name and its disk had parted |
| [D-731](D-731-unanswered-launch-destroys-the-run.md) | Fixed | If the replies to the controllers' launch were lost, the command destroyed the live run |
| [D-732](D-732-dead-run-of-an-earlier-build.md) | Fixed | A run that died under an earlier build lost its violation and its facts, and could not be archived |
| [A-18](A-18-disk-room.md) | Fixed | The check for disk room assumed 24 bytes an operation, and nothing watched the record grow |
| [A-19](A-19-slow-bucket.md) | Fixed | Large files were never archived over a slow link to a healthy bucket |
| [A-20](A-20-compare-only-transaction.md) | Fixed | A fence was checked against one etcd member's own copy |

## Security

| Bug | Status | What happened |
| --- | --- | --- |
| [S-1](S-1-image-working-directory.md) | Fixed | An image's `WorkingDir` started the store on the host's file system |
| [S-2](S-2-disk-copy-follows-link.md) | Fixed | A team read any host file, as root, through the saved copy of its node's disk |
| [S-3](S-3-kept-disk-changes-kind.md) | Fixed | A kept FUSE disk was mounted as ext4, and root wrote to any host file |
| [S-6](S-6-writes-through-links.md) | Fixed | A folder from someone else made `report` and `check` write and delete outside it |
| [S-12](S-12-data-folder-is-public.md) | Fixed | Every team's runs were readable by all users of an agent's machine |
| [S-4](S-4-agent-lease-leaks.md) | Fixed | A team learnt agents' lease ids, and ended other teams' runs with them |
| [S-5](S-5-deep-folder-aborts-agent.md) | Fixed | A deep directory aborted the root agent, again at every later run |
| [S-7](S-7-slow-image-holds-machine.md) | Fixed | A 26 KB image held a machine for over an hour after its run was cancelled |
| [S-10](S-10-team-exhausts-any-agent.md) | Fixed | A team that held no machine could exhaust any agent's memory and connections |
| [S-11](S-11-role-dials-for-a-team.md) | Fixed | A team made an honest role send its text to any address on the host's network |
| [L-8](L-8-team-fills-a-machine.md) | Fixed | One team's unarchived runs could fill a machine's disk for good, and its adapter the machine's memory |
| [S-8](S-8-silent-connections.md) | Fixed | Silent connections with no certificate shut everyone out of an agent |
| [S-9](S-9-metrics-port.md) | Fixed | One line to the metrics port killed the root agent |
| [S-13](S-13-terminal-escapes.md) | Fixed | An adapter or a readiness command could send control sequences to the user's terminal |
| [J-46](J-46-escapes-in-logs-and-results.md) | Fixed | A store's terminal escapes stayed in its log and in `result.json` |
| [J-42](J-42-role-dials-any-port.md) | Fixed | A team could make its role dial any port of a fleet's machine |
| [J-43](J-43-next-run-waits-for-deletion.md) | Fixed | A store with very many files held up the next run on its machine |
| [J-41](J-41-unlimited-calls.md) | Fixed | A team could call any agent as often as it liked |
| [J-40](J-40-dead-runs-fill-a-disk.md) | A limit | The dead runs of two teams can fill a machine's disk |
| [W-52](W-52-no-revocation.md) | Fixed for teams and the operator | A stolen certificate could not be revoked |
| [W-55](W-55-metrics-without-a-token.md) | Fixed | The port of `--metrics` had no authentication |
| [S-14](S-14-template-memory.md) | Fixed | A template of 90 characters exhausted memory |
| [D-434](D-434-vsock-before-linux-7.md) | Fixed | Before Linux 7.0, a team's store could open a vsock socket through `io_uring` or the 32-bit `socketcall` |

## Correct stores blamed

| Bug | Status | What happened |
| --- | --- | --- |
| [F-1](F-1-removed-member-after-failover.md) | Fixed | A removed member's exit was a crash if the nemesis was replaced |
| [N-9](N-9-no-restart-after-disk-fault.md) | Fixed | The promised restart after a disk fault was skipped on three paths |
| [N-10](N-10-read-only-shard.md) | Fixed | A shard that a disk error left read-only was blamed if it was first written to later |
| [N-12](N-12-stall-merges-steps.md) | Fixed | A stalled nemesis injected together what a script keeps apart |
| [N-28](N-28-too-many-failing-disks.md) | Fixed | More disks failed at once than the store tolerates |
| [N-29](N-29-crash-points-cut-all-power.md) | Fixed | Crash points cut the power of more nodes than `power-loss` may |
| [N-30](N-30-current-leader-damage.md) | Fixed | Power losses of successive current leaders counted as one damaged disk |
| [C-12](C-12-adapter-crash-blames-store.md) | Fixed | An adapter that crashed or hung got a healthy store a store failure |
| [N-21](N-21-signal-from-the-host.md) | Fixed | A `SIGKILL` from the host was blamed on the store |
| [N-7](N-7-vfork-doubles-memory.md) | Fixed | A store that started a helper had its memory counted twice |
| [N-8](N-8-small-disk-blamed-on-the-store.md) | Fixed | A store that outgrew `store.disk` was blamed for stopping, unless the disk stayed full for 100 ms |
| [N-22](N-22-wrapper-after-disk-error.md) | Fixed | After a disk error, a slow wrapper's exit was a crash |
| [C-8](C-8-queue-blamed.md) | Fixed | A correct at-least-once queue was said to have lost a message that it still held |
| [X-1](X-1-queue-after-clock-jump.md) | Fixed | After a forward clock jump, a NATS queue was said to have lost messages that it still held |
| [M-6](M-6-expiry-during-a-poll.md) | Fixed | A message that expired while a poll was reading was called a lost write |
| [M-8](M-8-retention-and-clocks.md) | Fixed | Clock faults turned a log's `retention` into lost writes |
| [M-9](M-9-nats-retries.md) | Fixed | With retention, NATS was blamed for the adapter's own retries |
| [X-3](X-3-nats-duplicate-window.md) | Fixed | A clock jump ended NATS's duplicate window, and the adapter's retries were blamed on NATS |
| [N-5](N-5-sync-error-on-unsynced-store.md) | Fixed | With `syncs = false`, a disk error destroyed acknowledged writes on every node |
| [N-6](N-6-sync-error-one-descriptor.md) | Fixed | A failed sync was reported to one descriptor, and dropped the data of the others |
| [X-4](X-4-ext4-first-start.md) | Fixed | One plan passed on a machine with FUSE, and blamed its store on a machine without |
| [N-17](N-17-kill-after-failed-sync.md) | Fixed | After one failed sync, a kill dropped every later write to that file |
| [N-18](N-18-sync-interrupted.md) | Fixed | A signal made `sync()` return without saving anything, if its handler lacked `SA_RESTART` |
| [N-27](N-27-boot-id-survives-power-loss.md) | Fixed | A power loss kept the boot id |
| [X-5](X-5-auto-da-alloc.md) | Fixed | The disks that stand for ext4 lacked a default of ext4, and one finding depended on that |
| [N-14](N-14-interrupted-sleep.md) | Fixed | Under `clock-rate`, an interrupted sleep never ended |
| [N-19](N-19-absolute-timers.md) | Fixed | Under `clock-rate`, absolute timers fired before their time |
| [N-20](N-20-cancel-in-shifted-wait.md) | Fixed | A thread that was cancelled in a converted wait was not unwound |
| [R-2](R-2-paused-reference-blames-locks.md) | Fixed | A pause of the reference clock's machine blamed a correct lock store |
| [R-7](R-7-drift-turns-in-a-long-gap.md) | Fixed | A drift that turned during a gap between exchanges gave a false violation |
| [R-8](R-8-clock-stalls-and-catches-up.md) | Fixed | A clock that stalled and caught up gave a false violation, even after it had been caught |
| [X-2](X-2-go-revisions-race.md) | Fixed | The Go library sent one request's revisions in another's answer |
| [U-1](U-1-stale-read-called-lost.md) | Fixed | The README's example said that etcd lost acknowledged writes, and it lost none |
| [K-2](K-2-cut-jepsen-export.md) | Fixed | A Jepsen export that was cut short blamed a correct store |
| [L-7](L-7-conform-misses-retries.md) | Fixed | faultline conform passed an adapter that retried a cas or a dequeue |
| [D-440](D-440-go-inner-failed-wins.md) | Fixed | The Go library answered `failed` for an `Unknown` that wrapped a `Failed`, and a correct store was blamed |
| [D-443](D-443-export-of-a-doubtful-drain.md) | Fixed | The export of an at-least-once run blamed a correct queue for a lost message |
| [D-420](D-420-crash-after-a-known-deviation.md) | Fixed | A store was blamed for stopping just after init had exposed it to an early timer or an `EINTR` that Linux rules out |
| [D-431](D-431-sigterm-from-the-host-handled.md) | Fixed | A store that handled a SIGTERM from its host, and exited with a status of its own, was blamed for a crash |
| [D-432](D-432-deadlines-of-queues-and-futex-waitv.md) | Fixed | Under a clock fault, a deadline given to `futex_waitv` or a POSIX message queue was wrong by the clock's whole offset |
| [D-433](D-433-borrowed-thread-gets-eintr.md) | Fixed | A change of a node's clock ended a timed wait with `EINTR`, in the thread that init borrowed to set a timer |
| [D-435](D-435-sigterm-that-no-counter-sees.md) | Fixed | A store that takes a SIGTERM from its host without a handler, and exits with a status of its own, is blamed for a crash |
| [D-436](D-436-deadline-in-a-ring.md) | Fixed | Under a clock fault, an absolute deadline given to `io_uring` is wrong by the clock's whole offset |
| [D-437](D-437-recreated-node-lacks-shared-memory.md) | Fixed | A node that was recreated after its agent's restart had lost its System V shared memory, and still counted as killed |
| [D-438](D-438-mapped-pages-die-with-the-daemon.md) | Fixed | A node that was killed together with its FUSE daemon lost unsynced mapped pages, and still counted as killed |
| [D-415](D-415-overload-with-no-success.md) | Fixed | An overloaded store is blamed if no request at all succeeds for a whole limit, however few were tried |
| [D-460](D-460-dead-session-is-kept.md) | Fixed | A program's dead client was kept after `failed`, and a healthy store was blamed |
| [D-461](D-461-slow-readiness-check.md) | Fixed | A slow check of readiness was never allowed to finish, and the store was blamed |
| [D-462](D-462-driver-out-of-descriptors.md) | Fixed | A driver that ran out of file descriptors got a correct store blamed |
| [D-464](D-464-conform-misses-a-late-retry.md) | Fixed | `conform` passed an adapter that retried after a timeout of its own |
| [D-465](D-465-python-answer-encoded-late.md) | Fixed | The Python library reused a client before it had encoded its answer |
| [D-452](D-452-restart-killed-every-node.md) | Fixed | The restart after a disk fault killed every node, and the store was blamed for the loss |
| [D-453](D-453-excuses-evicted.md) | Fixed | Three quick full disks got a store blamed for its exit at the first |
| [D-481](D-481-successor-without-a-watchdog.md) | Fixed | A nemesis that took over restarted no node while it waited for the store, and then blamed the store |
| [D-510](D-510-blamed-for-requests-never-sent.md) | Fixed | A correct store got a store failure for writes, reads or a node that the load had not asked for |
| [D-532](D-532-sigterm-under-a-supervisor.md) | Fixed | A SIGTERM from the host to a supervised server got a correct store a violation |
| [D-552](D-552-restart-killed-the-leader.md) | Fixed | The restart after a disk fault killed a leader in a plan that kills only followers |
| [D-553](D-553-outage-killed-the-leader.md) | Fixed | An outage that kills the leader counts as planned in a plan that kills only followers |
| [D-540](D-540-violations-kept-without-their-excuses.md) | Fixed | After etcd was lost, a correct store was blamed for violations that the run would have withdrawn |
| [D-580](D-580-slow-stop-behind-a-wrapper.md) | Fixed | A server that needs over 5 s to stop, behind a wrapper that catches SIGTERM, is blamed for what it did not save |
| [D-593](D-593-self-traced-thread-stalls.md) | Fixed | A thread that the store itself traces can stall among thousands of signals a second, so a correct store can be blamed |
| [D-610](D-610-final-read-misses-bursts.md) | Fixed | A store that serves in bursts can be blamed for a final read that misses them all |
| [D-611](D-611-excuse-lost-with-etcd.md) | Fixed | An excuse that is committed just before etcd is lost is lost too, while its violation is kept |
| [D-612](D-612-earlier-copy-hides-an-excuse.md) | Fixed | An earlier copy of a run's facts could hide an excuse that a later one had |
| [D-620](D-620-host-signal-without-bpf.md) | Fixed | Without root or BPF, a store that a signal from its host has stopped can be blamed |
| [D-662](D-662-follower-kill-and-a-node-in-no-shard.md) | Fixed | A kill of followers stood for the restart of a node that is in no shard, and a correct store was blamed |
| [D-613](D-613-planned-kill-after-host-kill.md) | Fixed | A planned kill that closely follows a kill from the host makes a correct store lose data |
| [D-614](D-614-crash-after-excess-kill.md) | Fixed | A crash that follows a kill which the plan does not cover is a store failure |
| [D-607](D-607-drain-overfills-a-short-queue.md) | Fixed | A correct at-least-once queue with a small length limit was blamed |
| [D-690](D-690-lost-requests-hold-every-worker.md) | Fixed | With a timeout longer than `ready.heal`, a correct store can be blamed while lost requests hold all of a driver's workers |
| [D-663](D-663-worker-loses-the-servers-disk-error.md) | Fixed | A correct store that stopped at a disk error was blamed if a forked child held its listener |
| [D-623](D-623-server-answers-a-power-loss.md) | Fixed | A server that exited at the death of its helper in a power loss was blamed for a crash |
| [D-625](D-625-second-sigterm-off-the-port.md) | Fixed | A process that is not on `store.port` got a second SIGTERM at once, and was blamed for what it did not save |
| [D-691](D-691-successor-forgets-a-host-kill.md) | Fixed | A successor nemesis did not wait for the store to recover from a kill from the host |
| [D-714](D-714-workers-own-listener.md) | Fixed | A store that stops at a disk error is blamed if a worker has opened a listener of its own |
| [D-715](D-715-host-signal-from-nobody.md) | Fixed | A store can be blamed for a SIGTERM from a process of its host that runs as `nobody` |
| [D-704](D-704-hidden-canary-keeps-a-queue-full.md) | Fixed | A correct queue is blamed if hidden messages keep it full during the drain |
| [D-694](D-694-no-probe-within-the-limit.md) | Fixed | With a timeout longer than `ready.heal`, a correct store can be blamed while a lane with a lost request waits for its next probe |
| [D-628](D-628-server-passes-sigterm-on.md) | Fixed | A process got a second SIGTERM at once if the server had passed the first on |
| [D-692](D-692-driver-freed-as-the-limit-ends.md) | Fixed | A correct store can be blamed if a blocked driver is freed within the last round trip of `ready.heal` |
| [D-720](D-720-limit-judged-by-two-reports.md) | Fixed | A correct store was blamed if a driver's report arrived while the nemesis was judging the one before |
| [D-721](D-721-host-kill-early-in-a-recovery.md) | Fixed | A correct store was blamed if its host killed a node early in a recovery |
| [D-726](D-726-stall-of-the-whole-run.md) | Fixed | A stall of the whole run counted against the store's time to stop and to be ready |
| [D-727](D-727-late-restart-after-an-expected-exit.md) | Fixed | A correct store was blamed if the tester was slow to restart a node after an expected exit |
| [D-729](D-729-idle-clients-use-up-connections.md) | Fixed | The driver's idle clients used up a store's connections, and the store was blamed |
| [D-738](D-738-busy-nats-is-never-ready.md) | Fixed | A healthy NATS cluster with many busy streams was never ready |
| [D-739](D-739-shrink-drops-the-power-limit.md) | Fixed | A shrunk plan cut the power of more nodes than the original allowed |
| [D-762](D-762-successor-forgets-a-stall.md) | Fixed | A correct store can be blamed if the tester delayed its recovery and the nemesis is then lost |
| [D-763](D-763-shrink-drops-the-limit-beside-a-script.md) | Fixed | `shrink` drops a plan's limit on power losses if one of the plan's own scripts cuts power twice |
| [D-765](D-765-spare-clients-of-many-drivers.md) | Fixed | A store that limits its connections can be blamed if several drivers each keep spare clients |
| [A-1](A-1-disk-watermark-is-blamed.md) | Fixed | A store that stopped writing at a watermark of free space was blamed |
| [A-3](A-3-sockets-survive-a-power-loss.md) | Fixed | A node's TCP sockets survived its power loss |
| [A-4](A-4-late-eio-is-a-crash.md) | Fixed | An exit at an injected `EIO` was a crash if the error came over 10 s after the heal |
| [A-10](A-10-rabbitmq-delivery-limit.md) | Fixed | RabbitMQ 4 was said to lose a message that the tester's timeouts had used up |
| [A-11](A-11-stale-read-called-lost.md) | Fixed | A stale read was called a lost write when values repeat |
| [A-12](A-12-assumed-model.md) | Fixed | `check` blamed a store for a model that it had only assumed |
| [A-13](A-13-mapped-pages-at-an-orderly-end.md) | Fixed | A node's orderly end could lose mapped pages, and count as a kill |
| [A-2](A-2-idle-clients-lock-out-the-probe.md) | Fixed | The tester's own connections locked out its probe, and the store was blamed |

## No verdict, or a wrong count

| Bug | Status | What happened |
| --- | --- | --- |
| [K-4](K-4-night-of-lists-and-queues.md) | Fixed | The live checkers could not get through a night of lists or queues |
| [M-7](M-7-long-final-read.md) | Fixed | A correct log was `invalid` if one topic took longer to read than `final_reads_timeout` |
| [M-13](M-13-transaction-memory.md) | Fixed | With many keys, the transaction checker's memory grew until the run ended |
| [K-3](K-3-silent-refusals.md) | Fixed | A correct store's night ended `unknown` if a refused `cas` did not say what it found |
| [K-5](K-5-fifo-mass-loss.md) | Fixed | A FIFO queue's mass loss was `unknown`, whatever the limits |
| [C-22](C-22-drain-limit.md) | Fixed | A drain failed after an hour, and a repeated drain could invent losses |
| [F-14](F-14-long-journal.md) | Fixed | With about 100,000 faults, the verdict waits an hour for a message that can't be sent |
| [F-15](F-15-large-run-spec.md) | Fixed | A night's `schedule.toml`, or a plan that shipped 10,000 files, could not run on a fleet |
| [F-20](F-20-many-archived-runs.md) | Fixed | `fleet runs` failed for good once a team had about 75,000 archived runs |
| [L-6](L-6-verifier-limits.md) | Fixed | `faultline-verify` could not confirm every witness, held a violated key whole, and did not check that a witness is minimal |
| [F-9](F-9-stalled-leader.md) | Fixed | A stalled disk on the leading controller's machine hangs the run |
| [F-10](F-10-etcd-restored.md) | Fixed | After etcd was restored from a backup, machines kept a dead run's nodes and failed every new run |
| [O-6](O-6-silent-bucket.md) | Fixed | A silent bucket held a finished run's machines for two minutes for each machine in the fleet |
| [F-19](F-19-interrupts-ignored.md) | Fixed | Ctrl-C and SIGTERM were ignored while a run was fetched or salvaged |
| [L-5](L-5-slow-drain.md) | Fixed | A queue that mostly answered "empty" took minutes to drain, with no sign of how far it had come |
| [K-10](K-10-key-timeout-overrun.md) | Fixed | `--key-timeout 1s` was overrun by 40 times |
| [M-14](M-14-key-limits.md) | Fixed | The checkers of transactions and logs ignored the limits on a key's time and memory |
| [N-31](N-31-damage-to-a-sparse-file.md) | Fixed | A bit flip read every hole of every file, and lost the node |
| [M-18](M-18-empty-range-entry.md) | Fixed | An empty entry in a range read turned a violation into `unknown` |
| [M-19](M-19-replica-out-of-range.md) | Fixed | A replica number that the store does not have made every driver panic |
| [N-32](N-32-sync-walk-loses-the-node.md) | Fixed | A store's `sync()` could end its node |
| [C-20](C-20-panics-on-odd-input.md) | Fixed | Paths that are not UTF-8, and huge values in a plan, ended in panics |
| [C-21](C-21-adapter-log-flood.md) | Fixed | An adapter's standard error could fill the disk |
| [R-14](R-14-stray-file-name.md) | Fixed | One file name aborts `check`, `export` and `faultline-verify` |
| [L-9](L-9-unexplained-failures.md) | Fixed | A run on an overloaded machine could end `incomplete` before its first operation |
| [C-13](C-13-leader-only-queue.md) | Fixed | A queue whose followers refuse clients could not be tested |
| [M-12](M-12-read-replica.md) | Fixed | A store with read-only replicas was `invalid` at `serializable` and `snapshot-isolation` |
| [M-15](M-15-watch-lag.md) | Fixed | A correct store whose watches lagged by over 2 s was `invalid` |
| [M-16](M-16-compaction-by-another-driver.md) | Fixed | One driver compacted updates that another's watches had yet to deliver, and the run was `invalid` |
| [M-17](M-17-watch-at-followers.md) | Fixed | Watches went to followers of a store in which only the leader serves, and the run was `invalid` |
| [R-13](R-13-home-keys-blame-the-adapter.md) | Fixed | With `home_keys = "all"`, a correct run was `invalid` and its adapter was blamed |
| [X-6](X-6-kafka-compression.md) | Fixed | The Kafka adapter called every compressed batch damaged |
| [N-33](N-33-thread-sanitizer.md) | Fixed | A program that was built with ThreadSanitizer could not start in a plan with a clock fault |
| [L-10](L-10-event-lost-at-failover.md) | Fixed | A controller that is lost between a change and its event leaves the change unreported |
| [K-8](K-8-acknowledged-count.md) | Fixed | `writes.acknowledged` was wrong |
| [K-9](K-9-witness-not-minimal.md) | Fixed | A long run could report a witness that was not minimal |
| [U-3](U-3-missing-disk-exits-with-70.md) | Fixed | Without FUSE, a plan that named its disk exited with 70, and `selftest` reported its bugs as missed |
| [F-16](F-16-mixed-builds.md) | Fixed | A machine that returns with another build is readmitted to a run |
| [O-9](O-9-expiring-certificate.md) | Fixed | An expiring certificate was neither refused nor reported |
| [O-11](O-11-unfinished-copy.md) | Fixed | An unfinished copy stayed on its machine for ever |
| [U-4](U-4-readme-statements.md) | Fixed | Three statements in the README disagreed with the project's own results |
| [D-403](D-403-long-path-in-a-nodes-data.md) | Fixed | A path of over 4,095 bytes in a node's data failed its disk faults, and left it with no saved disk |
| [D-448](D-448-two-wrong-messages.md) | Fixed | An unknown flag printed no JSON under `--json`, and a report suggested a flag that `check` refuses |
| [D-490](D-490-check-ignores-the-plans-limits.md) | Fixed | `faultline check` of a run ignored the plan's limits for a key |
| [D-412](D-412-step-that-ends-before-it-begins.md) | Fixed | A script was accepted although a step ended before it began, or waited for its own end |
| [D-413](D-413-first-round-loses-a-fault.md) | Fixed | With `overlap`, a fault could lose its only turn to one that had stopped its nodes |
| [D-491](D-491-slow-probe-loses-its-message.md) | Fixed | An action whose probe failed slowly was reported as having no answer |
| [D-500](D-500-snapshot-isolation-undecided.md) | Fixed | Snapshot isolation left legal histories, and short illegal ones, `unknown` |
| [D-501](D-501-grant-races-with-drain.md) | Fixed | `fleet drain --wait` could call a machine idle as a run took it |
| [D-503](D-503-bad-read-witness-not-minimal.md) | Fixed | The witness of a bad read was not minimal if its writer was illegal alone |
| [D-531](D-531-late-agent-ends-new-runs.md) | Fixed | An agent that alone noticed a restore of etcd, and late, ended every new run |
| [D-534](D-534-pause-races-restart.md) | Fixed | A pause that followed a power loss raced its restart, and made a correct store's run invalid |
| [D-533](D-533-parent-death-signal.md) | Fixed | A parent-death SIGTERM counts as one from the host, so a real crash can make a run invalid |
| [D-571](D-571-hung-node-called-hardly-asked.md) | Fixed | The result said that the load had hardly asked a node that hung |
| [D-604](D-604-new-reply-in-the-old-version.md) | Fixed | An earlier build took a record with the new reply of `weak-reads` for a damaged one |
| [D-640](D-640-keepers-fail-every-attempt.md) | Fixed | Keepers failed every attempt of a slow `fleet fetch --archive` |
| [D-675](D-675-search-run-called-fresh.md) | Fixed | `shrink` called the search's own run a fresh one |
| [D-676](D-676-second-shrink-loses-its-run.md) | Fixed | A second `shrink` deleted its plan's failed run |
| [D-677](D-677-violated-run-may-still-pass.md) | Fixed | `fleet runs` did not say that a run with a violation could no longer pass |
| [D-679](D-679-hunt-omits-what-shrinking-found.md) | Fixed | The summary of `hunt --shrink` left out the failures that only shrinking found |
| [D-615](D-615-failover-while-blame-is-put-off.md) | Fixed | A dead store is not blamed if the nemesis is lost while the blame is put off |
| [D-605](D-605-last-retries-of-a-full-queue.md) | Fixed | The run of a correct queue that was full as the load ended was invalid |
| [D-606](D-606-last-retries-too-slow.md) | Fixed | The retries after the load took bad luck for a dead key |
| [D-624](D-624-power-loss-taken-for-a-stop-from-outside.md) | Fixed | A planned power loss was taken for a stop from outside, and a violation was withdrawn |
| [D-626](D-626-timer-signal-taken-for-the-hosts.md) | Fixed | A signal from the store's own timer was taken for the host's |
| [D-696](D-696-short-cut-test-missed-by-chance.md) | Fixed | The test of a short partition could miss its stale read by chance |
| [D-629](D-629-ignored-sigterm-test-raced-a-fork.md) | Fixed | The test of an ignored SIGTERM failed if the signal came while its shell forked |
| [D-740](D-740-first-rule-loses-a-broadcasting-node.md) | Fixed | The first network fault could cut off, for good, a node that broadcasts or multicasts |
| [A-14](A-14-new-clock-beats-the-standby.md) | Fixed | A new reference clock beat the standby, and could not carry the time on |
| [A-15](A-15-crlf-plan.md) | Fixed | A plan that was saved with CRLF kept the carriage returns in its multi-line strings |
| [A-16](A-16-optional-step-missed-the-load.md) | Fixed | An optional step that missed the load made a correct store's run invalid |
| [A-17](A-17-node-with-no-replicas.md) | Fixed | A node from which the store had moved all of its data made a correct store's run invalid |
| [A-21](A-21-restarts-not-counted.md) | Fixed | Restarts by `restart` and `upgrade` were not counted |
| [A-22](A-22-staleness-note.md) | Fixed | A pass that allowed stale reads said that only 521 µs of staleness could go unseen |
| [A-23](A-23-ordinary-images-refused.md) | Fixed | An image with `/dev/tty0`, or a link such as `/app -> ../srv`, was refused |
| [A-24](A-24-hangup-leaves-no-result.md) | Fixed | SIGHUP or SIGQUIT ended a local run with no result |
| [A-26](A-26-empty-output-and-floods.md) | Fixed | An empty `{{ output }}` dropped its argument, `conform` flooded, and a rate exceeded its offer |
| [A-25](A-25-fail-fast-goes-on.md) | Fixed | `--fail-fast` went on with a run that could not pass |

## Found while fixing the others

| Bug | Status | What happened |
| --- | --- | --- |
| [L-700](L-700-one-node-uses-up-a-clusters-share.md) | Fixed | In a hunt, runs with one node used up a cluster's share of restarts and actions |
| [D-1](D-1-replay-drops-a-fault.md) | Fixed | A saved schedule could leave out one of its faults, so `make test` failed now and then |
| [D-2](D-2-keeper-fails-an-archive.md) | Fixed | A keeper's upkeep could fail `fleet fetch --archive` |
| [D-3](D-3-lock-window-without-a-read.md) | Fixed | A correct lock store's run could end `invalid`, with "no read succeeded" after a heal |
| [D-4](D-4-corrupt-value-under-a-suspect-clock.md) | Fixed | A clock that had been caught out could still convict a long key of a corrupt value |
| [D-5](D-5-doubt-lost-with-the-record.md) | Fixed | A violation that rested on a broken clock was reported if the record was then lost |
| [D-10](D-10-prior-count-overflows.md) | Fixed | A hunt overflowed a plan's prior count of crashes |
| [D-20](D-20-stalled-agent-leaves-operations-untimed.md) | Fixed | One stalled agent made a run invalid, if its machine had both the reference clock and a driver |
| [D-40](D-40-template-stack-and-time.md) | Fixed | A plan's template could overflow the stack, or take hours in one instruction |
| [D-60](D-60-stall-hides-waiting-key.md) | Fixed | A stall of the tester for about a second let a shard that stayed read-only pass |
| [D-61](D-61-shard-without-commits.md) | Fixed | A log passed although some of its topics refused every commit of offsets after a heal |
| [D-62](D-62-shard-that-grants-no-lock.md) | Fixed | A shard that answered `busy` to every acquire after a heal passed |
| [D-70](D-70-bytes-after-the-longest-payload.md) | Fixed | In a group model, garbage after a value of 1 MiB was cut off unseen |
| [D-71](D-71-driver-abort.md) | Fixed | A driver that aborted at a damaged reply was replaced, and the run could pass |
| [D-72](D-72-frozen-node-holds-every-worker.md) | Fixed | A node that froze while a driver had a backlog could hold every worker |
| [D-73](D-73-wedged-client-blames-store.md) | Fixed | A store that recovered got a store failure if one driver's client never reconnected |
| [D-74](D-74-adapter-killed-with-its-machine.md) | Fixed | An adapter that was killed just before its driver made the run invalid |
| [D-80](D-80-wait-asleep-when-the-clock-slows.md) | Fixed | A wait or a timer that was set before a clock fault began could end before its deadline by the node's clock |
| [D-81](D-81-partition-of-all-misses-a-group.md) | Fixed | With two groups that serve, `tune.partition.targets = ["all"]` could make a correct store's run invalid |
| [D-90](D-90-export-trusts-a-suspect-clock.md) | Fixed | The export of a run whose clock broke the drift limit could show a violation of a correct store |
| [D-100](D-100-shortfall-charged-to-the-store.md) | Fixed | A run could pass with much of its load unsent by the tester, if the store took just over half of the workers' time |
| [D-110](D-110-missed-poll-drops-a-key.md) | Fixed | A key that was down after a heal passed if its driver missed one poll |
| [D-111](D-111-group-memory-ignores-replies.md) | Fixed | A group could take many times `tester.key_memory` in a checker |
| [D-112](D-112-no-limit-after-an-outage.md) | Fixed | After an outage of a machine, a store could take minutes to recover and still pass |
| [D-113](D-113-late-final-read-passes.md) | Fixed | A key passed if its final read failed for longer than `ready.heal`, and then succeeded |
| [D-120](D-120-minority-of-another-group.md) | Fixed | A `minority` that was aimed at a small group could be all of that group |
| [D-130](D-130-pause-during-exec.md) | Fixed | A trigger that paused the store while it was starting a program hung the node |
| [D-131](D-131-ignored-signal-ends-a-timed-wait.md) | Fixed | A signal that a traced store ignores ended its timed wait with `EINTR`, and a store that stops at that was blamed |
| [D-132](D-132-self-traced-thread.md) | Fixed | A signal can interrupt `sync` in a thread as the store itself begins or ceases to trace it, so a correct store can be blamed |
| [D-133](D-133-ext4-freed-through-io-uring.md) | Fixed | A store whose buffered `write` outgrows an ext4 disk was blamed for stopping, if a ring that the kernel polls freed the space within 100 ms |
| [D-134](D-134-unconverted-timeouts.md) | Fixed | Under `clock-rate` a timer's interval, `alarm` and the timeouts of sockets and `io_uring` end early by the node's clock, and a store can be blamed if that stops a process other than its server, or hangs it |
| [D-140](D-140-report-reads-through-link.md) | Fixed | A link in a folder from someone else put a file of this machine into a report |
| [D-141](D-141-restore-exceeds-its-quota.md) | Fixed | A team's restore of a manifest with a million short names grew an agent by more than its quota of 512 MiB |
| [D-150](D-150-transaction-witness-not-minimal.md) | Fixed | A witness of the `transaction` model could have transactions to spare |
| [D-151](D-151-stale-null-called-lost.md) | Fixed | A stale read of `null` was called a lost write if the key was deleted later |
| [D-152](D-152-jump-that-spans-a-retention.md) | Fixed | If a plan's clock jumps spanned a log's `retention`, a correct store that measures age by its wall clock got `unknown`, and so did a store that lost messages |
| [D-153](D-153-overdraft-in-a-long-register.md) | Fixed | A register that was too long to check whole was `unknown` if its only violation was more returns to `null` than it had unknown deletes |
| [D-160](D-160-stale-refusal-of-an-empty-key.md) | Fixed | At the `stale` level, a store could refuse a swap from an empty key that nobody had written |
| [D-161](D-161-old-line-names-a-crash.md) | Fixed | A line from a store's start gave a new crash a known signature, and `--allow-known` exited with 0 |
| [D-162](D-162-no-notice-under-load.md) | Fixed | A correct store whose watches never caught up under load was `invalid` |
| [D-170](D-170-forgone-fault-left-out.md) | Fixed | A power loss that destroyed data was reported as never reached, and left out of `schedule.toml` |
| [D-171](D-171-slow-store-blamed-for-one-key.md) | Fixed | A correct store that was overloaded could get a store failure for one key, even one that was hardly tried |
| [D-180](D-180-successor-ignores-final-reads.md) | Fixed | A nemesis that took over during the final reads never judged a key that they could not read |
| [D-190](D-190-successor-blames-a-node-that-it-left-down.md) | Fixed | A nemesis that took over during the final reads blamed the store for a node that it had left down |
| [D-191](D-191-stall-during-an-action.md) | Fixed | A script counted without one of its overlaps, if the nemesis stalled during an action |
| [D-200](D-200-unready-during-failover.md) | Fixed | A store that served but was not ready passed if its limit ended while there was no nemesis |
| [D-201](D-201-undecodable-readiness.md) | Fixed | A store got a store failure if the adapter could not decode its answer to a check of readiness |
| [D-202](D-202-late-final-read-forgotten.md) | Fixed | A final read that succeeded only after the limit passed if its driver was lost |
| [D-210](D-210-survived-panic-names-a-crash.md) | Fixed | A panic that the store survived gave the next crash a known signature, and `--allow-known` exited with 0 |
| [D-211](D-211-power-of-a-small-group.md) | Fixed | Crash points and joined faults cut the power of a majority of a small group, in a plan that allowed only a minority |
| [D-212](D-212-jump-misses-adjtimex.md) | Fixed | A clock jump was confirmed although the time that `adjtimex` gave the store never moved |
| [D-213](D-213-pause-after-a-disk-error.md) | Fixed | A pause that began as a disk error ended could make a correct store's run invalid |
| [D-214](D-214-action-of-another-group.md) | Fixed | An action that never asked the store was confirmed, if another group had a real one of the same name |
| [D-215](D-215-damage-before-a-change-of-members.md) | Fixed | A correct store was invalid if a wipe was drawn before a declared change of members |
| [D-220](D-220-ignored-signal-cuts-a-write-short.md) | Fixed | A signal that a traced store ignores cut its blocking write to a pipe or a socket short, and a store that did not write the rest was blamed |
| [D-221](D-221-mutex-that-inherits-priority.md) | Fixed | Under a clock fault, a timed wait for a mutex that inherits priority was wrong by the clock's whole offset |
| [D-222](D-222-sync-saved-other-nodes.md) | Fixed | A `sync` on one ext4 node saved every other node's unsynced writes |
| [D-223](D-223-direct-write-outgrows-ext4.md) | Fixed | A store whose direct write outgrew an ext4 disk was blamed for stopping |
| [D-230](D-230-unknown-deletes-wasted.md) | Fixed | A correct store's long register was `unknown` if the checker spent an unknown delete that it needed later |
| [D-231](D-231-lagging-log-never-read.md) | Fixed | A correct log whose replica lagged by over 5 s was `invalid` |
| [D-240](D-240-pass-after-etcd-restore.md) | Fixed | A run forgot a store's crash and passed, after etcd was restored from a backup of a few seconds before |
| [D-241](D-241-bucket-attempt-skipped.md) | Fixed | A fetch from a bucket left out a replaced attempt that it could not read, and exited with 0 |
| [D-242](D-242-fetch-without-entry.md) | Fixed | After etcd was rebuilt, a fetch brought one of a run's finished attempts, and said nothing of the others |
| [D-243](D-243-copy-without-manifest-removed.md) | Fixed | A keeper removed the only copy of a file, because the manifest of a replaced attempt was damaged or lost |
| [D-244](D-244-delete-misses-a-holder.md) | Fixed | `fleet delete` exited with 0 although a machine with a replaced copy of the run was away |
| [D-245](D-245-bucket-stalls-on-one-file.md) | Fixed | A bucket that stalled on some files held a finished run's machines for a minute for each machine in the fleet |
| [D-246](D-246-interrupts-with-frozen-fleet.md) | Fixed | Ctrl-C and SIGTERM were ignored for 30 s if no agent answered |
| [D-247](D-247-logs-link-through-out.md) | Fixed | `faultline check --out` put lines of this machine's logs into a result, through a link that led nowhere at first |
| [D-248](D-248-log-pass-overclaims.md) | Fixed | The report of a `log` or `watch` pass said "no stale read", although those models allow any lag |
| [D-249](D-249-entry-names-replaced-attempt.md) | Fixed | After etcd was restored from a backup, a run that had been archived twice failed every fetch for good |
| [D-250](D-250-torn-value-taken-for-a-cut.md) | Fixed | A run passed although the store served torn values, because the Python library took them for replies that were cut off |
| [D-251](D-251-etcd-replies-that-cannot-be-decoded.md) | Fixed | The adapters for etcd and ZooKeeper still called some replies that they could not decode unknown |
| [D-252](D-252-checker-keeps-a-gap-that-ended.md) | Fixed | After a read error of over 20 s, a run reported a gap in a whole record, and missed its violation |
| [D-253](D-253-killed-command-loses-its-violations.md) | Fixed | A local run whose command was killed lost the violations that it had printed |
| [D-254](D-254-export-to-stdout-is-spoilt.md) | Fixed | An export to `/dev/stdout` was overwritten by its own summary, and emptied a file that it was appended to |
| [D-255](D-255-adapter-hangs-at-one-key.md) | Fixed | An adapter that hung at one key got a healthy store a store failure |
| [D-256](D-256-clock-stands-still-across-an-exchange.md) | Fixed | A driver's clock that stood still across an exchange got a correct store a violation |
| [D-260](D-260-killed-child-not-reapable.md) | Fixed | A traced child that was killed could not always be reaped once its pidfd was ready |
| [D-270](D-270-nemesis-lost-within-the-final-limit.md) | Fixed | A nemesis that was lost while the final reads' limit ran turned a store failure into an invalid run |
| [D-300](D-300-restore-between-renewals.md) | Fixed | A run could forget a store's crash, if the fleet's etcd was restored from a backup that it took under 0.6 s before it stopped |
| [D-320](D-320-retried-upgrade.md) | Fixed | A script counted as an upgrade under a fault, although only a plain restart had met that fault |
| [D-330](D-330-converted-wait-changes-the-flags.md) | Fixed | A wait that was converted for a node's clock changed the processor's flags, so a correct store could take a wrong branch |
| [D-331](D-331-ignored-signal-taken-by-another-thread.md) | Fixed | An ignored signal still ends a traced store's timed wait or long write if another of its threads takes that signal, so a store that stops at `EINTR` can be blamed |
| [D-340](D-340-overload-in-bursts.md) | Fixed | A correct store that fails most requests could still get a store failure, if it failed in bursts or few writes were tried |
| [D-341](D-341-store-failure-names-no-key.md) | Fixed | A store failure in the final reads named no key, although only one topic was failing |
| [D-350](D-350-go-malformed-http-is-unknown.md) | Fixed | The Go library called a malformed HTTP reply unknown |
| [D-800](D-800-hung-node-called-chance.md) | Fixed | A node that hangs past a short limit can make a run invalid, and not a store failure |
| [D-810](D-810-ended-childs-timer-excuses-a-crash.md) | Fixed | The early timer of a child that ended well made its parent's crash inconclusive |
| [D-820](D-820-jepsen-workloads-held-to-linearizability.md) | Fixed | Jepsen's set, counter and bank files got a violation for stale reads, which those workloads allow |
| [D-821](D-821-buffered-appends-blamed.md) | Fixed | At read committed, a store that buffers appends until the commit got a violation |
| [D-822](D-822-failed-check-not-recorded.md) | Fixed | The nemesis went on before a check command's failure was recorded, so losing it later could give a pass |
| [D-823](D-823-one-writer-counted-twice.md) | Fixed | `faultline-verify` refused a right aborted read whose writer sent one value to two keys |

## Known at `54e36c6a`, and found since

Every id of the lists that were made at `54e36c6a` is here, and so is each bug that was found since. `=` joins reports of one bug.

| Bug | Status | What happened |
| --- | --- | --- |
| [B-1](B-1-drain-gives-up-at-unknown-dequeues.md) | Fixed | A drain gave up if each attempt had an unknown dequeue |
| [B-102](B-102-emptied-queue-never-read-again.md) | Fixed | A FIFO queue that the load had emptied was never read after the last heal |
| [B-104](B-104-unreadable-ack.md) | Fixed | An unreadable answer to an `ack` was only counted |
| [B-105](B-105-any-fault-explains-a-hang.md) | Fixed | Any long episode explained a hung client |
| [B-106](B-106-corrupt-delivery-withdrawn.md) | Fixed | A later kill withdrew a corrupt delivery |
| [B-107](B-107-notes-of-the-last-segment.md) | Fixed | A pass had only its last segment's notes |
| [B-108](B-108-fail-fast-ignores-a-corrupt-delivery.md) | Fixed | `--fail-fast` does not stop at a corrupt delivery from an at-least-once queue |
| [B-109](B-109-lost-driver-hides-a-slow-recovery.md) | Fixed | A lost driver hid a slow recovery |
| [B-201](B-201-supervised-server-kills-itself.md) | Fixed | A supervisor hid a SIGKILL from inside the node |
| [B-202](B-202-expected-exit-long-after-its-fault.md) | Fixed | An expected exit was excused long after its fault |
| [B-203](B-203-expected-exit-in-the-next-episode.md) | Fixed | An expected exit just after its heal was a crash |
| [B-204](B-204-one-exit-ends-the-latency-limit.md) | Fixed | One expected exit ended the limit on latency |
| [B-205](B-205-fail-fast-stops-at-a-known-failure.md) | Fixed | `--fail-fast` cut a run short for a known failure |
| [B-206](B-206-restart-splits-the-recovery-limit.md) | Fixed | The restart after a disk fault began the recovery limit again |
| [B-207](B-207-known-miss-recurs.md) | Fixed | A known missed limit was inconclusive when it recurred |
| [B-208 = B-407](B-208-slow-readiness-is-no-slow-recovery.md) | Fixed | A store that was slow to become ready was never blamed |
| [B-209](B-209-host-kill-after-a-full-disk.md) | Fixed | A kill by the host after a full disk was blamed on the store |
| [B-211](B-211-tolerated-kill-is-an-incident-to-the-end.md) | Fixed | A tolerated kill by the host was an incident until the load ended |
| [B-212](B-212-verifier-rejects-withdrawn-violations.md) | Fixed | The verifier rejected a run whose violations were rightly withdrawn |
| [B-213](B-213-node-is-never-recreated-on-one-machine.md) | Fixed | On one machine, a node whose init was killed was never started again |
| [B-214](B-214-store-stopped-by-the-host.md) | Fixed | A store that the host stopped was blamed for not recovering |
| [B-215](B-215-headline-of-the-last-segment.md) | Fixed | A slow run's headline was a bare pass after a fresh cluster |
| [B-301](B-301-unknown-write-excuses-later-losses.md) | Fixed | Under `eventual`, one unknown write excused every later loss of its key |
| [B-302](B-302-bank-money-from-nowhere.md) | Fixed | A bank could hold money from nowhere |
| [B-303](B-303-restart-during-converges-within.md) | Fixed | A node that restarted during `converges_within` was read too soon |
| [B-304](B-304-stale-read-called-lost.md) | Fixed | A stale read of a set or a counter can be called a lost write |
| [B-305](B-305-witness-lacks-the-write.md) | Fixed | Witnesses of `set`, `eventual` and `ttl` lack the writes of the values that they saw |
| [B-306](B-306-refused-final-reads.md) | Fixed | A correct store that refused some requests could not pass `eventual` |
| [B-307](B-307-own-retries-pile-up-unknown-writes.md) | Fixed | Retries added unknown writes to an own model's key, until a correct store was `unknown` |
| [B-308 = B-801 = E-8](B-308-lua-call-outlasts-its-limits.md) | Fixed | A model's Lua could loop in C, past every limit |
| [B-310](B-310-unknown-write-excuses-every-expiry.md) | Fixed | Under `ttl`, one unknown write excused every later early expiry of its key |
| [B-311](B-311-bank-undecided-under-skew.md) | Fixed | With 50 ms of clock skew, a correct bank was `unknown` |
| [B-312](B-312-stale-count-called-wrong-sum.md) | Fixed | A counter's stale read was called `wrong-sum`, and the wrong read was blamed |
| [B-313](B-313-refusals-extend-converges-within.md) | Fixed | Refused reads extended `converges_within` |
| [B-401](B-401-latency-limit-ignores-stalls.md) | Fixed | A limit on latency ignored the requests that a stall held up |
| [B-403 = B-501](B-403-saved-disks-drop-late-values.md) | Fixed | With `start_from`, the values of late answers were not checked |
| [B-404](B-404-saved-disks-lose-links.md) | Fixed | Saved disks lost their symbolic links |
| [B-406](B-406-schedule-hides-faults.md) | Fixed | The schedule hid every fault of a kind behind a restore |
| [B-408](B-408-frozen-nemesis-with-a-recovery-limit.md) | Fixed | A frozen nemesis made a quick recovery invalid |
| [B-409](B-409-saved-disks-silently-partial.md) | Fixed | Saved disks silently lacked what was beyond 256 MiB |
| [B-411](B-411-a-group-is-never-upgraded.md) | Fixed | One group's upgrade counted for all |
| [B-412](B-412-spare-joins-with-the-old-build.md) | Fixed | After an upgrade, `add-member` starts the spare with the oldest build |
| [B-413](B-413-new-nemesis-retests-a-probe.md) | Fixed | A new nemesis tests an action's probe again, which makes the run `invalid` |
| [B-414](B-414-frozen-relay-blames-the-store.md) | Fixed | A frozen agent got a store in regions blamed |
| [B-415](B-415-stopped-adapter-blames-the-store.md) | Fixed | Stopped adapters got a quick store blamed for its latency |
| [B-417](B-417-stall-forgets-a-failed-check.md) | Fixed | A failed check was forgotten if the nemesis stalled |
| [B-418](B-418-rolling-restart-times-only-its-last-node.md) | Fixed | A rolling restart timed the recovery of only its last node |
| [B-419](B-419-saved-disks-reverse-file-times.md) | Fixed | Saved disks reversed the order of their files' times |
| [B-502](B-502-stop-iteration-is-unknown.md) | Fixed | The Python library took a `StopIteration` for an unknown outcome |
| [B-504](B-504-conform-accepts-made-up-answers.md) | Fixed | `conform` accepted a client that answers `ok` at a timeout |
| [B-505](B-505-conform-misses-group-retries.md) | Fixed | `conform` missed a repeated blind write of a group model |
| [B-506](B-506-conform-passes-a-hang.md) | Fixed | `conform` accepted a client that hangs or exits at a lost reply |
| [B-507](B-507-shared-connection-drops-damage.md) | Fixed | An unreadable frame on a shared connection was dropped |
| [B-508](B-508-dead-pooled-clients.md) | Fixed | The libraries' dead connections were charged to the store's recovery |
| [B-509](B-509-redis-replicas-never-read.md) | Fixed | `eventual` never read a Redis replica |
| [B-510](B-510-nats-node-counts.md) | Fixed | The NATS adapters were never ready on one server, or on seven |
| [B-511](B-511-rabbitmq-behind-a-proxy.md) | Fixed | The RabbitMQ adapter was never ready behind proxies |
| [B-513](B-513-unknown-errors-as-a-list.md) | Fixed | A list of `unknown_errors` left requests unanswered |
| [B-601](B-601-hunt-deletes-its-only-copy.md) | Fixed | A fleet's hunt deleted the only copy of a violation that it could not archive |
| [B-602](B-602-dead-run-loses-its-earlier-segments.md) | Fixed | A run that died on a fresh cluster lost the violations of its earlier segments |
| [B-603](B-603-corpus-replays-under-other-limits.md) | Fixed | A corpus replayed a failure in a plan that does not allow its faults |
| [B-604](B-604-hunt-passes-with-an-unreplayed-crash.md) | Fixed | A hunt passed although a crash at speed had never been replayed |
| [B-605](B-605-dead-run-unreadable-after-an-upgrade.md) | Fixed | A run that had died could not be archived after an upgrade |
| [B-606](B-606-hunt-forgets-a-cut-off-machines-failure.md) | Fixed | A hunt deleted the failure of a machine that was cut off, and passed |
| [B-607](B-607-hunt-passes-after-a-restore.md) | Fixed | A hunt that had announced a crash passed after a restore of etcd |
| [B-608 = B-804](B-608-dead-run-loses-its-crash.md) | Fixed | A run that died lost the crash that it had announced |
| [B-609](B-609-known-failure-stops-a-starved-runs-repeat.md) | Fixed | A starved run was not made again if it had a known failure |
| [B-610](B-610-preempted-run-forgets-an-unreadable-reply.md) | Open, in part | A hunt forgot the unreadable reply of a run that was preempted |
| [B-701](B-701-damage-misses-the-named-file.md) | Fixed | A bit flip whose `files` matched nothing damaged another file |
| [B-702](B-702-event-nodes-exceed-tolerance.md) | Fixed | A step on an event's nodes failed more disks than the store tolerates |
| [B-703](B-703-crash-point-cuts-the-leaders-power.md) | Fixed | Drawn crash points cut the power of a leader that the plan spared |
| [B-704](B-704-slew-after-the-heal-is-blamed.md) | Fixed | A clock that was still slow after its heal got a store blamed |
| [B-705](B-705-clock-fault-during-a-stalled-sync.md) | Fixed | A clock fault during a stalled sync was never confirmed |
| [B-706](B-706-pause-of-dead-nodes-counts.md) | Fixed | A pause counted on nodes that were dead throughout |
| [B-707](B-707-crash-point-after-24-names.md) | Fixed | A trigger never saw a directory's 25th name |
| [B-708](B-708-hold-saves-a-stalled-sync.md) | Fixed | An event's hold saved the sync that a slow disk had stalled |
| [B-709](B-709-late-step-runs-out-of-order.md) | Fixed | A script counted although its steps ran in the wrong order |
| [B-710](B-710-partition-that-cuts-nothing.md) | Fixed | A node was cut off from itself, and that was confirmed |
| [B-711](B-711-file-event-without-a-disk-fault.md) | Fixed | A script that waited for a file operation got a disk that sees none |
| [B-712](B-712-syncfs-ends-a-stall.md) | Fixed | A `syncfs` ended the stall of a slow disk |
| [B-713](B-713-pattern-beyond-240-bytes.md) | Fixed | A trigger saw only the first 240 bytes of a line |
| [B-805](B-805-kv-appends-exhaust-memory.md) | Fixed | Reading Porcupine's appends ignores `--memory`: a file of 2.8 MB takes 3.5 GB |
| [B-806](B-806-bad-number-in-a-folder-aborts-check.md) | Fixed | One huge number in a run's folder makes `check` or `report` abort or spin |
| [B-807](B-807-violation-printed-before-it-was-saved.md) | Fixed | A violation was printed before it was saved |
| [B-808](B-808-summaries-quote-whole-values.md) | Fixed | Summaries quoted whole values, and could have many megabytes |
| [B-809](B-809-unread-message-is-known.md) | Fixed | A new panic got the signature of a known silent abort |
| [B-901](B-901-never-read-passes.md) | Fixed | Another tool's file passed although nothing was read |
| [B-902](B-902-unanswered-final-reads-blame-counter.md) | Fixed | A counter was blamed when its final reads went unanswered |
| [B-903](B-903-table-cut-in-last-value.md) | Fixed | A table that was cut within its last number was taken as whole |
| [B-904](B-904-jepsen-log-refused.md) | Fixed | A `jepsen.log` that had any other lines was refused |
| [B-905](B-905-etcd-read-of-future-revision.md) | Fixed | In etcd's report, a read of a revision that did not yet exist passed |
| [B-906](B-906-etcd-key-outside-range.md) | Fixed | In etcd's report, a range could return keys that it had not asked for |
| [B-907](B-907-etcd-watches-skipped.md) | Fixed | The watches of etcd's report were skipped |
| [B-908](B-908-ordinary-ids-refused.md) | Fixed | In Jepsen's files, an id that was a float, a map or at least 2^63 was refused |
| [B-909](B-909-bank-nil-balance-refused.md) | Fixed | A `nil` balance in Jepsen's bank was called a malformed file |
| [B-910](B-910-bank-vector-reads-refused.md) | Fixed | A Jepsen bank whose reads were vectors was refused |
| [B-911](B-911-loss-put-down-to-retention.md) | Fixed | A log's lost messages were put down to retention, although it had none |
| [B-912](B-912-skipped-message-called-lost.md) | Fixed | In a Kafka history, a skipped message could be called lost |
| [E-1 = B-309](E-1-etcd-rounds-a-lease.md) | Fixed | etcd's longer lease was called a late expiry |
| [E-2](E-2-choose-drops-nil.md) | Fixed | In an own model, `choose({ value, nil })` dropped the `nil` |
| [E-3](E-3-etcd-lease-after-an-election.md) | Fixed | etcd got `late-expiry` after an election, in spite of `faults_extend` |
| [E-4](E-4-garage-example-reads-one-page.md) | Fixed | The Garage example read one page of a listing |
| [E-5](E-5-mongodb-example-reads-secondaries.md) | Fixed | The MongoDB example read at secondaries |
| [E-6](E-6-cancelled-error-is-never-answered.md) | Fixed | The Python library never answered a request that raised `CancelledError` |
| [E-7](E-7-valkey-example-with-a-new-redis-py.md) | Fixed | The Valkey example followed no redirection with a current redis-py |
| [E-10](E-10-mongodb-example-lacks-an-error.md) | Fixed | The MongoDB example named an error that PyMongo 4 lacks |
| [G-1](G-1-read-committed-replica-loses-everything.md) | Fixed | At `read-committed`, a node that had lost every write passed |
| [G-2](G-2-watch-misses-timed-out-updates.md) | Fixed | A watch need not deliver an update that had timed out |
| [G-3](G-3-timed-out-commit-excuses-later-losses.md) | Fixed | A commit that timed out excused the loss of every later commit |
| [G-4](G-4-offsets-read-at-one-node.md) | Fixed | The final read of a group's offsets asked one node |
| [G-5](G-5-group-models-count-no-unobserved-write.md) | Fixed | `writes.unobserved` is 0 for locks and blind transactions |
| [G-6](G-6-keep-payloads-ignored-by-group-models.md) | Fixed | `keep_payloads` recorded nothing for a group model |
| [G-7](G-7-marker-repairs-a-lost-register.md) | Fixed | The marker of `weak-reads` repaired a replica that had come back empty |
| [G-9](G-9-lost-driver-takes-its-unreadable-reply.md) | Fixed | An unreadable reply waited a second to be logged, and was lost with its driver |
| [G-10](G-10-replica-left-out-of-the-last-open.md) | Fixed | A log's replica was never read if the last `open` left it out |
| [G-11](G-11-supervised-restart-in-the-final-reads.md) | Fixed | A supervised server's orderly restart did not repeat the final reads |
| [G-12](G-12-audit-queue-emptied-at-one-node.md) | Fixed | A FIFO audit queue's final read stayed at one node |
| [G-13](G-13-sighup-from-the-host.md) | Fixed | A SIGHUP from the host was a crash |
| [G-14](G-14-log-commits-have-no-success-floor.md) | Fixed | `min_success` did not apply to a log's commits and transactions |
| [G-15](G-15-one-timeout-restarts-the-drain.md) | Fixed | One unknown dequeue began the sweep of every queue again |
| [G-20](G-20-session-client-kept-after-failed.md) | Fixed | The libraries kept a client whose transaction had failed |
| [G-21](G-21-read-of-no-bytes.md) | Fixed | The Python library took a read of 0 bytes for a closed connection |
| [G-22](G-22-nodes-that-share-nothing.md) | Fixed | Three reference stores that shared nothing passed as one cluster |
| [G-23](G-23-conform-misses-changed-values-and-wrong-meanings.md) | Fixed | `conform` accepted a client that changed a set's values, or used a stack as a queue or one register for every key |
| [G-24](G-24-settings-that-the-adapter-lacks.md) | Fixed | A plan could ask for settings that its adapter lacks |
| [G-25](B-103-late-failed-is-dropped.md) | Fixed | A late `failed` was recorded as unknown, and so were many late replies |
| [G-26](G-26-edn-export-drops-an-early-drain.md) | Fixed | The EDN export dropped a drain during the load, and with it a confirmed loss |
| [G-27](G-27-prepare-gets-the-timeout-of-one-operation.md) | Fixed | The libraries' `prepare` had one operation's time for all nodes, so 15 slow ones were never ready |
| [G-28](G-28-documented-prepare-fails-for-group-models.md) | Fixed | The documented `prepare` of the Python library failed under a group model |
| [G-29](G-29-summaries-of-a-batch-hide-a-short-rate.md) | Fixed | A batch's summaries did not say that its runs passed at a fraction of the planned rate |
| [G-30](G-30-report-calls-every-store-failure-a-crash.md) | Fixed | The report's banner called a missed latency limit a crash |
| [G-31](G-31-redirected-webhook-is-lost-silently.md) | Fixed | A webhook that answered 301 lost its notice, with no warning |
| [G-32](G-32-redis-drops-stray-bytes.md) | Fixed | The Redis adapter ignored garbage that followed a reply |
| [G-33](G-33-conform-misses-early-ok-and-failed-timeouts.md) | Fixed | Under a group model, `conform` accepted an `ok` that did not wait, and a timeout that was called `failed` |
| [G-40](G-40-agent-restart-empties-shared.md) | Fixed | A restart of an agent emptied `/shared`, which broke incremental backups |
| [G-41](G-41-upgrade-keeps-old-files.md) | Fixed | An upgrade kept the old build's rendered files |
| [G-42](G-42-upgrade-keeps-old-var.md) | Fixed | An upgrade kept the old image's `/var` |
| [G-43](G-43-saved-disks-lose-empty-directories.md) | Fixed | Saved disks lost empty directories outside `/data` |
| [G-44](G-44-shared-deleted-under-a-restore.md) | Fixed | An action deleted `/shared` under another machine's restore |
| [G-45](G-45-shared-loses-times.md) | Fixed | A fleet's copies of `/shared` lost their files' times |
| [G-46](G-46-pruning-trusts-a-buckets-manifest.md) | Fixed | Machines pruned the last copy of files that the bucket had lost |
| [G-47](G-47-one-bad-file-stops-all-repair.md) | Fixed | One damaged log left a whole archived run with a single copy |
| [G-48](G-48-confirm-without-the-causing-step.md) | Fixed | `--confirm` confirmed a fix with runs that never had the failure's cause |
| [G-49](G-49-interrupted-repair-never-ends.md) | Fixed | A `repair` that a planned kill interrupts is run again, and may then fail for ever |
| [G-50](G-50-saved-disks-lose-rewritten-files.md) | Fixed | Saved disks lost the state that a store kept in a rendered file |
| [G-51](G-51-no-repair-after-a-restore.md) | Fixed | An archived run was never repaired once etcd had lost its entry |
| [G-60 = J-111 = W-61](G-60-overloaded-store-blamed-for-one-key.md) | Fixed | A store that fails most requests at random can get a store failure for one key |
| [G-61](G-61-lagging-replica-is-invalid.md) | Fixed | The fix of G-1 made a lagging replica `invalid` |
| [G-62](G-62-watch-still-drops-timed-out-updates.md) | Fixed | With `compact = false`, a watch could drop an update that timed out |
| [G-63](G-63-verifier-rejects-a-shortfall.md) | Fixed | The verifier rejected a pass whose replaced cluster had a shortfall |
| [G-64](G-64-unread-sets-still-pass.md) | Fixed | A Jepsen set was judged by an earlier read if its final read had failed |
| [G-65](G-65-table-insert-costs-more-instructions.md) | Fixed | The fix of B-308 made `table.insert` cost a model more instructions |
| [G-66](G-66-etcd-watch-invents-a-delete.md) | Fixed | In etcd's report, a watch could invent the delete of an absent key |
| [G-80](G-80-frozen-machine-uses-up-the-settling-time.md) | Fixed | A frozen machine used up its node's time to converge |
| [G-81](G-81-drain-asks-followers-first.md) | Fixed | A FIFO drain asked followers first, and their unknown answers excused losses |
| [G-82](G-82-clock-jump-explains-a-hang.md) | Fixed | A clock jump at a node explained a client that hung at that node's damaged reply |
| [G-83](G-83-rolled-back-primary-is-no-longer-a-violation.md) | Fixed | A `weak-reads` primary that lost an idle key's last write got `invalid`, and no violation |
| [G-84](G-84-conform-takes-a-redirection-for-a-retry.md) | Fixed | `conform` took a redirection for a repeated write |
| [G-90](G-90-end-of-a-recovery-is-a-stall.md) | Fixed | The end of a recovery was a latency failure |
| [G-91](G-91-slew-hides-a-slow-recovery.md) | Fixed | A slew hid a slow recovery |
| [G-92](G-92-survived-sighup-excuses-an-exit.md) | Fixed | A SIGHUP that the store survived excused a later exit |
| [G-93](G-93-brief-sigstop-ends-the-latency-limit.md) | Fixed | A brief SIGSTOP from the host suspended the latency limit |
| [G-94](G-94-known-crash-is-a-latency-failure.md) | Fixed | A known crash made a new latency failure |
| [G-101](G-101-known-failure-hides-a-late-suspicion.md) | Fixed | A late run's known failure hid its unreadable reply |
| [G-102](G-102-partial-archive-is-never-adopted.md) | Fixed | After a restore of etcd, an archived run that had lost a file was neither listed nor repaired |
| [G-103](G-103-agent-restart-just-after-a-crash.md) | Fixed | A hunt could pass if an agent was restarted just after a node's crash |
| [G-104](G-104-starved-run-drops-its-lead.md) | Fixed | A hunt discarded a starved run together with its lead |
| [G-110](G-110-upgrade-syncs-the-whole-disk.md) | Fixed | An upgrade synced the store's own files |
| [G-111](G-111-clock-jump-within-a-slow-sync.md) | Fixed | A clock jump within a slow sync was never reached |
| [G-112](G-112-upgrade-replaces-files-of-the-stores-data.md) | Fixed | An upgrade replaced the unchanged files of a data directory that the image had seeded |
| [G-113](G-113-upgrade-keeps-the-old-images-directories.md) | Fixed | An upgrade left an emptied directory where the new image has a link |
| [G-114](G-114-saved-disk-overrides-configuration.md) | Fixed | A saved disk overrode the later plan's configuration |
| [G-115](G-115-one-way-hold-of-a-silent-follower.md) | Fixed | A one-way hold from a silent follower was always invalid |
| [G-116](G-116-fault-before-a-backup-counts-though-excused.md) | Fixed | A script's fault that ended just before its backup counted, although the restore excused its losses |
| [G-120](G-120-late-unknown-write-in-settled-reads.md) | Fixed | An unknown write that landed during the settled reads got a correct store a violation |
| [G-121](G-121-only-long-topics-meet-faults.md) | Fixed | A log that lost its last commits at a restart often passed |
| [G-122](G-122-stall-at-a-rejoin-meets-both-objectives.md) | Fixed | A stall that began as a node rejoined met both objectives |
| [G-123](G-123-waiting-readiness-escapes-the-objective.md) | Fixed | A `readiness` command that waits escaped `objectives.recovery` |
| [G-124](G-124-unknown-blind-write-excuses-losses.md) | Fixed | At `read-committed`, one unknown blind write excused every later loss of its key |
| [G-125](G-125-damaged-spill-file-is-a-violation.md) | Fixed | A flipped bit in a checker's temporary file was a violation |
| [G-126](G-126-keys-retire-within-the-bound.md) | Fixed | Under `eventual`, keys that retired within `max_loss` let a total loss pass |
| [G-127](G-127-refusing-follower-hides-a-stall.md) | Fixed | Followers that refuse hid a stall of their leader |
| [G-128](G-128-refusal-restarts-a-final-read.md) | Fixed | One refusal began a group's final read again |
| [G-129](G-129-check-never-runs-first.md) | Fixed | With no faults, a store that breaks its check command is only `invalid` |
| [G-130](G-130-survived-sigint-excuses-an-exit.md) | Fixed | A SIGINT that the store survived excused a later exit |
| [G-140](G-140-fifo-redelivery-after-a-failed-ack.md) | Fixed | A FIFO queue was blamed for delivering a message again whose `ack` had failed |
| [G-141](G-141-prepare-is-told-too-few-keys.md) | Fixed | `prepare` was told of 100 keys, and the load used thousands |
| [G-142](G-142-zookeeper-drops-garbage.md) | Fixed | The ZooKeeper adapter ignored garbage that followed a reply |
| [G-143](G-143-set-passes-with-no-value-read.md) | Fixed | A Jepsen set passed with no value read, or with an empty final read |
| [G-144](G-144-consistency-flag-dropped.md) | Fixed | `check --consistency strict-serializable` passed a model that allows stale reads |
| [G-145](G-145-nats-empty-reply-is-unknown.md) | Fixed | `nats-kv` took an empty reply for a status |
| [G-146](G-146-kafka-drops-garbage.md) | Fixed | The Kafka adapter ignored bytes on an idle connection, and a success with no offset |
| [G-147](G-147-rabbitmq-drops-protocol-errors.md) | Fixed | The RabbitMQ adapter ignored frames that parse and break the protocol |
| [G-148](G-148-long-action-is-killed.md) | Fixed | An adapter's action of 13 s is taken for a hang |
| [G-149](G-149-deep-reply-ends-the-controllers.md) | Fixed | An own model's reply that is nested 126 deep ends both controllers |
| [G-150](G-150-nats-log-across-regions.md) | Fixed | A healthy NATS across regions is `invalid` under `nats-log` |
| [G-151](G-151-hello-does-not-come-first.md) | Fixed | Some copies of an adapter program got calls and no `hello` |
| [G-160](G-160-retention-trims-old-runs-that-died.md) | Fixed | Retention trimmed a run that had died under an earlier version |
| [G-161](G-161-retention-trims-an-undecided-run.md) | Fixed | Retention deleted the record of an `unknown` run |
| [G-162](G-162-prune-trusts-the-archives-file-names.md) | Fixed | Machines pruned the last good copy of a run whose archived files were damaged |
| [G-163](G-163-move-to-a-bucket-strands-the-archive.md) | Fixed | Once the agents had a bucket, the runs in their directories could not be fetched or deleted |
| [G-164](G-164-saved-disks-bring-back-deleted-files.md) | Fixed | Saved disks brought back the image's files that the store had removed |
| [G-165](G-165-saved-disks-carry-the-testers-damage.md) | Fixed | A store was blamed for finding the damage on its saved disks |
| [G-168](G-168-edited-start-from-is-ignored.md) | Fixed | A changed `start_from` in a saved plan was ignored |
| [G-169](G-169-save-disks-kills-the-store.md) | Fixed | `save_disks` killed a store that its plan may not kill |
| [G-170](G-170-attached-hunt-confirms-another-program.md) | Fixed | A saved plan with no links ran an installed program of the same name |
| [G-171](G-171-image-files-lose-modes-and-times.md) | Fixed | An image's files lost their modes and times on the node's disk |
| [G-172](G-172-shrunk-restore-is-never-confirmed.md) | Fixed | The fix of a broken backup could never be confirmed |
| [G-173](G-173-one-bit-of-a-manifest-loses-the-run.md) | Fixed | One damaged bit in the manifest of a run's last copy made the whole run unreachable |
| [G-174](G-174-buckets-runs-are-never-recorded-again.md) | Fixed | After etcd had lost its data, a run in a bucket was never listed again |
| [G-175](G-175-confirm-counts-damage-to-another-file.md) | Fixed | `--confirm` counted runs whose steps were not those of the plan |
| [G-180](G-180-slow-cold-keys-hide-a-loss.md) | Fixed | Cold keys that lived too long hid a total loss under `max_loss` |
| [G-181](G-181-old-settled-witnesses-rejected.md) | Fixed | The verifier rejected stored witnesses of settled reads |
| [G-182](G-182-verifier-rejects-a-bank-witness.md) | Fixed | The verifier rejected a true witness of a bank as too hard or not minimal |
| [G-183](G-183-bank-witness-shows-a-stale-read.md) | Fixed | A Jepsen bank's witness showed a read that may be stale |
| [G-184](G-184-bank-files-pass-with-losses.md) | Fixed | More Jepsen banks passed with lost or invented transfers |
| [G-185](G-185-one-slow-read-covers-every-add.md) | Fixed | One read that spanned every add passed an empty set |
| [G-186](G-186-choose-drops-nil-in-a-conditional.md) | Fixed | `choose` still dropped a `nil` behind `and` and `or`, or under another name |
| [G-187](G-187-unknown-commit-seen-by-another-key.md) | Fixed | An unknown blind write excused later losses although its transaction had been read |
| [G-189](G-189-damaged-copy-of-piped-input.md) | Fixed | A flipped bit in the temporary copy of a piped history was a violation |
| [G-190](G-190-stall-after-a-refusal.md) | Fixed | A node's stall was not counted if a refusal came before it |
| [G-191](G-191-short-delay-explains-two-hangs.md) | Fixed | A delay of 20 ms explained two hung clients |
| [G-192](G-192-early-timer-withdraws-every-loss.md) | Fixed | An early timer withdrew every later violation |
| [G-193](G-193-one-topic-never-retires.md) | Fixed | With `topics = 1`, a log that lost its last commits still passed |
| [G-194](G-194-restore-comes-after-its-fault.md) | Fixed | The reads before a restore put it off until the fault that it was to meet had been healed |
| [G-195](G-195-unread-losses-of-a-counted-fault.md) | Fixed | A fault over a backup counted although the reads before the restore had not reached its losses |
| [G-196](G-196-unanswered-calls-hide-late-replies.md) | Fixed | Unanswered calls keep a built-in adapter from reading a late wrong reply |
| [G-200](G-200-harmless-damage-excuses-any-later-abort.md) | Fixed | A bit flip that the store had mended excused any later abort |
| [G-201](G-201-gentle-slew-hides-slow-requests.md) | Fixed | A gentle slew hid slow requests |
| [G-202](G-202-syncfs-of-another-file-system.md) | Fixed | A `syncfs` of another file system saved the node's disk |
| [G-203](G-203-failed-syncfs-is-told-to-one-descriptor.md) | Fixed | A failed `syncfs` was reported to one descriptor, and dropped the data of all |
| [G-204](G-204-upgrade-keeps-the-old-build.md) | Fixed | An upgrade kept the old build if it was a script beside the store's state |
| [G-205](G-205-half-repaired-disk-is-blamed.md) | Fixed | A store was blamed for a disk that its `repair` had left half done |
| [G-206](G-206-abort-of-the-plans-probe-is-a-crash.md) | Fixed | The abort of an operator's command was blamed on the store |
| [G-207](G-207-adapters-backoff-is-a-slow-recovery.md) | Fixed | An adapter's own backoff was taken for a slow recovery |
| [G-208](G-208-pending-repairs-wipe-every-node.md) | Fixed | Repairs that were pending on every node wiped them all |
| [G-210](G-210-refused-ack-hides-a-duplicate.md) | Fixed | A FIFO queue's second delivery passes if its `ack` is refused |
| [G-211](G-211-prepare-outlasts-the-start.md) | Fixed | A client that creates each key slowly is never ready |
| [G-212](G-212-saved-plan-takes-its-runs-own-folder.md) | Fixed | A saved plan took its run's own `disks` folder for its saved disks |
| [G-213](G-213-saved-flip-excuses-the-next-run.md) | Fixed | A saved disk's bit flip excuses any exit of that node in the later run |
| [G-214](G-214-drivers-abort-lost-with-its-agent.md) | Fixed | A driver's abort is lost if its agent restarts during a cut |
| [G-220](G-220-long-messages-share-a-key.md) | Fixed | Long messages that began alike got a correct unordered queue a violation |
| [G-221](G-221-webhook-303-is-repeated.md) | Fixed | A webhook that accepted a notice with 303 got it three times |
| [G-222](G-222-waiting-prepare-hides-a-slow-recovery.md) | Fixed | A store that holds an adapter's `prepare` meets any recovery objective |
| [G-223](G-223-long-decimal-ids-are-duplicates.md) | Fixed | Two long decimal ids were rounded to one, and called duplicates |
| [G-224](G-224-log-skips-plain-rows.md) | Fixed | A log's operations that had no prefix were skipped |
| [G-225](G-225-vectors-of-accounts-from-1.md) | Fixed | A correct bank whose vectors began at account 1 was blamed |
| [G-300](G-300-small-timed-sample-passes.md) | Fixed | A few seconds with no lag stood for the latency of a whole load |
| [G-310](G-310-late-damage-gets-no-repair.md) | Fixed | Damage that a store found after it was ready never got its `repair` |
| [G-311](G-311-no-check-after-a-predecessors-revival.md) | Fixed | A new nemesis did not check readiness after its predecessor had resumed a node |
| [G-312](G-312-crash-points-ignore-the-targets-of-kills.md) | Fixed | Drawn crash points killed nodes that `tune.kill` spared |
| [G-313](G-313-successive-power-cuts.md) | Fixed | Power cuts that followed one another were not limited |
| [G-314](G-314-current-leader-taken-for-n1.md) | Fixed | Validation took a current leader for n1 |
| [G-315](G-315-late-step-holds-for-half.md) | Fixed | A late step held for half of its time |
| [G-325](G-325-agent-dies-during-an-upgrade.md) | Fixed | A node kept its old files if its agent died during an upgrade |
| [G-326](G-326-full-log-misnames-a-crash.md) | Fixed | A full log could misname a crash |
| [G-335](G-335-second-hunt-replaces-a-builds-failures.md) | Fixed | A later hunt with the same `--build` replaced that build's failures |
| [G-336](G-336-against-another-plans-hunt.md) | Fixed | `--against` took the folder of another plan's hunt |
| [G-337](G-337-gate-is-its-own-baseline.md) | Fixed | A gate with `--build main --against main` failed once, and passed when it was run again |
| [G-351](G-351-rabbitmq-queues-have-three-replicas.md) | Fixed | The RabbitMQ adapter left a queue's replicas to the broker's default |
| [G-365](G-365-fleet-hunt-from-saved-disks.md) | Fixed | A fleet's hunt blamed a correct store that started from saved disks |
| [G-366](G-366-saved-keys-allow-a-rollback.md) | Fixed | `keys.json` allowed a value that had been read and overwritten |
| [G-367](G-367-old-key-changes-unseen.md) | Fixed | An old key of a saved disk could change unseen, and a lost one was called corrupt |
| [J-1 = W-1](J-1-saved-keys-not-read-back.md) | Fixed | A release that dropped its old data could pass `start_from` |
| [J-2 = W-2](J-2-unchecked-restore-passes.md) | Fixed | A restore whose keys were overwritten unread passed |
| [J-3 = W-4](J-3-hunt-passes-while-a-machine-is-away.md) | Fixed | A hunt can pass although a machine that is out of reach holds a failure |
| [N-201](N-201-known-failure-switches-off-the-gate.md) | Fixed | A known failure switches off the gate for its whole class |
| [K-1](K-1-shrink-says-reproduced-after-one-failure.md) | Fixed | `shrink` says `REPRODUCED` for a plan that never fails again |
| [J-4 = W-7](A-5-helper-segfault-passes.md) | Fixed | A segmentation fault in a process that does not listen passed |
| [J-5 = W-8](J-5-helper-abort-passes.md) | Fixed | A helper process could abort, and the run passed |
| [J-6 = W-5](J-6-late-reply-after-the-load.md) | Fixed | A stale reply that came after the load had ended was not judged |
| [J-7](J-7-built-in-adapters-read-nothing-after-the-timeout.md) | Fixed | A built-in adapter read nothing after its timeout |
| [J-8](J-8-adapter-calls-damage-unknown.md) | Fixed | Nothing stopped an adapter from calling a damaged reply `unknown` |
| [J-9 = W-21](J-9-damaged-length-looks-like-a-stall.md) | Fixed | Damage to a reply's length looked like a stall |
| [J-10 = W-16](J-10-soft-recovery-limits.md) | Fixed | Recovery limits are soft |
| [J-11](J-11-full-disk-excuse-outlives-its-node.md) | Fixed | A full disk excused the exits of a node that had not noticed it |
| [J-12](J-12-recreated-node-and-an-armed-crash-point.md) | Fixed | A node that was created again was excused by a crash point that had not fired |
| [J-13](J-13-assertions-share-a-signature.md) | Fixed | A known assertion excused another that differed only in numbers or operators |
| [J-14 = W-11](J-14-known-anomaly-hides-another.md) | Fixed | A known anomaly excuses another in the same reply, and a second bug with the same anomaly |
| [J-15](J-15-kill-pre-empts-a-crash.md) | Cannot be fixed | A kill can come just before a crash, or just as it begins |
| [J-16 = W-22](J-16-crash-lost-with-its-disk.md) | Fixed | A node's crash is lost if its machine's disk is lost before the next poll |
| [J-17](J-17-driver-lost-with-what-it-saw.md) | Cannot be fixed | A driver's abort, or the reply that it had just received, is lost with the driver |
| [J-18 = W-39](J-18-fact-lost-with-its-agent-and-etcd.md) | Cannot be fixed | A fact that a restore of etcd dropped is not missed if its agent is lost too |
| [J-19 = W-15](J-19-sleeping-adapter-passes.md) | Fixed | A run passes with a quarter of its load if its adapter sleeps |
| [J-20](J-20-unknown-dequeue-in-flight-excuses-a-loss.md) | Cannot be fixed | An unknown dequeue can still excuse a FIFO queue's loss |
| [J-21 = W-20](J-21-clock-faults-shorten-retention.md) | Fixed | Under clock jumps, a log could lose any message that was older than 45% of `retention` |
| [J-22 = W-10](J-22-liveness-of-group-models.md) | Cannot be fixed | Group models miss some failures |
| [J-23](J-23-sessions-are-replaced-during-an-outage.md) | Fixed | Few `weak-reads` sessions lasted through an outage |
| [J-24](J-24-trusted-action.md) | Cannot be fixed | An operator action that does nothing useful is confirmed |
| [J-25](J-25-deposed-current-leader.md) | Cannot be fixed | A step for `current-leader` may be late, or fall on a deposed leader |
| [J-26](J-26-failed-fetch-leaves-a-pass.md) | Fixed | A fetch that found a damaged file failed, but left a pass in its folder |
| [J-27 = W-35](J-27-early-folders-show-a-pass.md) | Fixed | A folder of an early build can show a pass that it should not |
| [J-29 = W-41](J-29-record-without-a-manifest.md) | Fixed | A record with no manifest is not checked at all |
| [J-30 = W-38](J-30-finished-copy-loses-its-manifest.md) | Fixed | A finished copy that lost its manifest before a keeper listed it was removed |
| [J-31](J-31-fetch-misses-a-finished-attempt.md) | Fixed | A fetch lacked the result of another finished attempt, and said nothing |
| [J-32 = W-37](J-32-archive-behind-an-unseen-mount.md) | Fixed | An agent could delete its archive through a late mount, or through a name that the mount table does not show |
| [J-33 = W-40](J-33-one-copy-in-a-shared-directory.md) | Fixed | If all agents share one archive directory, one damaged file is lost for good |
| [J-34 = W-42](J-34-unhashed-files-are-called-whole.md) | Fixed | A fetch that reaches no keeper calls damaged logs whole |
| [J-35](J-35-files-behind-a-damaged-manifest.md) | Fixed | No command could fetch the files of an attempt in a bucket whose manifest was damaged |
| [J-36](J-36-run-outlasts-a-certificate.md) | Fixed | A run could outlast its agents' certificate, or etcd's |
| [J-37](J-37-violation-withdrawn-for-any-clock.md) | Fixed | A confirmed violation is withdrawn if a clock broke its limit and the record is lost |
| [J-38](J-38-operators-files-in-a-taken-folder.md) | Fixed | An agent deleted an operator's files that were put in its folders after it had taken them |
| [J-44](J-44-inits-descriptors.md) | Disproved | A store might reach the host through a descriptor that init keeps |
| [J-45 = W-47](B-802-check-and-compare-follow-links.md) | Fixed | `check` and `compare` read through links in someone else's folder |
| [J-47](J-47-consistent-forgeries.md) | Cannot be fixed | A folder that is forged consistently is believed |
| [J-48 = W-66](J-48-zookeeper-repair-is-a-violation.md) | Disproved | `zookeeper-repair.toml` gave a violation where a pass was expected |
| [J-49 = W-59](D-620-host-signal-without-bpf.md) | Fixed | Without root or BPF, a store that a signal from its host has stopped can be blamed |
| [J-50](J-50-host-signal-missed-with-bpf.md) | Fixed | With BPF, a signal from the host can still be missed |
| [J-51](J-51-death-in-an-outage-that-outlasts-the-run.md) | Fixed | A violation stood although a node may have died in an outage that outlasted the run |
| [J-52 = W-64](J-52-excuse-lost-with-etcd-and-the-record.md) | Fixed | A kept violation loses its excuse if etcd and the record are both lost |
| [J-53 = W-63](J-53-ignored-signal-cuts-a-transfer-short.md) | Fixed | A lone ignored signal cut a traced store's transfer short, with no deviation recorded |
| [J-54](J-54-deviation-excuses-no-loss.md) | Fixed | A violation stood although the sandbox had departed from Linux |
| [J-55](J-55-inherited-socket-timeout.md) | Fixed | A socket's timeout was forgotten when the process that set it closed the socket |
| [J-56](J-56-deadline-in-an-unread-ring.md) | Fixed | A wrong answer after an early deadline in a ring that init can't read is blamed |
| [J-57 = W-60](J-57-watermark-above-40-percent.md) | Cannot be fixed | A store that stops writing with over 40% of its disk free is blamed |
| [J-59 = W-45](J-59-memory-lost-with-the-agent.md) | Fixed | Memory that a kill would keep can be lost with the agent, while the node counts as only killed |
| [J-60](J-60-message-hidden-beyond-the-drain.md) | Cannot be fixed | A queue that hides a message for longer than the drain waits is blamed |
| [J-61](J-61-rabbitmq-policy-limits-deliveries.md) | Disproved | A RabbitMQ policy with a low delivery limit makes messages count as lost |
| [J-63 = W-62](J-63-late-adapter-blames-the-store.md) | Fixed | An adapter that answered every call after its timeout got the store blamed |
| [J-65](J-65-uptime-survives-a-power-loss.md) | Fixed | A power loss does not reset the uptime |
| [J-66](J-66-clock-strays-between-exchanges.md) | Cannot be fixed | A driver's clock that strays and returns between two exchanges can give a false violation |
| [J-68 = W-69](../where-the-time-goes.md#the-variants) | Fixed | The nightly plan overloaded its one-core machines, and was `invalid` |
| [J-69 = W-73](J-69-every-run-of-a-hunt-owes-a-sample.md) | Fixed | Each of a hunt's runs owed a sample of latencies and a checked restore |
| [J-70](J-70-last-segment-owes-the-whole-sample.md) | Fixed | The last segment alone owed the sample of latencies |
| [J-71](J-71-restores-excuse-a-short-segment.md) | Disproved | A short segment that its restores excuse made the run invalid |
| [J-76](J-76-run-is-not-set-up-again.md) | Open | A run that is left with no controller is not set up again |
| [J-80](J-80-rare-writes-make-a-run-invalid.md) | Fixed | A plan whose mix seldom gave a write was `invalid` on a healthy store |
| [J-83 = W-78](J-83-failure-after-an-excess-kill.md) | Fixed | A real failure is only invalid after an unplanned kill, and so is a store that kills itself |
| [J-94](J-94-loss-called-a-stale-read.md) | Cannot be fixed | A loss whose order the history does not show is called a stale read |
| [J-100](J-100-var-on-an-older-saved-plan.md) | Cannot be fixed | `--var` on a plan from before C-5 changes only its templates |
| [J-104](J-104-valkey-replicas-showed-no-lost-write.md) | Disproved | `valkey-replicas` showed no lost write |
| [J-108](J-108-lost-drivers-free-lock.md) | Fixed | A free lock that a lost driver was refused is not retried |
| [J-110](J-110-test-passes-without-its-rule.md) | Fixed | No whole run tested that a fault must overlap a request |
| [J-112](J-112-writes-use-up-idle-readers.md) | Disproved | Writes that time out can use up all but one of a driver's idle readers |
| [V-1 = B-101](V-1-fresh-cluster-erases-a-loss.md) | Fixed | A fresh cluster erased a lost transaction |
| [V-3](V-3-supervised-server-killed-for-its-leak.md) | Fixed | A supervised server that the host killed for its leak passed |
| [V-4](V-4-one-wipe-excuses-every-abort.md) | Fixed | One wipe excused every later abort of its node |
| [V-5 = W-19](V-5-any-action-excuses-a-compaction.md) | Fixed | Any operator action excused every unrequested compaction |
| [V-6](V-6-known-miss-hides-a-new-failure.md) | Fixed | A known missed limit hid a new failure |
| [V-7](V-7-hunt-drops-suspicious-replays.md) | Fixed | A hunt dropped the replays that had seen something suspicious, and passed |
| [V-8](V-2-empty-restore-passes.md) | Fixed | A restore that brought back nothing passed |
| [V-9](V-9-pass-with-half-of-the-load.md) | Fixed | A run passed with half of its load outside incidents |
| [V-10](V-10-harm-dated-too-early.md) | Fixed | A late kill by the host erased an earlier missed limit |
| [V-11](V-11-check-and-fresh-cluster.md) | Fixed | A plan with a check could not survive a fresh cluster |
| [V-12](V-12-lost-tester-machine-excuses-every-check.md) | Fixed | A lost machine of the tester's excused every later check |
| [V-13](V-13-two-problems-excuse-all-between.md) | Fixed | Two brief problems of a host excused everything between them |
| [V-14](V-14-unaudited-fault-in-a-harmed-segment.md) | Fixed | An unaudited fault in a harmed FIFO segment made the whole run invalid |
| [V-15](V-15-known-violation-vouches-for-others.md) | Fixed | A known violation let the host's losses stand as a new failure |
| [V-16](V-16-further-anomaly-withdrawn.md) | Fixed | A key's second anomaly gave no reason once its first was withdrawn |
| [V-17](V-17-lead-lacks-its-message.md) | Fixed | A crash's lead never matched its replay |
| [W-3](W-3-unknown-dequeues-excuse-losses.md) | Fixed | An unknown dequeue excused the loss of any later message of a shared FIFO queue |
| [W-6](W-6-cut-off-driver-drops-its-keys.md) | Fixed | A driver that was cut off from the store dropped its failing keys |
| [W-9](W-9-unread-damage-excuses-a-crash.md) | Fixed | A damaged disk excuses an abort that it did not cause |
| [W-12](W-12-planned-faults-owed-only-in-part.md) | Fixed | A run passed with only a part of the faults that its plan named |
| [W-13](W-13-faults-under-a-wide-skew-count.md) | Fixed | Faults counted although the skew was above its limit during each |
| [W-14](W-14-verifier-ignores-coverage.md) | Fixed | The verifier confirms a forged pass of a run that was invalid for its coverage |
| [W-17](W-17-unwritten-shard.md) | Fixed | A shard that gets no write after a fault is not tested |
| [W-18](W-18-bank-file-with-a-lost-transfer.md) | Fixed | A Jepsen bank file with a lost transfer passed |
| [W-23](W-23-slow-refusals-meet-the-percentile.md) | Fixed | A store that refused its slow requests met its limit on latency |
| [W-24](W-24-disks-lose-too-little.md) | Fixed | The disks lost less than real ones |
| [W-25](W-25-host-sync-saves-ext4.md) | Fixed | On ext4, a power loss counted although a sync on the host had saved the node's writes |
| [W-26](W-26-first-start-is-saved.md) | Fixed | A store that never synced its first start passed by default |
| [W-27 = J-62 = W-57](W-27-restart-that-is-a-kill.md) | Fixed | A `restart` that ended in a kill was confirmed, and its losses were blamed |
| [W-28](W-28-sampled-network-probes.md) | Disproved | A sampled probe, or none between faults, might miss a rule that was undone |
| [W-29](W-29-served-from-outside-over-udp.md) | Fixed | A store that is served from outside its node over UDP passes the pause probe |
| [W-30](W-30-one-revision-for-two-keys.md) | Disproved | Two keys that get one store revision, or one id, pass |
| [W-31](W-31-restore-hides-other-losses.md) | Fixed | A restore hid what other faults had lost since its backup |
| [W-31](W-31-convergence-only-at-the-end.md) | Fixed | `eventual` checks convergence only after the last heal |
| [W-34](W-34-gate-passes-on-few-episodes.md) | Fixed | A hunt as a gate passed on a small part of its usual episodes |
| [W-36](W-36-segment-on-one-machine.md) | Fixed | An ended segment was lost with the one machine that had it |
| [W-43](W-43-audit-reads-the-page-cache.md) | Fixed | A recorder checked its files through the page cache |
| [W-44](W-44-hunt-deletes-failed-runs.md) | Fixed | A hunt deleted the record and the logs of all but three runs with each failure |
| [W-46](W-46-local-store-reaches-vsock.md) | Fixed | Before Linux 7.0, a store in a local run could open a vsock socket |
| [W-56](W-56-starved-host.md) | Fixed | A store that its host starved of CPU time was blamed |
| [W-58](W-58-dead-driver-holds-deliveries.md) | Fixed | A queue that holds a dead driver's deliveries is said to have lost them |
| [W-67](W-67-wall-clock-store-under-clock-jumps.md) | Disproved | A store that goes by its wall clock gets a violation under clock jumps |
| [W-68](W-68-rewritten-call-crashes-go.md) | Fixed | At speed, a rewritten call could crash a Go store |
| [W-71](W-71-final-reads-swamp-a-slow-node.md) | Fixed | The final reads swamped a slow node |
| [W-76](W-76-setup-runs-twice.md) | Fixed | `setup` ran twice if the nemesis was replaced during it |
| [W-92](W-92-load-after-a-harm-is-charged.md) | Fixed | Load that the drivers missed after a harm was charged to the time before it |
| [E-9](E-9-bucket-permissions.md) | Fixed | The guide named too few permissions for a bucket |
| [G-291](G-291-violation-withdrawn-by-a-later-loss.md) | Fixed | A violation that had been shown was withdrawn for a node that was lost afterwards |
| [J-39](J-39-unmapped-memory-and-shared-folder.md) | Fixed | A team's limits missed unmapped memory, several adapters together, and `/shared` |
| [J-93](J-93-interrupt-says-no-run-began.md) | Fixed | A second interrupt said that no run began, although one may have |
| [W-48](W-48-anyone-can-inject-frames.md) | Fixed | Anyone who reached a machine's UDP port could put frames on a run's network |
| [W-49](W-49-team-certificate-opens-etcd.md) | Fixed | Only two flags of etcd kept teams out of it |
| [W-54](W-54-role-keeps-the-agents-capabilities.md) | Fixed | A role of an agent without root could read the agent's credentials |
| [G-400](G-400-lag-hides-slow-requests.md) | Fixed | A driver's short lags hid a store's long stalls |
| [G-401](G-401-unknown-dequeue-with-no-spare-queue.md) | Open | An unknown dequeue excuses a loss in a FIFO queue that has no spare left |
| [G-402](G-402-later-commit-hides-a-lost-one.md) | Fixed | A log's later commit hides a lost one |
| [G-600](G-600-watch-keys-never-read.md) | Fixed | A `watch` run passed although a node had lost its keys |
| [G-604](G-604-log-node-never-polled.md) | Fixed | A log's node that returned no message passed |
| [G-608](G-608-cas-never-false.md) | Fixed | A store whose `cas` never compared passed a load with no contention |
| [G-610](G-610-always-slow-node-is-avoided.md) | Fixed | A node that was always slow met the limit on latency |
| [G-611](G-611-held-requests-hide-a-slow-recovery.md) | Fixed | A store that holds its requests past `objectives.recovery` is only `invalid` |
| [G-613](G-613-slow-tail-taken-for-a-stall.md) | Fixed | A tail of slow requests was taken for a stall |
| [G-630](G-630-returned-false-is-ok.md) | Fixed | The Python library took a returned `False` for success |
| [G-634](G-634-conform-never-swaps-an-absent-key.md) | Fixed | `conform` never swapped an absent key |
| [G-635](G-635-conform-asks-for-no-refusal.md) | Fixed | `conform` asked a group model's client for no refusal and no expiry |
| [G-636](G-636-conform-accepts-an-early-ack.md) | Fixed | `conform` accepted a dequeue that acknowledges |
| [G-637](G-637-conform-accepts-a-prepare-that-resets.md) | Fixed | `conform` accepted a `prepare` that clears the store |
| [G-638](G-638-library-holds-a-delivery.md) | Fixed | The libraries held an unacknowledged delivery for 30 s |
| [G-639](G-639-garage-example-fails.md) | Fixed | `examples/garage.toml` did not always pass |
| [G-640](G-640-late-delivery-blames-the-store.md) | Fixed | A late delivery that a library held got a correct queue blamed |
| [G-642](G-642-pool-holds-every-connection.md) | Fixed | A program's idle clients held every connection that the store allows |
| [G-660](G-660-store-starts-on-a-half-restored-disk.md) | Fixed | A node whose agent restarted during its restore started the store on the half-restored disk |
| [G-661](G-661-crash-at-the-stop-for-saved-disks.md) | Fixed | A crash at the SIGTERM of `tester.save_disks` passed |
| [G-662](G-662-saved-disks-kill-a-slow-store.md) | Fixed | `tester.save_disks` killed a store that needed over 10 s to stop, and the next run blamed it |
| [G-663](G-663-abandoned-action-confirms-a-fix.md) | Fixed | `hunt --confirm` counted runs whose action reached only its first node |
| [G-664](G-664-backup-under-a-running-restore.md) | Fixed | A backup changed `/shared` under another node's restore |
| [G-666](G-666-shrink-drops-the-targets-of-kills.md) | Fixed | `shrink` dropped `tune.kill.targets`, and reproduced a failure on a correct store |
| [G-667](G-667-last-build-never-ran.md) | Fixed | A plan with three builds passed although the last never ran |
| [G-668](G-668-slow-action-never-finishes.md) | Fixed | An action that needed over half of `ready.heal` was killed again and again |
| [G-669](G-669-exit-during-a-check.md) | Fixed | An exit during a check command made the check fail too |
| [G-671](G-671-fleet-up-forgets-its-hunts.md) | Fixed | A restart of `fleet up` deleted etcd, and with it the fleet's hunts and baselines |
| [G-672](G-672-known-crash-makes-a-slow-recovery.md) | Fixed | A known crash during a restart made a new `slow-recovery` |
| [G-673](G-673-next-restart-does-not-wait.md) | Fixed | A restart did not wait for the node that an earlier step had restarted |
| [G-720](G-720-export-of-an-invalid-run-passes.md) | Fixed | The export of an invalid run passes `check` |
| [G-740](G-740-helpers-abort-excuses-the-servers.md) | Fixed | Declaring a helper's abort excused the server's too |
| [G-741](G-741-polled-ring-looks-like-a-full-disk.md) | Fixed | A tracepoint's counter counted every hit until it had its filter |
| [J-64](J-64-socket-outlives-a-power-loss.md) | Fixed | On a kernel that can't destroy closed sockets, a server that could not bind after a power loss was blamed |
| [J-72](J-72-export-refuses-segments-with-restores.md) | Fixed | `faultline export` refuses a run whose segments have different restores |
| [J-74](J-74-look-before-a-kill-waits-for-the-disk.md) | Fixed | Init's look at the store before a kill could deadlock with the FUSE disk |
| [J-78](J-78-upgrade-spent-on-a-failed-attempt.md) | Fixed | One unconfirmed fault over an upgrade makes the run invalid |
| [J-84](J-84-deviation-outlasts-its-cause.md) | Fixed | A deviation can make a later, real crash or hang invalid |
| [K-500](K-500-sync-saves-a-later-rename.md) | Fixed | A sync saved a rename that came after it began |
| [K-501](K-501-damage-outlasts-a-restore.md) | Fixed | A bit flip excused a node's aborts even after a restore |
| [K-502](K-502-backup-of-a-damaged-node.md) | Fixed | A restore could copy one node's damage to every node |
| [K-503](K-503-second-sigterm-loses-data.md) | Fixed | Data that a second SIGTERM lost was blamed on the store |
| [K-504](K-504-cached-pages-without-a-power-loss.md) | Fixed | A store that trusted a failed sync's pages passed any plan without power losses |
| [K-505](K-505-saved-disk-is-not-a-reboot.md) | Fixed | A saved disk was not what a reboot leaves |
| [K-506](K-506-traced-store-stopped-by-its-host.md) | Fixed | A traced store that its host had stopped was blamed for hanging |
| [K-507](K-507-unseen-restart-and-settling.md) | Fixed | A supervised restart that init missed did not begin a settling time again |
| [K-508](K-508-traced-servers-crash-hidden-by-a-fault.md) | Fixed | Before Linux 6.15, a fault could hide the crash of a supervised server |
| [J-91](J-91-server-ends-just-after-an-exec.md) | Fixed | Before Linux 6.15, a supervised server that ended just after an `exec` made the run invalid |
| [J-98](J-98-kill-waits-for-every-thread.md) | Fixed | A kill at a crash point came later the more threads the server had |
| [G-601](G-601-retention-by-size-excuses-a-hole.md) | Fixed | Retention by size excuses a hole in the middle of a log |
| [G-605](G-605-expiry-after-the-load-counts.md) | Fixed | A `ttl` run passes although no value expired during its load |
| [G-607](G-607-torn-unknown-transaction-passes.md) | Fixed | A transaction that a crash left half applied passes at `read-committed` |
| [G-617](G-617-check-gives-other-figures.md) | Fixed | `faultline check RUN` gives other figures than the run did |
| [G-618](G-618-large-values-are-never-stored.md) | Fixed | A run passes although the store refused every large value |
| [G-631](G-631-polled-unknown-send-spoils-a-file.md) | Fixed | A Kafka file is `invalid` if a key's only sends were unknown and were polled |
| [G-632](G-632-assign-forgets-positions.md) | Fixed | A Kafka file passes although a consumer skips or rewinds after an `:assign` |
| [G-633](G-633-table-lacks-final-marks.md) | Fixed | A correct counter is blamed in Jepsen's table, which does not mark final reads |
| [G-643](G-643-libraries-lose-their-readers.md) | Fixed | The libraries lost the clients through which a cut-off node served stale reads |
| [G-665](G-665-saved-key-rolled-back-is-called-corrupt.md) | Fixed | A saved key that goes back to an earlier value is called corrupt |
| [G-674](G-674-compare-misses-settings.md) | Fixed | `faultline compare` misses most of the settings that differ |
| [G-675](G-675-corpus-replays-a-forbidden-crash-point.md) | Fixed | A corpus replayed crash points that `tune.kill.targets` rules out |
| [G-750](G-750-conform-idles-until-an-expiry.md) | Fixed | `conform` read an expired value on a connection that had idled |
| [G-751](G-751-redelivery-known-only-from-prepare.md) | Fixed | Most copies of a program did not know the plan's `redelivery` |
| [G-754](G-754-conform-misses-a-reset-under-eventual.md) | Fixed | `conform` accepted a `prepare` that resets an eventually consistent store |
| [G-752](G-752-conform-stops-at-a-first-refusal.md) | Fixed | `conform` gave up on a new store that refused its first write |
| [G-755](G-755-conform-allows-for-faults.md) | Fixed | With `faults_extend`, `conform` accepted a `ttl` in the wrong unit |
| [G-753](G-753-create-once-prepare-lacks-keys.md) | Fixed | A client that creates its rows only once lacked the extra registers |
| [G-602](G-602-released-token-is-never-used.md) | Fixed | A lock store whose release ends no lease passed |
| [G-603](G-603-no-final-read-uses-a-range.md) | Fixed | A store whose range reads lacked acknowledged writes passed |
| [G-606](G-606-stuck-coordinator-passes.md) | Fixed | A store that never again committed several keys passed |
| [G-609](G-609-lagging-replica-outlasts-the-final-reads.md) | Fixed | A replica that lagged by 2 s made a long run `invalid` |
| [G-612](G-612-watch-needs-no-delete.md) | Fixed | A `watch` run passes although a kind of update or watch never worked |
| [G-614](G-614-queue-delivers-only-in-the-drain.md) | Fixed | A queue that delivers nothing during the load passes |
| [G-615](G-615-reads-use-up-a-cold-key.md) | Fixed | At a high rate, the loss of every write met `max_loss` |
| [G-619](G-619-log-never-commits-several-partitions.md) | Fixed | A `log` that never again commits several partitions passes |
| [G-620](G-620-one-write-allows-any-loss.md) | Fixed | With `writes_per_key = 1`, any loss meets `max_loss` |
| [K-200](K-200-node-is-never-asked.md) | Fixed | A correct sharded store was `invalid`, since a node that no request went to had not served |
| [K-201](K-201-idle-watchers-fail-min-success.md) | Fixed | Polls on connections that a kill had closed counted against `min_success` |
| [K-202](K-202-retired-locks-are-never-fenced.md) | Fixed | Fencing was never tested on a lock that had retired |
| [K-203](K-203-refused-acknowledgements-pass.md) | Fixed | A queue that refused every acknowledgement for longer than its limit passed |
| [K-204](K-204-poll-ends-a-consumers-wait.md) | Fixed | A log that refused every consumer for longer than its limit passed |
| [L-802](L-802-first-start-never-crashed.md) | Fixed | A plan with `faults.first_start` could pass with no crash in the first start |
| [L-803](L-803-hung-class-looks-like-chance.md) | Fixed | A class of request that hangs could be `invalid` in place of a store failure |
| [M-801](M-801-no-fresh-cluster-in-simulation.md) | Fixed | A simulated store that failed after a crash in its first start was `invalid` |
| [L-602](J-19-sleeping-adapter-passes.md) | Fixed | Calls that hung while an adapter was measured held up the final requests |
| [K-205](K-205-refused-class-looks-like-chance.md) | Fixed | A store that refuses one class of request may be only `invalid` |
| [G-641](G-641-jepsen-index-falls.md) | Fixed | A Jepsen file that is out of order gets a verdict by position |
| [G-644](G-644-rw-registers-that-begin-at-0.md) | Fixed | A legal `rw-register` file whose registers begin as 0 is a violation |
| [G-756](G-756-slow-adapter-excuses-the-store.md) | Fixed | An adapter's slow start turns a missed recovery into `invalid` |
| [K-100](K-100-node-whose-writes-hang.md) | Fixed | A node whose writes hung after its restart passed |
| [K-101](K-101-slow-from-its-restart.md) | Fixed | A node that was slow from its restart on met the limit on latency |
| [K-102](K-102-lag-hides-a-slow-store.md) | Fixed | A lag of the tester could hide that the store missed its latency |
| [G-616](G-616-lost-writes-of-transactions-and-locks.md) | Fixed | `writes.lost` is 0 for transactions and locks |
| [G-770](G-770-idle-sessions-hold-up-the-stop.md) | Fixed | The drivers' idle sessions kept a store from stopping for `save_disks` |
| [G-771](G-771-restart-waits-out-its-overlap.md) | Fixed | A script's second restart waited for the heal of the partition that it was to overlap |
| [W-90](W-90-open-bugs-were-not-listed.md) | Fixed | The README did not list the open bugs |
| [W-91](W-91-audit-results-were-stale.md) | Fixed | The audit's recorded results were of an earlier build |
| [J-97, J-114, W-89](J-97-minimality-was-not-always-checked.md) | Fixed | Some witnesses were never checked for minimality |
| [K-400](K-400-log-of-several-runs.md) | Fixed | A Jepsen log of several runs was read as one |
| [K-401](K-401-etcd-watch-drops-a-timed-out-write.md) | Fixed | An etcd watch could drop the event of a write that timed out |
| [K-402](K-402-file-with-no-write.md) | Fixed | A file in which no write succeeded passed |
| [K-403](K-403-kafka-entries-that-did-not-succeed.md) | Fixed | What a Kafka `:fail`, `:info` or seek implies was dropped |
| [K-404](K-404-etcd-compactions-unchecked.md) | Fixed | etcd's compactions were not checked |
| [K-405](K-405-ordinary-files-refused.md) | Fixed | Ordinary Jepsen and Maelstrom files got no verdict |
| [K-406](K-406-multiplex-breaks-eventual.md) | Fixed | With `multiplex = true`, every request of `eventual` failed |
| [K-407](K-407-restart-of-a-server-that-waits-for-its-clients.md) | Fixed | PostgreSQL's `restart` action was `invalid` |
| [K-408](K-408-etcd-expires-late-under-load.md) | Not a bug | etcd gets `late-expiry` under a heavy `ttl` load |
| [K-600](K-600-no-repair-after-a-disk-fault.md) | Fixed | A damaged node that exited during a disk fault did not get the plan's `repair` |
| [K-601](K-601-owed-restart-forgotten.md) | Fixed | The loss of the leader during an owed restart in the final reads made the run `invalid` |
| [L-600](L-600-small-driver-loses-its-only-reader.md) | Fixed | A driver with few workers lost the client through which a cut-off node served stale reads |
| [M-301](M-301-interrupted-hunt-waits-for-a-simulation.md) | Fixed | An interrupted hunt waited for a simulation without limit |
| [M-302](M-302-control-keeps-first-start.md) | Fixed | A simulated store that failed only in a crash of its first start was `invalid` |
| [M-303](M-303-replay-depends-on-the-checkers-speed.md) | Fixed | A replay on a slower or faster machine could differ at the checker's time limits |
| [M-304](M-304-heal-starts-a-removed-member.md) | Fixed | The heal of a kill started a removed member, and a correct store was `invalid` |
| [L-4](L-4-unemulated-file-after-a-fault.md) | Fixed | A simulated store that needed an unemulated file only after a fault was blamed |
| [P-301](P-301-go-malformed-http-head.md) | Fixed | The Go library called some malformed HTTP heads unknown |
| [P-302](P-302-refused-read-spares-a-watch-store.md) | Fixed | One refused read spared a watch store the final reads of its keys |
| [P-303](P-303-lost-init-listed-as-network-failure.md) | Fixed | A killed init was also listed as a network failure |
| [P-304](P-304-schema-refuses-integer-sizes.md) | Fixed | The plan's schema refused a size that is a plain number |
| [P-305](P-305-stuck-repair-is-excused.md) | Fixed | A node that could never repair its disk was only `invalid` |
| [P-800](P-800-refused-commits-spread-over-topics.md) | Fixed | A log that refused every commit between two kills passed |
| [P-801](P-801-interrupted-settled-reads.md) | Fixed | Settled reads that the loss of the nemesis interrupted were not repeated |
| [M-308](M-308-nats-in-simulated-hunts.md) | Not a bug | NATS did not recover, and lost writes, in simulated hunts |
| [P-802](P-802-attempt-missing-from-the-result.md) | Fixed | A fault that the store got was missing from the result |
| [M-305](M-305-untraced-failures-of-nats-and-etcd.md) | Not a bug | NATS 2.10.23 lost writes with operator actions, and a simulated etcd did not restart |
| [M-307](M-307-cancelled-simulation-spoils-the-hunt.md) | Fixed | A simulation that a hunt cancelled during a slow recovery made the hunt `invalid` |
| [L-601](L-601-known-bug-on-hot-keys-stops-the-gate.md) | Fixed | A known bug that spoils the hot keys stopped an unchanged build's gate |
| [L-800](L-800-one-worker-cannot-choose-a-size.md) | Fixed | A driver with one worker took minutes to write a value of a given size |
| [K-800](K-800-rereads-crowd-out-writes.md) | Fixed | After a fault, a driver with no idle worker may issue no write for seconds |
| [J-82, for Kafka](J-82-kafka-replies-called-unreadable.md) | Fixed | Correct Kafka replies counted as unreadable |
| [J-28](J-28-stale-reads-trusted-the-reader.md) | Fixed | A pass of a Jepsen set, counter or bank rested on the file's reader |
| [N-101](N-101-sentinel-host-names.md) | Fixed | `redis-sentinel` assumed IP addresses |
| [P-200](P-200-stalls-slow-the-search.md) | Fixed | Stalled threads cost a simulated hunt a third of its episodes |
| [M-400](M-400-jvm-spins.md) | Fixed | A simulated JVM spun for ever, and the run was invalid |
| [N-102](N-102-docker-logins-ignored.md) | Fixed | Some logins in `config.json` were ignored, and a pull was never retried |
| [N-103](N-103-pax-sparse-file.md) | Fixed | A sparse file in a PAX layer was mangled |
| [N-104](N-104-wrong-image-of-an-archive.md) | Fixed | The wrong image of an index was taken, or none of an archive |
| [N-105](N-105-defragment-needs-http-on-the-client-port.md) | Fixed | `defragment` needed HTTP on etcd's client port |
| [N-106](N-106-unreplicated-commit-is-ok.md) | Fixed | `postgres` recorded `ok` for a commit that was not replicated |
| [N-202](N-202-late-reply-to-leader.md) | Fixed | A late reply to `leader` shifted every later reply by one |
| [L-801](L-801-substitute-is-anothers-home-key.md) | Fixed | A spent FIFO queue's load went to another driver's home key |
| [L-401](L-401-drain-of-two-million-queues.md) | Fixed | The drain never began once a run had used 1.9 million queues |
| [L-400](L-400-spill-into-memory.md) | Fixed | A role's temporary files were in memory |
| [J-87](J-87-stores-disks-not-watched.md) | Fixed | On a fleet, the disks of the store's machines were not watched for room |
| [L-500](L-500-checker-memory-grows.md) | Fixed | A checker's memory grew with every list, group and unknown write |
| [L-501](L-501-admitted-on-a-low-estimate.md) | Fixed | A run was admitted on too low an estimate of its disk |
| [N-203](N-203-conform-blames-a-slow-start.md) | Fixed | `conform` left rules unchecked for a program that starts slowly |
| [G-772](G-772-reserved-readers-hold-every-connection.md) | Fixed | The libraries' reserved readers could take a store's last connections |
| [M-600](M-600-shrunk-plan-loses-its-roles.md) | Fixed | A shrunk plan could cut a leader's power although only a follower's was allowed |
| [M-602](M-602-one-missed-step-denies-a-fix.md) | Fixed | One run that missed its step kept `--confirm` from confirming a fix |
| [P-600](P-600-simulated-shrink-has-no-bound.md) | Fixed | A simulated `shrink` could take many times its limit |
| [P-601](P-601-no-rate-no-confirmation.md) | Fixed | A fix of a rare race could not be confirmed |
| [P-602](P-602-fleet-shrinks-without-a-seed.md) | Fixed | A fleet's `hunt --shrink` gave a simulated plan no seed |
| [M-601](M-601-confirm-on-another-engine.md) | Fixed | `--confirm` took its rate from one engine and its passes from the other |
| [M-700](M-700-final-reads-of-a-slow-node.md) | Fixed | One slow node kept the final reads going for minutes |
| [M-800](M-800-fault-at-the-edge-of-an-incident.md) | Fixed | The manual said that every fault of an incident is repeated |
| [M-802](M-802-final-retry-waits-for-the-batch.md) | Fixed | A correct store was `invalid` if one final read failed in a long batch |
| [M-803](M-803-simulated-memory-limit.md) | Fixed | A simulated run passed a store that broke its plan's limit on memory |
| [M-001](M-001-owed-watch-gives-up.md) | Fixed | A correct store whose watches lag by 3 s was `invalid` by chance |
| [P-500](P-500-expressions-lose-their-type.md) | Fixed | Three lone expressions did not keep their type |
| [P-501](P-501-role-beside-another-groups-node.md) | Fixed | A script with a role in one group could not name a node of another |
| [P-101](P-101-slow-fifo-drain.md) | Fixed | A FIFO drain made 6,000 requests a second |
| [P-102](P-102-refused-final-reads-are-not-paced.md) | Fixed | A group's final reads were not paced while the store refused them |
| [P-103](P-103-watches-from-old-revisions.md) | Fixed | Every busy agent made etcd scan the fleet's history |
| [P-104](P-104-search-of-many-queues-takes-minutes.md) | Fixed | The search for messages missing from thousands of queues took 12 minutes |
| [P-502](P-502-exiting-store-is-an-outsider.md) | Fixed | A store that was exiting was taken for a process outside its node |

## Known at `82336646`, and found since

| Bug | Status | What happened |
| --- | --- | --- |
| [J-73](J-73-long-register-with-silent-refusals.md) | Fixed | A correct long register with silent refusals ended `unknown` |
| [J-86](J-86-long-key-under-suspect-clocks.md) | Fixed in part | A long key's violation was withdrawn after one clock contradiction |
| [KN-1](KN-1-second-bug-behind-a-known-signature.md) | Open | A second bug with a known signature, circumstances and rate gets through a gate |
| [KN-26](KN-26-segment-with-one-copy.md) | Fixed | A run went on with one copy of an ended segment |
| [KN-28](KN-28-both-copies-in-one-directory.md) | Fixed in part | Two keepers that shared a directory kept both copies in it for ever |
| [KN-29](KN-29-failure-shown-before-it-was-saved.md) | Fixed | A failure was shown before two machines had saved it |
| [KN-63](KN-63-default-reserve.md) | Open | The default reserve is too small for a night |
| [R-105](R-105-one-finding-waives-every-shard.md) | Fixed | One known miss waived the shards' writes in every window |
| [R-106](R-106-final-read-ended-by-a-suspension.md) | Fixed | A suspension lost each group whose final read was under way |
| [R-108](R-108-waits-ended-by-a-suspension.md) | Fixed | A key whose wait a suspension had ended could be forgotten with its driver |
| [R-110](R-110-rules-read-the-listed-violations.md) | Fixed | What was withdrawn depended on which violations were listed |
| [R-117](R-117-early-drain-scanned-messages-for-each-queue.md) | Fixed | After an early drain, the checker scanned all waiting messages once for each queue |
| [R-119](R-119-disk-estimate.md) | Fixed in part | A run was admitted on less disk than it would use |
| [R-120](R-120-state-outgrows-its-value.md) | Fixed | The controller's state could outgrow its value in etcd |
| [R-121](R-121-whole-log-read-again-and-again.md) | Fixed in part | The controller and the nemesis read the whole run again and again |
| [R-122](R-122-refusals-scan-every-pending-write.md) | Fixed | Each silent refusal scanned every pending write of its key |
| [R-123](R-123-sampled-reads-piled-up-in-a-few-groups.md) | Fixed | The same 256 groups were read all night |
| [R-124](R-124-old-retirements-in-every-exchange.md) | Fixed | Every exchange of retired queues carried a page of old ones |
| [R-125](R-125-hold-of-a-stuck-nemesis.md) | Fixed | A hold that could never take effect kept the load from ending |
| [W-93](W-93-report-stopped-reading.md) | Fixed | The report stopped reading after 500 million operations |
| [X-101](X-101-canary-never-comes-back.md) | Fixed | A queue that dropped an unacknowledged message passed |
| [X-102](X-102-drain-of-a-lost-controller.md) | Fixed | A lost controller's early drain was taken for load |
| [X-103](X-103-delivered-message-called-lost.md) | Fixed | A killed run called a message lost that its own record delivers |
| [X-104](X-104-lost-events-turn-an-excuse-into-a-violation.md) | Fixed | Damage to a finished record turned an excused history into a violation |
| [X-105](X-105-lost-fillers.md) | Fixed | The drain recorded acknowledged messages as unknown, so their loss passed |
| [X-106](X-106-replaced-checker-forgot-a-loss.md) | Fixed | A replaced checker took a shown loss out of the live view |
| [X-107](X-107-made-up-load-without-faults.md) | Fixed | The load that made up for a suspension had no faults |
| [X-108](X-108-excused-failure-announced.md) | Fixed in part | The live view announced a failure that the result withdrew |
| [X-109](X-109-record-sealed-short.md) | Fixed | A record was sealed short of what its disks had |
| [X-110](X-110-nemesis-after-the-last-heal.md) | Fixed | A nemesis that took over in the final reads restarted no node |
| [X-201](X-201-no-settled-reads-after-idle-time.md) | Fixed | Idle stretches used up the time for settled reads and early drains |
| [X-202](X-202-hung-writes-of-a-node-pass.md) | Fixed | A node whose writes hung after a restart passed |
| [X-203](X-203-class-refused-between-samples.md) | Fixed | A class of request or a node could be refused for any time between two samples |
| [X-204](X-204-long-stall-is-no-latency-failure.md) | Fixed | A longer stall got a milder verdict |
| [X-205](X-205-expected-exit-in-a-first-start.md) | Fixed | An expected exit after the crash in a first start was a store failure |
| [X-206](X-206-adapters-start-counts-as-latency.md) | Fixed | An adapter program's start counted as the store's latency |
| [X-207](X-207-slow-probes-after-a-heal.md) | Fixed | Slow requests after a heal were dropped, and quick ones counted |
| [X-208](X-208-rereads-break-the-latency-limit.md) | Fixed | The tester's own rereads made a store miss its latency limit |
| [X-209](X-209-replica-wrong-in-changing-ways.md) | Fixed | A replica that was wrong in changing ways got no settled read |
| [X-210](X-210-server-on-its-supervisors-port.md) | Fixed in part | A server's failure was not seen if its supervisor had opened the port |
| [X-211](X-211-idle-time-paid-for-load.md) | Fixed | Idle time paid for unsent load and for what restores excuse |
| [X-212](X-212-idle-time-of-a-harmed-segment.md) | Fixed | A harmed segment's idle time was a stall, or else was load |
| [X-213](X-213-read-only-after-a-first-start-crash.md) | Open | A store that a crash in its first start leaves read-only is only `invalid` |
| [X-214](X-214-adapter-failure-in-a-first-start.md) | Fixed | An adapter's failure in a first start was the store's |
| [X-215](X-215-two-failed-suspensions.md) | Fixed | Two suspensions that failed ended all later ones |
| [X-216](X-216-slew-invents-lost-writes.md) | Fixed | A correct store got a lost write while the tester ran its clock slow |
| [X-217](X-217-recoveries-side-by-side.md) | Fixed | Recoveries that ran side by side were not timed |
| [X-218](X-218-sigkill-during-a-stop.md) | Fixed | A store that ended by SIGKILL at a restart passed |
| [X-219](X-219-failed-first-start-not-recorded.md) | Fixed | A killed run lost the failure of its first start |
| [X-301](X-301-msync-saves-the-whole-file.md) | Fixed | A simulated `msync` saved the whole file |
| [X-302](X-302-partition-outlasts-its-heal.md) | Fixed | A simulated partition outlasted its heal |
| [X-303](X-303-private-mapping.md) | Fixed | A private mapping never showed later writes |
| [X-304](X-304-page-stored-again.md) | Fixed | A page that was stored again after a failed `msync` was never saved |
| [X-306](X-306-far-link.md) | Fixed | A far simulated link carried a third of its bandwidth |
| [X-307](X-307-inherited-port.md) | Fixed | The exit of a server that had inherited its port went unseen |
| [X-308](X-308-raw-clock.md) | Fixed | A simulated `clock-rate` changed `CLOCK_MONOTONIC_RAW` |
| [X-309](X-309-hold-of-one-connection.md) | Fixed | A simulated hold of `one-connection` took one in all |
| [X-310](X-310-rename-between-mounts.md) | Fixed | A simulated `rename` crossed mounts |
| [X-311](X-311-stack-limit.md) | Fixed | A raised `RLIMIT_STACK` was ignored |
| [X-312](X-312-interrupted-replay.md) | Fixed | Ctrl-C made `replay` report a difference |
| [X-314](X-314-sync-in-flight.md) | Fixed | A simulated power loss completed the syncs in flight |
| [X-315](X-315-robust-mutex.md) | Fixed | A robust mutex's owner died unnoticed |
| [X-316](X-316-socket-never-fills.md) | Fixed | A simulated socket never filled in a partition |
| [X-401, X-402](X-401-kafka-drops-slow-replies.md) | Fixed | The Kafka adapter gave up after a third of the timeout |
| [X-403](X-403-conform-loses-only-four-replies.md) | Fixed | `conform` lost only the first 4 replies to a call |
| [X-404](X-404-conform-fails-a-strict-fifo-client.md) | Fixed | `conform` failed a correct client of a strict FIFO queue |
| [X-405](X-405-conform-needs-write.md) | Fixed | `conform` sent `write` although the mix had none |
| [X-406, Y-203](X-406-session-keeps-a-client-that-owes-a-reply.md) | Fixed | A session kept a client that owed a reply |
| [X-407](X-407-etcd-members-by-name.md) | Fixed | The etcd adapter found a member only by its address |
| [X-408](X-408-compact-action-outruns-watches.md) | Fixed in part | etcd's `compact` action discarded updates that no watch had delivered |
| [X-409](X-409-watch-on-one-killed-node.md) | Fixed | `watch` on one node with only kills could never pass |
| [X-410](X-410-conform-accepts-a-second-read.md) | Fixed | `conform` approved a client that read again after a damaged reply |
| [X-501](X-501-revocation-misses-the-key-in-use.md) | Fixed | Revoking a certificate left the key in use working |
| [X-502](X-502-baseline-mixes-two-hunts.md) | Fixed | A baseline took its episodes from one hunt and its failures from another |
| [X-503](X-503-corpus-replays-beyond-the-hold.md) | Fixed | A corpus replayed a fault for longer than the plan allowed |
| [X-504](X-504-fix-confirmed-on-another-engine.md) | Fixed | A fix was confirmed on another engine than the one that measured its failure |
| [X-507](X-507-saved-disks-and-the-clock.md) | Fixed | A simulation from saved disks turned the clock back |
| [X-508](X-508-scripted-gate-owes-no-episodes.md) | Fixed | A gate of a plan with only scripts needed no episode |
| [X-509](X-509-starved-runs-raise-a-rate.md) | Fixed | Starved runs made a known failure look more frequent |
| [X-510](X-510-drained-machine-spoils-a-hunt.md) | Fixed | The documented upgrade made a hunt incomplete |
| [X-511](X-511-unfinished-hunt-becomes-the-baseline.md) | Fixed | A cancelled or invalid gate became its own baseline |
| [X-601](X-601-many-violations-exhaust-every-role.md) | Fixed | A store that violated thousands of keys exhausted every role, and got no verdict |
| [X-602](X-602-long-queue-hides-its-violation.md) | Fixed | A long FIFO queue's violation was only `unknown` |
| [X-603](X-603-check-of-long-lists-took-gigabytes.md) | Fixed | `check` took gigabytes for a small run of long lists |
| [X-604](X-604-slow-requests-on-a-hot-key.md) | Fixed | A few slow requests stalled the live check of a hot key |
| [X-605](X-605-withdrawn-loss-went-unmentioned.md) | Fixed | A run announced a lost write, and passed without a word about it |
| [X-606](X-606-lost-append-counted-as-no-loss.md) | Fixed | An append that was gone for good was called a stale read |
| [X-607](X-607-verifier-exceeded-its-gibibyte.md) | Fixed | `faultline-verify` took 1.4 GiB for scattered registers |
| [X-701](X-701-changed-build.md) | Fixed | A simulated run used a changed build with no warning |
| [X-702](X-702-known-failure-hides-a-reason.md) | Fixed | A gate failed for a reason that its known failure hid |
| [X-704](X-704-payload-in-a-signature.md) | Fixed | A crash that quoted a stored value had a new signature in most runs |
| [X-706](X-706-empty-folders.md) | Fixed | The real engine dropped a shipped folder's empty folders |
| [X-801](X-801-dead-store-on-a-busy-host.md) | Fixed | A dead store was never blamed on a busy host |
| [X-802](X-802-starved-load-not-made-up.md) | Fixed in part | Load and faults that a busy host spoiled were not made up |
| [X-803](X-803-hosts-problem-as-a-reason.md) | Fixed | A host's problem was a reason by itself, and hid the real one |
| [X-804](X-804-cgroup-of-a-killed-init.md) | Fixed | The cgroup of a killed init outlived its run |
| [X-811](X-811-late-recovery-costs-the-night.md) | Fixed in part | One late recovery on a starved machine cost the night |
| [X-812](X-812-drain-gives-up-after-one-long-sweep.md) | Fixed in part | A drain gave up on a slow node after one long sweep |
| [X-813](X-813-excuse-for-the-rest-of-the-night.md) | Fixed | Shortages of CPU time excused a whole night |
| [X-814](X-814-new-checker-beside-the-leader.md) | Fixed in part | A new checker was put beside the leading controller while machines were free |
| [X-814](X-814-pace-of-faults-fell-unreported.md) | Partly fixed | The pace of faults fell to a fifth, and nothing said so |
| [X-815](X-815-final-reads-wait-for-the-slowest.md) | Open | The final reads and the drain all waited for the slowest node |
| [X-816](X-816-controller-grows-with-the-night.md) | Fixed in part | The controller grew by 1.5 MiB a minute, and tripled for the verdict |
| [X-817](X-817-polls-of-etcd.md) | Fixed in part | Three runs kept a core of etcd busy |
| [X-901](X-901-interrupted-log-taken-as-whole.md) | Fixed | The log of an interrupted Jepsen run was taken as whole |
| [X-902](X-902-missing-poll-result-read-as-empty.md) | Fixed | A Kafka poll with no result was read as empty |
| [X-903](X-903-etcd-timed-out-put-has-any-revision.md) | Fixed | In etcd's report, a put that timed out could have any revision |
| [X-904](X-904-etcd-deletes-an-absent-key.md) | Fixed | In etcd's report, an absent key could be deleted |
| [X-905](X-905-etcd-past-revision-called-future.md) | Fixed | In etcd's report, a past revision could be refused as a future one |
| [X-906](X-906-nil-in-a-reply-called-malformed.md) | Fixed | A store's `nil` inside a reply made a Jepsen file malformed |
| [X-907](X-907-nil-batch-refused.md) | Fixed | A Kafka poll with `nil` for a key's messages was refused |
| [X-908](X-908-nemesis-value-of-several-lines.md) | Fixed | A `history.txt` was refused if the nemesis's value had several lines |
| [X-909](X-909-log-without-operations-gets-wrong-advice.md) | Fixed | A Jepsen log with no operation was told to add Faultline's header |
| [X-956](X-956-sendfile-copies.md) | Fixed | A simulated `sendfile` copied at the call |
| [X-958](X-958-million-mappings.md) | Fixed | A simulation could make only 2^20 shared mappings |
| [X-959](X-959-smaller-differences.md) | Fixed | Six smaller differences from Linux |
| [X-960](X-960-o-dsync-saves-the-whole-file.md) | Fixed | A write with `O_DSYNC` saved the whole file, on both engines |
| [X-961](X-961-o-direct-alignment.md) | Fixed | `O_DIRECT` needed no alignment, on both engines |
| [Y-101, Y-106, Y-108](Y-101-idle-stretch-cut-in-two.md) | Fixed | A script's idle stretch was outside the account of time |
| [Y-102](Y-102-slow-crash-loop-is-invalid.md) | Fixed | A node that never repairs itself is only `invalid` if each start is slow |
| [Y-103](Y-103-drain-buries-a-slow-store.md) | Fixed | The FIFO drain's own timeouts excused a lost message |
| [Y-104, Y-105](Y-105-tester-buries-a-slow-store.md) | Open | The tester's own requests bury a slow store, which is then blamed |
| [Y-107](Y-107-recovery-timed-from-the-scripts-end.md) | Fixed in part | A recovery is timed from the end of its script, and not from the heal |
| [Y-109](Y-109-program-lacks-the-final-timeout.md) | Fixed | An adapter program never got the final reads' longer timeout |
| [Y-201](Y-201-data-frame-that-takes-from-its-trailer.md) | Fixed | An etcd DATA frame that was slightly too long looked like a timeout |
| [Y-202](Y-202-java-asynchronous-reset.md) | Fixed | The Java library called a reset of an asynchronous channel unreadable |
| [Y-204](Y-204-sleeping-adapter-is-not-measured.md) | Fixed | An adapter that slept passed if its measurement ended early |
| [Y-205](Y-205-host-ends-an-adapter.md) | Fixed in part | The host's end of an adapter program could cost a run its verdict |
| [Y-206](Y-206-command-that-gives-none.md) | Fixed | An action whose probe gave `none` was confirmed with no probe |
| [Y-207](Y-207-stopped-adapter-lengthens-a-recovery.md) | Fixed | An adapter that the host has stopped lengthens the store's recovery |
| [Y-208](Y-208-none-and-typos-in-templates.md) | Fixed | `none`, flags and misspelt names became wrong arguments |
| [Y-301](Y-301-fixed-bug-stayed-known.md) | Fixed | A fixed bug stayed known to `run --against` |
| [Y-302](Y-302-archive-dropped-hidden-files.md) | Fixed | The archive left out shipped files whose names begin with a dot |
| [Y-303](Y-303-archive-never-repaired-an-escaped-name.md) | Fixed | A keeper never repaired a file whose name is escaped |
| [Y-304](Y-304-cancelled-run-replaced-its-base.md) | Fixed | A cancelled run replaced the build that it was compared with |
| [Y-305](Y-305-cancelled-simulations-raised-a-rate.md) | Fixed | Cancelled simulations raised a known failure's rate |
| [Y-306](Y-306-cancelled-simulation-renamed-a-known-loss.md) | Fixed | A cancelled simulation gave a known loss a new signature |
| [Y-307](Y-307-another-models-hunt-made-a-failure-gone.md) | Fixed | A hunt of another model made a failure `gone` |
| [Y-308](Y-308-report-passed-after-etcd-lost-a-hunt.md) | Fixed in part | `fleet report` passed a night whose failed hunt etcd had lost |
| [Y-309](Y-309-fleet-gate-owed-too-many-episodes.md) | Fixed | A fleet's gate with fewer jobs owed too many episodes |
| [Y-310](Y-310-measure-needed-the-checkouts-files.md) | Fixed | `shrink --measure` needed files that it does not run |
| [Y-401](Y-401-gate-lost-with-etcd.md) | Fixed | A run's gate was lost with etcd, and its changed failures passed as known |
| [Y-501, Y-503, Y-504](Y-501-helper-taken-for-a-worker.md) | Fixed | The watch of workers took a helper for one, and missed two failures |
| [Y-502](Y-502-worker-with-one-connection.md) | Open | A worker that accepts one connection as it starts is not watched |
| [Y-505 to Y-508](Y-506-fillers-held-back-by-a-partition.md) | Fixed | The drain's new rules blamed two correct queues, and its window was wrong both ways |
| [Y-601](Y-601-made-up-load-waives-min-rate.md) | Fixed | Load that was made up on a busy host waived `min_rate` |
| [Y-602](Y-602-another-nodes-wait-explains-a-hang.md) | Fixed in part | Another node's wait for a processor can explain a hang |
| [Y-603](Y-603-extension-dilutes-latency.md) | Fixed | A longer load diluted a missed latency objective |
| [Y-604](Y-604-starved-objective-is-not-tried-again.md) | Fixed in part | A starved miss of `objectives.recovery` is not tried again |
| [Y-701](Y-701-final-reads-of-a-failing-store-never-end.md) | Fixed | On a busy host, the final reads of a store that mostly times out took minutes |
| [Y-702](Y-702-drain-misses-short-bursts.md) | Fixed | A drain could miss a queue that delivers only in short bursts |
| [Y-703](Y-703-broken-fault-was-repeated-for-starvation.md) | Fixed | On a busy host, a fault that could never work was tried 16 times |
| [Y-704](Y-704-starved-probe-is-closed-at-its-timeout.md) | Fixed in part | On a starved host, a built-in adapter missed a stale reply that came after its timeout |
| [Y-711](Y-711-no-worker-left-at-a-slow-limits-end.md) | Fixed | No worker is left to probe at the end of a slow limit |
| [Y-712](Y-712-stopped-adapter-found-too-late.md) | Fixed | An adapter that the host has stopped is taken to hang |
| [Y-713](Y-713-selftest-hangs-at-ctrl-c.md) | Fixed | `selftest` could hang after Ctrl-C |
| [Y-714](Y-714-damaged-replies-left-out-of-a-search.md) | Fixed | A key counted as fully searched although some of its replies were left out |
| [Fetch called a silent keepers file lost](fetch-called-a-silent-keepers-file-lost.md) | Fixed | A fetch called a file lost that a silent keeper had |
| [Trimmed copy taken for whole](trimmed-copy-taken-for-whole.md) | Fixed | A trimmed copy was taken for a whole one when one read was lost |
| [Verdict showed a failure with one copy](verdict-showed-a-failure-with-one-copy.md) | Fixed in part | The verdict showed a violation that only one machine had |
