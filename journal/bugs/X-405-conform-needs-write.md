# X-405 `conform` sent `write` although the mix had none

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A client with only `read` and `cas`, whose runs pass, got exit code 2.
- **Cause.** Most checks write a register.
- **Fix.** With no `write` in the mix, a write is a `cas` of what the register holds (`conformance/writes_by_cas.rs`). The read before it bypasses the relay, so each check still holds or loses the request that changes the store.
- **Tests.** `a_mix_with_no_write_needs_none`.
- **Cost and limits.** Such a client's messages still say "write" for some of those requests.
