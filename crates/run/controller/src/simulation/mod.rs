//! The real controller and nemesis, from a run's start to its verdict, in a simulated fleet.
//!
//! The agents' client, the leases, the leader elections, the embedded coordination store and the rules of the verdict
//! are the real ones too. The agents, the store's nodes, the drivers and the checkers are models.
//!
//! Everything runs on one thread under a paused clock, and every choice comes from one seed. A failure prints its
//! log, and replays with `SEEDS=17..18 cargo test -p controller simulation`. That needs every `select!` in the code
//! under test to be `biased`, and no two tasks to wait on one `watch` channel, since tokio orders both at random.

mod copies;
mod failures;
mod fleet;
mod growth;
mod load_time;
mod network;
mod nights;
mod nodes;
mod oracle;
mod recoveries;
mod roles;

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use agent::{Layout, Place};
use coordination::RoleKind;
use history::{NodeId, Time};
use parking_lot::Mutex;
use plan::{Overrides, Plan};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;
use verdict::{RunDir, Verdict};

use self::failures::{Flaw, Injector, Scenario};
use self::fleet::{Fleet, MACHINES, NODES};
use self::network::{Network, at_once};
use self::roles::{Process, Record};
use crate::placement::Placement;
use crate::{Mode, OnFailure, RunSpec};

const KINDS: [&str; 12] = [
    "partition",
    "kill",
    "pause",
    "clock-jump",
    "clock-rate",
    "power-loss",
    "client-cut",
    "delay",
    "crash-point",
    "slow-disk",
    "disk-error",
    "connection-reset",
];
/// In simulated time. Only a night's load is planned to last over 90 s.
const RUN_LIMIT: Duration = Duration::from_secs(900);

#[derive(Debug, PartialEq)]
struct Outcome {
    /// `None` if both controllers were lost at once, which leaves nobody to finish the run.
    verdict: Option<Verdict>,
    reasons: Vec<String>,
    violations: usize,
    /// How many clusters an incident ended.
    segments: usize,
    /// Every placement after the first.
    placements: Vec<Placement>,
    lasted: Duration,
    load: LoadFigures,
    launches: usize,
    /// How many times a controller or a nemesis took over from another.
    takeovers: usize,
    messages: u64,
    digest: u64,
    log: Vec<String>,
}

/// Of the last segment.
#[derive(Debug, Default, PartialEq)]
struct LoadFigures {
    requests: usize,
    /// For how long the load went on after the last episode had begun.
    after_last_fault: Duration,
    settled_reads: u32,
    inherited_suspects: usize,
}

fn seeds() -> Range<u64> {
    std::env::var("SEEDS").map_or(0..60, |range| {
        let (from, to) = range.split_once("..").expect("SEEDS looks like 0..1000");
        from.parse().unwrap()..to.parse().unwrap()
    })
}

fn draw_plan(rng: &mut ChaCha8Rng, scenario: Scenario) -> Plan {
    let (load_seconds, (hold, quiet)) = match scenario {
        Scenario::Dense(seconds) => (seconds, ("100ms..500ms", "50ms")),
        _ => {
            (scenario.load_seconds(), ("300ms..2s", if scenario.is_long() { "5s..25s" } else { "200ms..1s" }))
        }
    };
    let kinds: Vec<_> = KINDS.choose_multiple(rng, 3).collect();
    let (seed, scheduler) = (rng.random::<u32>(), ["rounds", "search"].choose(rng).unwrap());
    let (model, (more_workload, tester)) = match scenario {
        Scenario::InterruptedSettling => ("eventual", Default::default()),
        Scenario::LoadTime(case) => ("eventual", case.plan_fields()),
        _ => ("register", Default::default()),
    };
    let text = format!(
        r#"seed = {seed}
        workload = {{ model = "{model}", duration = "{load_seconds}s", rate = 100{more_workload} }}
        tester = {{ {tester} }}
        store = {{ nodes = {NODES}, port = 1, command = ["db"], adapter.kind = "refstore", ready.heal = "20s" }}
        faults = {{ kinds = {kinds:?}, scheduler = "{scheduler}", hold = "{hold}", quiet = "{quiet}" }}"#
    );
    Plan::parse(&text, Path::new("simulation.toml"), &Overrides::default()).unwrap()
}

