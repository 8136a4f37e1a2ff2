//! The processes of one program that take new clients.
//!
//! There is one, until the driver suspects that its connections to the store are broken for good. Once it has started, a
//! *spare* then gets every other client, and the first of the two to succeed is kept. The other is watched until it has answered
//! its operations, since one that it never answers may hide a damaged reply.

use super::process::Process;

#[derive(Default)]
pub struct Instances {
    current: Option<Process>,
    spare: Option<Process>,
    replaced: Vec<Process>,
    is_spares_turn: bool,
}

impl Instances {
    /// Calls `start` if there is no live process.
    pub fn current(&mut self, start: impl FnOnce() -> anyhow::Result<Process>) -> anyhow::Result<Process> {
        match self.current.as_ref().filter(|process| process.is_alive()) {
            Some(process) => Ok(process.clone()),
            None => Ok(self.current.insert(start()?).clone()),
        }
    }

    pub fn for_a_client(
        &mut self,
        start: impl FnOnce() -> anyhow::Result<Process>,
    ) -> anyhow::Result<Process> {
        self.is_spares_turn = !self.is_spares_turn;
        let spare = self
            .spare
            .clone()
            .filter(|spare| self.is_spares_turn && spare.is_alive() && spare.has_answered());
        spare.map_or_else(|| self.current(start), Ok)
    }

    pub fn set_spare(&mut self, spare: Option<Process>) {
        self.replaced.extend(std::mem::replace(&mut self.spare, spare));
        self.replaced.retain(Process::owes_an_answer);
    }

    pub fn spare(&self) -> Option<Process> {
        self.spare.clone()
    }

    /// Ends the choice between two processes, as when the store has answered an operation of `process`.
    pub fn keep_only(&mut self, process: &Process) {
        if self.spare.is_some() && self.has(process) {
            self.make_current(process);
        }
        self.replaced.retain(Process::owes_an_answer);
    }

    /// Replaces the others with `process`, even if one of them was kept in its place meanwhile.
    pub fn make_current(&mut self, process: &Process) {
        let both = [self.current.replace(process.clone()), self.spare.take()];
        self.replaced.extend(both.into_iter().flatten());
        self.replaced.retain(|other| !other.is(process) && other.owes_an_answer());
    }

    pub fn is_busy(&self) -> bool {
        self.current.iter().chain(&self.spare).any(Process::is_busy)
    }

    pub fn is_starting(&self) -> bool {
        self.current.as_ref().is_some_and(|process| !process.has_answered())
    }

    pub fn take_stop(&self) -> bool {
        self.current.iter().chain(&self.spare).any(Process::take_stop)
    }

    pub fn has(&self, process: &Process) -> bool {
        self.current.iter().chain(&self.spare).any(|known| known.is(process))
    }

    pub fn all(&self) -> Vec<Process> {
        self.current.iter().chain(&self.spare).chain(&self.replaced).cloned().collect()
    }

    pub fn take_all(&mut self) -> Vec<Process> {
        std::mem::take(self).all()
    }
}
