//! The FUSE disk under a whole run.

use e2e::{Setup, require_root};
use verdict::Verdict;

const POWER_LOSS: &str = "faults = { kinds = ['power-loss'], tune.power-loss.targets = ['all'] }";

#[test]
fn as_root_a_run_whose_disks_daemon_dies_is_invalid() {
    require_root();
    let run = Setup::new(&format!("{POWER_LOSS}\nstore.ready.heal = '5s'")).under_load();
    let daemons: Vec<_> =
        run.processes().into_iter().filter(|process| process.flag("--disk-of").is_some()).collect();
    assert_eq!(daemons.len(), 3);
    daemons.iter().for_each(|daemon| daemon.kill());
    let outcome = run.finish();
    outcome.assert_verdict(Verdict::Invalid);
    outcome.assert_no_violation();
    assert_eq!(outcome.result.store_failures, []);
}

#[test]
fn as_root_power_loss_falls_back_to_ext4_where_there_is_no_fuse() {
    require_root();
    let without_fuse =
        ["unshare", "--mount", "sh", "-c", "mount --bind /dev/null /dev/fuse && exec \"$@\"", "sh"];
    let outcome = Setup::new(POWER_LOSS).under(&without_fuse.map(String::from)).finish();
    outcome.assert_pass();
    let plan = std::fs::read_to_string(outcome.folder().join("plan.toml")).unwrap();
    assert!(plan.contains("persistence = \"ext4\""), "{plan}");
}

/// The store's first start writes its identity and never syncs it. A later start needs that.
#[test]
fn as_root_a_sync_that_the_first_start_lacks_is_tested_by_default() {
    require_root();
    let store = "[ -e begun ] || { echo id > identity; touch begun; sync begun .; }; [ -s identity ] || exit 3; \
        exec faultline-refstore --data=/data/store --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3";
    let step = "{ at = '0s', until = '200ms', fault.power-loss = 'n1' }";
    for (setting, verdict) in [("", Verdict::StoreFailure), ("store.save_first_start = true", Verdict::Pass)]
    {
        let plan = format!(
            "store.command = ['sh', '-c', '{store}']\nstore.ready.heal = '5s'\nworkload.duration = '3s'
            tester.final_reads_timeout = '5s'\nfaults.scripts = [{{ name = 'early', steps = [{step}] }}]\n{setting}"
        );
        Setup::new(&plan).finish().assert_verdict(verdict);
    }
}
