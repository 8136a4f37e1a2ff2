# B-506 `conform` accepted a client that hangs or exits at a lost reply

Status: fixed.

An independent test of the clients found it. It took the `unknown` that Faultline records for a dead program for the program's own answer.

It now listens to the adapter's failures, as a driver does, and such a client breaks the rule that a timeout or a closed connection is unknown. The Patroni example had no timeout for a reply, and got one.

Test: `a_hang_or_an_exit_at_a_lost_reply`. It failed 1 run of 20 under load with the first fix: the client hung while the check was being set up, and that was counted against the next rule.
A hang is now looked for whether or not the check could be made.

Cost: none.
