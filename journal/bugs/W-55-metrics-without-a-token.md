# W-55 The port of `--metrics` had no authentication

Status: fixed for the port. The container image still needs `--privileged`.

With `FAULTLINE_METRICS_TOKEN` set, a scrape must present that as its bearer token. The token is not required, since the port is off by default and the documented commands must keep working. It travels in plain text.

Test: `only_a_request_with_the_whole_token_gets_the_page`, in `report`.

The image makes namespaces, mounts FUSE and loads BPF programs. We did not look for a smaller set of capabilities: any that allows those includes `CAP_SYS_ADMIN`.
