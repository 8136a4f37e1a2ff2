//! The coordination store, embedded and in real etcd, and what is built on it.

mod claims;
mod contexts;
mod failover;
mod heartbeats;
mod machines;
mod store;

use std::net::Ipv4Addr;

use coordination::{Coordinator, EtcdCluster};
use rpc::{Authority, Dialer, Identity};
use tempfile::TempDir;
use tokio::task::JoinSet;

/// A real etcd cluster, and agents' connections to it.
struct Etcd {
    authority: Authority,
    cluster: EtcdCluster,
    sweepers: JoinSet<()>,
    folder: TempDir,
}

impl Etcd {
    fn start(members: usize) -> Self {
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let cluster =
            EtcdCluster::start(&authority, folder.path(), Ipv4Addr::LOCALHOST.into(), members).unwrap();
        Self { authority, cluster, sweepers: JoinSet::new(), folder }
    }

    fn dialer(&self, identity: &Identity) -> Dialer {
        Dialer::new(&self.authority.issue(identity).unwrap()).unwrap()
    }

    fn agent(&mut self) -> Coordinator {
        let store = Coordinator::etcd(self.cluster.endpoints(), self.dialer(&Identity::Agent));
        let sweeper = store.clone();
        self.sweepers.spawn(async move { sweeper.expire_leases().await });
        store
    }
}
