//! Gives a checker's successor a machine of its own, from the fleet's free ones if the run has lost a machine.
//!
//! A successor starts at once, wherever there is most room. But it then reads the whole record again, which takes all of a
//! core for up to an hour, and would starve the roles beside it. So while it has little to lose, it is moved.
//!
//! A spare is not in the run's spec, so nobody watches its health. It therefore hosts only checkers, whose host can't excuse or
//! blame the store. A successor of the leader finds a spare that was never set up in the run's claim.

use std::collections::BTreeSet;

use agent::Place;
use anyhow::{Result, bail};
use coordination::{Machine, MachineName, RoleKind, Turn};

use crate::run::Run;

impl Run {
    /// Sets up a free machine in place of one of the tester's that is lost. `None` if the run can give up no machine.
    pub(crate) async fn take_spare(&self) -> Result<Option<Place>> {
        let (layout, health) = (self.machines.layout(), self.world.record_health());
        let candidates = self.machines.candidates(&self.run_spec, RoleKind::Recorder);
        let for_recorders = candidates.iter().filter(|it| !it.is_sick && it.suspicion.is_none()).count();
        // The lost machine may yet come back, with frames that no other has or to host a recorder.
        let is_missed =
            health.short_frames > 0 || health.has_gap || for_recorders <= self.run_spec.policy().copies;
        if layout.places.len() >= self.run_spec.machines.len() || is_missed {
            return Ok(None);
        }
        let agent = self.machines.agent(&self.context.machine)?;
        let keep: BTreeSet<MachineName> = layout.places.iter().map(|it| it.machine.name.clone()).collect();
        let is_new = |machine: &Machine| {
            !keep.contains(&machine.name)
                && machine.build == self.run_spec.machines[0].build
                && !self.run_spec.has_machine(&machine.name)
        };
        let spare_in = |turn| match turn {
            Turn::Granted(held) => Ok(Vec::into_iter(held).find(is_new)),
            Turn::Waiting(queue) => bail!("the fleet has no spare ({queue})"),
        };
        let spare = match spare_in(agent.take_turn().await?)? {
            None => spare_in(agent.take_spare(keep.clone()).await?)?,
            found => found,
        };
        let Some(spare) = spare else { return Ok(None) };
        let place = self.machines.readmit(spare, Vec::new(), &layout, &self.run_spec).await?;
        // A checker does not use the private network, and the other agents take no peer that their grant did not name.
        Ok(Some(Place { tunnel: None, ..place }))
    }
}
