//! What is true of everything that the search proposes, whatever the seed.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use adapters::Shard;
use history::{NodeId, Time};
use nemesis::{Learned, Situation, Turn, scheduler};
use plan::{FaultKind, Faults, Overrides, Plan, Script, Waits};
use results::journal::{Covers, Ending, Episode, Injection, Origin, Wait};
use sandbox::Evidence;

const HOUR: Duration = Duration::from_secs(3600);

fn plan(seed: u64, nodes: u16, faults: &str) -> Plan {
    let text = format!(
        r#"seed = {seed}
        workload.duration = "10h"
        store = {{ nodes = {nodes}, port = 1, command = ["db"], adapter.kind = "refstore", tolerates.damaged_disks = {} }}
        [faults]
        {faults}"#,
        u8::from(nodes > 1)
    );
    Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap()
}

/// As if every fault of `turn` was confirmed, and each election took `election`.
fn carried_out(plan: &Plan, number: usize, turn: &Turn, election: Duration) -> Episode {
    let binding = turn
        .script
        .roles
        .keys()
        .cloned()
        .zip(plan.store.node_ids().collect::<Vec<_>>().into_iter().cycle())
        .collect();
    let seen = || Some(Evidence::confirmed("seen"));
    let injection = |step: &plan::Step| Injection {
        injected: seen(),
        held: seen(),
        healed: seen(),
        ..Injection::intended(step.fault.bind(&binding, plan.store.nodes), Covers::default())
    };
    let wait = |event: &String| Wait {
        event: event.clone(),
        is_for_a_leader: true,
        ended: Time(0),
        lasted: election,
        occurred: true,
        what: String::new(),
        found: None,
    };
    Episode {
        was_starved: false,
        joins_batch: false,
        turn: number,
        name: turn.script.name.clone(),
        script: turn.script.clone(),
        origin: turn.origin,
        began: Time(0),
        faults: turn.script.steps.iter().map(injection).collect(),
        waits: turn.script.events.keys().map(wait).collect(),
        leader_changes: Vec::new(),
        rare_events: vec!["write wal/#".into(), "fsync wal/#".into(), "unlink wal/#".into()],
        routine_events: vec!["write wal/#".into()],
        trace: None,
        ending: Some(Ending::Recovered(Time(0))),
    }
}

fn shards(plan: &Plan) -> [Shard; 1] {
    [Shard { nodes: plan.store.node_ids().collect(), leader: Some(NodeId(0)) }]
}

fn episodes(plan: &Plan, count: usize, time_left: Duration, election: Duration) -> Vec<Episode> {
    let (mut scheduler, shards) = (scheduler(plan), shards(plan));
    let next = |number| {
        let episode =
            carried_out(plan, number, &scheduler.propose(&Situation::alone(time_left, &shards))?, election);
        scheduler.observe(&episode);
        Some(episode)
    };
    (0..count).map_while(next).collect()
}

fn scripts(plan: &Plan, count: usize) -> Vec<Script> {
    episodes(plan, count, HOUR, Duration::from_millis(300))
        .into_iter()
        .map(|episode| episode.script)
        .collect()
}

/// Those rules forbid cues that never come, cuts that cut nothing, and too much damage.
#[test]
fn whatever_is_drawn_obeys_the_rules_for_scripts_that_people_write() {
    for (seed, nodes) in (0..10).flat_map(|seed| [1, 2, 3, 4, 5, 15].map(|nodes| (seed, nodes))) {
        let mut plan = plan(seed, nodes, "kinds = 'all'");
        let scripts = scripts(&plan, 60);
        assert_eq!(scripts.len(), 60);
        plan.faults = Faults { scripts: scripts.clone(), ..Faults::default() };
        match Plan::parse(&plan.to_toml().unwrap(), Path::new("drawn.toml"), &Overrides::default()) {
            Ok(read_back) => assert_eq!(read_back.faults.scripts, scripts),
            Err(plan_error) => panic!("seed {seed}, {nodes} nodes: {plan_error}"),
        }
    }
}

