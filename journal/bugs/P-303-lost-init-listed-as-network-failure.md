# P-303 A killed init was also listed as a network failure

Status: fixed.

- **Found by** the audit.
- **How it showed.** The reasons of a run that was `invalid` for another cause said that the machine "had a network failure".
- **Cause.** A node's network ends with its init, so its heartbeats went unanswered.
- **Fix.** A node's silence is not listed if its init was lost. It excuses what it did before.
- **Test.** `the_silence_of_a_node_whose_init_was_lost_is_not_listed_as_a_network_failure`.
