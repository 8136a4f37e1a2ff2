# M-800 The manual said that every fault of an incident is repeated

Status: fixed.

The audit's scenario `nemesis`, with seed 1010, broke D106. The run's only client cut lasted from 27.26 s to 27.69 s, and the incident "nemesis-3 stopped answering" was dated from 27.39 s, its last answer to a poll.
That nemesis had in fact probed and healed the cut, and was frozen 0.3 s later. The true log has requests throughout the cut, so the pass was earned.

The verdict (`covers_fault`) discounts a fault only if it lies wholly in an incident, and allows 7 s for detection if requests were sent. The manual had neither exception, and the audit followed the manual.

The manual now has the rule. The audit's check is stricter than the verdict in one respect: a fault that overlaps an incident counts only if the true log has a request during it, outside the incident or in its first 7 s.
