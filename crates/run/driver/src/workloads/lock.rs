//! Locks: workers contend for a few, write under them, and go on using their tokens after they have lost them.
//!
//! Most holders release at once, so that tokens change hands often. Some renew for longer than the lease lasts, and
//! some stop renewing as a paused client would. Those go on writing until the store fences them, which shows when the
//! lease really ended.
//!
//! Every such lock may be held for a whole `ttl` at once, and a run must see writes succeed soon after each heal. So some
//! steps use a lock that is replaced after a few attempts, whether or not it was free.
//!
//! A lease may outlast its `ttl` by any amount, so `busy` says that a shard serves, unless no acquire can hold the lock.
//! Such a lock waits to be granted, as a key waits whose write has failed. The load meets few of those
//! in a short recovery window, so one must also be granted in its final read.
//!
//! A pass needs a *takeover*: a grant after a lease has expired. Where each election extends every lease, a load with dense
//! faults may see none. The final reads then wait for one.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::lock::{Call, Reply, Settings, Token};
use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::engine::session::{ActiveGroups, Answer, Member, Part, Session, SessionWorkload, To};

/// Workers outnumber locks, so that most acquires find the lock held.
const WORKERS_PER_LOCK: u32 = 4;
/// The shares of steps that read, and that use a token whose lease has ended. The rest acquire.
const READS: f64 = 0.2;
const STALE_USES: f64 = 0.15;
/// The share of holders that use their token once more after its release, which is mostly before the next grant.
const USES_AFTER_RELEASE: f64 = 0.3;
/// The share of acquires that go to the short-lived lock, and how many it gets.
const SHORT_LIVED: f64 = 0.05;
const SHORT_LIVED_ATTEMPTS: u64 = 8;
/// The shares of holders that stop renewing, and that renew for longer than `ttl` before they release.
const ABANDONS: f64 = 0.04;
const LONG_HOLDS: f64 = 0.02;
/// A holder that waits makes this many calls in each `ttl`.
const CALLS_PER_TTL: u32 = 16;
/// A holder stops waiting for its lease to end after this many times `ttl`. A new leader may extend every
/// lease.
const MAX_TTLS: u32 = 4;
const RELEASE_ATTEMPTS: u32 = 3;
/// The parts of a lock: the answer to any write, and the grant of a lock that is free.
const ANSWER: Part = 0;
pub const GRANT: Part = 1;
/// The driver remembers the holders of this many retired locks.
const RETIRED_LOCKS: usize = 1024;
/// An acquire that has had no answer for this long may hold its lock. Its timeout may be longer than the store's limit.
const SLOW_ACQUIRE: Duration = Duration::from_millis(500);

pub(super) struct Locks {
    ttl: Duration,
    locks: ActiveGroups<Tokens>,
    short_lived: ActiveGroups<Tokens>,
    /// Of each lock that is in use or among the `retired`.
    holders: Mutex<FxHashMap<Key, Holder>>,
    retired: Mutex<VecDeque<Key>>,
    /// By worker, the acquires in flight, and when each was issued.
    acquiring: Mutex<FxHashMap<i64, (Key, Instant)>>,
    /// The tokens that their holders let expire. `None` once this driver has seen a takeover.
    abandoned: Mutex<Option<FxHashMap<Key, Token>>>,
    /// How long the final reads may wait for a takeover, and when the first of them began to.
    takeover_timeout: Duration,
    awaits_takeover_since: OnceLock<Instant>,
}

/// Who may hold a lock, apart from the acquires in flight. No other driver acquires it, even in a final read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    /// The lock is new, or this grant of it was the last and has been released. A store may delay a grant after a lease
    /// that has only expired.
    Nobody(Option<Token>),
    Token(Token),
    /// An acquire had an unknown outcome, and may take effect at any later time.
    Unknown,
}

/// The last two tokens of a lock that this driver was granted.
#[derive(Default)]
struct Tokens {
    latest: Option<Token>,
    previous: Option<Token>,
}

type LockSession = Session<Settings>;

