# X-601 A store that violated thousands of keys exhausted every role, and got no verdict

Status: fixed.

An independent tester found it. A store lost one member of each of 3,262 sets in 20 s. The checker, the controller, the command and `check` each took 5 to 6 GiB, and with 3.4 GiB for each process there was no result. 2,547 registers with a damaged value of 64 KiB took 1.1 GiB.

Up to 10,000 witnesses were kept as JSON values, whatever their size, and every later process parsed them all. The checker also held every witness until the end of the run.

A result now lists 32 MiB of witnesses: the earliest of each kind, and then the earliest others. Every key is still counted. A checker holds 16 MiB of witnesses, and writes the rest to a temporary file. It keeps 64 MiB of one key's damaged replies when it reads that key whole. [The design](../bounded-by-bytes.md) has the options and the figures.

The tests are in `verdict/tests/many_violations.rs` and `analysis/tests/bytes.rs`.

The cost is that a result lists fewer witnesses: 54 of a set's, 486 damaged values of 64 KiB, or a few thousand of a register's. `report --key` shows only a listed key. `check --max-violations 10001` of the run's export lifts the limit on bytes.
