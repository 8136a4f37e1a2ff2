# X-207 Slow requests after a heal were dropped, and quick ones counted

Status: fixed.

- **Found by** an independent tester. Followers that refused each write after three times the limit passed once the plan had faults. So did a store of 256 shards with 2% of slow requests, which a review had suspected as R-102.
- **Cause.** A slow probe was dropped until its lane, a node's reads or writes of one shard, had had a success. A follower never has one, and a cold shard seldom.
- **Fix.** [Probes are left out only by when they were due](../latency-sample.md). A recovery lasts until the nemesis logs `Serving`, and none of its probes counts.
- **Tests.** The golden script `latency_sample.txt`.
- **Cost and limits.** Each recovery window gives fewer probes, by the time that the store takes to serve everything once. A plan whose `faults.quiet` gave only just enough needs more.
