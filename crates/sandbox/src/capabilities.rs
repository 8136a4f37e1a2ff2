//! What this machine can do, found out by doing it.
//!
//! Kernel versions, sysctls and security modules combine in too many ways to predict, so each answer
//! comes from a one-node site that really suffers the fault.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;
use std::{panic, slice, thread};

use anyhow::{Result, ensure};
use history::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    Action, ClientId, Clock, Disk, Effect, Evidence, Host, NodeSpec, Overlay, Party, Program, Rule, Site,
    SiteSpec,
};

const NODE: NodeId = NodeId(0);

/// Each `Err` says why not, and the mend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities {
    /// Nodes, kills, pauses, wipes and damage.
    pub nodes: Result<(), String>,
    /// Cuts and loss.
    pub partition: Result<(), String>,
    pub delay: Result<(), String>,
    pub clock: Result<(), String>,
    /// [`Disk::Ext4`].
    pub power_loss: Result<(), String>,
    pub overlay: Result<(), String>,
}

impl Capabilities {
    pub fn are_all_there(&self) -> bool {
        let Capabilities { nodes, partition, delay, clock, power_loss, overlay } = self;
        [nodes, partition, delay, clock, power_loss, overlay].iter().all(|ability| ability.is_ok())
    }
}

/// Call [`gain_privilege`](crate::gain_privilege) first. It takes a fraction of a second.
pub fn capabilities(host: &Host) -> Capabilities {
    let ext4 = Disk::Ext4 { bytes: 16 << 20 };
    let jump = Action::SetClock(Clock::Offset { millis: 1000 });
    let on_new_site = |trial: &dyn Fn(&Site) -> Result<()>| try_site(host, None, trial);
    let trials: [&(dyn Fn() -> Result<()> + Sync); 6] = [
        &|| on_new_site(&|site| try_actions(site, Disk::Directory, &[Action::Pause, Action::Kill])),
        &|| on_new_site(&|site| try_rules(site, &[Effect::Loss(0.5), Effect::Cut])),
        &|| on_new_site(&|site| try_rules(site, &[Effect::Delay(Duration::from_millis(1))])),
        &|| on_new_site(&|site| try_actions(site, Disk::Directory, slice::from_ref(&jump))),
        &|| on_new_site(&|site| try_actions(site, ext4, &[Action::PowerLoss])),
        &|| try_tunnel(host),
    ];
    let [nodes, partition, delay, clock, power_loss, overlay] = thread::scope(|scope| {
        let running = trials.map(|trial| scope.spawn(trial));
        running.map(|trial| trial.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
    })
    .map(|outcome| outcome.map_err(|error| format!("{error:#}")));
    Capabilities { nodes, partition, delay, clock, power_loss, overlay }
}

fn try_tunnel(host: &Host) -> Result<()> {
    // Learned from TCP, since one of this process's forks could still be holding a UDP socket open.
    let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port();
    try_site(host, Some(Overlay { id: rand::random(), port }), &|_| Ok(()))
}

fn try_site(host: &Host, overlay: Option<Overlay>, trial: &dyn Fn(&Site) -> Result<()>) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let (run, folder, host) = ("survey".to_owned(), scratch.path().to_owned(), host.clone());
    trial(&Site::create(SiteSpec { run, nodes: 1, logs: folder.clone(), folder, host, overlay })?)
}

fn try_actions(site: &Site, disk: Disk, actions: &[Action]) -> Result<()> {
    add_node(site, disk, actions.iter().any(|action| matches!(action, Action::SetClock(_))))?;
    for action in [Action::Start].iter().chain(actions) {
        site.act(&[NODE], action)?.into_iter().try_for_each(require)?;
    }
    Ok(())
}

fn try_rules(site: &Site, effects: &[Effect]) -> Result<()> {
    add_node(site, Disk::Directory, false)?;
    site.add_client(ClientId(0))?;
    let rules: Vec<Rule> = effects
        .iter()
        .map(|&effect| Rule { from: vec![Party::Clients], to: vec![Party::Node(NODE)], effect })
        .collect();
    site.set_network(&rules)?;
    require(site.probe_network(&rules)?)
}

fn add_node(site: &Site, disk: Disk, settable_clock: bool) -> Result<()> {
    let command = ["sh", "-c", "while date; do sleep 0.01; done"].map(String::from).to_vec();
    let program = Program { command, ..Program::default() };
    site.add_node(NodeSpec {
        id: NODE,
        program,
        rendered: BTreeMap::new(),
        disk,
        lasting: None,
        settable_clock,
    })
}

fn require(evidence: Evidence) -> Result<()> {
    ensure!(evidence.confirmed, "a trial had no effect: {}", evidence.detail);
    Ok(())
}
