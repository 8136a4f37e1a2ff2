//! The end of a group: a marker, and a replay up to it at every node.
//!
//! A replay says nothing of the keys, nor of the updates that were compacted. So after the last heal every node is asked for
//! the keys too, until it shows the marker. Only an adapter that answers no reads, of a store that compacted nothing, is spared.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use adapters::Key;
use anyhow::Result;
use history::watch::{self, Batch, Call, Keys, Reply, Revision, Update};
use history::{NodeId, Value};
use tokio::time::Instant;

use super::cursor::Cursor;
use super::group::KEYS;
use super::{WatchSession, Watches};
use crate::engine::session::{Answer, Connection, To};

/// A marker has a key of its own, so that it overwrites nothing that could have been lost.
const MARKER_KEY: watch::Key = KEYS;
pub(super) const KEYS_AND_MARKER: Keys = Keys(0, MARKER_KEY + 1);
/// During the load, a try ends once no node has delivered anything for this long.
const MAX_SILENCE: Duration = Duration::from_secs(2);
/// The pause after a round of polls that delivered nothing.
const POLL_RETRY: Duration = Duration::from_millis(10);
/// How often one try at first asks a node for keys that include the marker.
const MARKER_READS: u32 = 100;

#[derive(Clone)]
pub(super) struct Marker {
    revision: Revision,
    value: Value,
}

/// What a driver has learned of the store's reads of keys.
#[derive(Default)]
pub(super) struct StateReads {
    are_answered: AtomicBool,
    /// The most that a try has made in vain at one node. Each try has a new marker, so the next makes twice as many, or it
    /// would never outlast a lag.
    in_vain: AtomicU32,
}

/// One node's part in a final read.
struct Replay {
    node: NodeId,
    cursor: Cursor,
    was_compacted: bool,
    has_marker: bool,
    reads: u32,
}

enum Step {
    Delivered,
    Silent,
    Finished,
    Failed,
}

impl Watches {
    /// While faults may be in force, one node is enough. The watches are opened first, so that after the last heal a node
    /// must also deliver an update that is newer than its watch.
    pub(super) async fn replay_and_read(&self, session: &mut WatchSession, group: Key) -> Result<bool> {
        session.make_urgent();
        let nodes =
            if session.every_node_serves() { session.nodes_of(group) } else { vec![session.any_node(group)] };
        let origin = self.origins.lock().get(&group).copied().unwrap_or(1);
        let mut replays = Vec::new();
        for node in nodes {
            replays.extend(Replay::open(session, group, node, origin).await?);
        }
        let Some(marker) = self.marker(session, group).await? else { return Ok(false) };
        let mut replayed = replay_all(session, group, replays, &marker, &self.state_reads).await?;
        let is_missing = |node: &NodeId| replayed.iter().all(|replay| replay.node != *node);
        let lacks_a_node = session.nodes_to_read(group).iter().any(is_missing);
        let Some(Replay { node, mut cursor, .. }) = replayed.pop().filter(|_| !lacks_a_node) else {
            return Ok(false);
        };
        // A store may send a notice only to a watch that has caught up, and under load none may ever do so.
        if self.settings.progress && session.is_healed() && !self.has_final_notice.load(Relaxed) {
            let batch = poll(session, &mut cursor, node, true).await?;
            self.has_final_notice.fetch_or(batch.is_some_and(|batch| batch.progress.is_some()), Relaxed);
        }
        // Which poll is the last is known only afterwards, so one more call ends the group.
        let last = Call::Watch { keys: KEYS_AND_MARKER, from: None };
        let mut answer = Answer::Failed;
        for _ in 0..session.tries() {
            if answer == Answer::Failed {
                answer = session
                    .call_final(To::Connection(&mut Connection::to(node)), group, last.clone())
                    .await?;
            }
        }
        let is_read = answer.ok().is_some();
        if is_read {
            self.origins.lock().remove(&group);
            self.markers.lock().remove(&group);
            self.compactions.lock().note_final_read(group);
        }
        Ok(is_read)
    }

    /// A new marker, or during the load that of an earlier try.
    async fn marker(&self, session: &mut WatchSession, group: Key) -> Result<Option<Marker>> {
        let earlier = self.markers.lock().get(&group).cloned();
        if earlier.is_some() && !session.is_healed() {
            return Ok(earlier);
        }
        // An update that timed out owes its events if this read shows it, and they come before the marker's.
        // The read may fail, since an adapter need answer reads only if the store compacts.
        let is_read =
            session.read_at(None, group, Call::Read { keys: KEYS_AND_MARKER }).await?.ok().is_some();
        if self.state_reads.are_answered.fetch_or(is_read, Relaxed) && !is_read && session.is_healed() {
            return Ok(None);
        }
        for _ in 0..session.tries() {
            let update = Update { value: session.fresh_value(), puts: vec![MARKER_KEY], deletes: Vec::new() };
            match session.call(To::Any, group, Call::Update(update.clone())).await? {
                Answer::Ok(Reply::Revision(revision)) => {
                    let marker = Marker { revision, value: update.value };
                    self.markers.lock().insert(group, marker.clone());
                    return Ok(Some(marker));
                }
                Answer::Failed => {}
                _ => break,
            }
        }
        Ok(None)
    }
}

