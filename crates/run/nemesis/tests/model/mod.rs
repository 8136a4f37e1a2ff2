//! A model of a cluster, with truthful probes and switches that make it misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use adapters::{Shard, async_trait};
use agent::SurvivingState;
use anyhow::{Result, bail, ensure};
use clock::Bounds;
use history::{NodeId, Time};
use nemesis::Cluster;
use plan::Topology;
use results::journal::Nodes;
use sandbox::{
    Action, Clock, Condition, DiskFaultKind, Evidence, Exit, ExitStatus, Firing, Reaction, Rule, State,
    Status, Traced,
};
use tokio::time::{Instant, sleep, timeout};

/// How many of its exits a node remembers.
pub const RECENT_EXITS: usize = 32;

/// Makes a test fail where it would have hung.
pub async fn bounded<T>(wait: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), wait).await.expect("it never came about")
}

pub struct Model {
    began: Instant,
    facts: Mutex<Facts>,
}

#[derive(Default)]
pub struct Facts {
    pub states: BTreeMap<NodeId, State>,
    pub exits: BTreeMap<NodeId, Vec<(Exit, Instant)>>,
    /// When each node last lost power or was recreated.
    pub booted: BTreeMap<NodeId, Instant>,
    pub saved_disks: Nodes,
    pub clocks: BTreeMap<NodeId, Clock>,
    pub clock_rates: BTreeMap<NodeId, i32>,
    pub resetting: Nodes,
    pub starved: Nodes,
    pub rules: Vec<Rule>,
    pub armed: BTreeSet<(NodeId, u64)>,
    /// The triggers that cut the power when they fire.
    pub power_cuts: BTreeSet<u64>,
    /// The triggers that leave the store running.
    pub harmless_triggers: BTreeSet<u64>,
    pub fired: BTreeSet<(NodeId, u64)>,
    pub disk_faults: BTreeSet<(NodeId, DiskFaultKind)>,
    pub disk_faults_met: BTreeSet<(NodeId, DiskFaultKind)>,
    pub last_io_errors: BTreeMap<NodeId, Instant>,
    /// Unless this is set, a store that runs meets every trigger and disk fault at once.
    pub leaves_its_disk_alone: bool,
    /// These nodes never do. The others watch their free space, even if they leave their disks alone.
    pub diskless: Nodes,
    /// No pattern matches a file of these nodes.
    pub lack_named_files: Nodes,
    /// These nodes send nothing over a held link.
    pub silent_senders: Nodes,
    pub exits_on_disk_errors: bool,
    /// The status of an exit that is under way at the next kill. Init dates such an exit by that kill.
    pub exiting: Option<ExitStatus>,
    pub leaders: Vec<NodeId>,
    pub in_no_shard: Nodes,
    /// If there are none, all nodes are one shard.
    pub shards: Vec<Shard>,
    /// Everything that was done to a node, in order.
    pub actions_done: Vec<(Action, Nodes)>,
    /// Probes of the network hang until a node has been paused.
    pub probes_await_a_pause: bool,
    /// How long each order takes to reach a machine.
    pub orders_take: Duration,
    /// How long n1 takes to give its status.
    pub status_takes: Duration,
    pub topology: Option<Topology>,
    /// The nodes that the store itself does not count as members.
    pub removed: Nodes,
    /// Every attempt at an operator action, in order.
    pub actions: Vec<String>,
    pub ignores_actions: bool,
    /// Actions take effect, but seem to fail.
    pub loses_answers: bool,
    pub exit_codes: Vec<(u64, u8)>,
    pub checks_run: u32,
    /// The one run of a check command that fails, counted from 1.
    pub failing_check: Option<u32>,
    /// How n1 exits during that run.
    pub exit_at_failing_check: Option<ExitStatus>,
    pub never_ready: bool,
    pub own_restarts: u32,
    pub ping_takes: Duration,
    /// How long a check of readiness takes to say yes.
    pub ready_takes: Duration,
    /// Until then, the store makes each check wait.
    pub holds_checks_until: Option<Instant>,
    /// Whether it is only the adapter that waits until then.
    pub adapter_backs_off: bool,
    pub action_takes: Duration,
    pub action_probe_takes: Duration,
    /// This node's restore has yet to end.
    pub restoring: Option<NodeId>,
    /// A node goes on running after SIGTERM, and does not serve.
    pub lingers: bool,
    pub terminating: Nodes,
    pub stop_delay: Duration,
    /// This node aborts whenever it is started.
    pub aborts: Option<NodeId>,
    /// The store is not ready until each of these nodes has been killed.
    pub await_a_restart: Nodes,
    pub ignores: Option<Action>,
    /// The next such order has no effect, and says so.
    pub refuses_once: Option<Action>,
    pub unreachable: Option<NodeId>,
    /// How many more questions on whether a full disk was noticed get no answer.
    pub dropped_full_disk_probes: u32,
    /// How many more status calls for n1 get no answer.
    pub dropped_status_calls: u32,
    /// How many more status calls for n1 are delayed, and then refused.
    pub late_status_calls: usize,
    /// Nodes that died with their agents.
    pub dead: BTreeMap<NodeId, SurvivingState>,
    /// The nodes that were recreated, each with whether it kept its disk.
    pub recreated: Vec<(NodeId, bool)>,
}

