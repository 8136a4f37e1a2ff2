//! The FUSE disk: power loss, crash points, and a disk that is slow, failing or full.
//!
//! They are named `as_root` because few machines let any other user open `/dev/fuse`.

use std::fs;
use std::time::Duration;

use sandbox::{
    Action, Circumstance, Clock, Condition, Configuration, Disk, DiskFault, DiskFaultKind, DiskOperation,
    Firing, FuseSpec, Incarnation, NodeSpec, Persistence, Reaction, State, Survival, Trigger, When,
    seems_intact,
};

use crate::rig::*;

/// A seed for which a power loss drops all that was not synced.
pub const DROP_ALL: u64 = 2;
pub const MODELS: [Persistence; 3] = [Persistence::Journal, Persistence::OwnName, Persistence::Strict];

/// Runs each line that it is given, and prints its exit code and its output.
const OBEDIENT: &str = r#"rm -f /run/in; mkfifo /run/in; echo ready
    while read -r line <> /run/in; do out=$(eval "$line" 2>&1); echo $? $out; done"#;

pub fn fuse(persistence: Persistence) -> Disk {
    let sync_latency = [Duration::ZERO, Duration::from_micros(200)];
    Disk::Fuse(FuseSpec {
        bytes: 256 << 20,
        persistence,
        survival: Survival::PartialOrZeros,
        sync_latency,
        eviction: sandbox::Eviction::All,
    })
}

/// A node whose store is a shell that the test types into.
pub struct Shell(pub Rig);

impl Shell {
    pub fn on(disk: Disk) -> Shell {
        Shell::of(NodeSpec { disk, ..script("") })
    }

    pub fn of(mut node: NodeSpec) -> Shell {
        node.program.command = program(OBEDIENT).command;
        let rig = Rig::empty(1, None);
        assert!(
            eventually(|| rig.sandbox.add_node(node.clone()).is_ok()),
            "{:?}",
            rig.sandbox.add_node(node)
        );
        let shell = Shell(rig);
        shell.start();
        shell
    }

    pub fn start(&self) {
        let lines = self.0.output(N1).len();
        self.0.act(&[N1], Action::Start);
        self.0.await_lines(N1, lines + 1);
    }

    pub fn restart_after(&self, fault: Action) {
        self.0.act(&[N1], fault);
        self.start();
    }

    /// Returns how many lines had been printed before.
    pub fn send(&self, line: &str) -> usize {
        let lines = self.0.output(N1).len();
        fs::write(self.0.inside(N1, "/run/in"), format!("{line}\n")).unwrap();
        lines
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        let lines = self.send(line);
        self.0.await_lines(N1, lines + 1).remove(lines)
    }

    fn arm(&self, pattern: &str, nth: u32, when: When, reaction: Reaction) {
        let trigger = Trigger { any_of: vec![pattern.into()], except: Vec::new(), nth, when, reaction };
        self.0.act(&[N1], Action::Arm { id: 1, trigger });
    }

    fn firing(&self) -> Firing {
        let ask = || self.0.sandbox.await_firing(N1, 1, Duration::from_millis(100)).unwrap();
        assert!(eventually(|| ask().is_some()));
        let firing = ask().unwrap();
        assert_confirmed(firing.evidence.clone());
        firing
    }

    pub fn inject(&self, fault: DiskFault) {
        let kind = fault.kind();
        self.0.act(&[N1], Action::InjectDiskFault(fault));
        assert!(!self.has_met(kind));
    }

    pub fn fail(&self, operation: DiskOperation, count: Option<u32>) {
        self.inject(DiskFault::Error { operation, count, any_of: Vec::new() });
    }

    fn has_met(&self, kind: DiskFaultKind) -> bool {
        self.0.probe(Condition::DiskFaultMet(kind)).confirmed
    }

    pub fn heal(&self, kind: DiskFaultKind) {
        self.0.act(&[N1], Action::HealDiskFault(kind));
    }
}

