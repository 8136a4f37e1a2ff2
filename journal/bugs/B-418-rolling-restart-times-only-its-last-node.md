# B-418 A rolling restart timed the recovery of only its last node

Status: fixed.

An independent test of the operator's features found it. A store was down for 3 s after its first node's restart, and passed a limit of 1 s. The windows between the steps of an action were skipped.

They are timed as any other. So that the record can show a write, an action's next step waits until the store serves, or for the limit, if the plan has one.
The test is "Each node of a rolling restart is held to the limit", in the golden `availability/objectives.txt`.
