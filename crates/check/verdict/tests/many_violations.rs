//! A store may violate more keys than a result can list. No count, withdrawal or signature depends on which are listed.

use std::path::Path;
use std::time::{Duration, SystemTime};

use history::{Anomaly, Call, KeyHistory, Model, NodeId, Op, OpId, Outcome, Reply, Skew, Time};
use plan::{Overrides, Plan};
use results::health::{Cause, Problem};
use serde_json::{Value as Json, json};
use verdict::{
    Analysis, CheckConfig, Facts, HostProblem, RunResult, RunVerdict, Tally, Violation, conclude, questions,
};
use verifier::Confirmed;

const PLAN: &str = r#"
store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }
[[known_failures]]
signature = "register/stale-read"
note = "known"
"#;

fn at(seconds: u64) -> Time {
    Time(0) + Duration::from_secs(seconds)
}

fn proof() -> Confirmed {
    let (id, outcome) =
        (OpId { worker: 0, seq: 0 }, Outcome::Ok { end: Time(1), reply: Reply::Saw(Some(1.into())) });
    let ops = [Op {
        id,
        call: Call::Read,
        start: Time(0),
        outcome,
        skew: Skew(0),
        host: None,
        node: None,
        revisions: None,
    }];
    let history = KeyHistory { model: Model::Register, drained: false, ops: &ops };
    verifier::confirm_witness(history, &ops, Duration::MAX).unwrap()
}

fn violation(key: u64, kind: Anomaly, second: u64, value: Json) -> Violation {
    let read = json!({ "f": "read", "value": value, "start": at(second), "end": at(second) });
    Violation::new(format!("k{key}"), kind, String::new(), vec![read])
}

fn facts() -> Facts {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1)
}

/// A run whose one host had a disk error at 100 s.
fn after_a_disk_error() -> Facts {
    let mut facts = facts();
    facts.hosts.checked("m1", &[NodeId(0)], Some(at(1000)));
    let problem = Problem::new(Cause::DiskError, "details");
    facts.hosts.record("m1", HostProblem { problem, after: Some(at(100)), until: Some(at(103)) });
    facts
}

/// The result, which must be the same whether all of the `violations` are listed, or as few as can be.
fn judged(facts: &Facts, violations: &[Violation]) -> RunResult {
    let [few, all] = [0, Tally::DEFAULT_LIMIT].map(|limit| {
        let mut analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(facts));
        analysis.tally = Tally::listing(limit);
        violations.iter().for_each(|violation| analysis.tally.violate(proof(), violation.clone()));
        analysis.tally.trim();
        conclude(facts, None, &analysis)
    });
    let figures = |RunResult { run_verdict, failures, .. }: &RunResult| {
        json!([run_verdict.keys(), run_verdict.violated_by_kind(), run_verdict.reasons(), failures])
    };
    assert_eq!(figures(&few), figures(&all));
    few
}

fn stale_reads() -> impl Iterator<Item = Violation> {
    (0..50).map(|key| violation(key, Anomaly::StaleRead, 10 + key, json!(1)))
}

#[test]
fn a_loss_after_a_hosts_disk_error_is_withdrawn_however_many_keys_have_a_known_violation() {
    for (lost_at, losses) in [(200, None), (90, Some(&20))] {
        let lost = (100..120).map(|key| violation(key, Anomaly::LostWrite, lost_at + key - 100, Json::Null));
        let result = judged(&after_a_disk_error(), &Vec::from_iter(stale_reads().chain(lost)));
        let by_kind = result.run_verdict.violated_by_kind();
        assert_eq!((by_kind[&Anomaly::StaleRead], by_kind.get(&Anomaly::LostWrite)), (50, losses));
        assert_eq!(result.run_verdict.keys().total, 70);
    }
}

#[test]
fn every_violation_that_holds_under_any_clock_outlasts_a_doubt_about_the_clocks() {
    let corrupt = |key, value| violation(key, Anomaly::CorruptValue, key, value);
    let corrupt = (100..130).map(|key| corrupt(key, if key < 110 { json!(1) } else { json!("damaged") }));
    let facts = Facts { clocks_are_suspect: true, ..facts() };
    let result = judged(&facts, &Vec::from_iter(stale_reads().chain(corrupt))).run_verdict;
    assert_eq!((result.keys().violated, result.keys().unknown), (20, 60));
    assert_eq!(result.violations()[0].key, "k110");
}

#[test]
fn a_violation_that_was_confirmed_during_the_run_is_counted_once_however_full_the_list_is() {
    let confirmed = vec![stale_reads().last().unwrap(), violation(77, Anomaly::LostWrite, 80, Json::Null)];
    let facts = Facts { confirmed, unexcused: [Anomaly::LostWrite].into(), ..facts() };
    let result = judged(&facts, &Vec::from_iter(stale_reads())).run_verdict;
    assert_eq!(*result.violated_by_kind(), [(Anomaly::StaleRead, 50), (Anomaly::LostWrite, 1)].into());
}

#[test]
fn the_list_is_bounded_by_bytes_and_has_every_kind_and_the_earliest_witnesses_in_whatever_order_they_come() {
    let large = |key| violation(key, Anomaly::CorruptValue, key, json!("x".repeat(64 << 10)));
    let listed = |order: &mut dyn Iterator<Item = u64>| {
        let mut shares = [Tally::default(), Tally::default()];
        order.for_each(|key| shares[key as usize % 2].violate(proof(), large(key)));
        let [mut tally, mut other] = shares;
        other.violate(proof(), violation(9000, Anomaly::LostWrite, 9000, Json::Null));
        tally.merge(other);
        let mut result = RunVerdict::reach(tally, Vec::new());
        assert_eq!(result.keys().violated, 3001);
        let keys = Vec::from_iter(result.violations().iter().map(|it| it.key.clone()));
        result.list_at_most(2);
        assert_eq!(Vec::from_iter(result.violations().iter().map(|it| &it.key)), ["k0", "k9000"]);
        keys
    };
    let keys = listed(&mut (0..3000));
    assert!((400..=513).contains(&keys.len()), "{}", keys.len());
    assert!((0..400).all(|key| keys.contains(&format!("k{key}"))));
    assert_eq!(listed(&mut (0..3000).rev()), keys);
}

#[test]
fn undecided_keys_are_all_counted_and_listed_within_a_limit() {
    let mut tally = Tally::default();
    let unknown = |key| verdict::UnknownKey { key: format!("k{key}"), reason: "x".repeat(200) };
    (0..100_000).for_each(|key| tally.give_up(unknown(key)));
    let result = RunVerdict::reach(tally, Vec::new());
    assert_eq!(result.keys().unknown, 100_000);
    assert!((10_000..25_000).contains(&result.unknown_keys().len()));
}
