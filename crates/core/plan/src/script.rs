//! Faults with their timing written out.
//!
//! A script is the only thing that the nemesis knows how to run. Those that a plan writes, those that
//! are drawn from the seed and those that a finished run saves are all of this one type.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::NodeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Anchor, Cue, Event, Fault, Names, NodeGroup, Occurrence, Party, Store};

/// A sequence of faults that begins and ends with a healthy store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Script {
    /// The script's name in results.
    pub name: String,
    /// The earliest time into the load at which the script begins. The idle stretches of earlier scripts don't count.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub start: Option<Duration>,
    /// Whether the script repeats for the whole load.
    // On, a bug that shows once in five tries of a one-second script shows in nearly every run of 15 s. Off so that a
    // script, such as one of a saved schedule, runs once as written. Turn it on for a bug that depends on timing, as
    // `shrink` does. See journal/shrinking.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
    /// Names for nodes, such as `{ L = "leader" }`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub roles: BTreeMap<String, Role>,
    /// The shard that roles are chosen from, where 0 is the busiest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<usize>,
    /// The node group that roles are chosen from. Steps can then name the nodes of other groups.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    /// What the steps can wait for.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub events: BTreeMap<String, Event>,
    /// Whether the run is valid even if an event never occurs or a step never affects the store.
    // On, a script may aim at a rare event without making the run invalid; no gain was measured. Off because a pass
    // then does not show that the script's faults and overlaps occurred. Turn it on for a trigger that need not fire in
    // every run. See journal/overlapping-faults.md and journal/bugs/N-24-one-node-confirms-all.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub optional: bool,
    /// Whether an optional script may cut the power of more nodes than `tune.power-loss.targets` allows, or crash more than `tune.kill.targets`.
    // On, the script cuts power as written. Off, since a store that does not sync may then lose data correctly. `shrink`
    // turns it on for what is left of a plan's own scripts. See journal/bugs/D-763-shrink-drops-the-limit-beside-a-script.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ignores_power_limit: bool,
    /// The choices that the search made to draw the script. They have no effect on how it runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(extend("readOnly" = true))]
    pub choices: Vec<String>,
    /// The script's faults.
    pub steps: Vec<Step>,
}

/// Which node a script's name for one is bound to. Where no node fits, a script that is `optional` takes any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// The node that the adapter reports as the leader.
    Leader,
    /// The follower that led most recently.
    PreviousLeader,
    /// The follower whose disk was damaged most recently.
    Damaged,
    /// The follower that was restarted most recently.
    Restarted,
    /// The follower that was cut off or stopped most recently.
    Lagging,
    /// Any node that does not lead.
    Follower,
    Any,
    /// The node that leads when the first step that names it begins. It may have another role too.
    CurrentLeader,
}

/// One fault of a script. Steps may overlap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// Lets other times refer to `NAME.start` and `NAME.end`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// When the fault is injected.
    pub at: Cue,
    /// When the fault is healed.
    pub until: Cue,
    /// How long the fault may take to affect the store. By default, 10 s.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub within: Option<Duration>,
    /// A time that cuts `within` short.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Cue>,
    /// The kind of fault, with its nodes and parameters.
    pub fault: Fault<Names>,
}

/// Which extreme to assume for every wait of a script.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Waits {
    Shortest,
    Longest,
}

impl Script {
    /// The time from the script's beginning to its last heal, if no wait takes any time.
    pub fn length(&self) -> Duration {
        self.length_if(Waits::Shortest)
    }

    pub fn length_if(&self, waits: Waits) -> Duration {
        self.steps.iter().filter_map(|step| self.time_of(&step.until, waits)).max().unwrap_or_default()
    }

    /// For how long the script has the load [idle](Occurrence::Idle).
    pub fn idle_time(&self) -> Duration {
        let stretches = self.events.values().filter(|event| event.on == Occurrence::Idle);
        stretches.fold(Duration::ZERO, |sum, event| sum.saturating_add(event.within))
    }

