# J-36 A run could outlast its agents' certificate, or etcd's

Status: fixed.

A review of the journal listed it. Such a run ends `incomplete` and is not archived. An agent [took no run in its certificate's last 12 hours](O-9-expiring-certificate.md), whatever the run's length, and nothing looked at etcd's.

An agent now also reads the certificate of each member of etcd, every 15 minutes, and publishes how many hours the earliest has left. A run gets only machines with as many hours as its load, and two more.

Test: `a_run_gets_no_machine_if_it_would_outlast_etcds_certificate`. It reads a new field, so it could not be run on the code before the fix.

Cost: a handshake of each agent with each member every 15 minutes, and one write of its health each hour. A fleet stops taking runs 12 hours before etcd's certificate expires.
