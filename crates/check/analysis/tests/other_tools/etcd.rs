//! Reports of a model of etcd that keeps every revision, with one reply or one event then made wrong.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::outcome;

const CASES: u64 = 400;

/// Each key's value, which is the revision that wrote it.
type State = BTreeMap<&'static str, usize>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    ServesCompactedRead,
    CompactsAgain,
    RefusesKeptRevision,
    StaleMemberReadsThePast,
}

struct Etcd {
    rng: SmallRng,
    bug: Option<Bug>,
    has_shown: bool,
    /// By revision. The first is 1.
    states: Vec<State>,
    compacted: usize,
    /// The greatest revision that a reply has had.
    shown: usize,
    requests: Vec<Value>,
    events: Vec<Value>,
}

fn held(revision: usize) -> Value {
    json!({"Value": {"Value": revision.to_string()}, "ModRevision": revision})
}

impl Etcd {
    fn run(seed: u64, bug: Option<Bug>) -> Etcd {
        let (rng, states) = (SmallRng::seed_from_u64(seed), vec![State::new(); 2]);
        let mut etcd = Etcd {
            rng,
            bug,
            has_shown: false,
            states,
            compacted: 0,
            shown: 1,
            requests: vec![],
            events: vec![],
        };
        etcd.write("a", true, true);
        for _ in 0..20 {
            let (key, is_answered) = (*["a", "b"].choose(&mut etcd.rng).unwrap(), etcd.rng.random());
            let past = etcd.rng.random_range(1..etcd.states.len());
            match etcd.rng.random_range(0..7) {
                0 => etcd.compact(past),
                1 => etcd.read(past),
                2 => etcd.read(0),
                kind => etcd.write(key, kind > 4, is_answered),
            }
        }
        etcd.read(0);
        etcd
    }

    fn has(&mut self, bug: Bug, applies: bool) -> bool {
        self.has_shown |= applies && self.bug == Some(bug);
        applies && self.bug == Some(bug)
    }

    fn record(&mut self, input: Value, output: Value) {
        self.shown = self.shown.max(output["Revision"].as_u64().unwrap_or(0) as usize);
        let call = 10 * self.requests.len();
        self.requests
            .push(json!({"ClientId": 1, "Input": input, "Output": output, "Call": call, "Return": call + 5}));
    }

    fn write(&mut self, key: &'static str, is_put: bool, is_answered: bool) {
        let (revision, mut state) = (self.states.len(), self.states[self.states.len() - 1].clone());
        let before = if is_put { state.insert(key, revision) } else { state.remove(key) };
        let (kind, value) =
            (if is_put { "put-operation" } else { "delete-operation" }, &held(revision)["Value"]);
        if is_put || before.is_some() {
            self.states.push(state);
            self.events.push(json!({"Type": kind, "Key": key, "Value": value, "Revision": revision,
                "IsCreate": before.is_none(), "PrevValue": before.map(held)}));
        }
        let step = json!({"Type": kind, "Put": {"Key": key, "Value": value}, "Delete": {"Key": key}});
        let results = json!({"Results": [{"Deleted": u8::from(before.is_some())}]});
        let reply = json!({"Txn": results, "Revision": self.states.len() - 1});
        let input = json!({"Type": "txn", "Txn": {"OperationsOnSuccess": [step]}});
        self.record(input, if is_answered { reply } else { json!({"Error": "timed out"}) });
    }

    fn refuse(&mut self, input: Value) {
        self.record(input, json!({"ClientError": "mvcc: required revision has been compacted"}));
    }

    fn compact(&mut self, revision: usize) {
        let (input, is_gone) =
            (json!({"Type": "compact", "Compact": {"Revision": revision}}), revision <= self.compacted);
        if is_gone && !self.has(Bug::CompactsAgain, true) {
            return self.refuse(input);
        }
        self.compacted = self.compacted.max(revision);
        self.record(input, json!({"Revision": -1}));
    }

