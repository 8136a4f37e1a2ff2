//! A sandbox whose stores are shell scripts, and ways to tamper with it from outside.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};
use std::{env, thread};

use history::NodeId;
use results::DeviationKind;
use sandbox::health::{Cause, Monitor};
use sandbox::{Action, Condition, Disk, Evidence, Host, NodeSpec, Overlay, Program, Sandbox, SandboxSpec};
use tempfile::TempDir;

pub const FIXTURE: &str = "SANDBOX_FIXTURE";
pub const N1: NodeId = NodeId(0);
pub const N2: NodeId = NodeId(1);
pub const N3: NodeId = NodeId(2);
pub const EXT4: Disk = Disk::Ext4 { bytes: 64 << 20 };
pub const IDLE: &str = "exec sleep 1000";

pub struct Rig {
    pub sandbox: Sandbox,
    pub spec: SandboxSpec,
    _folder: TempDir,
}

/// A process of the test's own, killed when dropped.
pub struct Intruder(pub Child);

impl Rig {
    /// How often the first node has had this kind of event since the last call.
    pub fn take_count(&self, kind: &str) -> u32 {
        let trace = self.sandbox.take_trace(N1).unwrap();
        trace.iter().filter(|entry| entry.kind == kind).map(|entry| entry.count).sum()
    }

    pub fn empty(nodes: u16, overlay: Option<Overlay>) -> Rig {
        Rig::in_folder(tempfile::tempdir().unwrap(), nodes, overlay)
    }

    pub fn in_folder(folder: TempDir, nodes: u16, overlay: Option<Overlay>) -> Rig {
        Rig::of(sandbox_spec(folder.path(), nodes, overlay), folder)
    }

    pub fn of(spec: SandboxSpec, folder: TempDir) -> Rig {
        Rig { sandbox: Sandbox::create(spec.clone()).unwrap(), spec, _folder: folder }
    }

    /// Ends the sandbox, and keeps its logs.
    pub fn into_folder(self) -> TempDir {
        self._folder
    }

    /// That many copies of the node, all started.
    pub fn running(nodes: u16, node: NodeSpec) -> Rig {
        let rig = Rig::empty(nodes, None);
        (0..nodes).for_each(|id| rig.sandbox.add_node(NodeSpec { id: NodeId(id), ..node.clone() }).unwrap());
        rig.act(&rig.sandbox.nodes(), Action::Start);
        rig
    }

    #[track_caller]
    pub fn act(&self, nodes: &[NodeId], action: Action) {
        for evidence in self.sandbox.act(nodes, &action).unwrap() {
            assert!(evidence.confirmed, "{action:?}: {}", evidence.detail);
        }
    }

    pub fn attempt(&self, action: Action) -> Evidence {
        self.sandbox.act(&[N1], &action).unwrap().remove(0)
    }

    pub fn probe(&self, condition: Condition) -> Evidence {
        self.sandbox.probe(&[N1], condition).unwrap().remove(0)
    }

    /// The whole lines that the store has printed.
    pub fn output(&self, node: NodeId) -> Vec<String> {
        let log = fs::read_to_string(self.spec.logs.join(format!("{node}.log"))).unwrap();
        let lines = log.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
        lines.filter(|line| !line.starts_with("faultline: ")).map(str::to_owned).collect()
    }

    #[track_caller]
    pub fn await_lines(&self, node: NodeId, count: usize) -> Vec<String> {
        let printed = eventually(|| self.output(node).len() >= count);
        assert!(printed, "{node} printed only {:?}", self.output(node));
        self.output(node)
    }

    /// The lines other than `progress`, once there is one. Each `progress` starts the time limit again.
    #[track_caller]
    pub fn await_outcome(&self, node: NodeId) -> Vec<String> {
        let mut lines = Vec::new();
        while lines.iter().all(|line| line == "progress") {
            lines = self.await_lines(node, lines.len() + 1);
        }
        lines.retain(|line| line != "progress");
        lines
    }

    /// What the nodes have reported of the sandbox's own doing since they were last asked.
    pub fn problems(&self) -> Vec<Cause> {
        let monitor = Monitor::start(&[]).unwrap();
        self.sandbox.check_health(&monitor);
        let causes = monitor.check().into_iter().map(|report| report.problem.cause);
        causes.filter(|cause| matches!(cause, Cause::Deviation | Cause::HiddenServer)).collect()
    }

    /// The deviations from Linux that the first node has recorded.
    pub fn deviations(&self) -> Vec<DeviationKind> {
        self.sandbox.status(N1).unwrap().deviations.iter().map(|deviation| deviation.kind).collect()
    }

    pub fn init(&self, node: NodeId) -> u32 {
        let name = format!("--run={}\0--name={node}\0", self.spec.run);
        processes_with(&name)[0]
    }

    /// The pid of the node's FUSE daemon.
    pub fn daemon(&self, node: NodeId) -> u32 {
        processes_with(&format!("--run={}\0--disk-of={node}\0", self.spec.run))[0]
    }