impl Locks {
    pub fn new(settings: Settings, driver: &crate::Settings) -> Locks {
        let (workload, drivers) = (&driver.plan.workload, driver.plan.role_counts().drivers);
        let count = workload.keys.min((workload.workers / WORKERS_PER_LOCK).into()) / u64::from(drivers);
        Locks {
            ttl: settings.ttl,
            holders: Mutex::default(),
            retired: Mutex::default(),
            acquiring: Mutex::default(),
            abandoned: Mutex::new(Some(FxHashMap::default())),
            takeover_timeout: (settings.ttl * MAX_TTLS).min(driver.plan.tester.final_reads_timeout / 2),
            awaits_takeover_since: OnceLock::new(),
            short_lived: ActiveGroups::new(1, SHORT_LIVED_ATTEMPTS),
            locks: ActiveGroups::new(count as usize, settings.grants_per_lock.into()),
        }
    }

    /// Makes a call that may change the lock's holder.
    async fn call(&self, session: &mut LockSession, lock: Key, call: Call) -> Result<Answer<Reply>> {
        session.take_turn().await?;
        let (issued, before) = (Instant::now(), self.holders.lock().get(&lock).copied());
        self.acquiring.lock().extend((call == Call::Acquire).then_some((session.worker(), (lock, issued))));
        let answer = session.call(To::Any, lock, call).await;
        self.acquiring.lock().remove(&session.worker());
        let answer = answer?;
        if let Answer::Ok(Reply::Granted { token }) = &answer {
            self.abandoned.lock().take_if(|tokens| tokens.get(&lock).is_some_and(|expired| expired < token));
        }
        let after = self.holders.lock().get_mut(&lock).map(|holder| {
            *holder = holder.after(call, &answer);
            *holder
        });
        match (call, &answer) {
            (Call::Acquire, Answer::Ok(Reply::Granted { .. }) | Answer::Unknown) => {
                session.end_wait(lock, GRANT)
            }
            // An acquire in flight may have been granted, and its answer will end the wait.
            (_, Answer::Ok(Reply::Busy)) if before == after && matches!(after, Some(Holder::Nobody(_))) => {
                let is_slow = |&(key, at): &(Key, Instant)| key == lock && at.elapsed() > SLOW_ACQUIRE;
                match self.acquiring.lock().values().any(is_slow) {
                    true => session.end_wait(lock, GRANT),
                    false => session.begin_wait(lock, GRANT),
                }
            }
            _ => {}
        }
        Ok(answer)
    }

    async fn acquire(&self, session: &mut LockSession, lock: &Member<Tokens>, may_wait: bool) -> Result<()> {
        self.holders.lock().entry(lock.key()).or_insert(Holder::Nobody(None));
        let Answer::Ok(Reply::Granted { token }) = self.call(session, lock.key(), Call::Acquire).await?
        else {
            return Ok(());
        };
        lock.count_write();
        session.make_urgent();
        let (key, previous) = (lock.key(), lock.state().granted(token));
        // A store that compares a token only with that of the last write accepts this one.
        if let Some(token) = previous.filter(|_| session.rng().random_bool(STALE_USES)) {
            session.call(To::Any, key, Call::Write { token }).await?;
        }
        session.call(To::Any, key, Call::Write { token }).await?;
        let (kind, renews): (f64, bool) = session.rng().random();
        // Chance alone may leave a run with few grants without an expired lease.
        let is_owed = previous.is_some() && self.abandoned.lock().as_ref().is_some_and(FxHashMap::is_empty);
        if may_wait && (kind < ABANDONS || is_owed) {
            self.abandoned.lock().as_mut().and_then(|tokens| tokens.insert(key, token));
            if renews {
                session.sleep(self.ttl / 2).await?;
                session.call(To::Any, key, Call::Renew { token }).await?;
            }
            return self.repeat(session, key, Call::Write { token }, self.ttl * MAX_TTLS).await;
        }
        if may_wait && kind < ABANDONS + LONG_HOLDS {
            self.repeat(session, key, Call::Renew { token }, self.ttl * 3 / 2).await?;
        } else if renews || session.aim().is_some() {
            session.call(To::Any, key, Call::Renew { token }).await?;
        }
        for _ in 0..RELEASE_ATTEMPTS {
            let Answer::Ok(reply) = self.call(session, key, Call::Release { token }).await? else { continue };
            if reply == Reply::Done && session.rng().random_bool(USES_AFTER_RELEASE) {
                session.outlast_skew(Instant::now()).await?;
                let call = stale_use(session, token);
                session.call(To::Any, key, call).await?;
            }
            break;
        }
        Ok(())
    }