    pub fn step_named(&self, name: &str) -> Option<(usize, &Step)> {
        self.steps.iter().enumerate().find(|(_, step)| step.name.as_deref() == Some(name))
    }

    /// How far into the script `cue` comes. `None` if it depends on something that is not there, or on itself.
    pub fn time_of(&self, cue: &Cue, waits: Waits) -> Option<Duration> {
        self.time_since(&Anchor::Begin, cue, waits)
    }

    /// How long after `anchor` the `cue` comes. `None` unless the cue counts from that anchor, directly or through others.
    pub fn time_since(&self, anchor: &Anchor, cue: &Cue, waits: Waits) -> Option<Duration> {
        let wait = |limit: Duration| if waits == Waits::Longest { limit } else { Duration::ZERO };
        let (mut cue, mut time) = (cue, Duration::ZERO);
        // A chain with no cycle visits each anchor once at most.
        for _ in 0..=self.events.len() + 2 * self.steps.len() {
            time = time.saturating_add(cue.delay);
            let (before, limit) = match &cue.after {
                after if after == anchor => return Some(time),
                Anchor::Begin => return None,
                Anchor::Event(name) => self.events.get(name).map(|event| (&event.from, event.within))?,
                Anchor::Start(name) => {
                    self.step_named(name).map(|(_, step)| (&step.at, step.wait_limit()))?
                }
                Anchor::End(name) => self.step_named(name).map(|(_, step)| (&step.until, Duration::ZERO))?,
            };
            (cue, time) = (before, time.saturating_add(wait(limit)));
        }
        None
    }

    /// Whether the `at` of `step` waits for `other`, which may be the same step. A step ends only after both its `at` and its `until`.
    pub fn waits_for(&self, step: &Step, other: &Step) -> bool {
        let (mut awaited, mut seen) = (vec![&step.at.after], BTreeSet::new());
        while let Some(anchor) = awaited.pop() {
            match anchor {
                _ if !seen.insert(anchor) => {}
                Anchor::Begin => {}
                Anchor::Event(name) => awaited.extend(self.events.get(name).map(|event| &event.from.after)),
                Anchor::Start(name) | Anchor::End(name) if other.name.as_ref() == Some(name) => return true,
                Anchor::Start(name) => awaited.extend(self.step_named(name).map(|(_, it)| &it.at.after)),
                Anchor::End(name) => {
                    let named = self.step_named(name).into_iter();
                    awaited.extend(named.flat_map(|(_, it)| [&it.at.after, &it.until.after]));
                }
            }
        }
        false
    }

    /// Whether an injection, a heal or the wait for an event counts from the start of `step`.
    pub fn awaits_start_of(&self, step: &Step) -> bool {
        let of_steps = self.steps.iter().flat_map(|step| [&step.at, &step.until]);
        let mut cues = of_steps.chain(self.events.values().map(|event| &event.from));
        cues.any(|cue| matches!(&cue.after, Anchor::Start(name) if step.name.as_ref() == Some(name)))
    }

    /// Whether the step's `until` comes no later than its `at`, however long the waits take.
    pub fn is_reversed(&self, step: &Step) -> bool {
        self.lead(&step.until, &step.at.plus(Duration::from_nanos(1))).is_some()
    }

    /// The least time by which `later` follows `earlier`. `None` unless it follows however long the waits take.
    fn lead(&self, earlier: &Cue, later: &Cue) -> Option<Duration> {
        let lead = match self.time_since(&earlier.after, later, Waits::Shortest) {
            Some(time) => time.checked_sub(earlier.delay),
            None => self.time_of(later, Waits::Shortest)?.checked_sub(self.time_of(earlier, Waits::Longest)?),
        };
        lead.filter(|lead| !lead.is_zero())
    }

    /// The least time for which the script has `other` in force before it heals `step`. `None` unless the two overlap
    /// however long the waits take.
    pub fn overlap(&self, step: &Step, other: &Step) -> Option<Duration> {
        self.lead(&step.at, &other.until)?;
        let until_the_heal = self.lead(&other.at, &step.until)?;
        Some(until_the_heal.min(self.lead(&other.at, &other.until).unwrap_or(Step::SHORTEST)))
    }

