# X-407 The etcd adapter found a member only by its address

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** With peer URLs such as `http://n1:2380`, the probe of `remove-member` passed although nothing was removed. A voting member was wiped, and the run was `invalid`.
- **Cause.** A member was sought by the node's IP address, and not finding one was taken for its absence.
- **Fix.** Hosts are resolved as names or addresses. A node is absent only if every member's host is known. A new member's URL has the form of its peer's.
- **Tests.** `a_member_is_found_by_name_or_address_and_is_absent_only_if_all_others_are_known`.
- **Cost and limits.** None.
