//! Histories: what clients asked of a store, what it answered, and when.
//!
//! These types are the only thing that the checker and the verifier have in common, so they are plain data:
//! nothing here knows what makes a history legal.

mod anomaly;
pub mod bank;
mod class;
mod clock_jumps;
pub mod counter;
mod draft;
pub mod edn;
pub mod eventual;
pub mod evidence;
mod file;
mod folder;
mod foreign;
mod group_model;
mod groups;
mod initial;
mod invalid_reason;
pub mod jsonl;
mod links;
pub mod lock;
pub mod log;
mod model;
mod op;
mod op_set_digest;
mod options;
pub mod own;
mod pasted;
mod reading;
mod repeats;
mod restores;
mod revision;
pub mod scan;
pub mod segments;
pub mod set;
mod time;
pub mod transaction;
pub mod ttl;
pub mod unique_ids;
mod value;
pub mod watch;
pub mod weak_reads;
mod words;

pub use anomaly::Anomaly;
pub use class::{Class, CountSource, Feature, RequiredCount};
pub use clock_jumps::{ClockJump, ClockJumps};
pub use draft::Draft;
pub use file::{Caveats, EMPTY_FILE_FIELD, Entry, Error, Format, Header, Host, Place, Summary};
pub use folder::{Folder, open_in, read_in};
pub use group_model::{Counts, GroupCall, GroupModel, GroupReply, Listed, Operations, Service};
pub use groups::{Bucket, Groups};
pub use invalid_reason::{InvalidReason, ReasonClass};
pub use links::require_plain_files;
pub use model::{Model, Properties};
pub use op::{Call, Found, HostId, KeyHistory, NodeId, Op, OpId, Outcome, Reply};
pub use op_set_digest::OpSetDigest;
pub use options::{Initial, Options, Shape};
pub use reading::{locate, read, read_as, read_into};
pub use repeats::{RepeatedValue, repeated_value};
pub use restores::{Restore, Restores};
pub use revision::{Revisions, Scope};
pub use time::{Interval, Moment, Skew, Time};
pub use value::Value;
pub use words::{count, thousands};
