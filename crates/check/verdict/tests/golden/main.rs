//! The verdict's rules, tested from scripts of events: no clock, no cluster, and no record on disk.
//!
//! A script in `scripts/` has lines that all of its cases share, and then the cases. Each case is judged by
//! [`verdict::conclude`], and must give exactly the reasons that follow it. `UPDATE_GOLDEN=1` rewrites those.
//!
//! ```text
//! plan store.ready.heal = "4s"            # a line of TOML, on top of `run::PLAN`
//! 0..30 load                              # times are in seconds
//! 2..3 fault kill = ["n2"]                # one episode; also `ending = "Abandoned"` or any field of an `Injection`
//!
//! case A node that never answers again
//!   3 healed                              # any event of the log, by its serde name, with its fields as TOML
//!   3..30 fail write on n2                # what becomes of the operations: see `load.rs`
//!   => invalid: no operation succeeded…   # one line for each reason, or `=> pass`
//! ```
//!
//! `events.rs` has the short forms of common events, and `facts FIELD = VALUE` and `journal FIELD = VALUE` set anything
//! else. Unless a script says otherwise, the store serves every request, the history is legal and the hosts are healthy.

mod complications;
mod events;
mod load;
mod run;
mod segments;

use std::fs;
use std::path::Path;

use history::{Interval, NodeId, Time};
use serde_json::Value as Json;

use self::run::Run;

macro_rules! scripts {
    ($($folder:ident: [$($name:ident),* $(,)?]),* $(,)?) => {
        const SCRIPTS: usize = [$($(stringify!($name)),*),*].len();
        $(mod $folder {
            $(#[test]
            fn $name() {
                super::check(concat!(stringify!($folder), "/", stringify!($name), ".txt"));
            })*
        })*
    };
}

scripts! {
    checks: [commands, restores, starvation],
    attribution: [early_drains, exits, exposure, first_start, hangs, kills, repairs, silence],
    incidents: [harm, suspensions, uncounted_time],
    availability: [
        readiness, services, probing, stalls, keys, final_reads, windows, old_runs,
        hung_node, controls, slews, objectives, known_misses, obligations, adapter_delay, starvation, late_recoveries,
        latency_sample,
    ],
}

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/scripts");

#[test]
fn every_script_is_listed() {
    let files = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(files(FOLDER.as_ref()).map(|folder| files(&folder).count()).sum::<usize>(), SCRIPTS);
}

#[test]
fn a_run_only_lacks_coverage_if_nothing_that_is_wrong_with_it_can_be_the_stores_doing() {
    let only_lacks_coverage = |events: &str| {
        let result = Run::of(["0..30 load"].into_iter().chain(events.split("; "))).result();
        assert_eq!(result.run_verdict.verdict(), verdict::Verdict::Invalid, "{events}");
        result.only_lacks_coverage
    };
    let never_paused = "plan faults.kinds = ['pause']";
    assert!(only_lacks_coverage(never_paused));
    for more in
        ["0..30 fail write", "facts problems = ['a crash of unknown cause']", "journal given_up = 'it hung'"]
    {
        assert!(!only_lacks_coverage(&format!("{never_paused}; {more}")), "{more}");
    }
}

#[test]
fn a_fresh_cluster_makes_up_for_shortfalls_and_for_nothing_else() {
    let harmed = |events: &str| {
        let shared = ["0..30 load", "facts harm = { since = '@20', lost = [], what = 'a kill' }"];
        let result = Run::of(shared.into_iter().chain(events.split("; "))).result();
        (result.lasting_reasons().len(), result.segments[0].counted().as_secs())
    };
    let transactions = "plan workload.model = { name = 'transaction', isolation = 'snapshot-isolation' }";
    let (lasting, _) = harmed(transactions);
    let loss = format!("{transactions}; counts 'acknowledged writes missing from final reads' = 1");
    assert_eq!(harmed(&loss), (lasting + 1, 0));
    assert_eq!(harmed("2..16 unsent"), (0, 0));
    assert_eq!(harmed("plan store.checks.audit.run = ['true']; 0.1..0.2 check audit 0"), (0, 20));
}

