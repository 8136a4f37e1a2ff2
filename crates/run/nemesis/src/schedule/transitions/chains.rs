//! Faults in the transitions that a store begins by itself: moves, hand-overs, compactions and clean-ups.
//!
//! Nobody knows which comes next, or on which node. So each wait is armed on every node, for the least tried step of several
//! transitions at once, and the first to occur gets the fault. A rare step thus costs no time, and is met the first time that an
//! earlier fault provokes it. Several chains of such waits run side by side, since a transition that survives a lost message can
//! still meet a crash at a later step.

use std::time::Duration;

use plan::{Anchor, Cue, Event, FaultKind, Names, Occurrence, Party, Role, Script, Step};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use results::events::{LOG_LINES, may_announce_a_crash};
use results::journal::Episode;
use results::transitions::{Cause, Occurrences};

use super::effects::{Class, EFFECTS, Effect, sized};
use super::{SCRIPT_NAME, Setting, Transitions, Tries};

/// The classes that share each chain. A failure ends the transition, so those take turns.
const CHAINS: [&[Class]; 3] =
    [&[Class::NodeFails, Class::OthersFail], &[Class::MessageLost], &[Class::Stall]];
const FAULTS_A_CHAIN: usize = 8;
/// How many elections an episode lasts.
const LENGTH: u32 = 12;
const LONGEST_EPISODE: Duration = Duration::from_secs(20);
/// Steps that have been tried more are added to a wait until it is likely to end within this many elections.
const LIKELY_WAIT: f64 = 4.0;
/// A transition that occurs at least this often is worth waiting for.
const WORTH_WAITING: Duration = Duration::from_secs(5);
/// A step that finds no room within this time has missed its event.
const PROMPT: Duration = Duration::from_millis(100);
/// File operations get crash points, so here each counts as having had this many tries.
const FILE_OPERATION_HANDICAP: f64 = 1.5;

pub(super) struct Chains<'a> {
    setting: &'a Setting<'a>,
    /// With the likely tries of the script so far.
    tries: Tries,
    targets: Vec<Target<'a>>,
    effects: Vec<&'static Effect>,
}

/// A transition.
struct Target<'a> {
    /// Occurrences a second.
    rate: f64,
    steps: Vec<&'a str>,
}

pub(super) fn count_tries(episode: &Episode, tries: &mut Tries) {
    let steps = episode.script.steps.iter().zip(&episode.faults).enumerate();
    for (index, (step, _)) in steps.filter(|(_, (_, injection))| injection.begun.is_some()) {
        let Anchor::Event(event) = &step.at.after else { continue };
        let name = event.rsplit_once('-').map(|(effect, _)| effect);
        if let Some(effect) = EFFECTS.iter().find(|effect| Some(effect.name) == name) {
            episode.events_that_timed(index).into_iter().for_each(|kind| tries.add(kind, effect.name, 1.0));
        }
    }
}

/// A line such as "lost the connection" only reports a fault, and other episodes aim at a node's recovery.
fn is_a_step(kind: &str, seen: &Occurrences) -> bool {
    3 * seen.by(Cause::Load) >= seen.total()
        && !may_announce_a_crash(kind, false)
}

