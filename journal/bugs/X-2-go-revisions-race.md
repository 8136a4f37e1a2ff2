# X-2 The Go library sent one request's revisions in another's answer

Status: fixed.

A client returned pointers to its own fields from `Revisions`. The library gave the client back to the pool, and read the pointers only when it wrote the answer. By then the client could have served another request,
and a correct store got a `revision-conflict`. A value from `Read`, a reused `Message`, a list of leaders and a group model's reply had the same race.

The library now encodes or copies all of those while it still holds the client. The test is `TestAnAnswerDoesNotChangeWithItsClientsNextRequest`.