    /// The store's first process.
    pub fn store(&self, node: NodeId) -> u32 {
        children(self.init(node))[0]
    }

    /// A path in the node, as seen from outside.
    pub fn inside(&self, node: NodeId, path: &str) -> PathBuf {
        format!("/proc/{}/root{path}", self.init(node)).into()
    }

    pub fn network_of(&self, node: NodeId) -> PathBuf {
        format!("/proc/{}/ns/net", self.init(node)).into()
    }

    /// Runs a shell command in the node's PID namespace, behind its init's back.
    pub fn intrude(&self, node: NodeId, script: &str) -> Intruder {
        let target = format!("--target={}", self.init(node));
        let nsenter = Command::new("nsenter").args([&target, "--pid", "sh", "-c", script]).spawn().unwrap();
        assert!(eventually(|| !children(nsenter.id()).is_empty()));
        Intruder(nsenter)
    }
}

impl Drop for Intruder {
    fn drop(&mut self) {
        // Its child is left for it to reap, since an unreaped process would keep the node from ending.
        match children(self.0.id())[..] {
            [child] => signal(child, "KILL"),
            _ => self.0.kill().unwrap(),
        }
        self.0.wait().unwrap();
    }
}

/// Whether the process that ended had met a deviation from Linux.
pub fn met_deviation(exit: &sandbox::Exit) -> bool {
    exit.deviation.is_some()
}

pub fn sandbox_spec(folder: &Path, nodes: u16, overlay: Option<Overlay>) -> SandboxSpec {
    let run = format!("test-{:016x}", rand::random::<u64>());
    SandboxSpec { run, nodes, folder: folder.join("disks"), logs: folder.join("logs"), host: host(), overlay }
}

pub fn program(script: &str) -> Program {
    Program { command: ["bash", "-c", script].map(String::from).to_vec(), ..Program::default() }
}

pub fn script(script: &str) -> NodeSpec {
    let (rendered, disk) = (BTreeMap::new(), Disk::Directory);
    NodeSpec {
        id: N1,
        program: program(script),
        rendered,
        disk,
        persistent: None,
        settable_clock: false,
        variable_clock_rate: false,
        port: None,
        limits: Default::default(),
    }
}

pub fn fixture() -> PathBuf {
    env::var_os(FIXTURE).unwrap_or(env!("CARGO_BIN_EXE_sandbox-fixture").into()).into()
}

pub fn host() -> Host {
    Host { init: fixture(), hidden: Vec::new() }
}

pub fn open_folder() -> TempDir {
    tempfile::Builder::new().permissions(Permissions::from_mode(0o755)).tempdir().unwrap()
}

/// By another process, since a file that one of our forks still had open for writing could not be run.
pub fn install(from: &Path, to: &Path) {
    assert!(Command::new("install").args([from, to]).status().unwrap().success());
}

#[track_caller]
pub fn assert_confirmed(evidence: Evidence) {
    assert!(evidence.confirmed, "{}", evidence.detail);
}

#[track_caller]
pub fn assert_refuted(evidence: Evidence, why: &str) {
    assert!(!evidence.confirmed && evidence.detail.contains(why), "{evidence:?}");
}

#[track_caller]
pub fn assert_refuted_for(evidence: Evidence, why: sandbox::Circumstance) {
    assert!(!evidence.confirmed && evidence.has(why), "{evidence:?}");
}

pub fn eventually(mut holds: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(30);
    while Instant::now() < deadline {
        if holds() {
            return true;
        }
        thread::sleep(Duration::from_millis(5));
    }
    holds()
}

/// Runs on a thread of its own, in a network namespace.
pub fn within<T: Send>(network: &Path, work: impl FnOnce() -> T + Send) -> T {
    let enter = || sandbox::enter_network(network).unwrap();
    thread::scope(|scope| scope.spawn(|| (enter(), work()).1).join().unwrap())
}

#[track_caller]
pub fn shell(script: &str) -> String {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; {script}");
    let output = Command::new("bash").args(["-ec", &script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).into_owned()
}

pub fn signal(process: u32, name: &str) {
    shell(&format!("kill -{name} {process}"));
}

pub fn children(process: u32) -> Vec<u32> {
    let parent = format!("\nPPid:\t{process}\n");
    processes(|id| {
        fs::read_to_string(format!("/proc/{id}/status")).is_ok_and(|status| status.contains(&parent))
    })
}

/// The pids of the processes with this text in their command line.
pub fn processes_with(text: &str) -> Vec<u32> {
    processes(|id| fs::read_to_string(format!("/proc/{id}/cmdline")).is_ok_and(|line| line.contains(text)))
}

fn processes(wanted: impl Fn(u32) -> bool) -> Vec<u32> {
    let names = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    names.filter_map(|name| name.parse().ok()).filter(|&id| wanted(id)).collect()
}