impl Model {
    pub fn new(nodes: u16) -> Model {
        let states = (0..nodes).map(|node| (NodeId(node), State::Running)).collect();
        let booted = (0..nodes).map(|node| (NodeId(node), Instant::now() - Duration::from_secs(1))).collect();
        Model {
            began: Instant::now(),
            facts: Mutex::new(Facts { states, booted, leaders: vec![NodeId(1)], ..Facts::default() }),
        }
    }

    pub fn facts(&self) -> MutexGuard<'_, Facts> {
        self.facts.lock().unwrap()
    }

    pub async fn until(&self, holds: impl Fn(&Facts) -> bool) {
        bounded(async {
            while !holds(&self.facts()) {
                sleep(Duration::from_millis(1)).await;
            }
        })
        .await
    }

    async fn await_order(&self) {
        let delay = self.facts().orders_take;
        if !delay.is_zero() {
            sleep(delay).await;
        }
    }
}

impl Facts {
    pub fn is_healthy(&self) -> bool {
        self.rules.is_empty()
            && self.armed.is_empty()
            && self.disk_faults.is_empty()
            && self.states.values().all(|state| *state == State::Running)
            && self.resetting.is_empty()
            && self.starved.is_empty()
            && self.clock_rates.values().all(|percent| *percent == 0)
            && self.clocks.values().all(|clock| *clock == Clock::True)
    }

    pub fn exit(&mut self, node: NodeId, status: ExitStatus) {
        self.states.insert(node, State::Exited(status.to_string()));
        let age = self.last_io_errors.get(&node).map_or(Duration::ZERO, Instant::elapsed);
        let had_io_error = self.disk_faults_met.contains(&(node, DiskFaultKind::Error));
        let exit = Exit {
            uptime: self.booted.get(&node).map_or(Duration::ZERO, Instant::elapsed),
            io_error: had_io_error.then_some(results::IoError { age, is_its_own: true }),
            unread_damage: if self.diskless.contains(&node) { Duration::MAX } else { Duration::ZERO },
            ..Exit::new(rand::random(), status)
        };
        self.exits.entry(node).or_default().push((exit, Instant::now()));
    }

    pub fn victims_of(&self, action: &Action) -> Vec<Nodes> {
        self.actions_done.iter().filter(|(done, _)| done == action).map(|(_, nodes)| nodes.clone()).collect()
    }

    pub fn use_disks(&mut self) {
        let running: Nodes =
            self.states.keys().copied().filter(|node| self.states[node] == State::Running).collect();
        let running = &running - &self.diskless;
        for node in running.into_iter().filter(|_| !self.leaves_its_disk_alone).collect::<Vec<_>>() {
            self.disk_faults_met.extend(self.disk_faults.iter().filter(|(at, _)| *at == node));
            if self.disk_faults.contains(&(node, DiskFaultKind::Error)) {
                self.last_io_errors.insert(node, Instant::now());
            }
            if let Some(&trigger) = self.armed.iter().find(|(at, _)| *at == node) {
                self.armed.remove(&trigger);
                self.fired.insert(trigger);
                if self.power_cuts.contains(&trigger.1) {
                    self.booted.insert(node, Instant::now());
                }
                if !self.harmless_triggers.contains(&trigger.1) {
                    self.states.insert(node, State::Stopped);
                }
            } else if self.exits_on_disk_errors && self.disk_faults.contains(&(node, DiskFaultKind::Error)) {
                self.exit(node, ExitStatus::Code(1));
            }
        }
    }

