# D-441 The Go library called a torn value, and a malformed frame of HTTP/2, unknown

Status: fixed.

A review of the documented limits found it: [D-250](D-250-torn-value-taken-for-a-cut.md) and [D-350](D-350-go-malformed-http-is-unknown.md) had each left a way for a damaged reply to pass.
A decoder returns `io.EOF` or `io.ErrUnexpectedEOF` for a torn value, just as a socket does for a connection that ended. And an `http.Client` wraps HTTP/2's errors in a `net.Error`.

The library can't see a client's connections, so those two errors are no longer evidence of a cut. They are unreadable, like any error that nothing explains. So is a connection error that Go's HTTP/2 client found for itself.

Tests: `TestADecoderThatMeetsTheEndOfATornValueIsUnreadable` and `TestAMalformedFrameOfHTTP2IsUnreadable` in `libraries/go/serve_test.go`. The second's controls are all the prefixes of a frame.

Cost: a Go client that returns a connection's `io.EOF` as it is now makes a run with kills invalid. The error says to wrap it in `Unknown`, as the example does.
