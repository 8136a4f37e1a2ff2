# W-55 The port of `--metrics` had no authentication

Status: fixed for the port. The container image still needs `--privileged`.

With `FAULTLINE_METRICS_TOKEN` set, a scrape must present that as its bearer token. Any address but a loopback one is refused without it. It travels in plain text.

Tests: `only_a_request_with_the_whole_token_gets_the_page` in `report`, and `metrics_are_not_served_beyond_loopback_without_a_token` in `e2e::tools`.

The image makes namespaces, mounts FUSE and loads BPF programs. We did not look for a smaller set of capabilities: any that allows those includes `CAP_SYS_ADMIN`.
