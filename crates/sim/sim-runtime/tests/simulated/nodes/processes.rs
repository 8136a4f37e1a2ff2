//! Starts, kills, pauses, stops, a share of the CPU, triggers and an operator's commands.

use fault_protocol::{Circumstance, Reaction, STOP_TIMEOUT, State, Trigger, When};
use sim_supervisor::{GuestSpec, Role};

use super::*;

fn arm(pattern: &str, when: When, reaction: Reaction) -> Action {
    Action::Arm {
        id: 1,
        trigger: Trigger { any_of: vec![pattern.into()], except: vec![], nth: 1, when, reaction },
    }
}

#[tokio::test(start_paused = true)]
async fn a_kill_and_a_pause_stop_the_store_until_they_are_healed() {
    let nodes = Nodes::start(TICKER).await;
    for (fault, condition, heal) in
        [(Action::Kill, Condition::Dead, Action::Start), (Action::Pause, Condition::Paused, Action::Resume)]
    {
        assert!(!nodes.holds(condition).await);
        nodes.confirm(fault).await;
        assert_eq!(nodes.ticks_in(millis(1000)).await.len(), 0);
        assert!(nodes.holds(condition).await && !nodes.holds(Condition::Running).await);
        nodes.confirm(heal).await;
        assert!(nodes.ticks_in(millis(1000)).await.len() > 80 && nodes.holds(Condition::Running).await);
    }
    nodes.confirm(Action::Kill).await;
    assert!(nodes.act(Action::Kill).await.has(Circumstance::NothingToKill));
    assert_eq!((nodes.status().state, nodes.status().unplanned_exits), (State::Stopped, 0));
}

#[tokio::test(start_paused = true)]
async fn a_kill_or_a_pause_that_was_defeated_is_not_confirmed() {
    let nodes = Nodes::start(TICKER).await;
    nodes.confirm(Action::Pause).await;
    nodes.cluster.with_simulation(|it| it.resume(MACHINE)).unwrap();
    sleep(millis(50)).await;
    nodes.cluster.with_simulation(|it| it.pause(MACHINE)).unwrap();
    assert!(!nodes.holds(Condition::Paused).await);

    nodes.confirm(Action::Kill).await;
    nodes
        .cluster
        .with_simulation(|it| it.spawn(GuestSpec::new(MACHINE, Role::Store, ["sleep", "9"])))
        .unwrap();
    assert!(!nodes.holds(Condition::Dead).await && !nodes.act(Action::Wipe).await.confirmed);
}

#[tokio::test(start_paused = true)]
async fn a_starved_store_runs_for_its_share_of_the_time_across_a_pause_and_a_restart() {
    let nodes = Nodes::start(TICKER).await;
    assert!(!nodes.holds(Condition::CpuStarved).await);
    nodes.confirm(Action::SetCpuShare { percent: 10 }).await;
    for action in [Action::Pause, Action::Resume, Action::Kill, Action::Start] {
        nodes.confirm(action).await;
        sleep(millis(77)).await;
    }
    let ticks = nodes.ticks_in(millis(20_000)).await.len();
    assert!((150..600).contains(&ticks) && nodes.holds(Condition::CpuStarved).await, "{ticks}");
    nodes.confirm(Action::SetCpuShare { percent: 100 }).await;
    assert!(nodes.ticks_in(millis(1000)).await.len() > 80);
}

#[tokio::test(start_paused = true)]
async fn a_thread_stalls_between_two_locked_sections_while_another_runs_and_only_during_the_fault() {
    let nodes = Nodes::start("exec scenes stale_check").await;
    sleep(millis(30_000)).await;
    assert!(!nodes.log().contains("missed terms") && !nodes.holds(Condition::ThreadStalled).await);
    nodes.confirm(Action::StallThreads { longest: millis(200) }).await;
    sleep(millis(60_000)).await;
    assert!(nodes.log().matches("missed terms").count() >= 10, "{}", nodes.log());
    nodes.confirm(Action::StallThreads { longest: Duration::ZERO }).await;
    sleep(millis(100)).await;
    let healed = nodes.log();
    sleep(millis(30_000)).await;
    assert!(nodes.log() == healed && nodes.holds(Condition::ThreadStalled).await);
}

