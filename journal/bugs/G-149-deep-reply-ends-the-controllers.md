# G-149 An own model's reply that is nested 126 deep ends both controllers

Status: open.

An independent test of the clients found it. The driver accepts the reply, and the witness that holds it is too deep for the JSON parser. The verdict stays `violation`, but `faultline-verify` can't read the result. No fix has been tried.

[Its test](../../tests/known-bugs/connectors/known_bug_g_149_deep_reply_ends_the_controllers.py) is expected to fail.
