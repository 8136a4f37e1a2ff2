# Transactions

## The problem

Multi-key transactions were the largest thing that Jepsen checks and Faultline could not. Elle checks 100,000 to 160,000 transactions a
second, offline, holds the whole history, and gives no certificate for a pass. A six-hour run has 864 million operations and must be checked as it runs.

## Small groups, checked whole

A transaction stays within a group of 8 keys, and a group retires after about 150 transactions. The alternative was one incremental graph that emits a
transaction once the watermark passes it. That works only at the levels that respect real time, since otherwise a read may be arbitrarily old, so it would have been a
second checker. It was not built. The price of whole groups is that a violation is reported when its group retires: 0.8 to 1.2 s into PostgreSQL's runs.

## One graph for appends and conditional writes

The first design had a checker for each. They became one on seeing that a transaction which reads a list and then appends to it is a conditional write: under all four
levels it must directly follow the version that it read. So each transaction has at most one external read of a key, and a version's successor comes either from the longest
list or from such a transaction. Snapshot isolation splits each transaction into a begin and a commit, and then every level forbids exactly the cycles.

Elle's files have no final reads, so some appends have no known order. We expected that to make serializability a search. It does not: unread appends come after every read of
their key, so any topological order will do. Under snapshot isolation their writers must also not overlap, and that is a search. The scheduler takes every begin that can commit at once, and
otherwise guesses the transaction that ended first. That left 46 legal groups undecided in a million small ones, and 7 in 100,000 large ones. Up to 32 more attempts
with shuffled guesses left none of either, but they failed on histories with several independent guesses. A wrong guess now starts a full search, and the verifier confirms its witness with a search of its own
([D-500](bugs/D-500-snapshot-isolation-undecided.md)).

## The witness is derived twice

The group's graph has no labels, and only the edges between neighbouring versions. A cycle in it can run through every append to a key. So the few transactions on that cycle are put
through a second, quadratic derivation that has every edge a witness can show, and the shortest cycle of that is reported. The report draws from the same function, so no
structured cycle has to travel with a violation. The alternative, labels on the large graph, would have cost every passing group memory and still needed a pass to merge chains.

A witness is not closed, as the other models' are. Closing it over lists would add the writer of every element, while an `rw` edge needs only a list that lacks a value.

## What a level that ignores real time can hide

A store that drops an acknowledged blind write is serializable: the write is ordered after the final read. We considered calling that a violation, but a store that orders by timestamps may do so legally, and
Faultline must not report a violation that did not happen. So the run is `invalid`, with the count. The final read also writes a key, since a correct store may
answer a read-only transaction from an old snapshot, and would otherwise make good runs invalid.

## Measured

[The benchmarks](earlier-figures.md#logs-and-transactions) have the speed and memory. Checking in memory meets the target of 500,000 transactions a second, and checking from a record does not.
In a profile of the latter, the allocator and destructors take about a quarter of the samples, since each step's list is its own
allocation, and the first touch of each operation misses the cache. A flat encoding of a reply would help. The nightly rate is 40,000, so we left it. The record takes about 96 bytes a transaction, since every read holds its whole list.

`bench/transactions` has run on 20 million transactions, and not on its default of 100 million.

A million cases for each of the four levels and both kinds of write agreed with brute force, and the verifier confirmed each certificate and witness. The only undecided cases were appends under the two snapshot levels:
58 and 98 of a million, all of them illegal. A generated Elle file of 200,000 transactions took 2.6 to 3.2 s at each level in a development build.
