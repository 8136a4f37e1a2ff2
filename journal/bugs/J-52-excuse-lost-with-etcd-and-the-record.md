# J-52 A kept violation loses its excuse if etcd and the record are both lost

Status: fixed.

A review of the journal found it. A violation was copied out of etcd after 5 s even if no controller could ask about its hosts. If etcd and the record were then lost, the result listed a violation that a host's trouble may explain.

- **Earlier tries.** [Two failed](D-611-excuse-lost-with-etcd.md), since they compared times that the copy did not yet have. A third dropped the violations of older folders.
- **Fix.** The leader reads the confirmed violations, then looks at every node and host, and commits the kinds for which it found no excuse (`Facts::unexcused`). The copies carry that mark.
  If a run dies and its events may be incomplete, a kept violation needs the mark. Without it the key is `unknown`, and a reason says why. Runs before record version 6 keep all of theirs.
- **Why kinds, and not a time.** The loss of a message has no time, and neither has a witness that was too large to keep. One mark for all would let a known violation vouch for a new one.
- **Test.** `a_kept_violation_needs_a_look_at_its_nodes_and_their_hosts`.
- **Cost.** A real violation is only a doubt if the run dies before any look has succeeded. Nobody can then tell it from a host's doing.
