//! Whole runs of `faultline run`, and what becomes of them when the tester is attacked.
//!
//! The product has no hooks for these tests. They do what an operator or an accident could: signal its
//! processes, filter its packets and damage its files. Then they demand the verdict that is true.
//!
//! Tests named `as_root` need root. Without it they fail and say so; `make test` leaves them out, and
//! says that.

mod checks;
mod clocks;
mod code_coverage;
mod disk_faults;
mod disks;
mod drains;
mod evidence;
mod excuses;
mod faults;
mod finished;
mod first_starts;
mod gaps;
mod group_scripts;
mod home;
mod hosts;
mod idle_scripts;
mod idle_stores;
mod images;
mod incidents;
mod kept_violations;
mod large_stores;
mod large_values;
mod leftovers;
mod lifecycle;
mod logs;
mod operations;
mod pages;
mod record;
mod refusals;
mod regions;
mod replays;
mod roles;
mod saved_disks;
mod saved_schedules;
mod segments;
mod shaped_loads;
mod simulated;
mod simulated_stores;
mod store_failures;
mod stores;
mod thread_stalls;
mod transactions;
mod verdicts;
mod watches;
mod weak_reads;
