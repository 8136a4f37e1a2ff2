//! Starts simulations, and builds the C programs that they run.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use fault_protocol::Party;
use history::NodeId;
use sim_supervisor::*;
use tempfile::TempDir;

pub const SIMULATOR: &str = env!("CARGO_BIN_EXE_faultline-simulator");
/// Where guests find the programs of a [`Programs`].
pub const PROGRAMS: &str = "/programs";

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn address(index: u16) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, 0, index as u8 + 1)
}

/// A folder of programs for guests.
pub struct Programs(TempDir);

impl Programs {
    /// Compiles `programs/NAME.c` for each name.
    pub fn build(names: &[&str]) -> Programs {
        Programs::build_with(names, &[])
    }

    pub fn build_with(names: &[&str], flags: &[&str]) -> Programs {
        let programs = Programs(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        for name in names {
            let source = format!("{}/tests/simulated/programs/{name}.c", env!("CARGO_MANIFEST_DIR"));
            let mut compiler = Command::new("cc");
            compiler
                .args(["-O1", "-Wall", "-D_GNU_SOURCE", "-pthread", &source, "-o"])
                .arg(programs.path(name));
            assert!(compiler.arg("-lm").args(flags).status().unwrap().success(), "{name}.c does not compile");
        }
        programs
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// The node with this index, named from `n1`, which sees these programs.
    pub fn node(&self, index: u16) -> NodeSpec {
        let mut spec = NodeSpec::new(&format!("n{}", index + 1), address(index), Party::Node(NodeId(index)));
        spec.mounts.push(mount(PROGRAMS, self.0.path()));
        spec
    }
}

pub fn mount(guest_path: &str, host_path: &Path) -> Mount {
    let host_path =
        host_path.canonicalize().unwrap_or_else(|error| panic!("{}: {error}", host_path.display()));
    Mount { guest_path: guest_path.to_owned(), host_path: host_path.to_str().unwrap().to_owned() }
}

/// A simulation that keeps what its guests print.
pub struct Rig {
    pub simulation: Simulation,
    pub output: BTreeMap<(GuestId, Stream), Vec<u8>>,
    pub exits: BTreeMap<GuestId, Exit>,
    pub other_events: Vec<Event>,
}

impl Rig {
    pub fn new(config: &Config, nodes: impl IntoIterator<Item = NodeSpec>) -> Rig {
        Rig::launch(Launcher::new(SIMULATOR), config, nodes)
    }

    pub fn launch(launcher: Launcher, config: &Config, nodes: impl IntoIterator<Item = NodeSpec>) -> Rig {
        let mut simulation = Simulation::start(launcher, config).unwrap();
        for node in nodes {
            simulation.add_node(node).unwrap();
        }
        Rig { simulation, output: BTreeMap::new(), exits: BTreeMap::new(), other_events: Vec::new() }
    }

    /// Nodes that see the programs.
    pub fn of(programs: &Programs, nodes: u16, seed: u64) -> Rig {
        Rig::new(&Config::new(seed), (0..nodes).map(|index| programs.node(index)))
    }

    /// The command's words are separated by spaces, and its program may be one of the [`Programs`].
    pub fn spawn(&mut self, node: u16, role: Role, command: &str) -> GuestId {
        let mut spec = GuestSpec::new(NodeIndex(node), role, command.split(' '));
        spec.env.entry("PATH".to_owned()).and_modify(|path| *path = format!("{PROGRAMS}:{path}"));
        self.simulation.spawn(spec).unwrap()
    }

    /// Runs until the time or the next events, and returns whether there were any.
    pub fn step(&mut self, until: Duration) -> Result<bool, Failure> {
        let events = self.simulation.run_until(until)?;
        let has_events = !events.is_empty();
        for Timed { event, .. } in events {
            match event {
                Event::Output { guest, stream, bytes } => {
                    self.output.entry((guest, stream)).or_default().extend(bytes)
                }
                Event::Exited { guest, exit } => _ = self.exits.insert(guest, exit),
                other => self.other_events.push(other),
            }
        }
        Ok(has_events)
    }

    pub fn run_for(&mut self, time: Duration) {
        let until = self.simulation.now() + time;
        while self.step(until).unwrap() {}
    }

    /// Runs for up to a virtual hour.
    pub fn await_exit(&mut self, guest: GuestId) -> Result<Exit, Failure> {
        let until = self.simulation.now() + seconds(3600);
        while !self.exits.contains_key(&guest) {
            assert!(self.step(until)?, "the guest still runs, and has printed:\n{}", self.transcript(guest));
        }
        Ok(self.exits[&guest])
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&mut self, node: u16, command: &str) -> String {
        let guest = self.spawn(node, Role::Store, command);
        let exit = self.await_exit(guest);
        assert_eq!(exit, Ok(Exit::Code(0)), "{command} printed:\n{}", self.transcript(guest));
        self.stdout(guest)
    }

    pub fn stdout(&self, guest: GuestId) -> String {
        self.text(guest, Stream::Stdout)
    }

    pub fn transcript(&self, guest: GuestId) -> String {
        self.stdout(guest) + &self.text(guest, Stream::Stderr)
    }

    fn text(&self, guest: GuestId, stream: Stream) -> String {
        String::from_utf8_lossy(self.output.get(&(guest, stream)).map_or(&[], |bytes| bytes)).into_owned()
    }
}
