# B-207 A known missed limit was inconclusive when it recurred

Status: fixed.

An independent test of the verdict found it. A store had the same known outage twice, and `--allow-known` exited with 5, since the nemesis had not probed the second.

It has the cause, the fix and the tests of [V-6](V-6-known-miss-hides-a-new-failure.md). That run exits with 0.
