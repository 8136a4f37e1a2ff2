//! Tries to reproduce at true speed what the runs at [speed](plan::Store::speed) have found.
//!
//! A run at speed adds only its leads to the tally. The episodes before each lead are then replayed on true clocks, ahead of
//! any new seed. Either kind counts as a run only if it rules out a pass, so neither can help a hunt to pass. A pass needs a
//! first round of replays of each lead, which may go on after the hunt's time.
//!
//! A simulated store failure that no control has cleared is a lead too, and its replays are on the real engine.

use std::time::Duration;

use history::count;
use plan::{Engine, Plan, Script};
use serde::{Deserialize, Serialize};
use shrink::Schedule;
use verdict::{Facts, Failure, RunResult, Verdict};

use crate::ledger::Attempt;
use crate::summary::clip;
use crate::{Hunt, Ledger, Order, RunName, Summary, Tally};

/// How many of the episodes before a lead each replay repeats. Most bugs need one or two, but a lead may show late.
const EPISODES: [u8; 3] = [3, 6, 1];
const LONGEST_REPLAY: Duration = Duration::from_secs(20);
/// A lead that no replay has shown is tried again from each later run that has it, up to this many replays in all.
const MAX_REPLAYS: u64 = 12;
/// How long after the hunt's time a replay of the first round may still begin.
const MAX_OVERTIME: Duration = Duration::from_secs(300);
/// These bound the size of the ledger.
const MAX_LEADS: usize = 100;
const MAX_LEADS_IN_REPLAY: usize = 4;

/// A distinct failure of the runs at speed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    pub failure: Failure,
    /// The first run that showed it, and how many did.
    pub run: RunName,
    pub runs: u64,
    /// How many replays have finished.
    pub replays: u64,
    /// Whether any of them tested all that its plan asks for.
    #[serde(default)]
    has_passed_a_replay: bool,
    /// How many are waiting or under way.
    open_replays: usize,
    /// The episodes that they repeat.
    scripts: Vec<Script>,
}

/// One try at a lead.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Replay {
    /// An index into [`Tally::leads`].
    lead: usize,
    /// 0 if the ledger had no room for the lead's episodes. The replay is then the whole run, at true speed.
    episodes: u8,
}

impl Lead {
    pub fn all_of(result: &RunResult, facts: Option<&Facts>) -> Vec<Lead> {
        let scripts =
            |lead| facts.map(|facts| shrink::scripts_before(lead, facts, result)).unwrap_or_default();
        result.leads.iter().take(MAX_LEADS).map(|lead| Lead::after(scripts(lead), &lead.failure)).collect()
    }

    pub(crate) fn after(mut scripts: Vec<Script>, failure: &Failure) -> Lead {
        let most = EPISODES.into_iter().max().unwrap_or_default();
        scripts.drain(..scripts.len().saturating_sub(most.into()));
        let failure = Failure { example: clip(&failure.example), ..failure.clone() };
        Lead {
            failure,
            scripts,
            run: RunName::default(),
            runs: 0,
            replays: 0,
            has_passed_a_replay: false,
            open_replays: 0,
        }
    }

    /// What a run with this lead is an [example of](Summary::outcomes).
    pub(crate) fn outcome(&self) -> String {
        format!("lead {}", self.failure.signature)
    }

    /// An illegal history stays illegal on a slow machine, where a missed limit or a crash need not be the store's fault.
    fn rules_out_a_pass(&self) -> bool {
        self.failure.verdict == Verdict::Violation && self.failure.known.is_none()
    }

    fn lacks_first_round(&self) -> bool {
        self.replays < EPISODES.len() as u64
    }

    /// Why the lead keeps a hunt from passing, if no replay has shown it.
    fn doubt(&self) -> Option<String> {
        let Lead { failure: Failure { signature, known, .. }, run, .. } = self;
        let replays = count(self.replays, "replay");
        if self.rules_out_a_pass() {
            let advice = format!("read its witness in {run}, or hunt for longer");
            return Some(format!("{signature} showed at speed and not in {replays}; {advice}"));
        }
        (known.is_none() && (self.lacks_first_round() || !self.has_passed_a_replay)).then(|| {
            format!(
                "{signature} showed at speed in {run}, and had {replays} at true speed, where a pass needs {}, of which one \
                 must pass; run its schedule.toml with --speed 1",
                EPISODES.len()
            )
        })
    }
}

impl Tally {
    /// Whether any run at true speed has shown the same failure.
    pub fn has_reproduced(&self, lead: &Lead) -> bool {
        self.findings.iter().any(|finding| finding.failure.signature == lead.failure.signature)
    }

