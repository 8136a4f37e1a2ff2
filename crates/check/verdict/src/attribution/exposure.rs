//! What each node has been exposed to that permits an exit, or that earns it a restart, and from when until when.
//!
//! | Hazard | Permits | Until |
//! | --- | --- | --- |
//! | Disk error | An exit of a process that had the error | 10 s after the heal or the delivery, whichever is later |
//! | Full disk | Any exit, if the store has noticed | 10 s after the heal, or the next start |
//! | Data loss | Any exit | The node has had 10 s in a ready store, or the repair |
//! | Power loss | Any exit of a process that started after it | The same |
//! | Corruption | Any exit, if the node may have read the damage | The repair |
//! | Change of members | Any exit | The change is finished and the store is ready |
//!
//! Damage that awaits the plan's `repair` outlasts a recovery, but accounts only for an exit that nothing else does.
//! None permits a hardware exception, and no exit prolongs the exposure that permits it.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, NodeId, Time};
use results::Exit;
use results::event_log::{Hazard, ProcessEvent};
use results::journal::Nodes;

/// How long a process may take to stop because of its disk.
pub(super) const DISK_ERROR_GRACE: Duration = Duration::from_secs(10);
/// A node that has had this long in a ready store has accepted its empty disk.
pub(super) const WIPE_GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct Exposures {
    /// Oldest first.
    by_node: BTreeMap<NodeId, Vec<Exposure>>,
    last_starts: BTreeMap<NodeId, Time>,
    has_had_an_episode: bool,
}

#[derive(Clone, Debug)]
struct Exposure {
    hazard: Hazard,
    from: Time,
    /// `None` until its end is known.
    until: Option<Time>,
    /// Whether the node's present process may have met this fault of its disk, and may refuse to serve since.
    earns_restart: bool,
    /// How much of [`WIPE_GRACE`] the node had left when it was last stopped.
    grace: Duration,
    has_started: bool,
    /// Whether the node stopped by itself within its grace, and the store has not been ready since.
    is_refused: bool,
    has_exited: bool,
    /// Since when the damage would count as repaired, if the plan had no `repair`.
    awaits_repair: Option<Time>,
    /// Whether the node died in an outage while a power loss was armed, so that nobody saw whether that came first.
    may_have_missed: bool,
    /// Whether the damage came with a saved disk, and so is older than `from`.
    is_saved: bool,
}

impl Exposures {
    /// The nodes whose exposure to such a hazard has no end yet.
    pub fn nodes_with(&self, is_wanted: impl Fn(Hazard) -> bool) -> Nodes {
        self.nodes_where(|each| {
            is_wanted(each.hazard) && !each.is_latent() && (each.until.is_none() || each.is_refused)
        })
    }

    /// The nodes whose disks may still hold corruption at this `time`, found or not.
    pub fn with_corruption(&self, time: Time) -> Nodes {
        self.nodes_where(|each| each.hazard == Hazard::Corruption && each.lasts_beyond(time))
    }

    /// The nodes that have not exited since their disks were damaged, and still may.
    pub fn with_unnoticed_damage(&self, time: Time) -> Nodes {
        self.nodes_where(|each| each.is_unnoticed_damage(time) && each.awaits_repair.is_none())
    }

    /// The nodes whose disks have failed or been full since their processes started.
    pub fn owed_a_restart(&self) -> Nodes {
        self.nodes_where(|each| each.earns_restart)
    }

    pub fn has_earned_a_restart_since(&self, time: Time) -> bool {
        !self.nodes_where(|each| each.earns_restart && each.from.0 >= time.0).is_empty()
    }

    /// The nodes whose exposure a start or a stop at this time may change.
    pub fn exposed_at(&self, time: Time) -> Nodes {
        self.nodes_where(|each| each.earns_restart || each.is_refused || each.lasts_beyond(time))
    }

    /// Whether the node may be refusing to run on a disk that has lost data.
    pub(super) fn is_refused_by(&self, node: NodeId) -> bool {
        self.nodes_where(|each| each.is_refused).contains(&node)
    }

    /// Whether the node may have had a power loss that would permit an exit at this `time`.
    pub(super) fn may_have_lost_power(&self, node: NodeId, time: Time) -> bool {
        self.nodes_where(|each| each.may_have_missed && each.lasts_beyond(time)).contains(&node)
    }

    /// For how long the node has run in a recovered store with its latest damage that still awaits the plan's `repair`.
    pub(super) fn latent_for(&self, node: NodeId, exit: &Exit, during: Interval) -> Option<Duration> {
        let latent = self.by_node.get(&node)?.iter().filter(|each| {
            each.is_latent() && each.lasts_beyond(during.from) && !each.is_unread(exit, during)
        });
        latent.filter_map(|each| Some(during.from.since(each.awaits_repair?))).min()
    }

