# G-27 The Python library's `prepare` has one operation's time for all nodes, so 15 slow ones are never ready

Status: open.

An independent test of the clients and outputs found it. 15 healthy nodes whose `ready` takes 0.8 s each are never ready. The library asks them in turn, and the program is killed at 11 s.

What it takes: plain use.

Where the cause is: libraries/python/faultline_adapter.py:322, A/program/process.rs:295. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_27_prepare_gets_the_timeout_of_one_operation.py) is expected to fail.
