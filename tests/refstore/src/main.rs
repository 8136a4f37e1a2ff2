//! A replicated key-value and queue store whose bugs can be switched on, to test the tester.
//!
//! It is a real store, because a mock would only fail in the ways that its author thought of. One
//! thread does a node's networking, and each replica of a Raft group has a thread of its own, which
//! blocks on its disk. They share nothing but messages, any of which may be lost:
//!
//! ```text
//! client ─► server ─► router ─► mail ─► (link ─►) replica ─► disk, state
//! ```
//!
//! Membership is fixed, and there is no authentication: it lives on a test's private network.

mod bug;
mod collection_command;
mod command;
mod disk;
mod files;
mod layout;
mod link;
mod mail;
mod parse;
mod replica;
mod resp;
mod router;
mod server;
mod session;
mod state;
mod watch;

use std::io::IsTerminal;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::layout::{Layout, NodeId};
use crate::mail::Mail;

/// Requests are allocated on one thread and freed on another, which is slow with the C library's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated key-value and queue store with seeded bugs. It speaks RESP.
#[derive(Parser)]
#[command(name = "faultline-refstore", version)]
struct Options {
    /// This node's position in --peers, from 1
    #[arg(long, default_value = "1")]
    node: NodeId,
    /// Every node's IP or IP:PORT, this one included, in the same order on all nodes
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    peers: Vec<String>,
    /// The port of peers that name none
    #[arg(long, default_value_t = 6379)]
    port: u16,
    /// Where this node keeps its files
    #[arg(long, default_value = "refstore-data")]
    data: PathBuf,
    /// Raft groups that share the keys [default: one a node]
    #[arg(long)]
    groups: Option<u16>,
    /// Members of each group [default: 5, or all nodes if fewer]
    #[arg(long)]
    replicas: Option<u16>,
    /// How long a node tries to get a request served
    #[arg(long, default_value = "750ms", value_parser = humantime::parse_duration)]
    request_timeout: Duration,
    /// How long a reserved message stays hidden
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    redelivery_timeout: Duration,
    /// The least time between a leader's batches, which trades latency for CPU
    // Above 0, batches are larger: 3 ms took a run from 145,000 to 167,000 op/s. Off because the seeded bugs were tuned
    // without it. Turn it on if the store limits a benchmark's rate. See journal/high-volume.md.
    #[arg(long, default_value = "0ms", value_parser = humantime::parse_duration)]
    linger: Duration,
    /// A seeded bug: none, NAME, or NAME:WHEN with any of always, 1/N, once, cold and after=30s
    // Each seeded bug tests that Faultline catches it: of the 33 that were measured on 20 seeds, 28 were caught on at
    // least 19 (docs/results/benchmarks.md). All are off because the correct store is every experiment's control. Turn
    // one on to test the tester, as `faultline selftest` does. See journal/refstore.md.
    #[arg(long, default_value = "none")]
    bug: bug::Choice,
    /// Print the seeded bugs, one JSON object a line
    #[arg(long)]
    list_bugs: bool,
}

impl Options {
    fn layout(&self) -> anyhow::Result<Layout> {
        let address = |peer: &String| {
            peer.parse()
                .or_else(|_| peer.parse().map(|ip: IpAddr| SocketAddr::new(ip, self.port)))
                .with_context(|| format!("--peers has {peer:?}; write IP or IP:PORT"))
        };
        let addresses = self.peers.iter().map(address).collect::<anyhow::Result<_>>()?;
        Layout::new(self.node, addresses, self.groups, self.replicas)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    if options.list_bugs {
        return bug::list(std::io::stdout());
    }
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(std::io::stderr().is_terminal()).init();
    allow_many_connections()?;

    let layout = Arc::new(options.layout()?);
    let listener = server::listen(layout.address(layout.me))?;
    files::create_folder(&options.data)
        .with_context(|| format!("can't create {}", options.data.display()))?;
    options.bug.switch_on(&layout, &options.data);

    let (mail, inboxes) = Mail::new(layout.clone());
    for (peer, outbox) in inboxes.links {
        tokio::spawn(link::send(mail.clone(), peer, outbox));
    }
    for (group, inbox) in inboxes.replicas {
        let home = disk::ReplicaDir::new(&options.data, &layout, group);
        let (mail, redelivery_timeout, linger) = (mail.clone(), options.redelivery_timeout, options.linger);
        replica::spawn(replica::Setup { group, home, inbox, mail, redelivery_timeout, linger })?;
    }
    let router = router::spawn(mail.clone(), inboxes.router, options.request_timeout);
    tracing::info!("{} is listening on {}", layout.me, layout.address(layout.me));
    server::serve(listener, mail, router).await
}

fn allow_many_connections() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("can't raise the limit on open files")
}