#[test]
fn as_root_each_model_saves_the_names_that_it_promises() {
    for (model, expected) in MODELS.into_iter().zip(["0 d/listed other own", "0 d/listed own", "0 d/listed"])
    {
        let shell = Shell::on(fuse(model));
        shell.run("mkdir d; sync .; touch d/listed; sync d; touch other own; sync own; touch late");
        shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
        assert_eq!(shell.run("find * -type f | sort"), expected, "{model}");
    }
}

#[test]
fn as_root_a_crash_point_stops_the_store_exactly_before_or_after_its_operation() {
    let power_loss = Reaction::PowerLoss { seed: DROP_ALL };
    for (pattern, when, reaction, expected) in [
        ("rename *.tmp log.#", When::Before, Reaction::Kill, "0 2.tmp:two log.1:one"),
        ("rename *.tmp log.#", When::After, Reaction::Kill, "0 log.1:one log.2:two"),
        ("fsync #.tmp", When::Before, power_loss, "0 1.tmp:one"),
        ("fsync #.tmp", When::After, power_loss, "0 2.tmp:two log.1:one"),
    ] {
        let shell = Shell::on(fuse(Persistence::Journal));
        shell.arm(pattern, 2, when, reaction);
        shell.send("n=0; for it in one two three; do n=$((n+1)); echo $it > $n.tmp; sync $n.tmp; mv $n.tmp log.$n; done");
        let firing = shell.firing();
        assert!(
            firing.event.contains(" 2.tmp") && firing.preceding.contains(&"write #.tmp".into()),
            "{firing:?}"
        );
        let status = shell.0.sandbox.status(N1).unwrap();
        assert_eq!((status.state, status.unplanned_exits), (State::Stopped, 0));
        shell.start();
        assert_eq!(shell.run("grep -H . *"), expected, "{when:?} {pattern}");
        assert_eq!(shell.0.take_count("create #.tmp"), 2);
    }
}

#[test]
fn as_root_a_pattern_sees_a_name_however_many_its_directory_has_had() {
    let shell = Shell::on(fuse(Persistence::Journal));
    shell.run("for one in g h i j k l; do touch ${one}m ${one}n ${one}o ${one}p ${one}q; done");
    let any_of = vec!["write MANIFEST".into()];
    shell.inject(DiskFault::Error { operation: DiskOperation::Write, count: None, any_of });
    assert_eq!(shell.run("echo > OTHER"), "0");
    assert_ne!(shell.run("echo > MANIFEST"), "0");
    shell.arm("unlink MANIFEST", 1, When::Before, Reaction::Kill);
    shell.send("rm OTHER MANIFEST");
    assert_eq!(shell.firing().kind, "unlink MANIFEST");
}

#[test]
fn as_root_a_trigger_that_is_armed_while_the_store_is_down_fires_during_its_start() {
    let shell = Shell::of(NodeSpec { disk: fuse(Persistence::Strict), settable_clock: true, ..script("") });
    shell.0.act(&[N1], Action::Kill);
    for _ in 0..20 {
        shell.arm("* /run/in", 1, When::Before, Reaction::Kill);
        shell.0.act(&[N1], Action::Start);
        assert_eq!(shell.firing().kind, "unlink /run/in");
    }
    assert_eq!(shell.0.sandbox.status(N1).unwrap().unplanned_exits, 0);

    shell.arm("start", 1, When::After, Reaction::Report);
    shell.start();
    shell.firing();
    shell.arm("create paused", 1, When::After, Reaction::Pause);
    let lines = shell.send("touch paused");
    shell.firing();
    assert_confirmed(shell.0.probe(Condition::Paused));
    assert_eq!(shell.0.output(N1).len(), lines);
}

