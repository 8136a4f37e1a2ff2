//! Jepsen's and Maelstrom's files as their tools write them, and as people pass them on.

use history::{Options, Shape};

use crate::{in_turn, outcome, outcome_with};

#[track_caller]
fn expect(file: &str, expected: &str) {
    let outcome = outcome(file);
    assert!(outcome.contains(expected), "{outcome}\n{file}");
}

fn log(messages: &[&str]) -> String {
    messages
        .iter()
        .map(|message| format!("INFO [2026-01-02 03:04:05,678] worker - jepsen {message}\n"))
        .collect()
}

const RUN: [&str; 6] = [
    "0\t:invoke\t:read\tnil",
    "0\t:ok\t:read\tnil",
    "1\t:invoke\t:write\t3",
    "1\t:ok\t:write\t3",
    "0\t:invoke\t:read\tnil",
    "0\t:ok\t:read\t3",
];

#[test]
fn a_log_of_several_runs_is_refused() {
    for boundary in ["Running test:\n {:name \"x\"}", "Relative time begins now", "Run complete, writing"] {
        let (boundary, run) = (log(&[boundary]), log(&RUN));
        expect(&[&*boundary, &boundary, &run, &log(&["Run complete, writing"]), &boundary].concat(), "Pass");
        expect([&*run, &boundary].concat().trim_end(), "Pass");
        expect(&[&*run, &boundary, &run].concat(), "several runs, and the first had ended by line 7");
    }
}

#[test]
fn anything_may_come_before_a_logs_first_line() {
    for banner in
        ["Reflection warning, a.clj:1:1\n\tat b", "[main] starting", "(1 of 2)", "# lein", "{\"a\": 1}", ""]
    {
        expect(&format!("{banner}\n{}", log(&RUN)), "Pass");
        expect(&format!("{banner}\n{}", log(&RUN).replace(":read\t3", ":read\t4")), "Violation");
    }
    let noted = in_turn(&["0 ok write; 1 :note \"INFO 1 :ok :write 1\"", "0 ok read; nil; 1"]);
    expect(&noted, "Pass");
}

#[test]
fn a_file_needs_a_write_that_was_acknowledged_or_seen() {
    let transfer = "transfer; {:from 0 :to 1 :amount 2}";
    for (write, read, empty, written) in [
        ("write; 1", "read; nil", "nil", "1"),
        ("cas; [nil 1]", "read; nil", "nil", "1"),
        ("append; 1", "read; nil", "[]", "[1]"),
        ("append; \"a\"", "get; nil", "\"\"", "\"a\""),
        ("enqueue; 1", "dequeue; nil", "nil", "1"),
        ("enqueue; 1", "drain; nil", "[]", "[1]"),
        ("add; 1", "read; nil", "#{}", "#{1}"),
        ("add; 1", "read; nil", "0", "1"),
        (transfer, "read; nil", "{0 5, 1 0}", "{0 3, 1 2}"),
        ("txn; [[:append 1 1] [:r 2 nil]]", "txn; [[:r 1 nil]]", "[[:r 1 nil]]", "[[:r 1 [1]]]"),
        ("txn; [[:w 1 1] [:r 2 nil]]", "txn; [[:r 1 nil]]", "[[:r 1 nil]]", "[[:r 1 1]]"),
    ] {
        for (kind, seen, expected) in [
            ("fail", empty, "Invalid"),
            ("info", empty, "Invalid"),
            ("info", written, "Pass"),
            ("ok", written, "Pass"),
            ("fail", written, "Violation"),
        ] {
            let [before, after] = [empty, seen].map(|value| format!("0 ok {read}; {value}"));
            expect(&in_turn(&[before, format!("1 {kind} {write}"), after]), expected);
        }
    }
    let from_zero = Options { initial: "0".parse().ok(), ..Options::default() };
    assert_eq!(outcome_with(&in_turn(&["1 fail write; 1", "0 ok read; nil; 0"]), &from_zero), "Invalid");
}

