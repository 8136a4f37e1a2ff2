# D-728 Any incident after the last heal excused a final read that failed for any length of time

Status: fixed.

A tester of the core found it. With a limit of 4 s, one key refused its final reads for 25 s, while one node's init was frozen for the first 8 s. The run passed 3 times of 3, and was `invalid` with no freeze.

The controller accepted a late answer if the journal had any incident since the heal. It now accepts only a wait that the incidents can account for (`longest_excused_wait` in `controller/src/unanswered.rs`).
That is the time from the first to the last, two limits after it, and the time before it since the heal, up to a limit and 10 s, or a limit and 60 s if the nemesis has been replaced. [A wait that began well before the incidents](D-761-late-incident-excuses-a-wait.md) can still pass.

Test: `an_incident_begins_the_limit_again_and_excuses_no_longer_wait`. It tests the new rule alone, so only the tester's run shows the old one failing.
