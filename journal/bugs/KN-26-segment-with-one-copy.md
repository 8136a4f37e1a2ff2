# KN-26 A run went on with one copy of an ended segment

Status: fixed.

- **Found by** a review of the known limits.
- **How it showed.** It was not seen in a run. If no second machine copied the segment in time, the fresh cluster ended its recorders, and the loss of one machine then lost it.
- **Cause.** The wait ended in an event, and the run went on.
- **Fix.** The run also waits for as long as for a machine that is away. If there is still no copy, it ends there without a pass, and is archived as any other.
- **Test.** `no_fresh_cluster_ends_the_recorders_of_a_segment_that_only_one_machine_has`.
- **Cost.** Such a run is `invalid`, where it could pass before.
