//! The slots of a run, the role instance in each, and its machine.
//!
//! A lost instance is never restarted or waited for. Its slot goes to a new process, with a new name and an empty
//! folder, so no stale state can return.

use std::collections::BTreeSet;

use agent::{Launch, Layout, RoleId};
use analysis::streaming::Share;
use anyhow::{Context, Result};
use coordination::{Key, MachineName, RoleKind, RoleName};
use plan::Plan;
use serde::{Deserialize, Serialize};
use serde_json::{Value, to_value};
use verdict::CheckConfig;

use crate::{Mode, RunSpec};

/// A role that the run needs at all times, whichever process fills it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub kind: RoleKind,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoleInstance {
    pub slot: Slot,
    /// Unique within a kind. Modulo the kind's number of slots, it is the slot's index.
    pub number: u32,
    pub machine: MachineName,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Placement {
    pub instances: Vec<RoleInstance>,
}

/// A machine that may take a role.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub machine: MachineName,
    pub is_sick: bool,
    /// Whether the leading controller is there.
    pub has_leader: bool,
    pub suspicion: Option<Suspicion>,
}

/// What has recently happened on a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Suspicion {
    /// A role lost its lease. Either the process or the whole machine may be gone.
    LostRole,
    /// A role did not start, or exited with an error.
    FailedRole,
}

impl Slot {
    /// Whether the run depends on the roles of this kind not all being lost at once.
    pub fn is_redundant(self) -> bool {
        matches!(self.kind, RoleKind::Controller | RoleKind::Clock | RoleKind::Recorder)
    }

    pub const NEMESIS: Slot = Slot { kind: RoleKind::Nemesis, index: 0 };

    pub fn all(kind: RoleKind, plan: &Plan) -> impl Iterator<Item = Slot> + use<> {
        (0..slot_count(kind, plan)).map(move |index| Slot { kind, index })
    }
}

/// The controller and the clock each have a standby, since neither could be replaced without one.
fn slot_count(kind: RoleKind, plan: &Plan) -> u32 {
    match kind {
        RoleKind::Driver => plan.role_counts().drivers,
        RoleKind::Recorder => plan.role_counts().recorders,
        RoleKind::Checker => plan.role_counts().checkers,
        RoleKind::Controller | RoleKind::Clock => 2,
        RoleKind::Nemesis => 1,
    }
}

/// A rough measure of how much of a machine a role uses.
fn weight(kind: RoleKind) -> u32 {
    match kind {
        RoleKind::Driver => 10,
        RoleKind::Recorder | RoleKind::Checker => 6,
        RoleKind::Controller | RoleKind::Clock | RoleKind::Nemesis => 1,
    }
}

/// What a controller weighs more while it leads.
const LEADER_WEIGHT: u32 = 2;

impl Placement {
    pub const KEY: Key<Placement> = Key::new("placement");

    /// Spreads every slot of the plan over `machines`.
    pub fn new(plan: &Plan, machines: &[MachineName]) -> Result<Placement> {
        let kinds = [
            RoleKind::Driver,
            RoleKind::Recorder,
            RoleKind::Checker,
            RoleKind::Clock,
            RoleKind::Nemesis,
            RoleKind::Controller,
        ];
        let mut placement = Placement::default();
        for slot in kinds.into_iter().flat_map(|kind| Slot::all(kind, plan)) {
            placement.add(slot, slot.index, machines)?;
        }
        Ok(placement)
    }

    /// The placement for the next segment. Every instance but those that `stay` gives way to a successor on one of `machines`.
    pub fn renewed(&self, plan: &Plan, machines: &[MachineName], stay: &[RoleInstance]) -> Result<Placement> {
        let mut next = Placement { instances: stay.to_vec() };
        for RoleInstance { slot, number, .. } in self.instances.iter().filter(|old| !stay.contains(old)) {
            next.add(*slot, number + slot_count(slot.kind, plan), machines)?;
        }
        Ok(next)
    }

    fn add(&mut self, slot: Slot, number: u32, machines: &[MachineName]) -> Result<()> {
        let candidate = |machine: &MachineName| Candidate {
            machine: machine.clone(),
            is_sick: false,
            has_leader: false,
            suspicion: None,
        };
        let best = self.rank(slot, machines.iter().map(candidate).collect()).into_iter().next();
        let machine = best.with_context(|| format!("no machine is left for a {}", slot.kind))?.machine;
        self.instances.push(RoleInstance { slot, number, machine });
        Ok(())
    }