    /// Every cue of its steps and events.
    pub fn cues_mut(&mut self) -> impl Iterator<Item = &mut Cue> {
        let of_steps = self
            .steps
            .iter_mut()
            .flat_map(|step| [&mut step.at, &mut step.until].into_iter().chain(&mut step.deadline));
        of_steps.chain(
            self.events
                .values_mut()
                .flat_map(|event| [&mut event.from].into_iter().chain(&mut event.deadline)),
        )
    }

    /// The script without one step. Cues that referred to that step's start or end refer to its `at` or its
    /// `until`.
    pub fn without_step(&self, index: usize) -> Script {
        let mut script = Script { choices: Vec::new(), ..self.clone() };
        let Step { name, at, until, .. } = script.steps.remove(index);
        if let Some(name) = name {
            for (anchor, instead) in [(Anchor::End(name.clone()), until), (Anchor::Start(name), at)] {
                script
                    .cues_mut()
                    .filter(|cue| cue.after == anchor)
                    .for_each(|cue| *cue = instead.plus(cue.delay));
            }
        }
        script.prune();
        script
    }

    /// Drops the events and the names of steps that nothing refers to.
    pub fn prune(&mut self) {
        loop {
            let mut used: BTreeSet<Anchor> = self.cues_mut().map(|cue| cue.after.clone()).collect();
            let of_events = self.events.values().filter_map(|event| event.on.nodes());
            let names = self.steps.iter().flat_map(|step| step.fault.groups()).chain(of_events);
            used.extend(self.parties(names).map(|(event, _)| Anchor::Event(event.to_owned())));
            let is_used = |name: &String| {
                used.contains(&Anchor::Start(name.clone())) || used.contains(&Anchor::End(name.clone()))
            };
            self.steps.iter_mut().for_each(|step| step.name = step.name.take().filter(is_used));
            let events = self.events.len();
            self.events.retain(|name, _| used.contains(&Anchor::Event(name.clone())));
            if self.events.len() == events {
                return;
            }
        }
    }

    /// The event of this script, and the party to it, that `name` stands for. A role of that name comes first.
    pub fn party<'a>(&self, name: &'a str) -> Option<(&'a str, Party)> {
        let has_parties = |event| self.events.get(event).is_some_and(|event: &Event| event.on.has_parties());
        Party::parse(name).filter(|(event, _)| has_parties(*event) && !self.roles.contains_key(name))
    }

    pub fn parties<'a>(
        &self,
        groups: impl IntoIterator<Item = &'a Names>,
    ) -> impl Iterator<Item = (&'a str, Party)> {
        groups.into_iter().flat_map(|names| &names.0).filter_map(|name| self.party(name))
    }

    /// Whether the victims of the step of this index are known only when it begins: a current leader, or an event's node.
    pub fn is_bound_late(&self, index: usize) -> bool {
        let groups = self.steps.get(index).into_iter().flat_map(|step| step.fault.groups());
        (groups.flat_map(|names| &names.0))
            .any(|name| self.roles.get(name) == Some(&Role::CurrentLeader) || self.party(name).is_some())
    }

    /// Whether any step falls on the nodes of an event, which may be any.
    pub fn has_late_victims(&self) -> bool {
        self.parties(self.steps.iter().flat_map(|step| step.fault.groups())).next().is_some()
    }

    /// `names`, with each party to an event replaced by the names that `resolve` gives for it.
    pub fn resolve(&self, names: &Names, resolve: impl Fn(&str, Party) -> Vec<String>) -> Names {
        let one = |name: &String| {
            self.party(name).map_or(vec![name.clone()], |(event, party)| resolve(event, party))
        };
        Names(names.0.iter().flat_map(one).collect())
    }

    /// The least time that the script puts between the heal of `earlier` and the injection of `later`. `None` if they
    /// may overlap or come in the other order.
    pub fn gap_between(&self, earlier: &Step, later: &Step) -> Option<Duration> {
        let begins = self.time_of(&later.at, Waits::Shortest)?;
        if self.time_of(&earlier.at, Waits::Shortest)? >= begins || self.waits_for(earlier, later) {
            None
        } else if earlier.until.after == later.at.after {
            later.at.delay.checked_sub(earlier.until.delay)
        } else {
            begins.checked_sub(self.time_of(&earlier.until, Waits::Longest)?)
        }
    }

    /// The group that its roles are chosen from, if it names one.
    pub fn node_group(&self, store: &Store) -> Option<NodeGroup> {
        store.groups().into_iter().find(|group| self.group.as_ref() == Some(&group.name))
    }

    /// The nodes that its roles might be bound to. If its group has too few, the other roles fall on any node.
    pub(crate) fn candidates(&self, store: &Store) -> Vec<NodeId> {
        if self.roles.is_empty() {
            return Vec::new();
        }
        let group = self.node_group(store).filter(|group| group.nodes.len() >= self.fixed_roles().count());
        group.map_or_else(|| store.node_ids().collect(), |group| group.nodes)
    }

    /// The roles that are bound when it begins, each to a node of its own.
    pub fn fixed_roles(&self) -> impl Iterator<Item = (&String, Role)> {
        self.roles.iter().map(|(name, role)| (name, *role)).filter(|(_, role)| *role != Role::CurrentLeader)
    }
}