    /// Reads the resource at each node, and then writes it with the token that it holds. A store may forget that an idle
    /// lock's lease has ended. If the lease has not, that write changes nothing. Returns whether every read was answered.
    async fn read_and_fence(&self, session: &mut LockSession, lock: Key) -> Result<bool> {
        let (nodes, mut last_writer) = (session.nodes_to_read(lock), None);
        for node in nodes.iter().copied().map(Some).chain(nodes.is_empty().then_some(None)) {
            let answer = match node {
                Some(_) => session.read_at(node, lock, Call::Read).await?,
                None => session.call_final(To::Any, lock, Call::Read).await?,
            };
            let Some(Reply::Resource(token)) = answer.ok() else { return Ok(false) };
            last_writer = last_writer.max(token);
        }
        if let Some(token) = last_writer {
            session.call(To::Any, lock, Call::Write { token }).await?;
        }
        Ok(true)
    }

    /// Writes nothing under the lock, since that would hide a write that was lost.
    async fn is_granted_if_free(&self, session: &mut LockSession, lock: Key) -> Result<bool> {
        if !matches!(self.holders.lock().get(&lock), Some(Holder::Nobody(_))) {
            return Ok(true);
        }
        let answer = self.call(session, lock, Call::Acquire).await?;
        let Answer::Ok(Reply::Granted { token }) = answer else {
            session.note_outcome(lock, "grant", answer == Answer::Unknown);
            return Ok(answer == Answer::Unknown);
        };
        session.note_outcome(lock, "grant", true);
        self.call(session, lock, Call::Release { token }).await?;
        Ok(true)
    }

    /// Writes nothing under the lock either.
    async fn await_takeover(&self, session: &mut LockSession, lock: Key) -> Result<()> {
        while self.abandoned.lock().as_ref().is_some_and(|tokens| tokens.contains_key(&lock))
            && self.ttl < self.takeover_timeout
            && self.awaits_takeover_since.get_or_init(Instant::now).elapsed() < self.takeover_timeout
        {
            match self.call(session, lock, Call::Acquire).await? {
                Answer::Ok(Reply::Granted { token }) => {
                    return self.call(session, lock, Call::Release { token }).await.map(drop);
                }
                Answer::Ok(_) => session.sleep(self.ttl / CALLS_PER_TTL).await?,
                Answer::Failed | Answer::Unknown => break,
            }
        }
        Ok(())
    }

    fn retire(&self, lock: Key) {
        let mut retired = self.retired.lock();
        retired.push_back(lock);
        if retired.len() > RETIRED_LOCKS {
            self.holders.lock().remove(&retired.pop_front().expect("it is not empty"));
        }
    }

    /// Repeats the call until the store says that the lease has ended, or for `limit`.
    async fn repeat(&self, session: &mut LockSession, key: Key, call: Call, limit: Duration) -> Result<()> {
        let deadline = Instant::now() + limit;
        while Instant::now() < deadline {
            session.sleep(self.ttl / CALLS_PER_TTL).await?;
            if session.call(To::Any, key, call).await? == Answer::Ok(Reply::NotHeld) {
                break;
            }
        }
        Ok(())
    }
}

/// A call that the store must refuse, since the token's lease has ended.
fn stale_use(session: &mut LockSession, token: Token) -> Call {
    match session.rng().random_range(0..4) {
        0 => Call::Renew { token },
        1 => Call::Release { token },
        _ => Call::Write { token },
    }
}

impl Holder {
    pub fn after(self, call: Call, answer: &Answer<Reply>) -> Holder {
        match (self, call, answer) {
            (Holder::Unknown, ..) | (_, Call::Acquire, Answer::Unknown) => Holder::Unknown,
            // The answer to an earlier grant may arrive late.
            (Holder::Token(held), _, &Answer::Ok(Reply::Granted { token })) => Holder::Token(held.max(token)),
            (_, _, &Answer::Ok(Reply::Granted { token })) => Holder::Token(token),
            (Holder::Token(held), Call::Release { token }, Answer::Ok(Reply::Done)) if held == token => {
                Holder::Nobody(Some(token))
            }
            _ => self,
        }
    }
}

