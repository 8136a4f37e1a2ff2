# J-33 If all agents share one archive directory, one damaged file is lost for good

Status: open.

A review of the journal listed it, also as W-40. A copy's path depends only on its run and its attempt, so such a directory [holds one](D-542-shared-directory-counted-as-second-copy.md). A second needs a path of its own, which every reader and keeper must know. No fix has been tried.

The review also noted that an agent of an early build still deletes from such a directory. No later build can change that: upgrade the agent.

Its test, `known_bug_j_33_a_run_in_a_directory_that_all_share_survives_one_damaged_file`, is expected to fail.
