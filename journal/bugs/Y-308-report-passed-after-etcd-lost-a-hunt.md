# Y-308 `fleet report` passed a night whose failed hunt etcd had lost

Status: fixed for hunts and dead runs. Open for a batch that stopped early.

An independent tester found it. After etcd was rebuilt, the machines recorded a hunt's failed run again and `fleet runs` listed it as a violation, but `fleet report` said `pass`.

The report left out every run of a hunt, since the hunt stands for them. But only etcd knows a hunt.

A run whose hunt is not listed now stands for it: as its failure, or else as `lost`. It is in the row *plan unknown*, because it does not say which engine its hunt had, and a wrong guess would make a row that is `missing` on every later night. A team's list drops its oldest hunt at 200, so runs older than a full list stay hidden.

A run that died before it was archived had the same fault, since only its submission listed it. An agent that has the record of a run with no claim and no entry now lists it as unarchived, in each round of pruning.

Still open: that a batch of `--seeds` or `--each` stopped early is known only to etcd. After a loss, its passing runs look like a whole night. A fix must keep a run's place in its batch in the run's own folder. The report also lacks any run from the loss until its machines' next round, which is a quarter of `--keep`.

Tests: `a_kept_run_is_an_orphan_unless_its_hunt_is_listed_or_older_than_a_full_list` and `a_night_with_a_lost_hunt_has_its_failure_and_never_a_pass` in `cli`; `a_run_that_etcd_has_forgotten_is_listed_again_unless_it_is_archived` in `agent`.

Cost: a hunt that had passed is `lost` once etcd has lost it. Each round of pruning reads up to three more keys for each run on the machine.