    /// Why the runs at speed keep a hunt from passing, although no other run has failed.
    pub(crate) fn doubt_from_speed(&self) -> Option<String> {
        let unreproduced = self.leads.iter().find_map(Lead::doubt);
        let only_at_speed = "every run was at speed, and none of those can pass; hunt with --speed 1";
        unreproduced.or((self.runs() == 0 && self.runs_at_speed > 0).then(|| only_at_speed.to_owned()))
    }
}

impl Hunt {
    /// The seed of the first run at true speed, as far as the runs so far show.
    pub(crate) fn first_true_seed(&self) -> u64 {
        self.settings.first_seed.wrapping_add(self.ledger.first_seeds_at_speed)
    }

    /// Where the replays of each lead's first round are among the runs to make again, while they may still begin.
    pub(crate) fn owed_replays(&self, now: Duration) -> impl Iterator<Item = usize> {
        let Ledger { tally, repeats, is_cancelling, searched_for, .. } = &self.ledger;
        let is_stopped = *is_cancelling || searched_for.is_some() || !tally.problems.is_empty();
        let may_begin = !is_stopped && now < self.settings.time.saturating_add(MAX_OVERTIME);
        let is_owed =
            |attempt: &Attempt| attempt.replay.is_some_and(|it| tally.leads[it.lead].lacks_first_round());
        (0..repeats.len()).filter(move |index| may_begin && is_owed(&repeats[*index]))
    }

    /// Takes in a run of the search, whose failures are in the tally already.
    pub(crate) fn follow_leads(&mut self, run: RunName, replay: Option<Replay>, summary: &mut Summary) {
        let Ledger { tally, repeats, .. } = &mut self.ledger;
        match replay {
            Some(Replay { lead, .. }) => {
                let lead = &mut tally.leads[lead];
                (lead.replays, lead.open_replays) = (lead.replays + 1, lead.open_replays.saturating_sub(1));
                lead.has_passed_a_replay |= summary.verdict_of_new_failures == Verdict::Pass;
            }
            None => tally.runs_at_speed += u64::from(summary.is_at_speed),
        }
        for mut new in std::mem::take(&mut summary.leads) {
            let scripts = std::mem::take(&mut new.scripts);
            let index = tally.leads.iter().position(|lead| lead.failure.signature == new.failure.signature);
            // Only crashes have any number of signatures.
            if index.is_none() && tally.leads.len() >= MAX_LEADS && !new.rules_out_a_pass() {
                if new.failure.known.is_none() {
                    tally.note_problem(&format!(
                        "only the first {MAX_LEADS} leads were replayed; hunt with --speed 1"
                    ));
                }
                continue;
            }
            tally.leads.extend(index.is_none().then_some(Lead { run, ..new }));
            let index = index.unwrap_or(tally.leads.len() - 1);
            let in_replay = tally.leads.iter().filter(|lead| lead.open_replays > 0).count();
            let lead = &mut tally.leads[index];
            lead.runs += 1;
            let is_worth_a_replay = lead.failure.known.is_none() && lead.replays < MAX_REPLAYS;
            let has_room = in_replay < MAX_LEADS_IN_REPLAY;
            if is_worth_a_replay && lead.open_replays == 0 && (has_room || lead.lacks_first_round()) {
                let (scripts, episodes) = if has_room { (scripts, EPISODES) } else { Default::default() };
                (lead.scripts, lead.open_replays) = (scripts, episodes.len());
                let replays = episodes.map(|episodes| Some(Replay { lead: index, episodes }));
                repeats.extend(replays.map(|replay| Attempt { seed: run.seed, setbacks: 0, replay }));
            }
        }
        for index in 0..tally.leads.len() {
            if tally.leads[index].open_replays == 0 || tally.has_reproduced(&tally.leads[index]) {
                (tally.leads[index].scripts, tally.leads[index].open_replays) = (Vec::new(), 0);
                repeats.retain(|attempt| attempt.replay.is_none_or(|replay| replay.lead != index));
            }
        }
    }

    /// `original` is the plan of the run that had the lead. If its episodes make no valid plan, it searches at true speed.
    pub(crate) fn replay_order(
        &self,
        number: u64,
        mut original: Plan,
        Replay { lead, episodes }: Replay,
    ) -> Order {
        self.add_failures_of_earlier_build(&mut original);
        original.engine = Engine::Real;
        let scripts = &self.ledger.tally.leads[lead].scripts;
        let last = scripts.iter().enumerate().skip(scripts.len().saturating_sub(episodes.into()));
        let replay = Schedule::of(last).plan(&original, original.workload.duration.min(LONGEST_REPLAY));
        let replay = replay.at_speed(1).ok().filter(|_| episodes > 0);
        let plan = replay.or_else(|| original.at_speed(1).ok()).unwrap_or(original);
        Order { number, goes_on: !plan.known_failures.is_empty(), plan }
    }
}
