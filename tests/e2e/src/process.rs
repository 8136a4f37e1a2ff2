//! The processes of a run, found as an operator would: by their command lines.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::programs::{is_root, output};
use crate::wait::wait_until;

/// A process. Its start time tells it from a later one with the same id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Process {
    pub pid: i32,
    pub command: Vec<String>,
    parent: i32,
    started: u64,
}

/// A process of the test's own, which is killed when this is dropped.
pub struct Intruder(Child);

impl Process {
    /// `None` if it has ended, even if nobody has reaped it yet.
    pub fn find(pid: i32) -> Option<Process> {
        let process = procfs::process::Process::new(pid).ok()?;
        let stat = process.stat().ok().filter(|stat| stat.state != 'Z' || stat.num_threads > 1)?;
        Some(Process { pid, command: process.cmdline().ok()?, parent: stat.ppid, started: stat.starttime })
    }

    pub fn all() -> impl Iterator<Item = Process> {
        procfs::process::all_processes().unwrap().flatten().filter_map(|process| Process::find(process.pid))
    }

    /// The processes that have all of these among their arguments.
    pub fn with_arguments(arguments: &[&str]) -> Vec<Process> {
        let has_all =
            |process: &Process| arguments.iter().all(|&word| process.command.contains(&word.into()));
        Process::all().filter(has_all).collect()
    }

    /// The value of a flag, whether it is written `--flag value` or `--flag=value`.
    pub fn flag(&self, flag: &str) -> Option<&str> {
        let mut words = self.command.iter().flat_map(|word| word.splitn(2, '='));
        words.find(|word| *word == flag).and(words.next())
    }

    pub fn parent(&self) -> Option<Process> {
        Process::find(self.parent)
    }

    pub fn children(&self) -> Vec<Process> {
        Process::all().filter(|process| process.parent == self.pid).collect()
    }

    pub fn is_alive(&self) -> bool {
        Process::find(self.pid).is_some_and(|now| now.started == self.started)
    }

    pub fn signal(&self, signal: Signal) {
        assert!(self.try_signal(signal), "{:?} ended before it could be sent {signal}", self.command);
    }

    /// Sends a signal, and returns whether the process still existed.
    pub fn try_signal(&self, signal: Signal) -> bool {
        self.is_alive() && kill(Pid::from_raw(self.pid), signal).is_ok()
    }

    /// Stops a store from inside its node, as if it hung. A store that the host stops is resumed.
    pub fn hang(&self) {
        let status = std::fs::read_to_string(self.path("status")).unwrap();
        let ids = status.lines().find(|line| line.starts_with("NSpid:")).unwrap();
        let script = format!("kill -STOP {}", ids.split_whitespace().next_back().unwrap());
        assert!(self.enter("--pid", &script).status().unwrap().success());
    }

    pub fn kill(&self) {
        self.signal(Signal::SIGKILL);
        self.await_end();
    }

    pub fn await_end(&self) {
        wait_until(&format!("{:?} to end", self.command), || !self.is_alive());
    }

    /// Something under its folder in `/proc`.
    pub fn path(&self, name: &str) -> PathBuf {
        format!("/proc/{}/{name}", self.pid).into()
    }

    /// A shell that runs `script` in some of its namespaces, such as `--net`.
    pub fn enter(&self, namespace: &str, script: &str) -> Command {
        let mut nsenter = Command::new("nsenter");
        nsenter.arg(format!("--target={}", self.pid)).arg(namespace);
        if !is_root() {
            nsenter.args(["--user", "--preserve-credentials"]);
        }
        nsenter.args(["bash", "-ec", script]);
        nsenter
    }

    /// Runs `script` in some of its namespaces, for as long as it or they last.
    pub fn intrude(&self, namespace: &str, script: &str) -> Intruder {
        Intruder(self.enter(namespace, script).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }

    /// What `script` prints in its network namespace.
    pub fn in_network(&self, script: &str) -> String {
        output(&mut self.enter("--net", script))
    }
}

impl Drop for Intruder {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}
