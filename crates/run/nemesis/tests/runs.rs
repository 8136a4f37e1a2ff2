//! The nemesis against a model cluster and the embedded coordination store, on a paused clock.

mod actions;
mod as_written;
mod checks;
mod concurrent_reports;
mod drivers;
mod event_timing;
mod excuses;
mod incidents;
mod model;
mod reach;
mod recoveries;
mod shrunk;
mod side_by_side;
mod tolerance;
mod unplanned_kills;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use agent::SurvivingState;
use coordination::Coordinator;
use futures::future::join_all;
use history::{Interval, NodeId, Time};
use nemesis::{Begin, Cluster, DriverReport, Nemesis, Progress};
use plan::{CrashEffect, ExpectedExit, Fault, FaultKind, Overrides, Plan, Shape, Strategy, Target};
use results::event_log::{EventLog, MemoryLog};
use results::journal::{Coverage, Covers, Ending, Journal, Nodes};
use sandbox::{Action, Evidence, ExitStatus, State};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use verdict::attribution::{Scope, Timeline};

use self::drivers::Drivers;
use self::model::{Model, bounded};

const EVERY_KIND: &str = r#"kinds = ["partition", "kill", "pause", "clock-jump", "power-loss", "clock-strobe",
    "client-cut", "packet-loss", "delay", "wipe", "bit-flip", "truncate"]"#;

const BEGINNING: Time = Time(-10_000_000_000);
const END: Time = Time(1_000_000_000_000);
const FLOWING: Interval = Interval { from: BEGINNING, until: END };
const LONGER_THAN_A_TEST: Duration = Duration::from_secs(100);
const NO_RECOVERY: &str = "the store did not recover: not ready within 300ms (store.ready.heal): no leader";

struct Run {
    plan: Plan,
    model: Arc<Model>,
    store: Coordinator,
    /// The events of every nemesis of the run.
    log: MemoryLog,
    drivers: Arc<Drivers>,
    load: Begin,
    /// The drivers' only report, unless a test sends more.
    report: DriverReport,
}

struct RunningNemesis {
    nemesis: Arc<Nemesis>,
    load: Begin,
    _task: AbortOnDropHandle<()>,
}

impl RunningNemesis {
    async fn until(&self, holds: impl Fn(Progress) -> bool) {
        bounded(async {
            while !holds(self.nemesis.begin(self.load)) {
                sleep(Duration::from_millis(5)).await;
            }
        })
        .await
    }

    async fn finish(&self) -> Evidence {
        bounded(self.nemesis.finish()).await
    }
}

impl Run {
    /// A run whose load ends at once, so that it has only its required faults.
    async fn new(faults: &str) -> Run {
        Run::with_store("", faults).await
    }

    async fn with_store(store: &str, faults: &str) -> Run {
        let text = format!(
            r#"seed = 1
            workload.duration = "1h"
            [store]
            nodes = 5
            port = 1
            command = ["db"]
            adapter.kind = "refstore"
            ready.heal = "300ms"
            tolerates.damaged_disks = 2
            {store}
            [faults]
            hold = "30ms..60ms"
            quiet = "1ms"
            {faults}"#
        );
        let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
        let load = Begin { start: Time(0), end: Time(0), starved_until: None };
        let report =
            DriverReport { stretches: vec![FLOWING], outstanding: vec![FLOWING], ..served(END, END) };
        let store = Coordinator::embedded();
        let (model, log) = (Arc::new(Model::new(5)), MemoryLog::default());
        Run { plan, drivers: Drivers::start(model.clone(), &log), model, store, log, load, report }
    }

    /// Its events are committed every 20 ms for as long as it lives, as a real one's are.
    async fn new_nemesis(&self) -> Nemesis {
        let log = Arc::new(self.log.open("nemesis"));
        let alive = Arc::downgrade(&log);
        tokio::spawn(async move {
            while let Some(log) = alive.upgrade() {
                log.flush().await.unwrap();
                drop(log);
                sleep(Duration::from_millis(20)).await;
            }
        });
        Nemesis::new(self.plan.clone(), self.model.clone(), self.store.clone(), log).await.unwrap()
    }

    async fn start_nemesis(&self) -> RunningNemesis {
        self.start(self.new_nemesis().await)
    }

    fn start(&self, nemesis: Nemesis) -> RunningNemesis {
        let nemesis = Arc::new(nemesis);
        self.drivers.follow(&nemesis, self.load, &self.plan);
        self.drivers.report(self.report.clone());
        nemesis.begin(self.load);
        let running = nemesis.clone();
        let incarnation = tokio::spawn(async move { running.run().await.unwrap() });
        RunningNemesis { nemesis, load: self.load, _task: AbortOnDropHandle::new(incarnation) }
    }

    async fn run_to_end(&self, nemesis: RunningNemesis) -> Judged {
        let to_the_end = async {
            nemesis.until(|progress| progress.done).await;
            self.drivers.end_load();
            nemesis.finish().await
        };
        let finished = bounded(to_the_end).await;
        assert_eq!(finished.confirmed, self.model.ready().await.is_ok(), "{finished:?}");
        self.journal().await
    }

    async fn run_once(&self) -> Judged {
        self.run_to_end(self.start_nemesis().await).await
    }

    async fn journal(&self) -> Judged {
        let (mut journal, timeline) = (nemesis::read_journal(&self.store).await.unwrap(), self.timeline());
        let verdict::Availability { mut missed, mut inconclusive } = self.availability(&journal).await;
        missed.retain(|failure| {
            let nodes = failure.nodes.iter().filter_map(|name| NodeId::named(name)).collect();
            // No controller polls the hosts here, which would excuse every node on them.
            let mut excuses =
                timeline.excuses().into_iter().filter(|it| !matches!(it.scope, Scope::Involving(_)));
            let excuse = excuses.find(|it| it.covers_wait(&nodes, failure.during));
            excuse.map(|excuse| inconclusive.push(verdict::Reason::suspicion(excuse.why))).is_none()
        });
        journal.incidents.extend(timeline.incidents());
        let mut failures = Vec::from_iter(timeline.crashes().into_iter().chain(missed));
        failures.sort_by_key(|failure| failure.during.until.0);
        Judged { journal, failures, unserved: inconclusive.into_iter().next().map(|reason| reason.why) }
    }

    fn timeline(&self) -> Timeline {
        Timeline::of(&self.plan, &self.log.events())
    }

    /// The time of the first kill that the plan does not say the store survives.
    fn excess_kill(&self) -> Option<Time> {
        self.timeline().kills().excess().iter().map(|kill| kill.during.from).min_by_key(|at| at.0)
    }

    async fn availability(&self, journal: &Journal) -> verdict::Availability {
        self.drivers.flush().await;
        let facts = verdict::Facts {
            load: Some(verdict::Load { start: self.load.start, end: self.drivers.load_end() }),
            journal: journal.clone(),
            log: self.log.events(),
            ..verdict::Facts::new(String::new(), self.plan.clone(), std::time::UNIX_EPOCH, 1)
        };
        verdict::availability(&facts, &self.drivers.answers(&self.plan, &verdict::questions(&facts).waits))
    }

