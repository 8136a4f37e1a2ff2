# F-11 `fleet up` deleted the user's `fleet/etcd` folder

Status: fixed.

`fleet up` starts etcd afresh, and took `certs/authority` as proof that the folder was its own. `fleet certs` makes the same path. So an operator who kept a real
fleet's files in `fleet/` lost `fleet/etcd`, and had the agents' and the operator's credentials replaced.

`fleet up` now claims its folder as the other commands do (`cli/src/claim.rs`), and uses a folder again only if its marker says that `fleet up` made it. A folder from an
earlier version has no marker, and is refused.

Test: `fleet_up_leaves_a_folder_that_only_has_certificates` in `e2e/tests/tools/folders.rs`.
