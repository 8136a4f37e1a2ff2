//! Detects which faults this machine supports, by trying them.
//!
//! Kernel versions, sysctls and security modules combine in too many ways to predict, so each answer comes
//! from injecting the fault into a small sandbox.
//!
//! One sandbox tries all the faults, since every namespace and link is made under a kernel-wide lock, and
//! many agents may be starting. Only if that fails does each fault get its own sandbox, to find which is
//! unsupported.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;
use std::{env, fmt, panic, thread};

use anyhow::{Result, ensure};
use history::NodeId;
use serde::{Deserialize, Serialize};

use crate::health::Monitor;
use crate::{
    Action, ClientId, Clock, Disk, Effect, Evidence, FuseSpec, Host, NodeSpec, Overlay, Party, Persistence,
    Program, Resets, Rule, Sandbox, SandboxSpec, Survival,
};

const NODE: NodeId = NodeId(0);
/// A node has one disk, so the FUSE disk needs a second node.
const FUSE_NODE: NodeId = NodeId(1);
const DISK_BYTES: u64 = 16 << 20;

/// The faults that this machine supports. Each `Err` says why one is unsupported, and how to fix that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities {
    /// Nodes, kills, pauses, wipes and damage.
    pub nodes: Result<(), String>,
    /// Cuts and loss.
    pub partition: Result<(), String>,
    pub delay: Result<(), String>,
    pub clock: Result<(), String>,
    pub reset: Result<(), String>,
    /// [`Disk::Ext4`].
    pub power_loss: Result<(), String>,
    /// [`Disk::Fuse`].
    pub fuse: Result<(), String>,
    pub overlay: Result<(), String>,
}

impl Capabilities {
    pub fn of(&self, ability: Ability) -> Result<(), String> {
        match ability {
            Ability::Nodes => &self.nodes,
            Ability::Partition => &self.partition,
            Ability::Delay => &self.delay,
            Ability::PowerLoss => &self.power_loss,
            Ability::Fuse => &self.fuse,
            Ability::Clock => &self.clock,
            Ability::Reset => &self.reset,
            Ability::Overlay => &self.overlay,
        }
        .clone()
    }

    pub fn are_all_there(&self) -> bool {
        Ability::ALL.into_iter().all(|ability| self.of(ability).is_ok())
    }
}

/// One of the [`Capabilities`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ability {
    Nodes,
    Partition,
    Delay,
    PowerLoss,
    Fuse,
    Clock,
    Reset,
    Overlay,
}

impl Ability {
    /// In the order in which they are tried. Those that stop the store come first.
    pub const ALL: [Ability; 8] = [
        Self::Nodes,
        Self::Partition,
        Self::Delay,
        Self::PowerLoss,
        Self::Fuse,
        Self::Clock,
        Self::Reset,
        Self::Overlay,
    ];

    fn try_at(self, sandbox: &Sandbox) -> Result<()> {
        match self {
            Self::Nodes => try_actions(sandbox, NODE, &[Action::Pause, Action::Kill]),
            Self::Partition => try_rules(sandbox, &[Effect::Loss(0.5), Effect::Cut]),
            Self::Delay => try_rules(sandbox, &[Effect::Delay(Duration::from_millis(1))]),
            Self::PowerLoss => try_actions(sandbox, NODE, &[Action::PowerLoss { seed: 0 }]),
            Self::Fuse => try_actions(sandbox, FUSE_NODE, &[Action::PowerLoss { seed: 0 }]),
            Self::Clock => try_actions(
                sandbox,
                NODE,
                &[Action::SetClock(Clock::Offset { millis: 1000 }), Action::SetClockRate { percent: 10 }],
            ),
            Self::Reset => {
                let resets = Resets { of_nodes: true, of_clients: true, every: Duration::from_secs(1) };
                try_actions(sandbox, NODE, &[Action::ResetConnections(resets)])
            }
            // Creating the sandbox has already tested the overlay.
            Self::Overlay => Ok(()),
        }
    }
}