    async fn until_journalled(&self, holds: impl Fn(Judged) -> bool) {
        bounded(async {
            while !holds(self.journal().await) {
                sleep(Duration::from_millis(50)).await;
            }
        })
        .await
    }

    #[track_caller]
    fn assert_valid(&self, journal: &Judged) {
        assert_eq!(journal.invalid_reasons(&self.plan), [""; 0]);
        assert_eq!(journal.unserved, None);
        assert!(self.model.facts().is_healthy());
    }

    #[track_caller]
    fn assert_invalid(&self, journal: &Journal, words: &str) {
        let invalid_reasons = journal.invalid_reasons(&self.plan);
        assert!(invalid_reasons.iter().any(|reason| reason.why.contains(words)), "{invalid_reasons:#?}");
    }
}

/// The journal, with what the verdict makes of the events. Expected exits are among its incidents.
#[derive(Debug)]
struct Judged {
    journal: Journal,
    /// The crashes and the missed limits, earliest first.
    failures: Vec<results::StoreFailure>,
    /// The first doubt about availability.
    unserved: Option<String>,
}

impl Judged {
    fn invalid_reasons(&self, plan: &Plan) -> Vec<String> {
        self.journal.invalid_reasons(plan).into_iter().map(|reason| reason.why).collect()
    }
}

impl std::ops::Deref for Judged {
    type Target = Journal;

    fn deref(&self) -> &Journal {
        &self.journal
    }
}

fn failures(journal: &Judged) -> Vec<&str> {
    journal.failures.iter().map(|failure| failure.evidence.as_str()).collect()
}

fn segfault() -> ExitStatus {
    ExitStatus::Signal("SIGSEGV".into())
}

fn served(read: Time, write: Time) -> DriverReport {
    DriverReport { reads: vec![read], writes: vec![write], ..DriverReport::default() }
}

fn script(roles: &str, steps: &str) -> String {
    format!("[[faults.scripts]]\nname = \"test\"\nroles = {{ {roles} }}\nsteps = [{steps}]\n")
}

#[tokio::test(start_paused = true)]
async fn every_kind_is_confirmed_even_when_they_overlap_and_the_load_is_too_short() {
    let mut run = Run::new(&format!("overlap = 0.7\n{EVERY_KIND}")).await;
    run.plan.faults.scheduler = Strategy::Rounds;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    assert_eq!(journal.faults().len(), 12);
    assert!(journal.episodes.len() < 12);
    assert_eq!(journal.recovery_windows().len(), journal.episodes.len());
    assert_eq!(journal.unplanned(), []);
}