fn simulated(seed: u64, nodes: u16, faults: &str) -> Plan {
    plan(seed, nodes, faults).on_engine(plan::Engine::Simulated).unwrap()
}

fn stalls_threads(script: &Script) -> bool {
    script.steps.iter().any(|step| step.fault.kind() == FaultKind::ThreadStall)
}

#[test]
fn stalls_and_idle_stretches_are_drawn_in_scripts_that_can_be_saved() {
    for (seed, nodes) in (0..5).flat_map(|seed| [1, 2, 3, 5].map(|nodes| (seed, nodes))) {
        let idle = scripts(&simulated(seed, nodes, "kinds = 'all'\nidle = '5m'"), 20);
        assert!(idle.iter().any(|script| script.idle_time() == Duration::from_secs(300)));
        let mut plan = simulated(seed, nodes, "kinds = 'all'");
        let usual = scripts(&plan, 100);
        assert!(usual.iter().any(stalls_threads) && usual.iter().all(|script| script.idle_time().is_zero()));
        plan.faults = Faults { scripts: [idle, usual].concat(), ..Faults::default() };
        Plan::parse(&plan.to_toml().unwrap(), Path::new("drawn.toml"), &Overrides::default()).unwrap();
    }
    assert!(!scripts(&plan(1, 3, "kinds = 'all'"), 100).iter().any(stalls_threads));
}

#[test]
fn threads_are_stalled_on_at_most_three_of_an_episodes_roles() {
    let scripts = scripts(&simulated(1, 7, "kinds = 'all'"), 100);
    let stalled = scripts.iter().flat_map(|script| &script.steps).filter_map(|step| match &step.fault {
        plan::Fault::ThreadStall { nodes, .. } => Some(nodes.0.len()),
        _ => None,
    });
    assert_eq!(stalled.max(), Some(3));
}

#[test]
fn no_node_is_away_during_an_idle_stretch_if_the_plan_limits_absences() {
    let has_a_node_away = |limit: &str| {
        let scripts = scripts(&simulated(1, 3, &format!("kinds = 'all'\nidle = '5m'\n{limit}")), 30);
        let is_before_the_stretch = |script: &Script| {
            script
                .steps
                .iter()
                .filter(|step| step.fault.kind() != FaultKind::ConnectionReset)
                .any(|step| script.time_of(&step.at, Waits::Longest) < Some(script.idle_time()))
        };
        scripts.iter().any(is_before_the_stretch)
    };
    assert_eq!(["", "absence = '1m'", "hold = '1s..2s'"].map(has_a_node_away), [true, false, false]);
}

#[test]
fn an_action_is_timed_by_each_kind_of_work_on_its_own_node_in_scripts_that_can_be_saved() {
    let mut works = BTreeSet::new();
    for (seed, nodes) in (0..5).flat_map(|seed| [1, 2, 3, 5].map(|nodes| (seed, nodes))) {
        let actions = "[store.actions]\nrestart = {}\nflush = { run = ['a'], probe = ['b'] }";
        let text = format!(
            "seed = {seed}\nworkload.duration = '10h'\nfaults.kinds = 'all'\n\
             [store]\nnodes = {nodes}\nport = 1\ncommand = ['db']\nadapter.kind = 'refstore'\n{actions}"
        );
        let mut plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
        let mut scripts = scripts(&plan, 100);
        scripts.retain(|script| script.name == "action in a transition");
        for script in &scripts {
            let action = script.steps.iter().find(|step| step.fault.kind() == FaultKind::Action).unwrap();
            assert_eq!(action.fault.groups()[0].0, [format!("{}.node", action.at)]);
            works.insert(action.at.to_string().rsplit_once('-').unwrap().0.to_owned());
        }
        plan.faults = Faults { scripts, ..Faults::default() };
        Plan::parse(&plan.to_toml().unwrap(), Path::new("drawn.toml"), &Overrides::default()).unwrap();
    }
    assert_eq!(Vec::from_iter(works), ["catch-up", "rebuild", "start", "task"]);
}