#[test]
fn the_suspensions_of_a_harmed_segment_neither_count_nor_are_lost() {
    for (idle, counted) in [("10..14", 36), ("10..30", 20)] {
        let script = format!(
            "0..50 load; facts harm = {{ since = '@40', lost = [], what = 'a kill' }}; {idle} unsent; \
             {idle} resumed cause = 'idle-stretch', is_complete = true"
        );
        let segments = Run::of(script.split("; ")).result().segments;
        let lost = verdict::segments::time_lost(segments.iter(), Time(50_000_000_000));
        assert_eq!((segments[0].counted().as_secs(), lost.as_secs()), (counted, 10), "{idle}");
    }
}

#[test]
fn an_idle_stretch_does_not_pay_for_load_that_the_drivers_missed() {
    let script = "0..60 load; 10..40 unsent; 10..40 resumed cause = 'idle-stretch', is_complete = true";
    let (mut run, mut progress) = (Run::of(script.split("; ")), results::DriverProgress::default());
    progress.counts.missed = 7 * 300;
    run.facts.drivers.extend(["driver-0", "driver-1"].map(|name| (name.into(), progress.clone())));
    assert!(run.result().run_verdict.reasons()[0].why.contains("47% of the offered load unsent"));
}

#[test]
fn a_fresh_cluster_makes_up_for_a_segment_that_its_restores_excuse() {
    let script = "0..30 load; facts harm = { since = '@20', lost = [], what = 'a kill' }; \
                  journal restores.finished = [{ backup = '@1', from = '@18', until = '@19' }]";
    let run = Run::of(script.split("; "));
    assert!(run.result().segments[0].shortfall.as_ref().unwrap().contains("restores excuse"));
    assert_eq!(segments::with_fresh_cluster(&run).run_verdict.reasons(), []);
}

#[test]
fn what_the_drivers_missed_after_a_harm_is_not_charged_to_the_load_before_it() {
    let mut run =
        Run::of(["0..30 load", "facts harm = { since = '@10', lost = [], what = 'a kill' }"].into_iter());
    let mut progress = results::DriverProgress::default();
    progress.counts.missed = 7 * 300;
    run.facts.drivers.extend(["driver-0", "driver-1"].map(|name| (name.into(), progress.clone())));
    assert_eq!(run.result().segments[0].shortfall, None);
}

#[test]
fn the_latencies_of_all_segments_make_one_sample() {
    let reasons = |percentile: f64| {
        let script = format!(
            "plan store.objectives = {{ latency = '50ms', percentile = {percentile} }}; 0..30 load; \
             facts harm = {{ since = '@20', lost = [], what = 'a kill' }}"
        );
        segments::with_fresh_cluster(&Run::of(script.split("; "))).run_verdict.reasons().len()
    };
    // They need 10,000 and 20,000 operations.
    assert_eq!([99.9, 99.95].map(reasons), [0, 1]);
}

/// The record and the coordination store are lost, so nobody can tell whether the host's disk had failed.
#[test]
fn a_kept_violation_needs_a_look_at_its_nodes_and_their_hosts() {
    let script = "0..30 load; facts hosts.m1.checked = '@19'; \
                  facts confirmed = [{ key = 'k', kind = 'lost-write', explanation = '', witness = [{ start = '@20', end = '@20' }] }]";
    let violations = |more: &str| {
        let facts = Run::of(script.split("; ").chain([more])).facts;
        let nothing =
            verdict::Analysis::none(&verdict::CheckConfig::of(&facts.plan), &verdict::questions(&facts));
        verdict::conclude(&facts, None, &nothing).run_verdict.violations().len()
    };
    assert_eq!(["", "facts unexcused = ['stale-read']"].map(violations), [0; 2]);
    let kept = ["facts unexcused = ['lost-write']", "facts checked = '@31'", "facts ran_as = 5"];
    assert_eq!(kept.map(violations), [1; 3]);
}

/// How many violations are listed once the record is lost, but for the sight of these queues' late deliveries.
fn violations_without_the_record(facts: &verdict::Facts, delivered_late: &[u64]) -> usize {
    let mut analysis =
        verdict::Analysis::none(&verdict::CheckConfig::of(&facts.plan), &verdict::questions(facts));
    analysis.delivered_late.extend(delivered_late);
    verdict::conclude(facts, None, &analysis).run_verdict.violations().len()
}

