//! The operations of the `ttl` model: a register whose value expires. `docs/models/ttl.md` says what is legal.
//!
//! The calls and replies are those of the `eventual` model, and a write carries the plan's `ttl`.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::eventual::{self, LONGEST, Settings as Register};
use crate::group_model::validate_writes_per_key;
use crate::{Counts, Op, Operations, RequiredCount, Value, lock};

/// The counter of the reads that found a value expired.
pub const READS_AFTER_EXPIRY: &str = "reads_after_expiry";

/// Values that expire, neither early nor late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "TtlSettings")]
pub struct Settings {
    /// How long each write asks the store to keep its value.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub ttl: Duration,
    /// The percentage of `ttl` that the store must keep a value for. The rest allows for a fast clock.
    pub min_ttl_percent: u32,
    /// How long after its `ttl` a value may still be read.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub max_lateness: Duration,
    /// Whether a fault may start a value's time again, as an election does in etcd.
    // On, only the final reads can show a late expiry, and a store that restarts its timers is not blamed. Off because
    // most stores keep a deadline. See journal/common-promises.md.
    pub faults_extend: bool,
    /// After this many writes, a new key takes the place of one.
    pub writes_per_key: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Call(pub eventual::Call);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Reply(pub eventual::Reply);

impl Default for Settings {
    fn default() -> Settings {
        let (ttl, max_lateness) = (Duration::from_secs(2), Duration::from_secs(1));
        Settings { ttl, min_ttl_percent: 90, max_lateness, faults_extend: false, writes_per_key: 64 }
    }
}

impl Settings {
    /// How long after its write began a value must last.
    pub fn min_ttl(&self) -> Duration {
        self.as_lease().min_ttl()
    }

    /// How long after its write ended a value may last.
    pub fn max_ttl(&self) -> Duration {
        self.ttl.saturating_add(self.max_lateness)
    }

    /// `ttl`, rounded up.
    pub fn ttl_ms(&self) -> i64 {
        self.ttl.as_nanos().div_ceil(1_000_000) as i64
    }

    fn as_lease(&self) -> lock::Settings {
        lock::Settings { ttl: self.ttl, min_ttl_percent: self.min_ttl_percent, ..Default::default() }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    fn name(call: &Call) -> &'static str {
        Register::name(&call.0)
    }

    fn kind(call: &Call) -> &'static str {
        Register::kind(&call.0)
    }

    fn observes(call: &Call) -> bool {
        Register::observes(&call.0)
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        Register::fits(&call.0, &reply.0)
    }

    fn call_values(call: &mut Call, visit: &mut dyn FnMut(&mut Value)) {
        Register::call_values(&mut call.0, visit);
    }

    fn reply_values(reply: &mut Reply, visit: &mut dyn FnMut(&mut Value)) {
        Register::reply_values(&mut reply.0, visit);
    }

    fn count(call: &Call, reply: &Reply, counts: &mut Counts) {
        Register::count(&call.0, &reply.0, counts);
    }

    fn required(&self) -> Vec<&'static str> {
        Register::default().required()
    }

    fn required_counts(&self) -> Vec<RequiredCount> {
        let lack = "no value was seen to expire during the load; run for several times the `ttl`";
        let mut required = Register::default().required_counts();
        required.push(RequiredCount::of_groups(READS_AFTER_EXPIRY, lack));
        required
    }

    /// A fast clock makes an expiry early, and a slow one makes it late.
    fn max_clock_rate_percent(&self) -> Option<u32> {
        let slow = (100.0 * self.max_lateness.div_duration_f64(self.max_ttl())) as u32;
        self.as_lease().max_clock_rate_percent().into_iter().chain([slow]).min()
    }

    fn level(&self) -> Option<String> {
        self.faults_extend.then(|| "late expiry allowed until the last heal".into())
    }

    /// A program has no parser for `"2s"`.
    fn for_adapters(&self) -> serde_json::Value {
        serde_json::json!({ "ttl_ms": self.ttl_ms() })
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        Register::default().example(earlier).map(Call)
    }

    fn validate(&self) -> Result<(), String> {
        if self.max_lateness > LONGEST {
            return Err("give a `max_lateness` of up to 1 hour".into());
        }
        self.as_lease().validate().and(validate_writes_per_key(self.writes_per_key))
    }
}
