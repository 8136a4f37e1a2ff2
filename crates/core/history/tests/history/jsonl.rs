//! What is whole, what is a gap and what is malformed, in our own format.

use std::io::Cursor;

use history::{Call, Found, HostId, NodeId, Op, Outcome, Reply, Skew, Time, jsonl, repeated_value};
use serde_json::json;

use crate::{assert_classifications, classification, read};

const FILE: &str = r#"{"faultline": 1, "model": "register", "skew_ns": {"a": 200, "b": 25000}}
{"worker": 0, "seq": 0, "host": "a", "key": "é", "f": "write", "value": 7, "start": 1000, "end": 2000, "outcome": "ok"}
{"worker": 1, "seq": 1, "host": "b", "key": "é", "f": "cas", "expect": 7, "value": 9, "start": 3000, "outcome": "unknown"}
{"worker": 1, "seq": 0, "host": "b", "key": "é", "f": "read", "value": "7", "start": -15, "end": 2500, "outcome": "ok"}
{"issued": {"0": 1, "1": 2}}
"#;

#[test]
fn harmless_variations_are_whole() {
    let deep = format!(r#""deep": {}{}, "seq": 0"#, "[".repeat(100_000), "]".repeat(100_000));
    assert_classifications(
        FILE,
        &[
            ("{", "\u{feff}\n  {", "whole"),
            ("\n", "\r\n\n", "whole"),
            ("2}}\n", "2}}", "whole"),
            (r#""1": 2"#, r#""1": 2, "-5": 0"#, "whole"),
            (r#""seq": 0"#, r#""seq": 0, "issued": 1e300, "node": 5, "expect": [], "swapped": 1"#, "whole"),
            (r#""seq": 0"#, &deep, "whole"),
            (r#""unknown""#, r#""unknown", "end": "never", "swapped": {}, "found": 1.5"#, "whole"),
            (r#""unknown""#, r#""failed", "end": 0"#, "whole"),
            (r#""end": 2000"#, r#""end": 1000"#, "whole"),
        ],
    );
}

#[test]
fn what_is_missing_is_a_gap() {
    assert_classifications(
        FILE,
        &[
            (
                r#""1": 2"#,
                r#""1": 3"#,
                "gap: 1 operation issued and not recorded, the first being worker 1 #2",
            ),
            (
                r#""1": 2"#,
                r#""1": 2, "2": 18446744073709551615, "3": 9"#,
                "gap: 18,446,744,073,709,551,615 op",
            ),
            (r#"{"issued": {"0": 1, "1": 2}}"#, "", "gap: there is no trailer"),
            ("2}}", "2}", "gap: line 5, the last, is cut off"),
            (r#""start": 1000, "#, "", "gap: 1 operation with no start or no outcome, the first on line 2"),
            (
                r#", "outcome": "unknown""#,
                "",
                "gap: 1 operation with no start or no outcome, the first on line 3",
            ),
        ],
    );
}

#[test]
fn a_file_cut_off_anywhere_has_a_gap() {
    for length in 1..FILE.len() - 1 {
        let classification = classification(&FILE.as_bytes()[..length]);
        assert!(classification.starts_with("gap"), "cut at {length}: {classification}");
    }
}

#[test]
fn what_breaks_a_rule_is_malformed_and_names_its_line() {
    assert_classifications(
        FILE,
        &[
            (FILE, "", "line 1: the file is empty"),
            (r#""faultline": 1"#, r#""faultline": 2"#, "line 1: the format's version is 2"),
            ("register", "stack", "line 1: unknown variant `stack`"),
            (r#""a": 200"#, r#""a": -1"#, "line 1: invalid value"),
            (r#""b": 25000"#, r#""a": 25000"#, "line 1: a name is listed twice"),
            ("register", "append", "line 2: `f` is invalid; make it append or read"),
            (r#""seq": 1"#, r#""seq": 0"#, "line 4: worker 1 #0 appears twice"),
            (
                r#""seq": 1"#,
                r#""seq": 18446744073709551615"#,
                "line 3: worker 1 #18446744073709551615 is not counted",
            ),
            (r#""0": 1, "#, "", "line 2: worker 0 #0 is not counted"),
            (r#""seq": 1"#, r#""seq": -1"#, "line 3: `seq` is invalid"),
            (r#""seq": 1, "#, "", "line 3: `seq` is missing"),
            (r#""worker": 0"#, r#""worker": "0""#, "line 2: `worker` is invalid"),
            (r#""key": "é""#, r#""key": 1"#, "line 2: `key` is invalid"),
            (r#""host": "a""#, r#""host": "c""#, r#"line 2: the host "c" is not listed"#),
            (r#""host": "a", "#, "", "line 2: `host` is missing"),
            (r#""host": "a""#, r#""host": "a", "skew_ns": -1"#, "line 2: `skew_ns` is invalid"),
            (r#""value": 7"#, r#""value": null"#, "line 2: `value` is invalid"),
            (r#""value": 7"#, r#""value": 7.0"#, "line 2: `value` is invalid"),
            (r#""value": 7"#, r#""value": true"#, "line 2: `value` is invalid"),
            (r#""value": 7"#, r#""value": 07"#, "line 2: invalid number"),
            (r#""value": 7"#, r#""value": 9223372036854775808"#, "line 2: `value` is invalid"),
            (r#""value": 7"#, r#""value": 18446744073709551623"#, "line 2: `value` is invalid"),
            (r#""value": 7"#, r#""value": 7, "value": 8"#, "line 2: duplicate field `value`"),
            (r#""value": "7", "#, "", "line 4: `value` is missing"),
            (r#""expect": 7, "#, "", "line 3: `expect` is missing"),
            (r#""unknown""#, r#""ok", "end": 4000"#, "line 3: `swapped` is missing"),
            (r#""unknown""#, r#""maybe""#, "line 3: `outcome` is invalid"),
            (r#""end": 2000, "#, "", "line 2: `end` is missing"),
            (r#""end": 2000"#, r#""end": 999"#, "line 2: `end` is before `start`"),
            (r#""ok"}"#, r#""ok""#, "line 2: the line stops in the middle"),
            (r#""ok"}"#, r#""ok"} x"#, "line 2: trailing characters"),
            ("\n", "\n[0, 5]\n", "line 2: this is not a JSON object"),
            ("\n", "\n{}\n", "line 2: `worker` is missing"),
            ("2}}", "2}}\n{", "line 6: this comes after the trailer"),
            ("2}}", r#"2}, "drained": "yes"}"#, "line 5: invalid type"),
            (r#""1": 2"#, r#""1": 9, "1": 2"#, "line 5: a name is listed twice"),
        ],
    );
    assert!(classification([FILE.as_bytes(), b"\xff\xfe"].concat()).starts_with("line 6"));
}

#[test]
fn a_file_that_is_both_is_malformed() {
    let gapped = FILE.replace(r#""start": 1000, "#, "").replace(r#"{"issued": {"0": 1, "1": 2}}"#, "");
    assert!(classification(gapped.replace(r#""end": 2500"#, r#""end": -16"#)).starts_with("line 4"));
    assert!(classification(gapped.replace(r#""value": 7"#, r#""value": []"#)).starts_with("line 2"));
}

#[test]
fn fields_mean_what_they_say() {
    let refused = r#""ok", "end": 4000, "swapped": false, "found": null, "skew_ns": 5, "node": "n3""#;
    let (_, ops) = read(FILE.replace(r#""unknown""#, refused)).unwrap();
    let (write, cas) = (&ops[0].1, &ops[1].1);
    assert_eq!((write.skew, write.host, write.node), (Skew(200), Some(HostId::new(0)), None));
    assert_eq!((cas.skew, cas.host, cas.node), (Skew(5), Some(HostId::new(1)), Some(NodeId(2))));
    assert_eq!(cas.outcome, Outcome::Ok { end: Time(4000), reply: Reply::Refused(Found::Null) });
    assert_eq!(ops[2].1.reply(), Some(&Reply::Saw(Some("7".into()))));
}

/// One worker's appends, each to a list of its own, in a file of many blocks.
fn long_file(seqs: impl Iterator<Item = u64>) -> String {
    let line = |seq| json!({"worker": 0, "seq": seq, "key": format!("k{seq}"), "f": "append", "value": 1, "start": 0, "outcome": "failed"});
    let lines: String = seqs.map(|seq| format!("{}\n", line(seq))).collect();
    format!("{}\n{lines}{}\n", json!({"faultline": 1, "model": "append"}), json!({"issued": {"0": 50_000}}))
}

#[test]
fn lines_and_seqs_are_counted_across_blocks_in_any_order() {
    let shuffled = || (0..50_000).map(|n| n * 7919 % 50_000);
    assert_eq!(classification(long_file(shuffled())), "whole");
    assert!(classification(long_file(shuffled().filter(|&seq| seq != 40_001))).ends_with("worker 0 #40001"));
    assert!(
        classification(long_file(shuffled().chain([3]))).starts_with("line 50002: worker 0 #3 appears twice")
    );
}

#[test]
fn a_repeated_value_is_traced_to_its_line() {
    let file = long_file(0..50_000);
    let ops: Vec<Op> = read(&file).unwrap().1.into_iter().map(|(_, op)| op).collect();
    assert_eq!(repeated_value(&ops[..1]), None);
    let error = repeated_value(&ops[30_000..]).unwrap().locate(Cursor::new(&file), &Default::default());
    assert!(error.to_string().starts_with("line 30003: worker 0 #30001 adds 1"), "{error}");
}

#[test]
fn a_witness_is_quoted_with_every_field_of_its_own() {
    let file = FILE.replace(r#""seq": 1"#, r#""seq": 1, "trace": {"id": 3000}"#);
    let (summary, ops) = read(&file).unwrap();
    let as_write = Op { call: Call::Write(9.into()), ..ops[1].1.clone() };
    let mut objects = [&as_write, &ops[2].1].map(|op| jsonl::object(&summary.header, "é", op));
    jsonl::quote(Cursor::new(&file), objects.iter_mut()).unwrap();

    let write = json!({"worker": 1, "seq": 1, "trace": {"id": 3000}, "host": "b", "key": "é", "f": "write",
        "value": 9, "start": 3000, "outcome": "unknown"});
    assert_eq!(objects, [write, serde_json::from_str(file.lines().nth(3).unwrap()).unwrap()]);
}