#[test]
fn a_message_that_came_after_an_early_drain_is_not_lost_with_the_record() {
    let facts = |enqueued: &str| {
        let script = format!(
            "0..30 load; facts checked = '@31'; facts drained_at = {{ 0 = '@5' }}; \
             facts confirmed = [{{ key = 'k0', kind = 'lost-write', explanation = '', witness = [{{ start = '@1', end = '{enqueued}' }}] }}]"
        );
        Run::of(script.split("; ")).facts
    };
    let mut early = facts("@2");
    assert_eq!([&[][..], &[1], &[0]].map(|keys| violations_without_the_record(&early, keys)), [1, 1, 0]);
    assert_eq!(
        violations_without_the_record(&facts("@9"), &[0]),
        1,
        "the drain did not look for that message"
    );
    early.withdrawals.delivered_late.insert(0);
    assert_eq!(violations_without_the_record(&early, &[]), 0);
}

#[test]
fn a_finished_run_keeps_the_excuse_of_a_violation_although_its_events_are_lost() {
    let violations = |seen: &str| {
        let script = format!(
            "0..30 load; facts checked = '@31'; 20 exit n2 137 outside_signal = 'seen'; \
             facts confirmed = [{{ key = 'k', kind = 'stale-read', explanation = '', witness = [{{ start = '@1', end = '{seen}' }}] }}]"
        );
        let mut facts = Run::of(script.split("; ")).facts;
        let nothing =
            verdict::Analysis::none(&verdict::CheckConfig::of(&facts.plan), &verdict::questions(&facts));
        facts.withdrawals = verdict::Withdrawals::of(&facts, &nothing);
        // The saved facts have no events.
        violations_without_the_record(&serde_json::from_value(serde_json::json!(facts)).unwrap(), &[])
    };
    assert_eq!(["@10", "@25"].map(violations), [1, 0]);
}

/// n3 sleeps after its restart, and no node serves without it. Only n1 waits for a processor.
#[test]
fn known_bug_y_602_another_nodes_wait_does_not_explain_the_silence_of_the_whole_store() {
    let script = "plan store.ready.heal = '4s'; 0..60 load; 0..20 starved 50 delay=10; 0..20 delayed n1 10; \
                  2..3 fault kill = ['n3'], ending = 'Interrupted', was_starved = true; 3 healed; 3..8.9 fail; 9 ready; \
                  12..13 fault kill = ['n3']; 13 healed; 14 ready";
    assert_ne!(Run::of(script.split("; ")).reasons(), ["pass"]);
}

#[test]
fn a_harm_begins_at_the_hosts_kill_and_not_at_an_earlier_stop_of_unknown_cause() {
    let script = "0..30 load; 4 exit n1 137; 22 exit n2 137 outside_signal = 'seen'";
    let harm = Run::of(script.split("; ")).facts.timeline().harmful_kill().unwrap();
    assert_eq!(harm.since.since(Time(0)).as_secs(), 22);
}

#[test]
fn a_crash_has_the_same_signature_as_a_lead_and_is_never_known_if_its_log_is_unread() {
    let folder = tempfile::tempdir().unwrap();
    let run_dir = verdict::RunDir::at(folder.path());
    let result = |speed| {
        let known = "plan known_failures = [{ signature = 'crash/sigabrt', note = 'silent' }]";
        let mut run = Run::of([known, "0..30 load", "9 exit n1 SIGABRT"].into_iter());
        run.facts.plan.store.speed = speed;
        let mut result = run.result();
        run_dir.attach_failure_files(&run.facts.plan, &mut result);
        result
    };
    assert_eq!(result(1).failures[0].label(), "crash/sigabrt/unread (new)");
    fs::create_dir(run_dir.logs()).unwrap();
    fs::write(run_dir.logs().join("n1.log"), "panic: a hole in the log\n").unwrap();
    assert_eq!(result(4).leads[0].failure, result(1).failures[0]);
}

#[test]
fn a_simulated_crash_rules_out_a_pass_and_is_blamed_only_after_a_control_has_passed() {
    use verdict::Verdict::{Invalid, Pass, StoreFailure, Violation};
    for (control, expected) in
        [(None, Invalid), (Some(Invalid), Invalid), (Some(Violation), Invalid), (Some(Pass), StoreFailure)]
    {
        let mut run = Run::of(["0..30 load", "9 exit n1 SIGABRT"].into_iter());
        run.facts.plan.engine = plan::Engine::Simulated;
        run.facts.simulation = Some(verdict::SimulationFacts { control, ..Default::default() });
        let (result, is_blamed) = (run.result(), usize::from(expected == StoreFailure));
        assert_eq!(
            (result.run_verdict.verdict(), result.only_lacks_coverage),
            (expected, false),
            "{control:?}"
        );
        assert_eq!(
            [result.failures.len(), result.store_failures.len(), 1 - result.leads.len()],
            [is_blamed; 3]
        );
        let notes = result.run_verdict.notes().join(" ");
        assert_eq!(notes.contains("does not test the simulator's faults"), expected == StoreFailure);
    }
}

