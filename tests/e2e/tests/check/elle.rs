//! `faultline check --consistency`, on Elle's list-append histories and on our own files.

use std::fs;

use e2e::verify;

use crate::{check, faultline, text};

const LEVELS: [&str; 3] = ["strict-serializable", "serializable", "snapshot-isolation"];

/// The first transaction has one step, as in a history of separate lists.
const WRITE_SKEW: &str = "{:process 0, :type :invoke, :f :txn, :value [[:append 3 1]]}
{:process 0, :type :ok, :f :txn, :value [[:append 3 1]]}
{:process :nemesis, :type :info, :f :start, :value nil}
{:process 0, :type :invoke, :f :txn, :value [[:r 1 nil] [:append 2 1]]}
{:process 1, :type :invoke, :f :txn, :value [[:r 2 nil] [:append 1 1]]}
{:process 0, :type :ok, :f :txn, :value [[:r 1 nil] [:append 2 1]]}
{:process 1, :type :ok, :f :txn, :value [[:r 2 []] [:append 1 1]]}
";

const STALE_READ: &str = "{:process 0, :type :invoke, :f :txn, :value [[:append :x 1]]}
{:process 0, :type :ok, :f :txn, :value [[:append :x 1]]}
{:process 1, :type :invoke, :f :txn, :value [[:r :x nil]]}
{:process 1, :type :ok, :f :txn, :value [[:r :x nil]]}
";

const OUR_STALE_READ: &str = r#"{"faultline": 1, "model": {"name": "transaction", "isolation": "serializable"}}
{"worker": 0, "seq": 0, "key": "k1", "f": "txn", "args": {"steps": [{"append": {"key": 1, "value": 7}}]}, "start": 10, "end": 20, "outcome": "ok", "reply": {"results": ["written"]}}
{"worker": 1, "seq": 0, "key": "k1", "f": "txn", "args": {"steps": [{"range": {"from": 0, "to": 4}}]}, "start": 30, "end": 40, "outcome": "ok", "reply": {"results": [{"entries": []}]}}
{"issued": {"0": 1, "1": 1}}
"#;

/// The exit code. Whatever was decided, `faultline-verify` must confirm.
pub(crate) fn exit_code(history: &str, flags: &[&str]) -> i32 {
    let folder = tempfile::tempdir().unwrap();
    let (path, out) = (folder.path().join("history"), folder.path().join("out"));
    fs::write(&path, history).unwrap();
    let code = faultline("check", &path, &[flags, &["--out", text(&out)]].concat()).status.code().unwrap();
    if code <= 1 {
        assert_eq!(verify(&out), 0);
    }
    code
}

fn exit_codes(history: &str) -> [i32; 3] {
    LEVELS.map(|level| exit_code(history, &["--consistency", level]))
}

#[test]
fn the_level_decides_the_verdict() {
    assert_eq!((exit_code(WRITE_SKEW, &[]), exit_codes(WRITE_SKEW)), (1, [1, 1, 0]));
    assert_eq!((exit_code(STALE_READ, &[]), exit_codes(STALE_READ)), (1, [1, 0, 0]));
    assert_eq!((exit_code(OUR_STALE_READ, &[]), exit_codes(OUR_STALE_READ)), (0, [1, 0, 0]));
}

#[test]
fn a_session_must_see_its_own_appends_but_not_anothers() {
    for level in ["strong-session-serializable", "strong-session-snapshot-isolation"] {
        let own = STALE_READ.replace(":process 1", ":process 0");
        assert_eq!([STALE_READ, &own].map(|history| exit_code(history, &["--consistency", level])), [0, 1]);
    }
    assert_eq!(["PL-SS", "PL-3"].map(|level| exit_code(STALE_READ, &["--consistency", level])), [1, 0]);
}

#[test]
fn unread_appends_that_must_overlap_break_snapshot_isolation() {
    let history = WRITE_SKEW.replace("[:append 2 1]", "[:append 2 1] [:append 4 1]");
    assert_eq!(exit_codes(&history.replace("[:append 1 1]", "[:append 1 1] [:append 4 2]")), [1, 1, 1]);
}

#[test]
fn a_file_that_breaks_the_format_is_malformed() {
    assert_eq!(exit_codes(&WRITE_SKEW.replace("[:append 2 1]", "[:append 3 1]")), [2; 3]);
    assert_eq!(exit_codes(&WRITE_SKEW.replace("[:r 2 []]", "[:r 5 []]")), [2; 3]);
    assert_eq!(exit_codes(&WRITE_SKEW.replace("[:append 2 1]", "[:w 2 1]")), [2; 3]);
    let register =
        "{:process 0, :type :invoke, :f :read, :value nil}\n{:process 0, :type :ok, :f :read, :value nil}";
    assert_eq!(exit_codes(register), [0, 2, 2]);
}

#[test]
fn a_violation_names_its_anomaly_and_holds_its_cycle() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, WRITE_SKEW).unwrap();
    let violation = &check(file.path(), &[]).1["violations"][0];
    assert_eq!((&violation["kind"], violation["witness"].as_array().unwrap().len()), (&"G2-item".into(), 2));
}
