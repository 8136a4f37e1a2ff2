# X-501 Revoking a certificate left the key in use working

Status: fixed.

An independent tester found it. An operator handed out credentials, ran `fleet certs` again to add a team, and later revoked `certs/operator/cert.pem`. The command exited with 0, and the certificate that had been handed out still drained a machine.

Each call of `fleet certs` gave every holder a new key, and a revocation named one key. So the file in the folder was a key that nobody had, and no copy of the one in use was left to name. The roles of a run did not know of revocations at all.

A revocation now names a holder. Each certificate states its holder's *generation* in a second DNS name, and one with none is of the first. `--revoke` raises the generation, in `authority/revoked.pem` and in the agents' list, and a listener refuses every earlier one and closes its links.
A role can't read that list. It refuses those certificates of its team that are of an earlier generation than its own, and a role whose own is revoked ends with its lease.
`fleet certs` and `fleet up` renew a certificate with the same key, unless that is revoked. `--revoke` fails for a certificate of another authority, and in a folder that has none.

| Other option | Why not |
| --- | --- |
| List every certificate that is issued | The folders of earlier builds have no such list, and their lost keys are the ones that matter |
| Refuse what was issued before a time | A certificate's start is a day early and comes from a clock that may be wrong. The time only seeds the next generation, so that a folder restored from a backup does not reuse one |
| Give roles the agents' list | They see only their run's folder, and would each need a channel for its changes |

Tests: `only_a_revocation_replaces_a_key` and `a_certificate_is_revoked_only_in_the_folder_of_its_authority` in `cli`; `a_revocation_ends_every_earlier_key_of_its_holder_and_their_open_links` and `a_role_refuses_the_revoked_keys_of_its_own_team_without_a_list` in `rpc`.

Cost: `revoked.pem` has lines of text between its certificates. An agent of an earlier build skips them, and refuses only the named key until it is upgraded. A holder that an earlier build revoked must be revoked again.