#[test]
fn every_region_is_cut_off_whole_and_killed_whole() {
    let regions = "[network]\nbetween_regions.delay = '20ms'\n[network.regions]\nus.nodes = 'n1 n4'\neu.nodes = 'n2 n5'\nap.nodes = 'n3 n6 n7'";
    let scripts = scripts(&plan(1, 7, &format!("kinds = ['partition', 'kill']\n{regions}")), 40);
    let steps = scripts.iter().flat_map(|script| &script.steps);
    let victims = steps.map(|step| (step.fault.kind(), step.fault.groups()[0].0.join(" ")));
    let whole = BTreeSet::from_iter(victims.filter(|(_, nodes)| regions.contains(&format!("'{nodes}'"))));
    assert_eq!(whole.len(), 6, "{whole:?}");
}

/// A partition may then cut every replica of a shard off from the other nodes.
#[test]
fn a_script_can_be_drawn_for_a_shard_of_any_size() {
    for (seed, replicas) in (0..20).flat_map(|seed| [1, 2, 3, 5].map(|replicas| (seed, replicas))) {
        let plan =
            plan(seed, 15, if seed % 2 == 0 { "kinds = 'all'" } else { "kinds = ['partition', 'kill']" });
        let shards =
            [Shard { nodes: plan.store.node_ids().take(replicas).collect(), leader: Some(NodeId(0)) }];
        let mut scheduler = scheduler(&plan);
        for number in 0..100 {
            let turn = scheduler.propose(&Situation::alone(HOUR, &shards)).unwrap();
            scheduler.observe(&carried_out(&plan, number, &turn, Duration::from_millis(300)));
        }
    }
}

#[test]
fn each_of_two_replicas_is_left_to_serve_alone() {
    let plan = plan(1, 2, "kinds = ['pause']\nhold = '2s..5s'");
    let leaves_each_alone = |script: &Script| {
        let [follower, leader] = &script.steps[..] else { return false };
        let is_long = |cue: &plan::Cue| cue.delay >= Duration::from_secs(2);
        follower.fault != leader.fault && is_long(&leader.at) && is_long(&leader.until)
    };
    assert!(scripts(&plan, 30).iter().any(leaves_each_alone));
}

#[test]
fn in_a_shard_of_some_nodes_a_partition_cuts_from_the_other_replicas_or_from_all_nodes() {
    let plan = plan(1, 6, "kinds = ['partition']");
    let shards = [Shard { nodes: (0..3).map(NodeId).collect(), leader: Some(NodeId(0)) }];
    let (mut scheduler, mut leader_cut_from) = (scheduler(&plan), BTreeSet::new());
    for number in 0..500 {
        let turn = scheduler.propose(&Situation::alone(HOUR, &shards)).unwrap();
        for step in turn.script.steps.iter().filter(|_| turn.script.optional) {
            let plan::Fault::Partition(cuts) = &step.fault else { continue };
            leader_cut_from
                .extend(cuts.iter().filter(|cut| cut.from.0 == ["L"]).map(|cut| cut.to.0.join(" ")));
        }
        scheduler.observe(&carried_out(&plan, number, &turn, Duration::from_millis(300)));
    }
    assert!(leader_cut_from.contains("F1 F2") && leader_cut_from.contains("rest"), "{leader_cut_from:?}");
}

#[test]
fn a_successor_that_reads_the_journal_proposes_what_its_predecessor_would_have() {
    let plan = plan(1, 5, "kinds = 'all'");
    let (episodes, shards) = (episodes(&plan, 40, HOUR, Duration::from_millis(700)), shards(&plan));
    for lost_after in 0..episodes.len() {
        let journal = serde_json::to_string(&episodes[..lost_after]).unwrap();
        let mut successor = scheduler(&plan);
        serde_json::from_str::<Vec<Episode>>(&journal)
            .unwrap()
            .iter()
            .for_each(|episode| successor.observe(episode));
        let turn = successor.propose(&Situation::alone(HOUR, &shards)).unwrap();
        assert_eq!(turn.script, episodes[lost_after].script);
    }
}