    /// Revision 0 is the current one.
    fn read(&mut self, asked: usize) {
        let (input, now) = (
            json!({"Type": "range", "Range": {"Start": "a", "End": "z", "Revision": asked}}),
            self.states.len() - 1,
        );
        let (is_gone, was_compacted) = ((1..self.compacted).contains(&asked), self.compacted > 0);
        if is_gone && !self.has(Bug::ServesCompactedRead, true)
            || self.has(Bug::RefusesKeptRevision, asked > 0 && !is_gone && was_compacted)
        {
            return self.refuse(input);
        }
        let pair =
            |(key, &at): (_, &usize)| json!({"Key": key, "Value": held(at)["Value"], "ModRevision": at});
        let pairs = Vec::from_iter(self.states[if asked == 0 { now } else { asked }].iter().map(pair));
        let lags = self.has(Bug::StaleMemberReadsThePast, (1..self.shown).contains(&asked));
        self.record(input, json!({"Range": {"KVs": pairs}, "Revision": if lags { asked } else { now }}));
    }

    /// With a watch from revision `from` that delivers `events`, and then says that it has reached `until`.
    fn report(&self, from: usize, events: &[Value], until: usize) -> String {
        let progress = json!({"IsProgressNotify": true, "Revision": until, "Time": 1000});
        let request = json!({"Key": "", "WithPrefix": true, "Revision": from});
        let watch = json!({"Request": request, "Responses": [{"Events": events, "Time": 1000}, progress]});
        self.requests.iter().chain([&watch]).map(|entry| format!("{entry}\n")).collect()
    }
}

#[test]
fn a_correct_store_passes_with_a_watch_of_any_revisions() {
    for seed in 0..CASES {
        let mut etcd = Etcd::run(seed, None);
        let from = etcd.rng.random_range(2..etcd.states.len());
        let until = etcd.rng.random_range(from..etcd.states.len());
        let report = etcd.report(from, &etcd.events[from - 2..=until - 2], until);
        assert_eq!(outcome(&report), "Pass", "seed {seed}\n{report}");
    }
}

#[test]
fn compactions_and_reads_of_the_past_are_checked() {
    for bug in
        [Bug::ServesCompactedRead, Bug::CompactsAgain, Bug::RefusesKeptRevision, Bug::StaleMemberReadsThePast]
    {
        let runs =
            Vec::from_iter((0..CASES).map(|seed| Etcd::run(seed, Some(bug))).filter(|etcd| etcd.has_shown));
        assert!(runs.len() > 40, "{bug:?}");
        for etcd in runs {
            let report = etcd.report(2, &etcd.events, etcd.states.len() - 1);
            assert_eq!(outcome(&report), "Violation", "{bug:?}\n{report}");
        }
    }
}

/// The key's next event shows what it held before, and if it has none, the last read does.
#[test]
fn a_watch_may_drop_no_event_even_of_a_write_that_timed_out() {
    for seed in 0..CASES {
        let etcd = Etcd::run(seed, None);
        for dropped in 0..etcd.events.len() {
            let events = [&etcd.events[..dropped], &etcd.events[dropped + 1..]].concat();
            let report = etcd.report(2, &events, etcd.states.len() - 1);
            assert_eq!(outcome(&report), "Violation", "seed {seed}, event {dropped}\n{report}");
        }
    }
}

/// Such a watch shows only whether each key was present before each event.
#[test]
fn a_watch_without_previous_values_may_drop_no_creation_or_deletion_that_its_next_event_needs() {
    let mut violations = 0;
    for seed in 0..CASES {
        let mut etcd = Etcd::run(seed, None);
        etcd.events.iter_mut().for_each(|event| event["PrevValue"] = Value::Null);
        let (events, last) = (&etcd.events, etcd.states.len() - 1);
        assert_eq!(outcome(&etcd.report(2, events, last)), "Pass", "seed {seed}");
        let changes_presence =
            |event: &Value| event["IsCreate"] == true || event["Type"] == "delete-operation";
        // The first event shows that this report marks creations.
        for dropped in (1..events.len()).filter(|&index| changes_presence(&events[index])) {
            let report = etcd.report(2, &[&events[..dropped], &events[dropped + 1..]].concat(), last);
            assert_eq!(outcome(&report), "Violation", "seed {seed}, event {dropped}\n{report}");
            violations += 1;
        }
    }
    assert!(violations > CASES);
}
