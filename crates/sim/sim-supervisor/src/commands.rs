//! What can be done to a simulation, and asked of it. [`Command`] describes each.

use std::ffi::OsStr;
use std::time::Duration;

use disk_model::FaultMet;
use fault_protocol::{DiskFault, DiskFaultKind, Evidence, Rule, Traced, Trigger};
use node_model::canary;
use sim_protocol::{
    Answer, Command, Damage, FileEntry, GuestId, GuestSpec, HeldPackets, NodeIndex, NodeSpec, NodeState,
    ProcessEntry, Transit,
};

use crate::{Error, Simulation};

type Result<T> = std::result::Result<T, Error>;

/// Sends a command, and expects the answer of that variant.
macro_rules! ask {
    ($simulation:expr, $command:expr, $variant:ident) => {
        $simulation
            .ask($command, |answer| if let Answer::$variant(value) = answer { Some(value) } else { None })
    };
}
pub(crate) use ask;

impl Simulation {
    pub(crate) fn order(&mut self, command: Command) -> Result<()> {
        self.ask(command, |answer| matches!(answer, Answer::Done).then_some(()))
    }

    pub fn add_node(&mut self, spec: NodeSpec) -> Result<NodeIndex> {
        let (next, host) = (NodeIndex(self.nodes), (spec.name.clone(), spec.party));
        self.ask(Command::AddNode(spec), |answer| {
            matches!(answer, Answer::Node(node) if node == next).then_some(())
        })?;
        self.nodes += 1;
        self.hosts.push(host);
        Ok(next)
    }

    pub fn spawn(&mut self, spec: GuestSpec) -> Result<GuestId> {
        let next = GuestId(self.guests);
        self.ask(Command::Spawn(spec), |answer| {
            matches!(answer, Answer::Guest(guest) if guest == next).then_some(())
        })?;
        self.guests += 1;
        Ok(next)
    }

    pub fn signal(&mut self, guest: GuestId, signal: i32) -> Result<()> {
        self.order(Command::Signal(guest, signal))
    }

    /// Returns how many processes there were to kill.
    pub fn kill_guest(&mut self, guest: GuestId) -> Result<u64> {
        ask!(self, Command::KillGuest(guest), Count)
    }

    /// Returns how many processes there were to kill.
    pub fn kill(&mut self, node: NodeIndex) -> Result<u64> {
        ask!(self, Command::Kill(node), Count)
    }

    pub fn pause(&mut self, node: NodeIndex) -> Result<()> {
        self.order(Command::SetPaused(node, true))
    }

    pub fn resume(&mut self, node: NodeIndex) -> Result<()> {
        self.order(Command::SetPaused(node, false))
    }

    pub fn terminate(&mut self, node: NodeIndex, pid: u32) -> Result<()> {
        self.order(Command::Terminate(node, pid))
    }

    pub fn lose_power(&mut self, node: NodeIndex, seed: u64) -> Result<Evidence> {
        ask!(self, Command::PowerLoss { node, seed }, Evidence)
    }

    pub fn reseed(&mut self, seed: u64) -> Result<()> {
        self.order(Command::Reseed(seed))
    }

    pub fn set_outage(&mut self, node: NodeIndex, is_off: bool) -> Result<()> {
        self.order(Command::SetOutage(node, is_off))
    }

    pub fn damage(&mut self, node: NodeIndex, damage: Damage, seed: u64) -> Result<Evidence> {
        ask!(self, Command::Damage { node, damage, seed }, Evidence)
    }

    pub fn wipe(&mut self, node: NodeIndex) -> Result<()> {
        self.order(Command::Wipe(node))
    }

    pub fn set_rules(&mut self, rules: Vec<Rule>) -> Result<()> {
        self.order(Command::SetRules(rules))
    }

    /// Returns one for each pair, in the same order.
    pub fn survey(&mut self, pairs: Vec<(NodeIndex, NodeIndex, u32)>) -> Result<Vec<Transit>> {
        let count = pairs.len();
        self.ask(Command::Survey(pairs), |answer| match answer {
            Answer::Transits(transits) if transits.len() == count => Some(transits),
            _ => None,
        })
    }

    pub fn count_held(&mut self, node: NodeIndex, hold: u64) -> Result<HeldPackets> {
        ask!(self, Command::CountHeld(node, hold), Held)
    }

