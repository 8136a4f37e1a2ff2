# D-445 The index left out results more than four folders deep, and said that every run passed

Status: fixed.

A tester of the tools found it. With a pass in `a/r` and a violation in `b/2027/01/06/night/r`, the index said "1 of 1 passed". The limit on depth was there to end a cycle of links.
The index now follows no link to a folder of results, which it finds by its own path, and has no such limit. The test is `the_index_lists_a_result_at_any_depth_and_once` in `report`.
