# Y-603 A longer load diluted a missed latency objective

Status: fixed.

- **Found by** an independent tester of [the latency sample](../latency-sample.md), which caused it.
- **How it showed.** On a busy host, a store was slow in 45% of the probes of its 20 s load, after a scripted restart. The load went on to 83 s with no second restart, and passed.
- **Cause.** The sample that includes starved time was tried again after each extension, until it passed.
- **Fix.** That sample counts only if it also meets the limit over the planned duration. Otherwise only calm time counts.
- **Test.** The golden case "A longer load on a starved machine does not dilute the slow probes of the planned one".
