# V-13 Two brief problems of a host excused everything between them

Status: fixed.

A review of the design found it, and an independent test reproduced it. A node's disk was low for 1.5 s at 2 s and again at 41 s, and a missed recovery from 22 to 29 s was withdrawn.
The sandbox's log and the verdict's each kept one interval for a cause on a node.

Both keep a transient problem's occurrences apart if over 5 s lie between them. To stay bounded they keep 32 for each cause and node, and any more prolong the last.
The tests are `a_transient_problem_that_returns_is_reported_apart` in the sandbox, and "Two brief problems of a host excuse nothing half way between them" in the golden `attribution/exposure.txt`.
