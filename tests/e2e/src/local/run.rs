//! A run, from its plan until its command ends.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use toml::{Table, Value};

use super::SMALL_PLAN;
use super::outcome::Outcome;
use crate::process::Process;
use crate::programs::{is_root, output, program, require_root};
use crate::results::frame_files;
use crate::scratch::Scratch;
use crate::wait::{wait_for, wait_until};

const NOBODY: u32 = 65534;

/// A run that has not begun.
pub struct Setup {
    scratch: Scratch,
    /// The program that is started, and its arguments up to `run`.
    launcher: Vec<PathBuf>,
    flags: Vec<String>,
}

/// A run that has begun. Dropping it kills it.
pub struct Run {
    pub id: String,
    /// `faultline run` itself.
    pub command: Process,
    child: Child,
    scratch: Option<Scratch>,
}

impl Setup {
    /// `changes` is TOML, laid over [`SMALL_PLAN`].
    pub fn new(changes: &str) -> Setup {
        let mut plan: Table = SMALL_PLAN.parse().unwrap();
        overlay(&mut plan, changes.parse().unwrap());
        Setup::exactly(&plan.to_string())
    }

    pub fn exactly(plan: &str) -> Setup {
        program("faultline-refstore");
        let scratch = Scratch::default();
        scratch.write("plan.toml", plan);
        Setup { scratch, launcher: vec![program("faultline")], flags: Vec::new() }
    }

    pub fn flags(mut self, flags: &[&str]) -> Setup {
        self.flags.extend(flags.iter().map(ToString::to_string));
        self
    }

    /// Use it for a run that must miss a limit by little: on a starved host, a real run's limits last several times as long.
    pub fn simulated(self) -> Setup {
        self.flags(&["--engine=simulated"])
    }

    /// Keeps the record and the nodes' disks off the disk that other tests share. Call it first.
    pub fn in_memory(self) -> Setup {
        let scratch = Scratch::in_memory();
        scratch.write("plan.toml", &self.scratch.read("plan.toml"));
        Setup { scratch, ..self }
    }

    /// Starts the run through `wrapper`, which must end in `exec`.
    pub fn under<Word: AsRef<OsStr>>(mut self, wrapper: &[Word]) -> Setup {
        self.launcher.splice(..0, wrapper.iter().map(PathBuf::from));
        self
    }

    /// Builds a library from the C in `source`, under the same name, and has every process of the tester load it.
    pub fn preloading(self, source: &Path) -> Setup {
        let library = self.path("").join(source.file_name().unwrap()).with_extension("so");
        output(Command::new("cc").args(["-shared", "-fPIC"]).arg(source).arg("-o").arg(&library));
        self.under(&["env", &format!("LD_PRELOAD={}", library.display())])
    }

    /// Gives the tester a loopback of its own, so that its [`Links`](super::Links) can be cut.
    pub fn in_own_network(self) -> Setup {
        require_root();
        self.under(&["unshare", "--net", "sh", "-c", r#"ip link set lo up && exec "$@""#, "sh"])
    }

    /// As `nobody`, unless the tests are without root already. Call it before any other wrapper.
    pub fn without_root(mut self) -> Setup {
        if !is_root() {
            return self;
        }
        // The build's folder need not be open to others.
        for name in ["faultline", "faultline-refstore", "faultline-simulator", "faultline-adapters"] {
            output(Command::new("cp").arg(program(name)).arg(self.path(name)));
        }
        chown(self.path(""), Some(NOBODY), Some(NOBODY)).unwrap();
        self.launcher = vec![self.path("faultline")];
        let temporary = format!("TMPDIR={}", self.path("").display());
        self.under(&[
            "env",
            &temporary,
            "setpriv",
            &format!("--reuid={NOBODY}"),
            &format!("--regid={NOBODY}"),
            "--clear-groups",
        ])
    }

    /// A file beside the plan. The run's folder will be `run`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path(name)
    }

    /// Asserts that the run is refused before anything starts, and returns why.
    pub fn refusal(self) -> String {
        let mut child = self.spawn();
        let status = wait_for("the refusal", || child.try_wait().unwrap());
        let printed: serde_json::Value = serde_json::from_str(&self.scratch.read("stdout")).unwrap();
        assert_eq!(status.code(), Some(verdict::EXIT_USAGE.into()), "{printed}");
        assert!(!self.path("run/logs/n1.log").exists() && !self.path("run/record").exists());
        printed["error"].as_str().unwrap().to_owned()
    }

    pub fn start(self) -> Run {
        let (mut child, scratch) = (self.spawn(), self.scratch);
        let command = Process::find(child.id() as i32).unwrap();
        let id = wait_for("the run's id", || {
            let ended = child.try_wait().unwrap().is_some();
            let stderr = scratch.read("stderr");
            let id = stderr.lines().find_map(|line| Some(line.strip_prefix("run ")?.split_once(" of ")?.0));
            assert!(id.is_some() || !ended, "the run never began: {stderr}");
            id.map(str::to_owned)
        });
        Run { id, command, child, scratch: Some(scratch) }
    }

    /// Starts the run, and returns once the load is being recorded.
    pub fn under_load(self) -> Run {
        let run = self.start();
        run.await_progress("op/s");
        wait_until("the record to grow", || run.recorded_bytes() > 4096);
        run
    }

    pub fn finish(self) -> Outcome {
        self.start().finish()
    }

    fn spawn(&self) -> Child {
        let file = |name| File::create(self.path(name)).unwrap();
        let mut command = Command::new(&self.launcher[0]);
        command.args(&self.launcher[1..]).args(["run", "plan.toml", "--json", "--out", "run"]);
        command.args(&self.flags).stdin(Stdio::null()).stdout(file("stdout")).stderr(file("stderr"));
        command.current_dir(self.path("")).process_group(0).spawn().unwrap()
    }
}

impl Run {
    pub fn folder(&self) -> PathBuf {
        self.scratch().path("run")
    }

