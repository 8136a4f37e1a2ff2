# D-535 The index had no row for a link that hid runs more than four folders deep

Status: fixed.

A tester of the tools found it, after [D-445](D-445-index-misses-deep-results.md)'s fix. With a pass beside a link that led out of the folder to an invalid run six folders deep, the index said "1 of 1 passed".

The search behind such a link is still bounded, but a folder at its limit now counts as one that may hold runs. The test is `the_index_lists_a_link_that_leads_to_more_folders_than_it_searches` in `report`.

Cost: a link to a deep tree with no runs gets a row too.
