//! The transitions that a store begins by itself, and how much of a run they deserve.

use std::time::Duration;

use plan::FaultKind;
use results::events::{LEADER_CHANGE, PLACEMENT_CHANGE, is_file_operation, may_announce_a_crash};
use results::transitions::{Behaviour, Cause};

use super::effects::EFFECTS;
use super::{Setting, Tries};
use crate::peer_names::names_a_node;

/// A transition that occurs at least this often is worth an episode's wait.
const WORTH_WAITING: Duration = Duration::from_secs(5);
/// One that occurs this often is worth a trigger in other episodes.
const WORTH_ARMING: Duration = Duration::from_secs(120);
/// Fewer lines of one node mostly report what is over.
const FEWEST_ORDERS: usize = 3;
/// How many steps a change of placement stands for, in a store that logs none.
const STEPS_OF_A_SILENT_MOVE: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Form {
    /// One node has all its steps, and does not say which nodes it gives orders to. It may lead a group that the adapter does
    /// not show, such as a placement service.
    Coordinated,
    /// Its steps are on the nodes that they concern.
    Local,
    /// File operations, between which nothing passes from node to node.
    Task,
}

#[derive(Clone)]
pub(super) struct Target<'a> {
    pub form: Form,
    /// In their order. There is at least one.
    pub steps: Vec<&'a str>,
    /// The first step that nearly every occurrence has.
    pub opening: &'a str,
    /// Occurrences a second, of the store left alone and of the run so far.
    rate: f64,
    pub rate_under_faults: f64,
    /// Whether it has been seen while no fault was in force or had just been.
    is_unprovoked: bool,
    /// Whether it is a lone step, or what a coordinator does when a more frequent transition has failed.
    pub is_minor: bool,
    /// Whether its first step is only a coordinator's announcement, just before that begins a transition of its own.
    pub is_announced: bool,
    pub provocation: Option<FaultKind>,
}

impl<'a> Target<'a> {
    pub fn all_of(behaviour: &'a Behaviour, setting: &Setting) -> Vec<Target<'a>> {
        let mut targets = Vec::new();
        for mut sequence in behaviour.sequences() {
            // A kill at a store's last words would hide its crash. A line that other steps follow is not those.
            while sequence.pop_if(|(kind, _)| may_announce_a_crash(kind, false)).is_some() {}
            let (operations, lines): (Vec<_>, Vec<_>) =
                sequence.into_iter().map(|(kind, _)| kind).partition(|kind| is_file_operation(kind));
            let is_an_order = |line: &&str| {
                let is_beside = |other: &&str| !names_a_node(other) && behaviour.share_a_node(line, other);
                !names_a_node(line) && lines.iter().any(is_beside)
            };
            let is_coordinated =
                setting.can_move_data() && lines.iter().copied().filter(is_an_order).count() >= FEWEST_ORDERS;
            let (orders, mut others): (Vec<_>, Vec<_>) =
                lines.iter().partition(|line| is_coordinated && is_an_order(line));
            // A task's one line reports it.
            others.retain(|_| operations.is_empty() || lines.len() > 1);
            let parts = [(Form::Coordinated, orders), (Form::Local, others), (Form::Task, operations)];
            targets.extend(parts.into_iter().filter_map(|(form, steps)| Target::new(form, steps, behaviour)));
        }
        // Other episodes aim at the elections that they cause.
        let is_shown = |target: &Target| [LEADER_CHANGE, PLACEMENT_CHANGE].contains(&target.opening);
        targets.retain(|target| !is_shown(target) || target.is_unprovoked && setting.can_move_data());
        let mut coordinated =
            Vec::from_iter(targets.iter_mut().filter(|target| target.form == Form::Coordinated));
        coordinated.sort_by(|one, other| other.rate_under_faults.total_cmp(&one.rate_under_faults));
        let main = coordinated.first().map(|target| target.opening);
        coordinated.into_iter().skip(1).for_each(|target| target.is_minor = !target.is_unprovoked);
        for target in &mut targets {
            target.is_announced =
                main.is_some_and(|opening| behaviour.share_a_node(target.steps[0], opening));
        }
        let logs_its_moves =
            targets.iter().any(|it| it.is_unprovoked && it.coordination() > STEPS_OF_A_SILENT_MOVE);
        targets
            .iter_mut()
            .filter(|it| it.opening == PLACEMENT_CHANGE)
            .for_each(|it| it.is_minor = logs_its_moves);
        targets
    }

    /// A line such as "lost the connection" only reports a fault, and other episodes aim at a node's recovery.
    fn new(form: Form, mut steps: Vec<&'a str>, behaviour: &'a Behaviour) -> Option<Target<'a>> {
        let (seen, lenience) = (|kind: &str| &behaviour.kinds[kind], if steps.len() > 1 { 5 } else { 3 });
        let is_a_step = |kind: &&str| lenience * seen(kind).by(Cause::Load) >= seen(kind).total();
        if form != Form::Coordinated || !steps.iter().any(is_a_step) {
            steps.retain(is_a_step);
        }
        let most = steps.iter().map(|kind| seen(kind).total()).max()?;
        let opening = *steps.iter().find(|kind| seen(kind).total() >= most - most / 5)?;
        Some(Target {
            form,
            opening,
            rate: steps.iter().map(|kind| behaviour.rate_of(kind)).reduce(f64::max)?,
            rate_under_faults: behaviour.rate_under_faults_of(opening),
            is_unprovoked: steps.iter().any(|kind| seen(kind).in_calm > 0),
            is_minor: steps.len() == 1,
            is_announced: false,
            provocation: behaviour.provocation_of(opening),
            steps,
        })
    }

    /// Whether it coordinates something, but too seldom to be waited for.
    pub fn is_rare(&self) -> bool {
        let [least, most] = [WORTH_ARMING, WORTH_WAITING].map(|period| period.as_secs_f64().recip());
        self.coordination() > 1.5 && self.is_unprovoked && (least..most).contains(&self.rate)
    }

    /// About how many steps of coordination it has. A lone line mostly reports what is over.
    fn coordination(&self) -> f64 {
        match self.opening {
            _ if self.form == Form::Task => 0.0,
            LEADER_CHANGE => 0.0,
            PLACEMENT_CHANGE => STEPS_OF_A_SILENT_MOVE,
            _ => self.steps.len() as f64 - 0.5,
        }
    }
}

/// The share of a run's time for episodes that only disturb these `targets`. A transition counts for less once its steps have
/// met every effect.
pub(super) fn share(targets: &[Target], tries: &Tries, setting: &Setting) -> f64 {
    let frequent_steps = |target: &Target| {
        let uses =
            target.steps.iter().flat_map(|step| EFFECTS.iter().map(|effect| tries.of(step, effect.name)));
        let rounds = uses.sum::<f64>() / (target.steps.len() * EFFECTS.len()) as f64;
        let frequency = (target.rate * WORTH_WAITING.as_secs_f64()).min(1.0);
        target.coordination() * frequency.powi(2) / (1.0 + rounds).sqrt()
    };
    let steps: f64 = targets.iter().map(frequent_steps).sum();
    if setting.can_move_data() {
        (steps / (steps + 3.0)).min(0.88)
    } else {
        (steps / (steps + 25.0)).min(0.1)
    }
}
