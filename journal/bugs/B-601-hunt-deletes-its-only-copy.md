# B-601 A fleet's hunt deleted the only copy of a violation that it could not archive

Status: fixed.

An independent test of the fleet found it. Every machine was below its reserve, so no archive took the failed run. After 10 s the run was deleted, and the hunt was `invalid` with no finding.

The hunter reported a failed save as a lost run, and a lost run is discarded.

The hunter has its agent [keep the run](B-606-hunt-forgets-a-cut-off-machines-failure.md) among the machine's other runs, and reports it as saved there. The finding is counted, and its line says that it could not be archived.
`fleet runs` lists the run as `unarchived`, and it is pruned only once `fleet fetch --archive` has archived it. A run that found nothing and can't be archived is still lost.

Test: `as_root_a_hunt_keeps_a_violation_that_it_cannot_archive`.

Cost: up to three runs for each signature stay on machines that are short of space.
