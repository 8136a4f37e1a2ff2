# G-31 A webhook that answers 301 loses its notice, with no warning

Status: open.

An independent test of the clients and outputs found it. After a 301 the webhook gets a GET with no body. That counts as delivered, with no warning.

What it takes: a webhook that redirects.

Where the cause is: crates/cli/src/ci.rs:92. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_31_redirected_webhook_is_lost_silently.py) is expected to fail.
