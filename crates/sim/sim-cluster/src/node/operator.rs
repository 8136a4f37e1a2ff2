//! An operator's commands inside a node. They have the store's files and network, and see the shared folder too.

use anyhow::{Context, Result};
use fault_protocol::{Evidence, ExitStatus, NodeCommand};
use node_model::command::{keep_end, outcome};
use sim_supervisor::{GuestId, Simulation, Stream};

use super::Node;

/// A command beside the running store, with which it is paused or killed.
pub struct SideCommand {
    pub guest: GuestId,
    /// The end of its stdout, and of its stderr.
    printed: [Vec<u8>; 2],
    status: Option<ExitStatus>,
}

impl Node {
    pub(super) fn command(&mut self, simulation: &mut Simulation, command: NodeCommand) -> Result<Evidence> {
        let (evidence, prelude) = match command {
            NodeCommand::Begin(command) => return self.begin_command(simulation, &command),
            NodeCommand::Poll => {
                let command = self.side_command.as_ref().context("no command has begun")?;
                return Ok(outcome(command.status.as_ref(), command.printed.each_ref()));
            }
            NodeCommand::Cancel => {
                return self
                    .cancel_command(simulation)
                    .map(|()| Evidence::confirmed("the command was killed"));
            }
            NodeCommand::ProbePrelude => return Ok(self.store.preparation.probe_prelude()),
            NodeCommand::Restore(command) => (self.wipe(simulation)?, command),
            NodeCommand::Repair(command) => match self.store.preparation.refusal_of_a_repair() {
                Some(refusal) => return Ok(refusal),
                None => (self.probe_dead(simulation)?, command),
            },
        };
        if evidence.confirmed {
            self.store.preparation.set_prelude(prelude);
        }
        Ok(evidence)
    }

    fn begin_command(&mut self, simulation: &mut Simulation, command: &[String]) -> Result<Evidence> {
        self.cancel_command(simulation)?;
        self.side_command = None;
        if !self.store.is_running() || self.store.is_preparing() {
            return Ok(Evidence::unconfirmed("the store is not running"));
        }
        let guest = simulation.spawn(self.store.guest_spec(self.index, command, true))?;
        simulation.close_stdin(guest);
        self.side_command = Some(SideCommand { guest, printed: Default::default(), status: None });
        self.note(format_args!("started the command `{:.200}`", command.join(" ")));
        Ok(Evidence::confirmed("the command has begun"))
    }

    fn cancel_command(&mut self, simulation: &mut Simulation) -> Result<()> {
        Ok(self.side_command.iter().try_for_each(|command| simulation.kill_guest(command.guest).map(drop))?)
    }

    pub(super) fn note_commands_output(&mut self, stream: Stream, bytes: Vec<u8>) {
        if let Some(command) = &mut self.side_command {
            command.printed[stream as usize].extend(bytes);
            keep_end(&mut command.printed[stream as usize]);
        }
    }

    pub(super) fn note_commands_exit(
        &mut self,
        simulation: &mut Simulation,
        status: ExitStatus,
    ) -> Result<()> {
        self.note(format_args!("the command ended, with {status}"));
        self.side_command.iter_mut().for_each(|command| command.status = Some(status.clone()));
        self.cancel_command(simulation)
    }
}
