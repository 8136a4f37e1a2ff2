//! Models whose unit of checking is a group of keys, and whose calls and replies are their own types.
//!
//! Such a model defines its operations once, by implementing [`Operations`]. The record, history files, the adapter
//! protocol and the driver handle them through serde and that trait alone, so none of them names a model.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::ops::AddAssign;
use std::sync::Arc;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use crate::Call;
use crate::Model;
use crate::Op;
use crate::Reply;
use crate::Value;
use crate::{Feature, RequiredCount};

/// Implemented by a model's settings.
///
/// Calls and replies are encoded by both postcard and JSON, so they take no serde attribute that omits or flattens a
/// field. A change to their shape needs a new version of the record.
pub trait Operations: Copy + Default + Serialize + Send + Sync + 'static {
    type Call: Clone + Debug + Serialize + DeserializeOwned + Send + Sync;
    type Reply: Clone + Debug + Send + Sync;

    /// What a result counts as lost.
    const UNIT_OF_LOSS: &'static str = "acknowledged write";

    /// Whether the calls carry values, whose sizes a plan chooses.
    const HAS_PAYLOADS: bool = true;

    /// The call's serde name.
    fn name(call: &Self::Call) -> &'static str;

    /// The call named `f`. `args` is `None` for one that has no arguments.
    fn parse_call(&self, f: &str, args: Option<Json>) -> serde_json::Result<Self::Call> {
        serde_json::from_value(args.map_or_else(|| f.into(), |args| serde_json::json!({ f: args })))
    }

    /// The call's arguments, if it has any.
    fn args(call: &Self::Call) -> Option<Json> {
        serde_json::json!(call).get_mut(Self::name(call)).map(Json::take)
    }

    /// What it counts as in [`required`](Self::required).
    fn kind(call: &Self::Call) -> &'static str {
        Self::name(call)
    }

    /// Whether the call is routed as a read. A partitioned node may answer reads while its writes hang.
    fn observes(call: &Self::Call) -> bool;

    /// Whether the client may answer the call from data that the store has pushed. If so, its success does
    /// not show that the node is up.
    fn is_buffered(_call: &Self::Call) -> bool {
        false
    }

    /// Whether `reply` is of a kind that answers `call`.
    fn fits(call: &Self::Call, reply: &Self::Reply) -> bool;

    fn service(call: &Self::Call, _reply: &Self::Reply) -> Service {
        Service { read: Self::observes(call), write: !Self::observes(call) }
    }

    /// Visits every value, so that the driver can replace it with its payload.
    fn call_values(_call: &mut Self::Call, _visit: &mut dyn FnMut(&mut Value)) {}

    /// Visits every value, so that the driver can check its payload.
    fn reply_values(_reply: &mut Self::Reply, _visit: &mut dyn FnMut(&mut Value)) {}

    /// The call's arguments and the reply in words, for a model whose JSON is hard to read.
    fn describe_call(_call: &Self::Call) -> Option<String> {
        None
    }

    fn describe_reply(_reply: &Self::Reply) -> Option<String> {
        None
    }

    /// Counts what one successful operation shows.
    fn count(_call: &Self::Call, _reply: &Self::Reply, _counts: &mut Counts) {}

    /// The operations that must succeed at the plan's `min_success` while no fault is in force.
    fn required(&self) -> Vec<&'static str>;

    /// Those of the [`required`](Self::required) operations that must also succeed after each heal. One is left out if a
    /// client can't send it at will, or if [`service`](Self::service) already stands for it.
    fn owed_operations(&self) -> Vec<&'static str> {
        Vec::new()
    }

    /// Whether one of the [`owed_operations`](Self::owed_operations) only reads.
    fn is_owed_read(&self, _kind: &str) -> bool {
        false
    }

    /// The features that must work after each heal.
    fn owed_features(&self) -> Vec<Feature> {
        Vec::new()
    }

    /// Visits each feature that the `reply` shows to work, or with no reply, each that the call asked for.
    fn features(_call: &Self::Call, _reply: Option<&Self::Reply>, _visit: &mut dyn FnMut(Feature)) {}

    /// Visits each value that the call asks the store to keep, which leaves out those that it only compares.
    fn written_values(call: &Self::Call, visit: &mut dyn FnMut(&Value)) {
        Self::call_values(&mut call.clone(), &mut |value| visit(value));
    }

    /// What a run must have seen at least once. By default, a read that returned data, since writes that nothing reads are
    /// always legal.
    fn required_counts(&self) -> Vec<RequiredCount> {
        vec![RequiredCount::of_operations(Counts::READS_OF_DATA, "no read returned any data")]
    }

    /// The next call of a short example on a new group, which makes each kind of write and then observes it. Each value
    /// in it must be a distinct integer. `faultline conform` plays it while it loses replies, so the `earlier`
    /// operations may have any outcome.
    fn example(&self, _earlier: &[Op]) -> Option<Self::Call> {
        None
    }

    /// How much faster than true time a node's clock may run, if the model's guarantees depend on that.
    fn max_clock_rate_percent(&self) -> Option<u32> {
        None
    }

    /// The level that a pass reports, where the settings choose between guarantees.
    fn level(&self) -> Option<String> {
        None
    }

    /// What a verdict takes on trust under this model, as a note in the result.
    fn assumption(&self) -> Option<String> {
        None
    }

    /// The settings that a program adapter is sent with every call.
    fn for_adapters(&self) -> Json {
        serde_json::json!(self)
    }

    /// Says which setting is wrong, and how to correct it.
    fn validate(&self) -> Result<(), String> {
        Ok(())
    }
}

