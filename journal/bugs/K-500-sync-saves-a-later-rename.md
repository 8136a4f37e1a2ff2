# K-500 A sync saved a rename that came after it began

Status: fixed.

Under `own-name`, a sync that took time saved every name that its file had been given by its end. A store that renamed the file from another thread meanwhile, and never synced that, passed.

What a sync is to save is now noted when it begins. The test is `a_sync_saves_the_name_that_its_file_had_when_it_began_and_no_later_one`.
On the FUSE disk a stalled `sync` or `syncfs` still saves all that was written by its end, as Linux may.
