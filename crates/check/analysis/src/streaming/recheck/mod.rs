//! Decides the keys that could not be certified incrementally, by reading the record again.
//!
//! The incremental check drops operations, and a witness must hold against the key's whole history. So a suspect is
//! rechecked apart from its shard, which continues meanwhile. The first attempt is an `excerpt`: a few operations
//! fetched by id, which costs the same in the sixth hour as in the first minute. If that proves nothing, the record
//! is read again for the key's whole history, and the key is checked as in a file. Of a long list or FIFO queue only a
//! `projection` is read.

mod clocks;
mod damage;
mod early_drains;
mod excerpt;
mod further;
mod lookup;
mod losses;
mod parts;
mod projection;
mod second_pass;

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::Result;
use checker::CheckResult;
use history::{Anomaly, Found, Groups, Header, KeyHistory, Moment, Op, Reply, Time, Value, evidence};
use parking_lot::Mutex;
use rayon::prelude::*;
use record::{SuspectClocks, Timed, key_name};
use rustc_hash::{FxHashMap, FxHashSet};
use verdict::{Analysis, CheckConfig, UnknownKey, Violation, Writes};

use self::further::{Subject, Subjects};
use self::projection::{Projection, StuckTimes, project};
use crate::KeyVerdict;
use crate::streaming::StoredVerdict;
use crate::streaming::follow::{StuckAt, known_before};
use crate::streaming::later_ops::LaterOps;
use crate::streaming::overwrites::Overwrites;

pub use early_drains::{DrainedQueue, lost_messages};
pub use lookup::Lookup;

pub(crate) const BEHIND_A_GAP: &str = "the record has a gap, and what is missing may belong to this key";

/// Beyond this many suspects at once, reading the record again is quicker than an excerpt for each.
const EXCERPTS_AT_ONCE: usize = 16;
/// A key with more operations than this gets its excerpt or its projection regardless.
const BUSY_KEY: u32 = 100_000;
/// The check of a whole key takes about so many times the memory of its operations.
const CHECK_OVERHEAD: u32 = 4;
/// A record with at most this many operations is read again for every suspect, and so is any record of lists or
/// queues. The whole history tells a stale read from a lost write more reliably.
const SHORT_RECORD: u64 = 5_000_000;
/// How many bytes of operations are held for whole histories before they go to disk.
const MEMORY: usize = 128 << 20;

pub struct Suspect {
    pub key: u64,
    /// How many operations the key has had so far.
    pub operations: u32,
    /// The watermark at which the key got stuck.
    pub since: Moment,
    pub(crate) stuck_window: Option<StuckAt>,
    /// The violation, if the key's shard already has a confirmed witness.
    pub violation: Option<StoredVerdict>,
}

/// Drops the windows that [`Recheck::open`] would not use. A million suspects may wait while it reads the record.
pub(crate) fn drop_unused_windows(suspects: &mut [Suspect]) {
    for Suspect { operations, stuck_window, .. } in suspects.iter_mut().skip(EXCERPTS_AT_ONCE) {
        let is_unused =
            |stuck: &mut StuckAt| matches!(stuck, StuckAt::Window(window) if !window.may_lack_pending);
        stuck_window.take_if(|stuck| *operations <= BUSY_KEY && is_unused(stuck));
    }
}

/// A key that its shard did not follow to the end.
pub struct UnresolvedKey {
    pub key: u64,
    pub operations: u32,
    /// Whether its whole history is within the memory limit.
    pub fits: bool,
    pub(crate) later_ops: LaterOps,
    pub has_final_read: bool,
    /// Whether the key's shard found a violation in its whole history, and counted its lost writes.
    pub is_violated: bool,
    /// If the key is an at-least-once queue of which only some messages are in doubt, those.
    pub(crate) messages: Option<FxHashSet<Value>>,
}