#[test]
fn with_no_time_left_each_kind_still_occurs_once() {
    let plan = plan(1, 5, "kinds = 'all'");
    let episodes = episodes(&plan, 100, Duration::ZERO, Duration::ZERO);
    let kinds: Vec<FaultKind> =
        episodes.iter().flat_map(|episode| &episode.faults).map(|each| each.fault.kind()).collect();
    assert_eq!(kinds, *plan.faults.kinds);
}

#[test]
fn however_few_sequences_fit_all_nodes_are_killed_at_once_and_lose_power_at_once() {
    for seed in 0..20 {
        let plan = plan(seed, 5, "kinds = 'all'");
        let (mut scheduler, shards, mut on_all) = (scheduler(&plan), shards(&plan), BTreeSet::new());
        for number in 0.. {
            let time_left = if number < 4 { HOUR } else { Duration::ZERO };
            let Some(turn) = scheduler.propose(&Situation::alone(time_left, &shards)) else { break };
            let episode = carried_out(&plan, number, &turn, Duration::from_millis(300));
            on_all.extend(
                episode.faults.iter().filter(|each| each.nodes().len() == 5).map(|each| each.fault.kind()),
            );
            scheduler.observe(&episode);
        }
        assert!(on_all.contains(&FaultKind::Kill) && on_all.contains(&FaultKind::PowerLoss), "seed {seed}");
    }
}

#[test]
fn only_the_plans_kinds_are_used_and_one_with_named_targets_only_as_named() {
    for seed in 0..20 {
        let plan =
            plan(seed, 5, "kinds = ['partition', 'pause', 'power-loss']\ntune.power-loss.targets = ['one']");
        let mut sequences = BTreeSet::new();
        for episode in episodes(&plan, 60, HOUR, Duration::from_millis(300)) {
            let mut faults = episode.faults.iter();
            match episode.origin {
                Origin::Search => sequences.extend(faults.map(|each| each.fault.kind())),
                _ => assert!(faults.all(|each| each.nodes().len() == 1) && episode.faults.len() == 1),
            }
        }
        assert_eq!(sequences, [FaultKind::Partition, FaultKind::Pause].into());
    }
}

#[test]
fn a_kind_with_a_tuned_hold_is_held_for_that_long_and_no_other_time() {
    for seed in 0..20 {
        let plan = plan(seed, 3, "kinds = ['pause', 'kill']\ntune.pause.hold = '6s..7s'");
        let scripts = scripts(&plan, 40);
        let steps = scripts.iter().flat_map(|script| &script.steps);
        let holds: Vec<_> = steps
            .filter(|step| step.fault.kind() == FaultKind::Pause)
            .map(plan::Step::fixed_length)
            .collect();
        let tuned = Some(Duration::from_secs(6))..=Some(Duration::from_secs(7));
        assert!(!holds.is_empty() && holds.iter().all(|hold| tuned.contains(hold)), "seed {seed}: {holds:?}");
    }
}

#[test]
fn a_kind_with_a_tuned_size_always_has_that_size_and_comes_first_with_its_whole_hold() {
    for (seed, kind) in (0..20).zip([FaultKind::SlowDisk, FaultKind::Delay].into_iter().cycle()) {
        let plan = plan(seed, 3, &format!("kinds = ['{kind}', 'kill']\ntune.{kind}.by = '1500ms..2s'"));
        let scripts = scripts(&plan, 40);
        let first = &scripts[0].steps[0];
        assert!(
            first.fault.kind() == kind && first.fixed_length() >= Some(plan.faults.hold.least),
            "{first:?}"
        );
        for step in scripts.iter().flat_map(|script| &script.steps) {
            if let plan::Fault::SlowDisk { by, .. } | plan::Fault::Delay { by, .. } = step.fault {
                assert!((1500..=2000).contains(&by.as_millis()), "seed {seed}: {step:?}");
            }
        }
    }
}