    /// Gives `slot` to a new process on `machine`.
    pub fn refill(&mut self, slot: Slot, plan: &Plan, machine: MachineName) -> Result<&RoleInstance> {
        let instance = self
            .instances
            .iter_mut()
            .find(|instance| instance.slot == slot)
            .context("the placement lacks the slot")?;
        *instance = RoleInstance { slot, number: instance.number + slot_count(slot.kind, plan), machine };
        Ok(instance)
    }

    /// Sorts `candidates` for `slot`, the best first: healthy, not suspect, with the fewest roles of the same kind, and
    /// then the least loaded. A redundant role prefers a machine that has merely lost a role to sharing one with its
    /// kind, where one loss would take both.
    pub fn rank(&self, slot: Slot, mut candidates: Vec<Candidate>) -> Vec<Candidate> {
        candidates.sort_by_cached_key(|Candidate { machine, is_sick, has_leader, suspicion }| {
            let there =
                || self.instances.iter().filter(|other| other.machine == *machine && other.slot != slot);
            let alike = there().filter(|other| other.slot.kind == slot.kind).count();
            let is_shunned =
                suspicion.is_some_and(|why| why == Suspicion::FailedRole || !slot.is_redundant());
            (
                *is_sick,
                is_shunned,
                alike,
                *suspicion,
                there().map(|other| weight(other.slot.kind)).sum::<u32>()
                    + u32::from(*has_leader) * LEADER_WEIGHT,
            )
        });
        candidates
    }

    /// Whether the role in `slot` would share the `machine` with no other but a clock, which takes next to nothing.
    pub fn has_room(&self, machine: &MachineName, slot: Slot) -> bool {
        let mut there = self.instances.iter().filter(|other| other.machine == *machine && other.slot != slot);
        there.all(|other| other.slot.kind == RoleKind::Clock)
    }

    /// The machines of the other slots of this slot's kind.
    pub fn machines_of_peers(&self, slot: Slot) -> BTreeSet<&MachineName> {
        let peers = self.instances.iter().filter(|other| other.slot.kind == slot.kind && other.slot != slot);
        peers.map(|peer| &peer.machine).collect()
    }

    /// Lists each client namespace at the machine of its role.
    pub fn place_clients(&self, layout: &mut Layout) {
        for place in &mut layout.places {
            let there = self.instances.iter().filter(|instance| instance.machine == place.machine.name);
            place.clients = there.filter_map(|instance| instance.id().client().ok()?).collect();
        }
    }
}

impl RoleInstance {
    pub fn id(&self) -> RoleId {
        RoleId { kind: self.slot.kind, number: self.number }
    }

    pub fn name(&self) -> RoleName {
        self.id().name()
    }

    pub fn launch(&self, run_spec: &RunSpec) -> Result<Launch> {
        let needs_keys = matches!(self.slot.kind, RoleKind::Driver | RoleKind::Controller);
        let start_from = run_spec.plan.store.start_from.as_ref().filter(|_| needs_keys);
        let saved_disks =
            start_from.and_then(|folder| Some(folder.file_name()?.to_string_lossy().into_owned()));
        Ok(Launch { role: self.id(), saved_disks, settings: self.settings(run_spec)? })
    }

    fn settings(&self, run_spec: &RunSpec) -> serde_json::Result<Value> {
        let plan = &run_spec.plan;
        match self.slot.kind {
            RoleKind::Driver => to_value(driver::Settings::new(plan, self.number, run_spec.policy())),
            RoleKind::Recorder => {
                let limit = plan.tester.recorder_limit.map(|limit| limit.as_u64());
                to_value(recorder::Settings { limit })
            }
            RoleKind::Checker => {
                let share = Share { index: self.slot.index, of: plan.role_counts().checkers };
                let workers_per_driver = driver::Settings::workers_per_driver(plan);
                to_value(live_check::Settings {
                    check_config: CheckConfig::of(plan),
                    share,
                    workers_per_driver,
                    redelivery: driver::redelivery_time(&plan.workload),
                })
            }
            RoleKind::Nemesis => {
                to_value(nemesis::Settings { plan: plan.clone(), policy: run_spec.policy() })
            }
            RoleKind::Controller | RoleKind::Clock => Ok(Value::Null),
        }
    }
}

/// The machines that may host roles. On a fleet those host no nodes, so the loss of a machine affects either the store
/// or the tester.
pub(crate) fn tester_machines(layout: &Layout, mode: Mode) -> Vec<MachineName> {
    let places = layout.places.iter().filter(|place| mode == Mode::Local || place.nodes.is_empty());
    places.map(|place| place.machine.name.clone()).collect()
}
