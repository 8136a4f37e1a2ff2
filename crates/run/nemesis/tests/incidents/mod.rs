//! An episode that an incident of the tester touched earns nothing, and is repeated.

use coordination::{FreezableRole, RoleKind};
use results::event_log::IncidentKind;
use results::incidents::Incidents;

use super::*;

const PAUSE: &str = r#"{ at = "0s", until = "5s", fault.pause = "n1" }"#;

/// A run whose nemesis has the returned role's heartbeat.
async fn run_with_a_heartbeat() -> (Run, FreezableRole) {
    let run = Run::new(&script("", PAUSE)).await;
    let role = FreezableRole::start(&run.store, RoleKind::Nemesis, 0).await.unwrap();
    (Run { store: role.context.store.clone(), ..run }, role)
}

async fn miss_heartbeats(role: &FreezableRole) {
    role.set_frozen(true);
    sleep(Duration::from_secs(10)).await;
    role.set_frozen(false);
}

fn assert_repeated(run: &Run, journal: &Judged) {
    run.assert_valid(journal);
    let endings = Vec::from_iter(journal.episodes.iter().map(|episode| episode.ending.clone().unwrap()));
    assert!(matches!(endings[..], [Ending::Interrupted(_), Ending::Recovered(_)]), "{endings:?}");
    assert_eq!((journal.faults().len(), journal.unplanned().len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_pause_during_a_fault() {
    let (run, role) = run_with_a_heartbeat().await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    miss_heartbeats(&role).await;
    assert_repeated(&run, &run.run_to_end(nemesis).await);
}

/// The store may have needed the whole pause.
#[tokio::test(start_paused = true)]
async fn a_pause_after_the_store_was_ready_and_before_it_served() {
    let (mut run, role) = run_with_a_heartbeat().await;
    let (in_the_fault, always) = (Time(1_000_000_000), run.report.clone());
    run.plan.store.ready.heal = Duration::from_secs(8);
    run.report = DriverReport { outstanding: vec![FLOWING], ..served(in_the_fault, in_the_fault) };
    let nemesis = run.start_nemesis().await;
    run.until_journalled(|journal| journal.episodes.iter().any(|episode| episode.ending.is_some())).await;
    miss_heartbeats(&role).await;
    run.drivers.report(always);
    assert_repeated(&run, &run.run_to_end(nemesis).await);
}

#[tokio::test(start_paused = true)]
async fn an_episode_counts_if_the_store_served_before_the_pause_was_noticed() {
    let (mut run, role) = run_with_a_heartbeat().await;
    run.load.end = Time(0) + Duration::from_secs(30);
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    sleep(Duration::from_millis(4500)).await;
    miss_heartbeats(&role).await;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    assert_eq!((journal.episodes.len(), &journal.unserved), (1, &None));
}

#[tokio::test(start_paused = true)]
async fn a_pause_in_the_final_reads_opens_no_window_that_the_run_would_cut_short() {
    let (run, role) = run_with_a_heartbeat().await;
    let nemesis = run.start_nemesis().await;
    nemesis.until(|progress| progress.done).await;
    run.drivers.end_load();
    assert!(nemesis.finish().await.confirmed);
    run.model.facts().ready_takes = LONGER_THAN_A_TEST;
    miss_heartbeats(&role).await;
    sleep(Duration::from_millis(200)).await;
    run.assert_valid(&run.journal().await);
}

#[tokio::test(start_paused = true)]
async fn an_incident_that_the_controller_reports() {
    let run = Run::new(&script("", PAUSE)).await;
    let nemesis = run.start_nemesis().await;
    sleep(Duration::from_secs(2)).await;
    let now = run.model.now().latest;
    run.drivers.report(DriverReport {
        last_incident: Some(Interval { from: now, until: now }),
        ..run.report.clone()
    });
    assert_repeated(&run, &run.run_to_end(nemesis).await);
}

#[tokio::test(start_paused = true)]
async fn an_incident_that_is_reported_after_the_episode_that_it_covered() {
    let mut run = Run::new(&script("", PAUSE)).await;
    run.load.end = Time(0) + Duration::from_secs(30);
    let nemesis = run.start_nemesis().await;
    run.until_journalled(|journal| journal.episodes.iter().any(|episode| episode.ending.is_some())).await;
    let last_incident = Some(Interval { from: Time(0), until: run.model.now().latest });
    run.drivers.report(DriverReport { last_incident, ..run.report.clone() });
    assert_repeated(&run, &run.run_to_end(nemesis).await);
}

#[tokio::test(start_paused = true)]
async fn the_time_by_which_a_load_is_extended_has_faults_too() {
    let run = Run::new("kinds = ['pause']").await;
    let nemesis = run.start_nemesis().await;
    nemesis.until(|progress| progress.done).await;
    let before = run.journal().await.faults().len();
    nemesis.nemesis.begin(Begin { end: run.model.now().latest + Duration::from_secs(10), ..run.load });
    nemesis.until(|progress| !progress.done).await;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    assert!(journal.faults().len() > before);
}

#[tokio::test(start_paused = true)]
async fn a_heal_that_has_to_be_repeated_in_every_attempt_makes_the_run_invalid() {
    let run = Run::new(&script("", PAUSE)).await;
    let nemesis = run.start_nemesis().await;
    for attempt in 1..=4 {
        run.model.until(|facts| facts.victims_of(&Action::Pause).len() == attempt).await;
        run.model.facts().refuses_once = Some(Action::Resume);
    }
    let journal = run.run_to_end(nemesis).await;
    run.assert_invalid(&journal, "NOT healed");
    assert_eq!(journal.episodes.len(), 4);
    let incidents = Incidents::of(&run.log.events());
    assert_eq!(Vec::from_iter(incidents.iter().map(|it| it.kind)), [IncidentKind::RepeatedHeal; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_crash_during_a_pause_or_a_repeated_heal_is_still_a_failure() {
    for is_paused in [true, false] {
        let (run, role) = run_with_a_heartbeat().await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        run.model.facts().refuses_once = (!is_paused).then_some(Action::Resume);
        role.set_frozen(is_paused);
        sleep(Duration::from_secs(4)).await;
        run.model.facts().exit(NodeId(1), ExitStatus::Signal("SIGSEGV".into()));
        role.set_frozen(false);
        assert_eq!(failures(&run.run_to_end(nemesis).await).len(), 1);
    }
}

/// Starts a nemesis on a host that is never calm.
async fn starved_nemesis(run: &mut Run) -> RunningNemesis {
    run.load.starved_until = Some(END);
    run.start_nemesis().await
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_misfires_in_starved_time_uses_no_retry() {
    let mut run = Run::new(&script("", r#"{ at = "0s", until = "50ms", fault.pause = "n1" }"#)).await;
    run.model.facts().ignores = Some(Action::Pause);
    let nemesis = starved_nemesis(&mut run).await;
    run.until_journalled(|journal| journal.retries().count() >= 6).await;
    run.model.facts().ignores = None;
    run.assert_valid(&run.run_to_end(nemesis).await);
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_never_works_is_given_up_on_a_host_that_is_never_calm() {
    let mut run = Run::new(&script("", r#"{ at = "0s", until = "50ms", fault.pause = "n1" }"#)).await;
    run.model.facts().ignores = Some(Action::Pause);
    let nemesis = starved_nemesis(&mut run).await;
    let journal = run.run_to_end(nemesis).await;
    run.assert_invalid(&journal, "pause of n1 was not confirmed");
    let starved = journal.episodes.iter().filter(|episode| episode.was_starved).count();
    assert_eq!((starved, journal.episodes.len()), (12, 16));
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_was_not_reached_is_repeated_although_the_starvation_is_reported_only_afterwards() {
    let slow = r#"{ at = "0s", until = "200ms", fault.slow-disk = { nodes = "n1", by = "1s" } }"#;
    for is_starved in [true, false] {
        let mut run = Run::new(&script("", slow)).await;
        run.model.facts().diskless = [NodeId(0)].into();
        let mut nemesis = run.start_nemesis().await;
        run.until_journalled(|journal| journal.episodes.iter().any(|it| it.faults[0].healed.is_some())).await;
        sleep(Duration::from_secs(1)).await;
        run.model.facts().diskless.clear();
        run.load.starved_until = is_starved.then(|| run.model.now().latest);
        nemesis.load = run.load;
        run.drivers.follow(&nemesis.nemesis, run.load, &run.plan);
        let journal = run.run_to_end(nemesis).await;
        if is_starved { run.assert_valid(&journal) } else { run.assert_invalid(&journal, "never reached") }
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_stays_in_effect_while_the_loads_end_is_put_off() {
    let run = Run::new("kinds = ['pause']").await;
    let nemesis = run.start_nemesis().await;
    nemesis.until(|progress| progress.done).await;
    nemesis.until(|_| nemesis.nemesis.hold(true)).await;
    // The load is suspended, so the store could not be seen to serve again.
    run.drivers.report(served(Time(0), Time(0)));
    for _ in 0..10 {
        nemesis.nemesis.begin(Begin { end: run.model.now().latest + Duration::from_secs(1), ..run.load });
        for _ in 0..100 {
            tokio::task::yield_now().await;
            assert!(nemesis.nemesis.hold(true));
        }
        sleep(Duration::from_millis(250)).await;
    }
}
