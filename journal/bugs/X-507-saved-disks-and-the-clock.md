# X-507 A simulation from saved disks turned the clock back

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** With no fault, a correct store that reads "as of now" got `lost-write` on 42 keys.
- **Cause.** Every simulation began on 2027-01-15, whenever its disks had been written.
- **Fix.** It begins after the latest time of modification in the saved disks, if that is later. That needs no new field, so it holds for old disks and for those of real runs.
- **Cost.** The real engine keeps the machine's date. So a real run from a simulation's disks still finds them in the future, on a machine whose date is before theirs.
- **Test.** `a_run_from_saved_disks_begins_after_their_last_change`.
