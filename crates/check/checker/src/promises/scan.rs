//! Scans and listings outside transactions. `docs/models/scan.md` has the rules.
//!
//! A scan need not be a snapshot, so it is a read of each name in its range, and each name is a linearizable register.
//! The register checker does the rest.

use std::collections::BTreeMap;
use std::ops::Range;

use history::scan::{Call, Name, Settings};
use history::{Anomaly, Found, KeyHistory, Model, Op, Outcome, TimeLimit, Value};
use rustc_hash::FxHashMap;

use super::{Indexed, Stop, Typed, flaw, source_of, typed};
use crate::budget::Exhausted;
use crate::diagnosis::{Diagnosis, Named};
use crate::group::GroupRules;
use crate::{CheckResult, Limits, check_values};

struct Scan<'a> {
    at: Indexed<'a>,
    range: Range<Name>,
    /// Sorted by name.
    entries: Vec<(Name, Option<&'a Value>)>,
}

impl GroupRules for Settings {
    /// The certificate is each written name's order in turn, up to its last `ok` operation.
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        let (time_limit, ops) = (TimeLimit::after(limits.time), typed::<Settings>(history.ops, |_| true));
        let (mut writes, mut scans) = (BTreeMap::<Name, Vec<(u32, Op)>>::new(), Vec::new());
        for op in &ops {
            let mut write = |name, call| writes.entry(name).or_default().push(as_register(op.at, call, None));
            match (op.call, op.reply) {
                (Call::Put { name, value }, _) => write(*name, history::Call::Write(value.clone())),
                (Call::Delete { name }, _) => write(*name, history::Call::Delete),
                (Call::Scan { from, to } | Call::List { from, to }, Some(reply)) => {
                    let mut entries = reply.entries();
                    entries.sort_by_key(|&(name, _)| name);
                    scans.push(Scan { at: op.at, range: *from..*to, entries });
                }
                (_, None) => {}
            }
        }
        if let Some(illegal) = impossible_scan(&ops, &scans) {
            return illegal;
        }
        let (mut certificate, mut undecided) = (Vec::new(), None);
        for (name, writes) in writes {
            let reads = scans.iter().filter(|scan| scan.range.contains(&name)).map(|scan| scan.read_of(name));
            let (indexes, ops): (Vec<u32>, Vec<Op>) = writes.into_iter().chain(reads).unzip();
            let Some(time) = time_limit.left() else {
                let reason = Exhausted::Time.describe(limits, "while checking each name");
                return CheckResult::Undecided { reason };
            };
            match check_values(
                KeyHistory { model: Model::Register, ops: &ops, ..history },
                &Limits { time, ..*limits },
            ) {
                CheckResult::Legal { order } => {
                    let needed =
                        order.iter().rposition(|&op| ops[op as usize].is_ok()).map_or(0, |last| last + 1);
                    certificate.extend(order[..needed].iter().map(|&op| indexes[op as usize]));
                }
                CheckResult::Illegal { kind, witness, .. } => {
                    return violation(history.ops, name, kind, &witness);
                }
                limit @ CheckResult::Undecided { .. } => undecided = Some(limit),
            }
        }
        undecided.unwrap_or(CheckResult::Legal { order: certificate })
    }
}

impl Scan<'_> {
    fn read_of(&self, name: Name) -> (u32, Op) {
        let entry = self.entries.binary_search_by_key(&name, |&(name, _)| name).map(|at| self.entries[at].1);
        let (call, reply) = match entry {
            Err(_) => (history::Call::Read, history::Reply::Saw(None)),
            Ok(Some(value)) => (history::Call::Read, history::Reply::Saw(Some(value.clone()))),
            // A listing shows only that the register was not empty, as a refused swap from `null` does.
            Ok(None) => (
                history::Call::Cas { expect: None, value: "".into() },
                history::Reply::Refused(Found::Untold),
            ),
        };
        as_register(self.at, call, Some(reply))
    }
}

fn as_register(
    Indexed { index, op }: Indexed,
    call: history::Call,
    reply: Option<history::Reply>,
) -> (u32, Op) {
    let outcome = match &op.outcome {
        Outcome::Ok { end, .. } => Outcome::Ok { end: *end, reply: reply.unwrap_or(history::Reply::Done) },
        other => other.clone(),
    };
    (index, Op { call, outcome, revisions: None, ..*op })
}

/// A scan that is a witness by itself.
fn impossible_scan(ops: &[Typed<Settings>], scans: &[Scan]) -> Option<CheckResult> {
    // The first put of each value to each name, and of any value.
    let mut puts = FxHashMap::<(Name, Option<&Value>), Indexed>::default();
    for op in ops {
        let Call::Put { name, value } = op.call else { continue };
        for value in [Some(value), None] {
            let first = puts.entry((*name, value)).or_insert(op.at);
            *first = std::cmp::min_by_key(*first, op.at, |put| (put.is_failed(), put.earliest()));
        }
    }
    let judge = |Scan { at, range, entries }: &Scan| {
        if let Some(pair) = entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return flaw(Anomaly::Duplicate, &[*at], format!("{at} returned name {} twice.", pair[0].0));
        }
        entries.iter().try_for_each(|entry @ (name, value)| {
            if !range.contains(name) {
                return flaw(
                    Anomaly::CorruptValue,
                    &[*at],
                    format!("{at} of {range:?} returned name {name}."),
                );
            }
            let seen = std::fmt::from_fn(|f| match value {
                Some(value) => write!(f, "{value} under name {name}"),
                None => write!(f, "name {name}"),
            });
            source_of(seen, puts.get(entry).copied(), *at).map(drop)
        })
    };
    scans.iter().find_map(|scan| {
        let Err(Stop::Flaw(flaw)) = judge(scan) else { return None };
        let Diagnosis { kind, explanation } = flaw.into();
        Some(CheckResult::Illegal { kind, explanation, witness: vec![scan.at.op.clone()] })
    })
}

/// Turns the witness of one name's register back into the table's operations.
fn violation(ops: &[Op], name: Name, kind: Anomaly, of_register: &[Op]) -> CheckResult {
    let by_id: FxHashMap<_, &Op> = ops.iter().map(|op| (op.id, op)).collect();
    let describe = |op: &Op| {
        let what = match (&op.call, op.reply()) {
            (history::Call::Write(value), _) => format!("wrote {value}"),
            (history::Call::Delete, _) => "removed it".to_owned(),
            (_, Some(history::Reply::Saw(Some(value)))) => format!("saw {value}"),
            (_, Some(history::Reply::Saw(None))) => "left it out".to_owned(),
            _ => "returned it".to_owned(),
        };
        format!("{} {what}", Named(by_id[&op.id]))
    };
    let steps: Vec<String> = of_register.iter().map(describe).collect();
    CheckResult::Illegal {
        kind: if kind == Anomaly::FalseRefusal { Anomaly::StaleRead } else { kind },
        explanation: format!("No order that respects time explains name {name}: {}.", steps.join(", then ")),
        witness: of_register.iter().map(|op| by_id[&op.id].clone()).collect(),
    }
}