    fn act(&mut self, node: NodeId, action: &Action) -> bool {
        if self.refuses_once.take_if(|refused| refused == action).is_some() {
            return false;
        }
        self.await_a_restart.retain(|other| *other != node || *action != Action::Kill);
        if let Some(status) =
            self.exiting.take_if(|_| matches!(action, Action::Kill | Action::PowerLoss { .. }))
        {
            self.exit(node, status);
            self.states.insert(node, State::Running);
        }
        if *action == Action::Kill && matches!(self.states[&node], State::Exited(_)) {
            self.states.insert(node, State::Stopped);
        }
        match action {
            Action::Terminate if self.lingers => return self.terminating.insert(node),
            Action::Kill => drop(self.terminating.remove(&node)),
            Action::PowerLoss { .. } => drop(self.booted.insert(node, Instant::now())),
            Action::Start if self.aborts == Some(node) => {
                self.exit(node, ExitStatus::Signal("SIGABRT".into()));
                return true;
            }
            _ => {}
        }
        let unchanged = (self.states[&node].clone(), self.states[&node].clone());
        let (before, after) = match action {
            Action::Flush => unreachable!("only the controller asks for it"),
            Action::StallThreads { .. } => unreachable!("these plans are for the real engine"),
            Action::Command(sandbox::NodeCommand::ProbePrelude) => return self.restoring != Some(node),
            Action::Configure(_) | Action::Command(_) => return true,
            Action::SetClockRate { percent } => {
                self.clock_rates.insert(node, *percent);
                (State::Running, State::Running)
            }
            Action::ResetConnections(resets) => {
                self.resetting.extend((resets.every < Duration::MAX).then_some(node));
                return true;
            }
            Action::StopResets => {
                self.resetting.remove(&node);
                return true;
            }
            Action::Arm { id, trigger } => {
                self.power_cuts.extend(matches!(trigger.reaction, Reaction::PowerLoss { .. }).then_some(*id));
                self.harmless_triggers.extend((trigger.reaction == Reaction::Hold).then_some(*id));
                self.armed.insert((node, *id));
                unchanged
            }
            Action::Disarm { id } => {
                self.armed.remove(&(node, *id));
                unchanged
            }
            Action::DisarmAll => {
                self.armed.retain(|(at, _)| *at != node);
                unchanged
            }
            Action::InjectDiskFault(fault) => {
                self.disk_faults_met.remove(&(node, fault.kind()));
                self.disk_faults.insert((node, fault.kind()));
                unchanged
            }
            Action::HealDiskFault(kind) => {
                self.disk_faults.remove(&(node, *kind));
                unchanged
            }
            Action::SetCpuShare { percent: 100.. } => {
                self.starved.remove(&node);
                unchanged
            }
            Action::SetCpuShare { .. } => {
                self.starved.insert(node);
                (State::Running, State::Running)
            }
            Action::Start => (State::Stopped, State::Running),
            Action::Kill | Action::Terminate => (State::Running, State::Stopped),
            Action::PowerLoss { .. } => (self.states[&node].clone(), State::Stopped),
            Action::Pause => (State::Running, State::Paused),
            Action::Resume => (State::Paused, State::Running),
            Action::Wipe | Action::FlipBits { .. } | Action::Truncate { .. } | Action::LoseWrite { .. } => {
                (State::Stopped, State::Stopped)
            }
            Action::SetClock(clock) => {
                self.clocks.insert(node, *clock);
                if *clock == Clock::True { unchanged } else { (State::Running, State::Running) }
            }
        };
        let state = self.states.get_mut(&node).unwrap();
        let possible = *state == before
            || (matches!(state, State::Exited(_) | State::Running) && *action == Action::Start);
        if possible && self.ignores.as_ref() != Some(action) {
            *state = after;
        }
        possible
    }
}

fn evidence(confirmed: bool) -> Evidence {
    Evidence::new(confirmed, if confirmed { "as it should be" } else { "not so" })
}

