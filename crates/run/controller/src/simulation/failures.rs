//! The failures that the simulation inflicts on the tester, and when.

use std::sync::Arc;
use std::time::Duration;

use agent::SurvivingState;
use coordination::timeouts::AGENT_LEASE_TTL;
use coordination::{Health, Machine, RoleKind, RoleName, cancellation};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use results::Phase;
use tokio::time::sleep;

use super::fleet::{Defect, Fleet, MACHINES, NODES};
use super::network::{LateInjection, Link, Quality, at_once, read};
use super::nodes::Node;
use super::roles::Record;
use crate::placement::Placement;

/// A storm stops after this many failures, so that the run can end.
const STORM_FAILURES: usize = 12;
const ISOLATED_FAILURES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    NoFailures,
    /// Failures that the tester promises to survive, each once every slot has been filled again.
    OneAtATime,
    /// Overlapping failures of every kind, on a network that delays and loses messages.
    Storm,
    /// From some point on, each role of this kind crashes soon after its start.
    CrashLoop(RoleKind),
    /// The roles of this kind are killed in turn, each as soon as the last has been replaced.
    RepeatedKills(RoleKind),
    /// Every machine of the tester but the leading controller's is away for a while.
    Outage,
    /// The disk of the leading controller's machine stalls. The controller hangs, and its lease is still renewed.
    StalledDisk,
    /// At any step, the disk of a leader's machine stalls, and every role on that machine hangs.
    StalledMachine,
    /// The checker's machine is lost for good, and the fleet has a free one.
    LostChecker,
    /// A machine of the tester comes back with another build.
    Upgrade,
    /// The run deserves no pass. At some step it loses the roles of one kind in turn, and then its leading controller.
    Flawed(Flaw),
    /// A node crashes after the last final read, just after the nemesis or the node's agent has gone silent.
    UnwatchedCrash,
    /// One batch of final reads keeps its driver busy for over an hour, as a night's topics do.
    LongFinalReads,
    /// A driver suspects a group, and the nemesis is killed during its settled reads.
    InterruptedSettling,
    /// A node's machine is cut off with an injection on its way, which arrives only after the episode has ended.
    LateInjection,
    /// etcd has lost a commit of one agent's, which that agent notices only when it next writes.
    UnnoticedRestore,
    /// Both clocks' machines are lost at once.
    LostClocks,
    /// The run is cancelled after its final reads, as it begins checking.
    LateCancel,
    /// A key refuses its final reads until they have been given up and the leading controller has been killed.
    LateAnswer,
    /// At any step, a node's machine reboots or is lost for good. A role is lost while the cluster is being replaced,
    /// and the leader's machine afterwards.
    Replacement,
    /// A node crashes, and another's machine reboots at once.
    CrashBeforeReplacement,
    Overlap(super::recoveries::Overlap),
    Copies(super::copies::Case),
    LoadTime(super::load_time::Case),
    /// A load of so many seconds, with a [night's incidents](super::nights).
    Night {
        seconds: u64,
        has_bug: bool,
    },
    /// A load of so many seconds, with [the nightly plan's pace](super::growth) of faults on machines that are always starved.
    Dense(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A key's writes fail from just before the load ends.
    UnservedKey,
    /// The same, but only the first driver has tried that key, and the roles that are lost are the drivers.
    KeyOfOneDriver,
    /// The same, but the first driver can't reach the store by then.
    KeyOfCutOffDriver,
    /// The first drivers leave nearly all of the load unsent.
    UnsentLoad,
    /// A checker confirms a violation, and then the record is lost.
    Violation,
}

impl Scenario {
    /// Whether it is a night that is worth [making cheaper](super::nights).
    pub fn is_long(self) -> bool {
        self.load_seconds() >= 3600
    }

