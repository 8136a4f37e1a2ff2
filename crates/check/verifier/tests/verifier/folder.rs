//! The program, on a folder written by hand and then tampered with.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

const HISTORY: &str = r#"{"faultline": 1, "model": "register"}
{"worker": 0, "seq": 0, "key": "good", "f": "write", "value": 1, "start": 0, "end": 1, "outcome": "ok"}
{"worker": 0, "seq": 1, "key": "good", "f": "read", "value": 1, "start": 2, "end": 3, "outcome": "ok"}
{"worker": 1, "seq": 0, "key": "bad", "f": "cas", "expect": null, "value": 1, "swapped": true, "start": 0, "end": 1, "outcome": "ok"}
{"worker": 1, "seq": 1, "key": "bad", "f": "cas", "expect": null, "value": 2, "swapped": true, "start": 2, "end": 3, "outcome": "ok"}
{"issued": {"0": 2, "1": 2}}
"#;

const RESULT: &str = r#"{"verdict": "violation", "model": "register", "operations": 4,
"reasons": [{"verdict": "violation", "why": "a key"}],
"keys": {"total": 2, "passed": 1, "violated": 1, "unknown": 0},
"violations": [{"key": "bad", "witness": [
{"worker": 1, "seq": 0, "key": "bad", "f": "write", "value": 1, "start": 0, "end": 1, "outcome": "ok"},
{"worker": 1, "seq": 1, "key": "bad", "f": "cas", "expect": null, "value": 2, "swapped": true, "start": 2, "end": 3, "outcome": "ok"}]}]}"#;

const FIRST: &str = "[\"good\",{\"order\":[[0,0]]}]\n[\"bad\",{\"order\":[[1,0]]}]\n";
const SECOND: &str =
    "[\"good\",{\"order\":[[0,1]]}]\n[\"bad\",{\"witness\":{\"ops\":[[1,0],[1,1]],\"writes\":[[1,0]]}}]\n";

const FOLDER: [(&str, &str); 4] = [
    ("history.jsonl", HISTORY),
    ("result.json", RESULT),
    ("evidence/a.jsonl", FIRST),
    ("evidence/b/0.jsonl", SECOND),
];

fn run(files: &[(&str, impl AsRef<str>)], flags: &[&str]) -> (i32, String) {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join("evidence/b")).unwrap();
    for (name, text) in files {
        fs::write(dir.path().join(name), text.as_ref()).unwrap();
    }
    run_in(dir.path(), flags)
}

fn run_in(dir: &Path, flags: &[&str]) -> (i32, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_faultline-verify")).arg(dir).args(flags).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn an_honest_folder_is_confirmed() {
    let summary = "confirmed: 1 key with a legal order, 1 key with a witness, 0 keys with neither\n  by the model \"register\"\n";
    assert_eq!(run(&FOLDER, &[]), (0, summary.to_owned()));
    let object = json!({"confirmed": true, "model": "register", "operations": 4, "passed": 1, "violated": 1, "rejected": 0, "objections": []});
    assert_eq!(serde_json::from_str::<Value>(&run(&FOLDER, &["--json"]).1).unwrap(), object);
}

#[test]
fn every_forgery_is_caught() {
    let forgeries = [
        (FIRST, "[[0,0]]", "[[0,1],[0,0]]", "does not allow"),
        (SECOND, "[[0,1]]", "[]", "leaves out"),
        (SECOND, "[[0,1]]", "[[0,1],[0,1]]", "used twice"),
        (SECOND, "[[0,1]]", "[[0,1],[1,1]]", "has no operation"),
        (SECOND, "[[1,0],[1,1]]", "[[1,1]]", "is legal"),
        (SECOND, "\"writes\":[[1,0]]", "\"writes\":[[1,1]]", "is legal"),
        (SECOND, "good", "other", "not in the history"),
        (HISTORY, "\"read\", \"value\": 1", "\"read\", \"value\": 2", "does not allow"),
        (HISTORY, "\"good\", \"f\": \"read\"", "\"third\", \"f\": \"read\"", "no evidence"),
        (HISTORY, "\"0\": 2", "\"0\": 3", "has a gap"),
        (RESULT, "\"start\": 2", "\"start\": 3", "not in the key's history"),
        (RESULT, "\"seq\": 1, \"key\": \"bad\"", "\"seq\": 1, \"key\": \"good\"", "of another key"),
        (RESULT, "\"start\": 2, ", "", "not a whole operation"),
        (RESULT, "\"operations\": 4", "\"operations\": 5", "miscounts"),
        (RESULT, "\"passed\": 1", "\"passed\": 2", "miscounts"),
        (RESULT, "\"violation\",", "\"pass\",", "does not bear out"),
        (RESULT, "\"violation\",", "\"unknown\",", "does not bear out"),
    ];
    for (file, from, to, objection) in forgeries {
        let folder = FOLDER
            .map(|(name, text)| (name, if text == file { text.replace(from, to) } else { text.to_owned() }));
        let (code, said) = run(&folder, &[]);
        assert!(
            code == 1 && said.starts_with("NOT CONFIRMED") && said.contains(objection),
            "{to}: {code}, {said}"
        );
    }
}

