//! One share of a group model's key groups. Each is checked whole once it has retired, and again at the end of the run.
//!
//! A group retires when a final read succeeds, and its operations then move to disk (`spill`). A later fault may still
//! damage its data, so a pass needs another final read after the last heal. Any operation on a retired group voids the
//! group's verdict, and its next final read has the whole history checked again.
//!
//! A group that stays in use for long is also checked early, each time its age has grown by half, so that a violation
//! need not wait for it to retire. An early check can find a violation, but never a pass.

mod eviction;

use std::collections::BTreeSet;
use std::io::{self, Write};

use history::evidence::{self, Evidence};
use history::{Anomaly, Call, Counts, KeyHistory, Moment, Op, Time};
use record::{Timed, key_name};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use verdict::{Analysis, CheckConfig, Questions, UnknownKey};
use verifier::Certified;

use self::eviction::{EvictedGroups, GroupBounds};
use crate::KeyVerdict;
use crate::streaming::arrivals::{Due, Frontier};
use crate::streaming::recheck::{BEHIND_A_GAP, Suspect, UnresolvedKey, violation_before};
use crate::streaming::shard::lowest;
use crate::streaming::spill::{Counted, Piece, Spill};
use crate::streaming::{Scratch, checkpoint, nanos};

/// The age in nanoseconds at which a group is first checked early. Most groups have retired by then.
const FIRST_EARLY_CHECK: i128 = 2_000_000_000;

pub struct GroupShard<W> {
    check_config: CheckConfig,
    groups: FxHashMap<u64, Group>,
    evicted: EvictedGroups,
    named: GroupBounds,
    /// The groups that the checkpoint from which this was restored may have left out.
    left_out: GroupBounds,
    /// Groups that have had a final read, by when it ended.
    retiring: BTreeSet<(Moment, u64)>,
    /// When each open group is next checked early, and when its first operation began.
    early_checks: BTreeSet<(Moment, u64, Moment)>,
    watermark: Moment,
    /// What every check of a whole group has counted, and what of that a later check has replaced.
    counted: Counted,
    replaced: Counted,
    first_expiry: Moment,
    spill: Spill,
    evidence: evidence::Writer<W>,
}

#[derive(Serialize, Deserialize)]
struct Group {
    #[serde(skip)]
    state: State,
    operations: u32,
    /// About how much memory its whole history takes. One reply may hold thousands of values.
    bytes: u64,
    unspilled_bytes: u64,
    has_retired: bool,
    /// The operations that are not in memory.
    #[serde(skip)]
    spilled: Option<Piece>,
    /// The latest end of an `ok` operation, and of a write among those that is no final read.
    last_end: i64,
    last_write: i64,
    /// The earliest start of the latest final read that succeeded.
    last_final_read: Option<i64>,
    was_violated: bool,
}

#[derive(Default)]
enum State {
    /// With the operations that have not been spilled.
    Open(Vec<Op>),
    Passed(Certified),
    /// The recheck holds the group's witness.
    Violated(Anomaly),
    Undecided(Box<str>),
    /// The group outgrew the memory limit, has a witness that its whole history did not repeat, or had retired by a
    /// checkpoint.
    #[default]
    Unresolved,
}

