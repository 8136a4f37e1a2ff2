# After a missed recovery

## The problem

Seven of 13 runs in a hunt of NATS ended in a long wait for a recovery that never came. Once the store had missed its limit, the run waited for it again until the end of the load, for another whole limit at the last heal,
and for `final_reads_timeout` at each silent node.

## The choice

Ending at once would lose two things. A store that is only slow may still show a violation, and the nodes that serve may show a lost write. So the store gets one grace period from its first miss, which all the later waits share,
and the final reads are then made with a short timeout. The grace grows with the load, since a night is worth a longer wait than a run of a minute. A miss that the plan lists as known gets a whole limit,
since only a run that completes can say that it has no new failure.

The search for a lost message keeps its whole time. It is the one wait whose end accuses the store.

## Measurements

One node of the reference store never returns from a kill at the start of a 60 s load. The limits are the defaults, so the miss is established after 37 to 42 s. One run each, development builds on a busy machine.

| Command | Before | After |
| --- | ---: | ---: |
| `run` | 149 s | 78 s |
| `run --fail-fast` | 150 s | 77 s |
| `hunt`, registers | 114 s | 77 s |
| `hunt`, an at-least-once queue | 125 s | 84 s |
