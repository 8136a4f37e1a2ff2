# G-190 A node's stall was not counted if a refusal came before it

Status: fixed.

An independent test of the verdict's fixes found it. A node held every request for 8 s of 20 after its restart, and met "95% within 200 ms". A driver began a stall only after a prompt success.

Any slow call begins one. If the call before it had failed, the stall may be the end of a recovery, so it counts only beyond the limit on recovery.

The tests are `a_stall_is_logged_although_refusals_came_before_it`, and "A node's stall after its refusals is the end of its recovery" and the case after it in the golden `availability/objectives.txt`.
