//! Drives a disk with a clock that the test sets.

use std::collections::BTreeSet;

use super::*;
use crate::{Attributes, Memory, Persistence, ROOT, Survival};

const LATENCY: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(5)];

#[derive(Default)]
struct ScriptedNode {
    now: Duration,
    replies: Vec<Result<()>>,
}

impl Node for ScriptedNode {
    type Reply = ();

    fn now(&self) -> Duration {
        self.now
    }

    fn observe(&mut self, _: When, _: &Event) -> Fate {
        Fate::Survives
    }

    fn matches(&self, _: &[String], _: &Event) -> bool {
        true
    }

    fn notice(&mut self, _: Notice) {}

    fn reply(&mut self, (): (), outcome: Result<()>) {
        self.replies.push(outcome);
    }
}

type TestDisk = Disk<Memory, ScriptedNode>;

fn store() -> Operation {
    Operation::sync_all()
}

/// A disk with one empty file, whose name is durable.
fn disk_with_file(seed: u64) -> (TestDisk, Ino) {
    let mut fs = FileSystem::new(Memory::new(1 << 20), Persistence::Journal, Survival::Partial);
    let of_kind = |kind| Attributes { kind, mode: 0, user: 0, group: 0, modified: Duration::ZERO };
    let data = fs.create(ROOT, b"data", of_kind(Kind::Directory)).unwrap();
    let file = fs.create(data, b"log", of_kind(Kind::File)).unwrap();
    fs.sync_all(fs.last_seq());
    (Disk::new(fs, ScriptedNode::default(), LATENCY, seed), file)
}

/// Writes `early`, begins a sync, and returns when that is due.
fn begin_sync(disk: &mut TestDisk, file: Ino) -> Duration {
    disk.write(&store(), file, 0, b"early").unwrap();
    let handle = disk.open();
    disk.sync(store(), file, handle, ()).expect("a sync that has data to save is held")
}

/// What power losses leave of the file, if `late` was written during its sync, and the time then became `now(due)`.
fn outcomes(now: impl Fn(Duration) -> Duration, reply: Result<()>) -> Vec<String> {
    let outcome = |seed| {
        let (mut disk, file) = disk_with_file(seed);
        let due = begin_sync(&mut disk, file);
        disk.write(&store(), file, 5, b" late").unwrap();
        disk.node.now = now(due);
        disk.finish_due_syncs();
        disk.cut_power();
        disk.restore_power(seed);
        assert_eq!(disk.node.replies, [reply]);
        String::from_utf8(disk.fs.read(file, 0, 100)).unwrap()
    };
    Vec::from_iter(BTreeSet::from_iter((0..100).map(outcome)))
}

#[test]
fn a_sync_saves_what_was_written_before_it_began_and_nothing_later() {
    assert_eq!(outcomes(|due| due, Ok(())), ["early", "early late"]);
}

#[test]
fn a_sync_saves_nothing_before_it_is_due() {
    assert_eq!(outcomes(|due| due - Duration::from_nanos(1), Err(Errno::EIO)), ["", "early", "early late"]);
}

#[test]
fn the_seed_alone_decides_how_long_a_sync_takes() {
    let latency = |seed| {
        let (mut disk, file) = disk_with_file(seed);
        begin_sync(&mut disk, file)
    };
    let latencies = Vec::from_iter((0..20).map(latency));
    assert_eq!(latencies, Vec::from_iter((0..20).map(latency)));
    assert!(latencies.iter().all(|latency| (LATENCY[0]..=LATENCY[1]).contains(latency)));
    assert_eq!(BTreeSet::from_iter(latencies).len(), 20);
}

#[test]
fn a_slow_disk_holds_a_sync_until_the_heal_and_says_for_how_long() {
    let (mut disk, file) = disk_with_file(0);
    disk.inject(DiskFault::Slow { latency: Duration::MAX });
    begin_sync(&mut disk, file);
    disk.node.now = Duration::from_secs(3600);
    disk.finish_due_syncs();
    assert_eq!(disk.node.replies, []);
    disk.heal(DiskFaultKind::Slow);
    disk.node.now *= 2;
    assert_eq!(disk.node.replies, [Ok(())]);
    assert_eq!(disk.met(DiskFaultKind::Slow).map(|met| met.held), Some(Duration::from_secs(3600)));
}
