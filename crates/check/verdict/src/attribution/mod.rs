//! Decides what is the store's doing, from the plan and the run's events alone.
//!
//! A [`Timeline`] is a fold over the events. It gives each exit one [`Answer`], and derives from the exits, the kills and
//! the hosts' problems a list of [`Excuse`]s, each with a time, a scope and what it may have caused. The verdict withdraws
//! whatever an excuse covers. The nemesis feeds the same fold as it logs, to learn which nodes are owed a restart and to
//! tell the live view of crashes, so the two can't disagree. Nothing here does I/O or reads an event's text.

mod excuse;
mod exit;
mod exposure;
mod kills;
mod migration;
mod recent_faults;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use history::{Interval, NodeId, Time};
use plan::{Plan, Shard};
use results::event_log::{Conclusion, LoggedEvent, ProcessEvent, Roles, RunEvent, ServiceEvent};
use results::journal::{Incident, Nodes, names};
use results::{DeviationKind, Exit, StoreFailure, StoreProcess};

pub use self::excuse::{Effect, Excuse, Scope};
pub use self::exit::{Account, Answer, Doubt, JudgedExit, is_expected, may_be_foreign};
pub use self::exposure::Exposures;
pub use self::kills::Kills;
pub use self::migration::migrate;
pub(crate) use self::migration::status_in_evidence;
use self::recent_faults::RecentFaults;
pub use self::recent_faults::first_start_kinds;
use crate::{Facts, Hosts};

/// A node may stop at each damaged file that it finds, and repair it at its next start. One that stops more often is stuck.
const MAX_STOPS_TO_REPAIR: usize = 5;

/// What the events so far say of the store's processes and their hosts.
#[derive(Clone, Debug)]
pub struct Timeline {
    plan: Plan,
    exposures: Exposures,
    kills: Kills,
    hosts: Hosts,
    exits: Vec<JudgedExit>,
    /// The indices of the exits whose answer is [`Doubt::RefusedDisk`].
    refusals: Vec<usize>,
    /// The ids of the exits and the deviations.
    seen: HashSet<u64>,
    forgotten_exits: u64,
    last_episode: Option<Time>,
    recent_faults: RecentFaults,
    /// The excuses that have ended, apart from those of hosts and kills.
    excuses: Vec<Excuse>,
    /// By node, the excuses that last until its processes end.
    deviations: BTreeMap<NodeId, Vec<Excuse>>,
    /// By node, the excuses of its stops on a damaged disk since the store was last ready. It loses them if it goes on stopping.
    stops_to_repair: BTreeMap<NodeId, Vec<Excuse>>,
    /// For each node that waits to be started after an exit that was not the store's fault, the index of that exit.
    awaiting_start: BTreeMap<NodeId, usize>,
    /// From each time on, the nodes with damage that they don't claim to repair.
    unrepaired: Vec<(Time, Nodes)>,
    /// Each time that a node's host is known to have ended it, or its store.
    host_kills: Vec<(NodeId, Interval)>,
    /// The checks that found the store ready, oldest first.
    ready: Vec<Interval>,
}

impl Timeline {
    /// A supervised server that stops before the load has nothing to lose, and a start-up script may stop one by itself.
    /// The controller's own copy of the hosts' health is added, since it outlives a record that a host has destroyed.
    pub(crate) fn of_run(facts: &Facts) -> Timeline {
        let is_before_load = |at: Time| facts.load.is_some_and(|load| at.0 < load.start.0);
        let matters = |logged: &&LoggedEvent| match &logged.event {
            RunEvent::Process(ProcessEvent::Exited { exit, .. })
                if exit.process == StoreProcess::Server && exit.status.is_orderly() =>
            {
                !is_before_load(logged.during.until)
            }
            _ => true,
        };
        let mut timeline = Timeline::of(&facts.plan, []);
        facts.load.iter().for_each(|load| timeline.note_load_start(load.start));
        timeline.observe_all(facts.log.iter().filter(matters));
        timeline.hosts.add(facts.hosts.clone());
        for exit in
            timeline.exits.iter_mut().filter(|exit| exit.answer == Answer::Accounted(Account::HostKill))
        {
            if !timeline.hosts.was_checked_after(exit.node, exit.during.until)
                || timeline.hosts.lacked_memory(exit.node, exit.during)
            {
                exit.answer = Answer::Inconclusive(Doubt::HostSignal);
            }
        }
        timeline
    }

