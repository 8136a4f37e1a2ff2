//! Which step is to meet which effect next.
//!
//! Two minutes have room for about a fifth of the pairs. But a bug's window mostly spans a few steps, and any effect of the right
//! class opens it. So a try also counts a little for the steps on either side, and for the other effects of its class, which
//! spreads the tries evenly over both.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::effects::{Class, EFFECTS, Effect};
use super::targets::{Form, Target};
use super::{Setting, Tries};
use crate::peer_names::names_a_node;

/// What a try counts for at the next step.
const NEIGHBOUR: f64 = 0.3;
/// How much more a class weighs at a step that has never met it, so that its first try comes before others' repeats.
const UNTRIED: f64 = 3.0;
/// What an effect's try counts for at the transition's other steps.
const ELSEWHERE: f64 = 0.3;
/// The weight of a coordinator's first step, when nothing has happened yet. It rises to 1 by the middle of the transition.
const FIRST_STEP: f64 = 0.35;
const LAST_STEP: f64 = 0.5;
/// Runs that divide the search form at most this many parts. More would be left with only the least likely effects.
const MAX_PARTS: u32 = 8;

/// An effect at the step that has this `place` in its transition.
#[derive(Clone, Copy)]
pub(super) struct Hit {
    pub place: usize,
    pub effect: &'static Effect,
}

pub(super) struct Needs<'a> {
    setting: &'a Setting<'a>,
    /// With the hits that have been planned so far.
    tries: Tries,
    effects: Vec<&'static Effect>,
}

impl<'a> Needs<'a> {
    pub fn new(tries: Tries, setting: &'a Setting<'a>) -> Needs<'a> {
        Needs {
            setting,
            tries,
            effects: EFFECTS.iter().filter(|effect| effect.is_allowed(setting)).collect(),
        }
    }

    /// The mean number of faults that the `target`'s steps have met.
    pub fn uses_of(&self, target: &Target) -> f64 {
        let of_step =
            |step: &&str| self.effects.iter().map(|effect| self.tries.of(step, effect.name)).sum::<f64>();
        target.steps.iter().map(of_step).sum::<f64>() / target.steps.len() as f64
    }

    /// The hit that is furthest behind its weight, of those that are `wanted`.
    pub fn neediest(
        &self,
        target: &Target,
        classes: &[Class],
        wanted: impl Fn(Hit) -> bool,
        rng: &mut ChaCha8Rng,
    ) -> Option<Hit> {
        let cells =
            (0..target.steps.len()).flat_map(|place| classes.iter().map(move |&class| (place, class)));
        let is_possible = |hit: Hit| wanted(hit) && self.weight(target, hit) > 0.0;
        let of_cell = |(place, class): (usize, Class)| {
            let hits = || self.hits(place, class);
            let uses = |at: usize| hits().map(|hit| self.uses(target, Hit { place: at, ..hit })).sum::<f64>();
            let urgency = if uses(place) == 0.0 { UNTRIED } else { 1.0 };
            let uses = uses(place) + NEIGHBOUR * (uses(place.wrapping_sub(1)) + uses(place + 1));
            ((place, class), uses, urgency * hits().map(|hit| self.weight(target, hit)).sum::<f64>())
        };
        let (place, class) = furthest_behind(
            cells.filter(|&(place, class)| self.hits(place, class).any(is_possible)).map(of_cell),
            rng,
        )?;
        let of_hit = |hit: Hit| {
            let anywhere: f64 =
                (0..target.steps.len()).map(|place| self.uses(target, Hit { place, ..hit })).sum();
            let uses = self.uses(target, hit) + self.uses_by_other_parts(target, hit) + ELSEWHERE * anywhere;
            (hit, uses, self.weight(target, hit))
        };
        furthest_behind(self.hits(place, class).filter(|hit| is_possible(*hit)).map(of_hit), rng)
    }

    /// Counts a `hit` that is to be in the script.
    pub fn plan(&mut self, target: &Target, hit: Hit) -> Hit {
        self.tries.add(target.steps[hit.place], hit.effect.name, 1.0);
        if hit.effect.kind.damages_disk() {
            self.take_damage();
        }
        hit
    }

    /// Returns whether the script may still damage a disk. Nobody knows where a hit will fall, so it may do that only once.
    pub fn take_damage(&mut self) -> bool {
        self.effects.extract_if(.., |effect| effect.kind.damages_disk()).count() > 0
    }

    fn hits(&self, place: usize, class: Class) -> impl Iterator<Item = Hit> {
        self.effects
            .iter()
            .filter(move |effect| effect.class == class)
            .map(move |&effect| Hit { place, effect })
    }

    fn uses(&self, target: &Target, Hit { place, effect }: Hit) -> f64 {
        target.steps.get(place).map_or(0.0, |step| self.tries.of(step, effect.name))
    }

    /// The runs of a hunt can't see each other's tries. So each hit is one part's, and the others count it as tried.
    fn uses_by_other_parts(&self, target: &Target, Hit { place, effect }: Hit) -> f64 {
        let Some(part) = self.setting.plan.faults.prior.part else { return 0.0 };
        let parts = part.of.clamp(1, MAX_PARTS);
        let hash =
            BuildHasherDefault::<DefaultHasher>::default().hash_one((target.steps[place], effect.name));
        if hash as u32 % parts == part.index % parts { 0.0 } else { f64::from(parts) / 2.0 }
    }

    fn weight(&self, target: &Target, Hit { place, effect }: Hit) -> f64 {
        let knows_its_peer = !self.setting.can_move_data() || names_a_node(target.steps[place]);
        let progress = place as f64 / target.steps.len() as f64;
        let of_step = match target.form {
            Form::Coordinated if place + 1 == target.steps.len() => LAST_STEP,
            Form::Coordinated => (FIRST_STEP + 2.0 * progress * (1.0 - FIRST_STEP)).min(1.0),
            Form::Local if place == 0 && target.is_announced => FIRST_STEP / 2.0,
            Form::Local | Form::Task => 1.0,
        };
        effect.weight(target.form, knows_its_peer) * of_step
    }
}

/// Of values with their uses and weights. A value's first use comes when about half of one is due.
fn furthest_behind<T>(values: impl Iterator<Item = (T, f64, f64)>, rng: &mut ChaCha8Rng) -> Option<T> {
    let rank = |(value, uses, weight): (T, f64, f64)| ((uses + rng.random_range(0.15..0.6)) / weight, value);
    let ranked = values.filter(|(.., weight)| *weight > 0.0).map(rank);
    ranked.min_by(|(one, _), (other, _)| one.total_cmp(other)).map(|(_, value)| value)
}