#[tokio::test(start_paused = true)]
async fn no_fault_of_the_first_round_loses_its_only_turn_to_another_that_stopped_its_nodes() {
    for kinds in ["kinds = ['kill', 'pause', 'partition', 'power-loss']", EVERY_KIND] {
        for seed in 0..40 {
            let mut run = Run::new(&format!("overlap = 0.8\n{kinds}")).await;
            (run.plan.faults.scheduler, run.plan.seed) = (Strategy::Rounds, seed);
            assert_eq!(run.run_once().await.invalid_reasons(&run.plan), [""; 0], "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_follows_a_power_loss_in_the_first_round_waits_for_the_restart() {
    for kinds in ["kinds = ['pause', 'power-loss']", "kinds = ['kill', 'power-loss']"] {
        for seed in 0..40 {
            let mut run =
                Run::new(&format!("overlap = 1.0\n{kinds}\ntune.power-loss.targets = ['all']")).await;
            (run.plan.faults.scheduler, run.plan.seed) = (Strategy::Rounds, seed);
            // The restart then often waits for a poll of n1, and the next fault does not.
            run.plan.faults.hold.most = Duration::from_secs(2);
            run.model.facts().status_takes = Duration::from_millis(200);
            assert_eq!(run.run_once().await.invalid_reasons(&run.plan), [""; 0], "{kinds}, seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_does_not_repair_takes_all_its_damage_on_the_same_nodes() {
    let mut run = Run::new(r#"kinds = ["wipe", "bit-flip", "truncate"]"#).await;
    run.plan.faults.scheduler = Strategy::Rounds;
    run.load.end = Time(i64::MAX / 2);
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.victims_of(&Action::Kill).len() > 12).await;
    assert!(nemesis.finish().await.confirmed);
    run.assert_valid(&run.journal().await);
    assert_eq!(run.model.facts().victims_of(&Action::Kill).into_iter().flatten().collect::<Nodes>().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_does_nothing_is_named() {
    let mut run = Run::new(r#"kinds = ["kill", "pause"]"#).await;
    run.plan.faults.scheduler = Strategy::Rounds;
    run.model.facts().ignores = Some(Action::Pause);
    let journal = run.run_once().await;
    run.assert_invalid(&journal, "pause of n2 was not confirmed");
    assert_eq!(journal.invalid_reasons(&run.plan).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_search_too_keeps_all_damage_on_the_same_nodes() {
    let mut run = Run::new(r#"kinds = ["wipe", "bit-flip", "truncate"]"#).await;
    run.load.end = Time(i64::MAX / 2);
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.victims_of(&Action::Kill).len() > 12).await;
    assert!(nemesis.finish().await.confirmed);
    let damaged: Nodes = run.model.facts().victims_of(&Action::Kill).into_iter().flatten().collect();
    assert!(damaged.len() <= 2, "{damaged:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_does_not_sync_loses_power_on_no_more_nodes_than_may_be_damaged() {
    let mut run = Run::with_store("syncs = false", r#"kinds = ["power-loss", "crash-point"]"#).await;
    run.load.end = Time(i64::MAX / 2);
    let nemesis = run.start_nemesis().await;
    let power_losses = |journal: &Journal| -> Vec<Nodes> {
        let cuts_power = |fault: &Fault<Nodes>| {
            matches!(fault, Fault::PowerLoss(_) | Fault::CrashPoint { effect: CrashEffect::PowerLoss, .. })
        };
        journal.injections().filter(|each| cuts_power(&each.fault)).map(|each| each.nodes()).collect()
    };
    run.until_journalled(|journal| power_losses(&journal).len() > 4).await;
    assert!(nemesis.finish().await.confirmed);
    let victims: Nodes = power_losses(&run.journal().await.journal).into_iter().flatten().collect();
    assert!(victims.len() <= 2, "{victims:?}");
}

#[tokio::test(start_paused = true)]
async fn a_run_that_need_not_have_every_kind_needs_one_and_says_which_it_left_out() {
    let run = Run::new("kinds = ['kill', 'pause']\nrequire_every_kind = false").await;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    assert_eq!((journal.faults().len(), journal.kinds_left_out(&run.plan).len()), (1, 1));
    assert_eq!(Journal::default().invalid_reasons(&run.plan).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_crash_point_is_given_up_at_its_deadline_and_one_that_is_due_later_is_not_armed() {
    let step = |name: &str, at: &str| {
        format!(
            "{{ name = '{name}', at = '{at}', until = '{name}.start + 20ms', within = '1h', deadline = 'ready', \
             fault.crash-point = {{ nodes = 'n1', at = ['*'] }} }},"
        )
    };
    let script = script("", &(step("first", "0ms") + &step("second", "first.end")));
    let ready = "events.ready = { on = 'ready', from = '200ms', within = '1h' }";
    let run = Run::new(&format!("{script}\noptional = true\n{ready}")).await;
    run.model.facts().leaves_its_disk_alone = true;
    let journal = run.run_once().await;
    let second = &journal.not_reached()[1];
    assert!(second.evidence.contains("the step's deadline had passed"), "{second:?}");
}

#[tokio::test(start_paused = true)]
async fn the_search_too_names_a_pause_that_does_nothing() {
    let run = Run::new(r#"kinds = ["kill", "pause"]"#).await;
    run.model.facts().ignores = Some(Action::Pause);
    run.assert_invalid(&run.run_once().await.journal, "was not confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_is_removed_by_someone_else_is_named() {
    let cut = r#"{ at = "0s", until = "1h", fault.partition = [{ from = "n1", to = "rest" }] }"#;
    let run = Run::new(&script("", cut).replace("1h", "30m")).await;
    let nemesis = run.start_nemesis().await;
    let says = |journal: Judged, words| journal.faults().iter().any(|fault| fault.evidence.contains(words));
    run.until_journalled(|journal| says(journal, "; held")).await;
    assert_eq!(nemesis.nemesis.begin(run.load).in_force, ["partition n1 | n2 n3 n4 n5"]);
    run.model.facts().rules.clear();
    run.until_journalled(|journal| says(journal, "NOT held: not so")).await;
    assert!(nemesis.finish().await.confirmed);
    run.assert_invalid(&run.journal().await.journal, "partition n1 | n2 n3 n4 n5 was not confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_slow_probe_holds_up_no_other_step_and_roles_are_bound_by_who_leads() {
    let steps = r#"
        { at = "0ms", until = "100ms", fault.partition = [{ from = "L", to = "A", one_way = true }] },
        { at = "20ms", until = "200ms", fault.partition = [{ from = "rest", to = "L", one_way = true }] },
        { at = "40ms", until = "60ms", fault.pause = "L" },
        { at = "60ms", until = "150ms", fault.pause = "L" },"#;
    let run = Run::new(&script(r#"L = "leader", A = "follower""#, steps)).await;
    run.model.facts().probes_await_a_pause = true;
    run.assert_valid(&run.run_once().await);
    assert_eq!(
        run.model.facts().victims_of(&Action::Pause),
        [Nodes::from([NodeId(1)]), Nodes::from([NodeId(1)])]
    );
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_takes_effect_after_its_heal_was_due_still_holds_for_half_its_time() {
    let steps = r#"
        { at = "0ms", until = "400ms", fault.client-cut = "n1" },
        { at = "0ms", until = "400ms", fault.pause = "n2" },"#;
    let run = Run::new(&script("", steps)).await;
    let nemesis = run.start_nemesis().await;
    run.model.facts().orders_take = Duration::from_millis(450);
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    let windows = journal.faults().into_iter().filter_map(|fault| fault.window);
    let held: Vec<_> = windows.map(|window| window.until.since(window.from)).collect();
    assert!(held.len() == 2 && held.iter().all(|held| *held >= Duration::from_millis(200)), "{held:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_plan_that_targets_the_leader_needs_one() {
    let run = Run::new("kinds = [\"pause\", \"kill\"]\ntune.kill.targets = [\"leader\"]").await;
    run.model.facts().leaders.clear();
    let journal = run.run_once().await;
    run.assert_invalid(&journal, "skipped: the script targets a leader or a follower");
    let confirmed = journal.faults().into_iter().filter(|fault| fault.confirmed).map(|fault| fault.kind);
    assert_eq!(confirmed.collect::<Vec<_>>(), [FaultKind::Pause]);
    assert_eq!(run.model.facts().victims_of(&Action::Kill), []);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_never_recovers_ends_the_schedule_and_what_was_left_is_named() {
    let run = Run::new(&format!(
        "kinds = [\"kill\"]\n{}",
        script("", r#"{ at = "0s", until = "20ms", fault.pause = "n1" }"#)
    ))
    .await;
    run.model.facts().never_ready = true;
    let journal = run.run_once().await;
    assert_eq!(failures(&journal), [NO_RECOVERY]);
    assert_eq!(journal.faults_before(END).unwrap(), "pause of n1");
    run.assert_invalid(&journal, "the planned kill was never injected");
    run.assert_invalid(&Journal::default(), "the script \"test\" was never run");
}

#[tokio::test(start_paused = true)]
async fn a_successor_heals_what_was_in_force_and_takes_the_turn_again() {
    let steps = r#"
        { at = "0s", until = "1s", fault.partition = [{ from = "n1", to = "n2" }] },
        { at = "0s", until = "1s", fault.pause = "n3" },
        { at = "0s", until = "1s", fault.kill = "n4" },
        { at = "0s", until = "1s", fault.clock-jump = { nodes = "n5", by = "-1h" } },"#;
    let run = Run::new(&format!("kinds = [\"power-loss\"]\n{}", script("", steps))).await;
    let first = run.start_nemesis().await;
    run.model.until(|facts| facts.actions_done.len() >= 3 && !facts.rules.is_empty()).await;
    drop(first);
    run.assert_invalid(&run.journal().await.journal, "never seen to recover");

    let journal = run.run_once().await;
    run.assert_valid(&journal);
    assert!(matches!(journal.episodes[0].ending, Some(Ending::Abandoned(_))));
    assert_eq!(journal.episodes.iter().map(|episode| episode.turn).collect::<Vec<_>>(), [0, 0, 1]);
    assert_eq!((journal.faults().len(), journal.unplanned().len()), (5, 1));
}

#[tokio::test(start_paused = true)]
async fn a_successor_starts_a_killed_node_whose_agent_is_still_busy_with_the_predecessor() {
    let run = Run::new(&script("", r#"{ at = "0s", until = "1s", fault.kill = "n1" }"#)).await;
    let first = run.start_nemesis().await;
    run.model.until(|facts| !facts.victims_of(&Action::Kill).is_empty()).await;
    drop(first);
    run.model.facts().dropped_status_calls = 2;
    run.assert_valid(&run.run_once().await);
}

#[tokio::test(start_paused = true)]
async fn a_crash_is_a_store_failure_and_a_lost_machine_is_not() {
    let run = Run::new("").await;
    let _hired = run.start_nemesis().await;
    run.model.facts().exit(NodeId(0), segfault());
    run.model.facts().unreachable = Some(NodeId(2));
    run.until_journalled(|journal| !journal.incidents.is_empty()).await;
    let incidents = run.journal().await.unplanned();
    assert_eq!(failures(&run.journal().await), ["n1 crashed with SIGSEGV"]);
    assert_eq!(run.model.facts().saved_disks, Nodes::from([NodeId(0)]));
    assert_eq!(
        (incidents[0].nodes[0].as_str(), incidents[0].what.as_str()),
        ("n3", "the node's machine was lost (no route)")
    );
    assert!(run.model.facts().is_healthy());
}

#[tokio::test(start_paused = true)]
async fn delayed_status_calls_do_not_make_a_node_seem_lost() {
    let run = Run::new("").await;
    run.model.facts().late_status_calls = 2;
    run.model.facts().exit(NodeId(0), segfault());
    let _hired = run.start_nemesis().await;
    run.until_journalled(|journal| !journal.failures.is_empty()).await;
    assert_eq!(run.journal().await.incidents, []);
}

#[tokio::test(start_paused = true)]
async fn a_crash_that_a_restart_has_hidden_is_counted_once_whichever_nemesis_sees_it() {
    let run = Run::new("").await;
    run.model.facts().exit(NodeId(0), segfault());
    run.model.facts().states.insert(NodeId(0), State::Running);
    for _ in 0..2 {
        assert_eq!(failures(&run.run_once().await), ["n1 crashed with SIGSEGV"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_exit_is_no_crash_if_the_plan_expects_it_or_the_disk_of_that_node_was_damaged() {
    let exit = |code, after: &[FaultKind]| ExpectedExit {
        helper: false,
        code,
        signal: None,
        after: after.iter().copied().collect(),
    };
    let (pause, flip) = (r#"fault.pause = "n1""#, r#"fault.bit-flip = { nodes = "n1", bits = 1 }"#);
    let cases = [
        (pause, vec![], 0, 1),
        (pause, vec![exit(Some(3), &[])], 0, 0),
        (pause, vec![exit(Some(4), &[])], 0, 1),
        (pause, vec![exit(None, &[FaultKind::Pause])], 0, 0),
        (pause, vec![exit(Some(3), &[FaultKind::Kill])], 0, 1),
        (flip, vec![], 0, 0),
        (flip, vec![], 1, 1),
    ];
    for (fault, expected, node, crashes) in cases {
        let mut run = Run::new(&script("", &format!(r#"{{ at = "0s", until = "20ms", {fault} }}"#))).await;
        run.plan.store.expected_exits.clone_from(&expected);
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        run.model.facts().exit(NodeId(node), ExitStatus::Code(3));
        assert_eq!(nemesis.nemesis.poll_exits().await.count, crashes, "{fault} {expected:?}");
        assert_eq!(run.journal().await.incidents.len() as u64, 1 - crashes);
        assert!(run.model.facts().is_healthy());
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_is_not_blamed_for_staying_down_while_a_fault_is_still_in_force() {
    let run = Run::new(&script("", r#"{ at = "0s", until = "20ms", fault.pause = "n1" }"#)).await;
    run.model.facts().ignores = Some(Action::Resume);
    let journal = run.run_once().await;
    run.assert_invalid(&journal, "did not recover from pause of n1");
    assert_eq!(failures(&journal), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_an_outage_touched_does_not_count_and_is_injected_again() {
    let run = Run::new(&script("", r#"{ at = "0s", until = "1s", fault.pause = "n1" }"#)).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.actions_done.is_empty()).await;
    run.model.facts().unreachable = Some(NodeId(2));
    nemesis.until(|progress| progress.in_force == ["unplanned outage of n3"]).await;
    run.model.facts().unreachable = None;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    assert!(matches!(journal.episodes[0].ending, Some(Ending::Spoiled(_))));
    assert_eq!((journal.episodes.len(), journal.faults().len(), journal.unplanned().len()), (2, 1, 3));
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_is_unconfirmed_or_overlaps_no_request_is_retried_three_times_and_then_named() {
    let cases = [
        (false, false, ""),
        (true, false, "no request overlapped pause of n1"),
        (false, true, "pause of n1 was not confirmed"),
    ];
    for (is_idle, is_sabotaged, why) in cases {
        let mut run = Run::new(&script("", r#"{ at = "0s", until = "50ms", fault.pause = "n1" }"#)).await;
        run.model.facts().ignores = is_sabotaged.then_some(Action::Pause);
        run.report.outstanding.retain(|_| !is_idle);
        let journal = run.run_once().await;
        let (retries, faults) = (if why.is_empty() { 0 } else { 3 }, journal.faults());
        assert_eq!(
            (journal.retries().count(), faults.len(), faults[0].earlier_attempts.len()),
            (retries, 1, retries)
        );
        assert!(faults[0].earlier_attempts.iter().all(|attempt| attempt.why.contains(why)));
        assert_eq!(journal.recovery_windows().len(), retries + 1, "the store must serve after each heal");
        if why.is_empty() { run.assert_valid(&journal) } else { run.assert_invalid(&journal, why) }
    }
}

/// A saved schedule's scripts are optional, and each of their faults did meet the load in the first run.
#[tokio::test(start_paused = true)]
async fn an_optional_script_of_the_plan_is_retried_before_its_fault_counts_as_not_reached() {
    let pause = script("", r#"{ at = "0s", until = "50ms", fault.pause = "n1" }"#);
    let mut run = Run::new(&format!("{pause}optional = true")).await;
    run.report.outstanding.clear();
    let journal = run.run_once().await;
    assert_eq!((journal.retries().count(), journal.not_reached().len()), (3, 1));
    assert!(!journal.episodes[3].faults[0].missed_the_load);
}

#[tokio::test(start_paused = true)]
async fn every_attempt_is_listed_although_the_last_is_shorter_and_not_reached() {
    let pause = script("", r#"{ at = "0s", until = "50ms", fault.pause = "n1" }"#);
    let mut run = Run::new(&format!("{pause}optional = true")).await;
    run.report.outstanding.clear();
    let mut journal = run.run_once().await;
    assert_eq!(journal.not_reached()[0].earlier_attempts.len(), 3);
    let first = &mut journal.journal.episodes[0].faults;
    first.push(first[0].clone());
    assert_eq!(journal.not_reached()[0].earlier_attempts.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_took_effect_and_met_no_request_keeps_its_evidence_and_is_in_the_schedule() {
    let kill = script("", r#"{ at = "0s", until = "50ms", fault.kill = "n1" }"#);
    let mut run = Run::new(&format!("{kill}optional = true")).await;
    run.report.outstanding.clear();
    let journal = run.run_once().await;
    assert!(journal.faults().is_empty() && journal.not_reached()[0].evidence.contains("took effect"));
    assert_eq!(journal.replay(&run.plan, run.load.start).faults.scripts.len(), 1);
}

/// The second pause is not of the first round, and its first attempt outlasts the load.
#[tokio::test(start_paused = true)]
async fn a_fault_that_misfires_as_the_load_ends_is_still_retried_and_a_run_that_stops_first_is_invalid() {
    let mut run = Run::new("kinds = ['pause']\ntune.pause.hold = '50ms'").await;
    run.plan.faults.scheduler = Strategy::Rounds;
    run.load.end = run.model.now().latest + Duration::from_secs(3);
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.victims_of(&Action::Resume).len() == 1).await;
    (run.model.facts().ignores, run.model.facts().orders_take) =
        (Some(Action::Pause), Duration::from_millis(1600));
    run.model.until(|facts| facts.victims_of(&Action::Resume).len() == 2).await;
    (run.model.facts().ignores, run.model.facts().orders_take) = (None, Duration::ZERO);
    let mut journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    let attempts: Vec<_> =
        journal.faults().iter().map(|fault| (fault.confirmed, fault.earlier_attempts.len())).collect();
    assert_eq!(attempts, [(true, 0), (true, 1)]);

    journal.journal.episodes.pop();
    run.assert_invalid(&journal, "was not confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_took_effect_and_whose_heal_had_to_be_repeated_does_not_count_and_is_retried() {
    let run = Run::new(&script("", r#"{ at = "0s", until = "1s", fault.pause = "n1" }"#)).await;
    let nemesis = run.start_nemesis().await;
    run.until_journalled(|journal| journal.injections().any(|fault| fault.held.is_some())).await;
    run.model.facts().refuses_once = Some(Action::Resume);
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    let [first, _] = &journal.episodes[..] else { panic!("{:#?}", journal.episodes) };
    run.assert_invalid(&Journal { episodes: vec![first.clone()], ..Journal::default() }, "NOT healed");
}

#[tokio::test(start_paused = true)]
async fn every_named_target_and_shape_occurs_however_short_the_load_and_a_missing_one_is_named() {
    let faults =
        "kinds = ['kill', 'partition']\nshapes = ['ring', 'one-way']\ntune.kill.targets = ['one', 'all']";
    let run = Run::new(faults).await;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    let mut killed: Vec<usize> = run.model.facts().victims_of(&Action::Kill).iter().map(Nodes::len).collect();
    killed.sort();
    assert_eq!((killed, journal.faults().len()), (vec![1, 5], 4));

    let without = |covers: Covers| {
        let episodes = journal.episodes.iter().filter(|episode| episode.faults[0].covers != covers);
        Journal { episodes: episodes.cloned().collect(), ..Journal::default() }
    };
    run.assert_invalid(
        &without(Covers { target: Some(Target::All), shape: None }),
        r#"kill with the target "all""#,
    );
    run.assert_invalid(
        &without(Covers { target: None, shape: Some(Shape::OneWay) }),
        r#"the shape "one-way""#,
    );
}

/// The drivers have stalled, so the store's limit of 300 ms runs for only one timeout.
#[tokio::test(start_paused = true)]
async fn a_recovery_window_lasts_until_a_write_and_a_read_have_succeeded_in_it() {
    for (read, write) in [(BEGINNING, END), (END, BEGINNING)] {
        let mut run = Run::new(r#"kinds = ["pause"]"#).await;
        run.plan.workload.timeout = Duration::from_millis(50);
        let all_is_well = std::mem::replace(&mut run.report, served(read, write));
        let nemesis = run.start_nemesis().await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(run.journal().await.episodes, []);
        let stretches = vec![Interval { from: run.model.now().latest, ..FLOWING }];
        run.drivers.report(DriverReport { stretches, ..all_is_well });
        run.assert_valid(&run.run_to_end(nemesis).await);
    }
}

#[tokio::test(start_paused = true)]
async fn the_load_may_end_only_while_the_store_has_served_in_its_last_quarter() {
    let mut run = Run::new("").await;
    run.plan.store.ready.heal = LONGER_THAN_A_TEST;
    run.report = DriverReport::default();
    let nemesis = run.start_nemesis().await;
    let serve_now = || run.drivers.report(served(run.model.now().latest, run.model.now().latest));
    nemesis
        .until(|progress| {
            serve_now();
            progress.done
        })
        .await;
    nemesis.until(|progress| !progress.done).await;
    run.drivers.report(served(END, END));
    assert!(nemesis.nemesis.begin(run.load).done);
}

/// Waiting out the store's limit in each of these 13 recovery windows would take longer than the test may.
#[tokio::test(start_paused = true)]
async fn after_one_recovery_window_times_out_the_later_ones_are_not_extended() {
    let mut run = Run::new(&format!("overlap = 0.0\n{EVERY_KIND}")).await;
    run.plan.store.ready.heal = Duration::from_secs(6);
    run.report.writes.clear();
    assert_eq!(run.run_once().await.recovery_windows().len(), 12);
}

#[tokio::test(start_paused = true)]
async fn a_node_is_recreated_only_if_the_plan_could_have_done_as_much_to_it() {
    use SurvivingState::{Disk, DiskAfterPowerLoss, Nothing};
    let wipe = script("", r#"{ at = "0s", until = "30m", fault.wipe = "n5" }"#);
    let cases = [
        (r#"kinds = ["kill"]"#, &[Disk, Disk, Nothing, Nothing][..], None),
        (r#"kinds = ["kill"]"#, &[Nothing, Nothing, Nothing], Some("more than store.tolerates allows")),
        (r#"kinds = ["pause"]"#, &[Disk, Nothing], None),
        (r#"kinds = ["pause"]"#, &[Disk, Disk, Disk], Some("more than the plan's own faults do")),
        (r#"kinds = ["power-loss"]"#, &[DiskAfterPowerLoss; 3], None),
        (r#"kinds = ["kill"]"#, &[DiskAfterPowerLoss, DiskAfterPowerLoss, Disk], None),
        (r#"kinds = ["kill"]"#, &[DiskAfterPowerLoss; 3], Some("more than store.tolerates allows")),
        (&wipe, &[Nothing, Nothing], Some("n1 n2 n5 with a lost or damaged disk")),
    ];
    let try_one = async |(faults, surviving_state, refusal): (&str, &[SurvivingState], Option<&str>)| {
        let run = Run::new(faults).await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.actions_done.is_empty()).await;
        let dead: Vec<_> = (0..).map(NodeId).zip(surviving_state.iter().copied()).collect();
        run.model.facts().dead.extend(dead.iter().copied());
        let Some(refusal) = refusal else {
            run.assert_valid(&run.run_to_end(nemesis).await);
            let wanted: Vec<_> =
                dead.iter().map(|(node, surviving_state)| (*node, *surviving_state != Nothing)).collect();
            return assert_eq!(run.model.facts().recreated, wanted);
        };
        nemesis.until(|progress| progress.has_given_up).await;
        assert!(!nemesis.finish().await.confirmed);
        run.assert_invalid(&run.journal().await.journal, refusal);
        assert_eq!(run.model.facts().recreated, []);
    };
    bounded(join_all(cases.map(try_one))).await;
}

#[tokio::test(start_paused = true)]
async fn each_window_is_held_again_after_a_miss_only_if_that_is_known() {
    for is_known in [false, true] {
        let mut run = Run::new(r#"kinds = ["pause"]"#).await;
        let known = plan::KnownFailure { signature: "no-recovery".into(), note: "filed".into() };
        run.plan.known_failures.extend(is_known.then_some(known));
        run.load.end = Time(i64::MAX / 2);
        run.report = DriverReport { outstanding: vec![FLOWING], ..served(Time(1), Time(1)) };
        let _nemesis = run.start_nemesis().await;
        let third_pause = async {
            while run.model.facts().victims_of(&Action::Pause).len() < 3 {
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(600), third_pause).await.unwrap();
        use results::event_log::{RunEvent::Service, ServiceEvent::StoppedWaiting};
        let stops =
            run.log.events().into_iter().filter(|it| matches!(it.event, Service(StoppedWaiting { .. })));
        let episodes = nemesis::read_journal(&run.store).await.unwrap().episodes.len();
        assert!(episodes > 1);
        assert_eq!(stops.count(), if is_known { episodes } else { 1 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_recovers_late_is_reported_at_once_and_gets_more_faults() {
    let mut run = Run::new(r#"kinds = ["pause"]"#).await;
    run.load.end = Time(i64::MAX / 2);
    run.model.facts().never_ready = true;
    let nemesis = run.start_nemesis().await;
    let test = async {
        nemesis.until(|progress| progress.stopped_waiting.is_some()).await;
        assert_eq!(failures(&run.journal().await), [NO_RECOVERY]);
        assert_eq!(run.model.facts().victims_of(&Action::Pause).len(), 1);
        run.model.facts().never_ready = false;
        run.model.until(|facts| facts.victims_of(&Action::Pause).len() > 2).await;
        assert!(nemesis.finish().await.confirmed);
    };
    bounded(test).await;
    let journal = run.journal().await;
    assert_eq!(failures(&journal), [NO_RECOVERY]);
    let failure = journal.failures.first().unwrap();
    assert!(journal.faults_before(failure.during.until).unwrap().starts_with("pause of"));
}

#[tokio::test(start_paused = true)]
async fn the_saved_schedule_is_a_plan_that_runs_the_same_faults_on_the_same_nodes() {
    let first = Run::new(&format!("overlap = 0.5\n{EVERY_KIND}")).await;
    let journal = first.run_once().await;
    let saved = journal.replay(&first.plan, first.load.start).to_toml().unwrap();
    let another_seed = Overrides { seed: Some(2), ..Overrides::default() };
    let plan = Plan::parse(&saved, Path::new("schedule.toml"), &another_seed).unwrap();

    let second = Run { plan, ..Run::new("").await };
    let replayed = second.run_once().await;
    second.assert_valid(&replayed);
    let described =
        |journal: &Journal| journal.faults().into_iter().map(|fault| fault.description).collect::<Vec<_>>();
    assert_eq!(described(&replayed), described(&journal));
}

const DISK_FAULTS: [&str; 4] = [
    "crash-point = { nodes = 'n1', at = ['fsync *'] }",
    "slow-disk = { nodes = 'n1', by = '1s' }",
    "disk-error = { nodes = 'n1', operation = 'sync' }",
    "disk-full = { nodes = 'n1' }",
];

fn step(at: u64, until: u64, fault: &str) -> String {
    format!("{{ at = '{at}ms', until = '{until}ms', fault.{fault} }},")
}

#[tokio::test(start_paused = true)]
async fn a_scripted_fault_that_the_store_never_reaches_is_listed_apart_and_named_and_not_retried() {
    for fault in DISK_FAULTS {
        let run = Run::new(&script("", &step(0, 50, fault))).await;
        run.model.facts().leaves_its_disk_alone = true;
        let journal = run.run_once().await;
        run.assert_invalid(&journal, "in the script \"test\" (not reached: ");
        assert_eq!((journal.episodes.len(), journal.faults().len(), journal.not_reached().len()), (1, 0, 1));
        assert!(run.model.facts().is_healthy());
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_removes_each_fault_that_outlives_a_restart() {
    let others = [
        "clock-rate = { nodes = 'n1', percent = 10 }",
        "connection-reset = { nodes = 'n1', of = 'all', every = '50ms' }",
        "cpu-starvation = { nodes = 'n1', percent = 10 }",
    ];
    for fault in DISK_FAULTS.into_iter().chain(others) {
        let run = Run::new(&script("", &step(0, 500, fault))).await;
        run.model.facts().leaves_its_disk_alone = true;
        let first = run.start_nemesis().await;
        run.model.until(|facts| !facts.is_healthy()).await;
        drop(first);
        let second = run.start_nemesis().await;
        run.until_journalled(|journal| journal.episodes[0].ending.is_some()).await;
        let actions_done = run.model.facts().actions_done.clone();
        assert!(
            matches!(
                actions_done[1].0,
                Action::DisarmAll
                    | Action::HealDiskFault(_)
                    | Action::SetClockRate { percent: 0 }
                    | Action::StopResets
                    | Action::SetCpuShare { percent: 100 }
            ),
            "{actions_done:?}"
        );
        run.model.facts().leaves_its_disk_alone = false;
        let journal = run.run_to_end(second).await;
        assert!(
            run.model.facts().is_healthy()
                && matches!(journal.episodes[0].ending, Some(Ending::Abandoned(_)))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn faults_of_different_resources_overlap_on_one_node_and_it_is_started_only_when_none_holds_it_down() {
    let [crash_point, slow_disk, disk_error, _] = DISK_FAULTS;
    let cases = [
        (slow_disk, "power-loss = 'n1'", 1),
        (disk_error, "power-loss = 'n1'", 1),
        ("pause = 'n1'", "power-loss = 'n1'", 1),
        ("kill = 'n1'", "power-loss = 'n1'", 1),
        ("kill = 'n1'", crash_point, 2),
        ("kill = 'n1'", disk_error, 2),
        (crash_point, crash_point, 2),
        ("pause = 'n1'", "clock-jump = { nodes = 'n1', by = '+1s' }", 0),
    ];
    let try_one = async |(first, second, starts): (&str, &str, usize)| {
        let run = Run::new(&script("", &(step(0, 600, first) + &step(300, 1200, second)))).await;
        run.model.facts().exits_on_disk_errors = second == disk_error;
        let journal = run.run_once().await;
        run.assert_valid(&journal);
        assert_eq!((journal.episodes.len(), journal.faults().len()), (1, 2), "{first} and {second}");
        assert_eq!(journal.failures.len(), 0, "{first} and {second}");
        assert_eq!(run.model.facts().victims_of(&Action::Start).len(), starts, "{first} and {second}");
    };
    join_all(cases.map(try_one)).await;
}

#[tokio::test(start_paused = true)]
async fn a_segmentation_fault_is_a_crash_even_on_a_damaged_disk() {
    let flip = r#"bit-flip = { nodes = "n1", bits = 1 }"#;
    for (status, crashes) in
        [(segfault(), 1), (ExitStatus::Code(139), 1), (ExitStatus::Signal("SIGBUS".into()), 0)]
    {
        let run = Run::new(&script("", &step(0, 20, flip))).await;
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        run.model.facts().exit(NodeId(0), status.clone());
        assert_eq!(nemesis.nemesis.poll_exits().await.count, crashes, "{status}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_excuses_no_exit_of_a_process_that_has_long_been_ready() {
    let try_one = async |(fault, crashes): (&str, u64)| {
        let run = Run::new(&script("", &step(0, 20, fault))).await;
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        tokio::time::sleep(Duration::from_secs(11)).await;
        run.model.facts().exit(NodeId(0), ExitStatus::Code(1));
        assert_eq!(nemesis.nemesis.poll_exits().await.count, crashes, "{fault}");
    };
    join_all([(r#"wipe = "n1""#, 1), (r#"bit-flip = { nodes = "n1", bits = 1 }"#, 0)].map(try_one)).await;
}

#[tokio::test(start_paused = true)]
async fn an_exit_is_excused_by_a_disk_error_only_on_its_node_and_only_until_the_next_start() {
    for (node, crashes) in [(None, 0), (Some(NodeId(0)), 1), (Some(NodeId(1)), 1)] {
        let run = Run::new(&script("", &step(0, 400, DISK_FAULTS[2]))).await;
        run.model.facts().exits_on_disk_errors = true;
        let nemesis = run.start_nemesis().await;
        nemesis.until(|progress| progress.done).await;
        assert_eq!(run.model.facts().victims_of(&Action::Start).len(), 1, "it stays down until the heal");
        node.inspect(|node| run.model.facts().exit(*node, ExitStatus::Code(1)));
        assert_eq!(nemesis.nemesis.poll_exits().await.count, crashes, "{node:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stays_up_without_serving_after_a_disk_error_is_restarted() {
    let mut run = Run::new(&script("", &step(0, 50, DISK_FAULTS[3]))).await;
    run.plan.store.ready.heal = Duration::from_secs(4);
    run.model.facts().never_ready = true;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.victims_of(&Action::Kill) == [Nodes::from([NodeId(0)])]).await;
    run.model.facts().never_ready = false;
    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    assert_eq!((journal.failures.len(), journal.unplanned().len()), (0, 1));
}

const TWO_FAILOVERS: &str = r#"[[faults.scripts]]
name = "test"
roles = { L = "leader", N = "current-leader" }
events.elected = { on.leader-outside = "L", from = "cut.start", within = "WITHIN" }
steps = [
    { name = "cut", at = "0ms", until = "stop.start", fault.partition = [{ from = "L", to = "rest" }] },
    { name = "stop", at = "elected + 5ms", until = "stop.start + 30ms", fault.kill = "N" },
]
"#;

#[tokio::test(start_paused = true)]
async fn a_step_waits_for_an_election_and_falls_on_the_new_leader() {
    let run = Run::new(&TWO_FAILOVERS.replace("WITHIN", "100s")).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.rules.is_empty()).await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(run.model.facts().victims_of(&Action::Kill), []);
    run.model.facts().leaders = vec![NodeId(3)];

    let journal = run.run_to_end(nemesis).await;
    run.assert_valid(&journal);
    assert_eq!(run.model.facts().victims_of(&Action::Kill), [Nodes::from([NodeId(3)])]);
    assert_eq!(journal.faults()[1].nodes, ["n4"]);
    assert_eq!(Coverage::of(&journal, Duration::ZERO).leader_changes, 1);
}

/// During the election the adapter names no leader, or still names the dead one.
#[tokio::test(start_paused = true)]
async fn a_step_for_the_current_leader_waits_for_one_and_is_not_injected_without() {
    let steps = step(0, 3000, "kill = 'L'") + &step(200, 2000, "partition = [{ from = 'N', to = 'rest' }]");
    for (named, is_elected) in
        [(None, true), (None, false), (Some(NodeId(1)), true), (Some(NodeId(1)), false)]
    {
        let run = Run::new(&script("L = 'leader', N = 'current-leader'", &steps)).await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| !facts.victims_of(&Action::Kill).is_empty()).await;
        run.model.facts().leaders = Vec::from_iter(named);
        sleep(Duration::from_millis(800)).await;
        assert_eq!(run.model.facts().rules, []);
        if is_elected {
            run.model.facts().leaders = vec![NodeId(3)];
        }
        let journal = run.run_to_end(nemesis).await;
        if is_elected {
            run.assert_valid(&journal);
            assert_eq!(journal.faults()[1].nodes, ["n4"]);
        } else {
            run.assert_invalid(&journal, "no running node led within 10s");
        }
    }
}

/// The old leader wakes as the step begins, and says for 300 ms that it leads, or is elected again.
#[tokio::test(start_paused = true)]
async fn a_step_for_the_current_leader_does_not_fall_on_a_deposed_one_that_has_just_woken() {
    let (old, new) = (NodeId(1), NodeId(3));
    for (wake, at, steps_down, victim) in [
        ("elected", "elected + 5ms", true, new),
        ("elected", "elected + 200ms", true, new),
        ("1s", "1005ms", true, new),
        ("1s", "1005ms", false, old),
    ] {
        let steps = format!(
            "{{ name = 'pause', at = '0ms', until = '{wake}', fault.pause = 'L' }},
            {{ name = 'stop', at = '{at}', until = 'stop.start + 30ms', fault.kill = 'N' }}"
        );
        let event = "events.elected = { on.leader-outside = 'L', from = 'pause.start', within = '10s' }";
        let run = Run::new(&(script("L = 'leader', N = 'current-leader'", &steps) + event)).await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| facts.states[&old] == State::Paused).await;
        sleep(Duration::from_millis(100)).await;
        run.model.facts().leaders = vec![new];
        run.model.until(|facts| facts.states[&old] == State::Running).await;
        run.model.facts().leaders = vec![old];
        sleep(Duration::from_millis(300)).await;
        let is_prompt = !run.model.facts().victims_of(&Action::Kill).is_empty();
        run.model.facts().leaders = vec![if steps_down { new } else { old }];
        let journal = run.run_to_end(nemesis).await;
        run.assert_valid(&journal);
        assert_eq!(run.model.facts().victims_of(&Action::Kill), [Nodes::from([victim])], "{at}");
        assert_eq!(is_prompt, at == "elected + 5ms", "{at}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_for_the_current_leader_does_not_wait_for_one_that_was_restarted_and_leads_again() {
    let (old, new) = (NodeId(1), NodeId(3));
    let steps = step(0, 1000, "kill = 'L'") + &step(1800, 2300, "pause = 'N'");
    let run = Run::new(&script("L = 'leader', N = 'current-leader'", &steps)).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.states[&old] == State::Stopped).await;
    run.model.facts().leaders = vec![new];
    run.model.until(|facts| facts.states[&old] == State::Running).await;
    run.model.facts().leaders = vec![old];
    sleep(Duration::from_millis(1000)).await;
    assert_eq!(run.model.facts().states[&old], State::Paused);
    run.assert_valid(&run.run_to_end(nemesis).await);
}

/// The leader is replaced while it is down, or just after it is back, and leads again from 1500 ms on.
#[tokio::test(start_paused = true)]
async fn a_step_for_the_current_leader_does_not_wait_for_a_restarted_one_whatever_else_has_begun_on_it() {
    let (old, new) = (NodeId(1), NodeId(3));
    let delay = |from| step(from, 4000, "delay = { nodes = 'L', by = '2ms' }");
    for (first, replaced) in [
        (step(0, 1000, "kill = 'L'") + &delay(300), 100),
        (step(0, 1000, "kill = 'L'") + &delay(1200), 100),
        (step(0, 400, "kill = 'L'") + &delay(200), 700),
        (step(0, 1000, "wipe = 'L'"), 100),
        (step(0, 1000, "action = { name = 'restart', nodes = 'L' }"), 100),
    ] {
        let steps = first + &step(1800, 2300, "pause = 'N'");
        let faults = script("L = 'leader', N = 'current-leader'", &steps);
        let run = Run::with_store("actions.restart = {}", &faults).await;
        let nemesis = run.start_nemesis().await;
        let stops = |action: &Action| matches!(action, Action::Kill | Action::Terminate);
        run.model.until(|facts| facts.actions_done.iter().any(|(action, _)| stops(action))).await;
        sleep(Duration::from_millis(replaced)).await;
        run.model.facts().leaders = vec![new];
        sleep(Duration::from_millis(1500 - replaced)).await;
        run.model.facts().leaders = vec![old];
        sleep(Duration::from_millis(500)).await;
        assert_eq!(run.model.facts().states[&old], State::Paused, "{steps}");
        run.assert_valid(&run.run_to_end(nemesis).await);
    }
}

/// A pause may hide a short leadership from every survey.
#[tokio::test(start_paused = true)]
async fn a_step_for_the_current_leader_waits_for_a_restarted_one_only_if_it_may_have_led_since() {
    let (old, new) = (NodeId(1), NodeId(3));
    let delay = "delay = { nodes = 'L', by = '2ms' }";
    for (fault, has_led, victim) in [(delay, false, "n2"), (delay, true, "n4"), ("pause = 'L'", false, "n4")]
    {
        let steps = step(0, 200, "kill = 'L'") + &step(600, 1500, fault) + &step(1800, 2800, "pause = 'N'");
        let run = Run::new(&script("L = 'leader', N = 'current-leader'", &steps)).await;
        let nemesis = run.start_nemesis().await;
        run.model.until(|facts| facts.states[&old] != State::Running).await;
        for (leaders, millis) in
            [(vec![], 220), (Vec::from_iter(has_led.then_some(old)), 680), (vec![new], 600), (vec![old], 600)]
        {
            run.model.facts().leaders = leaders;
            sleep(Duration::from_millis(millis)).await;
        }
        run.model.facts().leaders = vec![new];
        assert_eq!(run.run_to_end(nemesis).await.faults()[2].nodes, [victim], "{fault}, {has_led}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_for_the_current_leader_does_not_fall_on_one_that_was_deposed_after_its_restart() {
    let (old, new) = (NodeId(1), NodeId(3));
    let steps =
        step(0, 200, "kill = 'L'") + &step(600, 1500, "pause = 'L'") + &step(1800, 2800, "pause = 'N'");
    let run = Run::new(&script("L = 'leader', N = 'current-leader'", &steps)).await;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| facts.states[&old] == State::Paused).await;
    run.model.facts().leaders = vec![new];
    run.model.until(|facts| facts.states[&old] == State::Running).await;
    run.model.facts().leaders = vec![old];
    sleep(Duration::from_millis(600)).await;
    run.model.facts().leaders = vec![new];
    assert_eq!(run.run_to_end(nemesis).await.faults()[2].nodes, ["n4"]);
}

#[tokio::test(start_paused = true)]
async fn a_step_for_the_current_leader_does_not_fall_on_one_that_exited_at_a_disk_error() {
    let steps = step(0, 3000, "disk-error = { nodes = 'L', operation = 'write' }")
        + &step(1000, 2000, "partition = [{ from = 'N', to = 'rest' }]");
    let run = Run::new(&script("L = 'leader', N = 'current-leader'", &steps)).await;
    run.model.facts().exits_on_disk_errors = true;
    let nemesis = run.start_nemesis().await;
    run.model.until(|facts| !facts.disk_faults.is_empty()).await;
    sleep(Duration::from_millis(1200)).await;
    run.model.facts().leaders = vec![NodeId(3)];
    assert_eq!(run.run_to_end(nemesis).await.faults()[1].nodes, ["n4"]);
}

#[tokio::test(start_paused = true)]
async fn an_event_that_never_occurs_makes_the_run_invalid_unless_its_script_is_optional() {
    let script = TWO_FAILOVERS.replace("WITHIN", "50ms");
    let run = Run::new(&script).await;
    run.assert_invalid(
        &run.run_once().await.journal,
        "waited for `elected`, and the event did not occur within 50ms",
    );

    let run = Run::new(&format!("{script}optional = true")).await;
    let journal = run.run_once().await;
    run.assert_valid(&journal);
    let coverage = Coverage::of(&journal, Duration::ZERO);
    assert_eq!(coverage.events_not_seen.len(), 1);
    assert!(coverage.gaps().unwrap().contains("no leader was ever seen to change"));
}

#[tokio::test(start_paused = true)]
async fn the_search_gives_every_fault_a_victim_in_a_store_of_one_node() {
    let try_one = async |seed| {
        let mut run = Run::new("kinds = ['power-loss']").await;
        (run.plan.seed, run.plan.store.nodes, run.model) = (seed, 1, Arc::new(Model::new(1)));
        run.model.facts().leaders = vec![NodeId(0)];
        run.load.end = Time(i64::MAX / 2);
        let _hired = run.start_nemesis().await;
        run.until_journalled(|journal| journal.episodes.len() > 4).await;
        let episodes = run.journal().await.journal.episodes;
        assert!(
            episodes[..4].iter().flat_map(|episode| &episode.faults).all(|fault| fault.nodes().len() == 1),
            "{episodes:#?}"
        );
    };
    join_all((0..8).map(try_one)).await;
}

#[tokio::test(start_paused = true)]
async fn the_search_spends_no_more_turns_on_a_kind_that_failed_every_attempt() {
    let run = Run::new("kinds = ['pause']").await;
    run.model.facts().ignores = Some(Action::Pause);
    let journal = run.run_once().await;
    run.assert_invalid(&journal, "was not confirmed");
    assert_eq!(journal.episodes.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_prior_count_of_crashes_does_not_overflow() {
    let prior = format!("prior.crash_points = {{ 'fsync log-#' = {} }}", u32::MAX);
    let mut run = Run::new(&format!("kinds = ['crash-point']\n{prior}")).await;
    run.load.end = Time(0) + Duration::from_secs(30);
    let journal = run.run_once().await;
    run.assert_valid(&journal);
}

/// The cut's `until` comes first unless the pause is slow to start, so by its `until` the kill seems to precede it.
#[tokio::test(start_paused = true)]
async fn a_step_does_not_wait_for_the_heal_of_one_that_waits_for_its_end() {
    let steps = "{ name = 'cut', at = '1s', until = 'pause.start', fault.client-cut = 'n1' },
        { name = 'pause', at = '200ms', until = 'kill.end + 500ms', fault.pause = 'n2' },
        { name = 'kill', at = 'cut.end + 200ms', until = '500ms', fault.kill = 'n3' }";
    let run = Run::new(&script("", steps)).await;
    assert_eq!(run.run_once().await.faults().len(), 3);
}
