//! Transactions: a few random steps on the keys of one group.
//!
//! Most go to a few *hot* groups, where they conflict. The rest go to many *cold* groups, which live long enough to
//! carry acknowledged writes through faults before their final reads.
//!
//! Each group has one [`Shape`] of transactions, since some anomalies need a shape that random steps seldom have.

use std::ops::Range;
use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::transaction::{Call, Isolation, Mix, Reply, Settings, Step, StepResult, Writes};
use history::{NodeId, Value};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::engine::session::{ActiveGroups, Part, Session, SessionWorkload, To};

const WORKERS_PER_HOT_GROUP: u32 = 32;
/// The checkers hold every group that is in use, so the cold groups are at most this many, or one for each worker.
const COLD_GROUPS: u32 = 128;
const HOT_SHARE: f64 = 0.7;
const RANDOM_MIX: Mix = Mix { read_only: 3, write_only: 0, read_write: 7 };
const SEPARATE_MIX: Mix = Mix { read_only: 3, write_only: 2, read_write: 0 };
/// The share of writes among the steps of a transaction that may write.
const WRITE_SHARE: f64 = 0.5;
/// The share of range reads among the steps that read.
const RANGE_SHARE: f64 = 0.25;
/// How often one try at a final read looks for its marker at a node, and how long it waits in between.
const MARKER_READS: u32 = 10;
const MARKER_INTERVAL: Duration = Duration::from_millis(50);
/// The part that stands for a group's commits of several keys, which also need a coordinator.
const SEVERAL_KEYS: Part = Part::MAX;

pub(super) struct Transactions {
    settings: Settings,
    hot: ActiveGroups<LastSeen>,
    cold: ActiveGroups<LastSeen>,
    varies: bool,
    /// Those of this batch of final reads, by unfinished group. Writes and restarts may follow an earlier batch's.
    markers: Mutex<FxHashMap<Key, Marker>>,
    range_reads: Support,
    commits_of_several_keys: Support,
}

/// Whether a sort of transaction has ever succeeded in this driver's load. `None` until one has been tried.
#[derive(Default)]
struct Support(Mutex<Option<bool>>);

/// A group's marker is written once, or a replica that lags by more than one try would never be seen to catch up.
#[derive(Default)]
struct Marker {
    /// More than one if a write had an unknown outcome.
    values: Vec<Value>,
    /// The results of the transaction that wrote it, or found it written.
    results: Option<Vec<StepResult>>,
    /// Whether a node has answered a whole try without it.
    has_lagged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    /// Any steps, on any of the keys.
    Random,
    /// Writes of one key, and reads of all that are written. Two replicas that order such writes differently make a long fork.
    SingleWrites,
    /// Writes of all of a few keys, and reads of them all. Any read that overlaps a write may see a part of it.
    Batches,
}

/// The value that each key of a group was last seen to hold, which is what a conditional write expects.
#[derive(Default)]
struct LastSeen(FxHashMap<Value, Value>);

type TransactionSession = Session<Settings>;

impl Transactions {
    pub fn new(settings: Settings, driver: &crate::Settings) -> Transactions {
        let (workload, drivers) = (&driver.plan.workload, u64::from(driver.plan.role_counts().drivers));
        let (hot, cold) = groups_in_use(workload);
        let writes = u64::from(workload.list_length) * u64::from(settings.group_keys) / 2;
        let groups = |count: u64| ActiveGroups::new((count / drivers) as usize, writes.max(1));
        Transactions {
            settings,
            hot: groups(hot),
            cold: groups(cold),
            varies: workload.vary,
            markers: Mutex::default(),
            range_reads: Support::default(),
            commits_of_several_keys: Support::default(),
        }
    }

    /// Half of the groups are random. The pattern is apart from that of the kinds of write.
    fn shape(&self, group: Key) -> Shape {
        match group.0 % 4 {
            1 if self.varies => Shape::SingleWrites,
            3 if self.varies => Shape::Batches,
            _ => Shape::Random,
        }
    }

    fn batch_keys(&self) -> Range<i64> {
        0..self.settings.group_keys.min(self.settings.max_steps).into()
    }

