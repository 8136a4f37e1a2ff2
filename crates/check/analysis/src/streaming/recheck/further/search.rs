//! Finds one key's anomalies one after another, by waiving each and checking again.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};

use checker::{CheckResult, Limits};
use history::{Anomaly, GroupModel, Header, KeyHistory, Model, Op, OpId, TimeLimit, evidence, jsonl};
use rustc_hash::FxHashMap;
use verdict::{Tally, Violation};

use super::replies::{anomalies_in, hides_a_loss};
use super::waivers::Waivers;
use crate::KeyVerdict;
use crate::streaming::StoredVerdict;

/// One confirmed witness of each kind is enough, and nearly every one is confirmed.
const CANDIDATES_OF_A_KIND: usize = 3;

/// A witness that the verifier has yet to see.
pub(super) struct Candidate {
    kind: Anomaly,
    explanation: String,
    pub witness: Vec<Op>,
    /// Whether the witness has an operation that an earlier anomaly involved.
    has_waived: bool,
}

pub(super) struct Search {
    model: Model,
    pub limits: Limits,
    /// The anomaly that the key is already reported for, and the last operation of its witness.
    reported: Option<(Anomaly, OpId)>,
    pub waivers: Waivers,
    pub candidates: Vec<Candidate>,
    /// What the waived replies also show. None of that has a minimal witness, since each reply is illegal without it.
    hidden: BTreeSet<Anomaly>,
}

/// A key's violations other than the one that it is already reported for, one of each kind.
#[derive(Default)]
pub(crate) struct Further {
    pub violations: Vec<StoredVerdict>,
    /// Whether the key may have an anomaly of yet another kind.
    pub is_partial: bool,
    /// How many operations the anomalies involve.
    waived: u64,
}

impl Search {
    pub fn new(model: Model, limits: Limits, reported: Option<(Anomaly, OpId)>) -> Search {
        Search {
            model,
            limits,
            reported,
            waivers: Waivers::default(),
            candidates: Vec::new(),
            hidden: BTreeSet::new(),
        }
    }

    /// Waives anomalies until `ops` are legal, and returns whether that took no longer than the time limit.
    /// `recorded` has each of `ops` as it is in the record, and is the end of a key that was read back if it is `drained`.
    pub fn run(&mut self, recorded: KeyHistory, ops: Vec<Op>) -> bool {
        panic::catch_unwind(AssertUnwindSafe(|| self.waive_until_legal(recorded, ops))).unwrap_or(false)
    }

    fn waive_until_legal(&mut self, recorded: KeyHistory, mut ops: Vec<Op>) -> bool {
        if let Some(GroupModel::Log(settings)) = self.model.group() {
            let mut is_decided = true;
            for check_result in checker::each_broken_rule(settings, &ops) {
                if let CheckResult::Illegal { kind, explanation, witness } = check_result {
                    self.note(Candidate { kind, explanation, witness, has_waived: false });
                } else {
                    is_decided = false;
                }
            }
            return is_decided;
        }
        let by_id: FxHashMap<OpId, &Op> = recorded.ops.iter().map(|op| (op.id, op)).collect();
        let as_recorded = |shown: &Op| {
            let op = by_id[&shown.id];
            verifier::as_write(op).filter(|_| shown.call != op.call).unwrap_or_else(|| op.clone())
        };
        let (time_limit, mut drained) = (TimeLimit::after(self.limits.time), recorded.drained);
        while let Some(time) = time_limit.left() {
            ops = ops.into_iter().filter_map(|op| self.waivers.apply(op)).collect();
            let history = KeyHistory { drained, ops: &ops, ..recorded };
            let (kind, explanation, shown) = match checker::check(history, &Limits { time, ..self.limits }) {
                CheckResult::Legal { .. } => {
                    self.hidden.extend(anomalies_in(recorded, |op| self.waivers.has(op)));
                    return true;
                }
                CheckResult::Undecided { .. } => return false,
                CheckResult::Illegal { kind, explanation, witness } => (kind, explanation, witness),
            };
            let witness: Vec<Op> = shown.iter().map(as_recorded).collect();
            let has_waived = witness.iter().any(|op| self.waivers.has(op));
            let mut candidate = Candidate { kind, explanation, witness, has_waived };
            candidate.diagnose(recorded);
            let kind = self.note(candidate);
            if hides_a_loss(kind, &shown, recorded) {
                self.hidden.insert(Anomaly::LostWrite);
            }
            if self.model.properties().redelivers && kind == Anomaly::LostWrite && drained {
                drained = false;
            } else if !self.waivers.add(self.model, kind, &shown, &ops) {
                return false;
            }
        }
        false
    }

