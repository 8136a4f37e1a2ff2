# D-40 A plan's template can overflow the stack, or take hours in one instruction

Status: open.

A template that nests a list 100,000 deep, or prints a namespace that contains itself, aborts the process that renders it. `{{ ([1] * 100000000000) | sum }}` keeps it busy, as does
comparing two lists that were each doubled 60 times. The plan should be refused with exit code 2.

The template engine counts instructions, and [S-14](S-14-template-memory.md) limits the heap. But the engine prints, compares and frees a value by recursion, within one instruction, and has no hook there.
Only the plan's own command or roles render templates, never an agent, so no other team's run is harmed and nothing passes.

No fix has been tried. One needs the rendering to be in a process that can be killed, which a role can't start.

The test is `known_bug_d_40_a_template_that_nests_a_list_too_deeply`, in `e2e::runs`.
