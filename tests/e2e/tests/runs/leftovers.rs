//! However a run ends, nothing of it is left on the host: no process, mount, loop device, link or cgroup.
//!
//! Each run is ended while one node is paused and another is cut off, on disks that are loop devices.

use std::path::{Path, PathBuf};
use std::{env, fs};

use e2e::{NODES, Process, Run, Setup, wait_until};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use verdict::Verdict;

const FAULTS_IN_FORCE: &str = r#"
    workload.duration = "20s"
    store.persistence = "ext4"
    [[faults.scripts]]
    name = "all at once"
    steps = [
        { at = "0s", until = "15s", fault.pause = "n1" },
        { at = "0s", until = "15s", fault.partition = [{ from = "n2", to = "rest" }] },
        { at = "16s", until = "17s", fault.power-loss = "n3" },
    ]
"#;

/// What a run holds of the host.
struct Holdings {
    folder: PathBuf,
    processes: Vec<Process>,
    cgroups: Vec<PathBuf>,
}

#[test]
fn as_root_after_ctrl_c() {
    let (run, holdings) = with_faults_in_force();
    killpg(Pid::from_raw(run.command.pid), Signal::SIGINT).unwrap();
    let outcome = run.finish();
    holdings.assert_released();
    outcome.assert_because(Verdict::Invalid, &["cancelled"]);
}

/// Both the shell and the kernel send SIGHUP.
#[test]
fn as_root_after_the_terminal_is_closed() {
    let (run, holdings) = with_faults_in_force();
    for _ in 0..2 {
        killpg(Pid::from_raw(run.command.pid), Signal::SIGHUP).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    let outcome = run.finish();
    holdings.assert_released();
    outcome.assert_because(Verdict::Invalid, &["cancelled"]);
}

#[test]
fn as_root_after_the_command_is_killed() {
    let (mut run, holdings) = with_faults_in_force();
    run.command.kill();
    run.end();
    holdings.await_release();
}

#[test]
fn as_root_after_a_selftest_is_terminated() {
    fn descendants(process: &Process) -> Vec<Process> {
        let children = process.children();
        children.iter().flat_map(descendants).collect::<Vec<_>>().into_iter().chain(children).collect()
    }
    let scratch = e2e::Scratch::default();
    let mut command = e2e::faultline();
    command.args(["selftest", "--bug=none", "--jobs=1", "--out"]).arg(scratch.root());
    let mut command = command.spawn().unwrap();
    let selftest = e2e::wait_for("the selftest", || Process::find(command.id().cast_signed()));
    let run = e2e::wait_for("a run with a driver", || {
        let has_driver = |run: &Process| {
            descendants(run).iter().any(|it| it.command.get(1).is_some_and(|it| it == "driver"))
        };
        selftest.children().into_iter().find(has_driver)
    });
    let roles = descendants(&run);
    selftest.signal(Signal::SIGTERM);
    let status = command.wait().unwrap();
    assert!(!run.is_alive());
    assert_eq!(status.code(), Some(1));
    roles.iter().for_each(Process::await_end);
}

#[test]
fn as_root_after_the_agent_is_killed() {
    let (run, holdings) = with_faults_in_force();
    run.agent().kill();
    let outcome = run.finish();
    holdings.await_release();
    outcome.assert_because(Verdict::Incomplete, &["no manifest"]);
}

#[test]
fn as_root_after_both_controllers_are_killed() {
    let (run, holdings) = with_faults_in_force();
    let controllers = ["controller-0", "controller-1"].map(|name| run.process(name));
    controllers.iter().for_each(|controller| controller.signal(Signal::SIGSTOP));
    controllers.iter().for_each(Process::kill);
    let outcome = run.finish();
    holdings.assert_released();
    outcome.assert_because(Verdict::Invalid, &["the controller and its standby were both lost"]);
    e2e::assert_whole(&outcome.result);
    let told = &outcome.result;
    assert!(
        told.load.start.is_some() && !told.faults.is_empty(),
        "it forgot that the load and the faults began"
    );
}

#[test]
fn as_root_after_a_node_and_every_other_role_is_killed() {
    let (run, holdings) = with_faults_in_force();
    for name in ["n1", "nemesis-0", "driver-0", "recorder-0", "checker-0", "clock-0", "controller-0"] {
        run.process(name).kill();
    }
    run.command.signal(Signal::SIGTERM);
    let outcome = run.finish();
    holdings.assert_released();
    outcome.assert_no_violation();
    assert_ne!(outcome.verdict(), Verdict::Pass);
}

fn with_faults_in_force() -> (Run, Holdings) {
    let run = Setup::new(FAULTS_IN_FORCE).in_own_network().under_load();
    let holdings = Holdings::of(&run);
    let is_frozen =
        || fs::read_to_string(holdings.cgroups[0].join("cgroup.events")).unwrap().contains("frozen 1");
    run.wait_for("the pause", || is_frozen().then_some(()));

    // The host never had these, so it can't be left with them.
    assert_eq!(run.command.in_network("ip -brief link; nft list ruleset").lines().count(), 1);
    assert!(!fs::read_to_string("/proc/self/mountinfo").unwrap().contains(holdings.folder.to_str().unwrap()));
    (run, holdings)
}

impl Holdings {
    fn of(run: &Run) -> Holdings {
        let stores = NODES.map(|node| run.store(node));
        let cgroups = stores.iter().map(cgroup_of).collect();
        let processes = run.processes().into_iter().chain(stores).chain([run.agent()]).collect();
        let holdings = Holdings { folder: run.folder(), processes, cgroups };
        assert_eq!(holdings.loop_devices().len(), NODES.len());
        holdings
    }

    /// For a command that has ended cleanly. The kernel frees a loop device a moment later.
    fn assert_released(&self) {
        assert_eq!(self.processes.iter().find(|process| process.is_alive()), None);
        self.await_release();
    }

    fn await_release(&self) {
        self.processes.iter().for_each(Process::await_end);
        let id = self.processes[0].flag("--run");
        wait_until("successors to end", || Process::all().all(|process| process.flag("--run") != id));
        wait_until("loop devices to be freed", || self.loop_devices().is_empty());
        assert_eq!(self.cgroups.iter().find(|cgroup| cgroup.exists()), None);
    }

    fn loop_devices(&self) -> Vec<PathBuf> {
        let backing =
            |device: &PathBuf| fs::read_to_string(device.join("loop/backing_file")).unwrap_or_default();
        let devices = fs::read_dir("/sys/block").unwrap().map(|device| device.unwrap().path());
        // The node has detached the host's mounts, so the path starts at the root of the image's own file
        // system.
        let folder = self.folder.strip_prefix(env::temp_dir()).unwrap().to_str().unwrap();
        devices.filter(|device| backing(device).contains(folder)).collect()
    }
}

fn cgroup_of(store: &Process) -> PathBuf {
    let memberships = fs::read_to_string(store.path("cgroup")).unwrap();
    let own = memberships.lines().find_map(|line| line.strip_prefix("0::/")).unwrap();
    let places = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"].map(|mount| Path::new(mount).join(own));
    places.into_iter().find(|place| place.join("cgroup.freeze").exists()).expect("cgroup v2 is mounted")
}
