//! Which episode comes next.
//!
//! A [`Scheduler`] proposes scripts and observes what came of them. It takes no part in a verdict, so no heuristic here
//! can cause a false alarm. Its state follows from the episodes that it has observed, which are all in the journal, so a
//! new nemesis continues a search by showing them to a new scheduler.

mod absence;
mod ageing;
mod aim;
mod background;
mod choices;
mod crashes;
mod damage;
mod disk_failures;
mod draft;
mod draw;
pub(crate) mod early_jumps;
mod failovers;
mod families;
mod fast_clocks;
mod idle_stretches;
mod interruptions;
mod knowledge;
mod learned;
mod locations;
mod owed;
mod preludes;
mod rare_steps;
mod rejoin;
mod restores;
mod rotation;
mod rounds;
mod search;
mod situation;
mod thread_stalls;
mod timed_actions;
mod transitions;

use std::time::Duration;

use plan::{Plan, Script, Strategy};
use results::journal::{Covers, Episode, Origin};
use serde::{Deserialize, Serialize};

use self::ageing::Ageing;
use self::locations::Locations;
use self::owed::Owed;
use self::rounds::Rounds;
use self::search::Search;

pub use self::learned::Learned;
pub use self::rounds::Schedule;
pub use self::situation::Situation;
pub(crate) use self::situation::{damages_a_disk, keeps_to_its_shard};

pub trait Scheduler: Send + Sync {
    /// Returns `None` if there is nothing more to do. A turn is proposed again until one of its episodes counts.
    fn propose(&self, situation: &Situation) -> Option<Turn>;

    /// Called once for each episode that has ended, in order.
    fn observe(&mut self, episode: &Episode);
}

/// A scheduler that can be copied, so that a batch can be taken back without showing every episode to a new one.
pub(crate) trait Copyable: Scheduler {
    fn copy<'a>(&self) -> Box<dyn Copyable + 'a>
    where
        Self: 'a;
}

impl<S: Scheduler + Clone> Copyable for S {
    fn copy<'a>(&self) -> Box<dyn Copyable + 'a>
    where
        Self: 'a,
    {
        Box::new(self.clone())
    }
}

/// One script, and what is needed to run it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    pub script: Script,
    pub origin: Origin,
    /// For each step that is a single drawn fault, the named target and shape that it covers. Empty for other scripts.
    pub covers: Vec<Covers>,
    /// How long no fault is injected before this turn.
    pub quiet: Duration,
    /// Whether the plan requires this turn, so that the run is invalid without it.
    pub is_required: bool,
    /// Whether the plan itself asked for its leaders and followers. If not, and the adapter can't
    /// say who leads, any node will do.
    pub needs_named_roles: bool,
    /// The seed for the choices that are made only when the turn runs.
    pub seed: u64,
}

impl Turn {
    /// One that the search has drawn.
    fn searched(script: Script, quiet: Duration, seed: u64) -> Turn {
        let (origin, covers) = (Origin::Search, Vec::new());
        Turn { script, origin, covers, quiet, is_required: false, needs_named_roles: false, seed }
    }

    /// Whether the search drew it, so that the run is valid whatever the store reaches of it.
    pub(crate) fn is_dispensable(&self) -> bool {
        self.script.optional
            && !self.is_required
            && !matches!(self.origin, Origin::Rounds | Origin::MissingKind)
    }
}

/// The scheduler that `plan` asks for.
pub fn scheduler(plan: &Plan) -> Box<dyn Scheduler + '_> {
    copyable_scheduler(plan)
}

pub(crate) fn copyable_scheduler(plan: &Plan) -> Box<dyn Copyable + '_> {
    match plan.faults.scheduler {
        Strategy::Search => {
            Box::new(Owed::after(Locations::among(Ageing::among(Search::new(plan), plan), plan), plan))
        }
        Strategy::Rounds => Box::new(Owed::after(Rounds::new(Schedule::new(plan)), plan)),
    }
}
