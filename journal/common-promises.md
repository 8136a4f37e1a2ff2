# The common promises

**The problem.** Users of five new stores reached a verdict within minutes, and then could not state a set, a counter, a bank, a listing, an expiry or convergence. A generic search can't take
the hundreds of pending writes that an outage leaves on a key.

## One function for each model

A model's checker is one function from operations to an order or a flaw. A witness is judged by the same function, with the replies of all other operations removed. So shrinking and explaining need no code in a model, and the
seven share one workload too. The verifier has its own code for each, by another method where there is one.

| Model | Checker | Verifier, for a witness |
| --- | --- | --- |
| `set` | Sorts the reads by size | Compares pairs of operations |
| `scan` | The register checker, for each name | The register's verifier, on its own projection |
| `counter`, `bank` | Wing and Gong's search, and bounds between observations | Tries each moment for each observation, and each gap for each write |
| `eventual`, `ttl` | The first operation to end after a write | The last operation to begin before a read |

Each agrees with brute force on 10,000 histories for each of its settings, and the verifier refuses random forged evidence for them.

## Choices

- **Linearizable, and not Jepsen's bounds or total.** A store that ignores every transfer keeps its total. The cost is a search. Holding Jepsen's own files to that was a mistake ([D-820](bugs/D-820-jepsen-workloads-held-to-linearizability.md)).
- **Amounts that are powers of two** would make each count name its adds, with no search. But a 32-bit column then holds 30 adds, and a night would have 14 million keys to read at the end. Instead a run retires a key at 12 pending writes.
- **A bank's opening balances are free.** With known ones, showing that a witness is minimal is a subset sum over all earlier transfers. Jepsen's files don't give them anyway. A run reads each bank before its first transfer.
- **A write outside a witness keeps its interval.** If it could take effect at any later time, as in the `lock` model, an old transfer would explain any stale read, and a witness would need nearly all of them.
- **A scan is no snapshot,** since listings come in pages. That makes each name a register, and brings overwrites and deletes for nothing.
- **Convergence is a kind of read.** The checker knows nothing of faults, so the driver marks the reads that it makes once the store has had its time. It is thus checked after the last heal only. `max_staleness` covers the rest of a run.
- **Loss is bounded for each key,** by the stretch of acknowledged writes that a read misses. Two failovers with no surviving write between them add up.
- **`increasing` and `faults_extend` are off.** Most generators of ids don't promise the first, and the second stops late expiry from being checked during the load.

## The search for sums

The test has 2,000 operations on one key, about 8 at a time, with 300 pending writes. Those never take effect, or half do at once, or half do together near the end. Times are for legal histories with 4 seeds, in a
test build on shared cores, and not from the benchmark machine. A dash is a seed that passed 1 s or, in the first two rows, a limit on memory.

| Order of the search | Counter, amounts to 5 | Counter, to 99 | Bank, to 5 | Bank, to 100 |
| --- | --- | --- | --- | --- |
| Deepest first, with every pending write expanded (one seed) | Not run | Not run | Never: out of 1.5 GiB | Not run |
| Depth less a cost for each pending write, as in sequential decoding (best of 6 sets of weights) | Up to 452 ms | At once: all dashes | Never: 3 dashes | Never: 2 dashes |
| All that needs no guess first, then few guesses at the deepest states | Up to 217 ms | Late: all dashes | Never: 3 ms. Others: all dashes | The same |
| The same, with a distance that counts the wrong sums first (chosen) | Up to 4 ms | Never 2 ms, late 24 ms, at once 58, 86, -, - | Never 4 ms, late 168 ms, at once all dashes | Never 4 ms, late 311, 138, -, -, at once all dashes |

The wrong guess was that one score could rank both kinds of state. A level then filled with states that had guessed, and the one state that had not never got its turn.

**Not met:** a file whose bank, or whose counter with varied amounts, has many pending writes that did take effect. That is a multiple subset sum, and such a key is `unknown`. Runs don't make such keys. The other five models take
under 12 ms in every case.

## Cost

`bench/models --rate 4000 --seconds 8`, in a test build on two shared cores, gave the checkers 9 µs an operation for `unique-ids`, 12 for `eventual` and `ttl`, 14 for `counter`, 15 for `set`, 22 for `scan` and 25 for `bank`. No process
passed 66 MiB. At that rate of new keys a night has at most 4.4 million, of which the checkers keep one entry each. No whole night has been run, and neither has 40,000 operations a second.

## Real stores

One run each, of 5 to 20 s.

| Store | Models | Faults | Verdict |
| --- | --- | --- | --- |
| Redis with Sentinel | `set`, `scan`, `counter`, `unique-ids`, `bank`, `ttl` | None | Pass |
| The same | `counter`, `bank`, `eventual` with read-after-write | The primary is cut off | Violation, as Redis documents |
| etcd | `set`, `scan`, increasing `unique-ids`, `ttl` with `faults_extend` | Partitions and kills | Pass |
| etcd, serializable reads | `eventual` | The same | Pass, with 46 stale reads, 3 of them by over 2 s |

The first `ttl` plan for the reference store left out `clock-jump` and forgot `clock-strobe`. The run found both early and late expiries, and was right: that store's deadlines are by its wall clock.
