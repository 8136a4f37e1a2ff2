# X-803 A host's problem was a reason by itself, and hid the real one

Status: fixed. It is also X-818 and R-115.

- **Found by** a review, and by independent testers on a busy host and at full size. A violation beside a gap ended "and invalid", and an invalid night began with ten lines about hosts.
- **Cause.** Every problem of a host was put in front of the `invalid` reasons, also when a gap was the only other reason.
- **Fix.** The problems follow the reasons. Beside a gap alone, a lasting one follows the gap's reason and does not make the run invalid, and a transient one is a note. Starvation is always one note.
- **Tests.** The golden `attribution/silence.txt` and `incidents/harm.txt`, and `a_violation_before_a_gap_is_still_shown`.
