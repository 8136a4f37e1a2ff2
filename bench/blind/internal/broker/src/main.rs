//! A replicated queue broker, built as many real ones are: from blocking threads, locks and condition variables.
//!
//! Three nodes keep one Raft log. This source has no bug and no switch: each bug is a patch in `../bugs`.
//! It does not tolerate damage to synced data, and its members are fixed.
//!
//! Locks are taken in this order: `saved`, `raft`, `broker`, `leases`. The others are leaves.

mod applier;
mod broker;
mod checkpoint;
mod disk;
mod election;
mod gateway;
mod housekeeping;
mod leader;
mod lock;
mod log;
mod message;
mod network;
mod node;
mod raft;
mod replication;
mod server;
#[cfg(test)]
mod tests;
mod wal;

use std::error::Error;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use node::{NODES, Node, Settings};

const USAGE: &str = "usage: blindbroker NODE_NUMBER IP:PORT,IP:PORT,IP:PORT DATA_FOLDER";

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [number, peers, data] = arguments.as_slice() else { return Err(USAGE.into()) };
    let peers: Vec<SocketAddr> = peers.split(',').map(str::parse).collect::<Result<_, _>>()?;
    let number: usize = number.parse()?;
    if peers.len() != NODES || !(1..=NODES).contains(&number) {
        return Err(USAGE.into());
    }
    let (id, address) = (number - 1, peers[number - 1]);
    let disk = Arc::new(disk::Folder::open(data.into()));
    let node = Node::start(id, Settings::default(), disk, Box::new(network::Tcp::new(peers)));
    Ok(server::serve(&node, &TcpListener::bind(address)?)?)
}
