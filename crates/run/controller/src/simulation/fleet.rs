//! Simulated machines and their agents, which answer the real [`agent::Agent`] client.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use agent::{Launch, NewNode, SEGMENT, SurvivingState};
use anyhow::{Context, Result, bail, ensure};
use coordination::{Coordinator, Machine, Revision, Role, RoleKind, RoleName, RunId, Turn};
use futures::FutureExt;
use history::NodeId;
use parking_lot::{Mutex, MutexGuard};
use plan::Plan;
use rand::Rng;
use results::event_log::MemoryLog;
use results::events::Firing;
use rpc::{Address, Authority, Credentials, Identity};
use sandbox::health::{CpuReport, StarvedSample};
use sandbox::{Action, Condition, Party, Rule};
use serde::Deserialize;
use serde_json::{Value, from_value, json, to_value};
use tempfile::TempDir;
use tokio::sync::{RwLock, mpsc};
use tokio::time::sleep;

use super::network::{Link, Network, Process, at_once, broken, read};
use super::nodes::{Effect, Node, evidence};
use super::oracle::Oracle;

/// Machine `i` hosts node `i`, and the machines after those host the tester's roles.
pub const NODES: usize = 3;
pub const MACHINES: usize = NODES + 4;

pub static CREDENTIALS: LazyLock<Credentials> =
    LazyLock::new(|| Authority::generate().unwrap().issue(&Identity::Team("team".parse().unwrap())).unwrap());

pub struct Fleet {
    pub network: Arc<Network>,
    pub oracle: Arc<Oracle>,
    pub plan: Plan,
    pub run: RunId,
    /// The run's part of the coordination store, with no delay in front of it.
    pub store: Coordinator,
    /// The events that the roles have committed in this segment.
    pub log: Mutex<MemoryLog>,
    folder: TempDir,
    hosts: Mutex<Vec<Host>>,
    launches: mpsc::UnboundedSender<(usize, Launch)>,
}

pub struct Host {
    pub incarnation: u32,
    pub build: String,
    /// How many spares have taken this place in the fleet, each with a name of its own.
    spares: usize,
    /// The revision of the [`SEGMENT`] that the agent was last set up for.
    segment: Option<Revision>,
    is_admitted: bool,
    pub node: Option<Node>,
    rules: Vec<Rule>,
    /// Roles that have been started or stopped here. Neither kind can be started again.
    known_roles: BTreeSet<RoleName>,
    fences: BTreeMap<RoleKind, Arc<RwLock<Revision>>>,
    pub defect: Option<Defect>,
    /// The agent's next write ends every lease, as after etcd was restored from a backup.
    pub has_lost_commit: bool,
    /// The share of its CPU time that the machine gets, if it is starved.
    pub cpu_percent: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// The agent acknowledges each injection and does nothing. Its probes still tell the truth.
    IgnoresInjections,
    /// The agent fails each heal with an error.
    RefusesHeals,
    /// The agent takes a second to list its processes.
    IsBusy,
}

/// The envelope of every request to an agent.
#[derive(Deserialize)]
struct ForRun {
    incarnation: u32,
    command: Option<Command>,
    request: Value,
}

#[derive(Deserialize)]
struct Command {
    kind: RoleKind,
    epoch: Revision,
}

impl Host {
    fn new(incarnation: u32, node: Option<Node>) -> Host {
        let (known_roles, rules) = Default::default();
        let fences = [RoleKind::Controller, RoleKind::Nemesis]
            .map(|kind| (kind, Arc::new(RwLock::new(Revision::ABSENT))))
            .into();
        Host {
            incarnation,
            build: String::new(),
            spares: 0,
            segment: None,
            is_admitted: incarnation == 0,
            node,
            rules,
            known_roles,
            fences,
            defect: None,
            has_lost_commit: false,
            cpu_percent: None,
        }
    }

    fn node(&mut self) -> Result<&mut Node> {
        self.node.as_mut().filter(|node| node.exists()).context("no such node")
    }
}

