//! A hunt on a fleet, where each free machine runs whole clusters.
//!
//! Every machine of the hunt has one `hunter`, and any hunter can also be the `coordinator`. Nightly runs take machines
//! without notice, so a fixed standby could go with its leader, whereas this hunt lives while it has any machine. The
//! user's command starts the first hunter, and from then on only reads the ledger. If no hunter is left, a command that
//! is following the hunt starts one again.
//!
//! Only the coordinator holds a lease or writes to etcd regularly, so the load there does not grow with the runs.

mod coordinator;
pub mod departures;
mod digest;
mod follow;
pub mod hunter;
mod late_runs;
mod leadership;
mod machines;
pub mod manage;
mod spec;
mod submit;

use std::time::SystemTime;

use agent::hunting::ID_PREFIX;
use coordination::{Dir, Key, RunId};
use hunt::{Directive, Ledger, Order, RunState, Slots};
use plan::Plan;
use serde::{Deserialize, Serialize};

use self::spec::Spec;
use crate::corpus::{Corpus, Lesson};

pub use self::follow::attach;
pub use self::submit::HUNTS_KEPT;
pub(super) use self::submit::hunt;

/// etcd takes 1.5 MiB in one request.
const MAX_VALUE_BYTES: usize = 1 << 20;

// A hunt has a part of the coordination store, as a run does. Only its coordinator changes these.
const SPEC: Key<Spec> = Key::new("hunt");
const LEDGER: Key<Ledger> = Key::new("ledger");
const CORPUS: Key<Corpus> = Key::new("corpus");
/// The part of the corpus that the result shows. The rest is deleted when the hunt ends.
const TRANSITIONS: Key<results::transitions::AllRuns> = Key::new("transitions");
/// By the number of the run that was shrunk.
const SHRUNK_PLANS: Dir<Plan> = Dir::new("shrunk");
/// Under the coordinator's lease. `None` while a user's command ends a hunt that has no machine.
const COORDINATOR: Key<Option<rpc::Address>> = Key::new("coordinator");
/// Each incarnation of a machine that has had a hunter. The hunter writes it.
const MACHINES: Dir<coordination::Machine> = Dir::new("machines");
/// The [agents](agent_id) that have handed in all the runs that they were lost or preempted with. A concluding command writes it, so
/// that a later one does not need those machines.
const HEARD: Key<std::collections::BTreeSet<String>> = Key::new("heard");
/// In a team's part: its hunts, by id.
const HUNTS: Dir<Listing> = Dir::new("hunts");

#[derive(Serialize, Deserialize)]
struct Listing {
    plan: String,
    began: SystemTime,
}

/// What a hunter tells the coordinator, every few seconds and whenever a run ends.
#[derive(Serialize, Deserialize)]
struct Report {
    machine: coordination::MachineName,
    /// That machine's [`agent_id`].
    agent: String,
    /// A random id of the hunter, and the number of this report. A network that heals may deliver old ones late.
    sequence: (u32, u64),
    /// How many runs the machine can have at once.
    slots: Slots,
    /// Set in a hunter's first report, if the machine's earlier runs of this hunt were preempted.
    was_preempted: bool,
    runs: Vec<(u64, RunState)>,
    /// What each finished run adds to the corpus.
    lessons: std::collections::BTreeMap<u64, Lesson>,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    directives: Vec<(u64, Directive)>,
    orders: Vec<Order>,
}

rpc::requests! { Report => Answer, within std::time::Duration::from_secs(8); }

/// How a hunt's ledger names a machine. Each incarnation of its agent counts as another, since only the one that hosted a run
/// can say how the run ended: a later one may have an older disk, or an empty one.
fn agent_id(machine: &coordination::Machine) -> String {
    format!("{}/{}", machine.name, machine.incarnation)
}

/// The name of the machine that has this [`agent_id`].
pub fn machine_of(agent_id: &str) -> &str {
    agent_id.split_once('/').map_or(agent_id, |(name, _)| name)
}

pub fn is_hunt(id: &RunId) -> bool {
    id.as_str().starts_with(ID_PREFIX)
}

/// The id under which a run of the hunt is archived.
pub fn id_of_run(hunt: &RunId, number: u64) -> RunId {
    agent::hunting::id_of_run(hunt, number).expect("a short name")
}

fn size_of(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).map_or(usize::MAX, |json| json.len())
}
