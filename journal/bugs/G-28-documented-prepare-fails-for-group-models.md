# G-28 The documented `prepare` of the Python library failed under a group model

Status: fixed.

- **Found by** an independent test of the clients.
- **Cause.** The library also passed `settings`, and took the `TypeError` for a store that was not ready.
- **Fix.** It passes `settings` only to a `prepare` that takes them.
- **Test.** `test_prepare_gets_a_group_models_settings_only_if_it_takes_them`, which failed before the fix.
- **Cost.** None.
