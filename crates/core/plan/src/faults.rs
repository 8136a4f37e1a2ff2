//! Which faults a run has: kinds to be drawn from the seed, and scripts to be run as written.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Between, FaultKind, Kinds, Script};

/// The faults that the nemesis injects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// The kinds of fault to inject: a list, or `"all"`. By default, none.
    // Empty by default, so no fault is drawn: only the plan can say what its store must survive. With `"all"`, the
    // search caught unseen bugs in 45 of 60 tries of 120 s. Set it in every plan but a baseline or one of scripts
    // alone. See journal/search.md.
    pub kinds: Kinds,
    /// Whether every kind must occur. If false, one is enough.
    pub require_every_kind: bool,
    /// `search` draws sequences of overlapping faults. `rounds` injects single faults, each kind once a round.
    pub scheduler: Strategy,
    /// How long a single fault lasts. The upper end also limits the waits within a sequence.
    pub hold: Between,
    /// The minimum time without faults after each recovery.
    pub quiet: Between,
    /// The longest that the search keeps one node away. By default a tenth of the load, up to `store.ready.heal`, and none if
    /// that is under 12 s or the plan sets `hold`.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub absence: Option<Duration>,
    /// Once in each two minutes of load, the search leaves the store idle for this long, perhaps with a node away. A simulated hunt
    /// draws it for some runs, unless it is set.
    // Set, timers of minutes expire in a short run. Unset in a single run, where the stretch would be most of its time.
    // Set it to repeat what a hunt does, or to "0s" to keep a hunt from it. See journal/idle-stretches.md.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub idle: Option<Duration>,
    /// `kill` or `power-loss`: the worst crash that the store survives in the middle of its first start. Each run then has one.
    // On, a run reaches the code that creates a store's files and identity. Off because many stores expect an operator to
    // clear a half-made data directory. Set it if the store claims to come up by itself. See journal/first-start.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_start: Option<crate::CrashEffect>,
    /// The chance that a single fault is joined by one of another kind, from 0 to 1.
    // Above 0, single faults are also tried together, a gain that was not measured alone. Off because the search draws
    // overlaps of its own. Raise it with `scheduler = "rounds"`, or to lay other faults over the plan's actions and
    // named targets. See journal/search.md.
    pub overlap: f64,
    /// The shapes of partitions, each of which must occur. By default, any may.
    pub shapes: Option<Vec<Shape>>,
    /// Settings for each kind of fault.
    pub tune: BTreeMap<FaultKind, Tuning>,
    pub scripts: Vec<Script>,
    #[serde(skip_serializing_if = "Prior::is_empty")]
    #[schemars(extend("readOnly" = true))]
    pub prior: Prior,
}

/// How the kinds are turned into episodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Strategy {
    /// Sequences of overlapping faults, aimed at roles and timed by what the store does.
    #[default]
    Search,
    /// Single faults on a timer, in rounds that have each kind once.
    Rounds,
}

/// What earlier runs have learnt of the store, for the search to start from. `hunt` and `--corpus` fill it in.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Prior {
    /// How long the store takes to elect a leader.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub election: Option<Duration>,
    /// The rest, in a form that is the search's own.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub learned: String,
    /// Which transitions met which faults in those runs, for the result to add to.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub covered: String,
    /// Which of the runs that begin from the same knowledge this one is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part: Option<Part>,
    /// Has no effect. The saved plans of some runs have it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub crash_points: BTreeMap<String, u32>,
}

/// One of several runs that divide the search among them. Each tries its own faults at each step first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// From 0.
    pub index: u32,
    pub of: u32,
}

impl Prior {
    fn is_empty(&self) -> bool {
        *self == Prior::default()
    }
}

/// How one kind of fault is drawn. What is left out has a default that suits the kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The nodes to aim at. Each target must occur.
    pub targets: Option<Vec<Target>>,
    /// Replaces `hold` for this kind.
    pub hold: Option<Between>,
    /// The size of a clock jump or strobe (by default `"500ms..5m"`), a delay (`"10ms..300ms"`, at most 2 s), a slow sync or a stall.
    pub by: Option<Between>,
}

/// Which nodes a fault is aimed at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    /// Any one node.
    One,
    Leader,
    /// One node that does not lead.
    Follower,
    /// The largest minority.
    Minority,
    /// The smallest majority.
    Majority,
    All,
    /// Every node of one of `network.regions`.
    Region,
    /// Every node of one of their zones.
    Zone,
}

/// The form of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// The target is cut off from the rest.
    Isolate,
    /// Two sides as even as can be, with the target in the smaller.
    Halves,
    /// Two halves that only one node, which is in both, can see across.
    Bridge,
    /// Each node reaches a majority, and no two reach the same one.
    Ring,
    /// The target can send but not receive, or receive but not send.
    OneWay,
}

