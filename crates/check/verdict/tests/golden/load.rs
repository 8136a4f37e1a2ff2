//! A script's operations. Every 20 ms of the load, each node is sent a read and a write, each of a key of its own. It is also
//! sent a delete, if the plan's mix has those.
//!
//! `FROM..UNTIL FATE [read|write|delete]… [on NODE…]` changes those that begin then, and a later line overrides an earlier one.
//!
//! | Fate | The operation |
//! | --- | --- |
//! | `succeed` | Is answered in 1 ms |
//! | `skewed` | The same, with a skew bound of 200 ms |
//! | `fail` | Is refused |
//! | `hang` | Times out |
//! | `break` | Loses its connection |
//! | `wait` | Is answered at `UNTIL` |
//! | `untimed` | Succeeds, but its driver is lost, and its end is known only to within 10 s |
//! | `unsent` | Does not exist |
//! | `fail-slowly` | Is refused at `UNTIL` |
//! | `held` | Does not exist, and its probe waits in a lane that answers at `UNTIL` |
//! | `held-in-vain` | The same, in a lane whose requests time out |
//!
//! If the plan limits the latency, each of these operations is a probe too.

use std::time::Duration;

use history::watch::{self, Batch, Update};
use history::{Call, Interval, NodeId, Op, OpId, Outcome, Reply, Skew, Time};
use plan::Objectives;
use record::{Margin, Timed};
use results::event_log::{ProbeOutcome, Probes};

const GAP: Duration = Duration::from_millis(20);
const LATENCY: Duration = Duration::from_millis(1);

pub struct Rule {
    during: Interval,
    fate: Fate,
    kinds: Vec<String>,
    nodes: Vec<NodeId>,
}

#[derive(Clone, Copy)]
enum Fate {
    Succeed,
    Skewed,
    Fail,
    Hang,
    Break,
    Wait,
    Untimed,
    Unsent,
    FailSlowly,
    Held,
    HeldInVain,
}

impl Rule {
    /// `None` if `name` is no fate.
    pub fn parse(during: Interval, name: &str, rest: &str) -> Option<Rule> {
        let fate = match name {
            "succeed" => Fate::Succeed,
            "skewed" => Fate::Skewed,
            "fail" => Fate::Fail,
            "hang" => Fate::Hang,
            "break" => Fate::Break,
            "wait" => Fate::Wait,
            "untimed" => Fate::Untimed,
            "unsent" => Fate::Unsent,
            "fail-slowly" => Fate::FailSlowly,
            "held" => Fate::Held,
            "held-in-vain" => Fate::HeldInVain,
            _ => return None,
        };
        let (kinds, nodes) = rest.split_once("on ").unwrap_or((rest, ""));
        let nodes = nodes.split_whitespace().map(|name| NodeId::named(name).unwrap()).collect();
        Some(Rule { during, fate, kinds: kinds.split_whitespace().map(str::to_owned).collect(), nodes })
    }

    /// The fate of the operations of nodes that a fault stops.
    pub fn stopped(during: Interval, nodes: Vec<NodeId>) -> Rule {
        Rule { during, fate: Fate::Fail, kinds: Vec::new(), nodes }
    }

    fn covers(&self, call: &Call, node: NodeId, start: Time) -> bool {
        (self.during.from.0..self.during.until.0).contains(&start.0)
            && (self.kinds.is_empty() || self.kinds.iter().any(|kind| kind == call.kind()))
            && (self.nodes.is_empty() || self.nodes.contains(&node))
    }
}

