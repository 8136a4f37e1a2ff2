//! Real agents and real etcd, as `faultline fleet up` starts them.
//!
//! Only root can join machines in a private network, so tests of runs on several are named `as_root`.

mod agents;
mod archives;
mod buckets;
mod certificates;
mod endings;
mod hostile;
mod hunts;
mod images;
mod incarnations;
mod local;
mod memory;
mod neighbours;
mod nights;
mod runs;
mod service;
mod simulations;
mod sizes;
mod start;
mod teams;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use agent::{Agent, Launch, NewNode, Reservation, RoleId};
use coordination::{Access, Role, RoleKind, RunId};
use e2e::{Process, Scratch, eventually_within, program};
use history::NodeId;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rpc::Credentials;
use sandbox::{Action, Disk};

const N1: [NodeId; 1] = [NodeId(0)];

/// A fleet for teams red and blue.
struct Fleet {
    up: Child,
    endpoints: String,
    etcd: String,
    folder: Scratch,
}

impl Fleet {
    fn up(machines: usize, etcd_members: usize) -> Fleet {
        Fleet::up_with(machines, etcd_members, &[])
    }

    /// `variables` are for the agents.
    fn up_with(machines: usize, etcd_members: usize, variables: &[(&str, &str)]) -> Fleet {
        let folder = Scratch::default();
        let (up, endpoints, etcd) = Fleet::start(folder.root(), machines, etcd_members, variables);
        Fleet { up, endpoints, etcd, folder }
    }

    /// Returns the command, and the addresses of the agents and of etcd.
    fn start(
        folder: &Path,
        machines: usize,
        etcd_members: usize,
        variables: &[(&str, &str)],
    ) -> (Child, String, String) {
        let mut up = coordination::command_tied_to_thread(&program("faultline"));
        up.args(["--json", "fleet", "up", "--team=red", "--team=blue"]).arg(folder);
        up.args([format!("--machines={machines}"), format!("--etcd={etcd_members}")])
            .env("FAULTLINE_KEEP", "2s");
        let mut up = up.envs(variables.iter().copied()).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(up.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let said: serde_json::Value = serde_json::from_str(&line).unwrap();
        let [endpoints, etcd] = ["fleet", "etcd"].map(|field| said[field].as_str().expect(&line).into());
        (up, endpoints, etcd)
    }

    fn credentials(&self, holder: &str) -> PathBuf {
        self.folder.path("certs").join(holder)
    }

    fn access(&self, holder: &str) -> Access {
        Access::new(self.endpoints.parse().unwrap(), Credentials::load(&self.credentials(holder)).unwrap())
            .unwrap()
    }

    fn command(&self, holder: &str, arguments: &[&str]) -> Command {
        let mut command = coordination::command_tied_to_thread(&program("faultline"));
        command.arg("--json").args(arguments).args(["--fleet", &self.endpoints]);
        command.env("FAULTLINE_CREDENTIALS", self.credentials(holder)).current_dir(self.folder.root());
        command
    }

    fn data(&self, machine: impl ToString) -> PathBuf {
        self.folder.path("machines").join(machine.to_string())
    }

    fn agent(&self, machine: impl ToString) -> Process {
        Process::with_arguments(&["agent", self.data(machine).to_str().unwrap()]).remove(0)
    }

    fn etcd_member(&self, number: usize) -> Process {
        let is_ours = |process: &Process| {
            fs::read_link(process.path("cwd")).is_ok_and(|cwd| cwd.starts_with(self.folder.root()))
        };
        Process::with_arguments(&[&format!("--name=member-{number}")]).into_iter().find(is_ours).unwrap()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        kill(Pid::from_raw(self.up.id().cast_signed()), Signal::SIGINT).unwrap();
        self.up.wait().unwrap();
    }
}

async fn eventually(what: &str, holds: impl AsyncFnMut() -> bool) {
    eventually_within(Duration::from_secs(120), what, holds).await;
}

/// A run that holds machines, and has a sandbox on each.
async fn admitted(access: &Access, machines: usize) -> (RunId, Reservation) {
    let run = RunId::random();
    let reservation = Reservation::wait(access, &run, machines, |_| ()).await.unwrap();
    for agent in &reservation.agents {
        agent.admit(1).await.unwrap();
    }
    (run, reservation)
}

/// Starts a node and a role, each with the run's id among its arguments.
async fn populate(access: &Access, run: &RunId, agent: &Agent) -> Role {
    start_node(agent, &["sh", "-c", "sleep 600; true", run.as_str()]).await;
    agent.launch(clock(0)).await.unwrap();
    access.run(run).unwrap().wait_for(&Role::key(RoleKind::Clock, &clock(0).role.name())).await.unwrap()
}

fn clock(number: u32) -> Launch {
    Launch { role: RoleId { kind: RoleKind::Clock, number }, saved_disks: None, settings: ().into() }
}

async fn start_node(agent: &Agent, command: &[&str]) {
    agent.add_node(n1(command)).await.unwrap();
    assert!(agent.act(&N1, &Action::Start).await.unwrap()[0].confirmed);
}

fn n1(command: &[&str]) -> NewNode {
    NewNode {
        init: Vec::new(),
        id: N1[0],
        command: command.iter().map(|&word| word.into()).collect(),
        env: [].into(),
        rendered: [].into(),
        image: None,
        build_images: Vec::new(),
        disk: Disk::Directory,
        settable_clock: false,
        variable_clock_rate: false,
        port: None,
        limits: Default::default(),
        keeps_disk: false,
    }
}

async fn nothing_is_left_of(run: &RunId) {
    eventually("the run's processes are gone", async || Process::with_arguments(&[run.as_str()]).is_empty())
        .await;
}

fn write(path: &Path, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}
