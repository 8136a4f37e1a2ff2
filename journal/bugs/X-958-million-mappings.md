# X-958 A simulation could make only 2^20 shared mappings

Status: fixed.

- **Found by** a review.
- **How it showed.** The next `mmap` failed with `ENOMEM`, with no other mapped. A store that maps a file for each request gets there in minutes.
- **Cause.** A mapping's region was never used again.
- **Fix.** Regions are used again. Over a million at once end the simulation by name.
- **Test.** `only_the_shared_mappings_that_exist_at_once_are_limited`.
