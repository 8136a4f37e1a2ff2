# D-40 A plan's template could overflow the stack, or take hours in one instruction

Status: fixed.

A template that nested a list 100,000 deep, or printed a namespace that contains itself, aborted the process that rendered it. `{{ ([1] * 100000000000) | sum }}` kept it busy, as did
comparing two lists that were each doubled 60 times. The plan should have been refused with exit code 2.

The template engine counts instructions, and [S-14](S-14-template-memory.md) limits the heap. But the engine compiles, prints, compares and frees by recursion, within one instruction, and has no hook there.

While a thread reads a plan or renders a template, it now has a timer on its own CPU time and a handler for a stack overflow (`sandbox/src/watchdog.rs`). Either prints a usage error and exits with 2, as the limit on the heap does.
One template has 5 s for one node, and a whole plan 120 s. It is CPU time, so a process that is frozen or starved is not refused.

Rendering in a child process was rejected, because a role can't start a program. Removing operations was rejected, because the compiler recurses on `a+a+a…` too, and one that was overlooked would undo the rest.

A role's thread may have a smaller stack than the command's. A template that fits only the larger one ends that role with the same message, and the run has no pass.

The tests are in `e2e/tests/runs/refusals.rs`: `a_template_that_nests_a_list_too_deeply`, `a_template_that_recurses_for_ever_or_is_one_long_expression` and `a_template_that_takes_hours_in_one_instruction`.
Cost: three system calls for each rendering.
