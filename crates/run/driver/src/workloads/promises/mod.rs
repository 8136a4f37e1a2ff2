//! The one load of all the common promises. Their clients have no state, so a model only has to [draw](Draw) its calls.
//!
//! A few *hot* keys get concurrent calls, and soon retire. Many *cold* keys last longer, so that their acknowledged writes
//! meet faults.

mod draws;

use std::collections::HashMap;
use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::{Listed, NodeId};
use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

use crate::engine::context::WorkerContext;
use crate::engine::session::{
    ActiveGroups, Answer, Convergence, Member, Part, Session, SessionWorkload, Sessions, To,
};
use crate::generate::restores::{Heard, Restores};
use crate::reads::settling::Stage;
use crate::workload::{Resources, Workload};

const WORKERS_PER_HOT_KEY: usize = 16;
/// A key retires after this many calls, however few were writes.
const MAX_CALLS_PER_KEY: u32 = 20_000;
/// The controller gives up on a driver that is silent for long, so one that waits for the store to settle still reads.
const SETTLING_READ_INTERVAL: Duration = Duration::from_secs(1);
/// The pause before a final read looks again for the report that no node has restarted.
const REPORT_WAIT: Duration = Duration::from_millis(10);

/// Implemented by a model's settings.
pub(super) trait Draw: Listed<Reply: Hash> {
    /// What a driver remembers of a key.
    type Known: Default + Send;

    const HOT_SHARE: f64 = 0.7;
    /// A driver has a cold key for each worker, up to this many. The checkers hold their histories in memory.
    const MAX_COLD_KEYS: usize = 32;
    /// A key retires once this many of its writes are under way, have an unknown outcome, or ended within the clock skew.
    const MAX_PENDING_WRITES: u32 = u32::MAX;

    fn writes_per_key(&self) -> u32;

    /// The load's next call.
    fn draw(&self, session: &mut Session<Self>, known: &mut Self::Known, is_hot: bool) -> Self::Call;

    /// Whether the key retires at the write that has just been drawn.
    fn has_had_its_time(&self, _known: &Self::Known) -> bool {
        false
    }

    /// Whether a cold key that has had this share of its calls must skip a read, to last as long as the model needs.
    fn is_ahead_of_its_time(_known: &Self::Known, _share_of_calls: f64) -> bool {
        false
    }

    /// For how long after its last write a cold key is still read, so that a value which is wrong only later shows.
    fn observation_time(&self) -> Duration {
        Duration::ZERO
    }

    fn learn(_known: &mut Self::Known, _reply: &Self::Reply) {}

    /// A write for a key whose last one did not succeed.
    fn retry(&self, session: &mut Session<Self>) -> Self::Call;

    /// Shows all that the key holds.
    fn read(&self) -> Self::Call;

    /// See [`SessionWorkload::convergence`].
    fn convergence(&self) -> Option<Convergence> {
        None
    }

    /// See [`SessionWorkload::settled`].
    fn settled(read: Self::Call) -> Self::Call {
        read
    }

    /// Whether a store that has settled can give both replies.
    fn can_settle_on(_one: &Self::Reply, _other: &Self::Reply) -> bool {
        true
    }
}

pub(super) struct Promises<M: Draw> {
    model: M,
    hot: ActiveGroups<KeyState<M::Known>>,
    cold: ActiveGroups<KeyState<M::Known>>,
    worker_context: Arc<WorkerContext>,
    restores: Restores,
    set_aside: Mutex<SetAside<M::Known>>,
    /// When settled reads first showed that a key had not settled. An unknown write may just have landed, so the key gets
    /// its time again, and is then read once more.
    unsettled: Mutex<HashMap<Key, Instant>>,
}

/// The keys that were in use when a restore was announced. They retire when it has finished, and so are read after it.
#[derive(Default)]
struct SetAside<K> {
    /// The number of that restore.
    restore: usize,
    keys: Vec<Member<KeyState<K>>>,
}

#[derive(Default)]
struct KeyState<K> {
    known: K,
    calls: u32,
    /// Of a cold key: how many writes it has had, and from its last one on, when it retires.
    writes: u32,
    observed_until: Option<Instant>,
    pending_writes: u32,
    /// When each of the pending writes that has ended will precede a new call.
    ended_writes: VecDeque<Instant>,
}

