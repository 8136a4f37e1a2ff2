//! The disk model behind the simulated calls: durability, faults and triggers.

use std::collections::BTreeSet;
use std::time::Duration;

use fault_protocol::{DiskFault, DiskFaultKind, DiskOperation, Reaction, Trigger, When};
use sim_supervisor::*;

use crate::rig::{Programs, Rig, seconds};

const NODE: NodeIndex = NodeIndex(0);

/// What the file holds after the scene and a power loss, for 40 seeds.
fn after_power_losses(scene: &str, path: &str) -> Vec<String> {
    let programs = Programs::build(&["scenes"]);
    let outcome = |seed| {
        let mut node = programs.node(0);
        node.disk.sync_latency = [Duration::from_millis(50); 2];
        let mut rig = Rig::new(&Config::new(seed), [node]);
        rig.spawn(0, Role::Store, scene);
        rig.run_for(seconds(1));
        rig.simulation.lose_power(NODE, seed).map(|evidence| assert!(evidence.confirmed)).unwrap();
        String::from_utf8(rig.simulation.read_file(NODE, path, 0).unwrap()).unwrap()
    };
    Vec::from_iter(BTreeSet::from_iter((0..40).map(outcome)))
}

#[test]
fn a_sync_saves_only_what_was_written_before_it_began() {
    assert_eq!(after_power_losses("scenes write_during_sync", "/data/log"), ["early", "early late"]);
}

#[test]
fn stores_to_a_mapping_survive_a_kill_and_need_a_sync_to_survive_a_power_loss() {
    assert_eq!(after_power_losses("scenes mapped_stores", "/data/mapped"), ["new", "old"]);
    let programs = Programs::build(&["scenes"]);
    let mut rig = Rig::of(&programs, 1, 1);
    rig.spawn(0, Role::Store, "scenes mapped_stores");
    rig.run_for(seconds(1));
    rig.simulation.kill(NODE).unwrap();
    assert_eq!(rig.run(0, "cat mapped"), "new");
}

#[test]
fn each_disk_fault_reaches_the_store_and_ends_with_its_heal() {
    let programs = Programs::build(&["scenes"]);
    let error = |operation| DiskFault::Error { operation, count: None, any_of: Vec::new() };
    for (fault, command, expected) in [
        (error(DiskOperation::Write), "scenes save", "write: Input/output error"),
        (error(DiskOperation::Sync), "scenes save", "sync: Input/output error"),
        (error(DiskOperation::Sync), "scenes save syncfs", "sync: Input/output error"),
        (DiskFault::Full { free_bytes: 0 }, "scenes save", "write: No space left on device"),
        (DiskFault::Slow { latency: seconds(7) }, "scenes save", "saved in 7 s"),
        (DiskFault::Slow { latency: seconds(7) }, "scenes save syncfs", "saved in 7 s"),
        (DiskFault::Slow { latency: seconds(7) }, "scenes save sync", "saved in 7 s"),
    ] {
        let (mut rig, kind) = (Rig::of(&programs, 1, 1), fault.kind());
        rig.simulation.inject_disk_fault(NODE, fault).unwrap();
        assert!(rig.simulation.disk_fault_met(NODE, kind).unwrap().is_none());
        assert_eq!(rig.run(0, command), expected);
        assert!(rig.simulation.disk_fault_met(NODE, kind).unwrap().is_some());
        assert_eq!(matches!(rig.other_events[..], [Event::IoError { .. }]), kind == DiskFaultKind::Error);
        rig.simulation.heal_disk_fault(NODE, kind).unwrap();
        assert_eq!(rig.run(0, command), "saved in 0 s");
    }
}

#[test]
fn a_trigger_acts_before_the_store_has_the_operations_result() {
    let programs = Programs::build(&["scenes"]);
    let killed = Some(Exit::Signal(9));
    for (pattern, when, reaction, exit, is_renamed) in [
        ("rename state.tmp state", When::Before, Reaction::Kill, killed, false),
        ("rename state.tmp state", When::After, Reaction::Kill, killed, true),
        ("fsync *", When::After, Reaction::PowerLoss { seed: 1 }, killed, false),
        ("fsync *", When::Before, Reaction::Pause, None, false),
    ] {
        let mut rig = Rig::of(&programs, 1, 1);
        let trigger =
            Trigger { any_of: vec![pattern.to_owned()], except: Vec::new(), nth: 1, when, reaction };
        rig.simulation.arm(NODE, 5, trigger).unwrap();
        let store = rig.spawn(0, Role::Store, "scenes save");
        rig.run_for(seconds(1));
        assert!(
            matches!(&rig.other_events[..], [Event::TriggerFired { hit, .. }] if hit.id == 5),
            "{pattern}"
        );
        assert_eq!((rig.exits.get(&store).copied(), rig.stdout(store)), (exit, String::new()));
        assert_eq!(rig.simulation.read_file(NODE, "/data/state", 0).is_ok(), is_renamed);
        let kinds: Vec<_> =
            rig.simulation.take_file_events(NODE).unwrap().into_iter().map(|event| event.kind).collect();
        assert_eq!(kinds[..3], ["create state.tmp", "write state.tmp", "fsync state.tmp"]);

        rig.simulation.resume(NODE).unwrap();
        assert_eq!(rig.run(0, "scenes save"), "saved in 0 s");
    }
}

#[test]
fn the_supervisors_files_are_durable_and_a_wipe_removes_them() {
    let programs = Programs::build(&[]);
    let mut rig = Rig::of(&programs, 1, 1);
    rig.simulation.write_file(NODE, "/config/deep/settings", b"a = 1").unwrap();
    rig.simulation.write_file(NODE, "/dev/shm/note", b"gone").unwrap();
    rig.simulation.lose_power(NODE, 1).map(|evidence| assert!(evidence.confirmed)).unwrap();
    assert_eq!(rig.run(0, "find /config /dev/shm -type f -exec cat {} ;"), "a = 1");
    rig.simulation.wipe(NODE).unwrap();
    assert_eq!(rig.run(0, "ls -A /config"), "");
}