impl<W: Write> GroupShard<W> {
    pub fn new(check_config: CheckConfig, evidence: W, scratch: &Scratch) -> GroupShard<W> {
        let (groups, retiring, early_checks, counted, replaced) = Default::default();
        GroupShard {
            check_config,
            groups,
            evicted: EvictedGroups::new(scratch),
            named: GroupBounds::default(),
            left_out: GroupBounds::default(),
            retiring,
            early_checks,
            watermark: Moment::BEGINNING,
            counted,
            replaced,
            first_expiry: Moment::NEVER,
            spill: Spill::new(scratch.clone()),
            evidence: evidence::Writer::new(evidence),
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        checkpoint::put(out, &(&self.groups, &self.retiring, &self.early_checks, &self.watermark));
        checkpoint::put(
            out,
            &(&self.named, if self.evicted.is_empty() { &self.left_out } else { &self.named }),
        );
        // The spill stays behind, so only a group that is wholly in memory can be checked any further.
        let in_memory = self.groups.iter().filter_map(|(key, group)| match (&group.state, group.spilled) {
            (State::Open(ops), None) => Some((key, ops)),
            _ => None,
        });
        checkpoint::put(out, &Vec::from_iter(in_memory));
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        (self.groups, self.retiring, self.early_checks, self.watermark) = checkpoint::take(bytes)?;
        (self.named, self.left_out) = checkpoint::take(bytes)?;
        for (key, ops) in checkpoint::take::<Vec<(u64, Vec<Op>)>>(bytes)? {
            self.groups.entry(key).and_modify(|group| group.state = State::Open(ops));
        }
        Ok(())
    }

    pub fn is_partial(&self) -> bool {
        !self.left_out.is_empty()
    }

    /// Returns the groups that were found to be violated.
    pub fn advance<'a>(
        &mut self,
        frontier: Frontier,
        due: impl Iterator<Item = Due<'a>>,
    ) -> io::Result<Vec<Suspect>> {
        let (due, mut reopened) = (Vec::from_iter(due), Vec::new());
        self.recall(due.iter().map(|due| due.key))?;
        due.into_iter().for_each(|due| self.add(due.timed, &mut reopened));
        self.watermark = self.watermark.max(frontier.watermark.min(frontier.gap));
        let later = self.retiring.split_off(&(self.watermark, 0));
        let mut complete: Vec<u64> =
            std::mem::replace(&mut self.retiring, later).iter().map(|&(_, key)| key).collect();
        if self.watermark == Moment::NEVER {
            complete = self.groups.keys().copied().collect();
        }
        self.recall(complete.iter().copied())?;
        let decided = complete.into_iter().filter_map(|key| self.decide(key).transpose());
        let mut suspects = decided.collect::<io::Result<Vec<_>>>()?;
        if self.watermark == Moment::NEVER {
            self.visit_reopened(|shard, key| shard.decide(key).map(|suspect| suspects.extend(suspect)))?;
        }
        // After the last heal every worker reads a group at once, and those groups together may not fit in memory.
        reopened.into_iter().try_for_each(|key| self.spill_open(key))?;
        let later = self.early_checks.split_off(&(self.watermark, 0, Moment::BEGINNING));
        let due = std::mem::replace(&mut self.early_checks, later);
        self.recall(due.iter().map(|&(_, key, _)| key))?;
        for (_, key, began) in due {
            suspects.extend(self.check_early(key, began)?);
        }
        self.keep_to_budget()?;
        Ok(suspects)
    }

    /// Adds the group to `reopened` if it had retired.
    fn add(&mut self, Timed { key, op, is_final, .. }: &Timed, reopened: &mut Vec<u64>) {
        let group = self.groups.entry(*key).or_insert_with(|| {
            self.early_checks.insert((Moment(op.earliest().0 + FIRST_EARLY_CHECK), *key, op.earliest()));
            let may_have_a_past = self.left_out.may_have(*key);
            self.named.insert(*key);
            Group::new(if may_have_a_past { State::Unresolved } else { State::Open(Vec::new()) })
        });
        self.evicted.open_bytes += group.note(op, *is_final);
        match &mut group.state {
            state if group.bytes > self.check_config.key_memory => *state = State::Unresolved,
            State::Unresolved => {}
            State::Open(ops) => ops.push(op.clone()),
            state => *state = State::Open(vec![op.clone()]),
        }
        if group.has_retired {
            reopened.push(*key);
        }
        if *is_final && op.is_ok() {
            self.retiring.insert((op.latest(), *key));
        }
    }

    fn spill_open(&mut self, key: u64) -> io::Result<()> {
        if let Some(Group { state: State::Open(ops), spilled, unspilled_bytes, .. }) =
            self.groups.get_mut(&key)
            && !ops.is_empty()
        {
            *spilled = Some(self.spill.append(*spilled, &std::mem::take(ops), None)?);
            *unspilled_bytes = 0;
        }
        Ok(())
    }