impl Tokens {
    /// Records a token, and returns the previous one.
    fn granted(&mut self, token: Token) -> Option<Token> {
        self.previous = self.latest.replace(token);
        self.previous
    }
}

#[async_trait]
impl SessionWorkload for Locks {
    type Model = Settings;
    type Worker = ();

    async fn step(&self, session: &mut LockSession, (): &mut ()) -> Result<()> {
        let lock = self.locks.enter(session);
        let (kind, stale): (f64, _) = (session.rng().random(), lock.state().previous);
        let call = match stale {
            _ if kind < READS => Call::Read,
            Some(token) if kind < READS + STALE_USES => stale_use(session, token),
            _ if session.rng().random_bool(SHORT_LIVED) => {
                let lock = self.short_lived.enter(session);
                lock.count_write();
                return self.acquire(session, &lock, false).await;
            }
            _ => return self.acquire(session, &lock, true).await,
        };
        session.call(To::Any, lock.key(), call).await.map(drop)
    }

    /// One short hold makes every kind of call that is owed.
    async fn step_owed(&self, session: &mut LockSession, (): &mut ()) -> Result<()> {
        let lock = self.short_lived.enter(session);
        let granted = lock.state().latest;
        self.acquire(session, &lock, false).await?;
        // An acquire with an unknown outcome may hold the lock for a whole `ttl`.
        let is_held = lock.state().latest == granted;
        lock.count_writes(if is_held { SHORT_LIVED_ATTEMPTS / 2 } else { 1 });
        Ok(())
    }

    /// Once the faults are healed, every node must answer. Before that, any may be down.
    async fn final_read(&self, session: &mut LockSession, lock: Key) -> Result<bool> {
        if session.is_healed() {
            if !self.read_and_fence(session, lock).await? {
                return Ok(false);
            }
            self.await_takeover(session, lock).await?;
            if !self.is_granted_if_free(session, lock).await? {
                return Ok(false);
            }
        }
        let is_read = session.call_final(To::Any, lock, Call::Read).await?.ok().is_some();
        if is_read && !session.is_healed() {
            self.retire(lock);
        }
        Ok(is_read)
    }

    fn whole_reads(&self, _: &mut LockSession, _: Key) -> Vec<Call> {
        vec![Call::Read]
    }

    fn written_parts(call: &Call) -> Vec<Part> {
        if *call == Call::Read { Vec::new() } else { vec![ANSWER] }
    }

    async fn retry_write(&self, session: &mut LockSession, lock: Key, part: Part) -> Result<bool> {
        let answer = self.call(session, lock, Call::Acquire).await?;
        let Answer::Ok(Reply::Granted { token }) = answer else {
            return Ok(part == ANSWER && answer.ok().is_some());
        };
        let is_written = session.call(To::Any, lock, Call::Write { token }).await?.ok().is_some();
        Ok(self.call(session, lock, Call::Release { token }).await?.ok().is_some() && is_written)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_is_known_to_be_free_only_if_every_acquire_is_accounted_for() {
        let granted = |token| (Call::Acquire, Answer::Ok(Reply::Granted { token }));
        let released = |token| (Call::Release { token }, Answer::Ok(Reply::Done));
        let is_free = |calls: &[(Call, Answer<Reply>)]| {
            let step = |holder: Holder, (call, answer): &(Call, _)| holder.after(*call, answer);
            matches!(calls.iter().fold(Holder::Nobody(None), step), Holder::Nobody(_))
        };
        assert!(is_free(&[(Call::Acquire, Answer::Failed), (Call::Acquire, Answer::Ok(Reply::Busy))]));
        assert!(is_free(&[granted(1), granted(2), released(2)]));
        assert!(!is_free(&[granted(1), granted(2), released(1)]));
        assert!(!is_free(&[granted(2), granted(1), released(1)]));
        assert!(!is_free(&[granted(1), (Call::Release { token: 1 }, Answer::Unknown)]));
        assert!(!is_free(&[granted(1), (Call::Release { token: 1 }, Answer::Ok(Reply::NotHeld))]));
        assert!(!is_free(&[(Call::Acquire, Answer::Unknown), granted(1), released(1)]));
    }
}
