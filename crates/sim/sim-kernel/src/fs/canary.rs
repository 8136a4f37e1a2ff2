//! The tester's own file on a node's disk, which no guest sees. What happens to it confirms the disk's faults.

use std::time::Duration;

use disk_model::{BLOCK, DiskOperation, Errno, FileSystem, Kind, Memory, Operation, ROOT};
use fault_protocol::Evidence;
use node_model::canary::{Request, confirm_power_loss};
use sim_protocol::NodeIndex;

use super::volumes::{SimulatedDisk, attributes};
use crate::Kernel;

const NAME: &[u8] = b"canary";
const SYNCED: &[u8] = b"synced";
const UNSYNCED: &[u8] = b"undone";

/// The caller syncs the new disk.
pub fn plant(fs: &mut FileSystem<Memory>, time: Duration) {
    let ino = fs.create(ROOT, NAME, attributes(Kind::File, 0o600, time));
    ino.and_then(|ino| fs.write(ino, 0, SYNCED)).expect("a disk has 1 MiB at least");
}

/// Ends a power loss, which must undo a write that the file gets just before.
pub fn restore_power(disk: &mut SimulatedDisk, seed: u64) -> Evidence {
    let written = disk.fs.lookup(ROOT, NAME).and_then(|ino| disk.fs.write(ino, 0, UNSYNCED).map(|_| ino));
    let lost = disk.restore_power(seed);
    confirm_power_loss(written.is_ok_and(|ino| disk.fs.read(ino, 0, BLOCK) == SYNCED), &lost)
}

impl Kernel {
    pub(crate) fn try_canary(&mut self, node: NodeIndex, request: Request) -> Result<(), Errno> {
        self.with_disk(node, |disk| {
            let (ino, probe) = (disk.fs.lookup(ROOT, NAME)?, Operation::Probe);
            match request {
                Request::Perform(DiskOperation::Read) => disk.read(&probe, ino, 0, BLOCK).map(drop),
                Request::Perform(DiskOperation::Write) => disk.write(&probe, ino, 0, SYNCED).map(drop),
                Request::Perform(DiskOperation::Sync) => {
                    let handle = disk.open();
                    disk.sync(probe, ino, handle, None);
                    disk.node.canary_reply.take().unwrap_or(Err(Errno::EINVAL))
                }
                Request::Allocate(bytes) => {
                    let outcome = disk.change(&probe, |fs| fs.allocate(ino, BLOCK, bytes, false));
                    disk.fs.truncate(ino, SYNCED.len() as u64)?;
                    disk.fs.sync_data(ino, disk.fs.last_seq());
                    outcome
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use sim_protocol::NodeSpec;

    use super::*;
    use crate::fs::Volumes;

    #[test]
    fn a_power_loss_is_not_confirmed_if_the_canary_kept_its_overwrite() {
        let spec = NodeSpec::new("n1", [198, 18, 0, 1].into(), fault_protocol::Party::Clients);
        let mut disk = Volumes::new(&spec.disk, 1, Duration::ZERO).disk;
        assert!(restore_power(&mut disk, 1).confirmed);
        let ino = disk.fs.lookup(ROOT, NAME).unwrap();
        disk.fs.write(ino, 0, UNSYNCED).unwrap();
        disk.fs.sync_data(ino, disk.fs.last_seq());
        assert!(!restore_power(&mut disk, 1).confirmed);
    }
}