pub fn operations(load: Interval, nodes: &[NodeId], has_deletes: bool, rules: &[Rule]) -> Vec<Timed> {
    let starts = (0..).map(|turn| load.from + GAP * turn).take_while(|start| start.0 < load.until.0);
    let mut requests = vec![(Call::Read, Reply::Saw(None)), (Call::Write(1.into()), Reply::Done)];
    requests.extend(has_deletes.then_some((Call::Delete, Reply::Done)));
    let mut ops = Vec::new();
    for (start, &node) in starts.flat_map(|start| nodes.iter().map(move |node| (start, node))) {
        for (call, reply) in requests.clone() {
            let rule = rules.iter().rev().find(|rule| rule.covers(&call, node, start));
            let outcome = match rule.map(|rule| (rule.fate, rule.during.until)) {
                None | Some((Fate::Succeed | Fate::Skewed, _)) => Outcome::Ok { end: start + LATENCY, reply },
                Some((Fate::Wait, end)) => Outcome::Ok { end, reply },
                Some((Fate::Untimed, _)) => Outcome::Ok { end: start + Duration::from_secs(10), reply },
                Some((Fate::Fail | Fate::FailSlowly, _)) => Outcome::Failed,
                Some((Fate::Hang | Fate::Break, _)) => Outcome::Unknown,
                Some((Fate::Unsent | Fate::Held | Fate::HeldInVain, _)) => continue,
            };
            let (key, node) = (ops.len() as u64, Some(node));
            let id = OpId { worker: 0, seq: key };
            let skew = Skew(if rule.is_some_and(|rule| matches!(rule.fate, Fate::Skewed)) {
                200_000_000
            } else {
                1
            });
            let op = Op { id, call, start, outcome, skew, host: None, node, revisions: None };
            let orphan = rule.is_some_and(|rule| matches!(rule.fate, Fate::Untimed));
            ops.push(Timed { key, op, is_final: false, orphan, is_late: false, margin: Margin::None });
        }
    }
    ops
}

/// What the drivers would log of the probes of those [`operations`].
pub fn probes(load: Interval, nodes: &[NodeId], rules: &[Rule], limit: Duration) -> Vec<Probes> {
    let mut probes = Vec::new();
    for (&node, call) in
        nodes.iter().flat_map(|node| [Call::Read, Call::Write(1.into())].map(|call| (node, call)))
    {
        let mut successes = std::collections::BTreeSet::new();
        for due in (0..).map(|turn| load.from + GAP * turn).take_while(|due| due.0 < load.until.0) {
            let rule = rules.iter().rev().find(|rule| rule.covers(&call, node, due));
            let (fate, until) = rule.map_or((Fate::Succeed, due), |rule| (rule.fate, rule.during.until));
            let (last_served, waited) =
                (successes.range(..due.0).next_back().copied().map(Time), until.since(due));
            let outcome = match fate {
                Fate::Wait | Fate::Held | Fate::FailSlowly if waited > limit => ProbeOutcome::Slow {
                    last_served,
                    is_borderline: waited <= Objectives::by_a_slewing_clock(limit),
                },
                Fate::Succeed | Fate::Skewed | Fate::Wait | Fate::Held => ProbeOutcome::Prompt { sent: 1 },
                Fate::Hang | Fate::HeldInVain => ProbeOutcome::Slow { last_served, is_borderline: false },
                Fate::Break => ProbeOutcome::Unanswered { last_served },
                Fate::Unsent => ProbeOutcome::Unsent,
                Fate::Fail | Fate::FailSlowly | Fate::Untimed => continue,
            };
            match fate {
                Fate::Succeed | Fate::Skewed => _ = successes.insert((due + LATENCY).0),
                Fate::Wait => _ = successes.insert(until.0),
                Fate::FailSlowly if waited > limit => _ = successes.insert(until.0),
                _ => {}
            }
            probes.push(Probes { due: Interval { from: due, until: due }, count: 1, outcome });
        }
    }
    probes
}

/// `updated REVISION` is an acknowledged update, and `compacted REVISION` is that answer to a watch.
pub fn watch_operation(during: Interval, name: &str, rest: &str) -> Option<Op> {
    let revision = rest.parse().ok()?;
    let (call, reply) = match name {
        "updated" => {
            let update = Update { value: 1.into(), puts: vec![0], deletes: Vec::new() };
            (watch::Call::Update(update), watch::Reply::Revision(revision))
        }
        "compacted" => {
            let poll = serde_json::from_str(r#"{ "keys": [0, 1], "from": 1 }"#).unwrap();
            let batch = Batch { events: Vec::new(), progress: None, compacted: Some(revision) };
            (watch::Call::Poll(poll), watch::Reply::Batch(batch))
        }
        _ => return None,
    };
    let (id, outcome) = (OpId { worker: 0, seq: 0 }, Outcome::Ok { end: during.until, reply: reply.into() });
    Some(Op {
        id,
        call: call.into(),
        start: during.from,
        outcome,
        skew: Skew(1),
        host: None,
        node: None,
        revisions: None,
    })
}