/// Leaves the fleet as provisioning does: the nodes exist, and only the two controllers run.
fn provision(fleet: &Fleet) {
    let machines: Vec<_> = (0..MACHINES).map(|index| fleet.machine(index)).collect();
    let place = |index: usize| Place {
        machine: machines[index].clone(),
        tunnel: None,
        nodes: Vec::from_iter((index < NODES).then_some(NodeId(index as u16))),
        clients: Vec::new(),
    };
    let layout = Layout { places: (0..MACHINES).map(place).collect() };
    let testers: Vec<_> = machines[NODES..].iter().map(|machine| machine.name.clone()).collect();
    let placement = Placement::new(&fleet.plan, &testers).unwrap();
    let run_spec = RunSpec {
        ran_as: Default::default(),
        plan: fleet.plan.clone(),
        mode: Mode::Fleet,
        on_failure: OnFailure::Continue,
        began: SystemTime::UNIX_EPOCH,
        bundle: Default::default(),
        machines,
        setup_notes: Vec::new(),
        past: Default::default(),
    };
    let setup = fleet.store.transaction().put(&Layout::KEY, &layout).put(&Placement::KEY, &placement);
    at_once(setup.put(&RunSpec::KEY, &run_spec).commit());
    for instance in placement.instances.iter().filter(|instance| instance.slot.kind == RoleKind::Controller) {
        fleet.launch(fleet.index_of(&instance.machine), instance.launch(&run_spec).unwrap());
    }
    fleet.oracle.note_provisioning(placement, layout);
}

async fn run(network: Arc<Network>, plan: Plan, scenario: Scenario) -> Result<Outcome, String> {
    let (fleet, mut launches) = Fleet::new(network.clone(), plan);
    let record = Arc::<Mutex<Record>>::default();
    provision(&fleet);
    let (store, hosts, shared) = (network.clone(), fleet.clone(), record.clone());
    spawn_local(async move { store.run_store().await });
    spawn_local(Arc::new(Injector { fleet: fleet.clone(), record: record.clone() }).run(scenario));
    spawn_local(async move {
        while let Some((machine, launch)) = launches.recv().await {
            spawn_local(Process::run(hosts.clone(), shared.clone(), machine, launch));
        }
    });

    let has_controller = || {
        network
            .state()
            .processes
            .values()
            .any(|one| one.role.kind == RoleKind::Controller && one.ended.is_none())
    };
    let limit = match scenario {
        Scenario::LongFinalReads => RUN_LIMIT * 5,
        Scenario::Night { .. } | Scenario::Dense(_) => fleet.plan.workload.duration + RUN_LIMIT * 5,
        _ => RUN_LIMIT,
    };
    while fleet.oracle.result_machine().is_none() && has_controller() {
        sleep(Duration::from_millis(100)).await;
        fleet.oracle.first_violation().map_or(Ok(()), Err)?;
        if network.now().since(Time(0)) > limit {
            return Err(format!("liveness: the run is still in {:?} after {limit:?}", fleet.oracle.phase()));
        }
    }
    let (mut verdict, mut reasons, mut violations, mut segments) = (None, Vec::new(), 0, 0);
    let mut load = LoadFigures::default();
    if let Some(machine) = fleet.oracle.result_machine() {
        let run_dir = RunDir::at(fleet.run_folder(machine));
        let files = run_dir.facts().and_then(|facts| Ok((facts, run_dir.result()?)));
        let (facts, result) = files.map_err(|error| format!("result: the run is done, but {error:#}"))?;
        fleet
            .oracle
            .check_result(&facts, &result, &record.lock(), fleet.plan.workload.duration)
            .map_or(Ok(()), Err)?;
        let Record { ref requests, settled_reads, inherited_suspects, .. } = *record.lock();
        let last_fault = facts.load.and_then(|load| load.end).zip(facts.journal.episodes.last());
        let after_last_fault = last_fault.map(|(end, last)| end.since(last.began)).unwrap_or_default();
        load = LoadFigures { requests: requests.len(), after_last_fault, settled_reads, inherited_suspects };
        verdict = Some(result.run_verdict.verdict());
        violations = result.run_verdict.violations().len();
        segments = result.segments.len();
        reasons = result.run_verdict.reasons().iter().map(|reason| reason.why.clone()).collect();
    }
    let (lasted, takeovers) = (network.now().since(Time(0)), fleet.oracle.leaders().saturating_sub(2));
    let (placements, state) = (fleet.oracle.placements(), network.state());
    let (launches, messages, digest, log) =
        (state.processes.len(), state.messages, state.digest.finish(), state.log.clone());
    Ok(Outcome {
        verdict,
        reasons,
        violations,
        segments,
        placements,
        lasted,
        load,
        launches,
        takeovers,
        messages,
        digest,
        log,
    })
}

