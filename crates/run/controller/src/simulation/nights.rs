//! Whole nights, with incidents that come independently of each other and so may overlap.
//!
//! A night is *lost* if a correct store gets no pass. Every fourth store has a bug, and crashes once. The suite runs a few
//! short nights with a whole night's incidents each, and `bench/fleet/simulated-nights` runs any number of any length.
//!
//! Nearly all of a long night is polling. So a night of an hour or more has an episode only about every 20 s, and except around
//! an incident and outside the load, its messages take no time and its events are committed every 2 s.

use std::sync::Arc;
use std::time::Duration;

use agent::SurvivingState;
use coordination::timeouts::AGENT_LEASE_TTL;
use rand::Rng;
use rand::seq::IteratorRandom;
use results::Phase;
use tokio::time::{Instant, sleep, sleep_until};
use verdict::Verdict;

use super::failures::{Failure, Injector, Scenario};
use super::fleet::{MACHINES, NODES};
use super::{few_seeds, passed, seeds, simulate};

/// For how long before and after an incident messages have their delays. A machine may be away for 130 s.
const LEAD_TIME: Duration = Duration::from_secs(10);
const AFTERMATH: Duration = Duration::from_secs(180);

/// How often each incident comes in a night, on average.
const RATES: [(Incident, f64); 14] = [
    (Incident::RoleKilled, 1.0),
    (Incident::RoleFrozen, 1.0),
    (Incident::SomeRolesFrozen, 0.3),
    (Incident::AllRolesFrozen, 0.3),
    (Incident::TesterMachineCutOff, 0.5),
    (Incident::TesterMachineReboots, 0.1),
    (Incident::TesterMachineLost, 0.05),
    (Incident::EtcdElection, 1.0),
    (Incident::EtcdAway, 0.1),
    (Incident::NodeMachineCutOff, 0.5),
    (Incident::NodeMachineReboots, 0.1),
    (Incident::NodeMachineLost, 0.05),
    (Incident::StoreKilled, 0.2),
    (Incident::InitKilled, 0.2),
];

#[derive(Clone, Copy)]
enum Incident {
    RoleKilled,
    RoleFrozen,
    SomeRolesFrozen,
    AllRolesFrozen,
    TesterMachineCutOff,
    TesterMachineReboots,
    TesterMachineLost,
    EtcdElection,
    EtcdAway,
    NodeMachineCutOff,
    NodeMachineReboots,
    NodeMachineLost,
    StoreKilled,
    InitKilled,
}

impl Injector {
    pub async fn inflict_a_night(self: Arc<Self>, length: Duration, has_bug: bool, is_long: bool) {
        self.await_phase(Phase::Loading).await;
        let uniform = || self.fleet.network.state().rng.random::<f64>();
        let (began, mut onsets) = (Instant::now(), Vec::new());
        for (incident, rate) in RATES {
            // A Poisson process, in fractions of the night.
            let times = std::iter::successors(Some(0.0), |last| Some(last - (1.0 - uniform()).ln() / rate));
            for at in times.skip(1).take_while(|at| *at < 1.0) {
                let injector = self.clone();
                onsets.push(began + length.mul_f64(at));
                tokio::spawn(async move {
                    sleep(length.mul_f64(at)).await;
                    for failure in injector.failures_of(incident) {
                        tokio::spawn(injector.clone().inflict(failure));
                    }
                });
            }
        }
        let crash = has_bug.then(|| began + length.mul_f64(uniform()));
        onsets.extend(crash);
        if is_long {
            tokio::spawn(self.clone().hurry_between(onsets));
        }
        if let Some(crash) = crash {
            sleep_until(crash).await;
            self.crash_once(0).await;
        }
    }

    async fn hurry_between(self: Arc<Self>, onsets: Vec<Instant>) {
        let mut disturbed = Instant::now();
        loop {
            let is_near = onsets.iter().any(|at| (Instant::now()..Instant::now() + LEAD_TIME).contains(at));
            if is_near
                || self.fleet.oracle.phase() != Phase::Loading
                || self.fleet.network.state().is_store_down
            {
                disturbed = Instant::now();
            }
            self.fleet.network.state().is_instant = disturbed.elapsed() > AFTERMATH;
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn failures_of(&self, incident: Incident) -> Vec<Failure> {
        let mut roles = self.live_roles(None);
        let (role, node, tester) = {
            let rng = &mut self.fleet.network.state().rng;
            (roles.iter().choose(rng).cloned(), rng.random_range(0..NODES), rng.random_range(NODES..MACHINES))
        };
        let (minute, downtime) = (self.up_to(60), AGENT_LEASE_TTL + self.up_to(120));
        let freeze = |role| Failure::Freeze(role, minute);
        let failure = match incident {
            Incident::RoleKilled => return role.into_iter().map(Failure::Kill).collect(),
            Incident::RoleFrozen => return role.into_iter().map(freeze).collect(),
            Incident::SomeRolesFrozen => {
                return roles.extract_if(.., |_| self.chance(0.5)).map(freeze).collect();
            }
            Incident::AllRolesFrozen => return roles.into_iter().map(freeze).collect(),
            Incident::TesterMachineCutOff => Failure::CutOff(tester, minute),
            Incident::TesterMachineReboots => Failure::Reboot(tester, downtime, SurvivingState::Nothing),
            Incident::TesterMachineLost => Failure::Lose(tester),
            Incident::EtcdElection => Failure::StoreElection(self.up_to(6)),
            Incident::EtcdAway => Failure::StoreElection(self.up_to(600)),
            Incident::NodeMachineCutOff => Failure::CutOff(node, minute),
            Incident::NodeMachineReboots => Failure::Reboot(node, downtime, SurvivingState::Nothing),
            Incident::NodeMachineLost => Failure::Lose(node),
            Incident::StoreKilled => Failure::KillStore(node),
            Incident::InitKilled => Failure::KillInit(node),
        };
        vec![failure]
    }
}

/// Prints a line about the night, and returns whether a correct store passed, or a crash was found.
fn night(seed: u64, seconds: u64) -> bool {
    let has_bug = seed % 4 == 3;
    let (is_right, mut line, log) = match simulate(seed, Scenario::Night { seconds, has_bug }, |_| true) {
        Ok(outcome) => {
            let is_blamed = matches!(outcome.verdict, Some(Verdict::Violation | Verdict::StoreFailure));
            let is_found = outcome.reasons.iter().any(|why| why.contains("n1 crashed with SIGSEGV"));
            let line = serde_json::json!({
                "wrong": is_blamed && !has_bug,
                "verdict": outcome.verdict,
                "reasons": outcome.reasons,
                "segments": outcome.segments,
                "lasted_s": outcome.lasted.as_secs(),
            });
            (if has_bug { is_found } else { passed(&outcome) }, line, outcome.log.join("\n"))
        }
        Err((violation, log)) => (false, serde_json::json!({ "wrong": true, "reasons": [violation] }), log),
    };
    (line["seed"], line["has_bug"], line["right"]) = (seed.into(), has_bug.into(), is_right.into());
    println!("{}\n{line}", if is_right { "" } else { &log });
    is_right
}

#[test]
fn a_run_survives_the_incidents_of_a_night() {
    assert!(few_seeds().all(|seed| night(seed, 600)));
}

#[test]
#[ignore = "a benchmark: bench/fleet/simulated-nights"]
fn many_nights() {
    let seconds = std::env::var("NIGHT_SECONDS").map_or(6 * 3600, |seconds| seconds.parse().unwrap());
    seeds().for_each(|seed| _ = night(seed, seconds));
}
