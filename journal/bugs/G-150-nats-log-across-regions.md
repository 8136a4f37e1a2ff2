# G-150 A healthy NATS across regions is `invalid` under `nats-log`

Status: open.

An independent test of the clients found it, with regions 75 or 110 ms apart and the default timeout. The final polls time out. By reading, a poll of one replica creates and deletes consumers until one lands there. A timeout of 5 s passes. No fix has been tried.

[Its test](../../tests/known-bugs/connectors/known_bug_g_150_nats_log_across_regions.py) is expected to fail.
