//! Made-up nights, and the table that they give.

use std::time::SystemTime;

use coordination::RunId;
use hunt::{Build, Coverage, Sightings};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use plan::{Engine, FaultKind};
use report::nights::{Kind, Nights, Outcome, Series, Status};
use verdict::{Failure, Verdict};

use super::catalog::{Item, TeamsItems, is_orphan};
use super::{Calendar, Digest, PlaceInBatch, table};

const STALE: &str = "register/stale-read";
const EPISODES: u64 = 100;

fn time(text: &str) -> SystemTime {
    text.parse::<Timestamp>().unwrap().into()
}

/// A pass at 23:00 on this day of March, with a build of its own. Last night is the 20th.
fn pass(day: u32) -> Item {
    let coverage =
        Coverage { episodes: EPISODES, faults: [(FaultKind::Kill, 9)].into(), ..Coverage::default() };
    let digest = Digest {
        plan: Some("night".into()),
        build: Some(format!("v{day}")),
        verdict: Some(Verdict::Pass),
        has_looked: true,
        figures: Build { runs: 1, episodes: EPISODES, ..Build::default() },
        coverage,
        machines: 20,
        seconds: 5400.0,
        ..Digest::blank(Kind::Run, time(&format!("2026-03-{day:02}T23:00Z")))
    };
    Item {
        id: RunId::random(),
        state: "archived",
        detail: "".into(),
        cannot_pass: None,
        outcome: Outcome::PASS,
        digest,
    }
}

fn ending(day: u32, outcome: Outcome) -> Item {
    let verdict = if let Outcome::Verdict(verdict) = outcome { Some(verdict) } else { None };
    Item {
        outcome,
        ..with(pass(day), |it| (it.verdict, it.has_looked) = (verdict, outcome == Outcome::PASS))
    }
}

/// A run that first showed the `signature` in this `episode`.
fn failing(day: u32, signature: &str, episode: u64) -> Item {
    let verdict = Verdict::Violation;
    with(ending(day, Outcome::Verdict(verdict)), |it| {
        let sightings = Sightings { later_episodes: EPISODES - episode, ..Sightings::default() };
        it.failures.push(Failure {
            signature: signature.into(),
            verdict,
            count: 1,
            example: "".into(),
            known: None,
        });
        it.figures.failures.insert(signature.into(), 1);
        it.figures.sightings.insert(signature.into(), sightings);
    })
}

fn with(mut item: Item, change: impl FnOnce(&mut Digest)) -> Item {
    change(&mut item.digest);
    item
}

fn sized(item: Item, size: u32) -> Item {
    with(item, |it| drop(it.setup.vars.insert("size".into(), size.to_string())))
}

fn nights_at(now: &str, teams: Vec<anyhow::Result<Vec<Item>>>) -> Nights {
    let team = |(number, items)| TeamsItems { team: format!("team-{number}").parse().unwrap(), items };
    let teams = Vec::from_iter((0..).zip(teams).map(team));
    table(&teams, &Calendar { zone: TimeZone::UTC, now: time(now) }, 5)
}

fn nights(items: impl Into<Vec<Item>>) -> Nights {
    nights_at("2026-03-21T09:00Z", vec![Ok(items.into())])
}

fn series(items: impl Into<Vec<Item>>) -> Series {
    nights(items).teams.remove(0).plans.remove(0)
}

fn row(series: &Series) -> Vec<String> {
    series.nights.iter().map(|night| night.outcome.map(|it| it.to_string()).unwrap_or_default()).collect()
}

#[track_caller]
fn assert_status(items: impl Into<Vec<Item>>, status: Status, why: &str) {
    let failures = series(items).failures;
    let failure = failures.iter().find(|it| it.signature == STALE).unwrap();
    assert!(failure.status == status && failure.why.contains(why), "{failure:?}");
}

#[test]
fn a_night_lasts_from_noon_to_noon_on_the_local_clock_across_a_change_to_summer_time() {
    let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    let at = |now| Calendar { zone: zone.clone(), now: time(now) };
    let night = |when| at("2026-04-01T00:00Z").night_of(time(when)).to_string();
    let moments = ["2026-03-28T10:59Z", "2026-03-28T11:00Z", "2026-03-29T09:59Z", "2026-03-29T10:00Z"];
    assert_eq!(moments.map(night), ["2026-03-27", "2026-03-28", "2026-03-28", "2026-03-29"]);
    let last_night = |now| at(now).last_night().to_string();
    let moments = ["2026-03-29T03:59Z", "2026-03-29T04:00Z", "2026-03-29T21:00Z"];
    assert_eq!(moments.map(last_night), ["2026-03-27", "2026-03-28", "2026-03-28"]);
}

