# X-406, Y-203 A session kept a client that owed a reply

Status: fixed.

- **Found by** two independent testers.
- **How it showed.** Under an ordinary pause, a client said `Failed` at a read's timeout, as the rules allow. Each later call of its session got the reply to the one before, and the reference store got `corrupt-value`. All three libraries did this.
- **Cause.** Sessions of `lock`, `log`, `watch` and `weak-reads` kept their client after any error. The pool already told a refusal from a lost request, and sessions did not ask.
- **Fix.** A session keeps its client only after a refusal: a `Failed` within half of the timeout that no I/O error caused. Otherwise the session ends. It does not get a new client, since a session's guarantees, watch or consumer would silently be lost. Faultline also drops any session whose failure took half of the timeout, which protects programs that use no library or an old one.
- **Tests.** `a_session_whose_failure_may_be_a_timeout_is_not_used_again` in `adapters/tests/program.rs`, and one in each library. The old Go test expected a client to be kept after `Failed(io.EOF)`, which is the bug, and was replaced. One Python test used a session after an unknown outcome, and now uses a session for each case.
- **Cost and limits.** A slow refusal ends a session too. A client with a much shorter timeout of its own, whose `Failed` has no cause, can't be told from one that was refused. [G-643](G-643-libraries-lose-their-readers.md) is as it was: a prompt refusal still keeps a reader, and the other group models still get a new client after one.