#[test]
fn as_root_a_node_that_is_held_at_an_event_seems_to_run_and_goes_on_unless_it_is_paused() {
    let shell = Shell::on(fuse(Persistence::Journal));
    for (pattern, command) in [("create held", "touch held"), ("log: *held", "echo held")] {
        shell.arm(pattern, 1, When::After, Reaction::Hold);
        let lines = shell.send(command);
        let evidence = shell.firing().evidence;
        assert!(evidence.confirmed && evidence.detail.contains("none has run"), "{evidence:?}");
        assert_eq!(shell.0.sandbox.status(N1).unwrap().state, State::Running);
        // Nothing disarms the trigger, as if the nemesis had been lost.
        shell.0.await_lines(N1, lines + 1);
    }
    shell.0.act(&[N1], Action::Pause);
    shell.0.act(&[N1], Action::DisarmAll);
    assert_confirmed(shell.0.probe(Condition::Paused));
}

#[test]
fn as_root_a_stalled_sync_ends_with_the_heal_and_is_lost_with_the_power() {
    let shell = Shell::on(fuse(Persistence::Journal));
    let stall = |line: &str| {
        shell.inject(DiskFault::Slow { latency: Duration::MAX });
        let lines = shell.send(line);
        assert!(eventually(|| shell.has_met(DiskFaultKind::Slow)));
        assert_eq!(shell.0.output(N1).len(), lines);
        lines
    };
    let lines = stall("echo healed >> log; sync log");
    shell.heal(DiskFaultKind::Slow);
    assert_eq!(shell.0.await_lines(N1, lines + 1)[lines], "0");

    stall("echo paused >> log; sync log");
    shell.0.act(&[N1], Action::Pause);
    shell.restart_after(Action::Kill);
    let lines = stall("echo killed >> log; sync log");
    shell.restart_after(Action::Kill);
    stall("echo lost >> log; sync log");
    shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
    assert_eq!(shell.0.output(N1)[lines..], ["ready", "ready"], "no stalled sync returned");
    assert_eq!(shell.run("cat log"), "0 healed");
}

#[test]
fn as_root_a_stalled_sync_outlasts_a_pause_a_hold_and_a_sync_of_everything() {
    for (sync, is_healed) in [("sync log", false), ("sync log", true), ("sync -f log", false), ("sync", true)]
    {
        let shell = Shell::on(fuse(Persistence::Journal));
        shell.run("touch log; sync log");
        shell.inject(DiskFault::Slow { latency: Duration::MAX });
        shell.run(&format!("(echo data > log; {sync}; touch /tmp/returned) > /dev/null 2>&1 &"));
        assert!(eventually(|| shell.has_met(DiskFaultKind::Slow)), "{sync}");
        let has_returned = || shell.0.inside(N1, "/tmp/returned").exists();

        let other = shell.run("sync -f . > /dev/null 2>&1 & echo $!").split_off(2);
        let call = || fs::read_to_string(shell.0.inside(N1, &format!("/proc/{other}/syscall"))).unwrap();
        assert!(eventually(|| call().starts_with(&format!("{} ", libc::SYS_syncfs))));
        shell.arm("create held", 1, When::After, Reaction::Hold);
        shell.run("touch held");
        shell.firing();
        shell.0.act(&[N1], Action::Pause);
        if is_healed {
            shell.heal(DiskFaultKind::Slow);
        }
        assert_confirmed(shell.0.probe(Condition::Paused));
        assert!(!has_returned(), "{sync}");
        if is_healed {
            shell.0.act(&[N1], Action::Resume);
            assert!(eventually(has_returned), "{sync}");
        }
        shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
        assert_eq!(shell.run("cat log"), if is_healed { "0 data" } else { "0" }, "{sync}");
    }
}

#[test]
fn as_root_a_sync_of_everything_on_a_slow_disk_returns_by_itself() {
    let shell = Shell::on(fuse(Persistence::Journal));
    shell.inject(DiskFault::Slow { latency: Duration::from_millis(50) });
    shell.run("echo data > log; sync");
    assert!(shell.has_met(DiskFaultKind::Slow));
    shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
    assert_eq!(shell.run("cat log"), "0 data");
}

