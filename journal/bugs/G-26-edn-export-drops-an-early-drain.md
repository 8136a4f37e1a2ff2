# G-26 The EDN export drops a drain during the load, and with it a confirmed loss

Status: open.

An independent test of the clients and outputs found it. A loss that a drain during the load proved is gone from the EDN export. `check` of it passes every key, and gives `invalid`.

What it takes: `--fail-fast` with an at-least-once queue.

Where the cause is: crates/report/src/export/mod.rs:106 omits `drained_at`. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_26_edn_export_drops_an_early_drain.py) is expected to fail.
