# Y-714 A key counted as fully searched although some of its replies were left out

Status: fixed.

- **Found by** a review of [the bound on a key's damaged values](../bounded-by-bytes.md), which caused it. No release had it.
- **How it would show.** With `corrupt-value` as a known failure, a loss behind the first 64 MiB of a key's damaged replies would pass `--allow-known`. A queue that only damages messages would also be said to have lost some.
- **Fix.** Such a key counts as searched in part, which rules out that pass. A damaged delivery that was left out still accounts for one message.
- **Test.** `a_key_whose_damaged_replies_were_left_out_is_not_fully_searched_and_has_lost_no_more`.
