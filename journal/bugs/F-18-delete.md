# F-18 `fleet delete` reported success while a copy remained

Status: fixed.

With one keeper restarting, the command said that the run had been deleted. The run could be fetched afterwards, and its files on that machine were never removed.

The command asked only live machines, and then removed the run's entry. It now first replaces the entry with a marker under `deleted/`. No fetch, restore or late commit gets past the marker, and a machine
that finds it deletes its files by itself. If a keeper or a machine of the run does not confirm, the command names it and exits with 70.

Cost: each deleted run leaves one small key in etcd.

Test: `a_deletion_names_an_absent_keeper_which_finishes_it_on_its_return` in `agent/src/archive/simulation/cases.rs`.
