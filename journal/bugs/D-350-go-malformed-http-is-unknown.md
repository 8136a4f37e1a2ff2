# D-350 The Go library called a malformed HTTP reply unknown

Status: fixed.

A fake server answered with NULs, or with one damaged byte in its status line or in a header, which may carry a value. The library took each for an I/O error, so the operation was unknown, which is always legal.
This was left over from [C-2](C-2-undecodable-value.md). An `http.Client` wraps every error in a `*url.Error`, and that is a `net.Error` whatever it wraps.

Judging only the wrapped error would make ordinary runs invalid: `net/http` reports a closed idle connection or HTTP/2's `GOAWAY` with plain errors. It has no type for a parse error either. So the library reads the error's text, and calls a malformed
status line or header unreadable, unless the line could be the prefix of a whole one. A store that dies can leave that, and `net/http` calls it malformed too.

Test: `TestMalformedHTTPIsUnreadableUnlessACutCanLeaveIt` in `libraries/go/serve_test.go`. Its controls are all the prefixes of a reply, and it fails if a new version of Go words these errors otherwise.

[D-441](D-441-go-torn-value-is-unknown.md) added the errors of HTTP/2's framing. A header line that has lost its colon and all that follows is still unknown, since it gives the same error as a cut.
