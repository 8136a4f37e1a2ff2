//! Jepsen's files of runs that went wrong: interrupted logs, lost results, and nil inside a reply.

use crate::{in_turn, outcome};

#[track_caller]
fn expect(file: &str, expected: &str) {
    let outcome = outcome(file);
    assert!(outcome.contains(expected), "{outcome}\n{file}");
}

/// Jepsen's table of operations in turn, each as its type, function, argument and result.
fn table(operations: &[[&str; 4]]) -> String {
    let rows = |(process, [kind, f, asked, told]): (usize, &[&str; 4])| {
        format!("{process}\t:invoke\t:{f}\t{asked}\n{process}\t:{kind}\t:{f}\t{told}\n")
    };
    operations.iter().enumerate().map(rows).collect()
}

fn logged(lines: &str) -> String {
    lines
        .lines()
        .map(|line| format!("2026-03-04 05:06:07,890{{GMT}}\tINFO\t[main] jepsen.core: {line}\n"))
        .collect()
}

#[test]
fn the_log_of_an_interrupted_run_is_incomplete() {
    let (begins, hook) = ("Relative time begins now\n", "Downloading DB logs before JVM shutdown...\n");
    for (stale, whole) in [("[]", "[4]"), ("0", "4")] {
        for (seen, verdict) in [(stale, "Violation"), (whole, "Pass")] {
            let run = table(&[["ok", "add", "4", "4"], ["ok", "read", "nil", seen]]);
            for (head, tail, expected) in [
                (begins, "Run complete, writing\n", verdict),
                ("", "", verdict),
                (begins, "", "Incomplete"),
                (begins, "Test crashed!\nRunning test:\nRun complete, writing\n", "Incomplete"),
                ("", hook, "Incomplete"),
            ] {
                expect(&logged(&[head, &run, tail].concat()), expected);
            }
        }
    }
}

#[test]
fn a_tables_last_answered_read_may_be_stale_if_the_reads_after_the_load_timed_out() {
    for (seen, expected) in [
        ("[]", "Unknown"),
        ("0", "Unknown"),
        ("[4]", "Pass"),
        ("4", "Pass"),
        ("[4 9]", "Violation"),
        ("99", "Violation"),
    ] {
        let (read, lost) = (["ok", "read", "nil", seen], ["info", "read", "nil", "nil"]);
        expect(&table(&[["ok", "add", "4", "4"], read, ["info", "add", "5", "5"], lost]), expected);
    }
}

fn kafka(polls: &[&str]) -> String {
    let sends = [0, 1, 2].map(|n| format!("0 ok send; [[:send 7 {n}]]; [[:send 7 [{n} {n}]]]"));
    let polls = Vec::from_iter(polls.iter().map(|told| format!("1 ok poll; [[:poll]]; {told}")));
    in_turn(&sends) + &in_turn(&["1 ok assign; [7]"]) + &in_turn(&polls)
}

#[test]
fn a_poll_whose_result_is_missing_may_have_returned_any_message() {
    let [first, last] = [0, 2].map(|n| format!("[[:poll {{7 [[{n} {n}]]}}]]"));
    for lost in ["[[:poll]]", "nil"] {
        expect(&kafka(&[&last, lost]), "Invalid");
        expect(&kafka(&[&first, lost, &last]), "Invalid");
        expect(&kafka(&[&first, &last, lost]), "Violation");
        expect(&kafka(&["[[:poll {7 [[0 0] [2 2]]}]]", lost]), "Violation");
        expect(&kafka(&["[[:poll {7 [[0 9]]}]]", lost]), "Violation");
    }
    let summary = history::read(std::io::Cursor::new(kafka(&["[[:poll]]"])), |_| Ok(())).unwrap();
    let why = summary.caveats.untested.unwrap();
    assert!(why.contains("line 10 is :ok and has no result") && why.contains("history.txt"), "{why}");
}