/// A checker holds a key's whole history until the key retires.
pub(crate) fn validate_writes_per_key(writes: u32) -> Result<(), String> {
    (1..=10_000).contains(&writes).then_some(()).ok_or("give `writes_per_key` from 1 to 10000".into())
}

/// A model that is in the list below, which gives it these conversions.
pub trait Listed: Operations {
    fn of(model: Model) -> Option<Self>;
    fn wrap_call(call: Self::Call) -> GroupCall;
    fn unwrap_call(call: &GroupCall) -> Option<&Self::Call>;
    fn unwrap_reply(reply: &GroupReply) -> Option<&Self::Reply>;
}

/// What a successful operation shows the store to be able to do. A run must see both after every heal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Service {
    pub read: bool,
    /// The store accepted new data.
    pub write: bool,
}

macro_rules! group_models {
    ($($variant:ident: $module:ident = $name:literal,)*) => {
        /// A model and its settings.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub enum GroupModel {
            $($variant(crate::$module::Settings),)*
        }

        #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum GroupCall {
            $($variant(crate::$module::Call),)*
        }

        #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum GroupReply {
            $($variant(crate::$module::Reply),)*
        }

        /// The settings in a `&GroupModel`, for a crate that implements a trait for those of every model and wants
        /// them as a trait object.
        #[macro_export]
        macro_rules! settings_of {
            ($model:expr) => {
                match $model {
                    $(history::GroupModel::$variant(settings) => settings,)*
                }
            };
        }

        impl GroupModel {
            pub const NAMES: &[&str] = &[$($name),*];

            pub fn name(&self) -> &'static str {
                match self {
                    $(GroupModel::$variant(_) => $name,)*
                }
            }

            pub fn required(&self) -> Vec<&'static str> {
                match self {
                    $(GroupModel::$variant(settings) => settings.required(),)*
                }
            }

            pub fn owed_operations(&self) -> Vec<&'static str> {
                match self {
                    $(GroupModel::$variant(settings) => settings.owed_operations(),)*
                }
            }

            pub fn owed_features(&self) -> Vec<Feature> {
                match self {
                    $(GroupModel::$variant(settings) => settings.owed_features(),)*
                }
            }

            pub fn required_counts(&self) -> Vec<RequiredCount> {
                match self {
                    $(GroupModel::$variant(settings) => settings.required_counts(),)*
                }
            }

            pub fn is_owed_read(&self, kind: &str) -> bool {
                match self {
                    $(GroupModel::$variant(settings) => settings.is_owed_read(kind),)*
                }
            }

            pub fn has_payloads(&self) -> bool {
                match self {
                    $(GroupModel::$variant(_) => crate::$module::Settings::HAS_PAYLOADS,)*
                }
            }

            pub fn level(&self) -> Option<String> {
                match self {
                    $(GroupModel::$variant(settings) => Operations::level(settings),)*
                }
            }

            pub fn assumption(&self) -> Option<String> {
                match self {
                    $(GroupModel::$variant(settings) => settings.assumption(),)*
                }
            }

            pub fn for_adapters(&self) -> Json {
                match self {
                    $(GroupModel::$variant(settings) => settings.for_adapters(),)*
                }
            }

            pub(crate) fn unit_of_loss(&self) -> &'static str {
                match self {
                    $(GroupModel::$variant(_) => crate::$module::Settings::UNIT_OF_LOSS,)*
                }
            }

            pub fn validate(&self) -> Result<(), String> {
                match self {
                    $(GroupModel::$variant(settings) => settings.validate(),)*
                }
            }

            pub fn max_clock_rate_percent(&self) -> Option<u32> {
                match self {
                    $(GroupModel::$variant(settings) => settings.max_clock_rate_percent(),)*
                }
            }

            pub fn example(&self, earlier: &[Op]) -> Option<GroupCall> {
                match self {
                    $(GroupModel::$variant(settings) => settings.example(earlier).map(GroupCall::$variant),)*
                }
            }

            /// The call named `f`. `args` is `None` for one that has no arguments.
            pub fn parse_call(&self, f: &str, args: Option<Json>) -> serde_json::Result<GroupCall> {
                match self {
                    $(GroupModel::$variant(settings) => settings.parse_call(f, args).map(GroupCall::$variant),)*
                }
            }

            /// `None` if no model has that name.
            pub(crate) fn parse(name: &str, settings: Json) -> Option<serde_json::Result<GroupModel>> {
                match name {
                    $($name => Some(serde_json::from_value(settings).map(GroupModel::$variant)),)*
                    _ => None,
                }
            }

            pub fn settings(&self) -> Json {
                match self {
                    $(GroupModel::$variant(settings) => serde_json::json!(settings),)*
                }
            }

            pub(crate) fn schemas(generator: &mut SchemaGenerator) -> Vec<(&'static str, Schema)> {
                vec![$(($name, <crate::$module::Settings as schemars::JsonSchema>::json_schema(generator))),*]
            }
        }

        impl GroupCall {
            pub fn name(&self) -> &'static str {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::name(call),)*
                }
            }

            pub fn kind(&self) -> &'static str {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::kind(call),)*
                }
            }

            fn describe(&self) -> Option<String> {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::describe_call(call),)*
                }
            }

            pub fn observes(&self) -> bool {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::observes(call),)*
                }
            }

            pub fn is_buffered(&self) -> bool {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::is_buffered(call),)*
                }
            }

            pub fn fits(&self, reply: &GroupReply) -> bool {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::unwrap_reply(reply)
                        .is_some_and(|reply| crate::$module::Settings::fits(call, reply)),)*
                }
            }

            pub fn service(&self, reply: &GroupReply) -> Service {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::unwrap_reply(reply)
                        .map(|reply| crate::$module::Settings::service(call, reply))
                        .unwrap_or_default(),)*
                }
            }

            pub fn features(&self, reply: Option<&GroupReply>, visit: &mut dyn FnMut(Feature)) {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::features(
                        call,
                        reply.and_then(crate::$module::Settings::unwrap_reply),
                        visit,
                    ),)*
                }
            }

            pub fn written_values(&self, visit: &mut dyn FnMut(&Value)) {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::written_values(call, visit),)*
                }
            }

            pub fn count(&self, reply: &GroupReply, counts: &mut Counts) {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::unwrap_reply(reply)
                        .into_iter()
                        .for_each(|reply| crate::$module::Settings::count(call, reply, counts)),)*
                }
            }

            pub fn visit_values(&mut self, visit: &mut dyn FnMut(&mut Value)) {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::call_values(call, visit),)*
                }
            }

            /// The call's arguments, if it has any.
            pub fn args(&self) -> Option<Json> {
                match self {
                    $(GroupCall::$variant(call) => crate::$module::Settings::args(call),)*
                }
            }

            /// A reply of this call's model. It need not [fit](Self::fits) the call.
            pub fn parse_reply(&self, reply: Json) -> serde_json::Result<GroupReply> {
                match self {
                    $(GroupCall::$variant(_) => serde_json::from_value(reply).map(GroupReply::$variant),)*
                }
            }
        }

        impl GroupReply {
            pub fn visit_values(&mut self, visit: &mut dyn FnMut(&mut Value)) {
                match self {
                    $(GroupReply::$variant(reply) => crate::$module::Settings::reply_values(reply, visit),)*
                }
            }

            fn describe(&self) -> Option<String> {
                match self {
                    $(GroupReply::$variant(reply) => crate::$module::Settings::describe_reply(reply),)*
                }
            }

            pub fn to_json(&self) -> Json {
                match self {
                    $(GroupReply::$variant(reply) => serde_json::json!(reply),)*
                }
            }
        }

        $(
            impl Listed for crate::$module::Settings {
                fn of(model: Model) -> Option<Self> {
                    if let Model::Group(GroupModel::$variant(settings)) = model { Some(settings) } else { None }
                }

                fn wrap_call(call: Self::Call) -> GroupCall {
                    GroupCall::$variant(call)
                }

                fn unwrap_call(call: &GroupCall) -> Option<&Self::Call> {
                    #[allow(irrefutable_let_patterns, reason = "the list may have one model")]
                    if let GroupCall::$variant(call) = call { Some(call) } else { None }
                }

                fn unwrap_reply(reply: &GroupReply) -> Option<&Self::Reply> {
                    #[allow(irrefutable_let_patterns, reason = "the list may have one model")]
                    if let GroupReply::$variant(reply) = reply { Some(reply) } else { None }
                }
            }

            impl From<crate::$module::Settings> for Model {
                fn from(settings: crate::$module::Settings) -> Model {
                    Model::Group(GroupModel::$variant(settings))
                }
            }

            impl From<crate::$module::Call> for Call {
                fn from(call: crate::$module::Call) -> Call {
                    Call::Group(Arc::new(GroupCall::$variant(call)))
                }
            }

            impl From<crate::$module::Reply> for GroupReply {
                fn from(reply: crate::$module::Reply) -> GroupReply {
                    GroupReply::$variant(reply)
                }
            }

            impl From<crate::$module::Reply> for Reply {
                fn from(reply: crate::$module::Reply) -> Reply {
                    Reply::Group(Arc::new(reply.into()))
                }
            }
        )*
    };
}