#[test]
fn as_root_a_disk_fault_is_healed_while_a_crash_point_has_the_power_cut() {
    let shell = Shell::on(fuse(Persistence::Journal));
    shell.fail(DiskOperation::Sync, None);
    shell.arm("create cut", 1, When::After, Reaction::PowerLoss { seed: DROP_ALL });
    shell.send("touch cut");
    shell.firing();
    shell.heal(DiskFaultKind::Error);
}

#[test]
fn as_root_a_sync_that_failed_is_not_made_good_by_the_next() {
    let shell = Shell::on(fuse(Persistence::Journal));
    let append = |letter| format!("head -c 4096 /dev/zero | tr '\\0' {letter} >> log; sync log");
    let pages = "tr '\\0' 0 < log | fold -w 4096 | cut -c1";
    assert_eq!(shell.run(&append('a')), "0");
    shell.fail(DiskOperation::Sync, Some(1));
    assert!(shell.run(&append('b')).contains("Input/output error"));
    assert_eq!(shell.run(&append('c')), "0");
    assert_eq!(shell.run(pages), "0 a b c");
    shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
    assert_eq!(shell.run(pages), "0 a 0 c");

    // A store that stops at the error finds its log as it last synced it.
    shell.fail(DiskOperation::Sync, None);
    assert!(shell.run(&append('d')).contains("Input/output error"));
    shell.restart_after(Action::Kill);
    assert_eq!(shell.run(pages), "0 a 0 c");
    shell.heal(DiskFaultKind::Error);
    assert!(shell.has_met(DiskFaultKind::Error));
    assert_eq!(shell.run(&append('e')), "0");
}

#[test]
fn as_root_reads_and_writes_fail_even_of_what_was_cached() {
    let shell = Shell::on(fuse(Persistence::Journal));
    assert_eq!(shell.run("echo one > a; echo two > b; cat a b"), "0 one two");
    shell.fail(DiskOperation::Read, Some(1));
    assert_eq!(shell.run("cat a b"), "1 cat: a: Input/output error two");
    assert!(shell.has_met(DiskFaultKind::Error));

    shell.inject(DiskFault::Error {
        operation: DiskOperation::Write,
        count: None,
        any_of: vec!["* b".into()],
    });
    assert_eq!(shell.run("echo three >> a"), "0");
    assert!(!shell.has_met(DiskFaultKind::Error));
    assert!(shell.run("echo four >> b").contains("Input/output error"));
    shell.heal(DiskFaultKind::Error);
    assert_eq!(shell.run("cat a b"), "0 one three two");
}

#[test]
fn as_root_a_write_that_was_refused_is_never_read_back() {
    let shell = Shell::on(fuse(Persistence::Journal));
    let prepare = "head -c 8K /dev/zero | tr '\\0' a > log; truncate -s 16K log; cat log > /dev/null";
    let overwrite = |at, bytes| {
        format!(
            "head -c {bytes} /dev/zero | tr '\\0' b | dd of=log bs={bytes} seek={at}B iflag=fullblock conv=notrunc 2>/dev/null"
        )
    };
    let count = "tr -cd b < log | wc -c";
    for (at, bytes) in [(100, 10), (4096, 4096), (100, 10_000)] {
        shell.run(prepare);
        shell.fail(DiskOperation::Write, None);
        assert_eq!(shell.run(&format!("{}; {count}", overwrite(at, bytes))), "0 0", "{bytes} at {at}");
        shell.heal(DiskFaultKind::Error);

        shell.arm("write log", 1, When::Before, Reaction::Kill);
        shell.send(&overwrite(at, bytes));
        shell.firing();
        shell.start();
        assert_eq!(shell.run(count), "0 0", "{bytes} at {at}");
    }
    shell.inject(DiskFault::Full { free_bytes: 0 });
    assert_eq!(shell.run(&format!("{}; {count}", overwrite(8000, 5000))), "0 192");
}

