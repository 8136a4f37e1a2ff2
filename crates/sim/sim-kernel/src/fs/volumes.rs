//! A node's instances of the disk model, and the triggers on its file operations.

use std::time::Duration;

use disk_model::{
    Attributes, Disk, Event, Fate, FileSystem, Handle, Ino, Kind, Memory, Notice, Operation, ROOT, When,
};
use fault_protocol::Reaction;
use fault_protocol::events::{Hit, Namer, Watch, is_named_by};
use sim_protocol::{DiskSpec, NodeIndex};

use super::{Inode, Place, SyncState, Volume, join};
use crate::Kernel;
use crate::clock::Clock;
use crate::process::{Pid, USER};

const SCRATCH_CAPACITY: u64 = 1 << 30;
/// Where each directory in a volume's root is mounted.
pub const MOUNTS: [(&str, Volume, &str); 7] = [
    ("/data", Volume::Disk, "data"),
    ("/config", Volume::Disk, "config"),
    ("/var", Volume::Disk, "var"),
    ("/tmp", Volume::Disk, "tmp"),
    ("/run", Volume::Scratch, "run"),
    ("/dev/shm", Volume::Scratch, "shm"),
    ("/shared", Volume::Shared, "shared"),
];

pub type SimulatedDisk = Disk<Memory, Attendant>;

pub struct Volumes {
    pub disk: SimulatedDisk,
    scratch: SimulatedDisk,
    shared: SimulatedDisk,
}

/// Notes what the disk asks of its node. The kernel acts on that before any thread runs again.
#[derive(Default)]
pub struct Attendant {
    now: Duration,
    pub watch: Watch,
    namer: Namer,
    news: Vec<News>,
    /// The answer to the last sync of the tester's own.
    pub canary_reply: Option<disk_model::Result<()>>,
}

enum News {
    Hit(Hit),
    Reply(Pid, disk_model::Result<()>),
    IoError,
    TooSmall,
}

impl disk_model::Node for Attendant {
    /// The thread that waits, if it is a guest's sync.
    type Reply = Option<Pid>;

    fn now(&self) -> Duration {
        self.now
    }

    fn observe(&mut self, when: When, event: &Event) -> Fate {
        let hits = self.watch.observe(self.now, when, &event.kind, &event.text);
        let fate = hits.iter().map(|hit| hit.reaction.fate()).max().unwrap_or(Fate::Survives);
        self.news.extend(hits.into_iter().map(News::Hit));
        fate
    }

    fn matches(&self, patterns: &[String], event: &Event) -> bool {
        is_named_by(patterns, event)
    }

    fn notice(&mut self, notice: Notice) {
        match notice {
            // The kernel kills the node before it cuts the power.
            Notice::PowerCut => {}
            Notice::IoError => self.news.push(News::IoError),
            Notice::TooSmall { .. } => self.news.push(News::TooSmall),
        }
    }

    fn reply(&mut self, thread: Option<Pid>, outcome: disk_model::Result<()>) {
        match thread {
            Some(thread) => self.news.push(News::Reply(thread, outcome)),
            None => self.canary_reply = Some(outcome),
        }
    }
}

pub fn attributes(kind: Kind, mode: u32, modified: Duration) -> Attributes {
    Attributes { kind, mode: mode as u16 & 0o7777, user: USER, group: USER, modified }
}

pub fn empty_file_system(spec: &DiskSpec, volume: Volume, time: Duration) -> FileSystem<Memory> {
    let capacity = if volume == Volume::Disk { spec.capacity } else { SCRATCH_CAPACITY };
    let mut fs = FileSystem::new(Memory::new(capacity), spec.persistence, spec.survival);
    for (_, _, name) in MOUNTS.into_iter().filter(|mount| mount.1 == volume) {
        fs.create(ROOT, name.as_bytes(), attributes(Kind::Directory, 0o755, time))
            .expect("a disk has 1 MiB at least");
    }
    if volume == Volume::Disk {
        super::canary::plant(&mut fs, time);
    }
    fs.sync_all(fs.last_seq());
    fs
}

impl Volumes {
    pub fn new(spec: &DiskSpec, seed: u64, time: Duration) -> Volumes {
        let new = |volume| {
            Disk::new(empty_file_system(spec, volume, time), Attendant::default(), spec.sync_latency, seed)
        };
        Volumes { disk: new(Volume::Disk), scratch: new(Volume::Scratch), shared: new(Volume::Shared) }
    }

    pub fn get(&self, volume: Volume) -> &SimulatedDisk {
        match volume {
            Volume::Disk => &self.disk,
            Volume::Scratch => &self.scratch,
            Volume::Shared => &self.shared,
        }
    }

    fn get_mut(&mut self, volume: Volume) -> &mut SimulatedDisk {
        match volume {
            Volume::Disk => &mut self.disk,
            Volume::Scratch => &mut self.scratch,
            Volume::Shared => &mut self.shared,
        }
    }
}

