//! A fleet's runs and hunts, night by night: what `faultline fleet report` prints as JSON, and makes its page from.
//!
//! This is plain data. It has every judgement that the page shows, so a script can reach the same ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use plan::{Engine, FaultKind};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use verdict::Verdict;

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct Nights {
    /// The zone of every date and time here. A night lasts from noon to noon, and has the date of its evening.
    pub time_zone: String,
    /// When the fleet was read, in RFC 3339.
    pub made_at: String,
    /// The latest night whose morning has come. The *latest* runs are those of this night and any since.
    pub last_night: String,
    /// The nights that are shown, the latest first. One after `last_night` is among them if it has a run.
    pub nights: Vec<String>,
    pub teams: Vec<Team>,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct Team {
    pub name: String,
    /// Why the team's runs could not be listed, if they could not.
    pub problem: Option<String>,
    /// Those with a run in the nights that are shown.
    pub plans: Vec<Series>,
}

/// A plan's runs, or its hunts, on one engine.
#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct Series {
    /// Null for the runs whose plan can't be told.
    pub plan: Option<String>,
    pub kind: Kind,
    pub engine: Engine,
    /// The worst outcome of the latest runs, or `missing`. Null if there is no such run and no `plan` either.
    pub latest: Option<Outcome>,
    /// One for each of the nights that are shown.
    pub nights: Vec<Night>,
    /// The new ones first.
    pub failures: Vec<FailureHistory>,
    /// The sum over the latest runs. Null if none of them has a verdict.
    pub tested: Option<Tested>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Run,
    Hunt,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct Night {
    pub date: String,
    /// The worst of its runs', or `missing`. Null before the plan's first run, and for a night that may yet get one.
    pub outcome: Option<Outcome>,
    /// The latest first.
    pub runs: Vec<Run>,
}

/// A verdict, or why there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// It ended with no verdict: it died, or was cancelled by force.
    Lost,
    /// It was archived, and its verdict can't be read now.
    Unreadable,
    /// The plan had run before and had no run, or a batch stopped before its last.
    Missing,
    Waiting,
    Running,
    #[serde(untagged)]
    Verdict(Verdict),
}

/// One run or hunt.
#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct Run {
    pub id: String,
    /// When it was submitted, in RFC 3339.
    pub began: String,
    pub build: Option<String>,
    pub outcome: Outcome,
    /// The first reason against a pass.
    pub why: Option<String>,
    /// The signatures that it showed.
    pub failures: Vec<String>,
    pub episodes: Option<u64>,
    /// How many machines it had, or for a hunt the most at one time.
    pub machines: Option<u64>,
    /// Those, times the hours of its load or its search.
    pub machine_hours: Option<f64>,
}

/// One signature on one engine, from night to night.
#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct FailureHistory {
    pub signature: String,
    pub engine: Engine,
    pub status: Status,
    /// The reason for the status.
    pub why: String,
    /// A description of it, from its last run.
    pub example: String,
    /// How many runs showed it. That and `first` count from the last time that it was gone.
    pub runs: u64,
    pub first: Sighting,
    pub last: Sighting,
    /// From 0 to 1, as for a hunt's `gone`, from the later runs that count. It is 0 if there is none.
    pub confidence: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Status {
    New,
    Known,
    Gone,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct Sighting {
    pub night: String,
    pub run: String,
    pub build: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, JsonSchema)]
pub struct Tested {
    pub operations: u64,
    /// The length of the runs' loads, or of the hunts' searches.
    pub seconds: f64,
    pub episodes: u64,
    /// The confirmed faults of each kind.
    pub faults: BTreeMap<FaultKind, u64>,
    /// Each other kind of fault, with the reason if a run gave one.
    pub kinds_not_tested: BTreeMap<FaultKind, Option<String>>,
    pub crash_points_tried: u64,
    /// The file operations that were seen, and at which no node was crashed.
    pub crash_points_not_tried: Vec<String>,
    /// The machines whose processes the runs' results list.
    pub machines: BTreeSet<String>,
}