#[async_trait]
impl Cluster for Model {
    async fn act(&self, nodes: &Nodes, action: &Action) -> Result<Vec<Evidence>> {
        self.await_order().await;
        let mut facts = self.facts();
        facts.actions_done.push((action.clone(), nodes.clone()));
        let names_files = matches!(action, Action::FlipBits { files, .. } | Action::Truncate { files, .. } if !files.is_empty());
        let act = |node: &NodeId| match names_files && facts.lack_named_files.contains(node) {
            true => Evidence::unconfirmed("no file").with(sandbox::Circumstance::NothingToDamage),
            false => evidence(facts.act(*node, action)),
        };
        let evidence = nodes.iter().map(act).collect();
        facts.use_disks();
        Ok(evidence)
    }

    async fn probe(&self, nodes: &Nodes, condition: Condition) -> Result<Vec<Evidence>> {
        let mut facts = self.facts();
        if matches!(condition, Condition::FullDiskUnnoticed) && facts.dropped_full_disk_probes > 0 {
            facts.dropped_full_disk_probes -= 1;
            bail!("no answer");
        }
        let holds = |node: &NodeId| match condition {
            Condition::DiskFaultMet(kind) => facts.disk_faults_met.contains(&(*node, kind)),
            Condition::FullDiskUnnoticed => facts.diskless.contains(node),
            Condition::ClockRate { percent } => {
                facts.states[node] == State::Running && facts.clock_rates[node] == percent
            }
            Condition::ConnectionsReset => facts.states[node] == State::Running,
            Condition::Hold { state, .. } => {
                facts.states[node] == State::Running && !facts.silent_senders.contains(node)
                    || state == sandbox::HoldState::Released
            }
            Condition::Running | Condition::CpuStarved => facts.states[node] == State::Running,
            Condition::ThreadStalled => false,
            Condition::Dead => matches!(facts.states[node], State::Stopped | State::Exited(_)),
            Condition::Paused => facts.states[node] == State::Paused,
            Condition::Clock(clock) => facts.states[node] == State::Running && facts.clocks[node] == clock,
        };
        Ok(nodes.iter().map(|node| evidence(holds(node))).collect())
    }

    async fn status(&self, node: NodeId) -> Result<Status> {
        let delay = self.facts().status_takes;
        if node == NodeId(0) && !delay.is_zero() {
            sleep(delay).await;
        }
        if node == NodeId(0) && self.facts().late_status_calls > 0 {
            sleep(Duration::from_secs(2)).await;
            self.facts().late_status_calls -= 1;
            bail!("withdrawn");
        }
        if node == NodeId(0) && self.facts().dropped_status_calls > 0 {
            self.facts().dropped_status_calls -= 1;
            bail!("no answer");
        }
        ensure!(self.facts().unreachable != Some(node), "no route");
        ensure!(!self.facts().dead.contains_key(&node), "no such node");
        let facts = self.facts();
        let aged = |(exit, at): &(Exit, Instant)| Exit { age: at.elapsed(), ..exit.clone() };
        let mut recent_exits: Vec<Exit> = facts.exits.get(&node).into_iter().flatten().map(aged).collect();
        let unplanned_exits = recent_exits.len() as u32;
        recent_exits.drain(..recent_exits.len().saturating_sub(RECENT_EXITS));
        Ok(Status {
            state: facts.states[&node].clone(),
            unplanned_exits,
            own_restarts: facts.own_restarts,
            recent_exits,
            has_pending_exit: false,
            is_terminating: facts.terminating.contains(&node),
            stop_delay: facts.stop_delay,
            log_error: None,
            deviations: Vec::new(),
            store_cpu: Duration::ZERO,
            init_cpu: Duration::ZERO,
        })
    }

    async fn take_trace(&self, _: NodeId) -> Result<Vec<Traced>> {
        Ok(Vec::new())
    }

    async fn await_firing(&self, node: NodeId, id: u64, limit: Duration) -> Result<Option<Firing>> {
        let has_fired = |facts: &Facts| facts.fired.contains(&(node, id));
        timeout(limit, self.until(has_fired)).await.ok();
        let (kind, event) = ("fsync log-#".to_owned(), "fsync log-7".to_owned());
        Ok(has_fired(&self.facts()).then(|| Firing {
            kind,
            event,
            preceding: Vec::new(),
            during_start: false,
            evidence: evidence(true),
        }))
    }

    async fn save_disk(&self, node: NodeId, _: u64) -> Result<()> {
        self.facts().saved_disks.insert(node);
        Ok(())
    }

    async fn ping_agents(&self) {
        let takes = self.facts().ping_takes;
        tokio::time::sleep(takes).await
    }

