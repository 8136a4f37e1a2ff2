# D-440 The Go library answered `failed` for an `Unknown` that wrapped a `Failed`, and a correct store was blamed

Status: fixed.

A tester of the clients found it. A write to one Redis was `SET` and then `WAIT`. The client marked a refused connection `Failed`, and rightly wrapped that in `Unknown` if the second step met it.
The record said `failed`, the write was read, and the verdict was a violation. The library looked for `Failed` anywhere in the error's tree, and before any other mark.

The outermost mark now decides, and joined errors are certain only if each of them is. The test is `TestOneStepsCertainFailureDoesNotMakeTheRequestsCertain` in `libraries/go/serve_test.go`.
