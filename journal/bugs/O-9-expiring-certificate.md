# O-9 An expiring certificate was neither refused nor reported

Status: fixed.

A run that would outlast its team's certificate was accepted, ended `incomplete` and was not archived. After the agents' certificate had expired nobody could connect, but their metrics said joined and healthy,
because an open connection to etcd outlives a certificate. Credentials were checked only against the present, when they were loaded.

A run is now refused, with exit code 2, unless its team's certificate lasts for its load and two hours more. That is checked again when the run leaves the queue. An agent fails the new check `certificate` once its own
has expired, or 12 hours before that if it is free, and serves the metric `faultline_agent_certificate_expiry_seconds`.

Cost: a fleet whose certificates are not renewed stops taking runs 12 hours before they expire. Longer runs, and etcd's own certificate, are [J-36](J-36-run-outlasts-a-certificate.md).

Tests: `a_run_that_would_outlast_its_teams_certificate_is_refused` and `an_agent_whose_certificate_is_about_to_expire_is_sick` in `e2e/tests/fleet/certificates.rs`.
