//! A result says what its verdict rests on.

use std::path::Path;
use std::time::{Duration, SystemTime};

use analysis::KeyVerdict;
use history::{Call, Header, Interval, KeyHistory, Model, NodeId, Op, OpId, Outcome, Reply, Skew, Time};
use plan::{Fault, Overrides, Plan};
use results::Evidence;
use results::journal::{Ending, Episode, Injection};
use serde_json::json;
use verdict::{Analysis, CheckConfig, Facts, Load, Verdict, conclude, questions};

const MODEL: Model = Model::AtLeastOnceQueue;
const PLAN: &str = r#"
store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" }, persistence = "own-name" }
workload = { model = "at-least-once-queue", redelivery = "7s" }
"#;

/// The notes on a drained queue that had only this operation.
fn notes(call: Call, reply: Reply) -> String {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    notes_on(Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1), call, reply)
}

fn notes_on(facts: Facts, call: Call, reply: Reply) -> String {
    let mut analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
    let (id, outcome) = (OpId { worker: 0, seq: 0 }, Outcome::Ok { end: Time(1), reply });
    let ops =
        [Op { id, call, start: Time(0), outcome, skew: Skew(0), host: None, node: None, revisions: None }];
    let key_verdict =
        KeyVerdict::on(KeyHistory { model: MODEL, drained: true, ops: &ops }, &Default::default());
    key_verdict.enter(&mut analysis.tally, &Header::of_run(MODEL, 0), "k0");
    conclude(&facts, None, &analysis).run_verdict.notes().join("\n")
}

#[test]
fn a_lost_message_comes_with_the_redelivery_that_was_believed() {
    assert!(notes(Call::Enqueue(1.into()), Reply::Done).contains("redelivery of 7s"));
    assert!(!notes(Call::Dequeue, Reply::Saw(Some(1.into()))).contains("redelivery"));
}

#[test]
fn a_finding_comes_with_its_persistence_model() {
    assert!(notes(Call::Enqueue(1.into()), Reply::Done).contains("persistence = \"own-name\""));
    assert!(!notes(Call::Dequeue, Reply::Saw(None)).contains("persistence"));
}

#[test]
fn a_run_that_never_began_its_load_gives_the_cause_and_none_of_its_consequences() {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
    let analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
    let gives = |facts: &Facts, why: &str| {
        let run_verdict = conclude(facts, None, &analysis).run_verdict;
        assert!(run_verdict.notes().is_empty());
        run_verdict.reasons().iter().any(|reason| reason.verdict == Verdict::Invalid && reason.why == why)
    };
    assert!(gives(&facts, "the load was never seen to begin"));
    facts.problems.push("n1 ended".to_owned().into());
    assert!(gives(&facts, "n1 ended") && !gives(&facts, "the load was never seen to begin"));
}

#[test]
fn a_group_is_not_credited_with_a_disk_fault_that_only_another_met() {
    let groups = "groups = [{ name = 'db', nodes = 1, command = ['db'] }, \
                  { name = 'sidecar', nodes = 1, command = ['agent'], serves = false }]";
    let text = PLAN.replace("nodes = 1, port = 1, command = [\"store\"]", &format!("port = 1, {groups}"));
    let plan = Plan::parse(&text, Path::new("plan.toml"), &Overrides::default()).unwrap();
    for (node, met, missed) in [(0, "db", "sidecar"), (1, "sidecar", "db")] {
        let fault = Fault::SlowDisk { nodes: [NodeId(0), NodeId(1)].into(), by: Duration::from_secs(1) };
        let mut injection =
            Injection { met: [NodeId(node)].into(), ..Injection::intended(fault, Default::default()) };
        [injection.injected, injection.held, injection.healed] =
            [(); 3].map(|()| Some(Evidence::confirmed("seen")));
        let (faults, ending) = ([injection], Ending::Recovered(Time(1)));
        let episode =
            json!({"turn": 0, "name": "slow", "began": Time(0), "faults": faults, "ending": ending});
        let mut facts = Facts::new("0123456789ab".into(), plan.clone(), SystemTime::UNIX_EPOCH, 1);
        facts.journal.episodes.push(serde_json::from_value::<Episode>(episode).unwrap());
        let notes = notes_on(facts, Call::Dequeue, Reply::Saw(None));
        let names = |group| {
            notes.contains(&format!("group {group} is known to have had a fault of these kinds: slow-disk"))
        };
        assert!(names(missed) && !names(met), "{notes}");
    }
}

#[test]
fn a_fault_during_which_no_request_was_outstanding_rules_out_a_pass() {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut injection = Injection::intended(Fault::Pause([NodeId(0)].into()), Default::default());
    injection.window = Some(Interval { from: Time(1), until: Time(2) });
    let episode = json!({"turn": 0, "name": "pause", "began": Time(0), "faults": [injection]});
    let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
    facts.load = Some(Load { start: Time(0), end: Some(Time(9)) });
    facts.journal.episodes.push(serde_json::from_value(episode).unwrap());
    for attempt in [false, true] {
        let mut analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
        analysis.had_request.fill(attempt);
        let run_verdict = conclude(&facts, None, &analysis).run_verdict;
        let is_unmet = |why: &str| why.contains("no request was outstanding during");
        assert_eq!(run_verdict.reasons().iter().any(|reason| is_unmet(&reason.why)), !attempt);
    }
}

/// The nemesis took the drivers' reports to show an overlap, and the record has none.
#[test]
fn an_optional_drawn_step_that_missed_the_load_counts_as_not_reached() {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut injection = Injection::intended(Fault::Pause([NodeId(0)].into()), Default::default());
    injection.window = Some(Interval { from: Time(1), until: Time(2) });
    [injection.injected, injection.held, injection.healed] =
        [(); 3].map(|()| Some(Evidence::confirmed("seen")));
    for optional in [false, true] {
        let episode = json!({"turn": 0, "name": "pause", "began": Time(0), "faults": [injection]});
        let mut episode: Episode = serde_json::from_value(episode).unwrap();
        episode.script.optional = optional;
        let mut facts = Facts::new("0123456789ab".into(), plan.clone(), SystemTime::UNIX_EPOCH, 1);
        facts.load = Some(Load { start: Time(0), end: Some(Time(9)) });
        facts.journal.episodes.push(episode);
        let analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
        let result = conclude(&facts, None, &analysis);
        let is_unmet = |why: &str| {
            why.contains("pause") && (why.contains("no request") || why.contains("not confirmed"))
        };
        assert_eq!(result.run_verdict.reasons().iter().any(|reason| is_unmet(&reason.why)), !optional);
        assert_eq!(
            (result.faults.len(), result.faults_not_reached.len()),
            if optional { (0, 1) } else { (1, 0) }
        );
    }
}
