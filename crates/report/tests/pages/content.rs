//! What a page says.

use std::fs;

use results::Payloads;
use serde_json::json;

use crate::night::{Night, nanos, op, worst};

#[test]
fn the_worst_night_fits_in_five_megabytes_and_keeps_what_matters() {
    // Each of these characters takes five bytes once it is escaped.
    let night = worst(&"<\"&".repeat(100));
    let html = night.html();
    println!("{} bytes", html.len());
    assert!(html.len() < 5_000_000, "{} bytes", html.len());
    assert!(html.contains("the one that missed"));
    assert!(html.contains("more, in <code>result.json</code>"));

    let case = "Key <b>k9998</b>";
    assert!(!html.contains(case) && html.contains("<li>k9998 "));
    let featuring = report::html::write_featuring(night.folder(), &["k9998".into()]).unwrap();
    assert!(fs::read_to_string(featuring).unwrap().contains(case));
}

#[test]
fn without_an_experiment_no_kind_of_fault_is_blamed() {
    let mut night = Night::lasting(60.0, "violation");
    for (kind, at) in [("pause", 10.0), ("power-loss", 20.0), ("kill", 30.0), ("pause", 40.0)] {
        night.fault(kind, at, true, "");
    }
    for (written, missed) in [(9.0, 22.0), (19.0, 22.0), (19.0, 35.0), (19.0, 45.0), (1.0, 2.0), (50.0, 51.0)]
    {
        night.lost_write("k", written, missed);
    }
    // The fault lies before its last two operations.
    let witness = [op(1, "write", 1, 19.0), op(2, "write", 2, 39.0), op(3, "read", 0, 45.0)];
    night.violation("k", "lost-write", "", &witness);
    let html = night.html();
    let groups = html.split("<h3>").skip(1).map(|rest| rest.split_once("</span>").unwrap().0);
    assert_eq!(
        groups
            .map(|title| title.replace(r#"lost an acknowledged write <span class="aside">"#, ""))
            .collect::<Vec<_>>(),
        ["1 key before any fault", "5 keys with faults in force", "1 key with no fault in force"]
    );
    assert!(html.contains("names no cause") && !html.contains(r#"id="experiments""#));
}

#[test]
fn a_store_that_was_harmed_off_the_list_of_faults_is_not_called_unprovoked() {
    let page = |harm: fn(&mut Night)| {
        let mut night = Night::lasting(60.0, "violation");
        night.push("/reasons", json!({"verdict": "violation", "why": "1 key lost an acknowledged write"}));
        night.lost_write("k", 9.0, 12.0);
        harm(&mut night);
        night.html()
    };
    assert!(page(|night| night.fault("kill", 20.0, true, "")).contains("unprovoked"));

    let crashed = page(|night| {
        night.facts["journal"]["incidents"] = json!([{"at": nanos(10.0), "nodes": ["n1"], "what": "exited"}]);
    });
    let spoiled = page(|night| {
        night.fault("kill", 10.0, true, "");
        night.facts["journal"]["episodes"][0]["ending"] = json!({"Spoiled": nanos(15.0)});
    });
    for html in [crashed, spoiled] {
        assert!(!html.contains("unprovoked") && html.contains("was unplanned or does not count"));
    }

    let still_injecting = page(|night| {
        night.fault("power-loss", 13.0, true, "");
        night.facts["journal"]["episodes"][0]["faults"][0]["begun"] = json!(nanos(11.0));
    });
    assert!(!still_injecting.contains("unprovoked"));
}

#[test]
fn a_case_quotes_what_was_logged_around_it_and_nothing_else() {
    let mut night = Night::lasting(60.0, "violation");
    night.log(|second| format!("\x1b[31msaid in second {second}.\x1b[0m\n"));
    night.lost_write("k", 20.5, 22.5);
    let html = night.html();
    let quoted = |second: &u32| {
        let (time, text) =
            (format!("<time>0:{:02}.000<", second + 1), format!("</b> said in second {second}.<"));
        html.split("<li").any(|row| row.contains(&time) && row.contains(&text))
    };
    assert_eq!((0..60).filter(quoted).collect::<Vec<_>>(), [19, 20, 21, 22]);
}

#[test]
fn a_rare_line_stands_out_from_thousands_and_lies_between_the_fault_and_the_read() {
    let mut night = Night::lasting(60.0, "violation");
    let routine =
        |second| (0..500).map(|index| format!("sent heartbeat {second}.{index}\n")).collect::<String>();
    let rare = |second| if second == 21 { "discarding 7 entries\n" } else { "" };
    night.log(|second| routine(second) + rare(second) + &routine(second));
    night.fault("kill", 20.6, true, "");
    night.lost_write("k", 20.5, 22.5);
    let html = night.html();
    let (rarest, chronology) = html.split_once("What happened, in order").unwrap();
    assert!(rarest.contains("discarding 7 entries <i>1 line like it") && !rarest.contains("heartbeat"));
    assert_eq!(chronology.matches("heartbeat").count(), 2);
    let places =
        [">1</span>", "kill of n2", "discarding 7", ">2</span>"].map(|text| chronology.find(text).unwrap());
    assert!(places.is_sorted(), "{places:?}");
}

#[test]
fn the_index_says_when_each_failure_was_first_and_last_seen() {
    let root = tempfile::tempdir().unwrap();
    for (day, known) in [(1, None), (2, Some(json!(null))), (3, Some(json!("<KV-7>"))), (4, None)] {
        let mut night = Night::lasting(60.0, if known.is_some() { "violation" } else { "pass" });
        night.result["run"]["began"] = json!(format!("2026-01-0{day}T01:00:00Z"));
        let failure = |known| json!({"signature": "s", "verdict": "violation", "count": 1, "example": "", "known": known});
        night.result["failures"] = known.into_iter().map(failure).collect();
        night.save(&root.path().join(day.to_string()));
    }
    let html = fs::read_to_string(report::html::write_index(root.path()).unwrap()).unwrap();
    let row = html.split("<tr>").find(|row| row.contains("<code>s</code>")).unwrap();
    let cells: Vec<&str> = row.split('<').filter_map(|tag| Some(tag.split_once('>')?.1.trim())).collect();
    let cells: Vec<&str> = cells.into_iter().filter(|text| !text.is_empty()).collect();
    assert_eq!(cells[..6], ["s", "known: &#60;KV-7&#62;", "2", "2026-01-02 01:00", "2026-01-03 01:00", "1"]);
}

#[test]
fn a_corrupt_value_is_shown_beside_what_was_written() {
    let mut bytes = Vec::new();
    Payloads::of_size(32).write(5 << 32 | 9, &mut bytes);
    bytes[20] = 0xfe;
    bytes.truncate(30);
    let mut night = Night::lasting(60.0, "violation");
    night.violation("k", "corrupt-value", "", &[op(1, "read", bytes.escape_ascii().to_string(), 1.0)]);
    let html = night.html();
    assert!(html.contains("what worker 5 #9 wrote, with 1 byte changed and 2 bytes missing from its end"));
    assert!(html.contains(r#"class="differs">·<small>fe<"#));
    assert_eq!(html.matches(r#"class="differs""#).count(), 2 * 3);
}

#[test]
fn a_promise_that_was_not_met_says_so() {
    let unmet = |spoil: fn(&mut Night)| {
        let mut night = Night::lasting(60.0, "invalid");
        night.result["operations"] = json!(1);
        night.result["keys"] = json!({"total": 2, "passed": 2, "violated": 0, "unknown": 0});
        spoil(&mut night);
        let html = night.html();
        let title = |rest: &str| {
            let cell = rest.split_once("<td>").unwrap().0.replace("</a>", "");
            cell.rsplit_once('>').unwrap().1.trim().to_owned()
        };
        html.split("✕ No").skip(1).map(title).collect::<Vec<_>>()
    };
    assert_eq!(unmet(|_| ()), [""; 0]);
    assert_eq!(unmet(|it| it.push("/record/gaps", json!({"what": ""}))), ["Every operation is on record"]);
    assert_eq!(
        unmet(|it| it.result["clock"]["max_skew_ns"] = json!(u64::MAX)),
        ["Order allows for clock skew"]
    );
    assert_eq!(unmet(|it| it.result["keys"]["unknown"] = json!(1)), ["Every key is fully checked"]);
    // Every key has passed, but on less than the whole record.
    assert_eq!(
        unmet(|it| it.push("/reasons", json!({"verdict": "unknown", "why": ""}))),
        ["Every key is fully checked"]
    );
    assert_eq!(
        unmet(|it| it.push("/reasons", json!({"verdict": "incomplete", "why": ""}))),
        ["Every key is fully checked"]
    );
    assert_eq!(unmet(|it| it.fault("kill", 1.0, false, "")), ["Every fault took effect"]);
}

#[test]
fn a_fault_whose_time_never_came_is_not_shown_as_unconfirmed() {
    let mut night = Night::lasting(60.0, "violation");
    night.fault("kill", 10.0, true, "");
    let steps = night.facts["journal"]["episodes"][0]["faults"].as_array_mut().unwrap();
    steps.push(json!({"fault": {"kill": [2]}}));
    let journal: results::journal::Journal = serde_json::from_value(night.facts["journal"].clone()).unwrap();
    night.result["faults"] = json!(journal.faults());
    let html = night.html();
    assert!(html.contains("1 of 1 confirmed") && html.contains("before the time came for 1 more"));
    for alarm in ["card unconfirmed", "could not be confirmed", "1 of 2"] {
        assert!(!html.contains(alarm), "{alarm}");
    }
}

#[test]
fn a_witness_at_the_ends_of_time_is_still_drawn() {
    let (mut first, mut last) = (op(1, "write", 1, 0.0), op(2, "read", 2, 0.0));
    (first["start"], first["skew_ns"], last["end"]) = (json!(i64::MIN), json!(i64::MAX), json!(i64::MAX));
    let mut night = Night::lasting(60.0, "violation");
    night.violation("k", "stale-read", "", &[first, last]);
    night.violation("unreadable", "stale-read", "", &[json!(7)]);
    assert_eq!(night.html().matches("bar outcome-ok").count(), 2);
}

#[test]
fn a_pass_claims_only_what_its_level_promises() {
    let claims_fresh_reads = |model| {
        let mut night = Night::lasting(60.0, "pass");
        night.result["run"]["model"] = model;
        night.html().contains("served no stale read")
    };
    assert!(claims_fresh_reads(json!("register")));
    assert!(!claims_fresh_reads(json!("log")) && !claims_fresh_reads(json!("watch")));
    assert!(!claims_fresh_reads(json!({"name": "weak-reads", "level": "stale"})));
    assert!(!claims_fresh_reads(json!({"name": "transaction", "isolation": "snapshot-isolation"})));
}

#[test]
fn a_gap_does_not_excuse_a_store_failure() {
    let mut night = Night::lasting(60.0, "incomplete");
    night.push("/reasons", json!({"verdict": "store-failure", "why": "n1 crashed"}));
    assert!(night.html().contains("Do not trust this build"));
}

#[test]
fn a_trend_counts_only_passes_with_the_same_variables_and_marks_a_run_that_died() {
    let root = tempfile::tempdir().unwrap();
    for (day, build, verdict) in [(1, "a", "violation"), (2, "b", "pass"), (3, "a", "pass"), (4, "b", "pass")]
    {
        let mut night = Night::lasting(60.0, verdict);
        night.result["run"]["began"] = json!(format!("2026-01-0{day}T01:00:00Z"));
        night.result["run"]["vars"] = json!({"build": build});
        let failure = json!({"signature": "s", "verdict": "violation", "count": 1, "example": ""});
        night.result["failures"] = (verdict != "pass").then_some(failure).into_iter().collect();
        night.save(&root.path().join(day.to_string()));
    }
    let mut died = Night::lasting(60.0, "pass");
    died.facts["began"]["secs_since_epoch"] = json!(1_800_000_000);
    died.save(&root.path().join("died"));
    fs::remove_file(root.path().join("died/result.json")).unwrap();

    let html = fs::read_to_string(report::html::write_index(root.path()).unwrap()).unwrap();
    let passes_since = html.split_once("#verdict\">").unwrap().1.split_once("class=\"amount\">").unwrap().1;
    assert!(passes_since.starts_with('1'), "{passes_since:.20}");
    let latest = html.split_once("the latest").unwrap().0.rsplit_once("title=").unwrap().1;
    assert!(latest.contains("no verdict"), "{latest}");
}

#[test]
fn a_further_violation_is_shown_however_many_keys_have_another_kind() {
    let mut night = Night::lasting(60.0, "violation");
    night.push("/reasons", json!({"verdict": "violation", "why": "31 keys lost an acknowledged write"}));
    (0..30).for_each(|key| night.lost_write(&format!("k{key}"), 9.0, 12.0));
    night.result["keys"]["violated"] = json!(31);
    let further = |key: u32, kind: &str| {
        let witness = [op(3, "read", 7, 20.0)];
        json!({"key": format!("k{key}"), "kind": kind, "explanation": format!("A fault of k{key}."), "witness": witness})
    };
    let mut all: Vec<_> = (0..29).map(|key| further(key, "stale-read")).collect();
    all.push(further(29, "corrupt-value"));
    night.result["further_violations"] = json!(all);

    let result = serde_json::from_value(night.result.clone()).unwrap();
    report::summary::Subject::run(&result).save(night.folder()).unwrap();
    assert!(night.html().contains("1 more violated key"));
    for file in ["report.html", "junit.xml", "summary.md"] {
        let text = fs::read_to_string(night.folder().join(file)).unwrap();
        assert!(text.contains("A fault of k29"), "{file}");
    }
}

#[test]
fn the_index_lists_a_result_at_any_depth_and_once() {
    let root = tempfile::tempdir().unwrap();
    Night::lasting(60.0, "pass").save(&root.path().join("a"));
    Night::lasting(60.0, "violation").save(&root.path().join("b/2027/01/06/night/seed-1"));
    std::os::unix::fs::symlink(".", root.path().join("loop")).unwrap();
    let html = fs::read_to_string(report::html::write_index(root.path()).unwrap()).unwrap();
    assert!(html.contains("1 of 2 passed"), "{html}");
}

#[test]
fn the_index_lists_a_link_that_leads_to_more_folders_than_it_searches() {
    let (root, far) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    Night::lasting(60.0, "pass").save(&root.path().join("a"));
    Night::lasting(60.0, "violation").save(&far.path().join("1/2/3/4/5/r"));
    std::os::unix::fs::symlink(far.path(), root.path().join("far")).unwrap();
    let html = fs::read_to_string(report::html::write_index(root.path()).unwrap()).unwrap();
    assert!(html.contains("1 of 2 passed"), "{html}");
}

#[test]
fn an_unknown_run_is_offered_only_the_limits_that_a_check_of_a_run_takes() {
    let night = Night::lasting(60.0, "unknown");
    night.save(night.folder());
    let html = fs::read_to_string(report::html::write(night.folder()).unwrap()).unwrap();
    assert!(html.contains("--key-memory") && !html.contains("--memory"));
}

#[test]
fn the_index_says_at_what_rate_a_run_passed() {
    let (root, mut night) = (tempfile::tempdir().unwrap(), Night::lasting(60.0, "pass"));
    night.result["headline"] = json!("pass, at 900 of the plan's 3,000 op/s");
    night.save(&root.path().join("a"));
    let html = fs::read_to_string(report::html::write_index(root.path()).unwrap()).unwrap();
    assert!(html.contains("At 900 of the plan"), "{html}");
}

#[test]
fn the_banner_of_a_store_failure_allows_for_a_missed_limit() {
    assert!(Night::lasting(60.0, "store-failure").html().contains("missed a limit"));
}