/// Runs one seed, and checks the invariants and then `expect`. An error is the violation and the run's log.
fn simulate(
    seed: u64,
    scenario: Scenario,
    expect: impl Fn(&Outcome) -> bool,
) -> Result<Outcome, (String, String)> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (plan, network) = (draw_plan(&mut rng, scenario), Network::new(rng, MACHINES));
        let outcome = run(network.clone(), plan, scenario).await.and_then(|outcome| match expect(&outcome) {
            true => Ok(outcome),
            false => {
                let Outcome { verdict, lasted, launches, reasons, load, .. } = outcome;
                Err(format!(
                    "outcome: {verdict:?} after {lasted:?} and {launches} launches, {load:?}: {reasons:?}"
                ))
            }
        });
        // The services refer to the fleet, which would otherwise never be dropped, and would leave its folder behind.
        let services = std::mem::take(&mut network.state().services);
        drop(services);
        outcome.map_err(|violation| (violation, network.state().log.join("\n")))
    })
}

/// Runs every seed, and fails with the log of the first that breaks a rule and a line for each of them.
fn simulate_all(scenario: Scenario, seeds: Range<u64>, expect: impl Fn(&Outcome) -> bool) -> Vec<Outcome> {
    let (mut outcomes, mut violations) = (Vec::new(), Vec::new());
    for seed in seeds {
        match simulate(seed, scenario, &expect) {
            Ok(outcome) => outcomes.push(outcome),
            Err((violation, log)) => {
                if violations.is_empty() {
                    println!("the log of seed {seed}:\n{log}");
                }
                violations.push(format!("seed {seed}: {violation}"));
            }
        }
    }
    assert!(violations.is_empty(), "{scenario:?}:\n{}", violations.join("\n"));
    println!(
        "{scenario:?}: {} runs, {} passed, {:.0?} simulated, {} messages, {} takeovers",
        outcomes.len(),
        outcomes.iter().filter(|outcome| passed(outcome)).count(),
        outcomes.iter().map(|outcome| outcome.lasted).sum::<Duration>(),
        outcomes.iter().map(|outcome| outcome.messages).sum::<u64>(),
        outcomes.iter().map(|outcome| outcome.takeovers).sum::<usize>(),
    );
    outcomes
}

/// A part of [`seeds`], for scenarios whose runs differ less.
fn few_seeds() -> Range<u64> {
    seeds().start..seeds().start + (seeds().end - seeds().start).div_ceil(10)
}

fn half_the_seeds() -> Range<u64> {
    seeds().start..seeds().start + (seeds().end - seeds().start).div_ceil(2)
}

fn passed(outcome: &Outcome) -> bool {
    outcome.verdict == Some(Verdict::Pass)
}

#[test]
fn a_run_without_failures_passes_and_replaces_no_role() {
    simulate_all(Scenario::NoFailures, few_seeds(), |outcome| passed(outcome) && outcome.launches == 11);
}

#[test]
fn a_run_passes_through_one_failure_at_a_time() {
    simulate_all(Scenario::OneAtATime, seeds(), passed);
}

