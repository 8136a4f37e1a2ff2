# G-32 The Redis adapter ignored garbage that followed a reply

Status: fixed.

An independent test of the clients found it, as [B-507](B-507-shared-connection-drops-damage.md)'s mistake in another adapter. A store followed one reply in 20 with garbage, and the run passed.
The client library's connection discards a reply or an error for which no request is waiting.

Operations now go over the same bare socket as the reference store's, which reports both. The library is still used for the Sentinels and for readiness.

Test: two more cases of `a_malformed_reply_is_unreadable_and_one_that_was_cut_short_is_only_unknown` in `adapters`.

Cost: the texts of Redis's errors in a result are now the server's own.