pub struct Recheck {
    check_config: CheckConfig,
    /// Suspects whose history has not been read, and the watermark that each got stuck at.
    unread: FxHashMap<u64, Moment>,
    /// Those of the unread suspects that are only projected.
    unread_long: FxHashSet<u64>,
    /// Of the lists and queues.
    stuck_times: StuckTimes,
    violated: BTreeMap<u64, StoredVerdict>,
    first_of_kind: BTreeMap<Anomaly, u64>,
    /// The suspects that can be held whole, and have not been checked under causal bounds.
    not_widened: FxHashSet<u64>,
}

/// How the record ended.
pub struct Ending {
    /// [`Moment::NEVER`], unless there is a gap.
    pub watermark: Moment,
    pub drained: bool,
    /// As [`verdict::Facts::drained_at`].
    pub drained_at: BTreeMap<u64, Time>,
    /// The number of operations in the whole record, over all shares.
    pub operations: u64,
    pub header: Header,
}

impl Recheck {
    pub fn new(check_config: CheckConfig) -> Recheck {
        let (unread, unread_long, stuck_times, violated, first_of_kind, not_widened) = Default::default();
        Recheck { check_config, unread, unread_long, stuck_times, violated, first_of_kind, not_widened }
    }

    /// Confirms the violations that an excerpt can prove, and keeps the other suspects for a reading of the record.
    pub fn open(&mut self, suspects: Vec<Suspect>, record: &impl Lookup) -> Result<()> {
        for (index, Suspect { key, operations, since, stuck_window, violation }) in
            suspects.into_iter().enumerate()
        {
            let stuck_window = match stuck_window {
                Some(StuckAt::Window(stuck_window)) => Some(stuck_window),
                Some(StuckAt::Since(first)) => {
                    self.stuck_times.insert(key, first..since);
                    None
                }
                None => None,
            };
            let is_doubtful = stuck_window.as_ref().is_some_and(|window| window.may_lack_pending);
            if self.check_config.fits(operations) || self.check_config.model.properties().redelivers {
                self.not_widened.insert(key);
            }
            let stuck_window = stuck_window.filter(|_| index < EXCERPTS_AT_ONCE || operations > BUSY_KEY);
            if let Some(stored) = violation {
                self.add_violation(key, stored.load()?);
            } else if let Some(stuck_window) = stuck_window
                && let Some(key_verdict) =
                    excerpt::find_violation(key, stuck_window, &self.check_config.limits(), record)?
            {
                self.add_violation(key, key_verdict);
            } else if self.is_long(operations) && self.stuck_times.contains_key(&key) {
                self.unread.insert(key, since);
                self.unread_long.insert(key);
            } else if self.check_config.fits(operations) && !is_doubtful {
                self.unread.insert(key, since);
            }
        }
        Ok(())
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Reads the record as far as the suspects got stuck. A suspect that still has no witness waits for the end of
    /// the run.
    pub fn read_so_far(&mut self, record: &impl Lookup) -> Result<()> {
        let (mut unread, long) = (std::mem::take(&mut self.unread), std::mem::take(&mut self.unread_long));
        let Some(&until) = unread.values().max() else { return Ok(()) };
        unread.retain(|key, _| !long.contains(key));
        let as_recorded = |timed: &Timed| timed.op.clone();
        for (key, (key_verdict, _)) in self.check_projections(long, until, false, record, as_recorded)? {
            self.add_violation(key, key_verdict);
        }
        let buckets = gather(!unread.is_empty(), until, record, |timed| {
            unread.contains_key(&timed.key).then(|| (timed.key_name(), timed.op.clone()))
        })?;
        for bucket in buckets.into_buckets() {
            bucket.visit(|name, ops| {
                if let Some(key_verdict) = violation_before(&self.check_config, until, ops) {
                    self.add_violation(number(name), key_verdict);
                }
                io::Result::Ok(())
            })?;
        }
        Ok(())
    }

    pub fn violated_keys(&self) -> u64 {
        self.violated.len() as u64
    }

    /// The keys whose violations have been confirmed.
    pub fn violated(&self) -> impl Iterator<Item = u64> {
        self.violated.keys().copied()
    }

    /// For each kind that has been confirmed, the first key that had it.
    pub fn first_of_each_kind(&self) -> impl Iterator<Item = u64> {
        self.first_of_kind.values().copied()
    }

    /// `None` also if the witness can't be read back. That error ends the check when it closes.
    pub fn violation(&self, key: u64) -> Option<Violation> {
        let (kind, explanation, witness) = self.violated.get(&key)?.read().ok()??;
        Some(self.show(key, kind, explanation, &witness))
    }

    fn show(&self, key: u64, kind: Anomaly, explanation: String, witness: &[Op]) -> Violation {
        let streams = witness.iter().filter_map(|op| Some(op.host?.index() + 1)).max().unwrap_or(0);
        let (header, key) = (Header::of_run(self.check_config.model, streams), key_name(key));
        let witness = witness.iter().map(|op| history::jsonl::object(&header, &key, op)).collect();
        Violation::new(key, kind, explanation, witness)
    }

    /// Decides `keys`, which are all that the shards left undecided.
    pub fn close(
        mut self,
        mut keys: Vec<UnresolvedKey>,
        ending: &Ending,
        record: &impl Lookup,
        analysis: &mut Analysis,
        evidence: &mut (impl Write + Send),
    ) -> Result<()> {
        let (check_config, model) = (self.check_config, self.check_config.model.properties());
        let trusts_later_ops = model.overwrites && ending.operations > SHORT_RECORD;
        let long = keys.iter().filter(|it| self.is_long(it.operations)).map(|it| it.key);
        let projected =
            self.check_projections(long, ending.watermark, ending.drained, record, |timed| timed.op.clone())?;
        let is_wanted = |UnresolvedKey { key, fits, is_violated, .. }: &&UnresolvedKey| {
            let is_settled = *is_violated
                || trusts_later_ops && self.violated.get(key).is_some_and(StoredVerdict::is_minimal);
            !is_settled && !projected.contains_key(key) && (model.redelivers || *fits)
        };
        let wanted: FxHashMap<u64, &UnresolvedKey> =
            keys.iter().filter(is_wanted).map(|key| (key.key, key)).collect();
        let histories = gather(!wanted.is_empty(), ending.watermark, record, |timed| {
            let UnresolvedKey { operations, messages, .. } = wanted.get(&timed.key)?;
            messages.as_ref().is_none_or(|messages| parts::names_any(&timed.op, messages)).then_some(())?;
            let part = parts::part_of(&check_config, *operations, &timed.op);
            Some((format!("{}/{part}", timed.key_name()), timed.op.clone()))
        })?;
        drop(wanted);
        let mut checked = self.check_whole(histories, ending, analysis, evidence)?;
        checked.extend(
            projected.into_iter().map(|(key, (key_verdict, lost))| (key, (key_verdict.into(), lost))),
        );

        if model.overwrites && ending.watermark == Moment::NEVER {
            let is_undecided = |key: &u64| {
                let whole = checked.get(key).map(|(key_verdict, _)| key_verdict);
                !self.violated.contains_key(key) && whole.is_none_or(StoredVerdict::is_unknown)
            };
            let undecided =
                keys.iter().map(|unresolved_key| unresolved_key.key).filter(is_undecided).collect();
            let certified = second_pass::certify(&check_config, undecided, record, analysis, evidence)?;
            keys.retain(|unresolved_key| !certified.contains(&unresolved_key.key));

            let lacks_witness = |UnresolvedKey { key, .. }: &&UnresolvedKey| {
                !self.violated.get(key).is_some_and(StoredVerdict::is_minimal)
                    && checked.get(key).is_none_or(|(whole, _)| whole.is_unknown())
            };
            let registers = keys
                .iter()
                .filter(lacks_witness)
                .map(|it| (it.key, Subject::of(it, check_config.model, ending)));
            let violations = further::first_violations(&check_config, &registers.collect(), record)?;
            checked.extend(violations.into_iter().map(|(key, key_verdict)| (key, (key_verdict, 1))));
        }

        let (mut decided, mut losses) = (Vec::with_capacity(keys.len()), FxHashMap::default());
        for mut unresolved_key in keys {
            let UnresolvedKey { key, operations, later_ops, .. } = &mut unresolved_key;
            let violation = self.violated.remove(key).map(StoredVerdict::load).transpose()?;
            let violation = violation.map(|found| self.reconsider(found, &std::mem::take(later_ops)));
            let (whole, lost) = checked.remove(key).unzip();
            let whole = whole.map(StoredVerdict::load).transpose()?;
            losses.extend(lost.filter(|&lost| lost != 1).map(|lost| (*key, lost)));
            let key_verdict = match whole {
                // The message that an early drain did not find was delivered afterwards.
                Some(passed @ KeyVerdict::Passed { .. }) if ending.drained_at.contains_key(key) => passed,
                Some(KeyVerdict::Passed { .. }) if violation.is_some() => {
                    analysis.tally.contradict(&key_name(*key));
                    continue;
                }
                whole => combine(violation, whole, *operations),
            };
            decided.push((unresolved_key, StoredVerdict::from(key_verdict)));
        }
        drop(checked);
        let clocks = SuspectClocks::of(&analysis.streams, check_config.model);
        if let Some(clocks) = &clocks {
            self.doubt(clocks, &mut decided, ending, record)?;
        }

        let evidence = &mut evidence::Writer::new(evidence);
        let mut violated = Subjects::default();
        for (unresolved_key, stored) in decided {
            let mut key_verdict = stored.load()?;
            let UnresolvedKey { key, has_final_read, is_violated, .. } = unresolved_key;
            let name = key_name(key);
            if ending.watermark < Moment::NEVER || !(has_final_read || ending.drained) {
                self.defer_lost_write(&mut key_verdict);
            }
            if !is_violated && matches!(key_verdict, KeyVerdict::Violated { kind: Anomaly::LostWrite, .. }) {
                analysis.writes.lost += losses.get(&key).copied().unwrap_or(1);
            }
            match key_verdict {
                KeyVerdict::Violated { .. } => key_verdict.write_evidence(evidence, &name, &[])?,
                _ if ending.watermark < Moment::NEVER => {
                    analysis.tally.skip(UnknownKey { key: name, reason: BEHIND_A_GAP.into() });
                    continue;
                }
                KeyVerdict::Passed { .. } | KeyVerdict::Unknown { .. } => {}
            }
            if check_config.searches_violated_keys {
                let subject = Subject::of(&unresolved_key, check_config.model, ending);
                violated.extend(subject.reported_for(&key_verdict).map(|subject| (key, subject)));
            }
            key_verdict.enter(&mut analysis.tally, &ending.header, &name);
        }
        if check_config.searches_violated_keys && clocks.is_none() && ending.watermark == Moment::NEVER {
            for (key, further) in further::find(&check_config, violated.clone(), record)? {
                further.enter(
                    &mut analysis.tally,
                    &ending.header,
                    &key_name(key),
                    violated[&key].operations,
                    evidence,
                )?;
            }
        }
        if analysis.tally.keys().violated == 0 {
            analysis.writes.lost = 0;
        }
        Ok(evidence.flush()?)
    }

    /// Whether a key is better not checked whole.
    fn is_long(&self, operations: u32) -> bool {
        operations > BUSY_KEY || !self.check_config.fits(operations * CHECK_OVERHEAD)
    }

    /// The violations that the projections of the lists or queues among `keys` show, each with its number of lost writes.
    fn check_projections(
        &self,
        keys: impl IntoIterator<Item = u64>,
        until: Moment,
        drained: bool,
        record: &impl Lookup,
        shown: impl Fn(&Timed) -> Op,
    ) -> Result<FxHashMap<u64, (KeyVerdict, u64)>> {
        let keys =
            keys.into_iter().filter_map(|key| Some((key, self.stuck_times.get(&key)?.clone()))).collect();
        let verdicts = project(self.check_config.model, &keys, until, record, shown)?
            .map(|(key, Projection { ops, lost })| (key, (self.decide(until, drained, &ops), lost)));
        Ok(verdicts.filter(|(_, (key_verdict, _))| key_verdict.kind().is_some()).collect())
    }

    fn add_violation(&mut self, key: u64, mut key_verdict: KeyVerdict) {
        self.defer_lost_write(&mut key_verdict);
        if let Some(kind) = key_verdict.kind() {
            self.first_of_kind.entry(kind).or_insert(key);
        }
        self.violated.insert(key, key_verdict.into());
    }

    /// Until a key's final read or drain, a missing write may yet come back, and is not called lost.
    fn defer_lost_write(&self, key_verdict: &mut KeyVerdict) {
        if let KeyVerdict::Violated { kind: kind @ Anomaly::LostWrite, explanation, witness, .. } =
            key_verdict
            && let Some(diagnosis) = checker::diagnose_unfinished(self.check_config.model, witness)
        {
            (*kind, *explanation) = diagnosis;
        }
    }

    /// Tells a stale read from a lost write, by what a register did after its witness was found.
    fn reconsider(&self, mut key_verdict: KeyVerdict, later_ops: &LaterOps) -> KeyVerdict {
        if let KeyVerdict::Violated {
            kind: kind @ (Anomaly::LostWrite | Anomaly::StaleRead),
            explanation,
            witness,
            ..
        } = &mut key_verdict
            && self.check_config.model.properties().overwrites
        {
            (*kind, *explanation) = checker::reconsider(witness, &later_ops.ops, later_ops.is_whole);
        }
        key_verdict
    }

    /// Checks whole histories, and counts the writes that each has lost if it has lost any. A legal order is as long
    /// as its history, so it is written out at once.
    fn check_whole(
        &self,
        histories: Groups<Op>,
        ending: &Ending,
        analysis: &mut Analysis,
        evidence: &mut (impl Write + Send),
    ) -> io::Result<FxHashMap<u64, (StoredVerdict, u64)>> {
        let results = Mutex::new((
            FxHashMap::<_, (StoredVerdict, _)>::default(),
            analysis,
            evidence::Writer::new(evidence),
        ));
        let check_one = |part: &str, ops: &[Op]| {
            let key = number(part);
            let mut key_verdict = match ending.drained_at.get(&key) {
                Some(&at) if !ending.drained && ending.watermark == Moment::NEVER => {
                    early_drains::decide(&self.check_config, at, ops)
                }
                _ => self.decide(ending.watermark, ending.drained, ops),
            };
            let lost = if matches!(key_verdict, KeyVerdict::Violated { .. }) {
                losses::count(self.check_config.model, ops)
            } else {
                0
            };
            let writes = self.undetectable_writes(&key_verdict, ops, ending);
            let (key_verdicts, analysis, evidence) = &mut *results.lock();
            analysis.writes += writes;
            if let KeyVerdict::Passed { order, .. } = &mut key_verdict {
                let order = std::mem::take(order);
                if self.check_config.keep_certificates {
                    evidence.write(key, &evidence::Evidence::Afresh)?;
                    evidence.order(key, order.iter().map(|&index| ops[index as usize].id))?;
                }
            }
            let (joined, lost) = match key_verdicts.remove(&key) {
                Some((other, also_lost)) => (parts::join(key_verdict, other.load()?), lost + also_lost),
                None => (key_verdict, lost),
            };
            key_verdicts.insert(key, (joined.into(), lost));
            io::Result::Ok(())
        };
        histories.into_buckets().into_par_iter().try_for_each(|bucket| bucket.visit(check_one))?;
        let (key_verdicts, _, mut evidence) = results.into_inner();
        evidence.flush().map(|()| key_verdicts)
    }

    fn decide(&self, watermark: Moment, drained: bool, ops: &[Op]) -> KeyVerdict {
        if watermark < Moment::NEVER {
            return violation_before(&self.check_config, watermark, ops)
                .unwrap_or(KeyVerdict::Unknown { reason: BEHIND_A_GAP.into() });
        }
        KeyVerdict::on(
            KeyHistory { model: self.check_config.model, drained, ops },
            &self.check_config.limits(),
        )
    }

    /// A long record's violated keys are not counted, since only some of them are read again.
    fn undetectable_writes(&self, key_verdict: &KeyVerdict, ops: &[Op], ending: &Ending) -> Writes {
        match key_verdict {
            _ if !self.check_config.model.properties().overwrites => Writes::default(),
            KeyVerdict::Passed { order, .. } => {
                Overwrites::of_order(order.iter().map(|&at| &ops[at as usize]))
            }
            KeyVerdict::Violated { .. } if ending.operations <= SHORT_RECORD => Overwrites::of_violated(ops),
            KeyVerdict::Violated { .. } | KeyVerdict::Unknown { .. } => Writes::default(),
        }
    }
}

/// Finds a witness that ended before `watermark`, which nothing that began later can make legal.
pub(crate) fn violation_before(
    check_config: &CheckConfig,
    watermark: Moment,
    ops: &[Op],
) -> Option<KeyVerdict> {
    let known: Vec<Op> = ops.iter().filter_map(|op| known_before(watermark, op)).collect();
    let (whole, limits) =
        (KeyHistory { model: check_config.model, drained: false, ops }, check_config.limits());
    let key_verdict = KeyVerdict::verify(whole, limits.time, || {
        match checker::check(KeyHistory { ops: &known, ..whole }, &limits) {
            CheckResult::Legal { .. } => {
                CheckResult::Undecided { reason: "more operations may follow".into() }
            }
            check_result => check_result,
        }
    });
    key_verdict.is_violated_before(watermark).then_some(key_verdict)
}

/// Whether a witness that was found during the run is certainly minimal. Swaps that were under way then counted as plain
/// writes, which can explain a refusal or lead to a pending swap, and so can make more operations seem necessary.
pub(crate) fn is_minimal(key_verdict: &KeyVerdict) -> bool {
    let KeyVerdict::Violated { witness, .. } = key_verdict else { return false };
    witness.len() <= 3 && witness.iter().all(|op| op.reply() != Some(&Reply::Refused(Found::Untold)))
}

/// Groups the `item` of each operation that has one by its name. The record is read only if `any` may have one.
fn gather(
    any: bool,
    until: Moment,
    record: &impl Lookup,
    item: impl FnMut(&Timed) -> Option<(String, Op)>,
) -> Result<Groups<Op>> {
    Ok(gather_with_damage(any, until, record, item)?.0)
}

/// As [`gather`], and says what was left out.
fn gather_with_damage(
    any: bool,
    until: Moment,
    record: &impl Lookup,
    mut item: impl FnMut(&Timed) -> Option<(String, Op)>,
) -> Result<(Groups<Op>, damage::Damage)> {
    let (mut groups, mut damage) = (Groups::new(MEMORY), damage::Damage::default());
    if any {
        record.scan(until, &mut |timed| {
            let Some((name, op)) = item(timed) else { return Ok(()) };
            damage.admit(&name, op).map_or(Ok(()), |op| groups.add(&name, &op))
        })?;
    }
    Ok((groups, damage))
}

/// The key of a name such as `k7`, or `k7/2` for one part of it.
fn number(name: &str) -> u64 {
    name[1..].split('/').next().and_then(|digits| digits.parse().ok()).expect("it was named by `key_name`")
}

/// Combines a violation that was found during the run with the verdict on the key's whole history. Either may be
/// absent.
fn combine(violation: Option<KeyVerdict>, whole: Option<KeyVerdict>, operations: u32) -> KeyVerdict {
    match (violation, whole) {
        (Some(violation), None | Some(KeyVerdict::Unknown { .. })) => violation,
        (_, Some(key_verdict)) => key_verdict,
        (None, None) => KeyVerdict::Unknown {
            reason: format!(
                "reached the memory limit: its {operations} operations must be checked as a whole"
            ),
        },
    }
}
