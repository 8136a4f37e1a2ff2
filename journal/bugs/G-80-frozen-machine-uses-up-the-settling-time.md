# G-80 A frozen machine used up its node's time to converge

Status: fixed.

A test of the fix of B-313 found it. A correct replica's machine froze for 8 s just after the load, and the store got `divergence`. Before that fix, the failed reads had begun the settling time again. After it only a restart did.

The controller now counts each request for the nodes' exits that fails, or takes over 1 s, as it does a restart (`controller/src/final_reads.rs`).

Only the finder's script has shown the fix. It has no test in the suite yet.
