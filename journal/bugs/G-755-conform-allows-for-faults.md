# G-755 With `faults_extend`, `conform` accepted a `ttl` in the wrong unit

Status: fixed.

An independent test of the fix of [G-635](G-635-conform-asks-for-no-refusal.md) found it. With that setting only a final read can show a late expiry, and the example has none.

`conform` injects no fault, so it now judges its read without that setting.

Test: `a_time_to_live_in_the_wrong_unit`.
