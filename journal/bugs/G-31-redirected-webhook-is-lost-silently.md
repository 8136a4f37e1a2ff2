# G-31 A webhook that answered 301 lost its notice, with no warning

Status: fixed.

An independent test of the clients and outputs found it, and reported: After a 301 the webhook gets a GET with no body. That counts as delivered, with no warning.

Where the cause is: crates/cli/src/ci.rs:92. Line numbers are those of the build that was tested.

Fix: only 307 and 308 are followed, since they keep the body. Any other redirect is a failure, with the usual warning.

Test: `a_redirect_that_drops_the_body_is_no_delivery`. The finder's run failed before the fix, and passes.