    pub fn load_seconds(self) -> u64 {
        match self {
            Scenario::Outage | Scenario::Upgrade | Scenario::LostChecker => 90,
            Scenario::Night { seconds, .. } | Scenario::Dense(seconds) => seconds,
            Scenario::Flawed(_) => 40,
            Scenario::LoadTime(_) => super::load_time::LOAD_SECONDS,
            _ => 15,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Failure {
    Kill(RoleName),
    Freeze(RoleName, Duration),
    CutOff(usize, Duration),
    /// The machine comes back after this long, with this much of its node.
    Reboot(usize, Duration, SurvivingState),
    Sicken(usize, Duration),
    StoreElection(Duration),
    BreakAgent(usize, Defect, Duration),
    CrashNode(usize),
    /// The machine never comes back.
    Lose(usize),
    /// The host kills a node's store.
    KillStore(usize),
    /// The host kills a node's init.
    KillInit(usize),
    LoseFrames,
    Cancel,
}

pub struct Injector {
    pub fleet: Arc<Fleet>,
    pub record: Arc<Mutex<Record>>,
}

impl Injector {
    pub async fn run(self: Arc<Self>, scenario: Scenario) {
        let network = &self.fleet.network;
        match scenario {
            Scenario::NoFailures => {}
            Scenario::LoadTime(case) => self.disturb_load_time(case).await,
            Scenario::Copies(case) => self.test_copies(case).await,
            Scenario::Overlap(overlap) => self.inflict_overlap(overlap).await,
            Scenario::Dense(_) => self.starve_all_night().await,
            Scenario::Night { seconds, has_bug } => {
                self.inflict_a_night(Duration::from_secs(seconds), has_bug, scenario.is_long()).await
            }
            Scenario::Replacement => {
                self.await_phase(Phase::Loading).await;
                match self.chance(0.3) {
                    true => {
                        self.await_phase(if self.chance(0.5) { Phase::Healing } else { Phase::Reading }).await
                    }
                    false => sleep(self.up_to(14)).await,
                }
                let node = network.state().rng.random_range(0..NODES);
                let reboot = Failure::Reboot(node, AGENT_LEASE_TTL + self.up_to(10), SurvivingState::Nothing);
                tokio::spawn(self.clone().inflict(if self.chance(0.5) {
                    reboot
                } else {
                    Failure::Lose(node)
                }));
                while read(&self.fleet.store, &agent::LOST_NODES).is_none() {
                    network.after_messages(1).await;
                }
                let phase = *[Phase::Reading, Phase::Saving, Phase::Replacing]
                    .choose(&mut network.state().rng)
                    .unwrap();
                while self.fleet.oracle.phase() < phase {
                    network.after_messages(1).await;
                }
                let messages = network.state().rng.random_range(1..150);
                network.after_messages(messages).await;
                let any = self.live_roles(None).into_iter().choose(&mut network.state().rng);
                let role =
                    self.fleet.oracle.leader(RoleKind::Controller).filter(|_| self.chance(0.6)).or(any);
                self.clone().inflict(Failure::Kill(role.unwrap())).await;

                while read(&self.fleet.store, &crate::run::ENDED).is_none() {
                    sleep(Duration::from_millis(100)).await;
                }
                sleep(Duration::from_secs(4)).await;
                let machine = self.await_leaders_machine().await;
                self.inflict(Failure::Lose(machine)).await;
            }
            Scenario::CrashBeforeReplacement => {
                self.await_leaders_machine().await;
                self.crash_once(1).await;
                self.inflict(Failure::Reboot(0, AGENT_LEASE_TTL, SurvivingState::Nothing)).await;
            }
            Scenario::UnnoticedRestore => {
                let machine = network.state().rng.random_range(0..MACHINES);
                self.fleet.hosts()[machine].has_lost_commit = true;
            }
            Scenario::LostClocks => {
                self.await_leaders_machine().await;
                for clock in self.live_roles(Some(RoleKind::Clock)) {
                    let machine = network.state().processes[&clock].machine;
                    self.fleet.power_off(machine, SurvivingState::Nothing);
                }
            }
            Scenario::LateCancel => {
                while self.fleet.oracle.phase() < Phase::Checking {
                    network.after_messages(1).await;
                }
                assert!(at_once(cancellation::request(&self.fleet.store)));
            }
            Scenario::LateAnswer => {
                self.record.lock().refuses_final_reads = true;
                while self.record.lock().reconnects == 0 {
                    network.after_messages(1).await;
                }
                let leader = self.fleet.oracle.leader(RoleKind::Controller).unwrap();
                self.fleet.end_process(&leader, "it was killed");
                self.record.lock().refuses_final_reads = false;
            }
            Scenario::LongFinalReads => self.record.lock().final_read_seconds = 3700,
            Scenario::InterruptedSettling => {
                self.await_phase(Phase::Loading).await;
                let await_reads = async || {
                    let before = self.record.lock().settled_reads;
                    while self.record.lock().settled_reads == before {
                        sleep(Duration::from_millis(10)).await;
                    }
                };
                self.record.lock().has_suspect = true;
                await_reads().await;
                sleep(Duration::from_secs(4)).await;
                self.record.lock().has_suspect = false;
                let nemesis = self.fleet.oracle.leader(RoleKind::Nemesis).unwrap();
                self.fleet.end_process(&nemesis, "it was killed");
                await_reads().await;
                network.log("the settled reads begin again");
            }
            Scenario::OneAtATime => {
                network.state().quality =
                    Quality { slow: 0.002, max_delay: Duration::from_millis(200), lost: 0.0 };
                for _ in 0..ISOLATED_FAILURES {
                    self.await_full_placement().await;
                    self.await_random_point(Phase::Loading).await;
                    self.clone().inflict(self.draw(false)).await;
                    sleep(Duration::from_secs(1)).await;
                }
            }
            Scenario::Storm => {
                let first_phase = if self.chance(0.1) { Phase::Starting } else { Phase::Loading };
                self.await_phase(first_phase).await;
                let lost = *[0.0, 0.001, 0.01].choose(&mut network.state().rng).unwrap();
                network.state().quality = Quality { slow: 0.003, max_delay: self.up_to(8), lost };
                let failures = network.state().rng.random_range(1..=STORM_FAILURES);
                for _ in 0..failures {
                    self.await_random_point(first_phase).await;
                    tokio::spawn(self.clone().inflict(self.draw(true)));
                }
            }
            Scenario::RepeatedKills(kind) => {
                self.await_phase(Phase::Loading).await;
                for _ in 0..3 {
                    self.kill_in_turn(kind).await;
                }
            }
            Scenario::Outage => {
                let leader = self.await_leaders_machine().await;
                let reboot = |machine| Failure::Reboot(machine, AGENT_LEASE_TTL * 2, SurvivingState::Nothing);
                let others = (NODES..MACHINES).filter(|machine| *machine != leader);
                join_all(others.map(|machine| self.clone().inflict(reboot(machine)))).await;
            }
            Scenario::StalledDisk => {
                let machine = self.await_leaders_machine().await;
                let leader = self.fleet.oracle.leader(RoleKind::Controller).unwrap();
                network.change(|state| state.processes.get_mut(&leader).unwrap().is_hung = true);
                self.clone().inflict(Failure::Sicken(machine, Duration::from_secs(3600))).await;
            }
            Scenario::StalledMachine => {
                self.await_random_point(Phase::Loading).await;
                let kind = if self.chance(0.7) { RoleKind::Controller } else { RoleKind::Nemesis };
                let Some(leader) = self.fleet.oracle.leader(kind) else { return };
                let machine = network.state().processes[&leader].machine;
                network.change(|state| {
                    state.processes.values_mut().for_each(|one| one.is_hung |= one.machine == machine)
                });
                self.clone().inflict(Failure::Sicken(machine, Duration::from_secs(3600))).await;
            }
            Scenario::LostChecker => {
                self.await_leaders_machine().await;
                let checker = self.live_roles(Some(RoleKind::Checker)).remove(0);
                let machine = network.state().processes[&checker].machine;
                self.inflict(Failure::Lose(machine)).await;
            }
            Scenario::Upgrade => {
                let machine = self.await_leaders_machine().await;
                self.fleet.power_off(machine, SurvivingState::Nothing);
                self.fleet.hosts()[machine].build = "another".into();
                sleep(AGENT_LEASE_TTL).await;
                self.fleet.join(machine);
            }
            Scenario::LateInjection => self.deliver_an_injection_late().await,
            Scenario::Flawed(flaw) => self.lose_roles_of_a_flawed_run(flaw).await,
            Scenario::UnwatchedCrash => {
                self.await_phase(Phase::Reading).await;
                while self.record.lock().final_reads.values().any(Option::is_none) {
                    network.after_messages(1).await;
                }
                let nemesis = self.fleet.oracle.leader(RoleKind::Nemesis).unwrap();
                let silence = match self.chance(0.5) {
                    true => Failure::Freeze(nemesis, Duration::from_secs(20)),
                    false => Failure::CutOff(0, Duration::from_secs(20)),
                };
                tokio::join!(self.clone().inflict(silence), self.clone().inflict(Failure::CrashNode(0)));
            }
            Scenario::CrashLoop(kind) => {
                self.await_phase(if self.chance(0.5) { Phase::Starting } else { Phase::Loading }).await;
                let lifetime = self.up_to(1);
                loop {
                    sleep(lifetime).await;
                    self.live_roles(Some(kind))
                        .iter()
                        .for_each(|name| self.fleet.end_process(name, "it crashed"));
                }
            }
        }
    }

    async fn lose_roles_of_a_flawed_run(&self, flaw: Flaw) {
        use RoleKind::*;
        self.record.lock().flaw = Some(flaw);
        self.await_phase(Phase::Loading).await;
        sleep(Duration::from_secs(36)).await;
        self.record.lock().has_gap = flaw == Flaw::Violation;
        let (phase, kind, messages) = {
            let rng = &mut self.fleet.network.state().rng;
            let phases = [Phase::Loading, Phase::Healing, Phase::Reading, Phase::Checking, Phase::Saving];
            let kinds = [Driver, Driver, Checker, Checker, Nemesis, Recorder, Clock];
            (*phases.choose(rng).unwrap(), *kinds.choose(rng).unwrap(), rng.random_range(1..50))
        };
        self.await_phase(phase).await;
        self.fleet.network.after_messages(messages).await;
        self.kill_in_turn(if flaw == Flaw::KeyOfOneDriver { Driver } else { kind }).await;
        let leader = self.fleet.oracle.leader(Controller);
        leader.iter().for_each(|leader| self.fleet.end_process(leader, "it was killed"));
    }

    async fn deliver_an_injection_late(self: Arc<Self>) {
        let network = &self.fleet.network;
        self.await_phase(Phase::Loading).await;
        network.change(|state| state.late_injection = LateInjection::Wanted);
        network.until(|state| state.late_injection != LateInjection::Wanted).await;
        let LateInjection::HeldFor { machine } = network.state().late_injection else { unreachable!() };
        self.clone().inflict(Failure::CutOff(machine, AGENT_LEASE_TTL * 3)).await;
        while self.fleet.oracle.is_in_episode() {
            network.after_messages(1).await;
        }
        network.change(|state| state.late_injection = LateInjection::None);
    }

    /// Crashes a node's store as soon as it runs.
    pub async fn crash_once(self: &Arc<Self>, node: usize) {
        while !self.fleet.hosts()[node].node.as_ref().is_some_and(Node::is_running) {
            sleep(Duration::from_millis(50)).await;
        }
        self.clone().inflict(Failure::CrashNode(node)).await;
    }

    async fn kill_in_turn(&self, kind: RoleKind) {
        for name in self.live_roles(Some(kind)) {
            self.fleet.end_process(&name, "it was killed");
            // Some roles are not replaced once the record is being sealed.
            if self.fleet.oracle.phase() < Phase::Checking {
                self.await_full_placement().await;
            }
        }
    }

    /// Waits for some point of the load, and returns the machine of the leading controller.
    async fn await_leaders_machine(&self) -> usize {
        self.await_phase(Phase::Loading).await;
        sleep(self.up_to(10)).await;
        let leader = self.fleet.oracle.leader(RoleKind::Controller).unwrap();
        self.fleet.network.state().processes[&leader].machine
    }

    /// Waits for a random number of messages, so that over many seeds a failure falls between any two steps. The
    /// later phases are short, so some failures wait for one of them first.
    async fn await_random_point(&self, earliest: Phase) {
        self.await_phase(earliest).await;
        let mut most = if self.chance(0.3) { 100 } else { 3000 };
        if self.chance(0.15) {
            let later = [Phase::Healing, Phase::Reading, Phase::Checking, Phase::Saving];
            let phase = *later.choose(&mut self.fleet.network.state().rng).unwrap();
            self.await_phase(phase).await;
            most = 150;
        }
        let messages = self.fleet.network.state().rng.random_range(1..most);
        self.fleet.network.after_messages(messages).await;
    }

    pub async fn await_phase(&self, phase: Phase) {
        while self.fleet.oracle.phase() < phase {
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn await_full_placement(&self) {
        let is_filled = || {
            let live = self.live_roles(None);
            let placement = read(&self.fleet.store, &Placement::KEY).unwrap();
            placement
                .instances
                .iter()
                .all(|one| live.contains(&one.name()) && self.fleet.holds_lease(one.id()))
        };
        while !is_filled() {
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn live_roles(&self, kind: Option<RoleKind>) -> Vec<RoleName> {
        let state = self.fleet.network.state();
        let live = state.processes.iter().filter(|(_, process)| process.ended.is_none());
        live.filter(|(_, process)| kind.is_none_or(|kind| process.role.kind == kind))
            .map(|(name, _)| name.clone())
            .collect()
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.fleet.network.state().rng.random_bool(probability)
    }

    pub fn up_to(&self, seconds: u64) -> Duration {
        Duration::from_millis(self.fleet.network.state().rng.random_range(100..seconds * 1000))
    }

    fn draw(&self, is_storm: bool) -> Failure {
        let below = |bound: usize| self.fleet.network.state().rng.random_range(0..bound);
        let leader = [Some(RoleKind::Controller), Some(RoleKind::Nemesis), None][below(3)];
        let any_role = self.live_roles(None).into_iter().choose(&mut self.fleet.network.state().rng);
        let Some(role) = leader.and_then(|kind| self.fleet.oracle.leader(kind)).or(any_role) else {
            return Failure::Cancel;
        };
        let tester = self.fleet.network.state().processes[&role].machine;
        let node = below(NODES);
        let downtime = AGENT_LEASE_TTL + self.up_to(10);
        match below(if is_storm { 30 } else { 18 }) {
            0..5 => Failure::Kill(role),
            5..10 => Failure::Freeze(role, self.up_to(12)),
            10..12 => Failure::CutOff(tester, self.up_to(9)),
            12..14 => Failure::CutOff(node, self.up_to(9)),
            14..16 => Failure::Reboot(tester, downtime, SurvivingState::Nothing),
            16 => Failure::Sicken(tester, self.up_to(20)),
            17 => Failure::StoreElection(self.up_to(6)),
            18..20 => Failure::CutOff(below(MACHINES), self.up_to(9)),
            20 => Failure::Reboot(node, downtime, SurvivingState::Disk),
            21 => Failure::Reboot(node, downtime, SurvivingState::Nothing),
            22..24 => Failure::BreakAgent(node, Defect::IgnoresInjections, self.up_to(20)),
            24..27 => Failure::BreakAgent(node, Defect::RefusesHeals, self.up_to(20)),
            27 | 28 => Failure::CrashNode(node),
            _ if self.chance(0.5) => Failure::LoseFrames,
            _ => Failure::Cancel,
        }
    }

    pub async fn inflict(self: Arc<Self>, failure: Failure) {
        let (fleet, network) = (&self.fleet, &self.fleet.network);
        network.log(format!("FAILURE {failure:?}"));
        let link = |machine: usize| network.state().links[machine];
        match failure {
            Failure::Kill(role) => fleet.end_process(&role, "it was killed"),
            Failure::Freeze(role, length) => {
                let freeze = |is_frozen| {
                    network.change(|state| state.processes.get_mut(&role).unwrap().is_frozen = is_frozen)
                };
                freeze(true);
                sleep(length).await;
                freeze(false);
            }
            Failure::CutOff(machine, length) if link(machine) == Link::Up => {
                network.change(|state| state.links[machine] = Link::Cut);
                sleep(length).await;
                if link(machine) == Link::Cut {
                    network.change(|state| state.links[machine] = Link::Up);
                }
            }
            Failure::Reboot(machine, downtime, surviving) if link(machine) != Link::Down => {
                fleet.power_off(machine, surviving);
                sleep(AGENT_LEASE_TTL).await;
                at_once(network.store.delete(&Machine::ALL.key(fleet.machine(machine).name)));
                sleep(downtime - AGENT_LEASE_TTL).await;
                fleet.join(machine);
            }
            Failure::CutOff(..) | Failure::Reboot(..) => {}
            Failure::Sicken(machine, length) => {
                let key = Health::ALL.key(fleet.machine(machine).name);
                let health =
                    Health { problems: [("disk".into(), "it is slow".into())].into(), ..Health::default() };
                at_once(network.store.put(&key, &health));
                sleep(length).await;
                at_once(network.store.delete(&key));
            }
            Failure::StoreElection(length) => {
                network.change(|state| state.is_store_down = true);
                sleep(length).await;
                network.change(|state| state.is_store_down = false);
            }
            Failure::BreakAgent(machine, defect, length) => {
                fleet.hosts()[machine].defect = Some(defect);
                sleep(length).await;
                fleet.hosts()[machine].defect = None;
            }
            Failure::CrashNode(machine) => fleet.change_host(machine, |host| {
                if let Some(node) = host.node.as_mut().filter(|node| node.is_running()) {
                    node.crash(network.now());
                    fleet.oracle.note_crash(machine);
                }
            }),
            Failure::Lose(machine) => {
                let name = fleet.machine(machine).name;
                fleet.power_off(machine, SurvivingState::Nothing);
                sleep(AGENT_LEASE_TTL).await;
                at_once(network.store.delete(&Machine::ALL.key(name)));
            }
            Failure::KillStore(machine) => fleet.change_host(machine, |host| {
                host.node
                    .iter_mut()
                    .filter(|node| node.is_running())
                    .for_each(|node| node.kill_store(network.now()))
            }),
            Failure::KillInit(machine) => fleet.change_host(machine, |host| {
                host.node
                    .iter_mut()
                    .filter(|node| node.exists())
                    .for_each(|node| node.renew(SurvivingState::Disk))
            }),
            Failure::LoseFrames => {
                let record = &mut *self.record.lock();
                record.has_gap |= !record.is_sealed;
            }
            Failure::Cancel => _ = at_once(cancellation::request(&fleet.store)),
        }
        network.log("the failure is over");
    }
}
