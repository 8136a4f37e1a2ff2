# A team's own model

Five new stores each reached a verdict in minutes, and their users then could not state what the store promises. A new model cost 12 files and a new build.
The `own` model is one Lua file: operations, draws, a first state and a step.

## The engine

A scratch program for each engine made 300,000 calls of a counter's step, building a table for the state and one for the arguments each time. Builds are cold, at
`opt-level = 2`. The machine was busy with other builds, so the times give only an order of magnitude.

| Engine | One step, 3 runs | Build, CPU s | Crates in the lock file | Stripped program | Against it |
| --- | ---: | ---: | ---: | ---: | --- |
| **Lua 5.4** (`mlua` 0.12) | 1.0 to 2.4 µs | 32 | 33 | 0.8 MB | `pairs`, `table.sort` and addresses vary between runs |
| Luau (`mlua` 0.12) | 1.0 to 2.1 µs | 150 | 34 | 2.0 MB | Numbers are doubles: it found 2^53 + 1 equal to 2^53. Needs a C++ compiler |
| QuickJS (`rquickjs` 0.15) | 1.1 to 1.2 µs | 48 | 18 | 1.4 MB | Numbers are doubles, unless written as `BigInt` |
| Rhai 1.28 | 2.1 to 2.8 µs | 104 | 50 | 3.7 MB | Few know the language |
| Starlark 0.14 | 0.5 to 0.8 µs | 308 | 184 | 7.6 MB | Adds a fifth to the workspace's cold build |

Starlark is deterministic by design and was the fastest, and it would be the choice if the build's time were free. No engine is fast enough to call for each step of a search, so memoizing
matters more than a factor of two. Lua has exact 64-bit integers, is the cheapest to build, needs only the C compiler that `ring` and `zstd` already do, and is under the MIT licence. `mlua`'s safe
interface has limits on instructions and memory, so there is no new `unsafe` code. WebAssembly was ruled out unmeasured, since a team would need a compiler.

## The shape of a step

Porcupine's step takes the reply and says whether it is allowed. Its users must then handle unknown outcomes in each model. Ours returns the reply. An unknown outcome then needs no code, a step
can be memoized by state and call alone, the file can be tried out with no store, and a violation can say what the reply should have been. `choose` covers a store that has a choice, by running the step once for each option. The cost is
that a reply which the store makes up, such as an id, can't be modelled.

## Where the file lives

Its text is in the model's settings, which already reach every process, `facts.json`, the evidence and an export. Shipping it as a file would have needed new code in each of those. `Model` is `Copy` throughout the
workspace, so settings are interned and never freed: a process that parses many different plans keeps up to 64 KiB for each. `history` does not run the file, so an agent, which is root, can parse a user's plan.

## Determinism

The sandbox has no source of randomness: `pairs` is sorted, `table.sort` is a merge sort, tables can't be printed, and globals are read-only. That leaves state in a closure's locals.

| Option | Result |
| --- | --- |
| Run the file afresh for every step | Pure, but a counter in a local would silently restart, and the verdict would be about a model that nobody meant |
| Inspect the upvalues | Needs Lua's `debug` library, which `mlua` offers only through `unsafe` |
| Repeat each of the verifier's steps in a fresh run, and compare | Exact for every step that a verdict rests on. One key of 10,000 operations took 149 ms |
| **The same, only for functions that have upvalues** | 47 ms for that key, where only `cas` is a closure. Both are single runs on a busy machine |

## What a closed witness is, when only `step` is known

A built-in model knows which write a read saw. Here nothing does.

| An operation that is left out | Result |
| --- | --- |
| Is deleted | Unsound: any read without its write is illegal |
| Still takes effect, with its reply waived | Cheap and sound, but the witness is then no proof by itself, and breaks the contract |
| May take effect within its interval, or never | Closed, but a stale read's witness omits the write that was read, and so reads like a corrupt value |
| **May take effect at any time after its start, with any reply, or never** | Closed under every reading. A stale read takes three operations. `lock` already does this |

The price is a search over every subset of the omitted writes. For a register, dropping configurations that used more of them than needed leaves a quadratic number. For a counter with 30 omitted additions it does not, so both searches first try a
relaxation that limits only how many take effect. A list has factorially many states and nothing helps. So a write leaves the witness only if a search of bounded work proves that it can, and the explanation says when that bound was met. The
alternative was `unknown` for a violation that the verifier can confirm. The verifier's test of minimality has a twentieth of the checker's bound, so that it never rejects a witness that the checker could not shorten. That margin is by experiment, not by proof.

Random keys of 64 operations, 40 for each model, in a release build:

| Model | Violated | Mean witness | Perhaps not minimal | Slowest check |
| --- | ---: | ---: | ---: | ---: |
| Register | 16 | 4.9 | 0 | 2 ms |
| Counter | 38 | 7.3 | 0 | 65 ms |
| Bag, with `choose` | 16 | 10.6 | 0 | 72 ms |
| List | 38 | 5.7 | 14 | 2.7 s |

Two wrong guesses. Counting only steps as work let a list of 12 pushes take 30 s, since each of its steps is a new call of Lua. And a bound on each search did not bound their number: a key of 2,000 operations took 19 s, and 0.7 s with a bound on the total.

The checker and the verifier agreed with brute force on 500,000 random histories for each of those four models.

## Speed

[The benchmarks](earlier-figures.md#your-own-model) have the table. The goal was twice Porcupine's speed on one model, and it is met only in part.

- Where states repeat, steps are memoized, across keys too, and we are about 2 to 10 times as fast. Where overlap or pending writes make Porcupine backtrack, we are 14 to 74 times as fast on legal histories, or it does not finish.
- Where every value is new and keys are short, we are about 4 times slower. Porcupine spends about 1.2 µs on an operation, so the goal is 0.6 µs. One call of Lua costs more than that, and the checker and the verifier each make one. The profile is flat,
  with about a quarter in `malloc` and `free`. Sharing one memo between the two would at best halve the time, and would cost their independence.
- A violation on a long key of new values is slower too, since Porcupine gives no witness. With 300 pending writes among 2,000 operations the key is `unknown` after 30 s, as it is for Porcupine. A run retires a key after four pending writes.