// A record names a model by its position here, so a new one goes last.
group_models! {
    Lock: lock = "lock",
    Log: log = "log",
    Watch: watch = "watch",
    Transaction: transaction = "transaction",
    WeakReads: weak_reads = "weak-reads",
    Own: own = "own",
    Set: set = "set",
    Counter: counter = "counter",
    UniqueIds: unique_ids = "unique-ids",
    Bank: bank = "bank",
    Scan: scan = "scan",
    Eventual: eventual = "eventual",
    Ttl: ttl = "ttl",
}

/// Shows the call's name and arguments.
impl fmt::Display for GroupCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())?;
        let args = self.describe().or_else(|| Some(brief(&self.args()?)));
        args.map_or(Ok(()), |args| write!(f, " {args}"))
    }
}

impl fmt::Display for GroupReply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.describe().unwrap_or_else(|| brief(&self.to_json())))
    }
}

/// JSON without its quotes and braces, and with the middle of a long list left out.
pub(crate) fn brief(json: &Json) -> String {
    match json {
        Json::String(text) => text.chars().take(60).collect(),
        Json::Array(items) => match &items[..] {
            [first, middle @ .., last] if middle.len() > 4 => {
                format!("[{}, … {} more, {}]", brief(first), middle.len(), brief(last))
            }
            _ => format!("[{}]", items.iter().map(brief).collect::<Vec<_>>().join(", ")),
        },
        Json::Object(fields) => fields
            .iter()
            .map(|(name, field)| format!("{name} {}", brief(field)))
            .collect::<Vec<_>>()
            .join(" "),
        other => other.to_string(),
    }
}

