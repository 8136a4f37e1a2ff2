# Blind writes, read committed, and the shapes of transactions

**The problem.** `check` refused Elle's `rw-register` files, and every level below snapshot isolation. The load also missed PostgreSQL's long fork on a standby, and a torn batch in NATS, both of which a load of the right shape had shown.

## Blind writes

| Option | Why not, or why |
| --- | --- |
| Infer what order can be inferred, as Elle does | Finding no cycle is no certificate |
| A polygraph with every pair of writers, and a solver | Quadratic in a key's writes before the search begins |
| Sort, find a broken read, add an edge, and sort again | Each conflict costs the whole history |
| Place transactions on demand, and swap one pair of writers on each cycle of waits (chosen) | What is placed is always legal, a conflict undoes only a few places, and backjumping yields the witness |

Only the last was built. It agrees with brute force at all six levels. Of elle-cli's 24 `rw-register` JSON files, 21 get Elle's verdict. Elle calls two others unknown, an empty one and one with a single read. It passes the last, which reads a 5 that nobody wrote.

## Read committed

It is the same graph without `rw`. One point is open in Adya's definition: whether a read after the transaction's own append shows the list that the append was committed onto. Elle assumes so, and at first so did we, which blamed a store that
buffers appends until the commit ([D-821](bugs/D-821-buffered-appends-blamed.md)). Now such a read shows only that its prefix was committed. Conditional writes are refused at this level, since stores differ on what a condition then sees.

**A mistake.** Letting a range read leave keys out also dropped the verifier's check that each returned key is in the range. The checker still had it, so no comparison with brute force could notice. A test that offers the verifier
random certificates of illegal groups did, before the change landed.

## Shapes

A long fork needs two writes of different keys that overlap, and reads of both keys at two replicas. A torn batch needs a read of the same keys that a write has. With 1 to 4 random steps on 8 keys both are rare, so
half of the groups now get one of those two shapes. Sending their reads to a chosen node was dropped: such a call waits for its node, so one hung replica would soon hold every worker. The usual routing
already sends 70% of reads to a node at random.

**Not shown to help.** PostgreSQL 15 with a synchronous standby still passed twice with the new shapes, on two shared cores: 37,000 operations, and 22,000 on two groups. The script that saw one long fork made 97,000. NATS was not tried again.

On one PostgreSQL server, one run each of 6 s: read committed passed at that level, and blind writes at repeatable read passed as snapshot isolation and showed write skew as serializable.
