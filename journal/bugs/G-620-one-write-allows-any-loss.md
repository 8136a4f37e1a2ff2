# G-620 With `writes_per_key = 1`, any loss meets `max_loss`

Status: fixed.

An independent test of the group models found it, beside G-615. The loss of all 12 s of writes met `max_loss = "3s"`. A replica that was stale by 6 s met `max_staleness = "2s"`, and values that expired after 1.2 s met `ttl = "2s"`. Each was seen in one run.

A loss is measured between a key's own writes, and such a key has only one. It also retires at that write, and is not read again during the load.

A cold key is now read for 1.25 times `max_staleness`, or `ttl` plus `max_lateness`, after its last write. Neither bound needs a second write.

`max_loss` does. A run in which a key lost its last writes is `invalid` unless some key's writes span more than `max_loss`. A store that lost nothing still passes with `writes_per_key = 1`.
Owing such a key in every run would have made that plan fail for every store.

No violation is reported. The promise is about one key's writes, and losses on different keys may be separate failovers of separate shards. Measuring from a write to the last read that showed it would blame a correct store, whose deposed primary may refuse writes and still serve reads.

Tests: `as_root_a_loss_of_keys_that_are_written_once_does_not_meet_max_loss` and `a_key_that_is_written_once_is_read_beyond_max_staleness`.