#[test]
fn waits_are_scaled_to_the_elections_that_were_seen() {
    let plan = plan(1, 5, "kinds = ['partition']");
    for election in [Duration::from_millis(100), Duration::from_secs(8)] {
        let episodes = episodes(&plan, 30, HOUR, election);
        let limits: Vec<Duration> = episodes[1..]
            .iter()
            .flat_map(|episode| &episode.script.events)
            .filter(|(_, event)| matches!(event.on, plan::Occurrence::LeaderAmong(_)))
            // An election that a correct store need not hold gets three quarters of the least time.
            .map(|(name, event)| if name.starts_with("any-") { event.within * 4 / 3 } else { event.within })
            .collect();
        assert!(
            limits.len() > 10 && limits.iter().all(|limit| (election * 2..=election * 5).contains(limit)),
            "{limits:?}"
        );
    }
}

/// A leader that is named although it has just died looks like a very quick election.
#[test]
fn waits_that_have_become_too_short_for_any_election_grow_again() {
    let (plan, election) = (plan(1, 3, "kinds = ['kill']"), Duration::from_millis(600));
    let (mut scheduler, shards, mut missed) = (scheduler(&plan), shards(&plan), Vec::new());
    for number in 0..40 {
        let turn = scheduler.propose(&Situation::alone(HOUR, &shards)).unwrap();
        let lasted = if (1..6).contains(&number) { election / 15 } else { election };
        let mut episode = carried_out(&plan, number, &turn, lasted);
        episode
            .waits
            .iter_mut()
            .for_each(|wait| wait.occurred = lasted <= turn.script.events[&wait.event].within);
        // A wait for a file operation is not meant to outlast an election.
        missed.extend(
            episode
                .waits
                .iter()
                .filter(|wait| !wait.occurred && !wait.event.starts_with("file-"))
                .map(|_| number),
        );
        scheduler.observe(&episode);
    }
    assert!(missed.last().is_some_and(|&last| last < 20), "{missed:?}");
}

#[test]
fn a_script_less_any_one_step_still_has_every_cue() {
    for script in scripts(&plan(1, 5, "kinds = 'all'"), 100) {
        for shorter in (0..script.steps.len()).map(|index| script.without_step(index)) {
            assert!(shorter.steps.iter().all(|step| shorter.time_of(&step.until, Waits::Longest).is_some()));
        }
    }
}

/// Each of these choices triggers or exposes a class of published bugs. A minute has room for about 30 episodes.
#[test]
fn the_first_30_episodes_of_any_seed_make_each_of_the_main_choices_and_seeds_differ_in_order() {
    let wanted = [
        "Crash=None",
        "Crash=InARequest",
        "Crash=AfterStalledSync",
        "Crash=AfterDiskFailure",
        "Absence=Plain(Partition)",
        "Absence=RepliesLost",
        "Absence=RestartedAlone",
        "CheckpointDamage=(BitFlip",
        "LogDamage",
        "Family=DamagedCarrier",
        "Prelude=LongLag",
        "State=Behind",
        "State=Deposed",
        "State=DeposedAndFarBehind",
        "Family=InterruptedElection",
        "Rebuild=Crashed",
        "Victims=Leader",
        "Victims=Every",
        "Clock=LeaverBehind",
        "Family=InterruptedCheckpoint",
        "Clock=CarrierAhead",
    ];
    let mut openings = BTreeSet::new();
    for seed in 0..50 {
        let scripts = scripts(&plan(seed, 3, "kinds = 'all'"), 30);
        let choices: Vec<String> = scripts.into_iter().flat_map(|script| script.choices).collect();
        for choice in wanted {
            assert!(choices.iter().any(|made| made.starts_with(choice)), "seed {seed} lacks {choice}");
        }
        assert!(openings.insert(choices[..30].to_vec()), "seed {seed} begins as another does");
    }
}

