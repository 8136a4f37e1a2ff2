# N-102 Some logins in `config.json` were ignored, and a pull was never retried

Status: fixed.

Only `auths[HOST].auth` was read. A key may also be a URL of the host, and an entry may have an `identitytoken`, which is traded for a token by a POST. Both now work (`image/src/source/login.rs`).

One 429, 503 or broken download also ended the run as bad usage. Each manifest and blob is now tried six times (`image/src/retry.rs`). A host that can't be reached is not retried, since that is usually a misspelling. A blob begins again from its first byte.

Tests: those of `login.rs` and `retry.rs`, and `a_download_outlasts_a_busy_registry_and_broken_connections`.
