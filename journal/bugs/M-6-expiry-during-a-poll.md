# M-6 A message that expired while a poll was reading was called a lost write

Status: fixed.

NATS with `retention = "2s"` and no fault got `lost-write`. A poll made several requests, and returned offsets 212 to 215 and then 218, since 216 and 217 had expired meanwhile. Rule 7 excused only offsets below a poll's first message.

The checker, the verifier and the brute force now excuse any covered offset whose send is older than `retention`, which is all that the setting promises. The cost is that a gap among expired messages is not seen.

With `"0s"`, for retention by size, that would excuse every gap and leave rule 7 nothing to find. So there the old rule stays, and the adapter must end a poll where messages were removed during it.

The test is `a_message_may_expire_during_a_poll`, in which a gap among younger messages is still a violation.
