# B-513 A list of `unknown_errors` left requests unanswered

Status: fixed.

An independent test of the clients found it. `isinstance` takes no list, so each timeout raised a `TypeError` in the library's own handler.

Any collection of classes now works. If classifying an error fails for another reason, the answer is `unreadable` and says why.

Test: `test_every_request_is_answered_whatever_its_client_raises`.

Cost: none.