#[test]
fn a_run_passes_on_a_fresh_cluster_whichever_role_or_machine_is_lost_during_the_replacement() {
    simulate_all(Scenario::Replacement, half_the_seeds(), |outcome| passed(outcome) && outcome.segments == 1);
}

#[test]
fn no_fresh_cluster_hides_a_crash_of_the_last() {
    let is_found = |outcome: &Outcome| {
        outcome.reasons.iter().any(|why| why.starts_with("in segment 1") && why.contains("n2 crashed"))
    };
    simulate_all(Scenario::CrashBeforeReplacement, few_seeds(), is_found);
}

#[test]
fn a_storm_breaks_no_invariant() {
    let outcomes = simulate_all(Scenario::Storm, seeds(), |_| true);
    if outcomes.len() > 1 {
        assert!(outcomes.iter().any(passed), "the storm is too severe to test what a pass promises");
        assert!(!outcomes.iter().all(passed), "the storm is too mild");
    }
}

#[test]
fn a_crash_loop_ends_the_run_as_invalid() {
    use RoleKind::*;
    for kind in [Driver, Nemesis, Checker, Recorder, Clock] {
        let has_ended = |outcome: &Outcome| {
            outcome.verdict.is_some_and(|verdict| verdict != Verdict::Pass)
                && outcome.reasons.iter().any(|why| why.contains("crash-looping"))
                && outcome.launches <= 11 + 3 * coordination::timeouts::LOSSES.count
        };
        simulate_all(Scenario::CrashLoop(kind), few_seeds(), has_ended);
    }
}

/// On how many machines the roles of `kind` are.
fn spread(placement: &Placement, kind: RoleKind) -> usize {
    let instances = placement.instances.iter().filter(|instance| instance.slot.kind == kind);
    BTreeSet::from_iter(instances.map(|instance| &instance.machine)).len()
}

#[test]
fn roles_that_are_killed_in_quick_succession_never_share_a_machine_with_their_kind() {
    for (kind, slots) in [(RoleKind::Controller, 2), (RoleKind::Clock, 2), (RoleKind::Recorder, 3)] {
        simulate_all(Scenario::RepeatedKills(kind), few_seeds(), |outcome| {
            passed(outcome) && outcome.placements.iter().all(|placement| spread(placement, kind) == slots)
        });
    }
}

#[test]
fn roles_that_an_outage_put_on_one_machine_return_to_separate_ones() {
    simulate_all(Scenario::Outage, few_seeds(), |outcome| {
        let kinds = [RoleKind::Controller, RoleKind::Clock, RoleKind::Recorder];
        kinds.into_iter().all(|kind| spread(outcome.placements.last().unwrap(), kind) >= 2)
    });
}

#[test]
fn a_checker_whose_machine_is_lost_ends_up_alone_on_a_spare() {
    simulate_all(Scenario::LostChecker, few_seeds(), |outcome| {
        let Some(last) = outcome.placements.last() else { return false };
        let checker = last.instances.iter().find(|it| it.slot.kind == RoleKind::Checker).unwrap();
        passed(outcome) && last.instances.iter().filter(|it| it.machine == checker.machine).count() == 1
    });
}

#[test]
fn the_standby_takes_over_from_a_leader_that_hangs_on_a_stalled_disk() {
    simulate_all(Scenario::StalledDisk, few_seeds(), |outcome| outcome.verdict.is_some());
}

#[test]
fn a_run_passes_although_every_role_on_a_stalled_disk_hangs() {
    simulate_all(Scenario::StalledMachine, half_the_seeds(), passed);
}

#[test]
fn a_machine_that_returns_with_another_build_is_not_readmitted() {
    simulate_all(Scenario::Upgrade, few_seeds(), passed);
}

#[test]
fn no_loss_of_roles_hides_unsent_load() {
    simulate_all(Scenario::Flawed(Flaw::UnsentLoad), half_the_seeds(), |outcome| {
        outcome.verdict == Some(Verdict::Invalid) && outcome.reasons.iter().any(|why| why.contains("unsent"))
    });
}

