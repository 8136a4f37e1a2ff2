//! Locks: workers contend for a few, write under them, and go on using their tokens after they have lost them.
//!
//! Most holders release at once, so that tokens change hands often. Some renew for longer than the lease lasts, and
//! some stop renewing as a paused client would. Those go on writing until the store fences them, which shows when the
//! lease really ended.
//!
//! Every such lock may be held for a whole `ttl` at once, and a run must see writes succeed soon after each heal. So some
//! steps use a lock that is replaced after a few attempts, whether or not it was free.

use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::lock::{Call, Reply, Settings, Token};
use rand::Rng;
use tokio::time::Instant;

use crate::session::{ActiveGroups, Answer, Member, Part, Session, SessionWorkload, To};

/// Workers outnumber locks, so that most acquires find the lock held.
const WORKERS_PER_LOCK: u32 = 4;
/// The shares of steps that read, and that use a token whose lease has ended. The rest acquire.
const READS: f64 = 0.2;
const STALE_USES: f64 = 0.15;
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

pub(super) struct Locks {
    ttl: Duration,
    locks: ActiveGroups<Tokens>,
    short_lived: ActiveGroups<Tokens>,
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
            short_lived: ActiveGroups::new(1, SHORT_LIVED_ATTEMPTS),
            locks: ActiveGroups::new(count as usize, settings.grants_per_lock.into()),
        }
    }

    async fn acquire(&self, session: &mut LockSession, lock: &Member<Tokens>, may_wait: bool) -> Result<()> {
        let Answer::Ok(Reply::Granted { token }) = session.call(To::Any, lock.key(), Call::Acquire).await?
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
        if may_wait && kind < ABANDONS {
            if renews {
                session.sleep(self.ttl / 2).await?;
                session.call(To::Any, key, Call::Renew { token }).await?;
            }
            return self.repeat(session, key, Call::Write { token }, self.ttl * MAX_TTLS).await;
        }
        if may_wait && kind < ABANDONS + LONG_HOLDS {
            self.repeat(session, key, Call::Renew { token }, self.ttl * 3 / 2).await?;
        } else if renews {
            session.call(To::Any, key, Call::Renew { token }).await?;
        }
        for _ in 0..RELEASE_ATTEMPTS {
            if session.call(To::Any, key, Call::Release { token }).await?.ok().is_some() {
                break;
            }
        }
        Ok(())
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
            Some(token) if kind < READS + STALE_USES => match session.rng().random_range(0..4) {
                0 => Call::Renew { token },
                1 => Call::Release { token },
                _ => Call::Write { token },
            },
            _ if session.rng().random_bool(SHORT_LIVED) => {
                let lock = self.short_lived.enter(session);
                lock.count_write();
                return self.acquire(session, &lock, false).await;
            }
            _ => return self.acquire(session, &lock, true).await,
        };
        session.call(To::Any, lock.key(), call).await.map(drop)
    }

    /// Once the faults are healed, every node must answer. Before that, any may be down.
    async fn final_read(&self, session: &mut LockSession, lock: Key) -> Result<bool> {
        for node in session.nodes_to_read(lock) {
            if session.call(To::Node(node), lock, Call::Read).await?.ok().is_none() {
                return Ok(false);
            }
        }
        Ok(session.call_final(To::Any, lock, Call::Read).await?.ok().is_some())
    }

    fn written_parts(call: &Call) -> Vec<Part> {
        if *call == Call::Read { Vec::new() } else { vec![0] }
    }

    /// `busy` is an answer too, since a lease may outlast any limit on recovery.
    async fn retry_write(&self, session: &mut LockSession, lock: Key, _: Part) -> Result<bool> {
        let answer = session.call(To::Any, lock, Call::Acquire).await?;
        let Answer::Ok(Reply::Granted { token }) = answer else { return Ok(answer.ok().is_some()) };
        let is_written = session.call(To::Any, lock, Call::Write { token }).await?.ok().is_some();
        Ok(session.call(To::Any, lock, Call::Release { token }).await?.ok().is_some() && is_written)
    }
}