impl Outcome {
    pub const PASS: Outcome = Outcome::Verdict(Verdict::Pass);

    /// Verdicts have their own order, and the lack of one is worse than a pass.
    pub fn worst(outcomes: impl IntoIterator<Item = Outcome>) -> Option<Outcome> {
        outcomes.into_iter().min_by_key(|outcome| outcome.rank())
    }

    pub(crate) fn rank(self) -> (u8, Option<Verdict>) {
        match self {
            Outcome::PASS => (6, None),
            Outcome::Verdict(verdict) => (0, Some(verdict)),
            Outcome::Lost => (1, None),
            Outcome::Unreadable => (2, None),
            Outcome::Missing => (3, None),
            Outcome::Waiting => (4, None),
            Outcome::Running => (5, None),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Outcome::Verdict(verdict) => return verdict.fmt(f),
            Outcome::Lost => "lost",
            Outcome::Unreadable => "unreadable",
            Outcome::Missing => "missing",
            Outcome::Waiting => "waiting",
            Outcome::Running => "running",
        })
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Status::New => "new",
            Status::Known => "known",
            Status::Gone => "gone",
        })
    }
}

impl Series {
    /// As in "nightly", or "nightly (simulated hunts)".
    pub fn title(&self) -> String {
        let note = match (self.kind, self.engine) {
            (Kind::Run, Engine::Real) => "",
            (Kind::Run, Engine::Simulated) => " (simulated)",
            (Kind::Hunt, Engine::Real) => " (hunts)",
            (Kind::Hunt, Engine::Simulated) => " (simulated hunts)",
        };
        format!("{}{note}", self.plan.as_deref().unwrap_or("(plan unknown)"))
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.nights.iter().flat_map(|night| &night.runs)
    }
}

impl Team {
    /// What keeps the team from a pass whatever its plans show. A simulated pass does not replace a night.
    pub fn gap(&self) -> Option<Outcome> {
        let has_real_plan = self.plans.iter().any(|it| it.engine.is_real() && it.latest.is_some());
        self.problem.as_ref().map(|_| Outcome::Unreadable).or((!has_real_plan).then_some(Outcome::Missing))
    }

    /// The worst of its latest runs and its [`gap`](Self::gap).
    pub fn outcome(&self) -> Outcome {
        let latest = self.plans.iter().filter_map(|series| series.latest);
        Outcome::worst(latest.chain(self.gap())).unwrap_or(Outcome::Missing)
    }
}

impl Nights {
    /// A pass only if every team has one.
    pub fn outcome(&self) -> Outcome {
        Outcome::worst(self.teams.iter().map(Team::outcome)).unwrap_or(Outcome::Missing)
    }

    /// As in "2 of 3 plans passed, and 1 of 1 in simulation".
    pub fn headline(&self) -> String {
        let on = |engine| {
            let latest = self.series().filter(|it| it.engine == engine).filter_map(|it| it.latest);
            latest.fold((0, 0), |(passed, all), it| (passed + u64::from(it == Outcome::PASS), all + 1))
        };
        let mut text = match on(Engine::Real) {
            (_, 0) => "No plan had a real run".to_owned(),
            (passed, all) => format!("{passed} of {} passed", history::count(all, "plan")),
        };
        if let (passed, all @ 1..) = on(Engine::Simulated) {
            text += &format!("; in simulation, {passed} of {all}");
        }
        let silent = self.teams.iter().filter(|team| team.gap().is_some()).count() as u64;
        if silent > 0 && self.teams.len() > 1 {
            text += &format!("; no real result from {}", history::count(silent, "team"));
        }
        text
    }

    pub fn series(&self) -> impl Iterator<Item = &Series> {
        self.teams.iter().flat_map(|team| &team.plans)
    }
}
