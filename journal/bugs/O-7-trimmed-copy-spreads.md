# O-7 A fetch during a keeper's restart replaced a whole archive with a trimmed one

Status: fixed.

One keeper had trimmed its copy, and the other was restarting. A fetch took the absent copy for lost, archived the trimmed folder again, and replaced the list of keepers. The whole copy stayed on its disk, where no command found it.

A repair was a new archive of whatever had been fetched. Now a machine that makes a new copy takes it from the keepers, and adds itself to their list. A keeper leaves the list only once two others have whole copies.
Trimming leaves the manifest as it was, and only adds `TRIMMED.txt`. A fetch prefers a whole copy, and looks for one on every machine before it settles for a trimmed one.

Cost: a fetch that finds only trimmed copies while a listed keeper is silent says so and exits with 70, also if that keeper is gone for good.

Test: `a_trimmed_copy_never_replaces_a_whole_one_whose_keeper_is_away` in `agent/src/archive/simulation/cases.rs`.