#[test]
fn as_root_a_full_disk_cuts_a_write_short_and_regains_what_is_deleted() {
    let shell = Shell::on(fuse(Persistence::Strict));
    let write = "dd if=/dev/urandom of=new bs=64K count=1 status=none; wc -c < new";
    shell.run("head -c 20K /dev/urandom > old");
    shell.inject(DiskFault::Full { free_bytes: 8192 });
    assert!(shell.run(write).ends_with("No space left on device 8192"));
    assert!(shell.has_met(DiskFaultKind::Full));
    assert_eq!(shell.run("stat -f -c %a ."), "0 0");
    assert!(shell.run(&format!("rm old; {write}")).ends_with("No space left on device 28672"));
    assert!(shell.0.sandbox.status(N1).is_ok());
    shell.heal(DiskFaultKind::Full);
    assert_eq!(shell.run(write), "0 65536");
}

#[test]
fn as_root_a_full_disk_is_unnoticed_until_the_store_meets_it_or_asks_for_its_room() {
    let shell = Shell::on(fuse(Persistence::Strict));
    let is_unnoticed = || shell.0.probe(Condition::FullDiskUnnoticed).confirmed;
    assert!(!is_unnoticed(), "a new node knows nothing of its predecessor's disk");
    for (request, notices) in [("stat -f .", true), ("ls", false), ("head -c 8K /dev/urandom > new", true)] {
        shell.inject(DiskFault::Full { free_bytes: 0 });
        shell.run(request);
        shell.heal(DiskFaultKind::Full);
        shell.run("stat -f .");
        assert_eq!(is_unnoticed(), !notices, "{request}");
    }
}

#[test]
fn as_root_a_store_whose_daemon_dies_is_killed_before_it_sees_an_error() {
    let store = "echo; while echo more >> log && sync log; do :; done 2>&1; echo failed";
    let rig = Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), ..script(store) });
    rig.await_lines(N1, 1);
    signal(rig.daemon(N1), "KILL");
    assert!(eventually(|| processes_with(&rig.spec.run).is_empty()));
    assert!(rig.sandbox.status(N1).unwrap_err().to_string().contains("n1 is lost"));
    assert_eq!(rig.output(N1), [""]);
}

#[test]
fn as_root_a_persistent_disk_keeps_every_write_though_its_daemon_is_killed() {
    let folder = tempfile::tempdir().unwrap();
    let persistent = folder.path().join("n1");
    let node =
        NodeSpec { disk: fuse(Persistence::Strict), persistent: Some(persistent.clone()), ..script("") };
    let mut expected = "0".to_owned();
    for incarnation in 0..4 {
        let shell = Shell::of(node.clone());
        assert_eq!(
            shell.run("cat d/* 2>/dev/null | md5sum"),
            if incarnation == 0 { shell.run(": | md5sum") } else { expected }
        );
        if incarnation == 2 {
            shell.restart_after(Action::PowerLoss { seed: 1 });
        }
        expected = shell.run(&format!(
            "mkdir -p d; head -c 99999 /dev/urandom > t; truncate -s 50000 t; mv t d/{incarnation}; rm -f d/1; cat d/* | md5sum"
        ));
        let ended = Incarnation::on(&persistent).unwrap();
        if incarnation > 0 {
            signal(shell.0.daemon(N1), "KILL");
        }
        drop(shell);
        assert!(seems_intact(&persistent, ended).unwrap());
    }
}

