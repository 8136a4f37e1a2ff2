//! Operator actions in the middle of what their node is doing: a catch-up, a start or a checkpoint.
//!
//! A maintenance task and a recovery often replace the same files, and each is tested alone. An action on a timer all but
//! never meets a step that lasts for milliseconds. So this family provokes the work, and begins the action at one of its
//! steps. Which step and which action is left to [`super::transitions`], which knows the pairs that have been tried.

use std::time::Duration;

use plan::{Cue, Fault, FaultKind};
use results::journal::Nodes;

use super::absence::Absence;
use super::background::serve_past_a_checkpoint;
use super::choices::Axis;
use super::crashes::hardest_stop;
use super::draft::{Draft, LEADER, VICTIM};
use super::failovers::followers_with_a_quorum;
use super::interruptions::Activity;
use super::rejoin::State;
use super::transitions::actions_of_a_node;

/// A request takes several round trips to arrive. Syncs that are so slow keep the node at its work until then.
const STALLS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(200));

pub(super) fn action_in_a_transition(draft: &mut Draft) -> Option<()> {
    let name =
        actions_of_a_node(draft.plan).pop().filter(|_| draft.allows(FaultKind::Action, &[LEADER].into()))?;
    let can_lag = f64::from(followers_with_a_quorum(draft).is_some());
    let activities = [
        (Activity::Rebuild, 3.0 * can_lag * f64::from(draft.knowledge.can_time_a_long_lag())),
        (Activity::CatchUp, can_lag),
        (Activity::Start, 1.0),
        (Activity::Task, 1.5 * f64::from(!draft.knowledge.checkpoint_events().is_empty())),
    ];
    let (activity, begin) = (draft.choose(Axis::Transition, activities)?, Cue::default());
    let victim = Nodes::from([if can_lag > 0.0 { VICTIM } else { LEADER }]);
    let (nodes, from, deadline) = match activity {
        Activity::Task => (draft.all(), begin.clone(), begin.plus(draft.checkpoint_limit())),
        Activity::Start => {
            let kind = hardest_stop(draft, &victim)?;
            let stop = draft.apply(kind, &victim, &begin, Duration::ZERO);
            (victim, stop.start, draft.ready(&stop.end))
        }
        _ => {
            let absent = Absence::plain(draft, &victim)?.begin(draft, &victim, &begin);
            let (state, end) = match activity {
                Activity::Rebuild => {
                    let others = &draft.all() - &victim;
                    (
                        State::FarBehind,
                        serve_past_a_checkpoint(draft, &others, &[LEADER].into(), &absent.start),
                    )
                }
                _ => (State::Behind, absent.start.plus(draft.moment())),
            };
            let back = absent.end(draft, &end);
            state.note(draft);
            (victim, end, draft.ready(&back))
        }
    };

    let (step, action) =
        (draft.step_of(activity, &nodes, &from, &deadline), Fault::Action { name, nodes: nodes.clone() });
    let may_stall = draft.allows(FaultKind::SlowDisk, &[LEADER].into())
        && draft.plan.faults.tuned_size(FaultKind::SlowDisk).is_none();
    if may_stall && draft.choose(Axis::Stall, [(true, 2.0), (false, 1.0)])? {
        let by = draft.between(STALLS.0, STALLS.1);
        let stall = draft.inject_at_node_of(&step, "stall", Fault::SlowDisk { nodes: nodes.clone(), by });
        draft.heal(&stall, &step.plus(by * 3));
    }
    let done = draft.inject_at_node_of(&step, "timed-action", action).end;
    // What the two have left wrong on the disk shows at the next start.
    let one = Nodes::from_iter(nodes.first().copied());
    if let Some(kind) = hardest_stop(draft, &one).filter(|_| draft.chance(0.5)) {
        let (stop, at) = (draft.fault(kind, &one), done.plus(draft.moment()));
        let stop = draft.inject_at_node_of(&step, kind.name(), stop);
        draft.put_off(&stop, &at);
    }
    Some(())
}