#[test]
fn no_loss_of_roles_hides_a_key_that_took_no_write_after_the_load() {
    simulate_all(Scenario::Flawed(Flaw::UnservedKey), few_seeds(), |outcome| {
        outcome.verdict == Some(Verdict::Invalid)
            && outcome.reasons.iter().any(|why| why.contains("no write of k7"))
    });
}

#[test]
fn a_key_that_was_failing_only_for_a_lost_driver_rules_out_a_pass() {
    simulate_all(Scenario::Flawed(Flaw::KeyOfOneDriver), half_the_seeds(), |outcome| {
        outcome.verdict == Some(Verdict::Invalid)
            && outcome.reasons.iter().any(|why| why.contains("no write of k7"))
    });
}

#[test]
fn a_key_that_was_failing_only_for_a_driver_that_is_cut_off_rules_out_a_pass() {
    simulate_all(Scenario::Flawed(Flaw::KeyOfCutOffDriver), few_seeds(), |outcome| {
        outcome.verdict == Some(Verdict::Invalid)
            && outcome.reasons.iter().any(|why| why.contains("no write of k7"))
    });
}

#[test]
fn final_reads_that_were_given_up_rule_out_a_pass_although_they_succeed_for_the_next_controller() {
    simulate_all(Scenario::LateAnswer, few_seeds(), |outcome| {
        outcome.verdict == Some(Verdict::Invalid)
            && outcome.reasons.iter().any(|why| why.contains("n1 did not answer the final reads"))
    });
}

#[test]
fn no_loss_of_roles_or_of_the_record_hides_a_confirmed_violation() {
    simulate_all(Scenario::Flawed(Flaw::Violation), half_the_seeds(), |outcome| outcome.violations == 1);
}

#[test]
fn a_crash_in_the_final_reads_is_found_although_nothing_could_be_asked_about_it_then() {
    let is_found = |outcome: &Outcome| outcome.reasons.iter().any(|why| why.contains("n1 crashed"));
    simulate_all(Scenario::UnwatchedCrash, few_seeds(), is_found);
}

#[test]
fn no_verdict_comes_before_every_agent_has_looked_for_a_restore_of_etcd() {
    simulate_all(Scenario::UnnoticedRestore, few_seeds(), |outcome| outcome.verdict.is_none());
}

#[test]
fn settled_reads_that_the_loss_of_the_nemesis_interrupts_are_repeated() {
    simulate_all(Scenario::InterruptedSettling, few_seeds(), |outcome| {
        outcome.log.iter().any(|line| line.contains("the settled reads begin again"))
    });
}

#[test]
fn known_bug_j_76_a_run_survives_the_loss_of_both_clocks() {
    simulate_all(Scenario::LostClocks, 0..1, passed);
}

#[test]
fn a_run_that_is_cancelled_while_it_is_checked_is_no_pass() {
    simulate_all(Scenario::LateCancel, few_seeds(), |outcome| {
        outcome.verdict == Some(Verdict::Invalid)
            && outcome.reasons.iter().any(|why| why.contains("cancelled"))
    });
}

#[test]
fn an_injection_that_arrives_after_its_episode_is_refused() {
    simulate_all(Scenario::LateInjection, few_seeds(), |outcome| {
        passed(outcome) && outcome.log.iter().any(|line| line.contains("a late injection reaches"))
    });
}

#[test]
fn final_reads_that_keep_a_driver_busy_may_take_over_an_hour() {
    simulate_all(Scenario::LongFinalReads, 0..1, |outcome| {
        passed(outcome) && outcome.lasted.as_secs() > 3700
    });
}

#[test]
fn a_seed_gives_the_same_trace_every_time() {
    let trace = |seed| simulate(seed, Scenario::Storm, |_| true).map(|outcome| (outcome.digest, outcome.log));
    for seed in few_seeds() {
        assert_eq!(trace(seed), trace(seed), "seed {seed}");
    }
    assert_ne!(trace(1), trace(2));
}
