//! A message is not called lost while the store may still hold it.

use std::path::Path;
use std::time::{Duration, SystemTime};

use analysis::KeyVerdict;
use history::{Call, Header, KeyHistory, Model, NodeId, Op, OpId, Outcome, Reply, Skew, Time};
use plan::{Overrides, Plan};
use serde_json::json;
use verdict::{Analysis, CheckConfig, Facts, clock_faults_outlasted_at, conclude, questions};

const MODEL: Model = Model::AtLeastOnceQueue;
const PLAN: &str = r#"
store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }
workload = { model = "at-least-once-queue" }
"#;

fn at(seconds: u64) -> Time {
    Time(0) + Duration::from_secs(seconds)
}

/// A run whose one clock jump was healed at 10 s, and whose load ended at 20 s.
fn jumped(by: &str) -> Facts {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
    let injection = json!({ "fault": { "clock-jump": { "nodes": [0], "by": by } }, "healed_at": at(10) });
    let episode = json!({ "turn": 0, "name": "jump", "began": at(5), "faults": [injection] });
    facts.journal.episodes.push(serde_json::from_value(episode).unwrap());
    facts.healed = Some(at(20));
    facts
}

/// How many keys are violated, and how many unknown, if the one message of the one queue was never delivered.
fn keys(facts: &Facts) -> (u64, u64) {
    let mut analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(facts));
    let (id, call) = (OpId { worker: 0, seq: 0 }, Call::Enqueue(1.into()));
    let outcome = Outcome::Ok { end: Time(1), reply: Reply::Done };
    let ops =
        [Op { id, call, start: Time(0), outcome, skew: Skew(0), host: None, node: None, revisions: None }];
    let key_verdict =
        KeyVerdict::on(KeyHistory { model: MODEL, drained: true, ops: &ops }, &Default::default());
    key_verdict.enter(&mut analysis.tally, &Header::of_run(MODEL, 0), "k0");
    let keys = conclude(facts, None, &analysis).run_verdict.keys();
    (keys.violated, keys.unknown)
}

#[test]
fn a_message_is_not_called_lost_while_a_clock_fault_may_hide_it() {
    for (by, wait_until, expected) in
        [("-1h", None, (1, 0)), ("+5m", Some(at(310)), (1, 0)), ("+1h", None, (0, 1))]
    {
        let facts = jumped(by);
        assert_eq!((clock_faults_outlasted_at(&facts), keys(&facts)), (wait_until, expected), "{by}");
    }
}

#[test]
fn a_message_is_not_called_lost_if_the_drain_went_on_without_a_node() {
    assert_eq!(keys(&Facts { drained_without: vec![NodeId(0)], ..jumped("-1s") }), (0, 1));
}

#[test]
fn a_loss_that_an_early_drain_proved_stands_whatever_the_last_drain_lacks() {
    assert_eq!(keys(&Facts { drained_at: [(0, at(1))].into(), ..jumped("+1h") }), (1, 0));
    assert_eq!(keys(&Facts { drained_at: [(1, at(1))].into(), ..jumped("+1h") }), (0, 1));
}

#[test]
fn a_queue_that_delivers_its_message_after_an_early_drain_has_no_violation() {
    let (key, kind) = ("k0".to_owned(), history::Anomaly::LostWrite);
    let confirmed = vec![verdict::Violation::new(key, kind, String::new(), Vec::new())];
    let facts =
        Facts { drained_at: [(0, at(1))].into(), confirmed, ended_before_load: true, ..jumped("-1s") };
    let analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
    let result = conclude(&facts, None, &analysis).run_verdict;
    assert_eq!(result.keys().violated, 0);
    assert!(result.reasons().iter().all(|reason| !reason.why.contains("k0")), "{:?}", result.reasons());
    assert!(result.notes().iter().any(|note| note.contains("on k0 is withdrawn")), "{:?}", result.notes());
}
