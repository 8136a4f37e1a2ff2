# L-803 A class of request that hangs can be `invalid` in place of a store failure

Status: open.

A store whose deletes hang after a restart got "that could be chance, since other requests too succeeded only after many tries". It did not pass.
[K-205](K-205-refused-class-looks-like-chance.md)'s fix counts a key's failed calls by class. The likely cause is that a call which has no answer yet is in no such count. That was not confirmed.

The cheat `obligations/hung-deletes` showed it in its one run, with seed 1.
