//! Jumps, strobes and rates, as the store's own readings show them.

use fault_protocol::Clock;

use super::*;

/// By how many whole seconds the wall clock was ahead of the monotonic one, beyond what it was at `first`.
fn offsets(first: [i64; 2], ticks: &[[i64; 2]]) -> Vec<i64> {
    let ahead =
        |[wall, monotonic]: &[i64; 2]| (wall - monotonic - first[0] + first[1] + 500).div_euclid(1000);
    let mut offsets = Vec::from_iter(ticks.iter().map(ahead));
    offsets.dedup();
    offsets
}

#[tokio::test(start_paused = true)]
async fn the_wall_clock_jumps_strobes_and_returns() {
    let nodes = Nodes::start(TICKER).await;
    let first = nodes.ticks_in(millis(20)).await[0];
    for (setting, expected) in [
        (Clock::Offset { millis: -7000 }, &[-7][..]),
        (Clock::Strobe { millis: 60_000, period: millis(100) }, &[0, 60, 0, 60]),
        (Clock::True, &[0]),
    ] {
        assert!(!nodes.holds(Condition::Clock(setting)).await);
        nodes.confirm(Action::SetClock(setting)).await;
        assert_eq!(offsets(first, &nodes.ticks_in(millis(350)).await), expected);
        assert!(nodes.holds(Condition::Clock(setting)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn the_monotonic_clock_runs_fast_and_then_slews_until_it_is_true() {
    let nodes = Nodes::start(TICKER).await;
    let first = nodes.ticks_in(millis(20)).await[0];
    assert!(nodes.confirm(Action::SetClockRate { percent: 50 }).await.contains("+50.0%"));
    assert_eq!(offsets(first, &nodes.ticks_in(millis(4000)).await), [0, -1, -2]);
    nodes.confirm(Action::SetClockRate { percent: 0 }).await;
    assert_eq!(offsets(first, &nodes.ticks_in(millis(8000)).await), [-2, -1, 0]);
    assert!(nodes.holds(Condition::ClockRate { percent: 0 }).await);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_the_store_never_read_or_that_was_set_back_is_not_confirmed() {
    let jump = Clock::Offset { millis: 1000 };
    let nodes = Nodes::start("exec sleep 1000").await;
    let strobe = Clock::Strobe { millis: 1000, period: millis(100) };
    for action in [Action::SetClock(jump), Action::SetClock(strobe), Action::SetClockRate { percent: 10 }] {
        assert!(!nodes.act(action).await.confirmed);
    }
    let nodes = Nodes::start(TICKER).await;
    nodes.confirm(Action::SetClock(jump)).await;
    nodes.confirm(Action::SetClockRate { percent: 10 }).await;
    nodes
        .cluster
        .with_simulation(|it| it.set_clock_offset(MACHINE, 0).and(it.set_clock_rate(MACHINE, 0)))
        .unwrap();
    sleep(millis(100)).await;
    assert!(
        !nodes.holds(Condition::Clock(jump)).await
            && !nodes.holds(Condition::ClockRate { percent: 10 }).await
    );
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_and_a_wipe_restart_the_monotonic_clock_and_the_boot_id_and_a_kill_does_not() {
    let nodes = Nodes::start("cat /proc/sys/kernel/random/boot_id > /dev/shm/id; exec scenes ticker").await;
    for (fault, is_reboot) in
        [(Action::Kill, false), (Action::PowerLoss { seed: 1 }, true), (Action::Wipe, true)]
    {
        let (before, id) = (nodes.ticks_in(millis(61_000)).await.pop().unwrap(), nodes.file("/dev/shm/id"));
        nodes.confirm(Action::Kill).await;
        let _ = nodes.act(fault).await;
        assert_eq!(nodes.file("/dev/shm/id").is_none(), is_reboot);
        nodes.confirm(Action::Start).await;
        let after = nodes.ticks_in(millis(100)).await[0];
        assert!(after[0] >= before[0] && after[1] >= 30_000);
        assert_eq!((after[1] < before[1], nodes.file("/dev/shm/id") != id), (is_reboot, is_reboot));
    }
}

#[test]
fn a_clocks_rate_leaves_the_raw_clock_alone() {
    let programs = Programs::build(&["scenes"]);
    let mut rig = crate::rig::Rig::of(&programs, 1, 1);
    rig.simulation.set_clock_rate(MACHINE, -50).unwrap();
    assert_eq!(rig.run(0, "scenes raw_second"), "2000");
}