    pub fn of<'a>(plan: &Plan, log: impl IntoIterator<Item = &'a LoggedEvent>) -> Timeline {
        let mut timeline = Timeline {
            plan: plan.clone(),
            exposures: Exposures::default(),
            kills: Kills::default(),
            hosts: Hosts::default(),
            exits: Vec::new(),
            refusals: Vec::new(),
            seen: HashSet::new(),
            forgotten_exits: 0,
            last_episode: None,
            recent_faults: RecentFaults::new(plan),
            excuses: Vec::new(),
            deviations: BTreeMap::new(),
            stops_to_repair: BTreeMap::new(),
            awaiting_start: BTreeMap::new(),
            unrepaired: Vec::new(),
            host_kills: Vec::new(),
            ready: Vec::new(),
        };
        timeline.observe_all(log);
        timeline
    }

    /// Ends the time in which an exit may follow the crash of `faults.first_start`.
    pub fn note_load_start(&mut self, start: Time) {
        self.recent_faults.end_first_start(start);
    }

    fn observe_all<'a>(&mut self, log: impl IntoIterator<Item = &'a LoggedEvent>) {
        for (during, event) in in_order(log) {
            self.observe(during, event);
        }
    }

    pub fn observe(&mut self, during: Interval, event: &ProcessEvent) {
        match event {
            ProcessEvent::Exited { exit: Exit { id, .. }, .. } | ProcessEvent::Deviated { id, .. }
                if !self.seen.insert(*id) =>
            {
                return;
            }
            ProcessEvent::Exited { node, exit, full_disk_unnoticed, roles } => {
                let answer = self.answer(*node, exit, during, *full_disk_unnoticed);
                self.add_exit(JudgedExit { node: *node, exit: exit.clone(), during, answer }, roles.as_ref());
            }
            ProcessEvent::ExitsForgotten { .. } => {
                self.forgotten_exits = self.forgotten_exits.saturating_add(1)
            }
            ProcessEvent::Deviated { node, kind, .. } => {
                let (scope, why) = (Scope::Involving(Nodes::from([*node])), format!("on {node}, {kind}"));
                let excuse = Excuse { scope, ..Excuse::of_silence(excuse::from(during.from), why) };
                if may_mislead(*kind) {
                    self.excuses.push(Excuse {
                        scope: Scope::Cluster,
                        effects: &[Effect::DataLoss],
                        ..excuse.clone()
                    });
                }
                self.deviations.entry(*node).or_default().push(excuse);
            }
            ProcessEvent::Starting { nodes } => {
                for node in nodes {
                    self.end_deviations(*node, during.until);
                    if let Some(index) = self.awaiting_start.remove(node) {
                        self.excuse_downtime(index, during);
                    }
                }
            }
            ProcessEvent::StoreReady { .. } => {
                self.ready.push(during);
                self.excuses.extend(std::mem::take(&mut self.stops_to_repair).into_values().flatten());
                // These nodes run on their disks after all.
                self.refusals.drain(..).for_each(|index| self.exits[index].answer = Answer::Crash);
            }
            ProcessEvent::DiedInOutage { nodes, .. } | ProcessEvent::Abandoned { nodes, .. } => {
                self.host_kills.extend(nodes.iter().map(|node| (*node, during)));
            }
            ProcessEvent::EpisodeBegins { .. } => self.last_episode = Some(during.from),
            ProcessEvent::Budget { damaged, .. } => {
                let nodes = kills::never_repaired(&self.plan, damaged);
                if nodes != self.unrepaired() {
                    self.unrepaired.push((during.from, nodes));
                }
            }
            ProcessEvent::HostProblem { machine, found } => _ = self.hosts.record(machine, found.clone()),
            ProcessEvent::HostChecked { machine, nodes } => {
                self.hosts.checked(machine, nodes, Some(during.until));
            }
            ProcessEvent::Concluded(conclusion) => self.adopt(during, conclusion),
            _ => {}
        }
        self.recent_faults.observe(&self.plan, during, event);
        self.kills.observe(&self.plan, during, event);
        self.exposures.observe(during, event, self.kills.damaged());
    }

    /// Every exit, in the order that it was logged.
    pub fn exits(&self) -> &[JudgedExit] {
        &self.exits
    }

    /// Whether the exit or the deviation with this id has been logged.
    pub fn has_seen(&self, id: u64) -> bool {
        self.seen.contains(&id)
    }

    /// The exits that nothing accounts for, each of which rules out a pass.
    pub fn unaccounted(&self) -> impl Iterator<Item = &JudgedExit> {
        self.exits.iter().filter(|exit| !matches!(exit.answer, Answer::Accounted(_)))
    }

    /// Those exits as failures, before any is withdrawn.
    pub fn crashes(&self) -> Vec<StoreFailure> {
        self.unaccounted().map(JudgedExit::as_failure).collect()
    }

    /// The nodes that crashed in the second half of a wait. One that has run since the first is not what kept the store
    /// down.
    pub fn crashing(&self, waited: Interval) -> Nodes {
        let crashes = self.exits.iter().filter(|exit| exit.answer == Answer::Crash);
        let late = crashes.filter(|exit| excuse::overlap(exit.during, excuse::second_half(waited)));
        late.map(|exit| exit.node).collect()
    }

    /// The exits that a result lists as unplanned. Those that are a part of a fault are too many.
    pub fn incidents(&self) -> impl Iterator<Item = Incident> {
        self.exits.iter().filter_map(JudgedExit::as_incident)
    }

    /// The first kill by a host that the plan does not say the store survives. Nothing that the cluster does afterwards can
    /// be held against it. A stop that came before any kill by a host may be the store's own, so it can't date the harm.
    pub fn harmful_kill(&self) -> Option<results::Harm> {
        let excess = self.kills.excess().iter().find(|excess| excess.effects.contains(&Effect::Crash))?;
        let next = self.host_kills.iter().filter(|(_, during)| during.until.0 >= excess.during.from.0);
        let since = Time(next.map(|(_, during)| during.from.0).min()?.max(excess.during.from.0));
        Some(results::Harm { since, lost: Nodes::new(), what: excess.why.clone() })
    }

    /// The kills by a host that had happened by that `time`, and since which the store has not been found ready.
    pub fn unrecovered_host_kills(&self, time: Time) -> impl Iterator<Item = (NodeId, Interval)> {
        let recent = self
            .host_kills
            .iter()
            .filter(move |(_, during)| self.last_ready().0 < during.until.0 && during.until.0 <= time.0);
        recent.map(|&(node, during)| {
            (node, Interval { from: Time(during.from.0.max(self.last_ready().0)), ..during })
        })
    }

    /// Whether the store has been found ready since the last exit.
    pub fn has_recovered_from_exits(&self) -> bool {
        let is_over = |exit: &JudgedExit| exit.during.until.0 <= self.last_ready().0;
        self.exits.last().is_none_or(is_over) && self.kills.unrecovered_since().is_none()
    }

    /// A crash that came before the end of a `request`, and since which the store had not been found ready by its start.
    pub(crate) fn crash_during(&self, request: Interval) -> Option<&JudgedExit> {
        self.exits.iter().filter(|exit| exit.answer == Answer::Crash).find(|exit| {
            let is_between =
                |check: &Interval| (exit.during.until.0..=request.from.0).contains(&check.from.0);
            excuse::overlap(self.recovery_from(exit.during), request) && !self.ready.iter().any(is_between)
        })
    }

    /// From an unplanned `event` until the store was found ready again, or else until its limit had ended.
    pub(crate) fn recovery_from(&self, event: Interval) -> Interval {
        let next = self.ready.get(self.ready.partition_point(|check| check.from.0 < event.until.0));
        let limit = event.until + self.plan.store.ready.heal;
        Interval { until: next.map_or(limit, |check| Time(check.until.0.min(limit.0))), ..event }
    }

    /// When the last check began that found the store ready.
    fn last_ready(&self) -> Time {
        self.ready.last().map_or(Time(i64::MIN), |check| check.from)
    }

    /// A reason against a pass for each node that died while its machine was short of memory, which the store may have used up.
    pub(crate) fn deaths_for_memory(&self) -> impl Iterator<Item = String> {
        let deaths = self.host_kills.iter().filter(|(node, during)| self.hosts.lacked_memory(*node, *during));
        Nodes::from_iter(deaths.map(|(node, _)| *node)).into_iter().map(|node| {
            format!("{node} died while its machine was short of memory, which the store may have used up")
        })
    }

    /// At least this many exits were never judged.
    pub fn forgotten_exits(&self) -> u64 {
        self.forgotten_exits
    }

    /// The nodes with damaged disks that they don't claim to repair. They may rightly refuse to serve.
    pub fn unrepaired(&self) -> Nodes {
        self.unrepaired.last().map(|(_, nodes)| nodes.clone()).unwrap_or_default()
    }

    pub fn exposures(&self) -> &Exposures {
        &self.exposures
    }

    pub fn kills(&self) -> &Kills {
        &self.kills
    }

    pub fn hosts(&self) -> &Hosts {
        &self.hosts
    }

    /// When the last episode began.
    pub fn last_episode(&self) -> Option<Time> {
        self.last_episode
    }

    /// All that may account for a failure or a violation. Of two that cover one, the earlier in the list is the likelier.
    pub fn excuses(&self) -> Vec<Excuse> {
        let ends = self.unrepaired.iter().skip(1).map(|(from, _)| *from).chain([Time(i64::MAX)]);
        let damage = self.unrepaired.iter().zip(ends).filter(|((_, nodes), _)| !nodes.is_empty());
        let damage = damage.map(|((from, nodes), until)| Excuse {
            scope: Scope::Nodes(nodes.clone()),
            ..Excuse::of_silence(
                Interval { from: *from, until },
                "only nodes with damaged disks refused to serve",
            )
        });
        let ongoing = self.stops_to_repair.values().chain(self.deviations.values()).flatten();
        let others = self.kills.excess().iter().chain(&self.excuses).chain(ongoing);
        self.hosts
            .excuses(&self.plan)
            .into_iter()
            .chain(others.cloned())
            .chain(damage)
            .chain(self.unseen_deaths())
            .collect()
    }

    /// A node's death is logged when its machine returns, or is given up. If the run ended first, it may have died in any role.
    fn unseen_deaths(&self) -> Option<Excuse> {
        let mut silent = self.hosts.silent_nodes();
        silent.retain(|(node, since)| {
            !self.host_kills.iter().any(|(dead, at)| dead == node && at.until.0 >= since.0)
        });
        let since = silent.iter().map(|(_, since)| *since).min_by_key(|since| since.0)?;
        let nodes = Nodes::from_iter(silent.into_iter().map(|(node, _)| node));
        let shards = vec![Shard { nodes: self.plan.store.node_ids().collect(), leader: None }];
        let roles = Roles { led: Nodes::new(), may_have_led: nodes.clone(), shards };
        let why = format!(
            "{} may have died in an outage that outlasted the run, and the plan's own faults may never do as much",
            names(&nodes).join(" ")
        );
        (!self.kills.tolerates(&self.plan, &nodes, &roles))
            .then(|| Excuse { effects: &[Effect::DataLoss], ..Excuse::of_silence(excuse::from(since), why) })
    }

    /// Why these nodes may not have served while the tester `waited`, through no fault of the store's.
    pub fn excuse_for(&self, suspects: &Nodes, waited: Interval) -> Option<Excuse> {
        self.excuses().into_iter().find(|excuse| excuse.covers_wait(suspects, waited))
    }

    fn answer(&self, node: NodeId, exit: &Exit, during: Interval, full_disk_unnoticed: bool) -> Answer {
        let hazards = self.exposures.permitting(node, exit, during, full_disk_unnoticed);
        match exit::answer(&self.plan, exit, &hazards, &self.recent_faults.kinds(during)) {
            answer if exit.status.is_hardware_exception() => answer,
            Answer::Crash if self.exposures.may_have_lost_power(node, during.from) => {
                Answer::Inconclusive(Doubt::UnseenPowerLoss)
            }
            Answer::Crash if self.exposures.is_refused_by(node) => Answer::Inconclusive(Doubt::RefusedDisk),
            Answer::Crash => match self.exposures.latent_for(node, exit, during) {
                Some(time) if time <= exposure::WIPE_GRACE => Answer::Accounted(Account::DamagedDisk),
                Some(_) => Answer::Inconclusive(Doubt::OldDamage),
                None => Answer::Crash,
            },
            answer => answer,
        }
    }

    fn add_exit(&mut self, judged: JudgedExit, roles: Option<&Roles>) {
        if judged.answer.is_foreign() {
            self.host_kills.extend(judged.exit.was_caused_by_host().then_some((judged.node, judged.during)));
            self.kills.note_outside_stop(&self.plan, &judged, roles);
        }
        if matches!(
            judged.answer,
            Answer::Accounted(Account::DamagedDisk) | Answer::Inconclusive(Doubt::OldDamage)
        ) && self.exposures.latent_for(judged.node, &judged.exit, judged.during).is_some()
        {
            self.exposures.note_found_damage(judged.node);
            self.kills.note_late_repair(&self.plan, judged.node, judged.during);
        }
        if judged.answer == Answer::Inconclusive(Doubt::RefusedDisk) {
            self.refusals.push(self.exits.len());
        }
        self.list_exit(judged);
    }

    fn list_exit(&mut self, judged: JudgedExit) {
        let is_down = judged.exit.process == StoreProcess::Command;
        if is_down {
            self.end_deviations(judged.node, judged.during.until);
        }
        let (node, during, index) = (judged.node, judged.during, self.exits.len());
        self.exits.push(judged);
        // The store has no say in how long the tester takes to start the node.
        if self.excuse_downtime(index, during) && is_down {
            self.awaiting_start.insert(node, index);
        }
    }

    /// Returns whether the exit with this `index` excuses that its node was `down` then.
    fn excuse_downtime(&mut self, index: usize, down: Interval) -> bool {
        let judged = &self.exits[index];
        let Some(excuse) = self.excuse_of(judged, down) else { return false };
        if judged.answer != Answer::Accounted(Account::DamagedDisk) {
            self.excuses.push(excuse);
        } else if self.fails_to_repair(judged) {
            self.stops_to_repair.remove(&judged.node);
            return false;
        } else {
            self.stops_to_repair.entry(judged.node).or_default().push(excuse);
        }
        true
    }

    /// What it excuses that the node was down at this time.
    fn excuse_of(&self, judged: &JudgedExit, down: Interval) -> Option<Excuse> {
        match judged.answer {
            _ if judged.answer.is_foreign() => {
                Some(Excuse::of_silence(down, self.left_too_little(&judged.describe())))
            }
            Answer::Accounted(_) => {
                let why = format!("{}, and had not run for long since", judged.describe());
                Some(Excuse { effects: &[Effect::LateSilence], ..Excuse::of_silence(down, why) })
            }
            _ => None,
        }
    }

    /// Whether the node claims to repair its disk by itself, and has stopped on it many times since the store was last ready.
    fn fails_to_repair(&self, judged: &JudgedExit) -> bool {
        let group = self.plan.store.group_of(judged.node);
        let recent = self.exits.iter().rev().take_while(|exit| exit.during.from.0 > self.last_ready().0);
        let mut earlier = recent.filter(|exit| {
            (exit.node, &exit.answer) == (judged.node, &judged.answer)
                && exit.during.until.0 < judged.during.until.0
        });
        group.tolerates.repairs
            && self.plan.store.spec(&group).repair.is_empty()
            && earlier.nth(MAX_STOPS_TO_REPAIR - 1).is_some()
    }

    fn left_too_little(&self, what: &str) -> String {
        format!(
            "{what}, which left the store less than {:?} (store.ready.heal) to recover",
            self.plan.store.ready.heal
        )
    }

    fn end_deviations(&mut self, node: NodeId, at: Time) {
        let ended = self.deviations.remove(&node).into_iter().flatten();
        self.excuses
            .extend(ended.map(|excuse| Excuse { during: Interval { until: at, ..excuse.during }, ..excuse }));
    }

    /// An old run's exposures were not kept, so its answers are taken as they are.
    fn adopt(&mut self, during: Interval, conclusion: &Conclusion) {
        match conclusion {
            Conclusion::Crash { node, exit, doubt } => {
                let doubt = exit::doubt(&self.plan, exit).or(doubt.clone().map(Doubt::Stored));
                let answer = doubt.map_or(Answer::Crash, Answer::Inconclusive);
                let judged = JudgedExit { node: *node, exit: exit.clone(), during, answer };
                if judged.answer.is_foreign() {
                    self.kills.adopt_outside_stop(&self.plan, &judged);
                }
                self.list_exit(judged);
            }
            Conclusion::OutsideStop { what } => {
                self.excuses.push(Excuse::of_silence(during, self.left_too_little(what)));
            }
            Conclusion::LeftOut { count } => {
                self.forgotten_exits = self.forgotten_exits.saturating_add(*count)
            }
            Conclusion::ExcessKill { .. } => {}
        }
    }
}