#[test]
fn a_witness_with_an_operation_to_spare_is_not_confirmed() {
    let read = r#"{"worker": 1, "seq": 2, "key": "bad", "f": "read", "value": 2, "start": 4, "end": 5, "outcome": "ok"}"#;
    let history = HISTORY.replace(
        r#"{"issued": {"0": 2, "1": 2}}"#,
        &format!("{read}\n{}", r#"{"issued": {"0": 2, "1": 3}}"#),
    );
    let result = RESULT.replace("\"operations\": 4", "\"operations\": 5");
    let with = |terms: &str, evidence: &str| {
        run(
            &[
                ("evidence/terms.json", terms),
                ("history.jsonl", &*history),
                ("result.json", &result),
                FOLDER[2],
                ("evidence/b/0.jsonl", evidence),
            ],
            &[],
        )
    };
    let terms = r#"{"model": "register", "drained": false, "minimal_witnesses": true}"#;
    let longer = SECOND.replace("[[1,0],[1,1]]", "[[1,0],[1,1],[1,2]]");
    assert_eq!(with(terms, SECOND).0, 0);
    let (code, said) = with(terms, &longer);
    assert!(code == 1 && said.contains("not minimal: it does not need worker 1 #2"), "{said}");

    // An earlier build's folder made no such claim, and its witness still proves the violation.
    assert_eq!(with(r#"{"model": "register", "drained": false}"#, &longer).0, 0);
}

/// The exit code and the peak memory in MiB, for one key of 500,000 operations. `step` gives each one's `f` and value.
fn confirm_long_key(model: &str, step: impl Fn(i64) -> (&'static str, i64), evidence: Value) -> (i32, u64) {
    const LENGTH: i64 = 500_000;
    let mut history = format!("{}\n", json!({"faultline": 1, "model": model}));
    for seq in 0..LENGTH {
        let ((f, value), (start, end)) = (step(seq), (2 * seq, 2 * seq + 1));
        history += &format!(
            r#"{{"worker": 0, "seq": {seq}, "key": "k", "f": "{f}", "value": {value}, "start": {start}, "end": {end}, "outcome": "ok"}}"#
        );
        history.push('\n');
    }
    history += &format!("{}\n", json!({"issued": {"0": LENGTH}, "drained": true}));
    let violated = u64::from(evidence.get("witness").is_some());
    let (verdict, reasons) =
        if violated > 0 { ("violation", json!([{"verdict": "violation"}])) } else { ("pass", json!([])) };
    let keys = json!({"total": 1, "passed": 1 - violated, "violated": violated, "unknown": 0});
    let result = json!({"verdict": verdict, "model": model, "reasons": reasons, "operations": LENGTH, "keys": keys, "violations": []});

    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("evidence")).unwrap();
    let evidence = json!(["k", evidence]).to_string();
    for (name, text) in
        [("history.jsonl", history), ("result.json", result.to_string()), ("evidence/a.jsonl", evidence)]
    {
        fs::write(dir.path().join(name), text).unwrap();
    }
    let mut verifier = Command::new(env!("CARGO_BIN_EXE_faultline-verify")).arg(dir.path()).spawn().unwrap();
    let mut peak = 0;
    loop {
        let status = fs::read_to_string(format!("/proc/{}/status", verifier.id())).unwrap();
        let kibibytes = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next());
        peak = kibibytes.map_or(peak, |number| number.parse().unwrap());
        if let Some(exit) = verifier.try_wait().unwrap() {
            return (exit.code().unwrap(), peak >> 10);
        }
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

#[test]
fn a_long_key_is_not_held_whole() {
    let witness = |seqs: &[i64]| json!({"witness": {"ops": seqs.iter().map(|seq| [0, *seq]).collect::<Vec<_>>(), "writes": []}});
    let stale = |seq| if seq == 400_000 { ("read", 7) } else { ("write", seq) };
    let queue = |lost: i64| {
        move |seq: i64| {
            if seq % 2 == 0 {
                ("enqueue", seq)
            } else {
                ("dequeue", if seq == lost + 1 { 0 } else { seq - 1 })
            }
        }
    };
    let outcomes = [
        (confirm_long_key("register", stale, witness(&[7, 300_000, 400_000])), 0),
        (confirm_long_key("at-least-once-queue", queue(0), json!({"order": []})), 0),
        (confirm_long_key("at-least-once-queue", queue(1000), json!({"order": []})), 1),
        (confirm_long_key("at-least-once-queue", queue(1000), witness(&[1000])), 0),
        (confirm_long_key("at-least-once-queue", queue(0), witness(&[1000])), 1),
    ];
    println!("{outcomes:?}");
    assert!(outcomes.iter().all(|&((code, peak), expected)| code == expected && peak < 130), "{outcomes:?}");
}

#[test]
fn a_long_key_is_not_held_whole_to_replay_its_order() {
    let order = |length: i64| json!({"order": (0..length).map(|seq| [0, seq]).collect::<Vec<_>>()});
    let step = |stale: i64| {
        move |seq: i64| match seq % 2 {
            0 => ("write", seq),
            _ => ("read", if seq == stale { 0 } else { seq - 1 }),
        }
    };
    let outcomes = [
        (confirm_long_key("register", step(1), order(500_000)), 0),
        (confirm_long_key("register", step(400_001), order(500_000)), 1),
        (confirm_long_key("register", step(1), order(499_999)), 1),
        (confirm_long_key("register", step(1), order(500_001)), 1),
    ];
    println!("{outcomes:?}");
    assert!(outcomes.iter().all(|&((code, peak), expected)| code == expected && peak < 130), "{outcomes:?}");
}

#[test]
fn a_key_with_no_evidence_is_rejected_though_the_result_admits_it() {
    let result = r#"{"verdict": "unknown", "model": "register", "operations": 4, "violations": [],
        "reasons": [{"verdict": "unknown", "why": "two keys"}],
        "keys": {"total": 2, "passed": 0, "violated": 0, "unknown": 2}}"#;
    let (code, said) = run(&[("history.jsonl", HISTORY), ("result.json", result)], &[]);
    assert_eq!((code, said.matches("no evidence").count(), said.lines().count()), (1, 2, 4), "{said}");
}

#[test]
fn objections_stop_at_a_hundred_and_the_count_goes_on() {
    let strays: String =
        (0..150).map(|key| format!("{}\n", json!([key.to_string(), {"order": []}]))).collect();
    let (_, said) = run(&[&FOLDER[..], &[("evidence/c.jsonl", &strays)]].concat(), &[]);
    assert!(said.contains("150 keys with neither") && said.lines().count() == 102, "{said}");
}

#[test]
fn only_an_incomplete_verdict_outranks_a_witness() {
    let result = RESULT.replace("\"violation\",", "\"incomplete\",");
    assert_eq!(run(&[FOLDER[0], ("result.json", &result), FOLDER[2], FOLDER[3]], &[]).0, 0);
}

#[test]
fn a_verdict_must_fit_a_history_whose_keys_are_all_legal() {
    let cases = [
        ("fifo-queue", "ok", false, "pass", 0),
        ("fifo-queue", "ok", false, "invalid", 0),
        ("fifo-queue", "ok", false, "violation", 1),
        ("fifo-queue", "unknown", false, "pass", 1),
        ("at-least-once-queue", "ok", true, "pass", 0),
        ("at-least-once-queue", "ok", false, "pass", 1),
    ];
    for (model, outcome, drained, verdict, code) in cases {
        let op = json!({"worker": 0, "seq": 0, "key": "q", "f": "dequeue", "value": null, "start": 0, "end": 1, "outcome": outcome});
        let (header, trailer) =
            (json!({"faultline": 1, "model": model}), json!({"issued": {"0": 1}, "drained": drained}));
        let keys = json!({"total": 1, "passed": 1, "violated": 0, "unknown": 0});
        let reasons = if verdict == "pass" { json!([]) } else { json!([{"verdict": verdict}]) };
        let order = if model == "fifo-queue" { json!([[0, 0]]) } else { json!([]) };
        let folder = [
            ("history.jsonl", format!("{header}\n{op}\n{trailer}\n")),
            (
                "result.json",
                json!({"verdict": verdict, "model": model, "reasons": reasons, "operations": 1, "keys": keys, "violations": []}).to_string(),
            ),
            ("evidence/a.jsonl", json!(["q", {"order": order}]).to_string()),
        ];
        assert_eq!(run(&folder, &[]).0, code, "{model}, {outcome}, {drained}, {verdict}");
    }
}

#[test]
fn a_folder_that_can_not_be_read_says_which_part() {
    assert!(matches!(run(&FOLDER[1..], &[]), (2, said) if said.contains("holds no history")));
    assert!(matches!(run(&FOLDER[..1], &[]), (2, said) if said.contains("result.json")));
    let garbled = [FOLDER[0], FOLDER[1], ("evidence/a.jsonl", "[\"good\"")];
    assert!(matches!(run(&garbled, &[]), (2, said) if said.contains("a.jsonl: line 1")));
}
