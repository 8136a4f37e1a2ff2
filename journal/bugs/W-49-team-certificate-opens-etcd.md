# W-49 Only two flags of etcd kept teams out of it

Status: fixed.

A review of the documents' warnings listed it. One authority signs every certificate, and etcd trusts it. Without `--client-cert-allowed-hostname` a team could read and write every key, and nothing showed that the flag was missing.

Only agents and etcd's members now get certificates with the extended key usage for client authentication. etcd's TLS requires it on both ports, whatever the flags. Faultline's own listeners check a client's certificate for the server usage, which all have, so earlier certificates still work.

| Other option | Why not |
| --- | --- |
| Agents probe etcd's peer port | Needless, and it made etcd look up the names in the certificate |
| Agents refuse an etcd that lacks the flag | It broke set-ups that the documents describe |
| A second issuer for teams, which etcd does not trust | It works, but every agent needs a new `ca.pem` before a team can be added or renewed |

Test: `an_etcd_that_lacks_the_flags_for_names_still_serves_only_agents`, in `e2e/tests/fleet/teams.rs`, with a real etcd.

Cost: an earlier build refuses a newly issued certificate of a team or the operator. One that was issued earlier keeps the usage until it expires, so the guide still gives the flags.
