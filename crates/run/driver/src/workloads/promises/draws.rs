//! The calls of each of the common promises.

use std::time::Duration;

use history::{bank, counter, eventual, scan, set, ttl, unique_ids};
use rand::Rng;
use tokio::time::Instant;

use super::Draw;
use crate::engine::session::{Convergence, Session};

/// The checker searches among the subsets of a counter's or a bank's pending writes. Retries are all alike, which costs
/// that search little.
const MAX_PENDING_SUMMANDS: u32 = 12;
/// As multiples of what `eventual` allows. They differ, so that keys keep retiring.
const COLD_LIFETIMES: std::ops::Range<f64> = 1.25..2.5;
/// Every key is read again at the end, so they must not be too many.
const MIN_COLD_LIFETIME: Duration = Duration::from_secs(1);
/// The shares of its calls that a cold key may have had at the start of its lifetime, and at the end.
const COLD_CALLS: std::ops::Range<f64> = 0.1..0.9;
/// The share of a cold key's values that are replaced before they expire.
const REFRESH_SHARE: f64 = 0.3;

impl Draw for set::Settings {
    type Known = ();

    fn writes_per_key(&self) -> u32 {
        self.writes_per_key
    }

    /// A read returns the whole set, so reads are few.
    fn draw(&self, session: &mut Session<Self>, (): &mut (), _: bool) -> set::Call {
        if session.rng().random_ratio(1, 5) { self.read() } else { self.retry(session) }
    }

    fn retry(&self, session: &mut Session<Self>) -> set::Call {
        set::Call::Add { value: session.fresh_value() }
    }

    fn read(&self) -> set::Call {
        set::Call::Read
    }
}

impl Draw for scan::Settings {
    type Known = ();

    fn writes_per_key(&self) -> u32 {
        self.writes_per_key
    }

    fn draw(&self, session: &mut Session<Self>, (): &mut (), _: bool) -> scan::Call {
        let (names, rng) = (scan::Name::from(self.names), session.rng());
        let name = rng.random_range(0..names);
        match rng.random_range(0..6) {
            0 => scan::Call::Delete { name },
            1 => Draw::read(self),
            2 | 3 => self.read(name, rng.random_range(name + 1..=names)),
            _ => self.retry(session),
        }
    }

    fn retry(&self, session: &mut Session<Self>) -> scan::Call {
        scan::Call::Put {
            name: session.rng().random_range(0..self.names).into(),
            value: session.fresh_value(),
        }
    }

    fn read(&self) -> scan::Call {
        self.read(0, self.names.into())
    }
}

impl Draw for counter::Settings {
    type Known = ();

    const MAX_PENDING_WRITES: u32 = MAX_PENDING_SUMMANDS;

    fn writes_per_key(&self) -> u32 {
        self.writes_per_key
    }

    fn draw(&self, session: &mut Session<Self>, (): &mut (), _: bool) -> counter::Call {
        let amount = session.rng().random_range(1..=self.max_amount).into();
        if session.rng().random() { self.read() } else { counter::Call::Add { amount } }
    }

    fn retry(&self, _: &mut Session<Self>) -> counter::Call {
        counter::Call::Add { amount: 1 }
    }

    fn read(&self) -> counter::Call {
        counter::Call::Read
    }
}

impl Draw for bank::Settings {
    /// Whether the opening balances have been read. A transfer before that could be lost unseen.
    type Known = bool;

    const MAX_PENDING_WRITES: u32 = MAX_PENDING_SUMMANDS;

    fn writes_per_key(&self) -> u32 {
        self.writes_per_key
    }

    fn draw(&self, session: &mut Session<Self>, is_open: &mut bool, _: bool) -> bank::Call {
        let (accounts, rng) = (bank::Account::from(self.accounts), session.rng());
        if !*is_open || rng.random() {
            return self.read();
        }
        let (from, amount) = (rng.random_range(0..accounts), rng.random_range(1..=self.max_amount).into());
        bank::Call::Transfer { from, to: (from + rng.random_range(1..accounts)) % accounts, amount }
    }

    fn learn(is_open: &mut bool, _: &bank::Reply) {
        *is_open = true;
    }

    fn retry(&self, _: &mut Session<Self>) -> bank::Call {
        bank::Call::Transfer { from: 0, to: 1, amount: 1 }
    }

    fn read(&self) -> bank::Call {
        bank::Call::Read
    }
}

impl Draw for unique_ids::Settings {
    type Known = ();

    fn writes_per_key(&self) -> u32 {
        self.writes_per_key
    }

    fn draw(&self, _: &mut Session<Self>, (): &mut (), _: bool) -> unique_ids::Call {
        self.read()
    }

    fn retry(&self, _: &mut Session<Self>) -> unique_ids::Call {
        self.read()
    }

    /// A sequence that has been set back gives an id again.
    fn read(&self) -> unique_ids::Call {
        unique_ids::Call::Generate
    }
}

