# J-35 No command could fetch the files of an attempt in a bucket whose manifest was damaged

Status: fixed.

A review of the journal listed it. A test showed the same for the attempt that a run's entry names, in a bucket, or in directories if both manifests were damaged. There one damaged file made the whole run unreachable.

A fetch took only files whose hashes it knew. For a replaced copy in a directory the keeper wrote a list of hashes in the manifest's place, but a bucket has no keeper.

A fetch now lists such a copy's files itself, and puts those that its folder lacks under `superseded/ATTEMPT/`. It says that they are unchecked, and fails. The keepers' lists are gone.

Test, in the archive's simulation: `the_files_of_an_attempt_with_no_good_manifest_are_fetched_as_unchecked`. It failed before the fix.
The first fix passed that and did nothing on a real fleet, where only agents could list an attempt's files. A team now can for its own runs, within its quota of memory: `a_team_fetches_what_is_left_of_its_own_run_whose_manifests_are_lost`.

Cost: each fetch downloads all of such a copy, since it has no hashes to compare.
