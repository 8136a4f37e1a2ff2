# K-205 A store that refuses one class of request may be only `invalid`

Status: open.

An independent test of the [obligations](../obligations.md) found it. A store that refused every range read, or every add of 1 to 2 KiB to a set, for longer than its limit got "that could be chance", and no store failure.

A class is not blamed if other keys were served only after many tries, since the store may then answer at random. But those keys may have been waiting on the same class. An `Unserved` event does not name the class of the requests that failed, so the rule can't leave them out.
A fix would log that class. Dropping the rule for classes could blame a store that serves in bursts.

Test: `known_bug_k_205_keys_that_waited_on_a_refused_class_do_not_excuse_it`.
