# V-15 A known violation let the host's losses stand as a new failure

Status: fixed.

A review of the design suspected it, and an independent test of the verdict reproduced it. After one known stale read, the keys that the host's kill had emptied were a new `lost-write`.

One witness from before a host's trouble lets all violations stand, since the store is wrong either way. That does not hold for a witness that `--allow-known` removes.
If every such witness is known, the violations of other kinds are withdrawn, and the exit code is 5.

Cost: a new violation that only the time of the run's first witness dates, such as a lost message, is withdrawn too if the run also has a known one.

Test: the last case of `incidents/harm.txt`.
