//! Faults in the transitions that a store begins by itself: moves, hand-overs, compactions and clean-ups.
//!
//! Nobody knows which comes next, or on which node. So each wait is armed on every node, for the least tried step of several
//! transitions at once, and the first to occur gets the fault. A rare step thus costs no time, and is met the first time that an
//! earlier fault provokes it. Several chains of such waits run side by side, since a transition that survives a lost message can
//! still meet a crash at a later step.

use std::cmp::Reverse;
use std::iter::repeat;
use std::time::Duration;

use plan::{Anchor, Cue, Event, FaultKind, Names, Occurrence, Party, Role, Script, Step, Waits};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use results::journal::{Episode, Injection};

use super::effects::{Class, EFFECTS, Effect, sized};
use super::targets::{self, Target};
use super::{SCRIPT_NAME, Setting, Transitions, Tries};

struct Chain {
    classes: &'static [Class],
    faults: usize,
    /// How many elections pass between one fault and the wait for the next.
    gap: u32,
    /// The transitions are dealt out to this many such chains, so that a frequent one does not use up the faults.
    copies: usize,
}

/// A failure ends the transition, so those take turns. Checkpoints are so frequent that crashes in them need gaps.
const CHAINS: [Chain; 4] = [
    Chain { classes: FAILURES, faults: 5, gap: 0, copies: 2 },
    Chain { classes: &[Class::MessageLost], faults: 8, gap: 0, copies: 1 },
    Chain { classes: &[Class::Stall], faults: 5, gap: 0, copies: 1 },
    Chain { classes: &[Class::Crash], faults: 2, gap: 4, copies: 1 },
];
const FAILURES: &[Class] = &[Class::NodeFails, Class::OthersFail];
const BESIDE_ANOTHER_SCRIPT: Chain = Chain {
    classes: &[Class::NodeFails, Class::OthersFail, Class::MessageLost, Class::Stall],
    faults: 2,
    gap: 0,
    copies: 1,
};
/// The earliest step that a wait names hides the others, but the transition may be past that one already.
const STEPS_A_TRANSITION: usize = 2;
const STEPS_A_WAIT: usize = 12;
/// How many elections an episode lasts.
const LENGTH: u32 = 12;
const LONGEST_EPISODE: Duration = Duration::from_secs(20);
/// Steps that have been tried more are added to a wait until it is likely to end within this many elections.
const LIKELY_WAIT: f64 = 10.0;
/// A step that finds no room within this time has missed its event.
const PROMPT: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct Chains<'a> {
    setting: &'a Setting<'a>,
    /// With the likely tries of the script so far.
    tries: Tries,
    targets: Vec<Target<'a>>,
    effects: Vec<&'static Effect>,
}

/// An effect that the store never met counts for less, and so does one that a failure at the same event may have hidden.
pub(super) fn count_tries(episode: &Episode, tries: &mut Tries) {
    let hit = |(step, injection): (&Step, &Injection)| {
        let wait = episode.wait_for(&step.at.after).filter(|_| injection.begun.is_some())?;
        let name = wait.event.rsplit_once('-')?.0;
        let effect = EFFECTS.iter().find(|effect| effect.name == name)?;
        Some((effect, wait.found.as_ref()?, wait.ended, injection.not_reached))
    };
    let hits: Vec<_> = episode.script.steps.iter().zip(&episode.faults).filter_map(hit).collect();
    for &(effect, (node, kind), at, is_unmet) in &hits {
        let is_hidden = !FAILURES.contains(&effect.class)
            && hits.iter().any(|(other, (victim, _), then, _)| {
                other.class == Class::NodeFails
                    && victim == node
                    && at.since(*then).max(then.since(at)) < PROMPT
            });
        tries.add(kind, effect.name, if is_unmet || is_hidden { 0.25 } else { 1.0 });
    }
}

