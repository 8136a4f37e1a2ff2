//! The section on what mattered.

use std::fs;

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::night::{Night, nanos};

const MARKUP: &str = "</text><script>document.title = 'taken'</script>";

/// A kill and a pause, of which the kill mattered, and a race at 1.5 s.
fn experiments() -> Value {
    let rate = |failed: u64, tries: u64| json!({"failed": failed, "tries": tries});
    let chance = |at, failed, tries| json!({"at": nanos(at), "rate": rate(failed, tries)});
    let fault = |fault: &str, at: f64, without| {
        json!({"fault": fault, "begun": nanos(at), "until": nanos(at + 0.5), "failed_with_the_same_seed": false,
               "with": rate(12, 12), "without": rate(without, 12)})
    };
    let entries = json!([
        {"at": nanos(1.499), "host": "c1", "kind": "message", "to": "n1", "bytes": 3, "start": b"<b>", "arrived": nanos(1.501)},
        {"at": nanos(1.5005), "host": "n1", "kind": "sync", "thread": 7, "path": "/data/log", "ended": null, "has_failed": false},
        {"at": nanos(1.503), "host": "n2", "kind": "log", "line": MARKUP},
    ]);
    json!({
        "trace": "abc", "signatures": ["register/lost-write"], "shown": nanos(4.0), "untested_faults": 0, "runs": 66,
        "chances": [chance(0.0, 1, 6), chance(1.5, 2, 6), chance(1.502, 12, 12)],
        "faults": [fault("kill of n2", 2.0, 0), fault(MARKUP, 3.0, 11)],
        "windows": [{"change": "certainty", "during": {"from": nanos(1.5), "until": nanos(1.502)}, "entries": entries}],
    })
}

fn night_with(experiments: &Value) -> Night {
    let mut night = Night::lasting(60.0, "violation");
    night.result["trace"] = json!("abc");
    night.lost_write("k", 1.0, 4.0);
    fs::write(night.folder().join("experiments.json"), experiments.to_string()).unwrap();
    night
}

#[test]
fn the_page_names_the_fault_that_mattered_and_draws_the_moment_with_the_stores_text_as_text() {
    let (night, browser) = (night_with(&experiments()), Browser::start());
    browser.open(&night.page());
    browser.click("nav a[href='#experiments']");
    assert!(browser.is_in_view(".chance"));
    let conclusions = browser.text(".conclusions");
    assert!(
        conclusions.contains("rarer without the kill of n2 at 0:02.000.") && !conclusions.contains("script")
    );
    assert!(conclusions.contains("certain between 0:01.500 and 0:01.502"), "{conclusions}");

    let all = |selector: &str| {
        browser.eval(&format!("[...document.querySelectorAll('{selector}')].map(it => it.textContent)"))
    };
    assert_eq!(all(".sequence .host"), json!(["clients", "n1", "n2"]));
    assert_eq!(all(".sequence .said"), json!(["3 B: <b>", "thread 7 syncs /data/log", MARKUP]));
    let middle = |selector: &str| {
        let script = format!(
            "(box => box.x + box.width / 2)([...document.querySelectorAll('{selector}')].at(-1).getBBox())"
        );
        browser.eval(&script).as_f64().unwrap().round()
    };
    assert_eq!(middle(".chance .certain path"), middle(".chance circle"));
    assert_ne!(browser.eval("document.title"), "taken");
    assert_eq!(browser.complaints(), [""; 0]);
}

#[test]
fn experiments_of_another_run_or_with_impossible_counts_name_no_cause() {
    for (pointer, value) in [
        ("/trace", json!("other")),
        ("/faults/0/with/tries", json!(u64::MAX)),
        ("/chances/0/rate/failed", json!(7)),
    ] {
        let mut experiments = experiments();
        *experiments.pointer_mut(pointer).unwrap() = value;
        let html = night_with(&experiments).html();
        assert!(html.contains("names no cause") && !html.contains("What mattered"), "{pointer}");
    }
}