impl Shape {
    pub const ALL: [Shape; 5] = [Shape::Isolate, Shape::Halves, Shape::Bridge, Shape::Ring, Shape::OneWay];
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Default for Faults {
    fn default() -> Self {
        Faults {
            kinds: Kinds::default(),
            require_every_kind: true,
            hold: Between::millis(1000, 4000),
            quiet: Between::millis(0, 0),
            absence: None,
            idle: None,
            first_start: None,
            overlap: 0.0,
            shapes: None,
            tune: BTreeMap::new(),
            scripts: Vec::new(),
            scheduler: Strategy::default(),
            prior: Prior::default(),
        }
    }
}

impl Faults {
    /// The search has one `idle` stretch in so much load.
    pub const IDLE_PERIOD: Duration = Duration::from_secs(120);

    /// Every kind that the run must confirm, whether drawn or scripted.
    pub fn planned_kinds(&self) -> BTreeSet<FaultKind> {
        let scripted = self.scripts.iter().flat_map(|script| &script.steps).map(|step| step.fault.kind());
        self.kinds.iter().copied().chain(scripted).collect()
    }

    /// The targets that the plan names for `kind`. Empty if it leaves them to the defaults.
    pub fn named_targets(&self, kind: FaultKind) -> &[Target] {
        self.tune.get(&kind).and_then(|tuning| tuning.targets.as_deref()).unwrap_or_default()
    }

    /// The named targets. A crash point is a kill, so with none of its own it has those of kills, although it owes none.
    pub fn limiting_targets(&self, kind: FaultKind) -> &[Target] {
        let inherits = kind == FaultKind::CrashPoint && self.limits_crash_points_as_kills();
        self.named_targets(if inherits { FaultKind::Kill } else { kind })
    }

    /// Whether the plan names targets for kills, and none for crash points.
    pub fn limits_crash_points_as_kills(&self) -> bool {
        !self.named_targets(FaultKind::Kill).is_empty()
            && self.named_targets(FaultKind::CrashPoint).is_empty()
    }

    /// Whether the targets of `power-loss` limit how many nodes may lose power in one run of `script`.
    ///
    /// They limit what is drawn. The plan's own scripts say for themselves what the store survives, but for optional ones
    /// in a plan that draws no power loss: there the targets can have no other purpose. `shrink` writes such plans.
    pub fn limits_power_cuts_of(&self, script: &Script) -> bool {
        let is_shrunk = script.optional && !self.kinds.contains(&FaultKind::PowerLoss);
        !self.named_targets(FaultKind::PowerLoss).is_empty()
            && !script.ignores_power_limit
            && (is_shrunk || !self.scripts.contains(script))
    }

    /// Whether the crash points of `script` keep to the targets of `kill` and of `power-loss`. As those of a drawn script
    /// do, so do those of a shrunk plan's.
    pub fn limits_crash_points_of(&self, script: &Script) -> bool {
        let is_shrunk = script.optional && self.kinds.is_empty() && !script.ignores_power_limit;
        is_shrunk || !self.scripts.contains(script)
    }

    /// The shapes that the plan names for `kind`. Only a partition has any.
    pub fn named_shapes(&self, kind: FaultKind) -> &[Shape] {
        self.shapes.as_deref().filter(|_| kind == FaultKind::Partition).unwrap_or_default()
    }

    /// Whether the plan has `kind`, and names no target, hold or shape that rules out isolating any nodes with it.
    pub fn leaves_to_the_search(&self, kind: FaultKind) -> bool {
        let shapes = self.named_shapes(kind);
        self.kinds.contains(&kind)
            && self.named_targets(kind).is_empty()
            && self.tuned_hold(kind).is_none()
            && (shapes.is_empty() || shapes.contains(&Shape::Isolate))
    }

    pub fn has_default_hold(&self) -> bool {
        self.hold == Faults::default().hold
    }

    pub fn hold_of(&self, kind: FaultKind) -> Between {
        self.tuned_hold(kind).unwrap_or(self.hold)
    }

    pub fn tuned_hold(&self, kind: FaultKind) -> Option<Between> {
        self.tune.get(&kind)?.hold
    }

    pub fn tuned_size(&self, kind: FaultKind) -> Option<Between> {
        self.tune.get(&kind)?.by
    }

    /// The most that one episode has the load idle.
    pub fn longest_idle(&self) -> Duration {
        self.scripts.iter().map(Script::idle_time).chain(self.idle).max().unwrap_or_default()
    }

    /// The shortest load that has room for each script and each kind once, between quiet periods.
    pub fn least_duration(&self) -> Duration {
        let then =
            |now: Duration, length: Duration| now.saturating_add(length).saturating_add(self.quiet.least);
        let scripted = self.scripts.iter().fold(self.quiet.least, |now, script| {
            script.start.map_or_else(|| then(now, script.length()), |start| now.max(start + script.length()))
        });
        self.kinds.iter().fold(scripted, |now, kind| then(now, self.hold_of(*kind).least))
    }
}
