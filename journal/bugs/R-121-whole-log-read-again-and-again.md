# R-121 The controller and the nemesis read the whole run again and again

Status: fixed, but for the three judgements under "What is left" in [the cost of a night](../cost-of-a-night.md).

- **Found by** a review. A simulated night on starved machines then showed it: each part of the load took more CPU time than the last.
- **Cause.** Each event of starvation or of unsent load rebuilt the account of time from all earlier ones. Settled reads and early drains read the whole journal, and so did the nemesis for each incident and each voided batch.
  From a run's first failure on, both controllers and the user's command read the whole journal and all events twice a second, and the controllers wrote them all to `confirmed.json`. The rule for hangs compared each hang with every fault.
- **Fix.** Each of these keeps what it needs of the past, and reads only the last batch and the new events. A large `confirmed.json` is appended to. The live view's judgements of the whole run take a fixed share of the time, on another thread.
- **Tests.** `a_large_copy_is_brought_up_to_date_without_reading_or_writing_its_past`, `an_early_clock_jump_is_remembered_and_its_page_is_not_read_again`, `the_last_hour_of_a_night_reads_no_more_than_the_first_and_a_burst_is_not_delayed`,
  `a_state_that_is_settled_in_steps_and_rewound_is_that_of_a_whole_replay` and `events_that_are_added_as_they_come_and_again_give_the_account_of_them_all`.
- **Cost.** A `confirmed.json` of over 1 MiB may hold several JSON values, which earlier builds can't read. After five judgements in a row, the live view may show a further hang or missed limit late by 1/240 of the load so far, which is 90 s at the end of a night.