impl fmt::Display for Ability {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Call [`gain_privilege`](crate::gain_privilege) first. It takes a fraction of a second.
pub fn capabilities(host: &Host) -> Capabilities {
    capabilities_for(host, &Ability::ALL)
}

/// As [`capabilities`], but the abilities that are not `needed` are tried only if one that is has failed.
pub fn capabilities_for(host: &Host, needed: &[Ability]) -> Capabilities {
    let needed = Vec::from_iter(Ability::ALL.into_iter().filter(|ability| needed.contains(ability)));
    let outcome =
        |ability| if needed.contains(&ability) { Ok(()) } else { Err("it was not tried".to_owned()) };
    let [nodes, partition, delay, power_loss, fuse, clock, reset, overlay] = match trial(host, &needed) {
        Ok(()) => Ability::ALL.map(outcome),
        Err(_) => try_each_alone(host),
    };
    Capabilities { nodes, partition, delay, clock, reset, power_loss, fuse, overlay }
}

/// Without traps, ext4 still loses power. But one node's `sync` then flushes every node's disk, which may leave that fault
/// unconfirmed, and a disk that is full only for a moment may go unnoticed.
pub fn check_traps() -> Result<(), String> {
    let lack = "this kernel can't trap a store's system calls, which takes Linux 5.19. So on ext4 one node's `sync` saves \
                every node's unsynced writes, and frequent ones leave a power loss unconfirmed";
    crate::inside::seccomp::can_trap().then_some(()).ok_or_else(|| lack.to_owned())
}

/// Tries what a power loss does to a socket in `TIME_WAIT`, in a network namespace of its own.
pub fn check_socket_removal() -> Result<(), String> {
    let advice = "A power loss then leaves them, so a server that binds without SO_REUSEADDR fails to start again, and the run is invalid";
    match crate::network::can_destroy_closed_sockets() {
        Ok(true) => Ok(()),
        Ok(false) => Err(format!(
            "this kernel can't destroy closed sockets: use a newer one, with CONFIG_INET_DIAG_DESTROY. {advice}"
        )),
        Err(error) => Err(format!("{error:#}")),
    }
}

fn try_each_alone(host: &Host) -> [Result<(), String>; 8] {
    let monitor = Monitor::start(&[env::temp_dir()]).ok();
    let outcomes = thread::scope(|scope| {
        let running = Ability::ALL.map(|ability| scope.spawn(move || trial(host, &[ability])));
        running.map(|trial| trial.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
    });
    // On an unhealthy machine a trial's error may wrongly suggest a lack of privilege or of a kernel feature.
    let problem = monitor.and_then(|monitor| Some(monitor.check().into_iter().next()?.problem));
    let cause = problem.map(|problem| format!("the machine {problem}: ")).unwrap_or_default();
    let explain = |error: anyhow::Error| {
        let text = format!("{error:#}");
        // The trial's nodes are not the user's, so their names would mislead.
        let unnamed = [NODE, FUSE_NODE].iter().find_map(|node| text.strip_prefix(&format!("{node}: ")));
        format!("{cause}{}", unnamed.unwrap_or(&text))
    };
    outcomes.map(|outcome| outcome.map_err(explain))
}

/// Makes the smallest sandbox that these abilities need, and tries each in it.
fn trial(host: &Host, abilities: &[Ability]) -> Result<()> {
    let needs = |ability| abilities.contains(&ability);
    let scratch = tempfile::tempdir()?;
    let (run, folder, host) = ("survey".to_owned(), scratch.path().to_owned(), host.clone());
    let overlay = needs(Ability::Overlay).then(spare_overlay).transpose()?;
    let sandbox = Sandbox::create(SandboxSpec {
        run,
        nodes: 1 + u16::from(needs(Ability::Fuse)),
        logs: folder.clone(),
        folder,
        host,
        overlay,
    })?;

    let command = ["sh", "-c", "while date; do sleep 0.01; done"].map(String::from).to_vec();
    let node = NodeSpec {
        id: NODE,
        program: Program { command, ..Program::default() },
        rendered: BTreeMap::new(),
        disk: if needs(Ability::PowerLoss) { Disk::Ext4 { bytes: DISK_BYTES } } else { Disk::Directory },
        persistent: None,
        settable_clock: needs(Ability::Clock),
        variable_clock_rate: needs(Ability::Clock),
        port: None,
        limits: Default::default(),
    };
    sandbox.add_node(node.clone())?;
    if needs(Ability::Fuse) {
        let spec = FuseSpec {
            bytes: DISK_BYTES,
            persistence: Persistence::Journal,
            survival: Survival::Fragment,
            sync_latency: Default::default(),
            eviction: crate::Eviction::All,
        };
        sandbox.add_node(NodeSpec { id: FUSE_NODE, disk: Disk::Fuse(spec), ..node })?;
    }
    if needs(Ability::Partition) || needs(Ability::Delay) {
        sandbox.add_client(ClientId(0))?;
    }
    abilities.iter().try_for_each(|ability| ability.try_at(&sandbox))
}

fn spare_overlay() -> Result<Overlay> {
    // Find a free port with TCP, since a fork of this process could keep a UDP socket open.
    let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port();
    Ok(Overlay { id: rand::random(), port })
}

fn try_actions(sandbox: &Sandbox, node: NodeId, actions: &[Action]) -> Result<()> {
    for action in [Action::Start].iter().chain(actions) {
        sandbox.act(&[node], action)?.into_iter().try_for_each(require)?;
    }
    Ok(())
}

fn try_rules(sandbox: &Sandbox, effects: &[Effect]) -> Result<()> {
    let rules: Vec<Rule> = effects
        .iter()
        .map(|&effect| Rule { from: vec![Party::Clients], to: vec![Party::Node(NODE)], effect })
        .collect();
    sandbox.set_network(&rules)?;
    require(sandbox.probe_network(&rules)?)
}

fn require(evidence: Evidence) -> Result<()> {
    ensure!(evidence.confirmed, "a trial had no effect: {}", evidence.detail);
    Ok(())
}
