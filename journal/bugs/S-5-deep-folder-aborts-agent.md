# S-5 A deep directory aborted the root agent, again at every later run

Status: fixed.

A store made 30,000 nested directories. When its run ended, the agent overflowed its stack in `fs::remove_dir_all`, which recurses. The disk stayed, so the agent aborted again at each later run.
Init's wipe and its removal of a directory disk used the same function.

All three now use `sandbox::Beneath`, which descends 16 levels at most, and moves deeper directories to the top. Its time grows with the number of entries alone.

The first version failed with "directory not empty" when pruning and the end of a run removed one tree at once, since each moved directories behind the other. It now tries again.

The tests are `a_deep_directory_is_removed_and_its_machine_serves_the_next_run` in `e2e::fleet`, and `a_deep_tree_is_removed_on_a_small_stack_even_by_several_threads_at_once` in `sandbox`.
A fault that lists a node's files still fails, with an error for that run alone, if a directory's path is longer than 4,095 bytes.
