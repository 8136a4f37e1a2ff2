//! A node's machine, whose disk keeps through a power loss only the data and the names that were synced.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use crate::disk::{Disk, File};
use crate::node::Node;

#[derive(Default)]
pub struct Machine {
    pub node: Option<Arc<Node>>,
    pub incarnation: u64,
    pub sync_ms: u64,
    /// The power is cut before the first disk operation whose description has both of these words.
    pub crash_at: Option<[&'static str; 2]>,
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
}

#[derive(Default)]
struct Inode {
    bytes: Vec<u8>,
    synced: usize,
}

impl Machine {
    pub fn kill(&mut self) {
        self.node = None;
        self.incarnation += 1;
    }

    pub fn cut_power(&mut self) {
        self.kill();
        self.names = self.synced_names.clone();
        for inode in &mut self.inodes {
            let torn = if fastrand::bool() { fastrand::usize(inode.synced..=inode.bytes.len()) } else { 0 };
            inode.synced = inode.synced.max(torn);
            inode.bytes.truncate(inode.synced);
        }
    }
}

#[derive(Clone)]
pub struct Process {
    pub machine: Arc<Mutex<Machine>>,
    pub incarnation: u64,
}

impl Process {
    /// Never returns if this process has been killed.
    pub fn enter(&self, operation: &str) -> MutexGuard<'_, Machine> {
        let mut machine = self.machine.lock().unwrap();
        if machine.incarnation == self.incarnation
            && machine.crash_at.take_if(|words| words.iter().all(|word| operation.contains(word))).is_some()
        {
            machine.cut_power();
        }
        if machine.incarnation == self.incarnation {
            return machine;
        }
        drop(machine);
        loop {
            thread::park();
        }
    }

    fn wait_for_sync(&self) {
        let sync_ms = self.enter("").sync_ms;
        thread::sleep(Duration::from_micros(1000 * sync_ms + fastrand::u64(..1000)));
    }
}

impl Disk for Process {
    fn names(&self) -> Vec<String> {
        self.enter("list").names.keys().cloned().collect()
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        let machine = self.enter("read");
        Some(machine.inodes[*machine.names.get(name)?].bytes.clone())
    }

    fn create(&self, name: &str) -> Arc<dyn File> {
        let mut machine = self.enter(&format!("create {name}"));
        let inode = machine.inodes.len();
        machine.inodes.push(Inode::default());
        machine.names.insert(name.into(), inode);
        Arc::new(OpenFile { process: self.clone(), inode })
    }

    fn rename(&self, from: &str, to: &str) {
        let mut machine = self.enter(&format!("rename {from}"));
        let inode = machine.names.remove(from).unwrap();
        machine.names.insert(to.into(), inode);
    }

    fn remove(&self, name: &str) {
        self.enter(&format!("remove {name}")).names.remove(name).unwrap();
    }

    fn sync_names(&self) {
        self.wait_for_sync();
        let mut machine = self.enter("sync names");
        machine.synced_names = machine.names.clone();
    }
}

struct OpenFile {
    process: Process,
    inode: usize,
}

impl File for OpenFile {
    fn append(&self, bytes: &[u8]) {
        self.process.enter("write data").inodes[self.inode].bytes.extend(bytes);
    }

    fn sync(&self) {
        let length = self.process.enter("").inodes[self.inode].bytes.len();
        self.process.wait_for_sync();
        let inode = &mut self.process.enter("sync data").inodes[self.inode];
        inode.synced = inode.synced.max(length);
    }
}
