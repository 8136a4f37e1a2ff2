//! Faults in the transitions that a store begins by itself: moves, hand-overs, compactions and clean-ups.
//!
//! A store makes only a few dozen moves a minute, so those are what a run has to spend. Each transition gets a *chain* of waits,
//! armed on every node, and the chains run side by side. A chain has one *pass* for each occurrence: a few faults at ever later
//! steps.
//!
//! Harm that is done to a move shows only if the move completes, and a coordinator's successor abandons it. So a pass has either
//! faults that the coordinator survives, or one that it does not.

use std::time::Duration;

use plan::{Cue, Role, Script, Waits};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::effects::{Class, Ending};
use super::needs::{Hit, Needs};
use super::steps::Steps;
use super::targets::{self, Form, Target};
use super::{SCRIPT_NAME, Setting, Transitions};

/// How many elections an episode lasts.
const LENGTH: u32 = 18;
pub(super) const LONGEST_EPISODE: Duration = Duration::from_secs(20);
/// The least tried transitions get chains: so many that have several steps, that have one, and that an episode is
/// unlikely to see.
const MAX_CHAINS: [usize; 3] = [7, 3, 4];
const MAX_PASSES: usize = 8;
/// The faults of a pass that a coordinator survives. Each costs about an election, and makes a timeout likelier.
const HITS_A_PASS: usize = 3;
/// By this share of its steps a transition has mostly been decided, so that a successor completes it.
const DECIDED: f64 = 0.85;
const BACKDROP_CHANCE: f64 = 0.6;
const CLOCK_CHANCE: f64 = 0.15;
const EXPOSURE_CHANCE: f64 = 0.6;
/// The share of a minor transition's occurrences that get a pass.
const MINOR_SHARE: f64 = 0.5;
/// Elections between two crashes in tasks, which are too frequent to be crashed every time.
const TASK_GAP: f64 = 6.0;

pub(super) struct Chains<'a> {
    transitions: &'a Transitions,
    setting: &'a Setting<'a>,
    targets: Vec<Target<'a>>,
}

struct Planner<'a> {
    needs: Needs<'a>,
    steps: Steps<'a>,
}

impl<'a> Chains<'a> {
    pub fn new(transitions: &'a Transitions, setting: &'a Setting<'a>) -> Chains<'a> {
        Chains { transitions, setting, targets: Target::all_of(&transitions.behaviour, setting) }
    }

    pub fn share(&self) -> f64 {
        targets::share(&self.targets, &self.transitions.tries, self.setting)
    }

    pub fn length(&self) -> Duration {
        let elections = if self.setting.can_move_data() { LENGTH } else { LENGTH * 2 / 3 };
        (self.setting.election * elections).min(LONGEST_EPISODE)
    }

    pub fn script(&self, length: Duration, rng: &mut ChaCha8Rng) -> Option<Script> {
        let roles =
            (1..=self.setting.plan.store.nodes.min(9)).map(|number| (format!("A{number}"), Role::Any));
        let mut script = Script {
            name: SCRIPT_NAME.to_owned(),
            optional: true,
            roles: roles.collect(),
            ..Script::default()
        };
        self.add_chains(&mut script, self.targets.iter().collect(), length.into(), rng);
        Some(script).filter(|script| !script.steps.is_empty())
    }

    /// Has `script` wait for the transitions that are too rare for episodes of their own, for as long as it lasts anyway.
    pub fn add_to(&self, script: &mut Script, rng: &mut ChaCha8Rng) {
        let ends = script.steps.iter().filter(|step| step.deadline.is_none()).map(|step| step.until.clone());
        let end = ends.max_by_key(|end| script.time_of(end, Waits::Longest));
        if let Some(end) = end.filter(|_| self.setting.can_move_data() && self.share() < 0.5) {
            self.add_chains(
                script,
                self.targets.iter().filter(|target| target.is_rare()).collect(),
                end,
                rng,
            );
        }
    }

    fn add_chains(&self, script: &mut Script, targets: Vec<&Target>, deadline: Cue, rng: &mut ChaCha8Rng) {
        let needs = Needs::new(self.transitions.tries.clone(), self.setting);
        let length = script.time_of(&deadline, Waits::Shortest).unwrap_or_default();
        let rank = |target: &Target| {
            // A line that comes all the time, such as that of an election, is near many faults by chance.
            let by_chance = if target.steps.len() == 1 {
                target.rate_under_faults * length.as_secs_f64() / 4.0
            } else {
                0.0
            };
            (needs.uses_of(target) + 1.0) * by_chance.max(1.0).powi(2) / target.steps.len().pow(2) as f64
        };
        let mut ranked =
            Vec::from_iter(targets.into_iter().map(|it| (rank(it) * rng.random_range(1.0..1.5), it)));
        ranked.sort_by(|(one, _), (other, _)| one.total_cmp(other));
        let mut planner = Planner { needs, steps: Steps { script, setting: self.setting, deadline, rng } };
        let mut room = MAX_CHAINS;
        for (_, target) in ranked {
            let occurrences = target.rate_under_faults * length.as_secs_f64();
            let room = &mut room[if occurrences < 0.5 { 2 } else { usize::from(target.steps.len() == 1) }];
            if *room > 0 {
                *room -= 1;
                planner.add_chain(target, occurrences, length);
            }
        }
    }
}

impl Planner<'_> {
    /// An episode of this `length` is likely to see so many `occurrences`.
    fn add_chain(&mut self, target: &Target, occurrences: f64, length: Duration) {
        let passes = match target.form {
            Form::Task => 2 - usize::from(self.steps.setting.can_move_data()),
            _ if target.is_minor => {
                ((occurrences * MINOR_SHARE).round() as usize).clamp(1, target.steps.len())
            }
            _ => (occurrences.ceil() as usize + 2).min(MAX_PASSES),
        };
        // Or else every chain's first fault would fall in the episode's first move.
        let spare = (1.0 - passes as f64 / occurrences).clamp(0.0, 0.6) * self.steps.rng.random::<f64>();
        let mut from = Cue::from(Duration::from_millis(length.mul_f64(spare).as_millis() as u64));
        if let Some(kind) =
            target.provocation.filter(|kind| occurrences < 0.5 && self.steps.setting.allows(*kind, 1))
            && self.steps.rng.random_bool(1.0 / (2.0 + self.needs.uses_of(target).max(0.0)))
            && (!kind.damages_disk() || self.needs.take_damage())
        {
            self.steps.provoke(kind);
        }
        let mut is_outlasted = false;
        for _ in 0..passes {
            let next = match target.form {
                Form::Coordinated => self.add_coordinated_pass(target, &from, &mut is_outlasted),
                Form::Local => self.add_local_pass(
                    target,
                    &Class::at_lines_with_actions(),
                    1 + usize::from(!target.is_minor),
                    &from,
                ),
                Form::Task => self.add_local_pass(target, &[Class::Crash, Class::Maintenance], 1, &from),
            };
            let gap =
                if target.form == Form::Task { self.steps.elections([TASK_GAP; 2]) } else { Duration::ZERO };
            from = next.unwrap_or(from).plus(gap);
        }
    }

