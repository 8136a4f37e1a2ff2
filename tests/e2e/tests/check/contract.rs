//! Exit codes, the result's fields, and the result folder.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use e2e::{program, verify};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::{check, faultline, text};

/// Operation `n` is worker `n`'s only one. Unless it says otherwise it is `ok`, of key `k`, and follows
/// the one before.
fn ops(fields: Value) -> Vec<Value> {
    let op = |(own, n): (&Value, i64)| {
        let mut op =
            json!({"worker": n, "seq": 0, "key": "k", "start": 10 * n, "end": 10 * n + 5, "outcome": "ok"});
        op.as_object_mut().unwrap().extend(own.as_object().unwrap().clone());
        op
    };
    fields.as_array().unwrap().iter().zip(0..).map(op).collect()
}

fn history(model: &str, ops: &[Value]) -> String {
    let issued: Value = (0..ops.len()).map(|worker| (worker.to_string(), 1)).collect();
    let lines: String = ops.iter().map(|op| format!("{op}\n")).collect();
    format!("{}\n{lines}{}\n", json!({"faultline": 1, "model": model}), json!({"issued": issued}))
}

fn file(history: &str) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(history.as_bytes()).unwrap();
    file
}

fn stale() -> Vec<Value> {
    ops(json!([
        {"f": "write", "value": 1, "node": "n2", "trace": {"id": [1, 2]}},
        {"f": "write", "value": 2},
        {"f": "read", "value": 1},
        {"f": "read", "value": 2},
        {"f": "write", "value": 1, "key": "other", "outcome": "failed"},
    ]))
}

#[test]
fn a_violation_shows_the_files_own_objects() {
    let (code, result) = check(file(&history("register", &stale())).path(), &[]);
    assert_eq!((code, &result["verdict"], &result["operations"]), (1, &json!("violation"), &json!(5)));
    assert_eq!(result["reasons"], json!([{"verdict": "violation", "why": "1 key served a stale read"}]));
    assert_eq!(result["keys"], json!({"total": 2, "passed": 1, "violated": 1, "unknown": 0}));
    assert_eq!(result["unknown_keys"], json!([]));
    let violation = &result["violations"][0];
    assert_eq!((&violation["key"], &violation["kind"]), (&json!("k"), &json!("stale-read")));
    assert_eq!(violation["witness"], json!(stale()[..3]));
}

#[test]
fn the_summary_draws_the_witness() {
    let output = faultline("check", file(&history("register", &stale())).path(), &[]);
    let summary = String::from_utf8(output.stdout).unwrap();
    let timeline = "
  worker 0 #0 at n2  write 1   ├──┤              +0ns, took 5ns
  worker 1 #0        write 2         ├──┤        +10ns, took 5ns
  worker 2 #0        read → 1              ├──┤  +20ns, took 5ns
";
    assert!(summary.starts_with("VIOLATION\n") && summary.contains(timeline), "{summary}");
    assert!(summary.contains("no proof of faults"), "{summary}");
}