    async fn surviving_state(&self, node: NodeId) -> Result<SurvivingState> {
        ensure!(self.facts().unreachable != Some(node), "no route");
        Ok(self.facts().dead.get(&node).copied().unwrap_or(SurvivingState::Node))
    }

    async fn recreate(&self, node: NodeId, keeps_disk: bool) -> Result<()> {
        let mut facts = self.facts();
        if facts.dead.remove(&node).is_some() {
            facts.states.insert(node, State::Stopped);
            facts.booted.insert(node, Instant::now());
            facts.recreated.push((node, keeps_disk));
        }
        Ok(())
    }

    async fn fence(&self) -> Result<()> {
        Ok(())
    }

    async fn set_network(&self, rules: &[Rule]) -> Result<()> {
        self.await_order().await;
        self.facts().rules = rules.to_vec();
        Ok(())
    }

    async fn probe_network(&self, rules: &[Rule]) -> Result<Vec<Evidence>> {
        self.until(|facts| !facts.probes_await_a_pause || !facts.victims_of(&Action::Pause).is_empty()).await;
        sleep(Duration::from_millis(5)).await;
        Ok(vec![evidence(self.facts().rules == rules)])
    }

    async fn shards(&self) -> Result<Vec<Shard>> {
        let facts = self.facts();
        if !facts.shards.is_empty() {
            return Ok(facts.shards.clone());
        }
        Ok(vec![Shard {
            nodes: facts.states.keys().copied().filter(|node| !facts.in_no_shard.contains(node)).collect(),
            leader: facts.leaders.first().copied(),
        }])
    }

    async fn run_check(&self, _name: &str, id: u64) -> Result<(u8, String)> {
        let mut facts = self.facts();
        facts.checks_run += 1;
        let code = (facts.failing_check == Some(facts.checks_run)).into();
        if let Some(status) = facts.exit_at_failing_check.take_if(|_| code != 0) {
            facts.exit(NodeId(0), status);
        }
        facts.exit_codes.push((id, code));
        Ok((code, String::new()))
    }

    async fn exit_codes_of(&self, _predecessor: &str) -> Result<Vec<(u64, u8)>> {
        Ok(self.facts().exit_codes.clone())
    }

    async fn ready(&self) -> Result<()> {
        let takes = {
            let facts = self.facts();
            ensure!(
                !facts.never_ready
                    && facts.await_a_restart.is_empty()
                    && facts.terminating.is_empty()
                    && facts
                        .states
                        .iter()
                        .all(|(node, state)| *state == State::Running || facts.removed.contains(node)),
                "no leader"
            );
            facts.ready_takes
                + facts.holds_checks_until.map_or(Duration::ZERO, |until| until - Instant::now())
        };
        if !takes.is_zero() {
            tokio::time::sleep(takes).await;
        }
        Ok(())
    }

    fn set_topology(&self, topology: Topology) {
        self.facts().topology = Some(topology);
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> Result<String> {
        let takes = self.facts().action_takes;
        if !takes.is_zero() {
            sleep(takes).await;
        }
        let mut facts = self.facts();
        facts.actions.push(format!("{action} {node}"));
        match action {
            _ if facts.ignores_actions => {}
            plan::ADD_MEMBER => drop(facts.removed.remove(&node)),
            plan::REMOVE_MEMBER => drop(facts.removed.insert(node)),
            _ => {}
        }
        ensure!(!facts.loses_answers, "timed out");
        Ok(String::new())
    }

    async fn ready_afresh(&self) -> Result<()> {
        if self.facts().adapter_backs_off { Ok(()) } else { self.ready().await }
    }

    async fn passes_unprompted(&self, action: &str, _: NodeId) -> Result<bool> {
        Ok(self.facts().actions.iter().any(|done| done.starts_with(action)))
    }

    async fn probe_action(&self, action: &str, node: NodeId, _: &str) -> Result<String> {
        let takes = self.facts().action_probe_takes;
        if !takes.is_zero() {
            tokio::time::sleep(takes).await;
        }
        let facts = self.facts();
        ensure!(
            !facts.ignores_actions && facts.removed.contains(&node) == (action == plan::REMOVE_MEMBER),
            "not so"
        );
        Ok("as it should be".into())
    }

    fn now(&self) -> Bounds {
        let now = Time(self.began.elapsed().as_nanos() as i64);
        Bounds { earliest: now, latest: now }
    }
}