    fn draw(&self, session: &mut TransactionSession, group: Key, seen: &LastSeen) -> Vec<Step> {
        if session.aim().is_some() {
            let write_share = session.must_write().into();
            let draw =
                |session: &mut _| Call::Txn { steps: self.random_steps(session, group, seen, write_share) };
            return session.draw_suited(draw).steps().to_vec();
        }
        let shape = self.shape(group);
        let mix = self.settings.mix.unwrap_or(if shape == Shape::Random { RANDOM_MIX } else { SEPARATE_MIX });
        let [reads, writes, both] = [mix.read_only, mix.write_only, mix.read_write].map(u32::from);
        let is_write = match session.rng().random_range(0..reads + writes + both) {
            drawn if drawn < both => return self.random_steps(session, group, seen, WRITE_SHARE),
            drawn => drawn < both + writes,
        };
        if shape == Shape::Random {
            return self.random_steps(session, group, seen, is_write.into());
        }
        let mut keys = Vec::from_iter(self.batch_keys());
        if !is_write && self.settings.ranges && session.rng().random() {
            return vec![Step::Range { from: 0, to: keys.len() as i64 }];
        }
        // Batches that lock their keys in different orders would mostly deadlock.
        if !is_write || shape == Shape::SingleWrites {
            keys.shuffle(session.rng());
            keys.truncate(if is_write { 1 } else { keys.len() });
        }
        let step = |key| if is_write { self.write(session, group, key, seen) } else { Step::Read { key } };
        keys.into_iter().map(Value::Int).map(step).collect()
    }

    fn random_steps(
        &self,
        session: &mut TransactionSession,
        group: Key,
        seen: &LastSeen,
        write_share: f64,
    ) -> Vec<Step> {
        let keys = i64::from(self.settings.group_keys);
        let mut steps: Vec<Step> = Vec::new();
        for _ in 0..session.rng().random_range(1..=self.settings.max_steps) {
            let number = session.rng().random_range(0..keys);
            let key = Value::Int(number);
            // Only appends may write one key twice.
            let is_replaced = steps
                .iter()
                .any(|step| matches!(step, Step::Cas { .. } | Step::Write { .. }) && step.uses(&key));
            steps.push(if !is_replaced && session.rng().random_bool(write_share) {
                self.write(session, group, key, seen)
            } else if write_share == 1.0 {
                continue;
            } else if self.settings.ranges && session.rng().random_bool(RANGE_SHARE) {
                let other = session.rng().random_range(0..keys);
                Step::Range { from: number.min(other), to: number.max(other) + 1 }
            } else {
                Step::Read { key }
            });
        }
        steps
    }

    fn write(&self, session: &mut TransactionSession, group: Key, key: Value, seen: &LastSeen) -> Step {
        let value = session.fresh_value();
        match self.settings.writes {
            Writes::Blind => Step::Write { key, value },
            Writes::Append => Step::Append { key, value },
            Writes::Both if group.0.count_ones().is_multiple_of(2) => Step::Append { key, value },
            Writes::Conditional | Writes::Both => Step::Cas { expect: seen.0.get(&key).cloned(), key, value },
        }
    }

    /// Whether the last of `results` wrote or read one of this batch's markers.
    fn has_marker(&self, group: Key, results: &[StepResult]) -> bool {
        match results.last() {
            Some(StepResult::List(values)) => self
                .markers
                .lock()
                .get(&group)
                .is_some_and(|own| values.iter().any(|it| own.values.contains(it))),
            last => last == Some(&StepResult::Written),
        }
    }

    /// Makes the `reads` and writes the group's marker, unless this batch has done so. Returns the results.
    async fn write_marker(
        &self,
        session: &mut TransactionSession,
        group: Key,
        reads: &[Step],
    ) -> Result<Option<Vec<StepResult>>> {
        if let Some(results) = &self.markers.lock().entry(group).or_default().results {
            return Ok(Some(results.clone()));
        }
        let mut seen = LastSeen::default();
        for _ in 0..MARKER_READS {
            let write = self.write(session, group, self.settings.marker_key().into(), &seen);
            self.markers
                .lock()
                .entry(group)
                .or_default()
                .values
                .extend(write.written().map(|it| it.1.clone()));
            let steps = [reads, &[write]].concat();
            let answer = session.call(To::Any, group, Call::Txn { steps: steps.clone() }).await?;
            let Some(reply) = answer.ok() else { break };
            if reply.refused && !self.has_marker(group, &reply.results) {
                seen.learn(&steps, &reply);
                continue;
            }
            let mut markers = self.markers.lock();
            let marker = markers.entry(group).or_default();
            // No earlier append can replace this one by arriving late.
            if let Some(Step::Append { value, .. }) = steps.last() {
                marker.values = vec![value.clone()];
            }
            return Ok(Some(marker.results.insert(reply.results).clone()));
        }
        Ok(None)
    }
}

