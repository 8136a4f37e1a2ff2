//! An upgrade stays, so a later attempt at its script can't make up for a fault that it missed. Only a fresh cluster can.

use plan::{ActionKind, Fault, Plan, Script};

use crate::journal::{Episode, Injection, Journal};

impl Journal {
    /// The faults that the plan's scripts lay over an upgrade, and that it missed in an attempt which did not count.
    pub(super) fn missed_by_upgrades(&self, plan: &Plan) -> Vec<String> {
        let of_turn = |turn| {
            let attempts = Vec::from_iter(self.episodes.iter().filter(|each| each.turn == turn));
            let (last, earlier) = attempts.split_last()?;
            Some(last.spent_upgrades(earlier, plan))
        };
        (0..plan.faults.scripts.len()).filter_map(of_turn).flatten().collect()
    }
}

impl Episode {
    /// Describes each upgrade of this episode's script that one of the `void` attempts at it has done already, without a
    /// fault that the plan lays over that upgrade. The attempts are in order.
    pub fn spent_upgrades(&self, void: &[&Episode], plan: &Plan) -> Vec<String> {
        let Some(script) = plan.faults.scripts.get(self.turn).filter(|script| !script.optional) else {
            return Vec::new();
        };
        let spent = |(step, upgrade): (usize, &Injection)| {
            let does = |each: &Injection, kind| {
                is(each, kind) && each.begun.is_some() && !each.nodes().is_disjoint(&upgrade.nodes())
            };
            let is_undone =
                |attempt: &Episode| attempt.faults.iter().any(|each| does(each, ActionKind::Downgrade));
            let first = void
                .iter()
                .find(|attempt| does(&attempt.faults[step], ActionKind::Upgrade) && !is_undone(attempt))?;
            Some(format!(
                "{upgrade} was done without {} in the script \"{}\", and a retry can't do that upgrade again",
                missed(script, first, step)?,
                script.name
            ))
        };
        self.faults
            .iter()
            .enumerate()
            .filter(|(_, each)| is(each, ActionKind::Upgrade))
            .filter_map(spent)
            .collect()
    }
}

fn is(injection: &Injection, kind: ActionKind) -> bool {
    matches!(&injection.fault, Fault::Action { name, .. } if ActionKind::of(name) == kind)
}

/// A fault that `script` lays over its step of this `index`, and that did not take effect in time in this `attempt`.
/// Or else any that deviated from the script.
fn missed<'a>(script: &Script, attempt: &'a Episode, index: usize) -> Option<&'a Injection> {
    let is_missed = |(other, fault): &(usize, &Injection)| {
        fault.deviation.is_some()
            || *other != index
                && script.overlap(&script.steps[index], &script.steps[*other]).is_some()
                && (!fault.took_effect()
                    || fault.missed_steps.contains(&index)
                    || attempt.faults[index].missed_steps.contains(other))
    };
    attempt.faults.iter().enumerate().find(is_missed).map(|(_, fault)| fault)
}