#[test]
fn a_reason_of_an_earlier_version_is_no_shortfall() {
    let read = |json| serde_json::from_str::<verdict::Reason>(json).unwrap().is_shortfall();
    assert!(!read(r#"{"verdict": "invalid", "why": "the run was cancelled"}"#));
    assert!(read(r#"{"verdict": "invalid", "class": "shortfall", "why": "the run was cancelled"}"#));
}

#[test]
fn the_faults_of_an_interrupted_episode_are_listed_with_their_times() {
    let script = "0..30 load; 2..3 fault pause = ['n1']; 5..6 fault pause = ['n2'], ending = 'Interrupted'; \
                  21..22 fault pause = ['n3']; facts harm = { since = '@20', lost = [], what = 'a kill' }";
    let result = Run::of(script.split("; ")).result();
    let seconds = |faults: &[results::journal::FaultReport]| {
        Vec::from_iter(faults.iter().map(|fault| fault.window.unwrap().from.since(Time(0)).as_secs()))
    };
    assert_eq!((seconds(&result.faults), seconds(&result.faults_not_counted)), (vec![2], vec![5, 21]));
}

#[test]
fn a_kind_that_is_not_owed_and_was_never_under_a_narrow_skew_is_listed_as_left_out() {
    let script = "plan faults = { kinds = ['pause', 'kill'], require_every_kind = false }; 0..30 load; \
                  2..3 fault pause = ['n1']; 2.4..2.6 incident wide-skew; 5..6 fault kill = ['n2']";
    let left_out = Run::of(script.split("; ")).result().kinds_left_out;
    assert_eq!(Vec::from_iter(left_out.into_keys()), [plan::FaultKind::Pause]);
}

#[test]
fn an_action_accounts_only_for_a_later_compaction_of_the_revisions_before_it() {
    let is_unrequested = |action: &str, answer: &str| {
        let script = format!(
            "0..30 load; facts plan.workload.model = 'watch'; 4 updated 40; 13 updated 130; 20 updated 200; \
             10..11 fault action = {{ name = '{action}', nodes = ['n1'] }}; {answer}"
        );
        Run::of(script.split("; ")).reasons().iter().any(|reason| reason.contains("no client had asked for"))
    };
    assert!(!is_unrequested("compact", "25 compacted 110"));
    assert!(is_unrequested("compact", "5 compacted 40"));
    assert!(is_unrequested("compact", "25 compacted 200"));
    assert!(is_unrequested("restart", "25 compacted 110"));
}

/// 2% of the requests take so many seconds against a limit of 50 ms, all in the 18 s for which n3's clock is 10% slow.
fn verdict_on_latency_in_a_long_slew(latency: f64) -> verdict::Verdict {
    let shared = "plan store.objectives.latency = '50ms'; 0..30 load; 3 healed; 3 ready; \
                  1..3 fault clock-rate = { nodes = ['n3'], percent = 90 }, healed_at = '@3'";
    let starts = (0..30).map(|nth| 6.0 + 0.4 * f64::from(nth));
    let waits = Vec::from_iter(starts.map(|from| format!("{from:.3}..{:.3} wait", from + latency)));
    Run::of(shared.split("; ").chain(waits.iter().map(String::as_str))).result().run_verdict.verdict()
}

#[test]
fn the_load_goes_on_only_for_as_long_as_starvation_leaves_the_latency_undecided() {
    let owed = |events: &str| {
        let script =
            format!("plan store.objectives.latency = '50ms'; plan workload.duration = '30s'; {events}");
        verdict::load_owed_to_latency(&Run::of(script.split("; ")).facts).as_secs()
    };
    let starved = "4..10 starved 45; 5..9 wait";
    assert_eq!([30, 41, 43].map(|end| owed(&format!("0..{end} load; {starved}"))), [12, 1, 0]);
    assert_eq!(owed(&format!("0..30 load; {starved}; 20..21 wait")), 0, "the store is slow in calm time too");
    assert_eq!(owed("0..30 load; 0..30 starved 45"), 0, "the store is quick even so");
    assert_eq!(owed("0..30 load; 5..9 wait"), 0);
}

#[test]
fn a_slew_is_known_until_it_has_paid_back_its_lead() {
    let script = "0..30 load; 1..11 fault clock-rate = { nodes = ['n3'], percent = 30 }, healed_at = '@11'";
    let facts = Run::of(script.split("; ")).facts;
    let slew = |time| {
        let (percent, left) = verdict::slew_at(&facts, interval(time).unwrap().from);
        (percent, left.as_secs())
    };
    assert_eq!(["12", "20", "22"].map(slew), [(30, 9), (30, 1), (0, 0)]);
}

#[test]
fn a_gentle_slew_does_not_hide_requests_that_take_three_times_the_limit() {
    assert_eq!(verdict_on_latency_in_a_long_slew(0.15), verdict::Verdict::StoreFailure);
}

#[test]
fn a_request_that_is_in_time_by_a_slewing_clock_is_not_blamed() {
    assert_eq!(verdict_on_latency_in_a_long_slew(0.055), verdict::Verdict::Pass);
    assert_eq!(verdict_on_latency_in_a_long_slew(0.057), verdict::Verdict::StoreFailure);
}

fn check(name: &str) {
    let path = Path::new(FOLDER).join(name);
    let text = fs::read_to_string(&path).unwrap();
    let mut cases = text.split("\ncase ");
    let shared = cases.next().unwrap();
    let (mut rewritten, mut wrong) = (shared.to_owned(), Vec::new());
    for case in cases {
        let (title, body) = case.split_once('\n').unwrap();
        let (inputs, rest) = body.split_once("  =>").unwrap_or_else(|| panic!("{title}: no `=>`"));
        // A comment after the reasons belongs to the next case.
        let after = rest.split_inclusive('\n').skip(1).skip_while(|line| line.starts_with("  =>"));
        let reasons = Run::of(shared.lines().chain(inputs.lines())).reasons();
        let reasons: String = reasons.iter().map(|reason| format!("  => {reason}\n")).collect();
        let actual = format!("{title}\n{inputs}{reasons}{}", after.collect::<String>());
        if actual.trim_end() != case.trim_end() {
            wrong.push(format!("case {case}but it gave\n{reasons}"));
        }
        rewritten += &format!("\ncase {actual}");
    }
    assert_ne!(rewritten, shared, "{name} has no case");
    match std::env::var_os("UPDATE_GOLDEN") {
        Some(_) => fs::write(path, rewritten).unwrap(),
        None => assert!(wrong.is_empty(), "{name}\n\n{}", wrong.join("\n")),
    }
}

/// `3` or `3..4.5`, in seconds.
fn interval(word: &str) -> Option<Interval> {
    let time = |seconds: &str| Some(Time((seconds.parse::<f64>().ok()? * 1e9).round() as i64));
    let (from, until) = word.split_once("..").unwrap_or((word, word));
    Some(Interval { from: time(from)?, until: time(until)? })
}

/// The fields of an inline TOML table, in which `"n2"` stands for that node and `"@3"` or `"@3..4"` for that time.
fn fields(text: &str) -> Json {
    fn convert(value: &mut Json) {
        match value {
            Json::String(text) => match (NodeId::named(text), text.strip_prefix('@').and_then(interval)) {
                (Some(node), _) => *value = serde_json::json!(node),
                (_, Some(during)) if text.contains("..") => *value = serde_json::json!(during),
                (_, Some(during)) => *value = serde_json::json!(during.from),
                _ => {}
            },
            Json::Array(items) => items.iter_mut().for_each(convert),
            Json::Object(fields) => fields.values_mut().for_each(convert),
            _ => {}
        }
    }
    let mut all: Json =
        toml::from_str(&format!("it = {{ {text} }}")).unwrap_or_else(|error| panic!("{error}"));
    convert(&mut all);
    all["it"].take()
}

/// Sets each field of `new` in `old`, and keeps the others.
fn overlay(old: &mut Json, new: Json) {
    match (old, new) {
        (Json::Object(old), Json::Object(new)) => {
            new.into_iter().for_each(|(name, value)| overlay(old.entry(name).or_insert(Json::Null), value))
        }
        (old, new) => *old = new,
    }
}
