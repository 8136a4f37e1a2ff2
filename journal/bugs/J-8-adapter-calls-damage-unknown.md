# J-8 Nothing stopped an adapter from calling a damaged reply `unknown`

Status: fixed.

- **Found by** a review of the known limits. Two example clients had once done it.
- **How it showed.** A client that raised a plain `RuntimeError` at a byte that it could not decode conformed, and so did one with `unknown_errors = [Exception]`.
- **Cause.** A run sees only what the adapter tells it, and `conform` damaged no reply.
- **Fix.** `conform` replaces one byte of a value on its way to the client, also in hexadecimal or base64. An answer of `unknown` or `failed` breaks the rule "a damaged reply is not hidden".
- **What no tester can know.** A run can't see a reply that its adapter keeps from it. That includes the values of a failed call that are left out of `received`, and `conform` can't make a store fail a call halfway.
- **Test.** `a_damaged_reply_reported_as_unknown`, which failed before the fix.
- **Cost.** None in a run. The rule is left out for encrypted or compressed replies.
