# G-603 A store whose range reads lacked acknowledged writes passed

Status: fixed.

An independent test of the group models found it. A store that lost the range index of its retired groups at a restart passed at `strict-serializable`. At `read-committed`, so did one whose every range was empty.

Final reads read single keys only, and the count of missing writes looked at nothing else.

With `ranges`, each final read after the last heal now has a range over the same keys. At a level with snapshots, a range that differs from those reads is a violation. At `read-committed` the read is repeated while the range lags, and what it then lacks counts as missing, which makes the run `invalid`.
Such a reply is twice as large. A driver whose every range read failed leaves the range out, or an adapter without ranges would be called a store failure.

Test: `as_root_a_retired_group_of_transactions_is_read_by_range_too`.