    fn check_early(&mut self, key: u64, began: Moment) -> io::Result<Option<Suspect>> {
        let Some(group) = self.groups.get_mut(&key).filter(|group| !group.has_retired) else {
            return Ok(None);
        };
        let (State::Open(recent), since) = (&group.state, self.watermark) else { return Ok(None) };
        let (mut ops, _) = self.spill.load(group.spilled)?;
        ops.extend_from_slice(recent);
        let Some(key_verdict) = violation_before(&self.check_config, since, &ops) else {
            self.early_checks.insert((Moment(since.0 + (since.0 - began.0) / 2), key, began));
            return Ok(None);
        };
        group.was_violated = true;
        Ok(Some(Suspect {
            key,
            operations: group.operations,
            since,
            stuck_window: None,
            violation: Some(key_verdict.into()),
        }))
    }

    fn decide(&mut self, key: u64) -> io::Result<Option<Suspect>> {
        let Some(group) = self.groups.get_mut(&key) else { return Ok(None) };
        let State::Open(recent) = &mut group.state else { return Ok(None) };
        // An operation that has not ended by the watermark may have seen one that has not arrived.
        if self.watermark < Moment::NEVER && Moment(group.last_end.into()) >= self.watermark {
            self.retiring.insert((Moment(group.last_end.into()), key));
            return Ok(None);
        }
        let (mut ops, replaced) = self.spill.load(group.spilled)?;
        let spilled = ops.len();
        ops.append(recent);

        let history = KeyHistory {
            model: self.check_config.model,
            drained: group.last_final_read.is_some(),
            ops: &ops,
        };
        let mut counted = Counted { unobserved: checker::unobserved_writes(history), ..Counted::default() };
        checker::count(history, &mut counted.counts);
        self.first_expiry = checker::first_expiry(history).unwrap_or(Moment::NEVER).min(self.first_expiry);
        let key_verdict = KeyVerdict::on(history, &self.check_config.limits());
        if self.check_config.keep_certificates && matches!(key_verdict, KeyVerdict::Passed { .. }) {
            if spilled > 0 {
                self.evidence.write(&*key_name(key), &Evidence::Afresh)?;
            }
            key_verdict.write_evidence(&mut self.evidence, &key_name(key), &ops)?;
        }
        let mut suspect = None;
        group.state = match key_verdict {
            KeyVerdict::Passed { .. } | KeyVerdict::Unknown { .. } if group.was_violated => State::Unresolved,
            KeyVerdict::Passed { proof, .. } => State::Passed(proof),
            KeyVerdict::Unknown { reason } => State::Undecided(reason.into()),
            KeyVerdict::Violated { kind, .. } => {
                counted.lost =
                    checker::lost_writes(history, &counted.counts).max((kind == Anomaly::LostWrite).into());
                group.was_violated = true;
                let (operations, since) = (group.operations, self.watermark);
                suspect = Some(Suspect {
                    key,
                    operations,
                    since,
                    stuck_window: None,
                    violation: Some(key_verdict.into()),
                });
                // A loss under another name, such as a transaction's cycle, also needs a read after the last heal.
                State::Violated(if counted.lost > 0 { Anomaly::LostWrite } else { kind })
            }
        };
        if self.watermark < Moment::NEVER {
            group.spilled = Some(self.spill.append(group.spilled, &ops[spilled..], Some(&counted))?);
            (group.has_retired, group.unspilled_bytes) = (true, 0);
        }
        for (total, more) in [(&mut self.counted, counted), (&mut self.replaced, replaced)] {
            total.counts += &more.counts;
            total.lost += more.lost;
            total.unobserved += more.unobserved;
        }
        Ok(suspect)
    }

    /// The first groups from the one numbered `from` that lack a final read which began after their last acknowledged write and
    /// after `healed`, up to `limit` of them, in no order.
    pub fn unread(&self, healed: Option<Time>, from: u64, limit: usize) -> io::Result<Vec<u64>> {
        let mut keys = self.evicted.find(from, limit, |group| group.is_unread(healed))?;
        let in_memory = self.groups.iter().filter(|(key, group)| **key >= from && group.is_unread(healed));
        keys.extend(in_memory.map(|(&key, _)| key));
        Ok(lowest(keys, limit))
    }

