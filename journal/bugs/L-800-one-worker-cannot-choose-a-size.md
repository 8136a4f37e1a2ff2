# L-800 A driver with one worker took minutes to write a value of a given size

Status: fixed.

The audit found it on busy cores. A correct store with values of 16 B to 64 MiB was `invalid`, since "no write of 16 to 31 bytes succeeded until the load was paused".

- **Cause.** An operation's id decides its value's size. A driver with one worker had one id to choose from, so a request for one of the 22 bands met it once in 22 tries, and the misses took up to 6 s each. The bands that the nemesis waited for also queued behind those that were only stale.
- **Fix.** Such a plan's drivers have 8 spare worker numbers for each band, which take turns so that their next ids stay of every size. What the nemesis waits for goes first.
- **Tests.** `one_worker_meets_each_size_with_one_write` and `what_the_nemesis_waits_for_goes_before_what_is_only_stale`.
- **Cost.** The history of a plan with a range of sizes has up to 176 more worker numbers for each driver. No more requests are in flight.
