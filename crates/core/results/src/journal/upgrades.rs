//! An upgrade stays, so a later attempt at its script can't make up for a fault that it missed.

use plan::{ActionKind, Fault, Plan, Script};

use crate::journal::{Episode, Injection, Journal};

impl Journal {
    /// The faults that the plan's scripts lay over an upgrade, and that it missed in an attempt which did not count.
    pub(super) fn missed_by_upgrades(&self, plan: &Plan) -> Vec<String> {
        let mut reasons = Vec::new();
        for (turn, script) in plan.faults.scripts.iter().enumerate().filter(|(_, script)| !script.optional) {
            let attempts: Vec<&Episode> = self.episodes.iter().filter(|each| each.turn == turn).collect();
            let Some((last, earlier)) = attempts.split_last() else { continue };
            let upgrades = last.faults.iter().enumerate().filter(|(_, each)| is(each, ActionKind::Upgrade));
            for (step, upgrade) in upgrades {
                let does = |each: &Injection, kind| {
                    is(each, kind) && each.begun.is_some() && !each.nodes().is_disjoint(&upgrade.nodes())
                };
                let is_undone =
                    |attempt: &Episode| attempt.faults.iter().any(|each| does(each, ActionKind::Downgrade));
                let first = earlier
                    .iter()
                    .find(|attempt| does(&attempt.faults[step], ActionKind::Upgrade) && !is_undone(attempt));
                reasons.extend(first.and_then(|attempt| missed(script, attempt, step)).map(|fault| {
                    format!(
                        "{upgrade} was done without {fault} in the script \"{}\", and a retry can't do that upgrade again",
                        script.name
                    )
                }));
            }
        }
        reasons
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