    /// Counts the groups that were not violated, after the last [`advance`](Self::advance). Returns the others.
    pub fn conclude(mut self, questions: &Questions) -> io::Result<(Analysis, Vec<UnresolvedKey>)> {
        self.evidence.flush()?;
        let mut analysis = Analysis::none(&self.check_config, questions);
        // Values also expire while the final reads wait, and a pass needs one that did so before.
        let expired_late = questions.healed.is_some_and(|healed| healed.exact() < self.first_expiry);
        let is_kept = |(name, _): &(&str, u64)| !(expired_late && *name == history::ttl::READS_AFTER_EXPIRY);
        for (name, number) in self.counted.counts.iter().filter(is_kept) {
            analysis.counts.add(name.to_owned(), number - self.replaced.counts.get(name));
        }
        analysis.writes.lost = self.counted.lost - self.replaced.lost;
        analysis.writes.unobserved = self.counted.unobserved - self.replaced.unobserved;
        analysis.writes.excused = analysis.counts.get(Counts::EXCUSED_WRITES);
        let mut others = Vec::new();
        let mut enter = |key, group: Group| {
            // A violation stands whether or not the read that could rename it was answered.
            let is_owed = group.last_final_read.is_none() || !matches!(group.state, State::Violated(_));
            analysis.unread += u64::from(is_owed && group.is_unread(questions.healed));
            let Group { state, operations, bytes, last_final_read, .. } = group;
            let has_final_read = last_final_read.is_some();
            let unknown = |reason: &str| UnknownKey { key: key_name(key), reason: reason.into() };
            match state {
                State::Passed(_) if self.watermark < Moment::NEVER => {
                    analysis.tally.skip(unknown(BEHIND_A_GAP))
                }
                State::Passed(proof) => analysis.tally.pass(proof),
                State::Undecided(reason) => analysis.tally.give_up(unknown(&reason)),
                State::Open(_) | State::Violated(_) | State::Unresolved => {
                    let is_violated = matches!(state, State::Violated(_));
                    others.push(UnresolvedKey {
                        messages: None,
                        key,
                        operations,
                        has_final_read,
                        fits: bytes <= self.check_config.key_memory,
                        is_violated,
                        later_ops: Default::default(),
                    });
                }
            }
        };
        self.groups.into_iter().for_each(|(key, group)| enter(key, group));
        self.evicted.drain(enter)?;
        Ok((analysis, others))
    }
}

impl Group {
    fn new(state: State) -> Group {
        Group {
            state,
            operations: 0,
            bytes: 0,
            unspilled_bytes: 0,
            has_retired: false,
            spilled: None,
            last_end: i64::MIN,
            last_write: i64::MIN,
            last_final_read: None,
            was_violated: false,
        }
    }

    /// Returns about how much memory the operation takes.
    fn note(&mut self, op: &Op, is_final: bool) -> u64 {
        self.operations = self.operations.saturating_add(1);
        let bytes = op.footprint() as u64;
        (self.bytes, self.unspilled_bytes) = (self.bytes + bytes, self.unspilled_bytes + bytes);
        if !op.is_ok() {
            return bytes;
        }
        self.last_end = self.last_end.max(nanos(op.latest()));
        if is_final {
            self.last_final_read = self.last_final_read.max(Some(nanos(op.earliest())));
        } else if !matches!(&op.call, Call::Group(call) if call.observes()) {
            self.last_write = self.last_write.max(nanos(op.latest()));
        }
        bytes
    }

