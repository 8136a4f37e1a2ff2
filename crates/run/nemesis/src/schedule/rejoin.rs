//! How an episode's last absent nodes return to a whole cluster.
//!
//! No quorum waits for them, so this is the cheap time to make their catch-up hard. Whatever that harms shows only once they
//! lead, so the next episode is then a rotation in which they carry.

use plan::Cue;
use results::journal::Nodes;

use super::absence::Absent;
use super::background::serve_past_a_checkpoint;
use super::choices::Axis;
use super::damage::{self, Files};
use super::draft::Draft;
use super::interruptions::{Activity, disturb_catch_up, disturb_tasks};

/// What a node that returns has to catch up from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    Behind,
    FarBehind,
    /// The node led, and so has writes that it must give up.
    Deposed,
    DeposedAndFarBehind,
    Damaged,
}

impl State {
    /// Returns how the nodes are likely to catch up. A state that took long to reach is owed an exposure.
    pub fn note(self, draft: &mut Draft) -> Activity {
        let is_rebuilt = !matches!(draft.note(Axis::State, self), State::Behind | State::Deposed);
        if draft.note(Axis::OwesExposure, is_rebuilt) { Activity::Rebuild } else { Activity::CatchUp }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Rejoin {
    /// The nodes are left alone, and need not lead next.
    Plain,
    FromTheLog,
    FromASnapshot,
    Damaged,
}

impl Rejoin {
    pub fn choose(draft: &mut Draft, absent: &Absent) -> Rejoin {
        let was_replaced = f64::from(!absent.absence.may_keep_the_lead());
        let values = [
            (Rejoin::Plain, 8.5),
            (Rejoin::FromTheLog, 1.0 * was_replaced),
            (Rejoin::FromASnapshot, 3.2 * was_replaced * f64::from(draft.knowledge.can_time_a_long_lag())),
            (Rejoin::Damaged, 5.0 * was_replaced * f64::from(damage::is_allowed(draft, &absent.nodes))),
        ];
        draft.choose(Axis::Rejoin, values).unwrap_or(Rejoin::Plain)
    }

    /// Ends the episode. The others have `served` by then, and the `absent` nodes will catch up from one of the `sources`.
    pub fn draw(self, draft: &mut Draft, absent: &Absent, has_led: bool, sources: &Nodes, served: &Cue) {
        let (nodes, is_far_behind) = (&absent.nodes, self == Rejoin::FromASnapshot);
        let mut end = served.clone();
        if is_far_behind {
            end = serve_past_a_checkpoint(draft, &(&draft.all() - nodes), sources, served);
            if draft.chance(0.5) {
                disturb_tasks(draft, sources, served, &end);
            }
        }
        let mut back = absent.end(draft, &end);
        let mut state = match (has_led, is_far_behind) {
            (false, false) => State::Behind,
            (false, true) => State::FarBehind,
            (true, false) => State::Deposed,
            (true, true) => State::DeposedAndFarBehind,
        };
        if self == Rejoin::Damaged
            && let Some(damage) = damage::inflict(draft, nodes, Files::Checkpoints, &back)
        {
            (end, back, state) = (damage.start, damage.end, State::Damaged);
        }
        let (activity, ready) = (state.note(draft), draft.ready(&back));
        if draft.note(Axis::OwesExposure, self != Rejoin::Plain) {
            disturb_catch_up(draft, activity, nodes, [&end, &ready], false);
        }
        draft.end_at(&ready);
    }
}
