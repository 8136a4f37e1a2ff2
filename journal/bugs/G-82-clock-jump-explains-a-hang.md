# G-82 A clock jump at a node explains a client that hangs at that node's damaged reply

Status: open.

An independent test of the fixes of the clients found it. A client hangs for good at a damaged value from n1 while n1's clock is wrong for 8 s, and the run passes.

What it takes: A clock jump at the same node.

Where the cause is: check/verdict/src/rules/clients.rs:124 takes any kind of fault. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/client-fixes/known_bug_g_82_clock_jump_explains_a_hang.py) is expected to fail.