    /// Returns the anomaly's kind. A reported loss is not also a stale read, but a reported stale read may turn out a loss.
    fn note(&mut self, candidate: Candidate) -> Anomaly {
        let (kind, last) = (candidate.kind, candidate.witness.last().map(|op| op.id));
        let is_same = |reported, id| {
            reported == kind
                || Some(id) == last && (reported, kind) == (Anomaly::LostWrite, Anomaly::StaleRead)
        };
        let is_alike = |other: &&Candidate| (other.kind, other.has_waived) == (kind, candidate.has_waived);
        if !self.reported.is_some_and(|(reported, id)| is_same(reported, id))
            && self.candidates.iter().filter(is_alike).count() < CANDIDATES_OF_A_KIND
        {
            self.candidates.push(candidate);
        }
        kind
    }

    /// Has the verifier confirm the candidates, each against the history that `history_of` gives for its index.
    pub fn confirm<'a>(self, history_of: impl Fn(usize) -> KeyHistory<'a>) -> Further {
        let mut further = Further { waived: self.waivers.count() as u64, ..Further::default() };
        let mut unconfirmed = Vec::from_iter(self.hidden);
        let is_listed = |further: &Further, kind| {
            further.has(kind) || self.reported.is_some_and(|(reported, _)| reported == kind)
        };
        for (index, Candidate { kind, explanation, witness, .. }) in self.candidates.into_iter().enumerate() {
            if is_listed(&further, kind) {
                continue;
            }
            let (history, length) = (history_of(index), witness.len());
            let claim = || CheckResult::Illegal { kind, explanation, witness };
            match KeyVerdict::verify(history, self.limits.time, claim) {
                // One of a group's operations is illegal by itself, so this anomaly has no minimal witness.
                KeyVerdict::Violated { witness, .. }
                    if witness.len() < length && history.model.group().is_some() =>
                {
                    unconfirmed.push(kind)
                }
                KeyVerdict::Violated { kind, .. } if is_listed(&further, kind) => {}
                violation @ KeyVerdict::Violated { .. } => further.violations.push(violation.into()),
                _ => unconfirmed.push(kind),
            }
        }
        further.is_partial = unconfirmed.into_iter().any(|kind| !is_listed(&further, kind));
        further
    }
}

impl Candidate {
    /// What a key did next tells a stale read from a lost write, so the name must come from a history with no waivers.
    fn diagnose(&mut self, KeyHistory { model, drained, ops }: KeyHistory) {
        if !self.kind.is_of_revisions()
            && let Some(diagnosis) = checker::diagnose(model, &self.witness, ops, drained)
        {
            (self.kind, self.explanation) = diagnosis;
        }
    }
}

impl Further {
    /// Adds the violations to those of a `key` that is already in `tally`.
    pub fn enter(
        self,
        tally: &mut Tally,
        header: &Header,
        key: &str,
        operations: u32,
        evidence: &mut evidence::Writer<impl Write>,
    ) -> io::Result<()> {
        for violation in self.violations {
            let KeyVerdict::Violated { proof, kind, explanation, witness } = violation.load()? else {
                continue;
            };
            evidence.witness(key, &witness)?;
            let witness = witness.iter().map(|op| jsonl::object(header, key, op)).collect();
            tally.violate_again(proof, Violation::new(key.to_owned(), kind, explanation, witness));
        }
        if !self.is_partial {
            tally.count_as_searched(u64::from(operations).saturating_sub(self.waived));
        }
        Ok(())
    }

    fn has(&self, kind: Anomaly) -> bool {
        self.violations.iter().any(|violation| violation.kind() == Some(kind))
    }

    /// Adds what was found in another part of the key.
    pub(super) fn merge(&mut self, other: Further) {
        self.is_partial |= other.is_partial;
        self.waived += other.waived;
        for violation in other.violations {
            if !violation.kind().is_some_and(|kind| self.has(kind)) {
                self.violations.push(violation);
            }
        }
    }
}