    fn plan(&mut self, target: &Target, classes: &[Class], wanted: impl Fn(Hit) -> bool) -> Option<Hit> {
        let hit = self.needs.neediest(target, classes, wanted, self.steps.rng)?;
        Some(self.needs.plan(target, hit))
    }

    /// Such a transition mostly goes on after any fault, so each wait begins at the last heal. Returns when the pass is over.
    fn add_local_pass(
        &mut self,
        target: &Target,
        classes: &[Class],
        count: usize,
        from: &Cue,
    ) -> Option<Cue> {
        let mut hits: Vec<Hit> = Vec::new();
        for _ in 0..count {
            hits.extend(self.plan(target, classes, |new| hits.iter().all(|hit| hit.place != new.place)));
        }
        hits.sort_by_key(|hit| hit.place);
        hits.into_iter().fold(None, |over, hit| {
            let event = self.steps.wait_for(target.steps[hit.place], over.as_ref().unwrap_or(from));
            Some(self.add_hit(target, hit, &event))
        })
    }

    /// While the last coordinator `is_outlasted` by its fault, its group has no other node to spare.
    fn add_coordinated_pass(&mut self, target: &Target, from: &Cue, is_outlasted: &mut bool) -> Option<Cue> {
        let hits = self.plan_coordinated_pass(target, *is_outlasted);
        let (first, last) = (*hits.first()?, *hits.last()?);
        let has_backdrop = !target.is_minor && !*is_outlasted && self.steps.rng.random_bool(BACKDROP_CHANCE);
        *is_outlasted = last.effect.class.is_terminal() && last.effect.ending == Ending::NextOccurrence;

        // The wait for the opening keeps the pass out of the occurrence that the last one was in.
        let opening = target.steps.iter().position(|step| *step == target.opening)?.min(first.place);
        let (mut place, mut event) = (opening, self.steps.wait_for(target.steps[opening], from));
        if has_backdrop && let Some(hit) = self.plan(target, &[Class::Backdrop], |it| it.place == opening) {
            self.steps.add(target, hit, &event, Steps::cue(&event));
        }
        let mut over = None;
        for hit in hits {
            if hit.place != place {
                (place, event) =
                    (hit.place, self.steps.wait_for(target.steps[hit.place], &Steps::cue(&event)));
            }
            over = Some(self.add_hit(target, hit, &event));
        }
        // A crash would lose the messages that are to arrive late.
        if last.effect.ending != Ending::NextOccurrence && self.steps.rng.random_bool(EXPOSURE_CHANCE) {
            match last.effect.class {
                Class::NodeCrashes => self.steps.expose_successor(&event),
                class if class.is_terminal() || last.place + 1 == target.steps.len() => {}
                _ => self.steps.expose_completion(target, &event),
            }
        }
        if last.effect.class.is_terminal() { over } else { Some(Steps::cue(&event)) }
    }

    /// In the order of their steps. Only the last can be terminal.
    fn plan_coordinated_pass(&mut self, target: &Target, must_survive: bool) -> Vec<Hit> {
        let decided = (DECIDED * target.steps.len() as f64).ceil() as usize;
        let may_follow = |earlier: Hit, later: Hit| {
            earlier.place < later.place
                && !earlier.effect.class.is_terminal()
                && (!later.effect.may_depose() || later.place >= decided)
        };
        let mut hits: Vec<Hit> = Vec::new();
        for _ in 0..HITS_A_PASS.min(target.steps.len().div_ceil(3)) {
            let fits = |hit: Hit| {
                !(must_survive && hit.effect.class.is_terminal())
                    && hits.iter().all(|&other| may_follow(other, hit) || may_follow(hit, other))
            };
            hits.extend(self.plan(target, &Class::at_lines_with_actions(), fits));
        }
        hits.sort_by_key(|hit| hit.place);
        hits
    }

    fn add_hit(&mut self, target: &Target, hit: Hit, event: &str) -> Cue {
        let [start, over] = self.steps.add(target, hit, event, Steps::cue(event));
        if target.form != Form::Task
            && self.steps.rng.random_bool(CLOCK_CHANCE)
            && let Some(jump) = self.plan(target, &[Class::Clock], |it| it.place == hit.place)
        {
            // Setting a clock ends the node's freeze, so the fault comes first.
            self.steps.add(target, jump, event, start);
        }
        over
    }
}
