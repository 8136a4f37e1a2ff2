//! A run whose nodes' clocks are faster than the true ones neither passes nor blames the store.

use std::fs;

use e2e::{Outcome, Setup};
use verdict::Verdict;

#[track_caller]
fn leads_of(outcome: &Outcome) -> Vec<&str> {
    outcome.assert_because(Verdict::Invalid, &["times as fast"]);
    assert_eq!((&outcome.result.failures[..], &outcome.result.store_failures[..]), (&[][..], &[][..]));
    outcome.result.leads.iter().map(|lead| lead.failure.signature.as_str()).collect()
}

/// Each value must last for 4.5 of its store's seconds, and be gone within three true ones.
#[test]
fn a_correct_store_expires_its_values_by_the_faster_clock_and_still_does_not_pass() {
    let model = "workload.model = { name = 'ttl', ttl = '5s', max_lateness = '2s', faults_extend = true }";
    let outcome = Setup::new(&format!("store.speed = 5\nworkload.duration = '3s'\n{model}")).finish();
    assert_eq!(leads_of(&outcome), [""; 0]);
    let keys = outcome.result.run_verdict.keys();
    assert!(keys.passed > 0 && keys.passed == keys.total, "{keys:?}");
}

#[test]
fn a_lost_write_is_a_lead_at_speed_and_a_violation_when_its_schedule_runs_at_true_speed() {
    let script =
        "{ name = 'it', start = '2s', steps = [{ at = '0s', until = '400ms', fault.kill = 'all' }] }";
    let plan = format!(
        r#"store.command = ["sh", "-c", """rm -rf /data/*
            exec faultline-refstore --node={{{{ node.number }}}} --peers={{{{ nodes | each('{{address}}') | join(',') }}}} --data=/data"""]
        workload = {{ duration = '3s', keys = 500 }}
        faults.scripts = [{script}]"#
    );
    let fast = Setup::new(&plan).flags(&["--speed", "4", "--allow-known"]).finish();
    assert!(leads_of(&fast).iter().any(|lead| lead.starts_with("register/")), "{:?}", fast.result.leads);
    assert!(!fast.result.leads[0].violation.as_ref().unwrap().witness.is_empty());

    let schedule = fs::read_to_string(fast.folder().join("schedule.toml")).unwrap();
    Setup::exactly(&schedule).flags(&["--speed", "1"]).finish().assert_verdict(Verdict::Violation);
}

#[test]
fn as_root_a_crash_at_speed_is_only_a_lead() {
    let plan = r#"store.command = ["sh", "-c", """if [ -e /data/ran ] && mkdir /data/crashed; then exit 3; fi; touch /data/ran
            exec faultline-refstore --node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }} --data=/data/db"""]
        store.speed = 2
        workload.duration = '2s'
        faults.scripts = [{ name = 'it', steps = [{ at = '0s', until = '400ms', fault.kill = 'n2' }] }]"#;
    let outcome = Setup::new(plan).finish();
    assert!(
        leads_of(&outcome).iter().any(|lead| lead.starts_with("crash/")),
        "{:?}",
        outcome.result.run_verdict
    );
}