impl Fleet {
    /// Also returns each role that an agent has been asked to start, with its machine.
    pub fn new(network: Arc<Network>, plan: Plan) -> (Arc<Fleet>, mpsc::UnboundedReceiver<(usize, Launch)>) {
        let run: RunId = "run".parse().unwrap();
        let store = network.store.of_run(&CREDENTIALS.team().unwrap(), &run);
        let host = |index| Host::new(0, (index < NODES).then(|| Node::new(SurvivingState::Node)));
        let (launches, launched) = mpsc::unbounded_channel();
        let fleet = Arc::new(Fleet {
            oracle: Arc::new(Oracle::new(network.clone(), store.clone())),
            hosts: Mutex::new((0..MACHINES).map(host).collect()),
            log: Mutex::default(),
            folder: TempDir::new().unwrap(),
            network,
            plan,
            run,
            store,
            launches,
        });
        for index in 0..MACHINES {
            fleet.join(index);
            let (agent, service) = (fleet.clone(), fleet.machine(index).agent.service);
            let answer = move |caller, name, json| agent.clone().answer(index, caller, name, json).boxed();
            fleet.network.state().services.insert(service, (index, Arc::new(answer)));
        }
        (fleet, launched)
    }

    pub fn hosts(&self) -> MutexGuard<'_, Vec<Host>> {
        self.hosts.try_lock().expect("there is one thread, so the caller already has the lock")
    }

    pub fn machine(&self, index: usize) -> Machine {
        let host = &self.hosts()[index];
        Machine {
            name: format!("m{}", index + MACHINES * host.spares).parse().unwrap(),
            agent: address(&format!("m{index}")),
            incarnation: host.incarnation,
            build: host.build.clone(),
            cores: 1,
            memory_bytes: 0,
        }
    }

    pub fn index_of(&self, machine: &coordination::MachineName) -> usize {
        machine.as_str()[1..].parse::<usize>().unwrap() % MACHINES
    }

    pub fn run_folder(&self, machine: usize) -> PathBuf {
        self.folder.path().join(format!("m{machine}"))
    }

    pub fn holds_lease(&self, role: agent::RoleId) -> bool {
        read(&self.store, &Role::key(role.kind, &role.name())).is_some()
    }

    pub fn join(&self, index: usize) {
        let machine = self.machine(index);
        self.network.change(|state| state.links[index] = Link::Up);
        at_once(self.network.store.put(&Machine::ALL.key(&machine.name), &machine));
    }

    /// Ends everything on the machine. `surviving` is what is left of its node.
    pub fn power_off(&self, index: usize, surviving: SurvivingState) {
        self.network.change(|state| {
            state.links[index] = Link::Down;
            for process in state.processes.values_mut().filter(|process| process.machine == index) {
                process.ended.get_or_insert("its machine was lost".into());
            }
        });
        self.change_host(index, |host| {
            *host = Host {
                spares: host.spares,
                ..Host::new(host.incarnation + 1, host.node.as_ref().map(|_| Node::new(surviving)))
            };
        });
        self.oracle.note_power_off(index);
    }

    pub fn launch(&self, machine: usize, launch: Launch) {
        let name = launch.role.name();
        if self.hosts()[machine].known_roles.insert(name.clone()) {
            self.network.log(format!("{name} is launched on m{machine}"));
            let process =
                Process { role: launch.role, machine, is_frozen: false, is_hung: false, ended: None };
            self.network.state().processes.insert(name, process);
            self.launches.send((machine, launch)).ok();
        }
    }

    /// Ends a role's process. Its agent then revokes its lease, as soon as it can reach the store.
    pub fn end_process(self: &Arc<Self>, name: &RoleName, how: &str) {
        let ended = self.network.change(|state| {
            let process = state.processes.get_mut(name).filter(|process| process.ended.is_none())?;
            process.ended = Some(how.to_owned());
            Some((process.role, process.machine))
        });
        let Some((role, machine)) = ended else { return };
        self.network.log(format!("{name} has ended: {how}"));
        let fleet = self.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(5)).await;
            fleet.network.until(|state| state.links[machine] == Link::Up && !state.is_store_down).await;
            at_once(Role::evict(&fleet.store, role.kind, &role.name()));
        });
    }

    /// Tells the oracle of any change to the faults on the machine's node.
    pub fn change_host<T>(&self, index: usize, change: impl FnOnce(&mut Host) -> T) -> T {
        let host = &mut self.hosts()[index];
        let result = change(host);
        if let Some(node) = &host.node {
            self.oracle.note_effects(index, node.effects(&host.rules));
        }
        result
    }

    /// The nodes that would answer a client now. None does unless they are a majority.
    pub fn serving_nodes(&self) -> Vec<NodeId> {
        let links = self.network.state().links.clone();
        let serves = |(index, host): &(usize, &Host)| {
            let party = Party::Node(NodeId(*index as u16));
            let is_cut =
                host.rules.iter().any(|rule| rule.effect == sandbox::Effect::Cut && rule.to.contains(&party));
            host.node.as_ref().is_some_and(Node::is_running) && links[*index] == Link::Up && !is_cut
        };
        let nodes: Vec<_> =
            self.hosts().iter().enumerate().filter(serves).map(|(index, _)| NodeId(index as u16)).collect();
        if nodes.len() > NODES / 2 { nodes } else { Vec::new() }
    }

    async fn answer(
        self: Arc<Self>,
        index: usize,
        caller: RoleName,
        name: String,
        json: String,
    ) -> Result<String, rpc::Error> {
        let ForRun { incarnation, command, request } = serde_json::from_str(&json).unwrap();
        if index < NODES && is_injection(&name, &request) {
            self.network.delay_injection(index).await;
        }
        let answer = async {
            let fence = {
                let host = &mut self.hosts()[index];
                ensure!(incarnation == host.incarnation, "its agent has restarted");
                ensure!(
                    host.is_admitted || matches!(name.as_str(), "Admit" | "TakeTurn" | "TakeSpare"),
                    "the run is not on this machine"
                );
                command.map(|command| (host.fences[&command.kind].clone(), command.epoch))
            };
            let _in_command = match fence {
                Some((fence, epoch)) => Some(pass_fence(fence, epoch).await?),
                None => None,
            };
            if matches!(name.as_str(), "Act" | "SetNetwork" | "ProbeNetwork" | "Start" | "AwaitFiring") {
                let millis = self.network.state().rng.random_range(1..30);
                sleep(Duration::from_millis(millis)).await;
            }
            if name == "Processes" && self.hosts()[index].defect == Some(Defect::IsBusy) {
                sleep(Duration::from_secs(1)).await;
            }
            let is_alive = self.hosts()[index].incarnation == incarnation;
            is_alive.then(|| self.carry_out(index, &caller, &name, request)).transpose()
        };
        match answer.await {
            Ok(reply) => reply.map(|reply| reply.to_string()).ok_or_else(broken),
            Err(error) => Err(rpc::Error::Refused(format!("{error:#}"))),
        }
    }

    fn carry_out(
        self: &Arc<Self>,
        index: usize,
        caller: &RoleName,
        name: &str,
        request: Value,
    ) -> Result<Value> {
        let now = self.network.now();
        if matches!(name, "Act" | "SetNetwork" | "Start" | "Stop") {
            self.oracle.check_order(index, caller);
        }
        Ok(match name {
            "Admit" => {
                self.admit(index)?;
                Value::Null
            }
            "TakeTurn" => to_value(self.turn())?,
            "TakeSpare" => {
                let keep: BTreeSet<coordination::MachineName> = from_value(request)?;
                (0..MACHINES)
                    .filter(|lost| !keep.contains(&self.machine(*lost).name))
                    .take(1)
                    .for_each(|lost| self.swap_in_a_spare(lost));
                to_value(self.turn())?
            }
            "SavedExits" => {
                to_value(self.hosts()[index].node.as_ref().context("no such node")?.status(now).recent_exits)?
            }
            "ListFiles" => {
                let folder: agent::RelativePath = from_value(request)?;
                let is_modelled = !["logs", agent::WORK, record::Record::FOLDER].contains(&folder.as_str());
                let files = super::copies::list(&self.run_folder(index), folder);
                to_value(if is_modelled { files } else { Vec::new() })?
            }
            "Connect" | "Install" | "DateLogs" | "SaveDisk" | "KeepEvidence" => Value::Null,
            "MeasureCpu" => to_value(self.hosts()[index].cpu_percent.map(|share_percent| {
                let (began_ago, ended_ago, latest_wakeup) =
                    (Duration::from_millis(1100), Duration::ZERO, Duration::ZERO);
                let starved = vec![StarvedSample {
                    began_ago,
                    ended_ago,
                    share_percent,
                    latest_wakeup,
                    store_delay: Duration::ZERO,
                }];
                CpuReport { starved, count: 0, measured_ago: ended_ago, node_delays: Vec::new() }
            }))?,
            "Renew" => {
                if self.hosts()[index].has_lost_commit {
                    for role in at_once(self.store.values(&Role::ALL)) {
                        at_once(Role::evict(&self.store, role.kind, &role.name));
                    }
                }
                Value::Null
            }
            "CheckHealth" | "Cost" => json!([]),
            "TakeTrace" => json!([{ "kind": "fsync log-#", "age": Duration::ZERO, "count": 1 }]),
            "Start" => {
                self.launch(index, from_value::<(Launch, Value)>(request)?.0);
                Value::Null
            }
            "Stop" => {
                let role: RoleName = from_value(request)?;
                if !self.hosts()[index].known_roles.insert(role.clone()) {
                    self.end_process(&role, "its agent was told to stop it");
                }
                Value::Null
            }
            "Processes" => {
                let state = self.network.state();
                let here = state.processes.iter().filter(|(_, process)| process.machine == index);
                let describe = |(name, process): (&RoleName, &Process)| agent::Process {
                    kind: process.role.kind,
                    name: name.clone(),
                    pid: 0,
                    ended: process.ended.clone(),
                    has_crashed: false,
                    exit_codes: Vec::new(),
                };
                to_value(Vec::from_iter(here.map(describe)))?
            }
            "Statuses" => {
                let status =
                    self.hosts()[index].node().ok().map(|node| (NodeId(index as u16), node.status(now)));
                to_value(Vec::from_iter(status))?
            }
            "StatusOf" => to_value(self.hosts()[index].node()?.status(now))?,
            "SurvivingStateOf" => {
                to_value(self.hosts()[index].node.as_ref().context("no such node")?.surviving)?
            }
            "NewNode" => {
                let NewNode { keeps_disk, .. } = from_value(request)?;
                self.network
                    .log(format!("{caller} recreates the node of m{index} (keeps its disk: {keeps_disk})"));
                self.change_host(index, |host| {
                    host.node
                        .iter_mut()
                        .filter(|node| !node.exists())
                        .for_each(|node| node.renew(SurvivingState::Node))
                });
                Value::Null
            }
            "MeasureDisk" => to_value(agent::DiskUse { room: 1 << 40, ..Default::default() })?,
            "AwaitFiring" => {
                let (_, trigger, _): (NodeId, u64, Duration) = from_value(request)?;
                let (kind, event) = ("fsync log-#".to_owned(), "fsync log-7".to_owned());
                let firing = Firing {
                    kind,
                    event,
                    preceding: Vec::new(),
                    during_start: false,
                    evidence: evidence(true),
                };
                to_value(self.hosts()[index].node()?.has_fired(trigger).then_some(firing))?
            }
            "Act" => {
                let (_, action): (Vec<NodeId>, Action) = from_value(request)?;
                let label = format!("{action:?}");
                let label = label.split([' ', '(']).next().unwrap_or_default();
                let evidence = match self.admit_change(index, caller, label, Effect::injected_by(&action))? {
                    true => self.change_host(index, |host| host.node().map(|node| node.act(&action)))?,
                    false => self.hosts()[index].node()?.ignore(&action),
                };
                let is_probe = matches!(action, Action::SetClock(_) | Action::SetClockRate { .. });
                self.oracle.note_probe(
                    index,
                    Effect::injected_by(&action).filter(|_| is_probe && evidence.confirmed),
                );
                json!([evidence])
            }
            "SetNetwork" => {
                let rules: Vec<Rule> = from_value(request)?;
                let injected = (!rules.is_empty()).then_some(Effect::NetworkRules);
                if self.admit_change(index, caller, &format!("{} network rules", rules.len()), injected)? {
                    self.change_host(index, |host| host.rules = rules);
                }
                Value::Null
            }
            "Probe" => {
                let (_, condition): (Vec<NodeId>, Condition) = from_value(request)?;
                let seen = self.hosts()[index].node()?.probe(condition);
                self.oracle.note_probe(index, Effect::probed_by(condition).filter(|_| seen.confirmed));
                json!([seen])
            }
            "ProbeNetwork" => {
                let (rules, _lost): (Vec<Rule>, Value) = from_value(request)?;
                let matches = self.hosts()[index].rules == rules;
                self.oracle.note_probe(index, (matches && !rules.is_empty()).then_some(Effect::NetworkRules));
                to_value(evidence(matches))?
            }
            unknown => panic!("the simulated agent does not know the request {unknown}"),
        })
    }

    /// As the real agent, this begins a new segment if the run has.
    fn admit(self: &Arc<Self>, index: usize) -> Result<()> {
        let was_admitted = std::mem::replace(&mut self.hosts()[index].is_admitted, true);
        let Some(segment) = at_once(self.store.get(&SEGMENT)) else { return Ok(()) };
        let is_new = self.hosts()[index].segment.replace(segment.revision) != Some(segment.revision);
        if is_new && was_admitted {
            let is_over = |one: &&Process| one.machine == index && !one.role.kind.outlives_a_segment();
            let roles = Vec::from_iter(
                self.network.state().processes.values().filter(is_over).map(|one| one.role.name()),
            );
            roles.iter().for_each(|role| self.end_process(role, "its segment has ended"));
            self.change_host(index, |host| {
                host.rules.clear();
                host.node.iter_mut().for_each(|node| *node = Node::new(SurvivingState::Nothing));
                host.fences.insert(RoleKind::Nemesis, Arc::new(RwLock::new(segment.revision)));
            });
        }
        agent::set_earlier_files_aside(&self.run_folder(index), segment.value)
    }

    fn turn(&self) -> Turn {
        let alive = |index| read(&self.network.store, &Machine::ALL.key(self.machine(index).name));
        Turn::Granted((0..MACHINES).filter_map(alive).collect())
    }

    fn swap_in_a_spare(&self, index: usize) {
        self.power_off(index, SurvivingState::Nothing);
        fs::remove_dir_all(self.run_folder(index)).ok();
        self.hosts()[index].spares += 1;
        self.network.log(format!("{} takes the place of m{index}", self.machine(index).name));
        self.join(index);
    }

    /// Whether the agent really carries out a change, which either injects an effect or heals.
    fn admit_change(
        &self,
        index: usize,
        caller: &RoleName,
        what: &str,
        injected: Option<Effect>,
    ) -> Result<bool> {
        let defect = self.hosts()[index].defect;
        self.network.log(format!(
            "{caller} on m{index}: {what}{}",
            defect.map_or(String::new(), |it| format!(" ({it:?})"))
        ));
        match (injected, defect) {
            (None, Some(Defect::RefusesHeals)) => bail!("the agent can't do that now"),
            (Some(_), Some(Defect::IgnoresInjections)) => return Ok(false),
            // A controller resets the connections that a lost driver may have left open, which is no fault.
            (Some(Effect::Resets), _) if caller.as_str().starts_with("controller") => {}
            (Some(effect), _) if index < NODES => self.oracle.check_injection(index, effect),
            _ => {}
        }
        Ok(true)
    }
}

fn is_injection(name: &str, request: &Value) -> bool {
    match name {
        "Act" => <(Vec<NodeId>, Action)>::deserialize(request)
            .is_ok_and(|(_, action)| Effect::injected_by(&action).is_some()),
        "SetNetwork" => *request != json!([]),
        _ => false,
    }
}

/// As in the real agent: a later epoch waits for the requests of earlier ones, which are refused from then on.
async fn pass_fence(fence: Arc<RwLock<Revision>>, epoch: Revision) -> Result<impl Send> {
    if *fence.read().await < epoch {
        let mut latest = fence.write().await;
        *latest = epoch.max(*latest);
    }
    let latest = fence.read_owned().await;
    ensure!(*latest == epoch, "the caller has been fenced");
    Ok(latest)
}

pub fn address(service: &str) -> Address {
    Address { socket: ([127, 0, 0, 1], 1).into(), owner: Identity::Agent, service: service.to_owned() }
}
