# A-6 `check` ignored a `:key` field, and merged all keys

Status: fixed.

An illegal Jepsen history passed, and a legal one was a lost write. The reader looked up the fields that it knew and passed over the rest.

`:key` is now the key. Any unknown field of an `:invoke` or an `:ok` makes the file malformed, unless `--ignore-field` names it (`history/src/foreign/event.rs`).

Cost: a file with a harmless field that is not on the list of descriptive ones now needs the flag.

Tests: `a_key_field_keeps_keys_apart` and `an_unknown_field_is_refused_until_the_user_ignores_it`, in `e2e/tests/check/shapes.rs`.