#[test]
fn a_night_is_missing_from_the_plans_first_run_on_and_the_next_is_not_yet() {
    assert_eq!(row(&series([pass(17), pass(19)])), ["missing", "pass", "missing", "pass", ""]);
    assert_eq!(row(&series([pass(2), pass(20)])), ["pass", "missing", "missing", "missing", "missing"]);
    assert_eq!(nights([pass(19)]).outcome(), Outcome::Missing);

    let other = with(pass(21), |it| it.plan = Some("other".into()));
    let evening = nights_at("2026-03-21T23:30Z", vec![Ok(vec![pass(20), other])]);
    assert_eq!((&*evening.nights[0], &*evening.last_night), ("2026-03-21", "2026-03-20"));
    let rows = Vec::from_iter(evening.series().map(|series| row(series)[..2].join(",")));
    assert_eq!((rows, evening.outcome()), (vec![",pass".into(), "pass,".into()], Outcome::PASS));
}

#[test]
fn a_run_from_a_clock_that_is_ahead_is_shown() {
    assert_eq!(row(&series([pass(20), failing(30, STALE, 1)]))[0], "violation");
}

#[test]
fn nothing_but_a_pass_leaves_a_night_green_whatever_passed_before_or_after_it() {
    use Verdict::*;
    let verdicts = [Incomplete, Violation, StoreFailure, Invalid, Unknown].map(Outcome::Verdict);
    let others = [Outcome::Lost, Outcome::Unreadable, Outcome::Waiting, Outcome::Running];
    for outcome in verdicts.into_iter().chain(others) {
        let nights = nights([pass(20), ending(20, outcome), pass(20)]);
        assert_eq!((nights.outcome(), &*nights.headline()), (outcome, "0 of 1 plan passed"));
        assert_eq!(nights.teams[0].plans[0].nights[0].outcome, Some(outcome));
    }
}

#[test]
fn a_run_of_an_unknown_plan_spoils_its_own_night_alone() {
    let unknown = |day| with(ending(day, Outcome::Unreadable), |it| it.plan = None);
    assert_eq!(nights([pass(20), unknown(20)]).outcome(), Outcome::Unreadable);
    assert_eq!(nights([pass(20), unknown(19)]).outcome(), Outcome::PASS);
}

#[test]
fn a_team_with_no_real_run_or_no_list_is_no_pass() {
    let simulated = with(pass(20), |it| (it.kind, it.engine) = (Kind::Hunt, Engine::Simulated));
    let confirmation = with(pass(20), |it| it.confirms_a_fix = true);
    for (items, outcome) in [
        (Ok(vec![simulated.clone()]), Outcome::Missing),
        (Ok(vec![confirmation]), Outcome::Missing),
        (Ok(vec![pass(1)]), Outcome::Missing),
        (Err(anyhow::anyhow!("malformed")), Outcome::Unreadable),
    ] {
        let nights = nights_at("2026-03-21T09:00Z", vec![Ok(vec![pass(20)]), items]);
        assert_eq!(nights.outcome(), outcome);
        assert!(nights.headline().ends_with("no real result from 1 team"), "{}", nights.headline());
    }
    assert_eq!(nights([pass(19), simulated]).headline(), "0 of 1 plan passed; in simulation, 1 of 1");
}

#[test]
fn a_failure_is_new_on_its_first_night_and_known_on_the_next() {
    assert_status([pass(19), failing(20, STALE, 3)], Status::New, "no earlier night");
    assert_status([failing(20, STALE, 3), failing(20, STALE, 3)], Status::New, "no earlier night");
    let after_clean_nights = (1..=18).map(pass).chain([failing(19, STALE, 1), failing(20, STALE, 1)]);
    assert_status(Vec::from_iter(after_clean_nights), Status::Known, "earlier night");
    let listed = with(failing(20, STALE, 3), |it| it.failures[0].known = Some("KV-7".into()));
    assert_status([listed], Status::Known, "KV-7");
}

