//! Whole schedules, in runs whose every step goes as planned.

use std::path::Path;
use std::time::Duration;

use adapters::Shard;
use history::{Interval, Restore, Time};
use plan::{BACKUP, Fault, FaultKind, Overrides, Plan};
use results::journal::{Ending, Episode, Journal};
use sandbox::Evidence;

use super::ScheduleState;
use crate::schedule::Situation;

/// The restores and the faults of a run in which every step goes as planned, and when its load ends.
fn run(plan: &Plan) -> (Vec<Restore>, Vec<(FaultKind, Interval)>, Time) {
    let shards = [Shard { nodes: plan.store.node_ids().collect(), leader: plan.store.node_ids().next() }];
    let (mut state, mut now, end) = (ScheduleState::new(plan), Time(0), Time(0) + plan.workload.duration);
    let (mut restores, mut faults, mut backup) = (Vec::new(), Vec::new(), None);
    while let Some(turn) = state.propose(&Situation::alone(end.since(now), &shards)) {
        let (mut episode, _) = state.bind(&turn, &shards, now + turn.quiet);
        state.begin(&episode);
        let mut steps = Vec::from_iter(turn.script.steps.iter().zip(&mut episode.faults));
        steps.sort_by_key(|(step, _)| step.at.delay);
        for (step, injection) in steps {
            let window = Interval {
                from: episode.began + step.at.delay,
                until: episode.began + step.until.delay.max(step.at.delay),
            };
            let seen = || Some(Evidence::confirmed("seen"));
            (injection.injected, injection.held, injection.healed) = (seen(), seen(), seen());
            (injection.begun, injection.window) = (Some(window.from), Some(window));
            let Interval { from, until } = window;
            match &injection.fault {
                Fault::Action { name, .. } if name == BACKUP => backup = Some(from),
                Fault::Action { .. } => {
                    restores.push(Restore { backup: backup.take().unwrap_or(from), from, until })
                }
                fault => faults.push((fault.kind(), window)),
            }
            now = Time(now.0.max(until.0));
        }
        now = now + Duration::from_millis(100);
        episode.ending = Some(Ending::Recovered(now));
        state.end(&episode);
        state.end_batch(episode.ending.as_ref());
    }
    (restores, faults, Time(now.0.max(end.0)))
}

#[test]
fn every_drawn_schedule_has_a_restore_with_values_to_keep_and_hides_no_kind() {
    for (seed, staleness) in (0..100).flat_map(|seed| [(seed, "0s"), (seed, "5s")]) {
        let text = format!(
            r#"seed = {seed}
            workload = {{ duration = "30s", model = {{ name = "eventual", max_staleness = "{staleness}" }} }}
            faults.kinds = ["action", "kill", "pause", "clock-jump", "connection-reset"]
            [store]
            nodes = 3
            port = 1
            command = ["db"]
            adapter.kind = "refstore"
            actions = {{ backup = {{ inside = true, run = ["save"] }}, restore.run = ["load"] }}"#
        );
        let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
        let ((restores, faults, end), lag) = (run(&plan), plan.backup_lag());
        let context = format!("seed {seed}, max_staleness {staleness}: {restores:?}");
        assert!(restores.first().is_some_and(|first| first.excused(lag).from.0 > 0), "{context}");
        assert!(Restore::time_excused(&restores, lag, Time(0)) < end.since(Time(0)) * 3 / 4, "{context}");
        for kind in plan.faults.kinds.iter().filter(|kind| **kind != FaultKind::Action) {
            let mut of_kind = faults.iter().filter(|(other, _)| other == kind);
            let is_shown = of_kind.any(|(_, window)| restores.iter().all(|it| !it.hides(*window, lag)));
            assert!(is_shown, "every {kind} is hidden with {context}");
        }
    }
}

#[test]
fn a_state_that_is_settled_in_steps_and_rewound_is_that_of_a_whole_replay() {
    let text = "seed = 3
        store = { nodes = 5, port = 1, command = ['db'], adapter.kind = 'refstore' }
        faults.kinds = ['kill', 'pause', 'partition', 'clock-jump']";
    let plan = Plan::parse(text, Path::new("test.toml"), &Overrides::default()).unwrap();
    let shards = [Shard { nodes: plan.store.node_ids().collect(), leader: plan.store.node_ids().next() }];
    let situation = Situation::alone(Duration::from_secs(3600), &shards);
    let replay = |state: &mut ScheduleState, episode: &Episode| {
        state.begin(episode);
        state.end(episode);
        state.end_batch(episode.ending.as_ref());
    };
    let (mut whole, mut rewound, mut episodes) =
        (ScheduleState::new(&plan), ScheduleState::new(&plan), Vec::new());
    for number in 0..40 {
        let now = Time(0) + Duration::from_secs(number);
        let (mut episode, _) = whole.bind(&whole.propose(&situation).unwrap(), &shards, now);
        episode.ending = Some(Ending::Recovered(now + Duration::from_millis(500 - number)));
        replay(&mut rewound, &episode);
        if number % 7 > 4 {
            episode.ending = Some(Ending::Interrupted(now));
            let unsettled = [&episodes[rewound.settled_episodes()..], &[episode.clone()]].concat();
            rewound.settle(&Journal { episodes: unsettled, ..Journal::default() });
            rewound.rewind();
            assert_eq!(rewound.episodes(), episodes.len());
            replay(&mut rewound, &episode);
        }
        replay(&mut whole, &episode);
        episodes.push(episode);
        let next = |state: &ScheduleState| {
            let episode = state.bind(&state.propose(&situation).unwrap(), &shards, now).0;
            (episode, state.last_window(), state.time_for_faults(Duration::MAX))
        };
        assert_eq!(next(&rewound), next(&whole));
    }
}
