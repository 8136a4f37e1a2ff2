# X-816 The controller grew by 1.5 MiB a minute, and tripled for the verdict

Status: fixed in the code, and measured on a generated night. No run on a fleet has repeated the measurement.

- **Found by** an independent tester, in runs of 90 minutes on a fleet. `facts.json` had 35 to 55 MB.
- **Cause.** The controller repeats each episode in the record. It kept every event that it read back, parsed, and a second copy of each episode to know what it had logged. For the verdict it copied the events three times and read the journal twice. `facts.json` was indented throughout, and built in memory twice.
- **Fix.** The events that a process has read are kept compressed, and an episode is forgotten once its ending is logged. The verdict, `check` and the verifier leave out the repeated episodes, and hold the journal once. `facts.json` is streamed, with one line for each episode.
- **Tests.** `every_event_is_read_back_from_any_place_a_page_at_a_time_and_takes_few_bytes`, `a_record_that_is_short_of_one_event_of_one_source_lacks_some` and `each_episode_takes_one_line`. [The cost of a night](../cost-of-a-night.md) has the figures.
- **Cost.** Reading all events parses them again, which a takeover does four times.
