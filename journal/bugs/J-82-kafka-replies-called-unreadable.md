# J-82 Correct Kafka replies counted as unreadable

Status: fixed for Kafka. [The other clients of J-82](open.md) are not.

- **A broker with a `fetch.max.bytes` under 256 KiB** cuts its last batch short, and only a cut at the adapter's own limit was allowed. Any cut from 1 KiB on now is, which is the least that the setting can be.
  A damaged length is told from a cut by the batch's records: if all that it counts have come, the length is wrong. That also finds such damage in a full reply, which was missed. A compressed batch can't be walked, so there the damage shows only if it is still there at the next fetch, which begins with that batch.
- **A response over 8 MiB** exceeded the codec's default limit, although a fetch returns its first batch whole. The limit is now 128 MiB.

Tests: `a_broker_may_have_a_lower_limit_and_a_later_batchs_length_is_still_checked` and `a_response_may_be_as_large_as_a_batch`. Neither was tried against a broker.