#[test]
fn broadcast_is_a_set_and_long_fork_has_transactions() {
    let broadcast = |last| in_turn(&["0 ok read; nil; []", "0 ok broadcast; 4", "1 ok read; nil; []", last]);
    expect(&broadcast("1 ok read; nil; [4]"), "Pass");
    expect(&broadcast("1 ok read; nil; []"), "Violation");
    for (seen, expected) in [(1, "Pass"), (2, "Violation")] {
        let read = format!("1 ok read; [[:r 0 nil] [:r 1 nil]]; [[:r 0 {seen}] [:r 1 nil]]");
        expect(&in_turn(&["0 ok write; [[:w 0 1]]", "2 info write; [[:w 1 1]]; nil", &read]), expected);
    }
}

#[test]
fn json_may_keep_the_colons_of_its_keys() {
    let entry = |kind, f, value| {
        format!(r#"{{":process": 0, ":type": ":{kind}", ":f": ":{f}", ":value": {value}, ":time": 1}}"#)
    };
    for (seen, expected) in [("1", "Pass"), ("2", "Violation")] {
        let entries = [
            ("invoke", "write", "1"),
            ("ok", "write", "1"),
            ("invoke", "read", "null"),
            ("ok", "read", seen),
        ];
        let entries = entries.map(|(kind, f, value)| entry(kind, f, value));
        expect(&entries.join("\n"), expected);
        expect(&format!("[{}]", entries.join(",\n")), expected);
    }
}

#[test]
fn what_a_drain_received_before_it_timed_out_is_checked() {
    for model in [Shape::AtLeastOnceQueue, Shape::UnorderedQueue] {
        let options = Options { model: Some(model), ..Options::default() };
        for (received, rest, expected) in [
            ("[1]", "[]", "Pass"),
            ("[1]", "[1]", "Pass"),
            ("[:timeout]", "[1]", "Pass"),
            ("[9]", "[1]", "Violation"),
        ] {
            let drains = [format!("1 info drain; nil; {received}"), format!("2 ok drain; nil; {rest}")];
            let file = in_turn(&["0 ok enqueue; 1"]) + &in_turn(&drains);
            assert_eq!(outcome_with(&file, &options), expected, "{model}\n{file}");
        }
    }
}

#[test]
fn one_short_set_among_many_does_not_spoil_a_file() {
    let whole = |key| [format!("0 ok add; [{key} 1]"), format!("0 ok read; [{key} nil]; [{key} #{{1}}]")];
    let short =
        in_turn(&["0 ok add; [0 1]", "0 ok read; [0 nil]; [0 #{1}]", "0 ok add; [0 2]", "0 ok add; [0 3]"]);
    for (keys, expected) in [(4, "Invalid"), (5, "Pass")] {
        expect(&(in_turn(&Vec::from_iter((1..=keys).flat_map(whole))) + &short), expected);
    }
}

#[test]
fn an_error_names_the_mark_that_pasting_left() {
    let ours = [
        r#"{"faultline": 1, "model": "register"}"#,
        r#"{"worker": 0, "seq": 0, "key": "a b", "f": "write", "value": 1, "start": 1, "end": 2, "outcome": "ok"}"#,
        r#"{"issued": {"0": 1}}"#,
    ];
    expect(&format!("[{}]", ours.join(",\n")), "line 1: this is Faultline's own format, in one JSON array");
    expect(&ours.join("\n").replace("a b", "a\u{a0}b"), "Pass");
    for file in
        [ours.join("\n"), in_turn(&["0 ok write; 1", "0 ok read; nil; 1"]), RUN.join("\n").replace('\t', " ")]
    {
        expect(&format!("```text\n{file}\n```\n"), "line 1: this is a Markdown code fence");
        expect(&file.replacen(' ', "\u{a0}", 1), "has a no-break space, U+00A0");
        expect(&format!("// from Monday\n{file}\n"), "line 1: this is a comment");
    }
    expect(&RUN.join("\r"), "a carriage return alone");
    expect("", "the file is empty");
}
