//! Whether this machine can hold a cluster, judged before any of it is made. A host that runs out halfway fails slowly.

use history::thousands;
use nix::sys::resource::{Resource, getrlimit};

use crate::health::Memory;

/// Linux's limit for a bridge.
const MAX_PORTS: u64 = 1023;
/// For the relay, and for the replacement of a client that has not gone yet.
const SPARE_PORTS: u64 = 3;
const DESCRIPTORS_A_NODE: u64 = 7;
const SPARE_DESCRIPTORS: u64 = 128;
/// A node's init and its namespaces, with no store.
const BYTES_A_NODE: u64 = 4 << 20;
const BYTES_A_FUSE_DAEMON: u64 = 4 << 20;
/// Each node has a static ARP entry for every other. Those take memory, and do not count against `gc_thresh3`.
const BYTES_A_NEIGHBOUR: u64 = 1024;

/// A cluster that is to be all on this machine.
#[derive(Clone, Copy)]
pub struct ClusterSize {
    pub nodes: u64,
    pub clients: u64,
    pub has_fuse_disks: bool,
}

impl ClusterSize {
    /// The error follows the name of the machine.
    pub fn check_room(self) -> Result<(), String> {
        let descriptors = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(_, hard)| hard);
        self.fits(descriptors, Memory::watch().available().unwrap_or(u64::MAX))
    }

    fn fits(self, descriptors: u64, memory: u64) -> Result<(), String> {
        let ClusterSize { nodes, clients, has_fuse_disks } = self;
        let (endpoints, most) = (nodes + clients, MAX_PORTS - SPARE_PORTS);
        if endpoints > most {
            return Err(format!(
                "can connect {most} nodes and clients to its bridge, and the plan has {endpoints}: use fewer nodes or drivers, or a fleet"
            ));
        }
        let needed = endpoints * DESCRIPTORS_A_NODE + SPARE_DESCRIPTORS;
        if needed > descriptors {
            return Err(format!(
                "lets a process open {descriptors} files, and {nodes} nodes need {needed}: raise `ulimit -Hn`, or use fewer nodes"
            ));
        }
        let needed = nodes
            * (BYTES_A_NODE
                + u64::from(has_fuse_disks) * BYTES_A_FUSE_DAEMON
                + endpoints * BYTES_A_NEIGHBOUR);
        if needed > memory {
            let [memory, needed] = [memory, needed].map(|bytes| thousands(bytes >> 20));
            return Err(format!(
                "has {memory} MiB of memory available, and {nodes} nodes with their neighbour tables need {needed} MiB \
                 besides the store's own: use fewer nodes, or a fleet"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_names_the_limit_that_the_cluster_is_past() {
        let large = ClusterSize { nodes: 1000, clients: 3, has_fuse_disks: true };
        assert_eq!(large.fits(8192, 16 << 30), Ok(()));
        assert!(large.fits(4096, 16 << 30).unwrap_err().contains("ulimit -Hn"));
        assert!(large.fits(8192, 8 << 30).unwrap_err().contains("8,192 MiB of memory"));
        assert!(ClusterSize { clients: 21, ..large }.fits(8192, 16 << 30).unwrap_err().contains("bridge"));
    }
}
