# W-52 A stolen certificate could not be revoked

Status: fixed for teams and the operator. Agents still share one identity.

The only remedy was a new authority, and so new credentials for everybody at once. `faultline fleet certs --revoke CERT` now adds a certificate to `agent/revoked.pem`. An agent reads that file every 5 s, and then refuses the key,
on open connections too (`rpc/src/revocation.rs`). Teams and the operator reach etcd only through agents, so that shuts the thief out of the fleet.

| Other option | Why not |
| --- | --- |
| A list in etcd | A restore from a backup would revive the certificate |
| A standard CRL | It must be signed again before it expires, and only etcd would gain |

Test: `a_revoked_certificate_is_refused_even_on_an_open_connection_and_its_successor_is_not`, in `e2e::fleet`.

Not covered: runs that were started with the revoked certificate end, since their roles hold it. etcd does not read the list, so an agent's certificate still needs a new authority, and the command says so.
An identity for each machine would gain little while every agent may write every key of etcd.