#[test]
fn a_known_signature_is_new_if_the_gate_would_say_so_or_if_it_had_gone() {
    let fatal = |day, line: &str| {
        with(failing(day, STALE, 3), |it| {
            it.figures.sightings.get_mut(STALE).unwrap().fatal_lines = [line.into()].into()
        })
    };
    assert_status([fatal(19, "bad checksum"), fatal(20, "log hole")], Status::New, "log hole");
    let changed =
        with(failing(20, STALE, 3), |it| it.changed = [(STALE.into(), "it is faster".into())].into());
    assert_status([failing(19, STALE, 3), changed], Status::New, "it is faster");
    assert_status([failing(18, STALE, 3), pass(19), failing(20, STALE, 3)], Status::New, "had been gone");
    assert_status([failing(18, STALE, 60), pass(19), failing(20, STALE, 60)], Status::Known, "earlier night");
    let unread = "crash/sigabrt/unread";
    assert_eq!(series([failing(19, unread, 3), failing(20, unread, 3)]).failures[0].status, Status::New);
}

#[test]
fn a_failure_is_gone_once_later_passes_rule_out_chance() {
    assert_status([failing(19, STALE, 3), pass(20)], Status::Gone, "97.08% confidence");
    assert_status([failing(19, STALE, 50), pass(20)], Status::Known, "only 66.66% confidence");
    let slowly =
        |passes: u32| Vec::from_iter([failing(9, STALE, 50)].into_iter().chain((21 - passes..=20).map(pass)));
    assert_status(slowly(9), Status::Known, "9 later runs");
    assert_status(slowly(10), Status::Gone, "10 later runs");
}

#[test]
fn a_failure_that_has_come_back_is_not_gone_again_after_as_few_nights() {
    let on_two_nights =
        (10..=20).map(|day| if [10, 18].contains(&day) { failing(day, STALE, 1) } else { pass(day) });
    assert_status(Vec::from_iter(on_two_nights), Status::Known, "2 later runs, which gives only");
}

#[test]
fn a_failure_stays_listed_until_it_was_gone_before_the_first_night_shown() {
    assert!(series([failing(1, STALE, 3), pass(2), pass(20)]).failures.is_empty());
    assert_status([failing(1, STALE, 3), ending(20, Outcome::Lost)], Status::Known, "did not pass");
}

#[test]
fn a_later_run_that_could_not_have_shown_a_failure_does_not_make_it_gone() {
    for (later, why) in [
        (ending(20, Outcome::Verdict(Verdict::Invalid)), "did not pass"),
        (ending(20, Outcome::Running), "did not pass"),
        (failing(20, "no-recovery", 1), "did not pass"),
        (with(pass(20), |it| it.build = Some("v19".into())), "same build"),
        (with(pass(20), |it| it.setup.model = "append".into()), "other variables or settings"),
        (with(pass(20), |it| it.setup.nodes = 1), "other variables or settings"),
        (with(sized(pass(20), 3), |it| it.build = None), "other variables"),
        (with(pass(20), |it| it.coverage.faults = [(FaultKind::Pause, 9)].into()), "lacked a kind"),
        (with(pass(20), |it| it.figures.episodes = 5), "only"),
        (with(pass(20), |it| it.engine = Engine::Simulated), "earlier night"),
        (with(pass(20), |it| it.plan = Some("other".into())), "earlier night"),
    ] {
        assert_status([failing(19, STALE, 1), later], Status::Known, why);
    }
}

#[test]
fn a_variable_may_choose_the_build_but_one_variant_does_not_clear_another() {
    let (failed, passed) = (|size| sized(failing(19, STALE, 1), size), |day, size| sized(pass(day), size));
    assert_status([failed(5), passed(20, 3)], Status::Gone, "confidence");
    assert_status([failed(5), passed(19, 3), passed(20, 3)], Status::Known, "other variables");
    assert_status([failed(3), failed(5), passed(20, 5)], Status::Known, "other variables");
    assert_status([failed(3), failed(5), passed(20, 5), passed(20, 3)], Status::Gone, "confidence");
}

#[test]
fn a_lost_write_that_now_shows_as_a_known_stale_read_has_not_gone() {
    let in_another_form = with(failing(20, STALE, 1), |it| it.has_looked = true);
    let failures = series([failing(19, "register/lost-write", 1), in_another_form]).failures;
    assert!(failures.iter().all(|failure| failure.status != Status::Gone), "{failures:?}");
}

