# Installing with one command

`cargo install --git` gave only `faultline`, so the step that `init` suggests failed for want of the reference store. So did `selftest` and simulation.

## One package with five programs

| Option | Why not |
| --- | --- |
| Name five packages in one `cargo install` | Cargo resolves each one's features apart, so most libraries, and the adapters' crates, would be built twice or more |
| Move the programs into the `faultline` package | The tests of the simulator, the store and the verifier would need the whole tester built first. And only the boundary of its package keeps the checker's code out of `faultline-verify` |
| Make them subcommands | A simulation decodes all of a guest's code before it runs any, and the verifier must be a program of its own |
| **A feature, `all-programs`, that builds the same source files as programs of `faultline`** | Chosen. It can't be a default, since a build of the workspace would then write each program twice |

The cost is that `cli/Cargo.toml` repeats those packages' libraries. `cli/tests/architecture.rs` compares the lists.

## The build's CPU

The goal was 20 CPU-minutes, where `5347624e` took 67, over half of it in the last crate. **It is missed, and the release profile is unchanged.**

The guess was that thin LTO and a few large libraries were the cost. One build of every program tested that, with no LTO and one codegen unit a crate. The machine had over four times as many runnable threads as cores, which inflates each figure.

| Part | CPU-minutes | The largest, in seconds |
| --- | ---: | --- |
| Libraries | 21 | `object_store` 57, `parquet` 53, `redb` 44, `kafka-protocol` 43, `async-nats` 42 |
| Our crates but the last two | 47 | `verdict` 325, `adapters` 233, `driver` 204, `agent` 203, `nemesis` 202, `sandbox` 185, `plan` 150 |
| `simulated-run` and `cli`, at `opt-level = 1` | 10 | 304 and 300. At level 3 the first was stopped after 376 |

So the guess was wrong. No library takes a minute, and without LTO the whole is still four times the goal. Most of it is our own code.

`simulated-run` has 1,600 lines, and `cli` 13,000. They cost that much because an async function's code is generated in the crate that polls it, so each compiled every role.
Each role now returns a boxed future, and is compiled once, in its own crate. That adds one indirect call to each poll of a role. Its gain in a release build was not measured.

| Option | Result |
| --- | --- |
| One codegen unit a crate | Rejected. The crates form a long chain, and each then uses one core. Six builds side by side, four of them of this kind, had not all ended after 1,000 s on 32 cores |
| No LTO, and `opt-level = 1` for crates off the hot paths | Not taken, since its cost to runs was not measured: those six builds were that comparison. The figures above leave it no way to reach 20 minutes |
| Fewer libraries or features | Not tried. The five largest together take four minutes |

The next thing to look at is serde. `plan`, `results` and `verdict` have little but types and rules, and at level 3 no crate shares another's instances of a generic function. Each crate that reads a plan may therefore compile its whole deserializer again.
