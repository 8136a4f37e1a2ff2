# S-14 A template of 90 characters exhausted memory

Status: fixed.

A template that doubled a string 40 times aborted `faultline run`, and could exhaust a controller's machine. Only a template's instructions were limited, and the template engine has no hook for its memory.

The program's allocator now counts what a thread allocates while it reads a plan or renders a node's templates. At 256 MiB the process prints a usage error and exits with 2, since an allocation can't return an error.
A controller or a nemesis does the same, and its run ends without a pass.

Rendering in a child process was rejected, because a role can't start a program. Limiting each operator and filter was rejected, because one that was overlooked would undo the rest.

The test is `a_template_that_keeps_doubling_a_string`, in `e2e::runs`. Every allocation in `faultline` now reads one thread-local variable. That cost was not measured.

That limit was for one node at a time, so `{{ 'x' * 50000000 }}` on 40 nodes still took over 3 GiB. All nodes' commands and files now share 512 MiB, in equal parts.
The test is `a_template_that_is_too_large_for_all_the_nodes_together`. For a template's stack and time, see [D-40](D-40-template-stack-and-time.md).
