# D-180 A nemesis that took over during the final reads never judged a key that they could not read

Status: fixed.

In the scenario `unreadable-at-last` of `tests/promises`, one key refuses its final read and the nemesis is lost at that moment. The run waited for almost four minutes, and had no store failure. It did not pass.

[C-9's fix](C-9-dead-queue.md) has the controller ask the nemesis to judge such a key. The nemesis first waited until it had finished, but only its predecessor had been told to.

That request now tells it to finish too. A nemesis that started after the key's limit began has not watched the store's machines for all of it, so it blames nobody, and [the limit is run again](D-270-nemesis-lost-within-the-final-limit.md).

The test is `a_nemesis_that_takes_over_in_the_final_reads_judges_them_if_it_watched_throughout` in `nemesis/tests/recoveries`.