impl<'a> Chains<'a> {
    pub fn new(transitions: &'a Transitions, setting: &'a Setting<'a>) -> Chains<'a> {
        let behaviour = &transitions.behaviour;
        let target = |sequence: Vec<(&'a str, Duration)>| {
            let kinds = sequence.into_iter().map(|(kind, _)| kind);
            let steps: Vec<_> = kinds.filter(|kind| is_a_step(kind, &behaviour.kinds[*kind])).collect();
            Some(Target { rate: steps.iter().map(|kind| behaviour.rate_of(kind)).reduce(f64::max)?, steps })
        };
        Chains {
            setting,
            tries: transitions.tries.clone(),
            targets: behaviour.sequences().into_iter().filter_map(target).collect(),
            effects: EFFECTS.iter().filter(|effect| effect.is_allowed(setting)).collect(),
        }
    }

    /// The share of a run's time that these episodes should get. It grows with the number of frequent steps that the store
    /// logs, and shrinks as they meet every effect. Only a store with shards has much to coordinate without a fault.
    pub fn share(&self) -> f64 {
        let worth = |target: &Target| {
            let lines = target.steps.iter().filter(|step| step.starts_with(LOG_LINES));
            let rounds = |step| {
                EFFECTS.iter().map(|effect| self.tries.of(step, effect.name)).sum::<f64>()
                    / EFFECTS.len() as f64
            };
            let untried: f64 = lines.map(|step| 1.0 / (1.0 + rounds(step)).sqrt()).sum();
            untried * (target.rate * WORTH_WAITING.as_secs_f64()).min(1.0)
        };
        let steps: f64 = self.targets.iter().map(worth).sum();
        if self.setting.shards.len() > 1 {
            (steps / (steps + 4.0)).min(0.8)
        } else {
            (steps / (steps + 25.0)).min(0.3)
        }
    }

    pub fn length(&self) -> Duration {
        (self.setting.election * LENGTH).min(LONGEST_EPISODE)
    }

    pub fn script(mut self, time_left: Duration, rng: &mut ChaCha8Rng) -> Option<Script> {
        let length = self.length().min(time_left.checked_sub(self.setting.election * 3)?);
        let length = Some(Duration::from_millis(length.as_millis() as u64))
            .filter(|it| *it >= self.setting.election)?;
        let roles = (1..=self.setting.plan.store.nodes.min(9))
            .map(|number| (format!("A{number}"), Role::Any))
            .collect();
        let mut script = Script { name: SCRIPT_NAME.to_owned(), optional: true, roles, ..Script::default() };
        let mut ends = CHAINS.map(|_| Cue::default());
        for _ in 0..FAULTS_A_CHAIN {
            for (classes, end) in CHAINS.iter().zip(&mut ends) {
                if let Some((effect, steps)) = self.choose(classes, rng) {
                    *end = self.add(&mut script, effect, steps, (end, length), rng);
                }
            }
        }
        Some(script).filter(|script| !script.steps.is_empty())
    }

    /// How much `effect` and its class have been tried at `step`.
    fn use_of(&self, step: &str, effect: &Effect) -> f64 {
        let alike = self.effects.iter().filter(|other| other.class == effect.class);
        let of_class: f64 = alike.map(|other| self.tries.of(step, other.name)).sum();
        let handicap = if step.starts_with(LOG_LINES) { 0.0 } else { FILE_OPERATION_HANDICAP };
        of_class + handicap + 2.0 * self.tries.of(step, effect.name)
    }

    /// An effect of one of these `classes`, and the steps to wait for: at most one of each transition, since the earliest
    /// would hide the others.
    fn choose(&mut self, classes: &[Class], rng: &mut ChaCha8Rng) -> Option<(&'static Effect, Vec<String>)> {
        let effects: Vec<_> = self.effects.iter().filter(|effect| classes.contains(&effect.class)).collect();
        let effect =
            **rand::seq::IndexedRandom::choose_weighted(&effects[..], rng, |effect| effect.weight).ok()?;
        let least_tried = |target: &Target<'a>| {
            let uses = target
                .steps
                .iter()
                .map(|&step| (self.use_of(step, effect) + rng.random_range(0.0..0.3), step));
            uses.min_by(|(one, _), (other, _)| one.total_cmp(other))
                .map(|(uses, step)| (uses, step, target.rate))
        };
        let mut steps: Vec<_> = self.targets.iter().filter_map(least_tried).collect();
        steps.sort_by(|(one, ..), (other, ..)| one.total_cmp(other));
        let (least, wanted) = (steps.first()?.0, 1.0 / (LIKELY_WAIT * self.setting.election.as_secs_f64()));
        let mut total = 0.0;
        steps.retain(|&(uses, _, rate)| {
            let is_kept = total < wanted || uses < least + 0.5;
            total += if is_kept { rate } else { 0.0 };
            is_kept
        });
        steps
            .iter()
            .filter(|_| total > 0.0)
            .for_each(|(_, step, rate)| self.tries.add(step, effect.name, rate / total));
        Some((effect, steps.into_iter().map(|(_, step, _)| step.to_owned()).collect()))
    }

    /// Adds a wait for one of `steps`, `from` that cue until `length` into the script, and the effect. Returns when that is over.
    fn add(
        &self,
        script: &mut Script,
        effect: &Effect,
        steps: Vec<String>,
        (from, length): (&Cue, Duration),
        rng: &mut ChaCha8Rng,
    ) -> Cue {
        let event = format!("{}-{}", effect.name, script.events.len() + 1);
        let (nodes, hold) =
            (Names(vec![Names::ALL.to_owned()]), self.setting.kinds.contains(&FaultKind::Pause));
        let on = Occurrence::Node { nodes, matches: steps, nth: 1, hold };
        script.events.insert(
            event.clone(),
            Event { on, from: from.clone(), within: length, deadline: Some(length.into()) },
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