/// The trigger freezes the store from init's other thread, whatever the first is doing.
#[test]
fn as_root_a_trigger_may_pause_a_program_while_it_is_given_the_clock_shim() {
    let shell = Shell::of(NodeSpec { disk: fuse(Persistence::Journal), settable_clock: true, ..script("") });
    shell.send("while :; do /bin/true; done & while :; do echo x >> log; done");
    for _ in 0..40 {
        shell.arm("write log", 20, When::After, Reaction::Pause);
        shell.firing();
        assert_confirmed(shell.0.probe(Condition::Paused));
        shell.0.act(&[N1], Action::Resume);
    }
}

#[test]
fn as_root_a_synced_write_is_lost_or_misdirected_for_good() {
    let shell = Shell::on(fuse(Persistence::Journal));
    let lose = |is_misdirected| {
        shell.0.act(&[N1], Action::Kill);
        let evidence = shell.0.attempt(Action::LoseWrite { is_misdirected, seed: 1 });
        shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
        evidence
    };
    let overwrite =
        |text: &str| shell.run(&format!("printf {text} | dd of=vote conv=notrunc,fsync status=none"));
    shell.run("for block in $(seq 64); do printf %-4096s old; done > vote; sync");
    overwrite("old");
    assert_refuted_for(lose(false), Circumstance::NothingToDamage);

    overwrite("new");
    assert_confirmed(lose(false));
    assert_eq!(shell.run("head -c 4 vote; grep -o new vote | wc -l"), "0 old 0");
    overwrite("new");
    assert_confirmed(lose(true));
    assert_eq!(shell.run("head -c 4 vote; grep -o new vote | wc -l"), "0 old 1");
}

#[test]
fn as_root_a_clock_fault_waits_for_a_store_whose_only_thread_is_in_a_stalled_sync() {
    let store = r#"exec perl -MIO::Handle -e 'open F, ">log"; while (1) { F->sync; select undef, undef, undef, 0.01 }'"#;
    let rig =
        Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), settable_clock: true, ..script(store) });
    rig.act(&[N1], Action::InjectDiskFault(DiskFault::Slow { latency: Duration::MAX }));
    assert!(eventually(|| rig.probe(Condition::DiskFaultMet(DiskFaultKind::Slow)).confirmed));
    let jump = Clock::Offset { millis: 10_000 };
    assert_refuted_for(rig.attempt(Action::SetClock(jump)), Circumstance::WaitsForDisk);
    assert_refuted_for(rig.probe(Condition::Clock(jump)), Circumstance::WaitsForDisk);
    rig.act(&[N1], Action::SetClock(Clock::True));
}

#[test]
fn as_root_a_clock_fault_waits_for_a_slow_sync_to_end() {
    let store = r#"exec perl -MIO::Handle -e 'open F, ">log"; while (1) { F->sync; $now = time }'"#;
    let rig =
        Rig::running(1, NodeSpec { disk: fuse(Persistence::Journal), settable_clock: true, ..script(store) });
    rig.act(&[N1], Action::InjectDiskFault(DiskFault::Slow { latency: Duration::from_secs(1) }));
    assert!(eventually(|| rig.probe(Condition::DiskFaultMet(DiskFaultKind::Slow)).confirmed));
    assert_confirmed(rig.attempt(Action::SetClock(Clock::Offset { millis: 10_000 })));
}

#[test]
fn as_root_an_upgrade_syncs_its_own_files_and_not_the_stores() {
    for persistence in MODELS {
        let shell = Shell::on(fuse(persistence));
        shell.run("touch checkpoint; sync checkpoint .; echo unsynced > checkpoint");
        let next = Configuration {
            init: Vec::new(),
            command: program(OBEDIENT).command,
            env: program(OBEDIENT).env,
            rendered: [("build".into(), "new".into())].into(),
            outdated: vec!["build".into()],
            image: None,
        };
        shell.0.act(&[N1], Action::Configure(next));
        shell.restart_after(Action::Kill);
        shell.restart_after(Action::PowerLoss { seed: DROP_ALL });
        assert_eq!(shell.run("cat /config/build checkpoint"), "0 new", "{persistence:?}");
    }
}
