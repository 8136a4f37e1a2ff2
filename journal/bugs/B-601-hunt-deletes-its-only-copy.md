# B-601 A fleet's hunt deleted the only copy of a violation that it could not archive

Status: fixed.

An independent test of the fleet found it. Every machine was below its reserve, so no archive took the failed run. After 10 s the run was deleted, and the hunt was `invalid` with no finding.

The hunter reported a failed save as a lost run, and a lost run is discarded.

The hunter has its agent [keep the run](B-606-hunt-forgets-a-cut-off-machines-failure.md) among the machine's other runs, and reports it as saved there. The finding is counted, and its line says that it could not be archived.
`fleet runs` lists the run as `unarchived`, and it is pruned only once `fleet fetch --archive` has archived it.

A run that found nothing and could not be archived was reported as lost, and three of those made the hunt `invalid`. It is now counted, and only its files are deleted, since they would take the room that is short. With `--keep-all` it is still made again.

Tests: `as_root_a_hunt_keeps_a_violation_that_it_cannot_archive` and `as_root_a_hunt_counts_a_pass_that_it_cannot_archive`.

Cost: up to three runs for each signature stay on machines that are short of space.
