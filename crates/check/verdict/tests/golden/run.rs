//! The facts and the record of the run that a case describes.

use std::path::Path;
use std::time::{Duration, SystemTime};

use analysis::streaming::Traffic;
use history::{Counts, Interval, Model, OpSetDigest, Skew, Time};
use plan::{Overrides, Plan};
use record::{Closure, FrameNo, Manifest, Position, Proof, Sealed, Stream, StreamId, Summary, Timed};
use results::Evidence;
use results::event_log::{LatencyEvent, LoggedEvent, RunEvent};
use results::journal::{Episode, Injection};
use serde_json::{Value as Json, json};
use verdict::{
    Analysis, CheckConfig, Compactions, Facts, LiveQuestions, Load, availability, conclude, questions,
};
use verifier::Replay;

use crate::load::{self, Rule};
use crate::{events, fields, interval, overlay};

const PLAN: &str = r#"
store = { nodes = 3, port = 1, command = ["store"], adapter = { kind = "refstore" }, serves = "all" }
workload = { duration = "30s", rate = 300, timeout = "1s", mix = { read = 1, write = 1 }, revisions = false }
faults = { kinds = [] }
"#;
/// The operations are divided among so many checkers.
const SHARES: u64 = 2;
const AFTER_THE_RUN: Time = Time(1 << 50);

pub struct Run {
    pub facts: Facts,
    rules: Vec<Rule>,
    /// What the checkers counted, from a line such as `counts grants = 3`.
    counts: Counts,
    compactions: Compactions,
}