/// Returns the replays that finished. A watch may lag by any amount, so after the last heal only the end of the phase ends
/// the wait for one.
async fn replay_all(
    session: &mut WatchSession,
    group: Key,
    mut replays: Vec<Replay>,
    marker: &Marker,
    state_reads: &StateReads,
) -> Result<Vec<Replay>> {
    let (mut finished, mut last_delivery) = (Vec::new(), Instant::now());
    while !replays.is_empty() && (session.is_healed() || last_delivery.elapsed() < MAX_SILENCE) {
        let began = Instant::now();
        for mut replay in std::mem::take(&mut replays) {
            match replay.step(session, group, marker, state_reads).await? {
                Step::Delivered => {
                    last_delivery = Instant::now();
                    replays.push(replay);
                }
                Step::Silent => replays.push(replay),
                Step::Finished => finished.push(replay),
                Step::Failed => {}
            }
        }
        if last_delivery < began && !replays.is_empty() {
            session.sleep(POLL_RETRY).await?;
        }
    }
    Ok(finished)
}

/// Opens the watch, unless it is open, and returns whether it then is.
async fn open(session: &mut WatchSession, cursor: &mut Cursor, node: NodeId) -> Result<bool> {
    for _ in 0..session.tries() {
        if cursor.is_open() {
            break;
        }
        cursor.open(session, node).await?;
        if !cursor.was_refused() {
            break;
        }
    }
    Ok(cursor.is_open())
}

/// A refused poll closes its watch, so the next try opens another where that one ended.
async fn poll(
    session: &mut WatchSession,
    cursor: &mut Cursor,
    node: NodeId,
    ask_progress: bool,
) -> Result<Option<Batch>> {
    for _ in 0..session.tries() {
        if !open(session, cursor, node).await? {
            break;
        }
        let batch = cursor.poll(session, ask_progress).await?;
        if !cursor.was_refused() {
            return Ok(batch);
        }
    }
    Ok(None)
}

impl Replay {
    /// A watch of the whole group at `node`, from the oldest revision that is left. `None` if the node does not answer.
    async fn open(
        session: &mut WatchSession,
        group: Key,
        node: NodeId,
        origin: Revision,
    ) -> Result<Option<Replay>> {
        let mut cursor = Cursor::new(group, KEYS_AND_MARKER, Some(origin));
        let Some(batch) = poll(session, &mut cursor, node, false).await? else { return Ok(None) };
        let (is_open, was_compacted) = (open(session, &mut cursor, node).await?, batch.compacted.is_some());
        Ok(is_open.then_some(Replay { node, cursor, was_compacted, has_marker: false, reads: 0 }))
    }

    async fn step(
        &mut self,
        session: &mut WatchSession,
        group: Key,
        marker: &Marker,
        state_reads: &StateReads,
    ) -> Result<Step> {
        if self.cursor.has_passed(marker.revision) {
            return self.finish(session, group, marker, state_reads).await;
        }
        let Some(batch) = poll(session, &mut self.cursor, self.node, false).await? else {
            return Ok(Step::Failed);
        };
        self.was_compacted |= batch.compacted.is_some();
        self.has_marker |= batch.events.iter().any(|event| event.revision == marker.revision);
        Ok(if batch.events.is_empty() { Step::Silent } else { Step::Delivered })
    }

    /// The read after the last heal is the one that a pass rests on, so only that one is strict.
    async fn finish(
        &mut self,
        session: &mut WatchSession,
        group: Key,
        marker: &Marker,
        state_reads: &StateReads,
    ) -> Result<Step> {
        if session.is_healed() && !self.has_marker {
            return Ok(Step::Failed);
        }
        if !(self.was_compacted || session.is_healed() && state_reads.are_answered.load(Relaxed)) {
            return Ok(Step::Finished);
        }
        let answer = session.read_at(Some(self.node), group, Call::Read { keys: KEYS_AND_MARKER }).await?;
        self.reads += 1;
        let shows_marker = |entries: &[(watch::Key, Value)]| entries.iter().any(|it| it.1 == marker.value);
        Ok(match answer.ok() {
            _ if !session.is_healed() => Step::Finished,
            Some(Reply::Entries(entries)) if shows_marker(&entries) => Step::Finished,
            Some(_) if self.reads < MARKER_READS.max(2 * state_reads.in_vain.load(Relaxed)) => Step::Silent,
            Some(_) => {
                state_reads.in_vain.fetch_max(self.reads, Relaxed);
                Step::Failed
            }
            None => Step::Failed,
        })
    }
}
