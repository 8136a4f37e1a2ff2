//! A store that is ready, and serves no request at all for a whole limit.

use std::time::Duration;

use history::{NodeId, Time};
use nemesis::{Cluster, DriverReport, Overload};
use sandbox::{Action, ExitStatus};
use tokio::time::sleep;

use super::{Run, RunningNemesis, failures, script, served, step};

const LIMIT: Duration = Duration::from_secs(4);
const TICK: Duration = Duration::from_millis(100);

/// What becomes of the requests in one tick.
#[derive(Clone, Copy, PartialEq)]
enum Tick {
    Served,
    Failed,
    /// The driver sends none.
    Idle,
    /// They fail, and the nemesis is replaced.
    Failover,
    /// They fail, and the host kills n1.
    HostKill,
    /// Those to n1 fail, and the others succeed.
    WithoutN1,
}

/// Reports as a driver does for so many `ticks`, of which the first follows the second pause.
async fn drive(ticks: u32, tick_at: impl Fn(u32) -> Tick) -> (Run, RunningNemesis) {
    let second = script("", &step(0, 20, "pause = 'n1'")) + "start = '20s'";
    let mut run = Run::new(&(script("", &step(0, 20, "pause = 'n2'")) + &second)).await;
    (run.plan.store.ready.heal, run.load.end) = (LIMIT, Time(0) + Duration::from_secs(21));
    let mut last = [Time(0) + Duration::from_secs(20); 2];
    (run.report.reads, run.report.writes) = (vec![last[0]], vec![last[0]]);
    let mut nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.victims_of(&Action::Pause).len() == 2).await;
    for tick in 0..ticks {
        let now = run.model.now().latest;
        match tick_at(tick) {
            Tick::Served => last = [now; 2],
            Tick::WithoutN1 => last[1] = now,
            Tick::Failed | Tick::Idle => {}
            Tick::Failover => {
                drop(nemesis);
                nemesis = run.start_nemesis().await;
            }
            Tick::HostKill => run.model.facts().exit(NodeId(0), ExitStatus::Signal("SIGKILL".into())),
        }
        let count = |wanted| (tick.saturating_sub(39)..=tick).filter(|at| tick_at(*at) == wanted).count();
        let (failed, partly) = (count(Tick::Failed) + count(Tick::WithoutN1), count(Tick::WithoutN1));
        let has_successes = now.since(last[1]) < LIMIT;
        let overload = Overload {
            is_possible: count(Tick::Served) + partly > 0 && 10 * failed >= failed + count(Tick::Served),
            fails_most: has_successes && failed > count(Tick::Served),
            failing_nodes: (partly > 20).then_some(NodeId(0)).into_iter().collect(),
            ..Overload::default()
        };
        let nodes = vec![(NodeId(0), Some(last[0])), (NodeId(1), Some(last[1]))];
        let tries =
            vec![nemesis::Tries { node: NodeId(0), observes: false, issued: vec![now; 6], hangs: false }];
        let report = DriverReport { nodes, has_successes, overload, tries, ..served(last[1], last[1]) };
        nemesis.nemesis.note_report(report);
        sleep(TICK).await;
    }
    (run, nemesis)
}

/// How many store failures there are after 6 limits, and whether the store is in doubt.
async fn outcome(tick_at: impl Fn(u32) -> Tick) -> (usize, bool) {
    let (run, nemesis) = drive(240, tick_at).await;
    let journal = run.run_to_end(nemesis).await;
    (failures(&journal).len(), journal.unserved.is_some())
}

/// The store serves for 100 ms in each 1.5 s, and a starved driver sends nothing in its first bursts.
#[tokio::test(start_paused = true)]
async fn a_store_that_serves_in_bursts_is_not_blamed_if_the_first_requests_missed_them() {
    for starved_until in [45, 70] {
        let bursts = |tick| match tick % 15 {
            14 if tick < starved_until => Tick::Idle,
            14 => Tick::Served,
            _ => Tick::Failed,
        };
        assert_eq!(outcome(bursts).await, (0, true), "{starved_until}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_dead_or_hangs_for_over_a_limit_is_blamed_whether_or_not_it_recovers() {
    for serves in [0..0, 45..240, 79..240, 85..240, 45..46, 45..75] {
        let hang = |tick| if serves.contains(&tick) { Tick::Served } else { Tick::Failed };
        assert_eq!(outcome(hang).await, (1, false), "{serves:?}");
    }
    let slowly = |tick| if tick >= 75 || tick >= 45 && tick % 3 == 0 { Tick::Served } else { Tick::Failed };
    assert_eq!(outcome(slowly).await, (1, false));
    let fails_a_fifth = |tick| if tick >= 45 && tick % 5 > 0 { Tick::Served } else { Tick::Failed };
    assert_eq!(outcome(fails_a_fifth).await, (1, false));
    let partly = |tick| if tick >= 45 { Tick::WithoutN1 } else { Tick::Failed };
    assert_eq!(outcome(partly).await, (1, false));
}

#[tokio::test(start_paused = true)]
async fn a_run_that_ends_while_the_blame_is_put_off_does_not_pass() {
    let (run, nemesis) = drive(60, |tick| if tick >= 45 { Tick::Served } else { Tick::Failed }).await;
    drop(nemesis.finish().await);
    let journal = run.journal().await;
    assert!(journal.unserved.is_some() || !failures(&journal).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_successor_blames_a_store_that_is_still_dead_after_the_blame_was_put_off() {
    for lost_at in [45, 60, 75] {
        let dead = |tick| if tick == lost_at { Tick::Failover } else { Tick::Failed };
        assert_eq!(outcome(dead).await, (1, false), "{lost_at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_neither_blames_nor_passes_a_store_that_has_served_since_the_blame_was_put_off() {
    for lost_at in [45, 60, 75, 100, 140, 200] {
        let bursts = |tick| match tick % 15 {
            _ if tick == lost_at => Tick::Failover,
            14 if tick >= 70 => Tick::Served,
            _ => Tick::Failed,
        };
        assert_eq!(outcome(bursts).await, (0, true), "{lost_at}");
    }
    for later in [Tick::Served, Tick::WithoutN1] {
        let recovers = |tick| match tick {
            55 => Tick::Failover,
            ..50 => Tick::Failed,
            _ => later,
        };
        assert_eq!(outcome(recovers).await, (0, true));
    }
}

/// The kill may be why an overloaded store did not serve in the second limit. The only failure is the kill itself.
#[tokio::test(start_paused = true)]
async fn a_kill_from_the_host_while_the_blame_is_put_off_leaves_the_store_in_doubt() {
    assert_eq!(outcome(|tick| if tick == 60 { Tick::HostKill } else { Tick::Failed }).await, (1, true));
}