impl Kernel {
    pub(crate) fn fs_of(&self, inode: Inode) -> &FileSystem<Memory> {
        &self.nodes[inode.node].volumes.get(inode.volume).fs
    }

    pub(crate) fn inode(&self, inode: Inode) -> &disk_model::Inode {
        self.fs_of(inode).inode(inode.ino)
    }

    pub(crate) fn size_of(&self, inode: Inode) -> u64 {
        self.inode(inode).contents.size
    }

    /// The inode's volume, with its clocks brought up to date.
    pub(crate) fn disk_of(&mut self, inode: Inode) -> &mut SimulatedDisk {
        let node = &mut self.nodes[inode.node];
        let disk = node.volumes.get_mut(inode.volume);
        disk.node.now = Duration::from_nanos(self.now);
        disk.fs.image.storage.wall_time = Duration::from_nanos(node.clocks.read(Clock::Wall, self.now));
        disk
    }

    pub(super) fn volume(&mut self, node: NodeIndex, volume: Volume) -> &mut SimulatedDisk {
        self.disk_of(Inode { node, volume, ino: ROOT })
    }

    pub(crate) fn with_disk<T>(
        &mut self,
        node: NodeIndex,
        action: impl FnOnce(&mut SimulatedDisk) -> T,
    ) -> T {
        let outcome = action(self.volume(node, Volume::Disk));
        self.attend_to_disk(node);
        outcome
    }

    /// Names a request for triggers and faults. Each subject is an inode, or else a name in it.
    pub(crate) fn operation(
        &mut self,
        on: Inode,
        verb: &str,
        subjects: &[(Ino, Option<&[u8]>)],
    ) -> Operation {
        if on.volume != Volume::Disk {
            return Operation::Init;
        }
        let disk = self.disk_of(on);
        let path = |&(ino, name): &(Ino, Option<&[u8]>)| match name {
            Some(name) => String::from_utf8_lossy(&join(disk.fs.path(ino).as_bytes(), name)).into_owned(),
            None => disk.fs.path(ino),
        };
        let paths: Vec<String> = subjects.iter().map(path).collect();
        Operation::Store(disk.node.namer.event(verb, &paths))
    }

    pub(crate) fn open_inode(&mut self, inode: Inode) -> Handle {
        self.note_opening(inode);
        let disk = self.disk_of(inode);
        disk.fs.hold(inode.ino);
        disk.open()
    }

    pub(crate) fn close_inode(&mut self, inode: Inode) {
        let disk = self.disk_of(inode);
        disk.close(inode.ino);
        disk.fs.release(inode.ino, 1);
    }

    pub(crate) fn hold_place(&mut self, place: &Place) {
        if let &Place::Disk(inode) = place {
            self.disk_of(inode).fs.hold(inode.ino);
        }
    }

    pub(crate) fn release_place(&mut self, place: &Place) {
        if let &Place::Disk(inode) = place {
            self.disk_of(inode).fs.release(inode.ino, 1);
        }
    }

    /// Acts on all that the disk has asked for since this was last called, and returns whether there was anything.
    pub(crate) fn attend_to_disk(&mut self, node: NodeIndex) -> bool {
        let has_news = !self.nodes[node].volumes.disk.node.news.is_empty();
        while !self.nodes[node].volumes.disk.node.news.is_empty() {
            let news = std::mem::take(&mut self.nodes[node].volumes.disk.node.news);
            news.into_iter().for_each(|news| self.act_on(node, news));
        }
        has_news
    }

    fn act_on(&mut self, node: NodeIndex, news: News) {
        match news {
            News::Reply(thread, outcome) => {
                if let Some(call) = self.threads.get_mut(thread).and_then(|thread| thread.call.as_mut()) {
                    call.sync = SyncState::Answered(outcome);
                    self.wake(thread);
                }
            }
            News::Hit(hit) => {
                // The event comes before the exits that the reaction causes.
                let (reaction, index) = (hit.reaction, self.outbox.events.len());
                self.emit(sim_protocol::Event::TriggerFired { node, hit, loss: None });
                match reaction {
                    Reaction::Kill => _ = self.kill_node(node),
                    Reaction::PowerLoss { seed } => {
                        let evidence = self.lose_power(node, seed);
                        if let sim_protocol::Event::TriggerFired { loss, .. } =
                            &mut self.outbox.events[index].event
                        {
                            *loss = Some(evidence);
                        }
                    }
                    Reaction::Pause | Reaction::Hold => self.set_paused(node, true),
                    Reaction::Report => {}
                }
            }
            News::IoError => self.emit(sim_protocol::Event::IoError { node }),
            News::TooSmall => self.emit(sim_protocol::Event::DiskTooSmall { node }),
        }
    }
}
