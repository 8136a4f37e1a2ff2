# One disk model for two engines

A simulator needs the same answers as the FUSE daemon to "what does this power loss keep?". The model was inside `sandbox`, where it read the real clock, drew unseeded latencies, used hash maps with random keys, and held a host file.

It is now the crate `disk-model`. `fault-protocol` has what the nemesis asks of either engine.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How is "no system calls" enforced? | The crate is `no_std`, so the compiler does it | A lint, or review |
| Where does the time come from? | Traits: `Node::now` and `Storage::wall_time` | An argument of each call. A trigger can hold a request for seconds, and a sync's latency counts from after that |
| What if the storage fails? | It does not return. The daemon always exited then, so the model carries no host errors | A generic error type through every function of the undo log |
| What does a sync save? | A `BegunSync` notes that when it begins | A sequence number alone, which is how [K-500](bugs/K-500-sync-saves-a-later-rename.md) came about |
| Where is `Evidence`? | Still in `results`, since stored journals hold it | In `fault-protocol`, which `results` would have had to import |

The nemesis used to find out why a probe had failed by looking for seven phrases in its text. `Evidence` now has a set of `Circumstance`s. It is a set, and not one reason, since the evidence of several nodes is merged before the nemesis reads it.
The field is written even when it is empty, because postcard can't skip one.