impl Op {
    /// The operation's call, if it belongs to model `M`.
    pub fn call_of<M: Listed>(&self) -> Option<&M::Call> {
        if let Call::Group(call) = &self.call { M::unwrap_call(call) } else { None }
    }

    /// The operation's reply, if it was `ok` and belongs to model `M`.
    pub fn reply_of<M: Listed>(&self) -> Option<&M::Reply> {
        if let Reply::Group(reply) = self.reply()? { M::unwrap_reply(reply) } else { None }
    }

    /// Adds what the operation's model [counts](Operations::count) for it.
    pub fn count(&self, counts: &mut Counts) {
        if let (Call::Group(call), Some(Reply::Group(reply))) = (&self.call, self.reply()) {
            call.count(reply, counts);
        }
    }
}

/// How often each thing that a model counts happened, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Counts(BTreeMap<Cow<'static, str>, u64>);

impl Counts {
    /// Acknowledged writes that are gone. A run reports this one in its headline.
    pub const LOST_WRITES: &str = "lost_writes";
    /// Reads that show the effect of some write.
    pub const READS_OF_DATA: &str = "reads_of_data";
    /// Writes that are gone, where only a write with an unknown outcome explains that.
    pub const EXCUSED_WRITES: &str = "excused_writes";

    pub fn add_excused_writes(&mut self, number: usize) {
        if number > 0 {
            self.add(Counts::EXCUSED_WRITES, number as u64);
        }
    }

    pub fn add(&mut self, name: impl Into<Cow<'static, str>>, number: u64) {
        *self.0.entry(name.into()).or_default() += number;
    }

    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(name, &number)| (name.as_ref(), number))
    }
}

impl AddAssign<&Counts> for Counts {
    fn add_assign(&mut self, other: &Counts) {
        for (name, number) in &other.0 {
            *self.0.entry(name.clone()).or_default() += number;
        }
    }
}