impl<'a> Chains<'a> {
    pub fn new(transitions: &'a Transitions, setting: &'a Setting<'a>) -> Chains<'a> {
        Chains {
            setting,
            tries: transitions.tries.clone(),
            targets: Target::all_of(&transitions.behaviour),
            effects: EFFECTS.iter().filter(|effect| effect.is_allowed(setting)).collect(),
        }
    }

    pub fn share(&self) -> f64 {
        targets::share(&self.targets, &self.tries, self.setting)
    }

    pub fn length(&self) -> Duration {
        (self.setting.election * LENGTH).min(LONGEST_EPISODE)
    }

    /// Early in a run little is known, so an episode is no longer than the `run` so far.
    pub fn script(mut self, run: Duration, time_left: Duration, rng: &mut ChaCha8Rng) -> Option<Script> {
        let length = self.length().min(run).min(time_left.checked_sub(self.setting.election * 3)?);
        let length = Some(whole_milliseconds(length)).filter(|it| *it >= self.setting.election)?;
        let roles = (1..=self.setting.plan.store.nodes.min(9))
            .map(|number| (format!("A{number}"), Role::Any))
            .collect();
        let mut script = Script { name: SCRIPT_NAME.to_owned(), optional: true, roles, ..Script::default() };
        self.add_chains(&mut script, &CHAINS, &length.into(), rng);
        Some(script).filter(|script| !script.steps.is_empty())
    }

    /// Has `script` wait for the transitions that are too rare for episodes of their own, for as long as it lasts anyway.
    pub fn add_to(mut self, script: &mut Script, rng: &mut ChaCha8Rng) {
        let ends = script.steps.iter().filter(|step| step.deadline.is_none()).map(|step| step.until.clone());
        let end = ends.max_by_key(|end| script.time_of(end, Waits::Longest));
        if let Some(end) = end.filter(|_| self.setting.can_move_data() && self.share() < 0.5) {
            self.targets.retain(Target::is_rare);
            self.add_chains(script, &[BESIDE_ANOTHER_SCRIPT], &end, rng);
        }
    }

    fn add_chains(&mut self, script: &mut Script, chains: &[Chain], deadline: &Cue, rng: &mut ChaCha8Rng) {
        self.targets.sort_by_key(|target| Reverse(target.steps_for(Class::NodeFails).0.len()));
        for (chain, copy) in chains.iter().flat_map(|chain| repeat(chain).zip(0..chain.copies)) {
            let mut from = Cue::default();
            for _ in 0..chain.faults {
                if let Some((effect, steps)) = self.choose(chain, copy, rng) {
                    let gap = whole_milliseconds(self.setting.election * chain.gap);
                    from = self.add(script, effect, steps, [&from, deadline], rng).plus(gap);
                }
            }
        }
    }

    /// How much `effect` and its class have been tried at `step`.
    fn use_of(&self, step: &str, effect: &Effect) -> f64 {
        let alike = self.effects.iter().filter(|other| other.class == effect.class);
        alike.map(|other| self.tries.of(step, other.name)).sum::<f64>()
            + 2.0 * self.tries.of(step, effect.name)
    }

    /// The next effect of this `copy` of `chain`, and the steps to wait for.
    fn choose(
        &mut self,
        chain: &Chain,
        copy: usize,
        rng: &mut ChaCha8Rng,
    ) -> Option<(&'static Effect, Vec<String>)> {
        let effects: Vec<_> =
            self.effects.iter().filter(|effect| chain.classes.contains(&effect.class)).collect();
        let effect = **effects.choose_weighted(rng, |effect| effect.weight).ok()?;
        let mut steps = Vec::new();
        for target in self.targets.iter().skip(copy).step_by(chain.copies) {
            let (own, handicap) = target.steps_for(effect.class);
            let uses = |step| self.use_of(step, effect) + handicap + rng.random_range(0.0..0.3);
            let mut own: Vec<_> = own.iter().copied().map(uses).zip(own.iter().copied()).collect();
            own.sort_by(|(one, _), (other, _)| one.total_cmp(other));
            let count = STEPS_A_TRANSITION.min(own.len().div_ceil(4));
            steps.extend(own[..count].iter().map(|&(uses, step)| (uses, step, target.rate / count as f64)));
        }
        steps.sort_by(|(one, ..), (other, ..)| one.total_cmp(other));
        let (least, wanted) = (steps.first()?.0, 1.0 / (LIKELY_WAIT * self.setting.election.as_secs_f64()));
        let (mut total, mut count) = (0.0, 0);
        steps.retain(|&(uses, _, rate)| {
            let has_room = count < if rate < wanted / 10.0 { STEPS_A_WAIT / 2 } else { STEPS_A_WAIT };
            let is_kept = has_room && (total < wanted || uses < least + 0.5);
            (total, count) = if is_kept { (total + rate, count + 1) } else { (total, count) };
            is_kept
        });
        for (_, step, rate) in steps.iter().filter(|_| total > 0.0) {
            self.tries.add(step, effect.name, (rate / total).sqrt());
        }
        Some((effect, steps.into_iter().map(|(_, step, _)| step.to_owned()).collect()))
    }

    /// Adds a wait for one of `steps`, `from` that cue until the `deadline`, and the effect. Returns when that is over.
    fn add(
        &self,
        script: &mut Script,
        effect: &Effect,
        steps: Vec<String>,
        [from, deadline]: [&Cue; 2],
        rng: &mut ChaCha8Rng,
    ) -> Cue {
        let event = format!("{}-{}", effect.name, script.events.len() + 1);
        let (nodes, hold) =
            (Names(vec![Names::ALL.to_owned()]), self.setting.kinds.contains(&FaultKind::Pause));
        let on = Occurrence::Node { nodes, matches: steps, nth: 1, hold };
        script.events.insert(
            event.clone(),
            Event { on, from: from.clone(), within: LONGEST_EPISODE, deadline: Some(deadline.clone()) },
        );

        let roles: Vec<String> = script.roles.keys().cloned().collect();
        let start_of = |step: &String| Cue::from(Anchor::Start(step.clone()));
        let named =
            |name: &String, within, step| Step { name: Some(name.clone()), within: Some(within), ..step };
        let (name, fault) = (format!("at-{event}"), effect.fault(&event, &roles, self.setting, rng));
        let mut until = start_of(&name).plus(effect.length(self.setting, rng));
        if effect.ends_in_a_reset {
            let reset =
                sized(FaultKind::ConnectionReset, &Names(vec![Party::Node.of(&event)]), self.setting, rng);
            let name = format!("after-{event}");
            script.steps.push(named(
                &name,
                PROMPT,
                Step::new(until, start_of(&name).plus(Step::SHORTEST), reset),
            ));
            until = start_of(&name);
        }
        // A disk's fault begins only with the node's next request.
        let within = if effect.kind.needs_fuse() { PROMPT * 3 } else { PROMPT };
        script.steps.push(named(&name, within, Step::new(Anchor::Event(event), until, fault)));
        Anchor::End(name).into()
    }
}

fn whole_milliseconds(duration: Duration) -> Duration {
    Duration::from_millis(duration.as_millis() as u64)
}
