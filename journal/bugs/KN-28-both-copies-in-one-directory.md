# KN-28 Two keepers that shared a directory kept both copies in it for ever

Status: fixed wherever the fleet has a second directory.

A review found it. If every machine with a directory of its own was away or full when a run was archived, two that share one became its keepers. They counted as two good copies from then on, and the run was lost with that directory.

A keeper that finds all the others in its own directory now has a machine with another make a copy. It tries in each round for the run's first day, and then at each check of the contents.

Test: `a_run_whose_keepers_share_a_directory_is_copied_to_another_once_its_machine_is_back`, in the archive's simulation.

Cost: a probe file for each such try, and up to 64 questions if the directory is shared. A fleet with one directory in all has nowhere else to keep a run, as with a bucket.