/// How many hot and cold groups all the drivers use at a time.
fn groups_in_use(workload: &plan::Workload) -> (u64, u64) {
    let hot = workload.keys.min((workload.workers / WORKERS_PER_HOT_GROUP).into());
    (hot, (workload.keys - hot).min(COLD_GROUPS.max(workload.workers).into()))
}

impl Support {
    fn note(&self, has_succeeded: bool) {
        let mut ever = self.0.lock();
        *ever = (*ever).max(Some(has_succeeded));
    }

    /// The adapter may lack what has never succeeded, so the store is not held to it. The checker rules out a pass.
    fn may_be_lacking(&self) -> bool {
        *self.0.lock() == Some(false)
    }
}

impl LastSeen {
    fn learn(&mut self, steps: &[Step], reply: &Reply) {
        for pair in steps.iter().zip(&reply.results) {
            match pair {
                (Step::Cas { key, value, .. }, StepResult::Written) => self.set(key.clone(), Some(value)),
                (Step::Read { key } | Step::Cas { key, .. }, StepResult::List(list)) => {
                    self.set(key.clone(), list.last())
                }
                (_, StepResult::Entries(entries)) => {
                    entries.iter().for_each(|(key, list)| self.set(Value::Int(*key), list.last()));
                }
                _ => {}
            }
        }
    }

    fn set(&mut self, key: Value, value: Option<&Value>) {
        match value {
            Some(value) => self.0.insert(key, value.clone()),
            None => self.0.remove(&key),
        };
    }
}

#[async_trait]
impl SessionWorkload for Transactions {
    type Model = Settings;
    type Worker = ();

    async fn step(&self, session: &mut TransactionSession, (): &mut ()) -> Result<()> {
        // The expectations must be fresh, so the steps are drawn only once the turn has come.
        session.take_turn().await?;
        let is_hot = session.aim().is_none() && session.rng().random_bool(HOT_SHARE);
        let groups = if is_hot { &self.hot } else { &self.cold };
        let group = groups.enter(session);
        let steps = self.draw(session, group.key(), &group.state());
        group.count_writes(steps.iter().filter_map(Step::written).count() as u64);
        let call = Call::Txn { steps: steps.clone() };
        let writes_several_keys = call.writes_several_keys();
        let reply = session.call(To::Any, group.key(), call).await?.ok();
        if steps.iter().any(|step| matches!(step, Step::Range { .. })) {
            self.range_reads.note(reply.is_some());
        }
        if writes_several_keys {
            self.commits_of_several_keys.note(reply.as_ref().is_some_and(|reply| !reply.refused));
        }
        if let Some(reply) = reply {
            group.state().learn(&steps, &reply);
        }
        Ok(())
    }

    fn begin_final_reads(&self) {
        self.markers.lock().clear();
    }

