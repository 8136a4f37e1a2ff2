# G-639 `examples/garage.toml` did not always pass

Status: fixed.

An independent test of the clients found it. After a kill and a power loss in the first second, every node exited with "Mismatched content for marker file". The saved disk had that file empty, so the verdict seems right: Garage 2.2.0 appears not to sync it at its first start. Its source was not read.

[W-26](W-26-first-start-is-saved.md) stopped saving the first start, and tried the example only with a lone power loss. The example now sets `save_first_start`, as its published results had it. `scripts/stores garage` is its test.
