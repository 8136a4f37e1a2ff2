# G-151 Some copies of an adapter program got calls and no `hello`

Status: fixed.

- **Found by** an independent test of the clients.
- **How it showed.** A program refused calls until it had been greeted, and a healthy Redis got a store failure.
- **Cause.** Only `prepare` said `hello`, and some copies are never prepared.
- **Fix.** Each process is greeted once, and gets nothing else until it has answered.
- **Test.** `a_copy_that_is_never_prepared_gets_hello_first_too`, which failed before the fix.
- **Cost.** One more exchange at a program's start.