    /// An exit has been put down to that damage, so the node is due its repair.
    pub(super) fn note_found_damage(&mut self, node: NodeId) {
        self.of(|other| *other == node).for_each(|each| each.has_exited |= each.is_latent());
    }

    /// The hazards that permit this exit of `node`.
    pub(super) fn permitting(
        &self,
        node: NodeId,
        exit: &Exit,
        during: Interval,
        full_disk_unnoticed: bool,
    ) -> Vec<Hazard> {
        if exit.status.is_hardware_exception() {
            return Vec::new();
        }
        let booted_by = latest_beginning(exit.uptime, exit, during).0;
        let permits = |each: &&Exposure| match each.hazard {
            Hazard::DiskError => exit.had_io_error(),
            // A store can learn that its disk is full without any request failing.
            Hazard::DiskFull => !full_disk_unnoticed || each.until.is_some(),
            Hazard::PowerLoss => each.from.0 <= booted_by && !each.may_have_missed,
            Hazard::Corruption => !each.is_unread(exit, during),
            Hazard::DataLoss | Hazard::MembershipChange => true,
        };
        let own = self.by_node.get(&node).into_iter().flatten();
        let in_force = own.filter(|each| {
            each.from.0 <= during.until.0 && each.lasts_beyond(during.from) && !each.is_latent()
        });
        // A sync that failed is reported once to each open file, at its next sync, however long after the heal.
        let started = self.last_starts.get(&node).filter(|at| at.0 <= during.from.0);
        let grace = started.map_or(DISK_ERROR_GRACE, |at| DISK_ERROR_GRACE.min(during.until.since(*at)));
        let delivered =
            exit.io_error.filter(|error| error.is_its_own && error.age < grace).map(|_| Hazard::DiskError);
        in_force.filter(permits).map(|each| each.hazard).chain(delivered).collect()
    }

    /// `damaged` are the nodes that have not repaired their disks.
    pub(super) fn observe(
        &mut self,
        Interval { from, until }: Interval,
        event: &ProcessEvent,
        damaged: &Nodes,
    ) {
        match event {
            ProcessEvent::Exposed { hazard, nodes } => {
                let new = Exposure {
                    hazard: *hazard,
                    from,
                    until: None,
                    earns_restart: hazard.is_disk_fault(),
                    grace: WIPE_GRACE,
                    has_started: false,
                    is_refused: false,
                    has_exited: false,
                    awaits_repair: None,
                    may_have_missed: false,
                    is_saved: !self.has_had_an_episode,
                };
                nodes.iter().for_each(|node| self.by_node.entry(*node).or_default().push(new.clone()));
            }
            ProcessEvent::EpisodeBegins { .. } => self.has_had_an_episode = true,
            ProcessEvent::NotReached { hazard, nodes } => self.remove_last(*hazard, nodes, |_| true),
            ProcessEvent::DiskHealed { hazard, nodes, unaware } => {
                self.remove_last(Hazard::DiskFull, unaware, |last| last.until.is_none());
                let healed = self.of(|node| nodes.contains(node)).filter(|each| each.hazard == *hazard);
                healed.for_each(|each| each.end_by(until + DISK_ERROR_GRACE));
            }
            ProcessEvent::Stopping { nodes } => {
                self.of(|node| nodes.contains(node)).for_each(|each| each.suspend_grace(from));
            }
            ProcessEvent::Exited { node, .. } => {
                let losses = self.of(|other| other == node).filter(|each| each.hazard.is_data_loss());
                losses.for_each(|each| each.is_refused |= each.lasts_beyond(from) && !each.is_latent());
                self.of(|other| other == node)
                    .for_each(|each| each.has_exited |= each.from.0 <= until.0 && !each.is_latent());
            }
            ProcessEvent::Starting { nodes } => {
                self.last_starts.extend(nodes.iter().map(|node| (*node, from)));
                self.of(|node| nodes.contains(node)).for_each(|each| each.note_start(until));
            }
            ProcessEvent::StoreReady { is_changing } => {
                self.of(|_| true).for_each(|each| match each.hazard {
                    Hazard::DataLoss | Hazard::PowerLoss => {
                        each.is_refused = false;
                        each.end_by(until + each.grace);
                    }
                    Hazard::Corruption if each.awaits_repair.is_some() && each.has_exited => {
                        each.end_by(until)
                    }
                    Hazard::MembershipChange if !is_changing => each.end_by(until),
                    _ => {}
                })
            }
            ProcessEvent::Recreating { nodes, lost_power } => {
                let disk_faults =
                    self.of(|node| nodes.contains(node)).filter(|each| each.hazard.is_disk_fault());
                disk_faults.for_each(|each| each.end_by(until));
                for each in self.of(|node| nodes.contains(node) && !lost_power.contains(node)) {
                    each.may_have_missed |= each.hazard == Hazard::PowerLoss && !each.has_started;
                }
            }
            ProcessEvent::Joined { node } => {
                let changes =
                    self.of(|other| other == node).filter(|each| each.hazard == Hazard::MembershipChange);
                changes.for_each(|each| each.end_by(until));
            }
            ProcessEvent::AwaitingRepair { nodes } => {
                let unnoticed =
                    self.of(|node| nodes.contains(node)).filter(|each| each.is_unnoticed_damage(from));
                unnoticed.for_each(|each| _ = each.awaits_repair.get_or_insert(until));
            }
            ProcessEvent::Repaired => {
                let damage = self.of(|node| !damaged.contains(node)).filter(|each| each.hazard.is_damage());
                for each in damage.filter(|each| each.has_exited || each.awaits_repair.is_none()) {
                    each.is_refused = false;
                    each.end_by(from);
                }
            }
            _ => {}
        }
    }

