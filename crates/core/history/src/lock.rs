//! The operations of the `lock` model: a lease with fencing tokens, and one resource that it protects.
//!
//! `docs/models/lock.md` says what is legal.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Counts, Op, Operations, RequiredCount, Service, Value};

/// The names of what the model counts.
pub mod counted {
    pub const GRANTS: &str = "grants";
    pub const REFUSED_ACQUIRES: &str = "refused_acquires";
    pub const RENEWALS: &str = "renewals";
    pub const RELEASES: &str = "releases";
    pub const WRITES: &str = "writes";
    pub const FENCED_WRITES: &str = "fenced_writes";
    /// Grants that followed a lease which had expired.
    pub const TAKEOVERS: &str = "takeovers";
}

/// Locks that are leases, with fencing tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "LockSettings")]
pub struct Settings {
    /// How long each grant and renewal asks the store to keep the lease.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub ttl: Duration,
    /// The percentage of `ttl` that the store must keep a lease for. The rest allows for a fast clock. With 0 a lease
    /// may end at any time, and only fencing is checked.
    pub min_ttl_percent: u32,
    /// How many times a lock is granted before a new one takes its place.
    pub grants_per_lock: u32,
}

/// Names one grant of a lock. A later grant has a greater token.
pub type Token = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    /// Takes the lock if it is free, and does not wait.
    Acquire,
    Renew {
        token: Token,
    },
    Release {
        token: Token,
    },
    /// Sets the resource to `token`, only if that token holds the lock.
    Write {
        token: Token,
    },
    /// Reads the resource.
    Read,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    Granted {
        token: Token,
    },
    /// The lock was not granted.
    Busy,
    /// The token held the lock, and the renewal, release or write took effect.
    Done,
    /// The token's lease had ended, and nothing was changed.
    NotHeld,
    /// The token of the last write, if there was one.
    Resource(Option<Token>),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { ttl: Duration::from_secs(2), min_ttl_percent: 90, grants_per_lock: 32 }
    }
}

impl Settings {
    /// How long after a grant or a renewal began the lease must last, unless it is released.
    pub fn min_ttl(&self) -> Duration {
        self.ttl.saturating_mul(self.min_ttl_percent) / 100
    }
}

/// The token that `op` presented, was granted or read.
pub fn token_of(op: &Op) -> Option<Token> {
    match (op.call_of::<Settings>()?, op.reply_of::<Settings>()) {
        (Call::Renew { token } | Call::Release { token } | Call::Write { token }, _)
        | (_, Some(Reply::Granted { token } | Reply::Resource(Some(token)))) => Some(*token),
        _ => None,
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    const HAS_PAYLOADS: bool = false;

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Acquire => "acquire",
            Call::Renew { .. } => "renew",
            Call::Release { .. } => "release",
            Call::Write { .. } => "write",
            Call::Read => "read",
        }
    }

    fn observes(call: &Call) -> bool {
        *call == Call::Read
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        match call {
            Call::Acquire => matches!(reply, Reply::Granted { .. } | Reply::Busy),
            Call::Renew { .. } | Call::Release { .. } | Call::Write { .. } => {
                matches!(reply, Reply::Done | Reply::NotHeld)
            }
            Call::Read => matches!(reply, Reply::Resource(_)),
        }
    }

    fn service(call: &Call, reply: &Reply) -> Service {
        Service {
            read: *call == Call::Read,
            write: matches!((call, reply), (Call::Write { .. }, Reply::Done)),
        }
    }

    fn call_values(_: &mut Call, _: &mut dyn FnMut(&mut Value)) {}

    fn reply_values(_: &mut Reply, _: &mut dyn FnMut(&mut Value)) {}

    fn count(call: &Call, reply: &Reply, counts: &mut Counts) {
        let name = match (call, reply) {
            (_, Reply::Granted { .. }) => counted::GRANTS,
            (_, Reply::Busy) => counted::REFUSED_ACQUIRES,
            (Call::Renew { .. }, Reply::Done) => counted::RENEWALS,
            (Call::Release { .. }, Reply::Done) => counted::RELEASES,
            (Call::Write { .. }, Reply::Done) => counted::WRITES,
            (Call::Write { .. }, Reply::NotHeld) => counted::FENCED_WRITES,
            _ => return,
        };
        counts.add(name, 1);
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["acquire", "renew", "release", "write", "read"]
    }

    /// An accepted write may follow a grant from before the heal, so an acquire is owed too.
    fn owed_operations(&self) -> Vec<&'static str> {
        vec!["acquire", "renew", "release"]
    }

    fn required_counts(&self) -> Vec<RequiredCount> {
        vec![
            RequiredCount::of_operations(counted::GRANTS, "no lock was granted"),
            RequiredCount::of_operations(counted::RENEWALS, "no lease was renewed"),
            RequiredCount::of_operations(counted::RELEASES, "no lock was released"),
            RequiredCount::of_operations(counted::WRITES, "no holder's write was accepted"),
            RequiredCount::of_operations(counted::REFUSED_ACQUIRES, "no acquire found its lock held"),
            RequiredCount::of_operations(counted::FENCED_WRITES, "no write with an old token was refused"),
            RequiredCount::of_groups(
                counted::TAKEOVERS,
                "no lock was granted again after its lease expired; run for several times the `ttl`",
            ),
        ]
    }

    fn max_clock_rate_percent(&self) -> Option<u32> {
        10_000u32.checked_div(self.min_ttl_percent).map(|rate| rate.saturating_sub(100))
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let token = earlier.first().and_then(token_of);
        let held = token.map(|token| {
            let (write, release) = (Call::Write { token }, Call::Release { token });
            let (acquire, renew) = (Call::Acquire, Call::Renew { token });
            vec![acquire, write, Call::Read, renew, release, write, acquire, Call::Read]
        });
        [Call::Acquire].into_iter().chain(held.unwrap_or_default()).nth(earlier.len())
    }

    fn validate(&self) -> Result<(), String> {
        let rules = [
            ((10..=3_600_000).contains(&self.ttl.as_millis()), "give a `ttl` from 10 ms to 1 hour"),
            (self.min_ttl_percent <= 100, "give a `min_ttl_percent` from 0 to 100"),
            ((2..=10_000).contains(&self.grants_per_lock), "give `grants_per_lock` from 2 to 10000"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, advice)| Err(advice.to_owned()))
    }
}
