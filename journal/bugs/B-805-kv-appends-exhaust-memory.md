# B-805 Reading Porcupine's appends ignores `--memory`: a file of 2.8 MB takes 3.5 GB

Status: open.

An independent test of the guards found it. A Porcupine key-value file of 2.8 MB took over 3.5 GB before it was killed. It ignores `--memory` and `--key-memory`. Each append copies the whole string twice.

What it takes: 20,000 appends to one key, and a get.

Where the cause is: `crates/core/history/src/foreign/decoders/strings/mod.rs:92-93`. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/limits/known_bug_b_805_kv_appends_exhaust_memory.py) is expected to fail.
