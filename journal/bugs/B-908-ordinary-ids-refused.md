# B-908 In Jepsen's files, an id that is a float, a map or at least 2^63 is refused

Status: open.

An independent test of public reports and files found it. An id of 2^63 or more is refused, with advice to "use a 64-bit integer". Floats and maps are refused too. Maelstrom allows ids of any type.

What it takes: Q162.

Where the cause is: Small ids: pass and violation. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/public/known_bug_b_908_ordinary_ids_refused.py) is expected to fail.
