//! The disk model behind the simulated calls: durability, faults and triggers.

use std::collections::BTreeSet;
use std::time::Duration;

use fault_protocol::{DiskFault, DiskFaultKind, DiskOperation, Reaction, Trigger, When};
use sim_supervisor::*;

use crate::rig::{Programs, Rig, seconds};

const NODE: NodeIndex = NodeIndex(0);

fn after_power_losses(scene: &str, path: &str) -> Vec<String> {
    after_faults(scene, path, |rig| rig.run_for(seconds(1)))
}

/// What the file holds beside zeros, for 40 seeds, if the scene is `run` and then loses power.
fn after_faults(scene: &str, path: &str, run: impl Fn(&mut Rig)) -> Vec<String> {
    let programs = Programs::build(&["scenes"]);
    let outcome = |seed| {
        let mut node = programs.node(0);
        node.disk.sync_latency = [Duration::from_millis(50); 2];
        let mut rig = Rig::new(&Config::new(seed), [node]);
        rig.spawn(0, Role::Store, scene);
        run(&mut rig);
        rig.simulation.lose_power(NODE, seed).map(|evidence| assert!(evidence.confirmed)).unwrap();
        String::from_utf8(rig.simulation.read_file(NODE, path, 0).unwrap()).unwrap().replace('\0', "")
    };
    Vec::from_iter(BTreeSet::from_iter((0..40).map(outcome)))
}

#[test]
fn a_sync_saves_only_what_was_written_before_it_began() {
    assert_eq!(after_power_losses("scenes write_during_sync", "/data/log"), ["early", "early late"]);
}

#[test]
fn a_sync_that_is_in_flight_at_a_power_loss_saves_nothing() {
    assert_eq!(after_power_losses("scenes late_sync", "/data/pages"), ["newold", "oldold"]);
}

#[test]
fn an_msync_or_a_write_with_o_dsync_saves_only_its_own_pages() {
    let after = |how| after_power_losses(&format!("scenes partial_sync {how}"), "/data/pages");
    assert_eq!(after("msync"), ["newnew", "oldnew"]);
    assert_eq!(after("dsync"), ["newnew", "oldnew"]);
    // The sync flushes the drive's cache, where a direct write is.
    assert_eq!(after("direct"), ["newnew"]);
    assert!(after("read-only").contains(&"oldold".to_owned()));
}

#[test]
fn a_page_whose_msync_failed_is_saved_only_if_it_is_stored_to_again() {
    let fail_a_sync = |rig: &mut Rig| {
        let fault = DiskFault::Error { operation: DiskOperation::Sync, count: Some(1), any_of: Vec::new() };
        rig.run_for(Duration::from_millis(100));
        rig.simulation.inject_disk_fault(NODE, fault).unwrap();
        rig.run_for(seconds(1));
    };
    for (how, expected) in [("store", "newold"), ("call", "newold"), ("child", "newold"), ("not", "oldold")] {
        let scene = format!("scenes repeated_msync {how}");
        assert_eq!(after_faults(&scene, "/data/pages", fail_a_sync), [expected], "{how}");
    }
}

#[test]
fn stores_to_a_mapping_are_written_back_within_a_minute() {
    assert_eq!(after_faults("scenes mapped_stores", "/data/mapped", |rig| rig.run_for(seconds(61))), ["new"]);
}

#[test]
fn no_name_moves_between_mounts_and_a_direct_transfer_must_be_aligned() {
    let programs = Programs::build(&["scenes"]);
    let printed = Rig::of(&programs, 1, 1).run(0, "scenes refusals");
    let outcomes = Vec::from_iter(printed.lines().map(|line| line.rsplit_once(") ").unwrap().1));
    let (crosses, invalid) = ("fails with Invalid cross-device link", "fails with Invalid argument");
    assert_eq!(outcomes, [crosses, crosses, "= 0", invalid, invalid, invalid, "= 512", invalid, "= 0"]);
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