    /// Another read adds to a violation only by telling a lost write from a stale read.
    fn is_unread(&self, healed: Option<Time>) -> bool {
        self.last_final_read.is_none_or(|began| {
            let is_last = began > self.last_write && healed.is_some_and(|healed| began > healed.0);
            !is_last && !matches!(self.state, State::Violated(kind) if kind != Anomaly::LostWrite)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use history::log::{Call, Poll, Reply, Send, Settings};
    use history::{Model, OpId, Outcome, Skew, eventual, lock, set, transaction, ttl};

    use super::*;

    const SECOND: i64 = 1_000_000_000;

    fn send(second: i64, offset: u64) -> Timed {
        let op = Op {
            id: OpId { worker: 0, seq: second as u64 },
            call: Call::Send(Send { messages: vec![(0, second.into())], transaction: None }).into(),
            start: Time(second * SECOND),
            outcome: Outcome::Ok {
                end: Time(second * SECOND + 1),
                reply: Reply::Sent { offsets: vec![offset] }.into(),
            },
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        };
        Timed { key: 7, op, is_final: false, orphan: false, is_late: false, margin: Default::default() }
    }

    fn shard(model: Model) -> GroupShard<io::Sink> {
        let check_config = CheckConfig {
            model,
            all_keys_are_home_keys: false,
            timeout: Duration::from_secs(1),
            key_timeout: Duration::from_secs(600),
            key_memory: 1 << 30,
            keep_certificates: false,
            searches_violated_keys: false,
            payloads: Default::default(),
            duration: Duration::ZERO,
        };
        GroupShard::new(check_config, io::sink(), &Scratch::default())
    }

    /// An operation of a lock that takes no time. A read is a final read.
    fn lock_op(second: i64, call: lock::Call, reply: lock::Reply) -> Timed {
        let outcome = Outcome::Ok { end: Time(second * SECOND), reply: reply.into() };
        let op = Op { call: call.into(), outcome, ..send(second, 0).op };
        Timed {
            key: 7,
            op,
            is_final: call == lock::Call::Read,
            orphan: false,
            is_late: false,
            margin: Default::default(),
        }
    }

    fn lock_read(second: i64, resource: Option<u64>) -> Timed {
        lock_op(second, lock::Call::Read, lock::Reply::Resource(resource))
    }

    /// Takes in one operation, and returns how many violations that reveals.
    fn take(shard: &mut GroupShard<io::Sink>, timed: &Timed) -> usize {
        let frontier = Frontier { watermark: Time(timed.op.start.0 + SECOND).exact(), gap: Moment::NEVER };
        let due = Due { key: timed.key, earliest: timed.op.start.0, timed };
        shard.advance(frontier, [due].into_iter()).unwrap().len()
    }

    /// A lock that was taken over once, and was written at 20 s.
    fn written_lock() -> GroupShard<io::Sink> {
        let mut shard = shard(lock::Settings::default().into());
        take(&mut shard, &lock_op(0, lock::Call::Acquire, lock::Reply::Granted { token: 1 }));
        take(&mut shard, &lock_op(10, lock::Call::Acquire, lock::Reply::Granted { token: 2 }));
        take(&mut shard, &lock_op(20, lock::Call::Write { token: 2 }, lock::Reply::Done));
        shard
    }

    #[test]
    fn a_retired_group_leaves_memory_and_is_checked_again_after_the_last_heal() {
        let healed = Some(Time(50 * SECOND));
        for (resource, violations) in [(Some(2), 0), (None, 1)] {
            let mut shard = written_lock();
            take(&mut shard, &lock_read(30, Some(2)));
            assert!(matches!(shard.groups[&7].state, State::Passed(_)));
            assert_eq!(shard.unread(healed, 0, 9).unwrap().len(), 1);

            take(&mut shard, &Timed { is_final: false, ..lock_read(60, resource) });
            assert!(matches!(&shard.groups[&7].state, State::Open(ops) if ops.is_empty()));
            assert_eq!(take(&mut shard, &lock_read(70, Some(2))), violations);

            shard.advance(Frontier { watermark: Moment::NEVER, gap: Moment::NEVER }, [].into_iter()).unwrap();
            let (analysis, violated) = shard.conclude(&Questions { healed, ..Questions::default() }).unwrap();
            assert_eq!(
                (analysis.unread, analysis.counts.get("takeovers"), violated.len()),
                (0, 1, violations)
            );
        }
    }

    #[test]
    fn a_write_that_is_missing_at_retirement_is_lost_only_if_it_still_is_after_the_last_heal() {
        let set_op = |second: i64, call: set::Call, reply: set::Reply| {
            let (is_final, outcome) =
                (call == set::Call::Read, Outcome::Ok { end: Time(second * SECOND), reply: reply.into() });
            Timed { op: Op { call: call.into(), outcome, ..send(second, 0).op }, is_final, ..send(second, 0) }
        };
        let healed = Some(Time(50 * SECOND));
        for (last_read, lost) in [(Some(vec![7.into()]), 0), (Some(vec![]), 1), (None, 1)] {
            let mut shard = shard(set::Settings::default().into());
            take(&mut shard, &set_op(0, set::Call::Add { value: 7.into() }, set::Reply::Done));
            assert_eq!(take(&mut shard, &set_op(1, set::Call::Read, set::Reply::Values(vec![]))), 1);
            assert_eq!(shard.unread(healed, 0, 9).unwrap().len(), 1);
            if let Some(values) = last_read {
                assert_eq!(take(&mut shard, &set_op(60, set::Call::Read, set::Reply::Values(values))), 1);
                assert_eq!(shard.unread(healed, 0, 9).unwrap().len(), 0);
            }
            shard.advance(Frontier { watermark: Moment::NEVER, gap: Moment::NEVER }, [].into_iter()).unwrap();
            let (analysis, _) = shard.conclude(&Questions { healed, ..Questions::default() }).unwrap();
            assert_eq!((analysis.writes.lost, analysis.unread), (lost, 0));
        }
    }

    /// What is lost of a group that a final read at 30 s found empty, if `last_read` follows the last heal.
    fn lost_in_the_end(mut shard: GroupShard<io::Sink>, empty_read: &Timed, last_read: &Timed) -> u64 {
        let healed = Some(Time(50 * SECOND));
        assert_eq!(take(&mut shard, empty_read), 1);
        assert_eq!(shard.unread(healed, 0, 9).unwrap().len(), 1);
        take(&mut shard, last_read);
        shard.advance(Frontier { watermark: Moment::NEVER, gap: Moment::NEVER }, [].into_iter()).unwrap();
        shard.conclude(&Questions { healed, ..Questions::default() }).unwrap().0.writes.lost
    }

    #[test]
    fn each_write_that_a_lock_lost_is_counted() {
        for (resource, lost) in [(Some(2), 0), (None, 2)] {
            let mut shard = written_lock();
            take(&mut shard, &lock_op(21, lock::Call::Write { token: 2 }, lock::Reply::Done));
            assert_eq!(lost_in_the_end(shard, &lock_read(30, None), &lock_read(60, resource)), lost);
        }
    }

    #[test]
    fn each_write_that_transactions_lost_is_counted() {
        use transaction::{Step, StepResult};
        let txn = |second: i64, step: Step, result: StepResult| {
            let is_final = matches!(step, Step::Read { .. });
            let call = transaction::Call::Txn { steps: vec![step] }.into();
            let reply = transaction::Reply { refused: false, results: vec![result] }.into();
            let op =
                Op { call, outcome: Outcome::Ok { end: Time(second * SECOND), reply }, ..send(second, 0).op };
            Timed { op, is_final, ..send(second, 0) }
        };
        let read = |second, length: i64| {
            txn(second, Step::Read { key: 0.into() }, StepResult::List((0..length).map(Into::into).collect()))
        };
        for (length, lost) in [(3, 0), (1, 2), (0, 3)] {
            let mut shard = shard(transaction::Settings::default().into());
            for value in 0..3 {
                take(
                    &mut shard,
                    &txn(value, Step::Append { key: 0.into(), value: value.into() }, StepResult::Written),
                );
            }
            assert_eq!(lost_in_the_end(shard, &read(30, 0), &read(60, length)), lost);
        }
    }

    #[test]
    fn a_write_that_no_read_saw_is_counted_once_however_often_its_group_is_checked() {
        let mut shard = written_lock();
        take(&mut shard, &lock_op(30, lock::Call::Acquire, lock::Reply::Granted { token: 3 }));
        take(&mut shard, &lock_op(31, lock::Call::Write { token: 3 }, lock::Reply::Done));
        take(&mut shard, &lock_read(40, Some(3)));
        take(&mut shard, &lock_read(60, Some(3)));
        assert_eq!(shard.conclude(&Questions::default()).unwrap().0.writes.unobserved, 1);
    }

    #[test]
    fn an_expiry_counts_only_if_one_was_seen_before_the_last_heal() {
        let ttl_op = |second: i64, call, reply| {
            let outcome = Outcome::Ok { end: Time(second * SECOND), reply: ttl::Reply(reply).into() };
            Timed {
                op: Op { call: ttl::Call(call).into(), outcome, ..send(second, 0).op },
                ..send(second, 0)
            }
        };
        for (healed, counted) in [(99, 0), (101, 1)] {
            let mut shard = shard(ttl::Settings::default().into());
            take(&mut shard, &ttl_op(0, eventual::Call::Write { value: 7.into() }, eventual::Reply::Done));
            take(&mut shard, &ttl_op(100, eventual::Call::Read, eventual::Reply::Value(None)));
            shard.advance(Frontier { watermark: Moment::NEVER, gap: Moment::NEVER }, [].into_iter()).unwrap();
            let questions = Questions { healed: Some(Time(healed * SECOND)), ..Questions::default() };
            assert_eq!(
                shard.conclude(&questions).unwrap().0.counts.get(history::ttl::READS_AFTER_EXPIRY),
                counted
            );
        }
    }

    /// The last history has 100 operations, which alone take 13 kB, and 100,000 messages.
    #[test]
    fn the_memory_limit_counts_the_messages_in_replies() {
        for (messages, is_held) in [(10, true), (1000, false)] {
            let mut shard = shard(Settings::default().into());
            shard.check_config.key_memory = 1 << 20;
            let call = Call::Poll(Poll { partition: 0, from: 0, replica: None, is_final: false });
            let reply =
                Reply::Polled { messages: (0..messages).map(|at| (at, (at as i64).into())).collect() };
            let outcome = Outcome::Ok { end: Time(1), reply: reply.into() };
            let poll = Timed { op: Op { call: call.into(), outcome, ..send(0, 0).op }, ..send(0, 0) };
            assert_eq!((0..100).map(|_| take(&mut shard, &poll)).sum::<usize>(), 0);
            assert_eq!(matches!(shard.groups[&7].state, State::Open(_)), is_held, "{messages}");
        }
    }

    #[test]
    fn a_final_read_within_the_skew_of_the_last_write_does_not_count() {
        let (mut shard, healed) = (written_lock(), Some(Time(0)));
        let mut read = lock_read(21, None);
        read.op.skew = Skew(2_000_000_000);
        take(&mut shard, &read);
        assert_eq!(shard.unread(healed, 0, 9).unwrap().len(), 1);
        take(&mut shard, &lock_read(30, Some(2)));
        assert_eq!(shard.unread(healed, 0, 9).unwrap().len(), 0);
    }

    #[test]
    fn a_group_in_use_is_reported_once_and_its_losses_are_counted_at_the_end() {
        report_a_group_in_use(shard(Settings::default().into()));
    }

    #[test]
    fn a_group_in_use_that_outgrows_the_shards_memory_is_checked_from_disk_just_as_soon() {
        let (check_config, scratch) =
            (shard(Settings::default().into()).check_config, Scratch::new(&std::env::temp_dir(), 1000));
        let mut small = GroupShard::new(check_config, io::sink(), &scratch);
        (0..10).for_each(|second| _ = take(&mut small, &send(second, second as u64)));
        assert!(small.groups.values().all(|group| group.unspilled_bytes < 1000));
        report_a_group_in_use(GroupShard::new(check_config, io::sink(), &scratch));
    }

    fn report_a_group_in_use(mut shard: GroupShard<io::Sink>) {
        let mut advance = |watermark, timed: Option<&Timed>| {
            let due = timed.map(|timed| Due { key: timed.key, earliest: timed.op.start.0, timed });
            shard.advance(Frontier { watermark, gap: Moment::NEVER }, due.into_iter()).unwrap().len()
        };
        // At 20 s the log is cut back by 5 messages, and at 80 s by 3.
        let offset =
            |second: i64| (second - 5 * i64::from(second >= 20) - 3 * i64::from(second >= 80)) as u64;
        let finds_violation = |&second: &i64| {
            advance(Time((second + 1) * SECOND).exact(), Some(&send(second, offset(second)))) > 0
        };
        let reported_at: Vec<i64> = (0..100).filter(finds_violation).collect();
        assert!(matches!(reported_at[..], [20..=30]), "{reported_at:?}");
        assert_eq!(advance(Moment::NEVER, None), 1);
        assert_eq!(shard.conclude(&Questions::default()).unwrap().0.writes.lost, 8);
    }
}
