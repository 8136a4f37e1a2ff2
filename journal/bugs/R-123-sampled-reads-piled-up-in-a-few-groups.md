# R-123 The same 256 groups were read all night

Status: fixed.

A review found it, and nobody has seen it in a run. Half of a driver's sampled reads go to a uniform sample of its older groups. That sample had 256 places, and changes ever more slowly, so a group could stay in it for hours. Each read stays in the group's history, which is checked whole, and a large set could outgrow `key_memory` and end `unknown`.

The sample now has 65,536 places, in 2 MB. The reads are as many and as uniform, and are spread over 256 times as many groups.

The test is `no_group_is_read_all_night` in `driver/src/reads/watchlist.rs`. More groups are read again after they retire, and each was checked again after the last heal already.