    fn of(&mut self, is_wanted: impl Fn(&NodeId) -> bool) -> impl Iterator<Item = &mut Exposure> {
        self.by_node.iter_mut().filter(move |(node, _)| is_wanted(node)).flat_map(|(_, own)| own)
    }

    fn remove_last(&mut self, hazard: Hazard, nodes: &Nodes, is_removable: impl Fn(&Exposure) -> bool) {
        for (_, own) in self.by_node.iter_mut().filter(|(node, _)| nodes.contains(node)) {
            let last = own.iter().rposition(|each| each.hazard == hazard);
            if let Some(last) = last.filter(|last| is_removable(&own[*last])) {
                own.remove(last);
            }
        }
    }

    fn nodes_where(&self, holds: impl Fn(&Exposure) -> bool) -> Nodes {
        self.by_node.iter().filter(|(_, own)| own.iter().any(&holds)).map(|(node, _)| *node).collect()
    }
}

/// The latest time at which a `span` can have begun that ended with an exit `during` that interval.
fn latest_beginning(span: Duration, exit: &Exit, during: Interval) -> Time {
    // The node's own clock measured both lengths, and 1% is 50 times the drift that it is allowed.
    let drift = exit.age.saturating_add(span) / 100;
    Time((during.until + drift).0.saturating_sub_unsigned(span.as_nanos().try_into().unwrap_or(u64::MAX)))
}

impl Exposure {
    /// Whether this is corruption that the node is known not to have read before this exit. An exposure begins before its
    /// damage is done.
    fn is_unread(&self, exit: &Exit, during: Interval) -> bool {
        self.hazard == Hazard::Corruption
            && (exit.unread_damage == Duration::MAX
                || !self.is_saved && self.from.0 > latest_beginning(exit.unread_damage, exit, during).0)
    }

    fn lasts_beyond(&self, time: Time) -> bool {
        self.until.is_none_or(|until| until.0 > time.0)
    }

    /// Whether the store may as well have mended this damage by itself as have yet to find it.
    fn is_latent(&self) -> bool {
        self.awaits_repair.is_some() && !self.has_exited
    }

    fn is_unnoticed_damage(&self, time: Time) -> bool {
        matches!(self.hazard, Hazard::Corruption | Hazard::DataLoss)
            && !self.has_exited
            && self.lasts_beyond(time)
    }

    fn end_by(&mut self, time: Time) {
        if self.lasts_beyond(time) {
            self.until = Some(time);
        }
    }

    /// A process that the tester stops leaves the rest of its grace to the next, once the store is ready again.
    fn suspend_grace(&mut self, at: Time) {
        if self.hazard.is_data_loss() && self.lasts_beyond(at) {
            // A crash point is armed long before it cuts the power, and that time is no part of the grace.
            let until = self.until.take().filter(|_| self.has_started);
            self.grace = until.map_or(self.grace, |until| until.since(at).min(self.grace));
        }
    }

    /// A process that is started after a disk was healed has had no error from it.
    fn note_start(&mut self, at: Time) {
        if !self.is_refused {
            self.suspend_grace(at);
        }
        self.has_started = true;
        if self.hazard.is_disk_fault() && self.until.is_some() {
            self.end_by(at);
            self.earns_restart = false;
        }
    }
}