#[tokio::test(start_paused = true)]
async fn stalls_cost_a_busy_process_far_fewer_signals_than_it_makes_calls() {
    let nodes = Nodes::start("exec scenes busy_locks").await;
    nodes.confirm(Action::StallThreads { longest: millis(2) }).await;
    sleep(millis(5000)).await;
    let counters = nodes.cluster.with_simulation(|it| it.counters());
    assert!(counters.calls > 10_000 && counters.traps < counters.calls / 3, "{counters:?}");
}

#[tokio::test(start_paused = true)]
async fn stalls_outlast_a_restart_and_their_heal_ends_one_that_has_begun() {
    let nodes = Nodes::start(TICKER).await;
    nodes.confirm(Action::Kill).await;
    nodes.confirm(Action::StallThreads { longest: millis(60_000) }).await;
    sleep(millis(100)).await;
    assert!(!nodes.holds(Condition::ThreadStalled).await);
    nodes.confirm(Action::Start).await;
    assert!(nodes.ticks_in(millis(1000)).await.is_empty() && nodes.holds(Condition::ThreadStalled).await);
    nodes.confirm(Action::StallThreads { longest: Duration::ZERO }).await;
    assert!(nodes.ticks_in(millis(1000)).await.len() > 70);
}

#[tokio::test(start_paused = true)]
async fn a_share_of_the_cpu_that_is_not_enforced_is_not_confirmed() {
    let nodes = Nodes::start("while :; do read -t 0.001 < <(sleep 1); done").await;
    let cluster = nodes.cluster.clone();
    tokio::spawn(async move {
        while cluster.with_simulation(|it| it.resume(MACHINE)).is_ok() {
            sleep(millis(1)).await;
        }
    });
    assert!(!nodes.act(Action::SetCpuShare { percent: 10 }).await.confirmed);
}

