//! Has a store make its transitions sooner, if its plan says that its clocks may run much too fast.
//!
//! The store's own timers limit how many faults a run can land: the rest between two moves, an election, a request's timeout.
//! With every node's clock 90% fast, a store made 1.7 times as many moves. That is an ordinary `clock-rate` fault, within what
//! the plan tolerates, and is healed before any recovery is judged.
//!
//! But a quicker move meets fewer of the load's writes, and its steps are harder to hit. So only half of a run is hastened.

use std::collections::BTreeMap;
use std::time::Duration;

use history::NodeId;
use plan::{Fault, FaultKind, Names, Script, Step, Store};
use results::journal::Episode;
use sandbox::{GENTLE_SLEW_PERCENT, STEEPEST_SLEW_PERCENT};

use super::Setting;

const STEP_NAME: &str = "haste";
/// The clocks get about this far ahead at most, so that a long run is mostly at their true rate.
const MAX_LEAD: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Haste {
    /// What each node's clock has gained in this run, before any slew.
    gained: BTreeMap<NodeId, Duration>,
    /// The part of that in the scripts which are made here.
    gained_in_transitions: Duration,
}

impl Haste {
    pub fn observe(&mut self, episode: &Episode) {
        for (step, injection) in episode.script.steps.iter().zip(&episode.faults) {
            if let (Fault::ClockRate { nodes, percent }, Some(window)) = (&injection.fault, injection.window)
                && *percent > STEEPEST_SLEW_PERCENT.into()
            {
                let gain = window.until.since(window.from) * percent.unsigned_abs() / 100;
                nodes.iter().for_each(|node| *self.gained.entry(*node).or_default() += gain);
                self.gained_in_transitions += gain * u32::from(step.name.as_deref() == Some(STEP_NAME));
            }
        }
    }

    /// How fast clocks are to run in the next episode of a `run` that has lasted so long.
    pub fn percent(&self, store: &Store, run: Duration) -> Option<u8> {
        let percent = store.groups().iter().map(|group| group.tolerates.clock_rate_percent()).min()?;
        let limit = MAX_LEAD + run * GENTLE_SLEW_PERCENT.into() / 200;
        // At a lesser rate the slew would take back all that was gained.
        (percent > STEEPEST_SLEW_PERCENT && self.gained.values().all(|gained| *gained < limit))
            .then_some(percent)
    }

    /// The script of this `length` that `draw` makes, for a store that is as quick as it can be made. The `run` has lasted so long.
    pub fn script(
        &self,
        setting: &Setting,
        run: Duration,
        length: Duration,
        draw: impl FnOnce(&Setting, Duration) -> Option<Script>,
    ) -> Option<Script> {
        let (store, length) = (&setting.plan.store, Duration::from_millis(length.as_millis() as u64));
        let is_due = |percent: &u8| {
            setting.allows(FaultKind::ClockRate, store.nodes)
                && self.gained_in_transitions < run * u32::from(*percent) / 200
        };
        let Some(percent) = self.percent(store, run).filter(is_due) else {
            return draw(setting, length);
        };
        // Disks and the network are no quicker.
        let election = setting.election.div_f64(1.0 + 0.008 * f64::from(percent));
        let mut script = draw(&Setting { election, ..*setting }, length)?;
        let fault = Fault::ClockRate { nodes: Names(vec![Names::ALL.to_owned()]), percent: percent.into() };
        script
            .steps
            .push(Step { name: Some(STEP_NAME.to_owned()), ..Step::new(Duration::ZERO, length, fault) });
        Some(script)
    }
}
