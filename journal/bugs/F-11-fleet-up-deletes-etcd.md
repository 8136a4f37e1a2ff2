# F-11 `fleet up` deleted the user's `fleet/etcd` folder

Status: fixed.

`fleet up` starts etcd afresh, and took `certs/authority` as proof that the folder was its own. `fleet certs` makes the same path. So an operator who kept a real
fleet's files in `fleet/` lost `fleet/etcd`, and had the agents' and the operator's credentials replaced.

`fleet up` now claims its folder as the other commands do (`cli/src/claim.rs`), and uses a folder again only if its marker says that `fleet up` made it. A folder from an
earlier version has no marker, and is refused.

Test: `fleet_up_leaves_a_folder_that_only_has_certificates` in `e2e/tests/tools/folders.rs`.

The marker alone was not enough. `rm -r fleet/*` leaves it, so a real fleet's `etcd` that was put there afterwards was still deleted. That folder now has a marker of its own.
And `fleet up` wrote through the links in a folder from someone else that had a marker. A fleet's marker now holds its own inode number and creation time, so a copied folder is refused.
The test is `fleet_up_uses_its_own_folder_again_but_no_copy_of_it_and_no_other_etcd`.
