//! Gives some of the search's turns to faults that take a whole region or zone, which no draw of roles would hit.

use std::time::Duration;

use plan::{FaultKind, Names, Plan, Script, Shape, Step, Target};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use results::journal::{Episode, Nodes, Origin, names};

use super::draw::{duration, fault};
use super::{Scheduler, Situation, Turn};

/// What befalls a data centre or its links, the likeliest to expose a bug first.
const KINDS: [FaultKind; 6] = [
    FaultKind::Partition,
    FaultKind::PowerLoss,
    FaultKind::LinkHold,
    FaultKind::Kill,
    FaultKind::Delay,
    FaultKind::PacketLoss,
];
/// The search's own episodes between two of these.
const EPISODES_BETWEEN: u32 = 3;
/// The names of these scripts begin with it.
const NAME: &str = "outage: ";

#[derive(Clone)]
pub(super) struct Locations<'a, S> {
    plan: &'a Plan,
    scheduler: S,
    /// Each kind in each location that it may take, in the order in which they are tried.
    outages: Vec<(FaultKind, &'a String, Nodes)>,
    tried: usize,
    episodes_since: u32,
}

impl<'a, S> Locations<'a, S> {
    pub fn among(scheduler: S, plan: &'a Plan) -> Self {
        let (mut outages, mut rng) = (Vec::new(), ChaCha8Rng::seed_from_u64(plan.seed));
        for kind in KINDS.into_iter().filter(|kind| plan.faults.leaves_to_the_search(*kind)) {
            for target in [Target::Region, Target::Zone] {
                let mut locations = plan.locations_for(kind, target);
                locations.shuffle(&mut rng);
                outages.extend(locations.into_iter().map(|(name, nodes)| (kind, name, nodes)));
            }
        }
        Locations { plan, scheduler, outages, tried: 0, episodes_since: EPISODES_BETWEEN - 1 }
    }

    /// A script in place of that of `turn`.
    fn outage(&self, turn: &Turn, situation: &Situation) -> Option<Script> {
        let is_due = self.episodes_since >= EPISODES_BETWEEN && situation.under_way.is_empty();
        if !is_due || !turn.is_dispensable() || turn.origin != Origin::Search {
            return None;
        }
        let (kind, name, nodes) = &self.outages[self.tried.checked_rem(self.outages.len())?];
        let mut rng = ChaCha8Rng::seed_from_u64(turn.seed);
        let length = duration(&mut rng, self.plan.faults.hold);
        let fault = fault(self.plan, *kind, nodes.clone(), Shape::Isolate, &mut rng);
        (turn.quiet + length <= situation.time_left).then(|| Script {
            name: format!("{NAME}{kind} of {name}"),
            optional: true,
            steps: vec![Step::new(Duration::ZERO, length, fault.map(|nodes| Names(names(nodes))))],
            ..Script::default()
        })
    }
}

impl<S: Scheduler> Scheduler for Locations<'_, S> {
    fn propose(&self, situation: &Situation) -> Option<Turn> {
        let turn = self.scheduler.propose(situation)?;
        Some(match self.outage(&turn, situation) {
            Some(script) => Turn { script, ..turn },
            None => turn,
        })
    }

    fn observe(&mut self, episode: &Episode) {
        self.scheduler.observe(episode);
        if episode.stands() && episode.origin == Origin::Search {
            let is_outage = episode.script.name.starts_with(NAME);
            self.tried += usize::from(is_outage);
            self.episodes_since = if is_outage { 0 } else { self.episodes_since + 1 };
        }
    }
}
