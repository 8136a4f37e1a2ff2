//! A hunt on both engines, which makes simulated runs beside its real ones.
//!
//! The simulated runs are *extra*. What they find stands, but they add nothing to what a pass needs, and one that only tested
//! too little does not count. So the simulator can't stand in for a real run, and the first sign that it can't run the store
//! only gives its cores back to real ones. `journal/both-engines.md` has the reasons.

use std::collections::BTreeMap;

use history::Anomaly;
use plan::{Engine, Plan};
use serde::{Deserialize, Serialize};
use verdict::Verdict;

use crate::ledger::{Attempt, UnderWay};
use crate::summary::clip;
use crate::{Coverage, Hunt, Ledger, RunName, Settings, Summary, Uncounted};

/// Of the real runs that a hunt has room for, it makes one in so many beside its extra runs.
const REAL_SHARE: usize = 4;
/// In operations a second. A heavier load costs as much in a simulation as in true time.
const MAX_EXTRA_RATE: u32 = 2000;

/// What a missing value is called while it may yet come back. Only a run's final reads show it to be a lost write.
pub const UNDECIDED_LOSSES: [Anomaly; 3] = [Anomaly::StaleRead, Anomaly::Reordered, Anomaly::FalseEmpty];

/// How many runs a machine can have at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    pub real: usize,
    /// If all are simulated. Each simulation takes one core.
    pub simulated: usize,
}

/// What a hunt's extra runs add up to, apart from their failures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExtraRuns {
    /// How many had each verdict. The hunt's own counts include them.
    pub verdicts: BTreeMap<Verdict, u64>,
    pub coverage: Coverage,
    /// How many only tested too little.
    pub fell_short: u64,
    #[serde(default)]
    pub uncounted: Uncounted,
    /// Why the hunt makes no more of them.
    pub problem: Option<String>,
    /// The first runs that showed that the store can't be simulated.
    pub unfit: Vec<RunName>,
    /// Whether any has been begun.
    pub(crate) has_begun: bool,
}

/// Which runs a machine may begin.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// A new seed on the hunt's own engine.
    pub for_own_seed: bool,
    /// Any other run that is not extra: a repeat, a replay or a trial.
    pub for_own: bool,
    pub for_extra: bool,
}

impl From<usize> for Slots {
    fn from(runs: usize) -> Slots {
        Slots { real: runs, simulated: runs }
    }
}

impl ExtraRuns {
    pub fn runs(&self) -> u64 {
        self.verdicts.values().sum()
    }
}

impl UnderWay {
    pub(crate) fn is_extra(&self) -> bool {
        self.attempt.is_some_and(|attempt| attempt.is_extra)
    }

    pub(crate) fn is_own_search(&self) -> bool {
        self.attempt.is_some_and(|attempt| !attempt.is_extra && attempt.replay.is_none())
    }
}

impl Hunt {
    pub(crate) fn makes_extra_runs(&self) -> bool {
        self.settings.both_engines && self.ledger.tally.extra.problem.is_none()
    }

    pub(crate) fn end_extra_runs(&mut self, why: &str) {
        self.ledger.tally.extra.problem.get_or_insert_with(|| clip(why));
    }

    /// No verdict waits for an extra run, so the last ones end with the last real run, unless their final reads are needed.
    pub(crate) fn wants_extra_runs_under_way(&self) -> bool {
        let is_last = self.ledger.is_closed && self.ledger.under_way.values().all(UnderWay::is_extra);
        self.makes_extra_runs() && !is_last || self.needs_final_reads()
    }

    /// Whether final reads can decide if a failure is known. A run that is cancelled has none, so it would take a known loss
    /// for a new stale read, and a new loss for a known stale read.
    fn needs_final_reads(&self) -> bool {
        let kinds =
            Vec::from_iter(UNDECIDED_LOSSES.iter().chain([&Anomaly::LostWrite]).map(|it| format!("/{it}")));
        let of_base = self.settings.against.iter().flat_map(|base| base.signatures());
        let mut known = self.ledger.tally.listed_by_plan.iter().map(String::as_str).chain(of_base);
        known.any(|signature| kinds.iter().any(|kind| signature.ends_with(kind)))
    }

