# G-6 `keep_payloads` recorded nothing for a group model

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** The record of a `weak-reads` run had the bytes of 0 of its 273 values. A register's had 715 of 715.
- **Cause.** A session recorded every outcome with an empty payload.
- **Fix.** It records the values that the call sent and then those of its reply, prompt or late, one on each line. As for other models, an operation keeps at most 1 MiB. The record's format is unchanged.
- **Test.** `as_root_a_group_models_payloads_are_kept` in `e2e/tests/cheats/models.rs`.
- **Cost.** None without `keep_payloads`.
