//! What the plan asks for, and was never in force with the skew within its limit. A wide skew may hide stale reads.
//!
//! The nemesis repeats such an episode. But a bound that keeps flapping gives incidents that it hears of too late.

use std::collections::BTreeMap;

use plan::FaultKind;
use results::event_log::IncidentKind;
use results::journal::{Covers, Injection};

use super::fault_windows;
use crate::Facts;
use crate::availability::Spans;

const WHAT: &str = "the skew bound was over tester.skew_limit during every";

/// Only a run's last segment owes every fault of the plan.
pub(super) fn shortfalls(facts: &Facts) -> Vec<String> {
    let (faults, is_tested) = (&facts.plan.faults, had_narrow_skew(facts));
    let owes_kinds = faults.require_every_kind || !fault_windows(facts).any(|(fault, _)| is_tested(fault));
    let kinds = untested(facts, |fault| Some(fault.fault.kind()).filter(|_| owes_kinds));
    let aims = |name: &dyn Fn(FaultKind, Covers) -> Option<String>| {
        untested(facts, |fault| {
            name(fault.fault.kind(), fault.covers).filter(|_| !kinds.contains(&fault.fault.kind()))
        })
    };
    let targets = aims(&|kind, covers| {
        let target = covers.target.filter(|target| faults.named_targets(kind).contains(target))?;
        Some(format!("{kind} with the target \"{target}\""))
    });
    let shapes = aims(&|kind, covers| {
        let shape = covers.shape.filter(|shape| faults.named_shapes(kind).contains(shape))?;
        Some(format!("{kind} with the shape \"{shape}\""))
    });
    let scripts = (facts.journal.scripts_met(&facts.plan))
        .filter(|(_, runs)| !runs.iter().any(|run| run.faults.iter().all(&is_tested)))
        .map(|(script, _)| format!("run of the script \"{}\"", script.name));
    let all = kinds.iter().map(FaultKind::to_string).chain(targets).chain(shapes).chain(scripts);
    all.filter(|_| facts.harm.is_none()).map(|what| format!("{WHAT} {what}")).collect()
}

/// The kinds that a result must not show as tested, in a run that does not owe them.
pub(crate) fn kinds_left_out(facts: &Facts) -> impl Iterator<Item = (FaultKind, String)> {
    let kinds =
        untested(facts, |fault| Some(fault.fault.kind()).filter(|_| !facts.plan.faults.require_every_kind));
    kinds.into_iter().map(|kind| (kind, format!("{WHAT} fault of this kind")))
}

/// Each `class` of faults of which none had a narrow skew.
fn untested<Class: Ord>(facts: &Facts, class: impl Fn(&Injection) -> Option<Class>) -> Vec<Class> {
    let (mut was_tested, is_tested) = (BTreeMap::<Class, bool>::new(), had_narrow_skew(facts));
    for (class, fault) in fault_windows(facts).filter_map(|(fault, _)| Some((class(fault)?, fault))) {
        *was_tested.entry(class).or_default() |= is_tested(fault);
    }
    was_tested.into_iter().filter(|(_, was_tested)| !was_tested).map(|(class, _)| class).collect()
}

fn had_narrow_skew(facts: &Facts) -> impl Fn(&Injection) -> bool {
    let incidents = facts.incidents();
    let wide = incidents.iter().filter(|incident| incident.kind == IncidentKind::WideSkew);
    let wide: Spans = wide.map(|incident| incident.during()).collect();
    move |fault| fault.window.is_none_or(|window| wide.touching(window).is_empty())
}
