//! What can be done to a simulation, and asked of it. [`Command`] describes each.

use disk_model::FaultMet;
use fault_protocol::{DiskFault, DiskFaultKind, Rule, Traced, Trigger};
use sim_protocol::{Answer, Command, GuestId, GuestSpec, NodeIndex, NodeSpec, NodeState};

use crate::{Error, Simulation};

type Result<T> = std::result::Result<T, Error>;

/// Sends a command, and expects the answer of that variant.
macro_rules! ask {
    ($simulation:expr, $command:expr, $variant:ident) => {
        $simulation
            .ask($command, |answer| if let Answer::$variant(value) = answer { Some(value) } else { None })
    };
}

impl Simulation {
    fn order(&mut self, command: Command) -> Result<()> {
        self.ask(command, |answer| matches!(answer, Answer::Done).then_some(()))
    }

    pub fn add_node(&mut self, spec: NodeSpec) -> Result<NodeIndex> {
        let next = NodeIndex(self.nodes);
        self.ask(Command::AddNode(spec), |answer| {
            matches!(answer, Answer::Node(node) if node == next).then_some(())
        })?;
        self.nodes += 1;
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

    /// Returns a description of what was lost.
    pub fn lose_power(&mut self, node: NodeIndex, seed: u64, is_silent: bool) -> Result<String> {
        ask!(self, Command::PowerLoss { node, seed, is_silent }, Description)
    }

    pub fn wipe(&mut self, node: NodeIndex) -> Result<()> {
        self.order(Command::Wipe(node))
    }

    pub fn set_rules(&mut self, rules: Vec<Rule>) -> Result<()> {
        self.order(Command::SetRules(rules))
    }

    pub fn reset_connections(&mut self, node: NodeIndex, of_nodes: bool, of_clients: bool) -> Result<u64> {
        ask!(self, Command::ResetConnections { node, of_nodes, of_clients }, Count)
    }

    pub fn set_clock(&mut self, node: NodeIndex, offset_millis: i64, rate_percent: i32) -> Result<()> {
        self.order(Command::SetClock { node, offset_millis, rate_percent })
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
    pub fn read_file(&mut self, node: NodeIndex, path: &str, offset: u64) -> Result<Vec<u8>> {
        ask!(self, Command::ReadFile { node, path: path.to_owned(), offset }, Bytes)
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

    pub fn watch_log(&mut self, node: NodeIndex, is_watched: bool) -> Result<()> {
        self.order(Command::WatchLog(node, is_watched))
    }

    pub fn inspect(&mut self, node: NodeIndex) -> Result<NodeState> {
        ask!(self, Command::Inspect(node), State)
    }
}
