//! Runs whose load is suspended or starved. Each must still get the whole of its load, and faults throughout that.

use std::sync::Arc;
use std::time::Duration;

use coordination::RoleKind;
use results::Phase;
use tokio::time::sleep;
use verdict::Verdict;

use super::failures::{Injector, Scenario};
use super::{Outcome, passed, seeds, simulate_all};

pub const LOAD_SECONDS: u64 = 60;
const PLANNED_REQUESTS: usize = 100 * LOAD_SECONDS as usize;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    /// Settled reads take 30 s, early in the load.
    LongReads,
    /// The leading controller is killed near the end of those.
    LostController,
    /// The only driver with a suspect is killed before its reads are over.
    LostDriver,
    /// A driver is killed in each of the first four idle stretches, and a group looks damaged after the last.
    LostInIdleStretches,
    /// A machine gets only this share of its CPU time, and only one of so many requests is sent.
    Starved { share_percent: u8, sends_one_in: u64, max_extension_s: u64 },
}

impl Case {
    /// More fields of the plan's `workload`, and of its `tester`.
    pub fn plan_fields(self) -> (&'static str, String) {
        match self {
            Case::LostInIdleStretches => (r#", shape = { idle = "40s", idle_after = "20s" }"#, String::new()),
            Case::Starved { max_extension_s, .. } => ("", format!(r#"max_extension = "{max_extension_s}s""#)),
            _ => Default::default(),
        }
    }
}

impl Injector {
    pub async fn disturb_load_time(self: Arc<Self>, case: Case) {
        self.await_phase(Phase::Loading).await;
        let (fleet, record) = (&self.fleet, &self.record);
        let kill_a_driver =
            || fleet.end_process(&self.live_roles(Some(RoleKind::Driver))[0], "it was killed");
        match case {
            Case::LongReads => self.suspect_until_read().await,
            Case::LostController => {
                self.suspect_until_read().await;
                sleep(25 * SECOND).await;
                fleet.end_process(&fleet.oracle.leader(RoleKind::Controller).unwrap(), "it was killed");
            }
            Case::LostDriver => {
                self.suspect_until_read().await;
                kill_a_driver();
            }
            Case::LostInIdleStretches => {
                for is_killed in [true, true, false, true, true, false] {
                    self.await_drivers(true).await;
                    sleep(35 * SECOND).await;
                    is_killed.then(kill_a_driver);
                    self.await_drivers(false).await;
                }
                self.suspect_until_read().await;
            }
            Case::Starved { share_percent, sends_one_in, .. } => {
                record.lock().sends_one_in = Some(sends_one_in);
                fleet.hosts()[0].cpu_percent = Some(share_percent);
            }
        }
    }

    async fn suspect_until_read(&self) {
        self.record.lock().has_suspect = true;
        while self.record.lock().settled_reads == 0 {
            sleep(SECOND / 100).await;
        }
        self.record.lock().has_suspect = false;
    }

    async fn await_drivers(&self, is_suspended: bool) {
        while self.record.lock().is_suspended != is_suspended {
            sleep(SECOND / 1000).await;
        }
    }
}

fn had_its_load(outcome: &Outcome) -> bool {
    passed(outcome) && outcome.load.requests * 100 >= PLANNED_REQUESTS * 95
}

/// These runs are long, and differ little from seed to seed.
fn simulate(case: Case, expect: impl Fn(&Outcome) -> bool) {
    let (first, count) = (seeds().start, seeds().count().div_ceil(30) as u64);
    simulate_all(Scenario::LoadTime(case), first..first + count, expect);
}

#[test]
fn the_load_that_makes_up_for_a_suspension_has_faults() {
    simulate(Case::LongReads, |outcome| had_its_load(outcome) && outcome.load.after_last_fault < 15 * SECOND);
}

#[test]
fn a_new_controller_makes_up_for_its_predecessors_suspension_and_repeats_its_reads() {
    simulate(Case::LostController, |outcome| had_its_load(outcome) && outcome.load.settled_reads >= 4);
}

#[test]
fn the_suspects_of_a_lost_driver_get_settled_reads_from_another() {
    simulate(Case::LostDriver, |outcome| had_its_load(outcome) && outcome.load.inherited_suspects == 1);
}

#[test]
fn a_suspect_gets_settled_reads_after_idle_stretches_that_were_long_and_were_given_up() {
    simulate(Case::LostInIdleStretches, |outcome| had_its_load(outcome) && outcome.load.settled_reads > 0);
}

#[test]
fn a_host_that_is_never_calm_sends_the_whole_load() {
    simulate(Case::Starved { share_percent: 45, sends_one_in: 2, max_extension_s: 1800 }, had_its_load);
}

#[test]
fn starvation_makes_a_run_invalid_in_one_reason_once_the_extension_is_spent() {
    simulate(
        Case::Starved { share_percent: 45, sends_one_in: 5, max_extension_s: 5 },
        |outcome| matches!(&outcome.reasons[..], [why] if why.contains("took its machines' CPU time")),
    );
}

#[test]
fn slight_starvation_does_not_make_up_a_load_that_is_too_heavy_anyway() {
    simulate(Case::Starved { share_percent: 97, sends_one_in: 5, max_extension_s: 1800 }, |outcome| {
        outcome.verdict == Some(Verdict::Invalid) && outcome.load.requests * 4 < PLANNED_REQUESTS
    });
}