    /// How many runs of the search the hunt has at once on its own engine, on all its machines.
    pub fn own_jobs(&self) -> usize {
        let (settings, capacity) = (&self.settings, self.capacity);
        let most = capacity.on(settings.engine).min(settings.jobs);
        let is_real_first = self.ledger.tally.coverage.episodes < settings.real_episodes_first;
        if self.makes_extra_runs() && !is_real_first { (most / REAL_SHARE).max(1) } else { most }
    }

    /// The same for a hunt with these `settings` that has yet to begin, if it gets all the machines that it can use.
    pub fn most_own_jobs(settings: &Settings) -> usize {
        Hunt { capacity: settings.jobs.into(), ..Hunt::new(settings.clone(), Ledger::default()) }.own_jobs()
    }

    pub fn extra_jobs(&self) -> usize {
        let own = self.own_jobs();
        let most = self.capacity.extra_beside(own).min(self.settings.jobs.saturating_sub(own));
        if self.makes_extra_runs() { most } else { 0 }
    }

    /// A lead's replays would otherwise take all the cores of a small machine from the simulations.
    pub(crate) fn may_begin(&self, repeat: &Attempt) -> bool {
        let is_replay = |run: &&UnderWay| run.attempt.is_some_and(|attempt| attempt.replay.is_some());
        let has_room = || self.ledger.under_way.values().filter(is_replay).count() < self.own_jobs();
        repeat.replay.is_none() || !self.makes_extra_runs() || self.ledger.is_closed || has_room()
    }

    /// A pass needs the real runs, so on its only machine a hunt does not let simulations starve a second one.
    pub(crate) fn note_starved_run(&mut self) {
        if self.makes_extra_runs() && self.ledger.tally.most_machines == 1 {
            self.end_extra_runs("a real run was starved of CPU time beside the simulations");
        }
    }

    /// `None` if the hunt has all the runs that it may.
    pub(crate) fn room_on(&self, machine: &str, slots: Slots) -> Option<Room> {
        let all = || self.ledger.under_way.values();
        let here =
            |is_extra| all().filter(|run| run.machine == machine && run.is_extra() == is_extra).count();
        let (own, extra) = (here(false), here(true));
        let has_own_slot = own < slots.on(self.settings.engine);
        let for_own = has_own_slot && extra <= slots.extra_beside(own + 1);

        let wants_extra = self.makes_extra_runs() && !self.ledger.is_closed;
        let wants_own_seed =
            !wants_extra || all().filter(|run| run.is_own_search()).count() < self.own_jobs();
        // A real run may need the cores of several extra ones.
        let wants_own = wants_own_seed || self.ledger.repeats.iter().any(|it| self.may_begin(it));
        let keeps_cores = has_own_slot && !for_own && wants_own;
        let for_extra = wants_extra && !keeps_cores && extra < slots.extra_beside(own);
        let room = Room { for_own_seed: for_own && wants_own_seed, for_own, for_extra };
        (all().count() < self.settings.jobs).then_some(room)
    }

    /// Says whether a finished run is an extra one. If it shows that the store can't be simulated, then what else it saw may
    /// be the simulator's doing, and only its failures and its leads remain.
    pub(crate) fn classify(&mut self, summary: &mut Summary) {
        summary.is_extra = self.settings.both_engines && summary.engine.is_simulated();
        if !summary.is_extra {
            summary.simulator_problem = None;
            return summary.leads.retain(|lead| !lead.stands);
        }
        if let Some(why) = &summary.simulator_problem {
            self.end_extra_runs(why);
            summary.suspicion = None;
        }
    }
}

impl Slots {
    fn on(self, engine: Engine) -> usize {
        if engine.is_real() { self.real } else { self.simulated }
    }

    /// Each real run keeps the cores that it would have with no simulation, but two cores carry one run of each engine.
    fn extra_beside(self, real_runs: usize) -> usize {
        let left = self.simulated.saturating_sub(real_runs * self.simulated.div_ceil(self.real.max(1)));
        left.max(usize::from(real_runs == 1 && self.simulated > 1))
    }
}

/// `plan` has its drawn load. The error says why it makes no extra run.
pub(crate) fn require_light_load(plan: &Plan) -> Result<(), String> {
    match plan.workload.peak_rate() {
        1..=MAX_EXTRA_RATE => Ok(()),
        _ => Err(format!(
            "the rate is fixed at over {MAX_EXTRA_RATE} op/s, where a simulation is no faster than a real run"
        )),
    }
}