    /// The run's roles and its nodes' inits.
    pub fn processes(&self) -> Vec<Process> {
        Process::all().filter(|process| process.flag("--run") == Some(&self.id)).collect()
    }

    /// A role, such as `recorder-1`, or a node's init, such as `n1`.
    pub fn process(&self, name: &str) -> Process {
        let named = |process: &Process| process.flag("--name") == Some(name);
        self.wait_for(name, || self.processes().into_iter().find(named))
    }

    /// The one process of a local run that is neither a role nor a node.
    pub fn agent(&self) -> Process {
        self.wait_for("the agent", || self.command.children().pop())
    }

    /// The store's own process in a node.
    pub fn store(&self, node: &str) -> Process {
        let is_store = |process: &Process| process.flag("--peers").is_some();
        self.wait_for("a store", || self.process(node).children().into_iter().find(is_store))
    }

    /// Waits for its progress line to say `text`.
    pub fn await_progress(&self, text: &str) {
        self.wait_for(text, || self.scratch().read("stderr").contains(text).then_some(()));
    }

    /// Like [`wait_for`], but fails at once if the run ends first.
    pub fn wait_for<T>(&self, what: &str, mut look: impl FnMut() -> Option<T>) -> T {
        wait_for(what, || {
            let (alive, found) = (self.command.is_alive(), look());
            assert!(
                alive || found.is_some(),
                "the run ended before {what}: {}",
                self.scratch().read("stdout")
            );
            found
        })
    }

    /// Does `disturb` again and again, with `rest` between, until the run ends.
    pub fn finish_while(self, rest: Duration, mut disturb: impl FnMut(&Run)) -> Outcome {
        wait_until("the run to end", || {
            disturb(&self);
            thread::sleep(rest);
            !self.command.is_alive()
        });
        self.finish()
    }

    pub fn finish(mut self) -> Outcome {
        let status = self.end();
        Outcome::of(status, self.scratch.take().unwrap())
    }

    /// Waits for the command to end, which need not be in a verdict.
    pub fn end(&mut self) -> ExitStatus {
        wait_for("the run to end", || self.child.try_wait().unwrap())
    }

    fn recorded_bytes(&self) -> u64 {
        let files = frame_files(&self.folder().join("record"));
        files.iter().filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
    }

    fn scratch(&self) -> &Scratch {
        self.scratch.as_ref().expect("only `finish` takes it")
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.command.try_signal(Signal::SIGKILL);
        self.child.wait().unwrap();
    }
}

fn overlay(base: &mut Table, changes: Table) {
    for (name, change) in changes {
        match (base.get_mut(&name), change) {
            (Some(Value::Table(base)), Value::Table(changes)) => overlay(base, changes),
            (_, change) => drop(base.insert(name, change)),
        }
    }
}
