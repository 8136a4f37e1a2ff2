# K-202 Fencing was never tested on a retired lock

Status: fixed.

Only the locks in use were sent old tokens. A store that forgot, at a restart, that an idle lock's lease had ended passed.

After the last heal, a lock's final read now writes with the token that the resource holds, once every node has shown the resource. If the lease has ended the store must refuse that. If it has not, the write changes nothing, and so hides no loss.

Cost: one more request for each lock. Test: `as_root_a_retired_lock_must_still_fence_its_last_writer`.
