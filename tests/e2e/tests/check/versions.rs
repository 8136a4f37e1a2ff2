//! A run's folder stays readable by later versions.
//!
//! Each `record-version-*` folder was written by one of the commits that `docs/stability.md` lists, or by a later one.

use std::path::{Path, PathBuf};

use e2e::{Scratch, repository, shell, verify};
use record::{Closure, Encoder, FileName, Manifest, Proof, Sealed, Stream, StreamId};
use serde_json::{Value, json};

use crate::{check, faultline, text};

pub fn copy_of(name: &str, scratch: &Scratch) -> PathBuf {
    let folder = scratch.path(name);
    shell(&format!(
        "cp -r {:?} {folder:?}",
        repository(&format!("tests/e2e/tests/check/record-version-{name}"))
    ));
    std::fs::create_dir_all(folder.join("logs")).unwrap();
    folder
}

pub fn read(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Verifies, reports, exports and checks the folder, and then the folder that the check wrote. Returns the check's result.
fn open(name: &str, code: i32) -> Value {
    let scratch = Scratch::in_memory();
    let (folder, export, again) =
        (copy_of(name, &scratch), scratch.path("history.jsonl"), scratch.path("again"));
    let stored = read(&folder.join("result.json"));
    let operations = &stored["operations"];
    let was_invalid =
        stored["reasons"].as_array().unwrap().iter().any(|reason| reason["verdict"] == "invalid");
    assert_eq!(verify(&folder), 0);
    assert!(faultline("report", &folder, &[]).status.success());
    assert!(faultline("export", &folder, &["--to", "jsonl", "--out", text(&export)]).status.success());
    let (exported, result) = check(&export, &[]);
    assert_eq!((exported, &result["operations"]), (if was_invalid { 5 } else { 0 }, operations), "{result}");

    let (checked, result) = check(&folder, &["--out", text(&again)]);
    assert_eq!((checked, &result["operations"]), (code, operations), "{result}");
    assert_eq!(result["keys"]["passed"], result["keys"]["total"]);
    assert_eq!((verify(&again), &check(&again, &[]).1["reasons"]), (0, &result["reasons"]));
    result
}

/// Those versions did not ask the nodes for their crashes after the final reads.
#[test]
fn a_pass_of_version_1_or_2_is_read_whole_and_lacks_only_the_last_crashes() {
    for version in ["1", "2"] {
        let reasons = open(version, 5)["reasons"].as_array().unwrap().clone();
        assert!(reasons.len() == 1 && reasons[0]["why"].as_str().unwrap().contains("crashes"), "{reasons:?}");
    }
}

#[test]
fn a_pass_of_version_4_or_later_still_passes() {
    for name in ["4", "5", "5-faults", "6-log", "6-transaction", "7-log", "7-transaction"] {
        open(name, 0);
    }
}

/// Its store loses all its data at a restart, and its clocks ran four times as fast.
#[test]
fn a_run_with_faster_clocks_still_only_has_a_lead() {
    let scratch = Scratch::in_memory();
    let folder = copy_of("7-faster-clocks", &scratch);
    assert!(faultline("report", &folder, &[]).status.success());
    let (code, result) = check(&folder, &[]);
    assert_eq!((code, &result["operations"]), (5, &read(&folder.join("result.json"))["operations"]));
    assert_eq!(
        (&result["leads"][0]["signature"], &result["violations"]),
        (&json!("register/lost-write"), &json!([]))
    );
}

#[test]
fn the_verifier_finds_the_same_in_any_number_of_parts() {
    let scratch = Scratch::in_memory();
    let findings = |folder: &Path, parts: &str| {
        let mut verifier = std::process::Command::new(e2e::program("faultline-verify"));
        let output = verifier.arg(folder).args(["--json", "--parts", parts]).output().unwrap();
        let mut found: Value = serde_json::from_slice(&output.stdout).unwrap();
        found["objections"].as_array_mut().unwrap().sort_by_key(Value::to_string);
        found
    };
    for name in ["5-faults", "6-log", "6-transaction"] {
        let folder = copy_of(name, &scratch);
        assert_eq!(
            (findings(&folder, "5"), &findings(&folder, "1")["confirmed"]),
            (findings(&folder, "1"), &json!(true))
        );
        std::fs::remove_file(folder.join("evidence/share-0.bin")).unwrap();
        assert_eq!(
            (findings(&folder, "5"), &findings(&folder, "1")["confirmed"]),
            (findings(&folder, "1"), &json!(false))
        );
    }
}

#[test]
fn a_cancelled_run_of_version_5_still_only_lacks_coverage() {
    let scratch = Scratch::in_memory();
    let (code, result) = check(&copy_of("5-cancelled", &scratch), &[]);
    let cancelled = json!({ "verdict": "invalid", "class": "shortfall", "why": "the run was cancelled" });
    assert_eq!((code, &result["reasons"][0]), (5, &cancelled));
    assert_eq!(result["only_lacks_coverage"], true, "{result}");
}

/// That version did not note which violations it had examined for an excuse.
#[test]
fn a_killed_run_of_version_5_keeps_its_violations() {
    let scratch = Scratch::in_memory();
    let (code, result) = check(&copy_of("5-killed", &scratch), &[]);
    assert_eq!((code, &result["keys"]["violated"]), (4, &json!(3)), "{result}");
}

#[test]
fn a_store_failure_of_version_4_or_5_keeps_its_verdict_and_its_signature() {
    for name in ["4-crash", "4-no-recovery", "5-crash"] {
        let (result, stored) =
            (open(name, 6), read(&copy_of(name, &Scratch::in_memory()).join("result.json")));
        for field in ["kind", "nodes", "evidence"] {
            let of = |result: &Value| {
                Vec::from_iter(
                    result["store_failures"].as_array().unwrap().iter().map(|it| it[field].clone()),
                )
            };
            assert_eq!(of(&result), of(&stored), "{name}");
        }
        assert_eq!(result["failures"][0]["signature"].as_str().unwrap(), stored["failures"][0]["signature"]);
    }
}

#[test]
fn a_reply_that_a_run_of_version_4_lost_still_rules_out_its_pass() {
    let scratch = Scratch::in_memory();
    let path = copy_of("4", &scratch).join("facts.json");
    let mut facts = read(&path);
    let failure =
        json!({ "what": "it was garbled", "during": { "from": 0, "until": 0 }, "lost_reply": true });
    facts["client_failures"] = json!([["driver-0", failure]]);
    std::fs::write(&path, facts.to_string()).unwrap();
    let folder = path.parent().unwrap();
    assert_eq!((check(folder, &[]).0, verify(folder)), (5, 1));
}

/// Adds one event to the record of a run that passed. Returns its file.
fn add_event(folder: &Path, event: Value) -> PathBuf {
    let (record, stream) = (folder.join("record"), Stream { id: StreamId::of_events(0), salt: 1 });
    let mut encoder = Encoder::new(stream, 0..0, record::CHUNK_BYTES);
    encoder.event(
        json!({ "source": "driver-0", "during": { "from": 0, "until": 0 }, "event": event })
            .to_string()
            .as_bytes(),
    );
    let frame = encoder.cut().unwrap().unwrap();
    let closure = Closure { end: frame.end, proof: Proof::Fenced, at: None };
    let event_streams = vec![Sealed { stream, driver: "driver-0".into(), workers: 0..0, closure }];
    Manifest { event_streams, ..Manifest::load(&record).unwrap() }.save(&record).unwrap();
    let path =
        record.join("recorder-0").join(FileName { stream, first: frame.number, serial: 1 }.to_string());
    std::fs::write(&path, frame.bytes).unwrap();
    path
}

#[test]
fn the_events_of_a_record_are_judged_afresh_and_one_that_is_lost_or_unknown_is_no_pass() {
    let received = |value: i64| json!({ "received": { "when": "after-timeout", "group": 0, "values": [[value, null]] } });
    for (reply, is_lost, checked, verified) in [
        (json!({ "client-failed": { "detail": "" } }), false, 0, 0),
        (json!({ "client-failed": { "detail": "" } }), true, 4, 1),
        (json!({ "unreadable": { "detail": "" } }), false, 5, 1),
        (received(-1), false, 5, 0),
        (json!({ "of-a-later-version": {} }), false, 2, 2),
    ] {
        let scratch = Scratch::in_memory();
        let folder = copy_of("4", &scratch);
        let file = add_event(&folder, json!({ "reply": reply }));
        if is_lost {
            std::fs::remove_file(file).unwrap();
            for format in ["jsonl", "jepsen"] {
                let export = scratch.path(format);
                let exported = faultline("export", &folder, &["--to", format, "--out", text(&export)]);
                assert_eq!((exported.status.code(), check(&export, &[]).0), (Some(4), 4), "{format}");
            }
        }
        let code = faultline("check", &folder, &[]).status.code().unwrap();
        assert_eq!((code, verify(&folder)), (checked, verified), "{reply}, lost: {is_lost}");
    }
}

/// The exit codes of a check of the folder's export, in each format that can be checked.
fn checks_of_exports(folder: &Path, scratch: &Scratch) -> [i32; 2] {
    ["jsonl", "jepsen"].map(|format| {
        let export = scratch.path(format);
        assert!(faultline("export", folder, &["--to", format, "--out", text(&export)]).status.success());
        check(&export, &[]).0
    })
}

#[test]
fn the_export_of_a_run_that_is_invalid_or_has_no_result_does_not_pass() {
    let scratch = Scratch::in_memory();
    let (folder, invalid) = (copy_of("4", &scratch), scratch.path("invalid"));
    assert_eq!(checks_of_exports(&folder, &scratch), [0; 2]);

    add_event(&folder, json!({ "reply": { "unreadable": { "detail": "a \"quoted\"\nline" } } }));
    assert_eq!(check(&folder, &["--out", text(&invalid)]).0, 5);
    std::fs::copy(invalid.join("result.json"), folder.join("result.json")).unwrap();
    assert_eq!(checks_of_exports(&folder, &scratch), [5; 2]);

    std::fs::remove_file(folder.join("result.json")).unwrap();
    assert_eq!(checks_of_exports(&folder, &scratch), [5; 2]);
}

#[test]
fn runs_of_different_versions_can_be_compared() {
    let scratch = Scratch::in_memory();
    let (passed, crashed) = (copy_of("1", &scratch), copy_of("4-crash", &scratch));
    let json: Value =
        serde_json::from_slice(&faultline("compare", &passed, &[text(&crashed), "--json"]).stdout).unwrap();
    let result = read(&crashed.join("result.json"));
    assert_eq!(json["verdicts"], json!(["pass", "store-failure"]));
    assert_eq!(
        json["failures"],
        json!({ result["failures"][0]["signature"].as_str().unwrap(): [0, result["failures"][0]["count"]] })
    );
    let ok = [&read(&passed.join("result.json")), &result].map(|result| result["load"]["ok"].as_f64());
    assert_eq!(json["figures"][3], json!({ "name": "ok", "values": ok }));

    let summary = String::from_utf8(faultline("compare", &crashed, &[text(&passed)]).stdout).unwrap();
    assert!(
        summary.lines().any(|line| line.contains("crash/") && line.ends_with("not seen again")),
        "{summary}"
    );
    assert_eq!(faultline("compare", &passed, &[text(&passed.join("logs"))]).status.code(), Some(2));
}

#[test]
fn a_comparison_shows_each_field_in_which_the_plans_differ() {
    let scratches = [Scratch::in_memory(), Scratch::in_memory()];
    let [before, after] = scratches.each_ref().map(|scratch| copy_of("5", scratch));
    let plan = |sync: &str, workers: u32, faults: &str| {
        format!(
            "[store]\ncommand = ['db', '--a-flag-with-a-long-name={sync}']\n\
             [workload]\nkeys = 7\nworkers = {workers}\n{faults}"
        )
    };
    let settings = || {
        let output = faultline("compare", &before, &[text(&after), "--json"]);
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["settings"].take()
    };
    std::fs::write(before.join("plan.toml"), plan("on", 10, "")).unwrap();
    assert_eq!(settings(), json!({}), "a missing plan is no difference");
    std::fs::write(after.join("plan.toml"), plan("off", 3, "[faults]\nkinds = ['pause']")).unwrap();
    let expected = json!({
        "faults.kinds[0]": [null, "pause"],
        "store.command[1]": ["--a-flag-with-a-long-name=on", "--a-flag-with-a-long-name=off"],
        "workload.workers": ["10", "3"],
    });
    assert_eq!(settings(), expected);
    let summary = String::from_utf8(faultline("compare", &before, &[text(&after)]).stdout).unwrap();
    assert!(summary.contains("name=on") && summary.contains("name=off"), "{summary}");
}

#[test]
fn an_early_record_of_another_run_is_a_gap() {
    let scratch = Scratch::in_memory();
    let (own, other) = (copy_of("2", &scratch), copy_of("1", &scratch));
    shell(&format!("rm -r {own:?}/record && mv {other:?}/record {own:?}"));
    assert_eq!(check(&own, &[]).1["verdict"], "incomplete");
    let export = faultline("export", &own, &["--to", "jsonl", "--out", text(&scratch.path("history.jsonl"))]);
    assert_eq!((export.status.code(), verify(&own)), (Some(4), 1));
}