#[test]
fn each_verdict_has_its_exit_code_and_lists_every_reason() {
    let stale_file = history("register", &stale());
    let mut excused = stale();
    excused[2]["skew_ns"] = json!(5);
    let queue = |fields| history("at-least-once-queue", &ops(fields));
    let drained = |history: String| history.replace(r#"{"issued""#, r#"{"drained":true,"issued""#);
    let twice =
        json!([{"f": "enqueue", "value": 1}, {"f": "dequeue", "value": 1}, {"f": "dequeue", "value": 1}]);
    let cases = [
        (history("register", &excused), 0, vec![]),
        (stale_file.replace(r#""4":1"#, r#""4":2"#), 4, vec!["incomplete", "unknown"]),
        (stale_file[..stale_file.len() - 5].to_owned(), 4, vec!["incomplete", "unknown"]),
        (history("register", &[]), 5, vec!["invalid"]),
        (
            history("append", &ops(json!([{"f": "append", "value": 1, "outcome": "unknown"}]))),
            5,
            vec!["invalid"],
        ),
        (
            history("append", &ops(json!([{"f": "append", "value": 1}, {"f": "read", "value": [1, 1]}]))),
            1,
            vec!["violation"],
        ),
        (history("fifo-queue", &ops(twice.clone())), 1, vec!["violation"]),
        (drained(queue(twice)), 0, vec![]),
        (queue(json!([{"f": "enqueue", "value": 1}])), 5, vec!["invalid"]),
        (drained(queue(json!([{"f": "enqueue", "value": 1}]))), 1, vec!["violation"]),
        (queue(json!([{"f": "dequeue", "value": 1}])), 1, vec!["violation", "invalid"]),
    ];
    for (history, expected_code, expected_reasons) in cases {
        let (code, result) = check(file(&history).path(), &[]);
        let reasons: Vec<_> =
            result["reasons"].as_array().unwrap().iter().map(|reason| &reason["verdict"]).collect();
        assert_eq!((code, json!(reasons)), (expected_code, json!(expected_reasons)), "{history}");
        assert_eq!(result["violations"].as_array().unwrap().is_empty(), code != 1, "{history}");
    }
}

#[test]
fn a_key_that_runs_out_of_time_is_listed_and_the_others_are_still_checked() {
    let (code, result) = check(file(&history("register", &stale())).path(), &["--key-timeout", "0"]);
    assert_eq!((code, &result["unknown_keys"][0]["key"]), (3, &json!("k")), "{result}");
    assert_eq!(result["keys"], json!({"total": 2, "passed": 1, "violated": 0, "unknown": 1}));
}

#[test]
fn malformed_input_names_the_file_and_the_line_even_if_it_also_has_a_gap() {
    let appends = ops(json!([{"f": "append", "value": 1, "outcome": "failed"}, {"f": "append", "value": 1}]));
    let file = file(&history("append", &appends).replace(r#""1":1"#, r#""1":2"#));
    let output = faultline("check", file.path(), &[]);
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
    assert!(
        said.contains(&format!("{}, line 3: ", text(file.path()))) && said.contains("its own value"),
        "{said}"
    );
    assert_eq!(check(file.path(), &[]).1["exit"], 2);
}

#[test]
fn bad_usage_exits_with_2() {
    let program = program("faultline");
    let (binary, sound) = (text(&program), file(&history("register", &stale())));
    for (path, flags) in [
        ("/no/such/file", &[][..]),
        ("/dev/zero", &[]),
        (binary, &[]),
        (text(sound.path()), &["--jobs", "0"]),
    ] {
        assert_eq!(faultline("check", Path::new(path), flags).status.code(), Some(2), "{path} {flags:?}");
    }
}

#[test]
fn a_history_may_come_through_a_pipe() {
    let mut command = e2e::faultline();
    let mut child =
        command.args(["check", "/dev/stdin"]).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(history("register", &stale()).as_bytes()).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
}

#[test]
fn a_result_folder_stands_alone_and_can_be_used_again() {
    let out = tempfile::tempdir().unwrap();
    let flags = ["--out", text(out.path())];
    let (_, printed) = check(file(&history("register", &stale())).path(), &flags);
    assert_eq!(
        serde_json::from_slice::<Value>(&fs::read(out.path().join("result.json")).unwrap()).unwrap(),
        printed
    );
    assert_eq!(verify(out.path()), 0);

    assert_eq!(check(&out.path().join("history.jsonl"), &flags).0, 1);
    assert_eq!(verify(out.path()), 0);

    let jepsen = "{:process 0 :type :invoke :f :read} {:process 0 :type :ok :f :read :value nil}";
    let (code, result) = check(file(jepsen).path(), &flags);
    assert!(code == 0 && result["notes"].to_string().contains("no proof that it is whole"), "{result}");
    assert_eq!(verify(out.path()), 0);

    assert_eq!(check(file(&jepsen[36..]).path(), &flags).0, 4);
    assert_eq!(verify(out.path()), 1);
}

#[test]
fn a_check_of_a_missing_file_leaves_no_earlier_pass_in_its_folder() {
    let out = tempfile::tempdir().unwrap();
    let flags = ["--out", text(out.path())];
    let jepsen = "{:process 0 :type :invoke :f :read} {:process 0 :type :ok :f :read :value nil}";
    assert_eq!(check(file(jepsen).path(), &flags).0, 0);
    assert_eq!(check(&out.path().join("missing"), &flags).0, 2);
    for name in ["result.json", "junit.xml", "metrics.prom"] {
        assert!(!out.path().join(name).exists(), "{name}");
    }
}

#[test]
fn a_check_with_a_bad_flag_leaves_no_earlier_pass_in_its_folder() {
    let out = tempfile::tempdir().unwrap();
    let history = file("{:process 0 :type :invoke :f :read} {:process 0 :type :ok :f :read :value nil}");
    let joined = format!("--out={}", text(out.path()));
    for flags in [&["--out", text(out.path())][..], &[&joined]] {
        assert_eq!(check(history.path(), flags).0, 0);
        assert_eq!(check(history.path(), &[&["--jobs=many"], flags].concat()).0, 2);
        assert!(!out.path().join("junit.xml").exists(), "{flags:?}");
    }
}

#[test]
fn an_unknown_flag_is_an_error_in_json_too() {
    let (code, printed) = check(file("").path(), &["--no-such-flag"]);
    assert_eq!((code, &printed["exit"]), (2, &2.into()), "{printed}");
}

#[test]
fn a_drain_shows_the_loss_of_an_earlier_message_although_an_enqueue_follows_it() {
    let checked = |drained: &str| {
        check_queues([
            ("enqueue", "[:a 1]", "[:a 1]"),
            ("drain", "[:a nil]", drained),
            ("enqueue", "[:a 2]", "[:a 2]"),
        ])
    };
    assert_eq!(checked("[:a []]"), json!(["violation", 1]));
    assert_eq!(checked("[:a [1]]"), json!(["invalid", 0]));
}

/// The verdict and the number of violated keys, for a Jepsen file of acknowledged operations.
fn check_queues(rows: [(&str, &str, &str); 3]) -> serde_json::Value {
    let entries = rows.map(|(f, invoked, completed)| {
        format!(
            "{{:process 0 :type :invoke :f :{f} :value {invoked}}}\n\
             {{:process 0 :type :ok :f :{f} :value {completed}}}\n"
        )
    });
    let out = tempfile::tempdir().unwrap();
    let (_, result) = check(file(&entries.concat()).path(), &["--out", text(out.path())]);
    assert_eq!(verify(out.path()), 0);
    json!([result["verdict"], result["keys"]["violated"]])
}

#[test]
fn a_drained_queue_shows_its_loss_although_another_was_not_drained() {
    let checked = |drained: &str| {
        check_queues([
            ("enqueue", "[:a 1]", "[:a 1]"),
            ("enqueue", "[:b 2]", "[:b 2]"),
            ("drain", "[:a nil]", drained),
        ])
    };
    assert_eq!(checked("[:a []]"), json!(["violation", 1]));
    assert_eq!(checked("[:a [1]]"), json!(["invalid", 0]));
}