impl Run {
    pub fn of<'a>(lines: impl Iterator<Item = &'a str>) -> Run {
        let lines = lines.map(|line| line.split_once('#').map_or(line, |(code, _)| code).trim());
        let (of_plan, lines): (Vec<_>, Vec<_>) = lines.partition(|line| line.starts_with("plan "));
        let mut plan: Json = toml::from_str(PLAN).unwrap();
        of_plan.iter().for_each(|line| overlay(&mut plan, toml::from_str(&line["plan ".len()..]).unwrap()));
        if plan["workload"]["model"]["name"].is_string() {
            plan["workload"]
                .as_object_mut()
                .unwrap()
                .retain(|field, _| !["mix", "revisions"].contains(&&**field));
        }
        let plan =
            Plan::parse(&toml::to_string(&plan).unwrap(), Path::new("plan.toml"), &Overrides::default());
        let mut facts = Facts::new("0123456789ab".into(), plan.unwrap(), SystemTime::UNIX_EPOCH, 1);
        facts.hosts.checked("m1", &Vec::from_iter(facts.plan.store.provisioned()), Some(AFTER_THE_RUN));
        let mut run =
            Run { facts, rules: Vec::new(), counts: Counts::default(), compactions: Compactions::default() };
        lines.into_iter().filter(|line| !line.is_empty()).for_each(|line| run.add(line));
        run.log_probes();
        run
    }

    pub fn log_probes(&mut self) {
        let Facts { plan, load, log, .. } = &mut self.facts;
        if let (Some(limit), Some(Load { start: from, end: Some(until) })) =
            (plan.store.objectives.latency, *load)
        {
            let (during, nodes) = (Interval { from, until }, Vec::from_iter(plan.store.node_ids()));
            let event =
                RunEvent::Latency(LatencyEvent::Probes(load::probes(during, &nodes, &self.rules, limit)));
            log.push(LoggedEvent { source: "script".into(), during, event });
        }
    }

    fn add(&mut self, line: &str) {
        let (first, rest) = line.split_once(' ').unwrap_or_else(|| panic!("{line}"));
        if first == "counts" {
            return self.counts += &serde_json::from_value(fields(rest)).unwrap();
        }
        if first == "violation" {
            let witness = json!([{ "start": 0, "end": 1 }]);
            let violation = json!({ "key": "early", "kind": rest, "explanation": "", "witness": witness });
            return self.facts.confirmed.push(serde_json::from_value(violation).unwrap());
        }
        let Some(during) = interval(first) else {
            return self.set(match first {
                "facts" => fields(rest),
                "journal" => json!({ "journal": fields(rest) }),
                _ => panic!("{line}"),
            });
        };
        let (name, rest) = rest.split_once(' ').unwrap_or((rest, ""));
        if name == "load" {
            self.facts.load = Some(Load { start: during.from, end: Some(during.until) });
            (self.facts.healed, self.facts.exits_collected) = (Some(during.until), true);
        } else if name == "fault" {
            self.add_episode(during, fields(rest));
        } else if let Some(op) = load::watch_operation(during, name, rest) {
            self.compactions.note(&op);
        } else if let Some(rule) = Rule::parse(during, name, rest) {
            self.rules.push(rule);
        } else {
            let events = events::parse(name, rest, self.facts.plan.role_counts().drivers).into_iter();
            self.facts.log.extend(events.map(|event| LoggedEvent { source: "script".into(), during, event }));
        }
    }

    fn set(&mut self, new: Json) {
        let mut facts = json!(self.facts);
        overlay(&mut facts, new);
        let log = std::mem::take(&mut self.facts.log);
        self.facts = Facts { log, ..serde_json::from_value(facts).unwrap() };
    }

    /// The one field that no `Injection` has is the fault.
    fn add_episode(&mut self, window: Interval, mut fields: Json) {
        let fields = fields.as_object_mut().unwrap();
        let ending = match fields.remove("ending").unwrap_or("Recovered".into()) {
            Json::String(name) if name != "NoRecovery" => json!({ name: window.until }),
            ending => ending,
        };
        let was_starved = fields.remove("was_starved").unwrap_or(false.into());
        let as_fault = |(name, value): (&String, &Json)| serde_json::from_value(json!({ name: value })).ok();
        let fault = fields.iter().find_map(as_fault).expect("a fault");
        let mut injection = Injection::intended(fault, Default::default());
        [injection.injected, injection.held, injection.healed] =
            [(); 3].map(|()| Some(Evidence::confirmed("seen")));
        (injection.begun, injection.window) = (Some(window.from), Some(window));
        if injection.fault.kind().stops_node() {
            self.rules.push(Rule::stopped(window, injection.nodes().into_iter().collect()));
        }
        let mut injection = json!(injection);
        overlay(&mut injection, json!(fields));
        let episodes = &mut self.facts.journal.episodes;
        let turn = episodes.iter().filter(|episode| episode.stands()).count();
        let episode = json!({ "turn": turn, "name": "script", "began": window.from, "faults": [injection], "ending": ending, "was_starved": was_starved });
        episodes.push(serde_json::from_value::<Episode>(episode).unwrap());
    }

    /// Each reason after its verdict, or else "pass".
    pub fn result(&self) -> verdict::RunResult {
        let Load { start, end } = self.facts.load.expect("a load");
        let nodes = Vec::from_iter(self.facts.plan.store.node_ids());
        let has_deletes = self.facts.plan.workload.mix().delete > 0;
        let ops =
            load::operations(Interval { from: start, until: end.unwrap() }, &nodes, has_deletes, &self.rules);
        let result = conclude(&self.facts, Some(&manifest(&ops)), &self.analyse(&ops));
        self.assert_the_live_view_agrees(&ops, &result);
        result
    }

    pub fn reasons(&self) -> Vec<String> {
        let run_verdict = self.result().run_verdict;
        let reasons =
            run_verdict.reasons().iter().map(|reason| format!("{}: {}", reason.verdict, reason.why));
        Some(Vec::from_iter(reasons)).filter(|all| !all.is_empty()).unwrap_or(vec!["pass".into()])
    }

    /// It announces exactly the misses that stand, unless a machine has yet to report its health.
    fn assert_the_live_view_agrees(&self, ops: &[Timed], result: &verdict::RunResult) {
        let mut traffic = Traffic::new(&CheckConfig::of(&self.facts.plan));
        traffic.note(ops);
        let mut at_the_end =
            availability(&self.facts, &traffic.service(&questions(&self.facts).waits)).missed;
        let is_withdrawn = |miss: &results::StoreFailure| {
            let ending = format!("not attributed to the store: {}", miss.evidence);
            let mut reasons = result.run_verdict.reasons().iter();
            reasons.any(|reason| reason.why.ends_with(&ending) && !reason.why.contains(" its health"))
        };
        at_the_end.retain(|miss| !is_withdrawn(miss));
        let live =
            LiveQuestions::of(&self.facts).map(|it| it.missed(&self.facts, traffic.service(&it.waits)));
        assert_eq!(live.unwrap_or_default(), at_the_end);
    }

    fn analyse(&self, ops: &[Timed]) -> Analysis {
        let (check_config, questions) = (CheckConfig::of(&self.facts.plan), questions(&self.facts));
        let mut analysis =
            Analysis { counts: self.counts.clone(), ..Analysis::none(&check_config, &questions) };
        analysis.coverage.compactions = self.compactions.clone();
        for share in 0..SHARES {
            let mut traffic = Traffic::new(&check_config);
            traffic
                .note(&Vec::from_iter(ops.iter().filter(|timed| timed.key / 7 % SHARES == share).cloned()));
            analysis.merge(traffic.conclude(&questions));
        }
        for Timed { op, .. } in ops {
            let replay = Replay::new(Model::Register).unwrap();
            analysis
                .tally
                .pass(if op.is_ok() { replay.place(op) } else { replay.leave_out(op) }.unwrap().finish());
        }
        // So a script's `confirmed` violations count, as if the last check had run out of time for their keys.
        for violation in &self.facts.confirmed {
            analysis.tally.give_up(verdict::UnknownKey { key: violation.key.clone(), reason: String::new() });
            analysis.tally.count_as_searched(0);
        }
        analysis.streams.push(Summary {
            stream: StreamId(0),
            recorded: ops.len() as u64,
            op_set_digest: ops.iter().map(|timed| OpSetDigest::of(timed.op.id)).sum(),
            in_flight: 0,
            orphans: 0,
            untimed_for: Duration::ZERO,
            max_skew: ops.iter().map(|timed| timed.op.skew).fold(Skew(1), Skew::max),
            contradictions: 0,
            stalls: Vec::new(),
            gap: None,
        });
        analysis
    }
}

fn manifest(ops: &[Timed]) -> Manifest {
    let end = Position { frame: FrameNo(1), issued: ops.len() as u64 };
    let closure = Closure { end, proof: Proof::Counted, at: Some(AFTER_THE_RUN) };
    let stream = Stream { id: StreamId(0), salt: 0 };
    let streams = vec![Sealed { stream, driver: "driver-0".into(), workers: 0..1, closure }];
    Manifest { streams, recorded: end.issued, machines: 1, ..Manifest::default() }
}