pub struct Pace {
    first_write: Instant,
    lifetime: Duration,
    next_write: Instant,
}

/// Only a key that is written for longer than `max_loss` plus `max_staleness` can show that those were exceeded. So a cold
/// key's writes are spread over more than that.
impl Draw for eventual::Settings {
    type Known = Option<Pace>;

    fn writes_per_key(&self) -> u32 {
        self.writes_per_key
    }

    fn draw(&self, session: &mut Session<Self>, pace: &mut Self::Known, is_hot: bool) -> eventual::Call {
        let now = Instant::now();
        if session.rng().random() || pace.as_ref().is_some_and(|pace| now < pace.next_write) {
            return self.read();
        }
        if !is_hot {
            let allowed = self.max_loss.unwrap_or_default() + self.max_staleness.unwrap_or_default();
            let Pace { lifetime, next_write, .. } = pace.get_or_insert_with(|| {
                let lifetime = allowed.mul_f64(session.rng().random_range(COLD_LIFETIMES));
                Pace { first_write: now, lifetime, next_write: now }
            });
            *next_write += *lifetime / self.writes_per_key.saturating_sub(1).max(1);
        }
        self.retry(session)
    }

    /// A later write would hide a loss from the settled reads, and the hot keys may be too brief to show one.
    fn has_had_its_time(&self, pace: &Self::Known) -> bool {
        let is_over = |pace: &Pace| pace.first_write.elapsed() >= pace.lifetime.max(MIN_COLD_LIFETIME);
        self.max_loss.is_some() && pace.as_ref().is_some_and(is_over)
    }

    fn observation_time(&self) -> Duration {
        self.max_staleness.unwrap_or_default().mul_f64(COLD_LIFETIMES.start)
    }

    fn is_ahead_of_its_time(pace: &Self::Known, share_of_calls: f64) -> bool {
        let share_of_lifetime = (share_of_calls - COLD_CALLS.start) / (COLD_CALLS.end - COLD_CALLS.start);
        pace.as_ref().is_some_and(|pace| {
            pace.first_write.elapsed().as_secs_f64() < pace.lifetime.as_secs_f64() * share_of_lifetime
        })
    }

    fn retry(&self, session: &mut Session<Self>) -> eventual::Call {
        eventual::Call::Write { value: session.fresh_value() }
    }

    fn read(&self) -> eventual::Call {
        eventual::Call::Read
    }

    fn convergence(&self) -> Option<Convergence> {
        Some(Convergence {
            within: self.converges_within,
            min_age: Duration::ZERO,
            is_cleared_by_any_node: false,
        })
    }

    fn settled(_: eventual::Call) -> eventual::Call {
        eventual::Call::SettledRead
    }

    fn can_settle_on(one: &eventual::Reply, other: &eventual::Reply) -> bool {
        one == other
    }
}

/// A cold key is read until its value has expired, and is then written again. The hot keys keep writes flowing meanwhile.
impl Draw for ttl::Settings {
    /// When the key is next written, unless it is seen to be empty sooner.
    type Known = Option<Instant>;

    const HOT_SHARE: f64 = 0.2;
    const MAX_COLD_KEYS: usize = usize::MAX;

    fn writes_per_key(&self) -> u32 {
        self.writes_per_key
    }

    fn draw(&self, session: &mut Session<Self>, next_write: &mut Option<Instant>, is_hot: bool) -> ttl::Call {
        let (now, rng) = (Instant::now(), session.rng());
        let is_due = if is_hot { rng.random_ratio(1, 4) } else { next_write.is_none_or(|at| at <= now) };
        if !is_due {
            return self.read();
        }
        let is_refreshed = rng.random_bool(REFRESH_SHARE);
        *next_write =
            Some(now + if is_refreshed { self.ttl.mul_f64(rng.random()) } else { 2 * self.max_ttl() });
        self.retry(session)
    }

    fn observation_time(&self) -> Duration {
        self.max_ttl().mul_f64(COLD_LIFETIMES.start)
    }

    fn learn(next_write: &mut Option<Instant>, reply: &ttl::Reply) {
        next_write.take_if(|_| reply.0 == eventual::Reply::Value(None));
    }

    fn retry(&self, session: &mut Session<Self>) -> ttl::Call {
        ttl::Call(eventual::Call::Write { value: session.fresh_value() })
    }

    fn read(&self) -> ttl::Call {
        ttl::Call(eventual::Call::Read)
    }

    fn convergence(&self) -> Option<Convergence> {
        Some(Convergence { within: self.max_ttl(), min_age: self.max_ttl(), is_cleared_by_any_node: false })
    }

    fn settled(_: ttl::Call) -> ttl::Call {
        ttl::Call(eventual::Call::SettledRead)
    }

    fn can_settle_on(one: &ttl::Reply, other: &ttl::Reply) -> bool {
        one == other && one.0 == eventual::Reply::Value(None)
    }
}
