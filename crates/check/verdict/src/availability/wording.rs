//! What a result says of a limit that was not met.

use history::{Class, Interval, Time};
use results::event_log::Subject;
use results::journal::{Nodes, names};
use results::spans::length;
use results::{StoreFailure, StoreFailureKind};

use super::limit::Doubt;
use super::silence::{Silence, What};
use crate::Facts;

/// `nodes` is empty unless the evidence singles some out.
pub(super) fn failure(facts: &Facts, what: &What, nodes: &Nodes, during: Interval) -> StoreFailure {
    let limit = facts.plan.store.ready.heal;
    let (timeline, mut suspects) = (facts.timeline(), nodes.clone());
    let detail = match what {
        What::Readiness { last_answer, silent } => {
            // A node with a damaged disk may rightly refuse, and so keep a store that serves from being ready.
            let damaged = timeline.unrepaired();
            if silent.as_ref().is_some_and(|silent| silent.is_subset(&damaged)) {
                suspects = damaged;
            }
            format!(": {last_answer:.400}")
        }
        _ => ", although no fault was in force".to_owned(),
    };
    let crashing = timeline.crashing(during);
    let subject = if crashing.is_empty() { "the store".to_owned() } else { names(&crashing).join(" ") };
    let evidence = format!(
        "{subject} did not recover: {} within {limit:?} (store.ready.heal){detail}",
        what.on(nodes, &facts.plan)
    );
    let suspects = [crashing, suspects].into_iter().find(|nodes| !nodes.is_empty());
    let suspects = suspects.unwrap_or_else(|| facts.plan.store.node_ids().collect());
    let silent = if let What::Readiness { silent: Some(silent), .. } = what {
        silent & &suspects
    } else {
        Nodes::new()
    };
    let failure = StoreFailure::new(StoreFailureKind::NoRecovery, suspects, during, evidence);
    StoreFailure { silent_nodes: silent.into_iter().collect(), ..failure }
}

/// For a wait that began at `since`.
pub(super) fn doubt(facts: &Facts, what: &What, nodes: &Nodes, since: Time, doubt: Doubt) -> String {
    let (limit, timeout) = (facts.plan.store.ready.heal, facts.plan.workload.timeout);
    let (lack, context) = lack_and_context(facts, what, nodes, since);
    let late = format!("{lack} within {limit:?} (store.ready.heal) {context}");
    match doubt {
        Doubt::NotAwaited => {
            format!("{lack} {context}, and the run went on before the store's limit had ended")
        }
        Doubt::OnlyWithoutLoad => format!(
            "{lack} under load {context}: the store served only while the load was paused. Lower workload.rate or \
             workload.workers, or raise workload.timeout"
        ),
        Doubt::LateRestart => format!(
            "{late}, but nodes whose disks had failed or been full in an earlier episode were still owed a restart, \
             which a correct store may need; to see whether the last episode before that restart is the cause, replay \
             it alone from schedule.toml"
        ),
        Doubt::NeverServed => {
            let hint = match what {
                What::Service(_) if !nodes.is_empty() => {
                    r#". If only the leader serves clients, set store.serves = "leader""#
                }
                _ if matches!(what.class(), Some(Class::Size(_))) => {
                    ". If the store limits the size of a value, lower workload.value_size"
                }
                _ => "",
            };
            format!(
                "{late}, but the whole store had never served, so the plan or the adapter may be wrong{hint}"
            )
        }
        Doubt::ServedLate(after) => format!(
            "{late}: it succeeded only after it had failed or waited for {after:.1?}, but the tester had not watched \
             it fail for one whole limit. Raise store.ready.heal if the store may take that long"
        ),
        Doubt::Starved => format!(
            "{late}, but the tester had not watched it fail for one whole limit, which ran slowly since a machine was \
             starved of CPU time. Run less beside the store"
        ),
        Doubt::Unwatched => format!(
            "{late}, but the tester did not watch it fail for one whole limit: the nemesis had stopped waiting, a \
             process of the tester stalled or was replaced, or a machine was out"
        ),
        Doubt::EmptyAnswers => format!(
            "{late}. An answer with nothing in it is legal, so the store is not blamed. If it may deliver that late, raise \
             store.ready.heal"
        ),
        Doubt::Erratic => format!(
            "{late}, but that could be chance, since other requests too succeeded only after many tries. If the store \
             is overloaded, lower workload.rate or raise workload.timeout"
        ),
        Doubt::NotSingledOut => format!(
            "{late}, but that could be chance, since too few requests for other keys succeeded. If the store is \
             overloaded, lower workload.rate or raise workload.timeout. Otherwise raise store.ready.heal"
        ),
        Doubt::NotProbed => format!(
            "{late}, but the tester's own load or clients may be the cause: not every driver had paused its load and \
             could reach the nodes for a quarter of the limit. Lower workload.rate, or raise store.ready.heal"
        ),
        Doubt::HardlyAsked => format!(
            "{late}, but too few such requests failed, up to the limit's end, to blame the store. Raise \
             store.ready.heal or workload.workers, or lower workload.timeout from {timeout:?}"
        ),
    }
}

pub(super) fn tried_again(facts: &Facts, Silence { what, during, .. }: &Silence) -> String {
    let (lack, context) = lack_and_context(facts, what, &what.node().into_iter().collect(), during.from);
    format!(
        "Tried again, since a machine was starved of CPU time: {lack} for {:.1?} {context}.",
        length(*during)
    )
}

fn lack_and_context(facts: &Facts, what: &What, nodes: &Nodes, since: Time) -> (String, String) {
    let context = match what {
        What::Key(Subject { is_final: true, .. }) => "after the load".to_owned(),
        _ => context(facts, since),
    };
    let lack = match what {
        What::Readiness { .. } => "the store was not ready".to_owned(),
        _ => what.on(nodes, &facts.plan).to_string(),
    };
    (lack, context)
}

pub(super) fn given_up(facts: &Facts, write: &Subject) -> String {
    let (lack, limit) =
        (What::Key(write.clone()).on(&Nodes::new(), &facts.plan).to_string(), facts.plan.store.ready.heal);
    format!("{lack} after the load, although it was retried for {limit:?} (store.ready.heal)")
}

/// For a recovery that was owed `by` then.
pub(super) fn unconfirmed(facts: &Facts, by: Time) -> String {
    format!("the whole store was not seen to serve the load {}", context(facts, by))
}

/// For shards that owed a write `by` then.
pub(super) fn unwritten_shards(facts: &Facts, by: Time) -> String {
    format!("not every shard was seen to take a write {}", context(facts, by))
}

/// As in "after kill of n2".
fn context(facts: &Facts, time: Time) -> String {
    facts
        .journal
        .faults_before(time)
        .map_or("before any fault".to_owned(), |faults| format!("after {faults}"))
}
