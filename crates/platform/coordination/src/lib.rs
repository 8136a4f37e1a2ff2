//! What the tester's processes must agree on, and how they find each other.
//!
//! All of it is kept in one coordination store, reached through a [`Coordinator`]: etcd on a fleet, and a
//! small embedded store for a run on one machine. The tester has no consensus code of its own. Races between
//! processes are decided by a [`Transaction`], and keys that must disappear with their owner are attached to
//! a [`Lease`].

mod access;
mod active_time;
pub mod cancellation;
mod claim;
mod cluster;
mod context;
mod fleet_hosts;
mod health;
mod heartbeat;
mod in_process;
mod lease;
mod loan;
mod machine;
mod names;
mod schedule;
mod store;
mod test_cluster;
pub mod timeouts;
pub mod watch;

pub use access::Access;
pub use active_time::{ActiveTime, DETECTION_DELAY, Pause, Stopwatch};
pub use cancellation::CANCELLED;
pub use claim::{Claim, Turn};
pub use cluster::{EtcdCluster, command_tied_to_thread};
pub use context::{Assignment, Role, RoleContext, die_with_agent};
pub use fleet_hosts::{ROLE_PORTS, listen_as_role};
pub use health::{Drain, DrainEpoch, Health, Member, State, describe};
pub use in_process::{InProcessRun, RuntimeTime};
pub use lease::Lease;
pub use loan::{Demand, Loan, Quota, Share};
pub use machine::{CORES_PER_RUN, Machine, Membership};
pub use names::{MachineName, RoleKind, RoleName, RunId};
pub use rpc::Team;
pub use schedule::{Needs, Obstacle, Queue, Schedule};
pub use store::{
    AGENT_SERVICE, Coordinator, Dir, Entries, Entry, Error, Key, LeaseId, Location, Revision, Transaction,
    Watch, backend, resolve,
};
pub use test_cluster::{FreezableRole, TestCluster};
