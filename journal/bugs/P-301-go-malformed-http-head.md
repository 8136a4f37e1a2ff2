# P-301 The Go library called some malformed HTTP heads unknown

Status: fixed.

- **Found by** reading `net/http`, and reproduced with a server that sends each head.
- **How it showed.** A reply with two different lengths, two transfer encodings or a forbidden trailer was an ordinary unknown outcome, so the run could pass.
- **Cause.** `http.Client` makes a `net.Error` of every error, so the library matches their texts, and its list lacked these.
- **Fix.** They are listed, with an empty length, a head that is too long and too many 1xx replies.
- **Test.** `TestMalformedHTTPIsUnreadableUnlessACutCanLeaveIt`.
