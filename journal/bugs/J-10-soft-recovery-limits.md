# J-10 Recovery limits are soft

Status: fixed.

This is also W-16. A review of the documents listed four ways.

| Way | Outcome |
| --- | --- |
| A lost driver took up to an eighth of a limit of a key's wait with it | Fixed. A wait that nobody ended may have lasted until its next report was due, and the run is `invalid` if that would have missed the limit |
| Readiness and service have a limit each | No wrong answer: that is what `ready.heal` is defined as. `objectives.recovery` is one deadline from the heal |
| The tester's silence does not count | Can't be known. A store that recovered at once, and one that recovered as the requests resumed, give the same record |
| A store that was down gets a new limit after an outage | What was overdue by the outage still counts. The rest can't be known, since a correct store whose recovery the outage interrupted looks the same |

The test is "It may have missed its limit since that driver's last report" in `availability/keys.txt`. Writing it showed that a wait's last report and its release were placed on the timeline separately, so a released wait could look abandoned. They are placed together.

Cost: a correct store is `invalid` if a key has failed for over seven eighths of its limit when its driver is lost.

Each new test was seen to fail with the fix taken out.