impl Step {
    /// A fault that is any shorter is over before a probe can see it.
    pub const SHORTEST: Duration = Duration::from_millis(20);

    pub fn new(at: impl Into<Cue>, until: impl Into<Cue>, fault: Fault<Names>) -> Step {
        Step { name: None, at: at.into(), until: until.into(), within: None, deadline: None, fault }
    }

    pub fn wait_limit(&self) -> Duration {
        self.within.unwrap_or(Duration::from_secs(10))
    }

    /// The time from `at` to `until`, if both count from the same moment.
    pub fn fixed_length(&self) -> Option<Duration> {
        (self.at.after == self.until.after).then(|| self.until.delay.saturating_sub(self.at.delay))
    }

    /// Whether the two overlap however long the script's waits take.
    pub fn certainly_overlaps(&self, other: &Step) -> bool {
        let precedes = |one: &Cue, next: &Cue| one.after == next.after && one.delay < next.delay;
        precedes(&self.at, &other.until) && precedes(&other.at, &self.until)
    }
}

impl Names {
    pub const ALL: &str = "all";
    pub const REST: &str = "rest";

    /// The node that `name` is the name of, in a store of `nodes`.
    pub fn node(name: &str, nodes: u16) -> Option<NodeId> {
        NodeId::named(name).filter(|node| node.0 < nodes)
    }

    /// The nodes that these names stand for, when the script's roles are bound as in `binding`.
    pub fn bind(&self, binding: &BTreeMap<String, NodeId>, nodes: u16) -> BTreeSet<NodeId> {
        Fault::Kill(self.clone()).bind(binding, nodes).groups()[0].clone()
    }
}

impl Fault<Names> {
    /// The fault as it falls on a store of `nodes`, when the script's roles are bound as in `binding`.
    pub fn bind(&self, binding: &BTreeMap<String, NodeId>, nodes: u16) -> Fault<BTreeSet<NodeId>> {
        let one = |name: &String| binding.get(name).copied().or_else(|| Names::node(name, nodes));
        let named: BTreeSet<NodeId> =
            self.groups().into_iter().flat_map(|names| names.0.iter().filter_map(one)).collect();
        let all = || (0..nodes).map(NodeId);
        let stands_for = |name: &String| match name.as_str() {
            Names::ALL => all().collect(),
            Names::REST => all().filter(|node| !named.contains(node)).collect(),
            _ => Vec::from_iter(one(name).filter(|node| node.0 < nodes)),
        };
        self.map(|names| names.0.iter().flat_map(stands_for).collect())
    }
}
