# G-28 The documented `prepare` of the Python library fails under a group model

Status: open.

An independent test of the clients and outputs found it. The documented `prepare(model, keys, redelivery_ms)` raises a `TypeError` under a group model, for all of `ready.start`.

What it takes: plain use.

Where the cause is: libraries/python/faultline_adapter.py:327 also passes `settings`. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_28_documented_prepare_fails_for_group_models.py) is expected to fail.
