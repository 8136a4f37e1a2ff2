# V-9 A run passed with half of its load outside incidents

Status: fixed.

A review of the design suspected it, and an independent test of the verdict reproduced it. A run of 14 s passed with 7.6 s outside incidents, after a kill by the host that its plan tolerates.

The tester may notice an incident late, so the verdict accepted up to 7 s less load than planned. It also counted a fault in an incident's first 7 s, even if no load was sent.

The load does not end while the store recovers from a host's kill, or within 2 s of any incident, and the verdict asks for all of it.
A fault that lay wholly in an incident counts only if the tester can't yet have noticed that, and the record shows load during it. The nemesis repeats its last batch if that turns out to have lain in one.

One allowance is left: an incident that begins in the load's last 2 s, or in its last quarter if that is shorter, is not made up for, since its report may come after the load has ended.
The alternatives were to add 2 s to every run, or to call such a run `invalid`. Neither was built.

The tests of incidents had been weakened along with the allowance. They have their limits back: an outage and a freeze of 6 s, the whole load, and a skew over the limit.

Cost: a load may last up to 2 s longer after an incident near its end.

Tests: "The load is owed in full" and the two cases after it in `incidents/uncounted_time.txt`, and `an_incident_that_is_reported_after_the_episode_that_it_covered` in `nemesis`.
