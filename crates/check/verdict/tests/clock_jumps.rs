//! A log whose retention the plan's jumps span is checked with the times of the jumps that the journal has.

use std::path::Path;
use std::time::{Duration, SystemTime};

use history::{GroupModel, Model, Time};
use plan::{Overrides, Plan};
use serde_json::{Value, json};
use verdict::{Analysis, CheckConfig, Facts, Load, conclude, questions};

const PLAN: &str = r#"
store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }
workload = { model = { name = "log", retention = "1m" } }
faults.scripts = [{ name = "jump", steps = [{ at = "0s", until = "1s", fault.clock-jump = { nodes = "n1", by = "+2m" } }] }]
"#;

fn at(seconds: u64) -> Time {
    Time(0) + Duration::from_secs(seconds)
}

/// A run whose one episode began at 5 s, and whose last fault was healed by 90 s.
fn facts(faults: &[&Value], ending: Value) -> Facts {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
    let episode = json!({ "turn": 0, "name": "jump", "began": at(5), "faults": faults, "ending": ending });
    facts.journal.episodes.push(serde_json::from_value(episode).unwrap());
    facts.healed = Some(at(90));
    facts
}

fn seconds_of_jumps(faults: &[&Value], ending: Value) -> Vec<[u64; 2]> {
    let model = facts(faults, ending).checked_model();
    assert_eq!(serde_json::from_value::<Model>(json!(model)).unwrap(), model);
    let Some(GroupModel::Log(settings)) = model.group() else { unreachable!() };
    assert!(!settings.jumps_span_retention);
    let jumps = settings.clock_jumps.as_slice().iter();
    jumps.map(|jump| [jump.from, jump.until].map(|time| time.since(at(0)).as_secs())).collect()
}

#[test]
fn a_jump_lasts_for_as_long_as_the_store_may_have_acted_on_it() {
    let fault = json!({ "clock-jump": { "nodes": [0], "by": "+2m" } });
    let jump = json!({ "fault": fault, "begun": at(10), "healed_at": at(12) });
    let pause = |from| json!({ "fault": { "pause": [0] }, "begun": at(from), "healed_at": at(20) });
    let recovered = || json!({ "Recovered": at(30) });
    assert_eq!(seconds_of_jumps(&[&jump, &pause(15)], recovered()), [[10, 13]]);
    assert_eq!(seconds_of_jumps(&[&jump, &pause(11)], recovered()), [[10, 21]]);
    assert_eq!(seconds_of_jumps(&[&jump], json!({ "Retried": at(30) })), [[10, 13]]);
    assert_eq!(seconds_of_jumps(&[&jump], json!({ "Spoiled": at(30) })), [[5, 31]]);

    let not_begun = json!({ "fault": fault });
    assert!(seconds_of_jumps(&[&not_begun], recovered()).is_empty());
    assert_eq!(seconds_of_jumps(&[&not_begun], json!({ "Abandoned": at(30) })), [[5, 31]]);
    assert_eq!(seconds_of_jumps(&[&not_begun], Value::Null), [[5, 91]]);
}

#[test]
fn the_journal_of_a_run_that_was_never_healed_may_lack_a_jump() {
    let facts = Facts { healed: None, ..facts(&[], Value::Null) };
    assert_eq!(facts.checked_model(), facts.plan.checked_model());
}

#[test]
fn the_result_says_what_the_jumps_may_hide() {
    let jump = json!({ "fault": { "clock-jump": { "nodes": [0], "by": "+2m" } } });
    let facts =
        Facts { load: Some(Load { start: at(0), end: Some(at(90)) }), ..facts(&[&jump], Value::Null) };
    let analysis = Analysis::none(&CheckConfig::after(&facts), &questions(&facts));
    let result = conclude(&facts, None, &analysis);
    assert_eq!(result.run.model, facts.checked_model());
    assert!(result.run_verdict.notes().iter().any(|note| note.starts_with("The run had 1 clock jump")));
}
