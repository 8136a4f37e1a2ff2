# J-31 A fetch lacked the result of another finished attempt, and said nothing

Status: fixed.

A review of the journal listed two cases.

**The run has an entry.** A fetch brought only the replaced copies that the entry listed, and a keeper lists one only once it is `--keep` old. A fetch now also asks every machine for its attempts, as it already did for a run with no entry.
The test, in the archive's simulation, is `a_fetch_brings_the_result_of_a_replaced_copy_that_no_keeper_has_listed_yet`. It failed before the fix.

**No entry names the attempt, and its machine is away.** No fetch can name that attempt. Its only trace is on the machine that does not answer, so etcd and the other machines are as they would be had it never been made.
The fetch does warn that the run is not recorded as archived, and one that is made after the machine's return brings the attempt.

Cost: a whole fetch makes one more request of each machine of the fleet.