#[tokio::test(start_paused = true)]
async fn sigterm_reaches_a_server_behind_a_wrapper_and_its_exit_is_planned() {
    for (script, delay) in [
        ("scenes echo_server; true", Duration::ZERO),
        ("trap exit TERM; scenes echo_server & wait", STOP_TIMEOUT),
    ] {
        let nodes = Nodes::start(script).await;
        nodes.confirm(Action::Terminate).await;
        sleep(delay / 2).await;
        assert!(nodes.status().is_terminating && nodes.status().stop_delay == delay);
        sleep(delay / 2 + millis(100)).await;
        assert_eq!((nodes.status().state, nodes.status().unplanned_exits), (State::Stopped, 0));
        assert!(nodes.holds(Condition::Dead).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_trigger_fires_once_at_a_file_operation_a_line_or_a_start_before_the_store_goes_on() {
    let script = "echo one > first; sync first; echo ready; echo two > second; exec sleep 100";
    let power_loss = Reaction::PowerLoss { seed: 1 };
    for (pattern, has_first) in [("start", false), ("fsync first", true), ("log: ready", true)] {
        for (reaction, state) in
            [(Reaction::Kill, State::Stopped), (power_loss, State::Stopped), (Reaction::Pause, State::Paused)]
        {
            let nodes = Nodes::new([running(script)]);
            nodes.confirm(arm(pattern, When::After, reaction)).await;
            nodes.confirm(Action::Start).await;
            let firing = nodes.cluster.await_firing(N1, 1, millis(1000)).await.unwrap().expect(pattern);
            assert!(
                firing.evidence.confirmed && firing.during_start && nodes.cluster.now() < millis(100),
                "{firing:?}"
            );
            sleep(millis(1000)).await;
            assert_eq!((nodes.file("/data/first").is_some(), nodes.file("/data/second")), (has_first, None));
            assert_eq!((nodes.status().state, nodes.status().unplanned_exits), (state.clone(), 0));

            nodes.confirm(if state == State::Paused { Action::Resume } else { Action::Start }).await;
            sleep(millis(1000)).await;
            assert_eq!(nodes.file("/data/second").unwrap(), b"two\n");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_ends_with_its_trigger_or_by_itself_and_a_trigger_that_meets_nothing_does_not_fire() {
    let nodes = Nodes::start(TICKER).await;
    for is_disarmed in [true, false] {
        nodes.confirm(arm("fsync ticks", When::Before, Reaction::Hold)).await;
        assert!(nodes.cluster.await_firing(N1, 1, millis(100)).await.unwrap().unwrap().evidence.confirmed);
        assert_eq!((nodes.ticks_in(millis(300)).await.len(), nodes.status().state), (0, State::Running));
        if is_disarmed {
            nodes.confirm(Action::Disarm { id: 1 }).await;
        }
        assert_eq!(nodes.ticks_in(millis(100)).await.is_empty(), !is_disarmed);
        assert!(!nodes.ticks_in(millis(200)).await.is_empty());
    }
    nodes.confirm(arm("rename *", When::Before, Reaction::Kill)).await;
    assert_eq!(nodes.cluster.await_firing(N1, 1, millis(1000)).await.unwrap(), None);
    let kinds = Vec::from_iter(nodes.cluster.take_trace(N1).unwrap().into_iter().map(|event| event.kind));
    assert_eq!(kinds[..5], ["start", "create ticks", "write ticks", "fsync ticks", "log: tick #"]);
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_init_begins_again_on_an_empty_disk_and_a_finished_one_is_durable() {
    let rendered = [("name".to_owned(), "n1".to_owned())].into();
    let init = shell("cat /config/name >> made; sleep 1");
    let nodes = Nodes::new([Configuration { init, rendered, ..running("cat made; exec sleep 100") }]);
    for (time, stop) in [(500, Action::Kill), (1100, Action::PowerLoss { seed: 1 }), (100, Action::Kill)] {
        nodes.confirm(Action::Start).await;
        sleep(millis(time)).await;
        nodes.confirm(stop).await;
    }
    assert_eq!(nodes.file("/data/made").unwrap(), b"n1");
    assert_eq!(["the init command", "started the store"].map(|it| nodes.log().matches(it).count()), [2, 2]);
}

#[tokio::test(start_paused = true)]
async fn commands_and_restores_share_a_folder_that_no_store_sees_and_no_fault_reaches() {
    let nodes = Nodes::new([(); 2].map(|()| running("ls /shared && exit; exec sleep 100")));
    nodes.cluster.act(&[N1, N2], &Action::Start).await.unwrap();
    assert_eq!(nodes.run(N2, "echo saved | tee /shared/backup").await, Evidence::confirmed("saved"));
    assert!(nodes.run(N1, "sleep 5").await.has(Circumstance::CommandIsRunning));
    assert_eq!(nodes.run(N1, "echo no >&2; exit 4").await.detail, "the command ended with exit code 4: no");

    nodes.cluster.act(&[N1, N2], &Action::PowerLoss { seed: 1 }).await.unwrap();
    nodes.confirm(Action::Command(NodeCommand::Restore(shell("cp /shared/backup restored")))).await;
    assert!(!nodes.act(Action::Command(NodeCommand::ProbePrelude)).await.confirmed);
    nodes.confirm(Action::Start).await;
    sleep(millis(1000)).await;
    nodes.confirm(Action::Command(NodeCommand::ProbePrelude)).await;
    assert_eq!(
        (nodes.file("/data/restored").unwrap(), nodes.status().state),
        (b"saved\n".to_vec(), State::Running)
    );
}
