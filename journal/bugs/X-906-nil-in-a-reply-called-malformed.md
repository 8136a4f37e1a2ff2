# X-906 A store's `nil` inside a reply made a Jepsen file malformed

Status: fixed.

An independent tester found it, from reports on Dgraph. Members of a reply were parsed as values to write, which can't be `nil`.

Fix: `nil` as a member of a set, a list or a drain, or as a polled message, is a value that nobody wrote. A bank's `nil` account is one that no transfer names, and its `nil` read is an empty bank. Where no total shows those, the file is `unknown`, and so it is with an id of `nil`.

Tests: `nil_inside_a_reply_is_a_value_that_nobody_wrote` and `a_bank_may_answer_with_nil_for_an_account_or_for_all`.
