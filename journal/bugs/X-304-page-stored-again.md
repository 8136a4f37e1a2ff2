# X-304 A page that was stored again after a failed `msync` was never saved

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A correct store repeated its stores and its sync after an error. A later power loss gave a `violation`, with 39 lost keys.
- **Cause.** The kernel found dirty pages by comparing their bytes, and these had not changed.
- **Fix.** The pages of a failed sync are write-protected in every process that maps them, and the next store makes them dirty (`memory/guards.rs`). Taking all such pages for dirty would have passed a store that only repeats the sync.
- **Test.** `a_page_whose_msync_failed_is_saved_only_if_it_is_stored_to_again`.
