# N-106 `postgres` recorded `ok` for a commit that was not replicated

Status: fixed.

If a commit's wait for its synchronous standby is cancelled, PostgreSQL succeeds with a warning. A failover may lose that write, and the store would have been blamed.

The connection's task now keeps the last warning, and a commit with one is `unknown`. It goes by the severity and not the text, which is translated.

Test: `a_postgres_commit_with_a_warning_is_unknown`.
