//! Everything that a run does to one machine. Every call blocks.
#![allow(unused, unsafe_code)]

mod address;
mod fault;
mod spec;

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Result, bail};
use history::NodeId;
use serde::{Deserialize, Serialize};

pub use address::{ClientId, MAX_NODES, client_address, node_address};
pub use fault::{Action, Clock, Condition, Effect, Evidence, Party, Rule, State, Status};
pub use spec::{CONFIG, DATA, Disk, FILES, Host, NodeSpec, Overlay, Peer, Program, SiteSpec};

/// One run's presence on one machine. Dropping it, or the death of this process, removes all of it.
pub struct Site {}

impl Site {
    pub fn create(spec: SiteSpec) -> Result<Site> {
        bail!("not built yet")
    }
    /// Replaces the list of the run's other sites.
    pub fn connect(&self, peers: &[Peer]) -> Result<()> {
        bail!("not built yet")
    }
    /// Makes a node, with its store not yet started.
    pub fn add_node(&self, spec: NodeSpec) -> Result<()> {
        bail!("not built yet")
    }
    /// Makes a client's namespace, and returns the path to give to [`enter_network`].
    pub fn add_client(&self, id: ClientId) -> Result<PathBuf> {
        bail!("not built yet")
    }
    pub fn remove_client(&self, id: ClientId) -> Result<()> {
        bail!("not built yet")
    }
    /// The nodes at this site.
    pub fn nodes(&self) -> Vec<NodeId> {
        Vec::new()
    }
    pub fn status(&self, node: NodeId) -> Result<Status> {
        bail!("not built yet")
    }
    /// Acts on all the nodes at once, and returns each one's evidence in the same order.
    pub fn act(&self, nodes: &[NodeId], action: &Action) -> Result<Vec<Evidence>> {
        bail!("not built yet")
    }
    pub fn probe(&self, nodes: &[NodeId], condition: Condition) -> Result<Vec<Evidence>> {
        bail!("not built yet")
    }
    /// Replaces all the rules in force, atomically. Give every site the same; none at all heals.
    pub fn set_network(&self, rules: &[Rule]) -> Result<()> {
        bail!("not built yet")
    }
    /// Checks this site's share of all ordered pairs against the rules, once every site has them.
    pub fn probe_network(&self, rules: &[Rule]) -> Result<Evidence> {
        bail!("not built yet")
    }
}

/// Without root, enters a user namespace; with it, does nothing. Call it before any thread starts.
pub fn gain_privilege() -> Result<()> {
    Ok(())
}
/// Moves the calling thread, and the threads that it starts from now on, into a client's namespace.
pub fn enter_network(path: &Path) -> Result<()> {
    bail!("not built yet")
}
/// A command that runs the program confined, in the network namespace of the thread that spawns it.
pub fn confine(host: &Host, program: &Program) -> Result<Command> {
    bail!("not built yet")
}

/// What this machine can do. Each `Err` says why not, and the mend.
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

/// Finds out by trying each thing, after [`gain_privilege`].
pub fn capabilities(host: &Host) -> Capabilities {
    Capabilities {
        nodes: Ok(()),
        partition: Ok(()),
        delay: Ok(()),
        clock: Ok(()),
        power_loss: Ok(()),
        overlay: Ok(()),
    }
}

#[derive(clap::Args)]
pub struct NodeArguments {}
/// The body of `faultline node`. Call it before any thread starts.
pub fn node_main(arguments: NodeArguments) -> ExitCode {
    ExitCode::FAILURE
}