pub(super) fn open<M: Draw>(model: M, resources: Resources) -> Box<dyn Workload> {
    let plan = &resources.settings.plan;
    let keys = (plan.workload.keys / u64::from(plan.role_counts().drivers)) as usize;
    let active = |count: usize| ActiveGroups::new(count.min(keys), model.writes_per_key().into());
    let workers = resources.handles.len();
    let (hot, cold) = (active(workers / WORKERS_PER_HOT_KEY), active(workers.min(M::MAX_COLD_KEYS)));
    let worker_context = resources.worker_context.clone();
    let (restores, set_aside) = (resources.restores.clone(), Mutex::default());
    let unsettled = Mutex::default();
    Sessions::open(Promises { model, hot, cold, worker_context, restores, set_aside, unsettled }, resources)
}

impl<M: Draw> Promises<M> {
    fn leave_keys_to_restores(&self) {
        let (mut set_aside, Heard { announced, finished }) = (self.set_aside.lock(), self.restores.heard());
        if std::mem::replace(&mut set_aside.restore, announced) != announced {
            set_aside.keys.extend([self.hot.take_all(), self.cold.take_all()].concat());
        }
        if finished.is_some() {
            set_aside.keys.clear();
        }
    }

    /// The load's next call, and its key.
    fn draw(&self, session: &mut Session<M>) -> (Member<KeyState<M::Known>>, M::Call) {
        if session.aim().is_none() && !session.rng().random_bool(M::HOT_SHARE) {
            let key = self.cold.enter(session);
            let is_observed = key.state().observed_until.is_some();
            let call = if is_observed {
                self.model.read()
            } else {
                self.model.draw(session, &mut key.state().known, false)
            };
            self.count_cold_write(&mut key.state(), &call);
            let share_of_calls = f64::from(key.state().calls) / f64::from(MAX_CALLS_PER_KEY);
            if !(M::observes(&call) && M::is_ahead_of_its_time(&key.state().known, share_of_calls)) {
                return (key, call);
            }
        }
        let key = self.hot.enter(session);
        let call = session.draw_suited(|session| self.model.draw(session, &mut key.state().known, true));
        (key, call)
    }

    fn count_cold_write(&self, state: &mut KeyState<M::Known>, call: &M::Call) {
        state.writes += u32::from(!M::observes(call));
        let time = self.model.observation_time();
        if state.writes >= self.model.writes_per_key() && !time.is_zero() {
            state.observed_until.get_or_insert_with(|| Instant::now() + time);
        }
    }

    /// Reads the keys that a restore is about to replace, at each node that serves them.
    async fn read_before_restore(&self, session: &mut Session<M>) -> Result<()> {
        while let Some(unread) = self.restores.next_to_read() {
            let nodes = match session.every_node_serves() {
                true => Vec::from_iter(session.nodes_of(unread.key).into_iter().map(Some)),
                false => vec![None],
            };
            let mut was_read = true;
            for to in nodes.into_iter().map(|node| node.map_or(To::Any, To::Node)) {
                was_read &= session.call(to, unread.key, self.model.read()).await?.ok().is_some();
            }
            self.restores.note_read(unread, was_read);
        }
        Ok(())
    }

    /// Whether a write to a key that may have retired would hide nothing of a restore. It reads the key to make that so.
    async fn may_overwrite(&self, session: &mut Session<M>, key: Key) -> Result<bool> {
        let Heard { announced, finished } = self.restores.heard();
        let Some(finished) = finished else { return Ok(announced == 0) };
        session.outlast_skew(finished).await?;
        let is_read = session.call(To::Any, key, self.model.read()).await?.ok().is_some();
        Ok(is_read && self.restores.heard().announced == announced)
    }

    /// The next call of a final read. After the last heal, that waits until the store has had its time to settle.
    async fn next_final_call(&self, session: &mut Session<M>, key: Key) -> Result<M::Call> {
        let Some(Convergence { within: time, .. }) = self.model.convergence().filter(|_| session.is_healed())
        else {
            return Ok(self.model.read());
        };
        let settled_read = M::settled(self.model.read());
        let (mut last_read, due) = (Instant::now(), self.unsettled.lock().get(&key).map(|&seen| seen + time));
        loop {
            let stage = self.worker_context.settling.lock().stage(time, Instant::now());
            let pause = match stage {
                Stage::Settled => match due {
                    None => return Ok(settled_read),
                    Some(due) if due <= Instant::now() => {
                        return session.outlast_skew(due).await.map(|()| settled_read);
                    }
                    Some(due) => {
                        session.note_progress();
                        (due - Instant::now()).min(SETTLING_READ_INTERVAL)
                    }
                },
                Stage::Unconfirmed => REPORT_WAIT,
                Stage::Settling { left, is_awaited } => {
                    if is_awaited {
                        session.note_progress();
                    }
                    left.min(SETTLING_READ_INTERVAL)
                }
            };
            session.sleep(pause).await?;
            if last_read.elapsed() >= SETTLING_READ_INTERVAL {
                session.call(To::Any, key, self.model.read()).await?;
                last_read = Instant::now();
            }
        }
    }