    pub fn reset_connections(&mut self, node: NodeIndex, of_nodes: bool, of_clients: bool) -> Result<u64> {
        ask!(self, Command::ResetConnections { node, of_nodes, of_clients }, Count)
    }

    pub fn set_clock_offset(&mut self, node: NodeIndex, millis: i64) -> Result<()> {
        self.order(Command::SetClockOffset(node, millis))
    }

    pub fn set_clock_rate(&mut self, node: NodeIndex, percent: i32) -> Result<()> {
        self.order(Command::SetClockRate(node, percent))
    }

    pub fn set_stalls(&mut self, node: NodeIndex, longest: Duration) -> Result<()> {
        self.order(Command::SetStalls(node, longest))
    }

    pub fn inject_disk_fault(&mut self, node: NodeIndex, fault: DiskFault) -> Result<()> {
        self.order(Command::InjectDiskFault(node, fault))
    }

    pub fn heal_disk_fault(&mut self, node: NodeIndex, kind: DiskFaultKind) -> Result<()> {
        self.order(Command::HealDiskFault(node, kind))
    }

    pub fn disk_fault_met(&mut self, node: NodeIndex, kind: DiskFaultKind) -> Result<Option<FaultMet>> {
        ask!(self, Command::DiskFaultMet(node, kind), DiskFaultMet)
    }

    /// Returns the request's error number, or 0.
    pub fn try_canary(&mut self, node: NodeIndex, request: canary::Request) -> Result<u64> {
        ask!(self, Command::TryCanary(node, request), Count)
    }

    pub fn take_io_error(&mut self, node: NodeIndex) -> Result<Option<Duration>> {
        ask!(self, Command::TakeIoError(node), Age)
    }

    pub fn list_files(&mut self, node: NodeIndex) -> Result<Vec<FileEntry>> {
        ask!(self, Command::ListFiles(node), Files)
    }

    pub fn list_processes(&mut self, node: NodeIndex) -> Result<Vec<ProcessEntry>> {
        ask!(self, Command::ListProcesses(node), Processes)
    }

    /// Returns the program's number.
    pub fn add_probes(&mut self, path: &str, offsets: Vec<u64>) -> Result<u64> {
        ask!(self, Command::AddProbes { path: path.to_owned(), offsets }, Count)
    }

    pub fn first_hits(&mut self, program: u64) -> Result<Vec<Option<Duration>>> {
        ask!(self, Command::FirstHits(program), Hits)
    }

    pub fn flush(&mut self, node: NodeIndex) -> Result<()> {
        self.order(Command::Flush(node))
    }

    pub fn write_file(&mut self, node: NodeIndex, path: &str, contents: &[u8]) -> Result<()> {
        // The rest of the message is far smaller than the other half.
        if contents.len() > sim_protocol::MAX_MESSAGE_BYTES / 2 {
            return Err(Error::Refused(format!("{path} has over 8 MiB; mount it instead")));
        }
        self.order(Command::WriteFile { node, path: path.to_owned(), contents: contents.to_vec() })
    }

    /// Up to 1 MiB from the offset, and nothing at the end of the file.
    pub fn read_file(&mut self, node: NodeIndex, path: impl AsRef<OsStr>, offset: u64) -> Result<Vec<u8>> {
        ask!(self, Command::ReadFile { node, path: path.as_ref().to_owned(), offset }, Bytes)
    }

    pub fn arm(&mut self, node: NodeIndex, id: u64, trigger: Trigger) -> Result<()> {
        self.order(Command::Arm { node, id, trigger })
    }

    pub fn disarm(&mut self, node: NodeIndex, id: Option<u64>) -> Result<()> {
        self.order(Command::Disarm(node, id))
    }

    pub fn take_file_events(&mut self, node: NodeIndex) -> Result<Vec<Traced>> {
        ask!(self, Command::TakeFileEvents(node), FileEvents)
    }

    pub fn hash_host_files(&mut self, except: &str) -> Result<Vec<(String, u64)>> {
        ask!(self, Command::HashHostFiles { except: except.to_owned() }, Hashes)
    }

    pub fn list_missing_files(&mut self) -> Result<Vec<String>> {
        ask!(self, Command::ListMissingFiles, Paths)
    }

    pub fn watch_log(&mut self, node: NodeIndex, is_watched: bool) -> Result<()> {
        self.order(Command::WatchLog(node, is_watched))
    }

    pub fn inspect(&mut self, node: NodeIndex) -> Result<NodeState> {
        ask!(self, Command::Inspect(node), State)
    }
}