#[test]
fn each_engine_of_a_hunt_clears_only_its_own_failures() {
    let hunt = |own: Item, extra: Option<Item>| {
        let extra = extra.map(|it| Box::new(it.digest.figures));
        with(own, |it| (it.kind, it.figures.extra) = (Kind::Hunt, extra))
    };
    let statuses = |items| Vec::from_iter(series(items).failures.iter().map(|it| (it.engine, it.status)));
    let failed = hunt(failing(19, STALE, 1), Some(failing(19, STALE, 1)));
    assert_eq!(
        statuses([failed.clone(), hunt(pass(20), None)]),
        [(Engine::Simulated, Status::Known), (Engine::Real, Status::Gone)]
    );
    assert_eq!(
        statuses([failed, hunt(with(pass(20), |it| it.figures.episodes = 2), Some(pass(20)))]),
        [(Engine::Real, Status::Known), (Engine::Simulated, Status::Gone)]
    );
}

#[test]
fn what_was_tested_is_that_of_the_latest_runs_with_a_verdict() {
    let paused = |day| with(pass(day), |it| it.coverage.faults = [(FaultKind::Pause, 1)].into());
    let lacking = with(pass(20), |it| it.kinds_left_out = [(FaultKind::PowerLoss, "no FUSE".into())].into());
    let series = series([paused(19), pass(20), lacking, ending(20, Outcome::Lost)]);
    assert_eq!(
        Vec::from_iter(series.runs().map(|run| run.machine_hours)),
        [None, Some(30.0), Some(30.0), Some(30.0)]
    );
    let tested = series.tested.unwrap();
    assert_eq!((tested.episodes, tested.faults), (2 * EPISODES, [(FaultKind::Kill, 18)].into()));
    let why = [FaultKind::Pause, FaultKind::PowerLoss].map(|kind| tested.kinds_not_tested[&kind].as_deref());
    assert_eq!(why, [None, Some("no FUSE")]);
}

#[test]
fn a_later_digest_keeps_the_time_of_submission_and_undoes_no_failure() {
    let (submitted, failed) = (ending(19, Outcome::Running).digest, failing(20, STALE, 1).digest);
    assert_eq!(failed.clone().after(Some(submitted.clone())).submitted, submitted.submitted);
    assert_eq!(pass(20).digest.after(Some(failed)).verdict, Some(Verdict::Violation));
}

#[test]
fn a_batch_that_stopped_early_is_no_pass() {
    let id = RunId::random();
    let member = |item, runs_to_follow| {
        with(item, |it| it.batch = Some(PlaceInBatch { id: id.clone(), runs_to_follow }))
    };
    for (second, runs_to_follow, outcome) in [
        (pass(20), 0, Outcome::PASS),
        (pass(20), 1, Outcome::Missing),
        (ending(20, Outcome::Running), 1, Outcome::Running),
    ] {
        assert_eq!(nights([member(second, runs_to_follow), member(pass(20), 2)]).outcome(), outcome);
    }
}

#[test]
fn a_kept_run_is_an_orphan_unless_its_hunt_is_listed_or_older_than_a_full_list() {
    let hunt = || Item { id: format!("hunt-{}", RunId::random()).parse().unwrap(), ..pass(19) };
    let (own, others) = (hunt(), Vec::from_iter((0..crate::hunt::fleet::HUNTS_KEPT).map(|_| hunt())));
    let run = agent::hunting::id_of_run(&own.id, 1).unwrap();
    let (before, after) = (time("2026-03-18T23:00Z"), time("2026-03-20T23:00Z"));
    assert!(!is_orphan(&run, after, &[own]) && !is_orphan(&run, before, &others));
    assert!(is_orphan(&run, before, &others[..1]) && is_orphan(&run, after, &others));
}

#[test]
fn a_night_with_a_lost_hunt_has_its_failure_and_never_a_pass() {
    let beside_a_pass = |mut orphan: Item| {
        orphan.stand_for_lost_hunt();
        nights([pass(20), orphan]).outcome()
    };
    assert_eq!(beside_a_pass(failing(20, STALE, 1)), Outcome::Verdict(Verdict::Violation));
    assert_eq!(beside_a_pass(pass(20)), Outcome::Lost);
    assert_eq!(beside_a_pass(failing(19, STALE, 1)), Outcome::PASS);
}