    /// As [`Session::read_at`]. Each try is chosen anew, since a refusal may come from a restart.
    async fn read_at(&self, session: &mut Session<M>, node: NodeId, key: Key) -> Result<Option<M::Reply>> {
        for _ in 0..session.tries() {
            let read = self.next_final_call(session, key).await?;
            let answer = session.call(To::Node(node), key, read).await?;
            let (is_refused, reply) = (matches!(answer, Answer::Failed), self.reply_in(answer));
            if !is_refused {
                return Ok(reply);
            }
        }
        Ok(None)
    }

    fn reply_in(&self, answer: Answer<M::Reply>) -> Option<M::Reply> {
        let reply = answer.ok();
        if reply.is_none() {
            self.worker_context.settling.lock().doubt(Instant::now());
        }
        reply
    }
}

#[async_trait]
impl<M: Draw> SessionWorkload for Promises<M> {
    type Model = M;
    type Worker = ();

    async fn step(&self, session: &mut Session<M>, (): &mut ()) -> Result<()> {
        self.read_before_restore(session).await?;
        session.take_turn().await?;
        let _no_restore = self.restores.hold_back();
        self.leave_keys_to_restores();
        let (key, call) = self.draw(session);
        let is_write = !M::observes(&call);
        {
            let mut state = key.state();
            while state.ended_writes.pop_front_if(|at| *at <= Instant::now()).is_some() {
                state.pending_writes -= 1;
            }
            state.pending_writes += u32::from(is_write);
            state.calls += 1;
            if state.calls == 1 {
                self.restores.note_new_key(key.key());
            }
            let is_full = state.pending_writes >= M::MAX_PENDING_WRITES
                || state.calls >= MAX_CALLS_PER_KEY
                || is_write && self.model.has_had_its_time(&state.known)
                || state.observed_until.is_some_and(|until| until <= Instant::now());
            key.count_writes(if is_full {
                u64::MAX
            } else {
                (is_write && state.observed_until.is_none()).into()
            });
        }
        let answer = session.call(To::Any, key.key(), call).await?;
        let mut state = key.state();
        if is_write && !matches!(answer, Answer::Unknown) {
            let now = self.worker_context.follower.now();
            state.ended_writes.push_back(Instant::now() + now.latest.since(now.earliest));
        }
        if let Answer::Ok(reply) = answer {
            M::learn(&mut state.known, &reply);
        }
        Ok(())
    }

    fn begin_final_reads(&self) {
        self.worker_context.settling.lock().doubt(Instant::now());
    }

    async fn final_read(&self, session: &mut Session<M>, key: Key) -> Result<bool> {
        let mut replies = Vec::new();
        for node in session.nodes_to_read(key) {
            let Some(reply) = self.read_at(session, node, key).await? else {
                return Ok(false);
            };
            replies.extend(self.model.convergence().map(|_| reply));
        }
        let read = self.next_final_call(session, key).await?;
        let Some(last) = self.reply_in(session.call_final(To::Any, key, read).await?) else {
            return Ok(false);
        };
        if !session.is_healed() || replies.iter().chain([&last]).all(|reply| M::can_settle_on(reply, &last)) {
            return Ok(true);
        }
        let is_second_time = self.unsettled.lock().insert(key, Instant::now()).is_some();
        session.note_progress();
        Ok(is_second_time)
    }

    /// The read of a sequence takes an id, so it has none.
    fn whole_reads(&self, _: &mut Session<M>, _: Key) -> Vec<M::Call> {
        Vec::from_iter(Some(self.model.read()).filter(M::observes))
    }

    fn convergence(&self) -> Option<Convergence> {
        self.model.convergence()
    }

    fn unsettled(&self, _: Key, replies: &[M::Reply]) -> Option<u64> {
        let last = replies.last()?;
        replies.iter().any(|reply| !M::can_settle_on(reply, last)).then(|| FxBuildHasher.hash_one(replies))
    }

    fn settled(read: M::Call) -> M::Call {
        M::settled(read)
    }

    fn written_parts(call: &M::Call) -> Vec<Part> {
        if M::observes(call) { Vec::new() } else { vec![0] }
    }

    async fn retry_write(&self, session: &mut Session<M>, key: Key, _: Part) -> Result<bool> {
        let _no_restore = self.restores.hold_back();
        if !self.may_overwrite(session, key).await? {
            return Ok(false);
        }
        let write = self.model.retry(session);
        Ok(session.call(To::Any, key, write).await?.ok().is_some())
    }
}
