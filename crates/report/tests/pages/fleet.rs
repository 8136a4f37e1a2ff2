//! The page of a fleet's nights.

use std::fs;

use plan::{Engine, FaultKind};
use report::html::write_nights;
use report::nights::*;
use serde_json::json;
use verdict::Verdict;

use crate::browser::Browser;

const MARKUP: &str = "</title><script>document.title='owned'</script><img src=x>\"'&amp;";
const VIOLATION: Outcome = Outcome::Verdict(Verdict::Violation);

fn date(ago: usize) -> String {
    format!("2026-03-{:02}", 20 - ago)
}

/// Every text of it is `text`. `outcomes` are the latest first.
fn series(text: &str, outcomes: &[Outcome]) -> Series {
    let run = |outcome| Run {
        id: text.into(),
        began: "2026-03-20T23:00:00+00:00".into(),
        build: Some(text.into()),
        outcome,
        why: Some(text.into()),
        failures: vec![text.into()],
        episodes: Some(100),
        machines: Some(20),
        machine_hours: Some(120.0),
    };
    let night = |(ago, &outcome)| Night {
        date: date(ago),
        outcome: Some(outcome),
        runs: Vec::from_iter((outcome != Outcome::Missing).then(|| run(outcome))),
    };
    let seen = Sighting { night: date(0), run: text.into(), build: Some(text.into()) };
    let failure = FailureHistory {
        signature: text.into(),
        engine: Engine::Real,
        status: if outcomes[0] == VIOLATION { Status::New } else { Status::Known },
        why: text.into(),
        example: text.into(),
        runs: 1,
        first: seen.clone(),
        last: seen,
        confidence: 0.0,
    };
    let tested = Tested {
        kinds_not_tested: [(FaultKind::Kill, Some(text.into()))].into(),
        crash_points_not_tried: vec![text.into()],
        machines: [text.into()].into(),
        ..Tested::default()
    };
    Series {
        plan: Some(text.into()),
        kind: Kind::Run,
        engine: Engine::Real,
        latest: Some(outcomes[0]),
        nights: outcomes.iter().enumerate().map(night).collect(),
        failures: vec![failure],
        tested: Some(tested),
    }
}

fn nights(teams: Vec<(&str, Series)>) -> Nights {
    Nights {
        time_zone: "UTC".into(),
        made_at: "2026-03-21T09:00:00+00:00".into(),
        last_night: date(0),
        nights: teams[0].1.nights.iter().map(|night| night.date.clone()).collect(),
        teams: (teams.into_iter())
            .map(|(name, series)| Team { name: name.into(), problem: None, plans: vec![series] })
            .collect(),
    }
}

#[test]
fn the_worst_team_comes_first_and_a_night_leads_to_its_runs_and_users_text_stays_text() {
    let folder = tempfile::tempdir().unwrap();
    let all = nights(vec![
        ("blue", series("nightly", &[Outcome::PASS, Outcome::Missing, Outcome::PASS])),
        ("red", series(MARKUP, &[VIOLATION, Outcome::PASS, Outcome::Lost])),
    ]);
    let browser = Browser::start();
    browser.open(&write_nights(&all, folder.path()).unwrap());
    assert_eq!(browser.text("h1"), "1 of 2 plans passed");
    assert!(browser.text(".banner").contains("Failures: 1 new, 1 known. Machine-hours: 240."));
    assert_eq!([browser.text(".team th"), browser.text(".nights th a")], ["red", MARKUP]);

    let night = "[id='red.1.2026-03-18']";
    assert!(!browser.is_in_view(night));
    browser.click("a[title='2026-03-18: lost']");
    assert_eq!(browser.eval(&format!("document.querySelector({night:?}).checkVisibility()")), true);
    assert!(browser.text(night).contains(MARKUP), "{}", browser.text(night));
    assert_eq!(browser.eval("[document.images.length, document.scripts.length]"), json!([0, 1]));
    assert_eq!(browser.complaints(), [""; 0]);
}

#[test]
fn only_a_pass_is_green_in_light_or_dark() {
    use Verdict::*;
    let verdicts = [Incomplete, Violation, StoreFailure, Invalid, Unknown].map(Outcome::Verdict);
    let others = [Outcome::Lost, Outcome::Unreadable, Outcome::Missing, Outcome::Waiting, Outcome::Running];
    let (folder, browser) = (tempfile::tempdir().unwrap(), Browser::start());
    let is_green = "(() => {
        const probe = document.body.appendChild(document.createElement('p'));
        probe.style.color = 'var(--pass)';
        const green = getComputedStyle(probe).color;
        const styles = [...document.querySelectorAll('main *')].map(it => getComputedStyle(it));
        return styles.some(it => [it.color, it.fill, it.borderTopColor, it.backgroundColor].includes(green));
    })()";
    for outcome in verdicts.into_iter().chain(others).chain([Outcome::PASS]) {
        let page = write_nights(
            &nights(vec![("red", series("nightly", &[outcome]))]),
            &folder.path().join(outcome.to_string()),
        );
        browser.open(&page.unwrap());
        assert_eq!(browser.text(".latest").split_whitespace().next(), Some(&*outcome.to_string()));
        assert!(browser.is_in_view(&format!(".nights td a .{outcome}")));
        for scheme in ["light", "dark"] {
            browser.prefer(scheme);
            assert_eq!(browser.eval(is_green), outcome == Outcome::PASS, "{outcome} in {scheme}");
        }
    }
}

#[test]
fn a_crowded_night_lists_its_failure_and_the_page_replaces_only_its_own() {
    let mut crowded = series("passed", &[Outcome::PASS]);
    let passed = crowded.nights[0].runs[0].clone();
    crowded.nights[0].runs = vec![passed.clone(); 500];
    crowded.nights[0].runs.push(Run { id: "the-failed-run".into(), outcome: VIOLATION, ..passed });
    let (all, folder) = (nights(vec![("red", crowded)]), tempfile::tempdir().unwrap());
    let page = write_nights(&all, folder.path()).and_then(|_| write_nights(&all, folder.path())).unwrap();
    let html = fs::read_to_string(&page).unwrap();
    assert!(html.contains("the-failed-run") && html.contains("And 481 more"));

    fs::write(&page, "mine").unwrap();
    assert!(write_nights(&all, folder.path()).is_err());
    assert_eq!(fs::read_to_string(page).unwrap(), "mine");
}