/// The carrier has writes that the other follower lacks only if that stays out until the leader has gone.
#[test]
fn a_rotation_lets_its_lagging_follower_back_only_once_the_next_leaver_is_out() {
    let scripts = scripts(&plan(1, 3, "kinds = ['pause']"), 70);
    let rotations: Vec<_> = scripts.iter().filter(|script| script.name == "quorum rotation").collect();
    assert!(rotations.len() > 30);
    for script in rotations {
        assert_eq!(script.steps[0].fault.groups()[0].0, ["F2"]);
        for pair in script.steps.windows(2) {
            assert_ne!(pair[0].fault, pair[1].fault);
            assert_eq!(pair[0].until, plan::Anchor::Start(pair[1].name.clone().unwrap()).into());
        }
    }
}

#[test]
fn a_disk_failure_that_the_store_outlives_is_followed_by_more_crashes_than_one_that_stops_it() {
    let plan = plan(1, 3, "kinds = 'all'");
    let (mut scheduler, shards, mut choices) = (scheduler(&plan), shards(&plan), Vec::new());
    for number in 0..100 {
        let turn = scheduler.propose(&Situation::alone(HOUR, &shards)).unwrap();
        let mut episode = carried_out(&plan, number, &turn, Duration::from_millis(300));
        let window = history::Interval { from: Time(0), until: Time(1_000_000_000) };
        episode.faults.iter_mut().for_each(|each| each.window = Some(window));
        for error in episode.faults.iter_mut().filter(|each| each.fault.kind() == FaultKind::DiskError) {
            error.healed =
                Some(Evidence::confirmed("restarted").with(sandbox::Circumstance::StoppedDuringFault));
        }
        scheduler.observe(&episode);
        choices.extend(turn.script.choices);
    }
    let uses =
        |failure| choices.iter().filter(|it| **it == format!("Crash=AfterDiskFailure({failure})")).count();
    assert!(uses("Full") > 5 * uses("Sync") && uses("Sync") > 0, "{} and {}", uses("Full"), uses("Sync"));
}

/// Runs of three episodes that each began afresh would all begin with the same few choices.
#[test]
fn short_runs_that_pass_on_what_they_learned_cover_more_than_runs_that_do_not() {
    let covered = |passes_on: bool| {
        let (mut learned, mut scripts) = (Learned::default(), Vec::new());
        for seed in 0..8 {
            let mut plan = plan(seed, 3, "kinds = 'all'");
            if passes_on {
                learned.pass_to(&mut plan.faults.prior);
            }
            let episodes = episodes(&plan, 3, HOUR, Duration::from_millis(300));
            learned.add(&plan, &episodes);
            scripts.extend(episodes.into_iter().map(|episode| episode.script));
        }
        let failovers = scripts.iter().filter(|script| script.name == "failover").count();
        (failovers, scripts.into_iter().flat_map(|script| script.choices).collect::<BTreeSet<_>>().len())
    };
    let (with, without) = (covered(true), covered(false));
    assert!((with.0, without.0) == (1, 8) && with.1 > without.1, "{with:?} and {without:?}");
}

#[test]
fn the_restarts_of_a_run_with_one_node_leave_a_cluster_its_own() {
    let (alone, mut cluster, mut learned) =
        (plan(1, 1, "kinds = 'all'"), plan(2, 3, "kinds = 'all'"), Learned::default());
    learned.add(&alone, &episodes(&alone, 100, HOUR, Duration::from_millis(300)));
    learned.pass_to(&mut cluster.faults.prior);
    assert!(scripts(&cluster, 30).iter().any(|script| script.name == "restart"));
}

#[test]
fn another_build_has_its_elections_measured_again() {
    let mut plan = plan(1, 3, "kinds = 'all'");
    let mut learned = Learned::default();
    learned.add(&plan, &episodes(&plan, 3, HOUR, Duration::from_millis(300)));
    learned.pass_to(&mut plan.faults.prior);
    assert_ne!(scripts(&plan, 1)[0].name, "failover");
    plan.store.digests.insert("db".into(), "another".into());
    assert_eq!(scripts(&plan, 1)[0].name, "failover");
}