/// Whether the store may have lost data or answered wrongly because of it. A node reports the kinds that are likelier to do
/// so as problems of its host. An early timer has its true length, as on any node whose clock is right.
fn may_mislead(kind: DeviationKind) -> bool {
    use DeviationKind::*;
    matches!(kind, InterruptedWait | InterruptedCall | UnreadRing | UnfinishedRepair)
}

/// The log orders only the events of one source. A nemesis acts only after its predecessor has been fenced, so sources
/// are taken one after another, by the latest time that each has logged.
fn in_order<'a>(log: impl IntoIterator<Item = &'a LoggedEvent>) -> Vec<(Interval, &'a ProcessEvent)> {
    let mut events = Vec::new();
    let mut latest = HashMap::<&str, i64>::new();
    for LoggedEvent { source, during, event } in log {
        let event = match event {
            RunEvent::Process(event) => event,
            // A run of an earlier version has no other sign of a fault's end.
            RunEvent::Service(ServiceEvent::Healed) => &ProcessEvent::FaultEnds { kind: None },
            _ => continue,
        };
        let age = if let ProcessEvent::Exited { exit, .. } = event { exit.age } else { Duration::ZERO };
        let at = latest.entry(source).or_insert(i64::MIN);
        *at = (during.until + age).0.max(*at);
        events.push((source.as_str(), *during, event));
    }
    events.sort_by_key(|(source, ..)| (latest[source], *source));
    events.into_iter().map(|(_, during, event)| (during, event)).collect()
}