#[test]
fn nil_for_a_polls_messages_is_an_empty_batch() {
    for empty in ["[[:poll {7 nil}]]", "[[:poll nil]]"] {
        expect(&kafka(&[empty, "[[:poll {7 [[0 0] [1 1] [2 2]], 8 nil}]]"]), "Pass");
        expect(&kafka(&[empty, "[[:poll {7 [[1 1] [2 2]]}]]"]), "Violation");
    }
}

#[test]
fn nil_inside_a_reply_is_a_value_that_nobody_wrote() {
    for (write, read) in [
        ("add; \"nil\"", "read; nil; #{\"nil\" nil}"),
        ("add; \"nil\"", "read; nil; [nil]"),
        ("append; 1", "read; nil; [1 nil]"),
        ("enqueue; 1", "drain; nil; [nil 1]"),
        ("txn; [[:append 1 1] [:append 2 1]]", "txn; [[:r 1 nil]]; [[:r 1 [1 nil]]]"),
        ("send; [[:send 7 1]]; [[:send 7 [0 1]]]", "poll; [[:poll]]; [[:poll {7 [[0 nil]]}]]"),
        ("send; [[:send 7 1]]; [[:send 7 [0 1]]]", "poll; [[:poll]]; [[:poll {7 [[0 1] nil]}]]"),
    ] {
        expect(&in_turn(&[format!("0 ok {write}"), format!("1 ok {read}")]), "Violation");
    }
    expect(&in_turn(&["0 ok add; nil", "1 ok read; nil; #{nil}"]), "nil can be seen but not written");
    expect(&in_turn(&["0 ok generate; nil; 1", "0 ok generate; nil; nil"]), "Unknown");
}

#[test]
fn a_bank_may_answer_with_nil_for_an_account_or_for_all() {
    for (after, expected) in [
        ("{0 3, 1 2}", "Pass"),
        ("nil", "Violation"),
        ("{0 3, 1 2, nil 2}", "Violation"),
        ("{0 3, nil 2}", "Violation"),
        ("{0 3, 1 2, nil nil}", "Unknown"),
    ] {
        let after = format!("0 ok read; nil; {after}");
        expect(
            &in_turn(&["0 ok read; nil; {0 5, 1 0}", "1 ok transfer; {:from 0 :to 1 :amount 2}", &after]),
            expected,
        );
    }
}

#[test]
fn the_nemesiss_value_may_have_several_lines() {
    for value in [
        "#error {\n :cause \"gone\"\n :data {:type :info :f :kill}\n :trace\n [[a b \"c.clj\" 4]]}",
        "\"one\ntwo\"",
        "{n1}",
    ] {
        let nemesis = format!(":nemesis\t:info\t:kill\t{value}\n");
        let file =
            |seen| table(&[["ok", "write", "3", "3"]]) + &nemesis + &table(&[["ok", "read", "nil", seen]]);
        expect(&file("3"), "Pass");
        expect(&file("4"), "Violation");
        expect(&(file("3") + &nemesis), "Pass");
        expect(&(file("3") + &nemesis + "0\t:inv"), "Incomplete");
        expect(&(file("3") + "stray\n"), "this is not an operation");
    }
}

#[test]
fn a_refusal_says_what_the_file_is() {
    let set_up =
        logged("Running test:") + " {:name \"x\"}\njava.io.IOException: no such program\n\tat a.b(c.clj:1)";
    for log in [set_up.clone(), set_up.clone() + "\n", logged(":nemesis\t:info\t:start\tnil")] {
        expect(&log, "this log has no operation");
    }
    let long_set_up = logged(&"waiting for n1\n".repeat(20_000));
    expect(
        &(long_set_up + &logged(&table(&[["ok", "write", "3", "3"], ["ok", "read", "nil", "3"]]))),
        "Pass",
    );
    expect(
        r#"{"level": "INFO", "logger_name": "jepsen.core", "message": "Running test:"}"#,
        "--logging-json",
    );
    for row in ["0,:invoke,:read,nil\n", "0;:invoke;:read;nil\n", "\"0\"\t\":invoke\"\t\":read\"\t\"nil\"\n"]
    {
        expect(row, "only tabs or spaces between them");
    }
}