    /// A level that ignores real time lets a node answer from any old state. So there, once the faults are healed, a marker
    /// is written first, and each node must show it. The last transaction writes too, so that it takes the path of those
    /// that write. It may go to any node, since a replica may be read-only.
    async fn final_read(&self, session: &mut TransactionSession, group: Key) -> Result<bool> {
        let keys = i64::from(self.settings.group_keys);
        // A group that has retired wrote one more key as it did so.
        let written = keys + i64::from(session.is_healed());
        let mut key_reads = Vec::from_iter((0..written).map(|key| Step::Read { key: key.into() }));
        // A store may answer ranges from an index, and lose that alone.
        if self.settings.ranges && session.is_healed() && !self.range_reads.may_be_lacking() {
            key_reads.push(Step::Range { from: 0, to: written });
        }
        let reads_and = |last: Step| [&key_reads[..], &[last]].concat();
        // What was written before the last heal can't serve as a marker after it, so each has a key of its own.
        let (marker, last) = (self.settings.marker_key(), if session.is_healed() { keys + 2 } else { keys });
        let nodes = session.nodes_to_read(group);
        let may_lag = session.is_healed() && !self.settings.isolation.respects_real_time();
        let mut current = Vec::new();
        if may_lag {
            let Some(results) = self.write_marker(session, group, &key_reads).await? else {
                return Ok(false);
            };
            // With no snapshots, a node may show the marker before it has caught up on the other keys.
            if self.settings.isolation == Isolation::ReadCommitted {
                current = results;
            }
        }
        let leader = (may_lag && nodes.is_empty()).then_some(None);
        let reads = reads_and(Step::Read { key: marker.into() });
        let has_marker = |results: &[StepResult]| self.has_marker(group, results);
        let has_caught_up = |results: &[StepResult]| {
            let is_same = |pair: (&StepResult, &StepResult)| match pair {
                (StepResult::Written, _) => true,
                (StepResult::Entries(due), StepResult::Entries(seen)) => {
                    due.iter().all(|entry| entry.1.is_empty() || seen.contains(entry))
                }
                (due, seen) => due == seen,
            };
            !may_lag || has_marker(results) && current.iter().zip(results).all(is_same)
        };
        for node in nodes.into_iter().map(Some).chain(leader) {
            let Some(is_read) = read_at(session, node, group, &reads, has_caught_up, has_marker).await?
            else {
                return Ok(false);
            };
            if !is_read {
                // The next try comes only once every other group has had its first, which may outlast the timeout.
                if !std::mem::replace(&mut self.markers.lock().entry(group).or_default().has_lagged, true) {
                    session.note_progress();
                }
                return Ok(false);
            }
        }
        // An earlier final read may have written that key. A refused transaction only reads, so it may lag too.
        let mut seen = LastSeen::default();
        for _ in 0..MARKER_READS {
            let steps = reads_and(self.write(session, group, last.into(), &seen));
            let call = Call::Txn { steps: steps.clone() };
            match session.call_final(To::Any, group, call).await?.ok() {
                Some(reply) if may_lag && reply.refused => seen.learn(&steps, &reply),
                Some(_) => {
                    self.markers.lock().remove(&group);
                    return Ok(true);
                }
                None => return Ok(false),
            }
            session.sleep(MARKER_INTERVAL).await?;
        }
        Ok(false)
    }

    fn whole_reads(&self, _: &mut TransactionSession, _: Key) -> Vec<Call> {
        let keys = 0..=i64::from(self.settings.group_keys);
        vec![Call::Txn { steps: keys.map(|key| Step::Read { key: key.into() }).collect() }]
    }

    fn written_parts(call: &Call) -> Vec<Part> {
        let part =
            |(key, _): (&Value, _)| if let Value::Int(key) = key { Part::try_from(*key).ok() } else { None };
        let several = call.writes_several_keys().then_some(SEVERAL_KEYS);
        call.steps().iter().filter_map(Step::written).filter_map(part).chain(several).collect()
    }

    async fn retry_write(&self, session: &mut TransactionSession, group: Key, part: Part) -> Result<bool> {
        let keys = match part {
            SEVERAL_KEYS if self.commits_of_several_keys.may_be_lacking() => 0..1,
            SEVERAL_KEYS => self.batch_keys(),
            key => i64::from(key)..i64::from(key) + 1,
        };
        let (keys, mut seen) = (keys.map(Value::Int), LastSeen::default());
        let steps = Vec::from_iter(keys.clone().map(|key| Step::Read { key }));
        let Some(reply) = session.call(To::Any, group, Call::Txn { steps: steps.clone() }).await?.ok() else {
            return Ok(false);
        };
        seen.learn(&steps, &reply);
        let steps = keys.map(|key| self.write(session, group, key, &seen)).collect();
        Ok(session.call(To::Any, group, Call::Txn { steps }).await?.ok().is_some())
    }
}

/// Repeats the `reads` at `node`, or else at any node, until it `has_caught_up`. Returns whether it did, or at least
/// showed the marker, in which case the checker counts what it lacks. `None` if it did not answer.
async fn read_at(
    session: &mut TransactionSession,
    node: Option<NodeId>,
    group: Key,
    reads: &[Step],
    has_caught_up: impl Fn(&[StepResult]) -> bool,
    shows_marker: impl Fn(&[StepResult]) -> bool,
) -> Result<Option<bool>> {
    let mut has_marker = false;
    for _ in 0..MARKER_READS {
        let call = Call::Txn { steps: reads.to_vec() };
        let Some(reply) = session.read_at(node, group, call).await?.ok() else {
            return Ok(None);
        };
        if has_caught_up(&reply.results) {
            return Ok(Some(true));
        }
        has_marker = shows_marker(&reply.results);
        session.sleep(MARKER_INTERVAL).await?;
    }
    Ok(Some(has_marker))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_groups_in_use_do_not_grow_with_the_keys() {
        let in_use = |keys| groups_in_use(&plan::Workload { keys, workers: 2000, ..Default::default() });
        assert_eq!([in_use(100), in_use(5_000_000)], [(62, 38), (62, 2000)]);
    }
}
