# X-3 A clock jump ended NATS's duplicate window, and the adapter's retries were blamed on NATS

Status: fixed.

NATS forgets a `Nats-Msg-Id` after 2 minutes by its wall clock, unless the stream says otherwise. A jump of 5 minutes made it store the adapter's retry again, and the verdict was a `duplicate`.

The adapter now creates each stream with a duplicate window of 100 years. That needs no knowledge of the plan's faults, and a stream takes a fixed number of messages. [With `retention`](M-9-nats-retries.md) it does not retry.
The test is `a_send_is_repeated_within_a_duplicate_window_that_outlasts_any_clock_jump`. The cost: NATS keeps the id of every message of the run in memory.
