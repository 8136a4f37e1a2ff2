//! An episode that an incident of the tester touched earns nothing, and is repeated.

use coordination::{FreezableRole, RoleKind};
use results::event_log::IncidentKind;
use results::event_log::{EventLog, HealthEvent, RunEvent};
use results::incidents::Incidents;
use results::starvation::{News, Spell};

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

fn starved(until: Time) -> News {
    let spell = Spell {
        during: Interval { from: Time(0), until },
        share_percent: 50,
        latest_wakeup: Duration::ZERO,
        store_delay: Duration::ZERO,
    };
    News { spells: vec![spell], known_until: END }
}

/// Starts a nemesis on a host that is never calm.
async fn starved_nemesis(run: &Run) -> RunningNemesis {
    let nemesis = run.new_nemesis().await;
    nemesis.hear_of_starvation(starved(END));
    run.start(nemesis)
}

const SLOW_DISK: &str = r#"{ at = "0s", until = "200ms", fault.slow-disk = { nodes = "n1", by = "1s" } }"#;

#[tokio::test(start_paused = true)]
async fn a_fault_that_is_not_reached_in_starved_time_is_repeated_until_it_is() {
    let run = Run::new(&script("", SLOW_DISK)).await;
    run.model.facts().diskless = [NodeId(0)].into();
    let nemesis = starved_nemesis(&run).await;
    run.until_journalled(|journal| journal.episodes.iter().filter(|it| it.was_starved).count() >= 6).await;
    run.model.facts().diskless.clear();
    run.assert_valid(&run.run_to_end(nemesis).await);
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_is_never_reached_is_given_up_on_a_host_that_is_never_calm() {
    for (is_extension_spent, starved_attempts) in [(false, 12), (true, 0)] {
        let mut run = Run::new(&script("", SLOW_DISK)).await;
        run.model.facts().diskless = [NodeId(0)].into();
        run.load.is_extension_spent = is_extension_spent;
        let journal = run.run_to_end(starved_nemesis(&run).await).await;
        run.assert_invalid(&journal, "never reached");
        let starved = journal.episodes.iter().filter(|episode| episode.was_starved).count();
        assert_eq!((starved, journal.episodes.len()), (starved_attempts, starved_attempts + 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_misses_the_load_keeps_its_retries_on_a_host_that_is_never_calm() {
    for (is_extension_spent, starved_attempts) in [(false, 4), (true, 0)] {
        let mut run = Run::new(&script("", r#"{ at = "0s", until = "50ms", fault.pause = "n1" }"#)).await;
        run.report.outstanding.clear();
        run.load.is_extension_spent = is_extension_spent;
        let journal = run.run_to_end(starved_nemesis(&run).await).await;
        run.assert_invalid(&journal, "no request overlapped");
        let starved = journal.episodes.iter().filter(|episode| episode.was_starved).count();
        assert_eq!((starved, journal.episodes.len()), (starved_attempts, starved_attempts + 4));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_repeated_for_starvation_once_the_store_has_crashed() {
    let run = Run::new(&script("", SLOW_DISK)).await;
    run.model.facts().diskless = [NodeId(0)].into();
    let nemesis = starved_nemesis(&run).await;
    run.until_journalled(|journal| journal.episodes.iter().any(|it| it.was_starved)).await;
    run.model.facts().exit(NodeId(1), ExitStatus::Signal("SIGSEGV".into()));
    let journal = run.run_to_end(nemesis).await;
    assert_eq!(failures(&journal).len(), 1);
    assert!(journal.episodes.len() <= 3, "{}", journal.episodes.len());
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_a_probe_saw_fail_has_only_its_retries_on_a_host_that_is_never_calm() {
    let run = Run::new(&script("", r#"{ at = "0s", until = "50ms", fault.pause = "n1" }"#)).await;
    run.model.facts().ignores = Some(Action::Pause);
    let journal = run.run_to_end(starved_nemesis(&run).await).await;
    run.assert_invalid(&journal, "pause of n1 was not confirmed");
    assert_eq!(Vec::from_iter(journal.episodes.iter().map(|episode| episode.was_starved)), [false; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_was_not_reached_is_repeated_although_the_starvation_is_reported_only_afterwards() {
    for is_starved in [true, false] {
        let run = Run::new(&script("", SLOW_DISK)).await;
        run.model.facts().diskless = [NodeId(0)].into();
        let nemesis = run.start_nemesis().await;
        nemesis.nemesis.hear_of_starvation(News { spells: Vec::new(), known_until: Time(0) });
        sleep(Duration::from_secs(5)).await;
        run.model.facts().diskless.clear();
        let mut news = starved(run.model.now().latest);
        news.spells.retain(|_| is_starved);
        nemesis.nemesis.hear_of_starvation(news);
        let journal = run.run_to_end(nemesis).await;
        assert_eq!(journal.episodes.len(), 1 + usize::from(is_starved));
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

/// The store is ready 9 s after each of its first restarts, against a limit of 6 s.
#[tokio::test(start_paused = true)]
async fn a_late_recovery_is_tried_again_only_if_the_store_waited_for_cpu_time_and_only_a_few_times() {
    for (delay_percent, late_starts, expected) in
        [(50, 1, (2, true)), (10, 1, (1, false)), (50, 5, (5, false))]
    {
        let mut run = Run::new(&script("", &step(0, 200, "kill = 'all'"))).await;
        run.plan.store.ready.heal = Duration::from_secs(6);
        let (hour, from) = (Duration::from_secs(3600), run.model.now().earliest);
        let (during, store_delay) = (Interval { from, until: from + hour }, hour * delay_percent / 100);
        let (machine, nodes, latest_wakeup) = Default::default();
        let log = run.log.open("controller");
        log.append(
            during,
            RunEvent::Health(HealthEvent::Starved {
                machine,
                nodes,
                share_percent: 50,
                latest_wakeup,
                store_delay,
            }),
        );
        log.flush().await.unwrap();
        let nemesis = run.start_nemesis().await;
        let spells = vec![Spell { during, share_percent: 50, latest_wakeup, store_delay }];
        nemesis.nemesis.hear_of_starvation(News { spells, known_until: during.until });
        for attempt in 1..=late_starts {
            run.until_journalled(|journal| journal.episodes.len() == attempt).await;
            run.model.facts().never_ready = true;
            sleep(Duration::from_secs(9)).await;
            run.model.facts().never_ready = false;
        }
        nemesis.until(|progress| progress.done).await;
        let may_pass = nemesis.nemesis.begin(run.load).invalid_reason.is_none();
        let journal = run.run_to_end(nemesis).await;
        assert_eq!((journal.episodes.len(), journal.unserved.is_none()), expected, "{:?}", journal.unserved);
        assert_eq!((failures(&journal).len(), may_pass), (0, expected.1));
    }
}

/// The store is ready 9 s after its first restart, against an objective of 6 s.
#[tokio::test(start_paused = true)]
async fn a_recovery_that_misses_the_objective_is_tried_again_only_if_the_store_waited_for_cpu_time() {
    for (delay_percent, episodes) in [(50, 2), (10, 1)] {
        let mut run = Run::new(&script("", &step(0, 200, "kill = 'all'"))).await;
        run.plan.store.ready.heal = Duration::from_secs(30);
        run.plan.store.objectives.recovery = Some(Duration::from_secs(6));
        let (hour, from) = (Duration::from_secs(3600), run.model.now().earliest);
        let (during, store_delay) = (Interval { from, until: from + hour }, hour * delay_percent / 100);
        let nemesis = run.start_nemesis().await;
        let spells = vec![Spell { during, share_percent: 50, latest_wakeup: Duration::ZERO, store_delay }];
        nemesis.nemesis.hear_of_starvation(News { spells, known_until: during.until });
        run.until_journalled(|journal| journal.episodes.len() == 1).await;
        run.model.facts().never_ready = true;
        sleep(Duration::from_secs(9)).await;
        run.model.facts().never_ready = false;
        assert_eq!(run.run_to_end(nemesis).await.episodes.len(), episodes);
    }
}

/// During the final reads the controller sends neither `Begin` nor `Finish`.
#[tokio::test(start_paused = true)]
async fn a_nemesis_that_takes_over_after_the_last_heal_restarts_a_node_that_stops() {
    let run = Run::new(&script("", PAUSE)).await;
    run.run_once().await;
    let successor = Arc::new(run.new_nemesis().await);
    let running = successor.clone();
    let _task = AbortOnDropHandle::new(tokio::spawn(async move { running.run().await.unwrap() }));
    successor.sight_nodes(run.model.now().latest).await.unwrap();
    run.model.facts().exit(NodeId(1), ExitStatus::Signal("SIGKILL".into()));
    sleep(Duration::from_secs(5)).await;
    assert!(run.model.facts().is_healthy());
}

#[tokio::test(start_paused = true)]
async fn a_nemesis_whose_store_has_not_recovered_says_that_it_ignores_holds() {
    let mut run = Run::new(&script("", PAUSE)).await;
    run.load.end = Time(0) + Duration::from_secs(10);
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    run.model.facts().ready_takes = LONGER_THAN_A_TEST;
    nemesis.until(|progress| !nemesis.nemesis.hold(true) && progress.ignores_holds).await;
}
