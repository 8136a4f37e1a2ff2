//! The operations of the `eventual` model: a register with blind writes, whose replicas may lag and must converge.
//! `docs/models/eventual.md` says what is legal.

use std::time::Duration;

use humantime_serde::re::humantime::format_duration;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::group_model::validate_writes_per_key;
use crate::{Counts, Op, Operations, Restores, Value};

pub(crate) const LONGEST: Duration = Duration::from_secs(3600);

/// Registers with blind writes, and promises that are weaker than linearizability.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "EventualSettings")]
pub struct Settings {
    /// How long after the last heal and the last write every replica must have the same, latest value.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub converges_within: Duration,
    /// How long after its acknowledgement a read may still miss a write. `"0s"` is read-after-write. By default, any time.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub max_staleness: Option<Duration>,
    /// How long a stretch of a key's acknowledged writes the store may lose. By default it may lose none.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "Option<String>")]
    pub max_loss: Option<Duration>,
    /// After this many writes, a new key takes the place of one.
    pub writes_per_key: u32,
    /// Whether the store may have been restored at times that are not known. A missed write then neither passes nor is
    /// blamed. A run sets this itself.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub restores_unknown: bool,
    /// When the store was restored, and so may have lost the writes since a backup. A run sets this itself.
    #[serde(skip_serializing_if = "Restores::is_empty")]
    pub restores: Restores,
}

/// A written value is unique in its key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Write {
        value: Value,
    },
    Read,
    /// An ordinary read for the store. The tester makes one only once the store has had its time to settle.
    SettledRead,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    Done,
    Value(Option<Value>),
}

impl Default for Settings {
    fn default() -> Settings {
        let converges_within = Duration::from_secs(10);
        Settings {
            converges_within,
            max_staleness: None,
            max_loss: None,
            writes_per_key: 128,
            restores_unknown: false,
            restores: Restores::default(),
        }
    }
}

impl Settings {
    /// How stale a backup may be. A backup is a read of every key, and may be as stale as any other.
    pub fn backup_lag(&self) -> Duration {
        self.max_staleness.unwrap_or(self.converges_within)
    }

    /// The settings that a violation must break. A pass must hold under `self`.
    pub fn for_witnesses(self) -> Settings {
        if self.restores_unknown {
            Settings { max_loss: Some(Duration::from_nanos(u64::MAX)), ..self }
        } else {
            self
        }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Write { .. } => "write",
            Call::Read => "read",
            Call::SettledRead => "settled-read",
        }
    }

    fn kind(call: &Call) -> &'static str {
        if Settings::observes(call) { "read" } else { "write" }
    }

    fn observes(call: &Call) -> bool {
        !matches!(call, Call::Write { .. })
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        Settings::observes(call) != (*reply == Reply::Done)
    }

    fn call_values(call: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        if let Call::Write { value } = call {
            visit(value);
        }
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        if let Reply::Value(Some(value)) = reply {
            visit(value);
        }
    }

    fn count(_: &Call, reply: &Reply, counts: &mut Counts) {
        if matches!(reply, Reply::Value(Some(_))) {
            counts.add(Counts::READS_OF_DATA, 1);
        }
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["write", "read"]
    }

    fn level(&self) -> Option<String> {
        let reads = match self.max_staleness {
            None => "stale reads allowed".to_owned(),
            Some(Duration::ZERO) => "read-after-write".to_owned(),
            Some(bound) => format!("reads stale by up to {}", format_duration(bound)),
        };
        let loss = self.max_loss.map(|bound| format!(", but for losses of up to {}", format_duration(bound)));
        Some(reads + &loss.unwrap_or_default())
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let write = |value: i64| Call::Write { value: value.into() };
        [Call::SettledRead, write(1), Call::Read, write(2), Call::Read].into_iter().nth(earlier.len())
    }

    fn validate(&self) -> Result<(), String> {
        if self.converges_within > LONGEST {
            return Err("give a `converges_within` of up to 1 hour".into());
        }
        if self.max_staleness > Some(self.converges_within) {
            return Err(
                "a replica that may still lag has not converged; raise `converges_within` to `max_staleness`"
                    .into(),
            );
        }
        validate_writes_per_key(self.writes_per_key)
    }
}
