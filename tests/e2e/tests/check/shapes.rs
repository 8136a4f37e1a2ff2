//! `faultline check`, on histories as other tools write them.

use std::fs;
use std::path::Path;

use e2e::verify;
use serde_json::{Value, json};

use crate::{check, faultline, text};

const LINEARIZABLE: &[&str] = &["--consistency", "strict-serializable"];

/// The result. Whatever was decided, `faultline-verify` must confirm.
fn result_at(path: &Path, flags: &[&str]) -> Value {
    let out = tempfile::tempdir().unwrap();
    let (code, result) = check(path, &[flags, &["--out", text(out.path())]].concat());
    assert!(code > 1 || verify(out.path()) == 0, "{result}");
    result
}

fn result(history: &str, flags: &[&str]) -> Value {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, history).unwrap();
    result_at(file.path(), flags)
}

/// The kind of the first violation, or else the verdict, or else the error.
fn finding(result: &Value) -> &str {
    [&result["violations"][0]["kind"], &result["verdict"], &result["error"]]
        .into_iter()
        .find_map(Value::as_str)
        .unwrap()
}

#[track_caller]
fn expect(history: &str, flags: &[&str], expected: &str) {
    let result = result(history, flags);
    assert!(finding(&result).contains(expected), "{expected}: {result}\n{history}");
}

/// Operations in turn, each as `FUNCTION; ASKED` or `FUNCTION; ASKED; TOLD`. A value may be followed by more fields.
fn in_turn(operations: &[&str]) -> String {
    let entries = |operation: &&str| {
        let fields: Vec<&str> = operation.split("; ").collect();
        let entry =
            |kind, value| format!("{{:process 0, :type :{kind}, :f :{}, :value {value}}}\n", fields[0]);
        entry("invoke", fields[1]) + &entry("ok", fields[fields.len() - 1])
    };
    operations.iter().map(entries).collect()
}

#[test]
fn a_key_field_keeps_keys_apart() {
    let history =
        |seen| in_turn(&["write; 1 :key :a", "write; 2 :key :b", &format!("read; nil :key :a; {seen}")]);
    expect(&history(1), &[], "pass");
    expect(&history(2), &[], "corrupt-value");
    expect(&in_turn(&["write; 1 :key :a", "read; nil; 1"]), &[], "line 3: this entry has no key");
    expect(&in_turn(&["write; 1", "read; nil :key :a; 1"]), &[], "line 3: this entry has a `:key`");
    expect(&in_turn(&["write; 1 :key :a; 1 :key :b"]), &[], "line 2: this does not complete");
}

#[test]
fn an_unknown_field_is_refused_until_the_user_ignores_it() {
    let history = in_turn(&["write; 1 :table 7", "read; nil :node \"n1\"; 1"]);
    expect(&history, &[], "line 1: the field `:table` is unknown");
    expect(&history, &["--ignore-field", ":table"], "pass");
}

#[test]
fn a_register_that_is_legal_only_if_it_begins_at_0_needs_a_flag() {
    let history =
        |last| in_turn(&["read; [7 nil]; [7 0]", "cas; [7 [0 3]]", &format!("read; [7 nil]; [7 {last}]")]);
    expect(&history(3), &[], "illegal with `--initial nil` and legal with `--initial 0`");
    expect(&history(3), &["--initial", "0"], "pass");
    expect(&history(3), &["--initial", "nil"], "corrupt-value");
    expect(&history(0), &["--initial", "0"], "stale-read");
    assert_eq!(result(&history(0), &[])["verdict"], "violation");
    expect(&history(3).replace(":ok", ":info"), &["--initial", "0"], "invalid");
    expect(&history(3).replace(":process 0", ":process -1"), &["--initial", "0"], "line 1: worker -1 writes");
    for operations in [["enqueue; 1", "enqueue; 2"], ["append; \"a\"", "get; nil; \"0a\""]] {
        expect(&in_turn(&operations), &["--initial", "0"], "leave out --initial");
    }
}

#[test]
fn transactions_that_are_legal_only_if_registers_begin_at_0_need_a_flag() {
    let history = |last: &str| {
        let read = format!("txn; [[:r 1 nil]]; [[:r 1 {last}]]");
        in_turn(&["txn; [[:r 1 nil] [:w 1 1]]; [[:r 1 0] [:w 1 1]]", &read])
    };
    let zero = &["--initial", "0"];
    expect(&history("1"), &[], "illegal with `--initial nil` and legal with `--initial 0`");
    expect(&history("1"), zero, "pass");
    expect(&history("1"), &["--initial", "nil"], "corrupt-value");
    expect(&history("0"), zero, "G-single-realtime");
    expect(&history("nil"), zero, "corrupt-value");
    expect(&history("nil"), &[], "corrupt-value");
    let rewritten = history("1") + &in_turn(&["txn; [[:w 1 0]]", "txn; [[:r 1 nil]]; [[:r 1 0]]"]);
    expect(&rewritten, &[], "undecided with `--initial 0`");
    expect(&rewritten, zero, "unknown");
    let string = history("1") + &in_turn(&["txn; [[:w 1 \"nil\"]]", "txn; [[:r 1 nil]]"]);
    expect(&string, zero, "unknown");
    expect(&in_turn(&["txn; [[:append 1 1] [:append 1 2]]"]), zero, "leave out --initial");
}

#[test]
fn entries_that_are_out_of_order_by_their_index_are_refused() {
    let history = |[write, written, read, seen]: [i64; 4]| {
        let write = format!("write; 1 :index {write}; 1 :index {written}");
        in_turn(&[&write, &format!("read; nil :index {read}; 1 :index {seen}")])
    };
    for indexes in [[0, 1, 2, 3], [3, 7, 20, 21], [0, 0, 1, 1], [-1; 4]] {
        expect(&history(indexes), &[], "pass");
    }
    expect(&history([2, 3, 0, 1]), &[], "line 3: `:index` falls to 0 from 3 on line 2");
    expect(&history([0, 2, 1, 3]), &[], "line 3: `:index` falls to 1 from 2 on line 2");
    expect(&history([0, 1, 2, 3]).repeat(2), &[], "line 5: `:index` falls");
}

#[test]
fn a_queue_that_is_legal_only_out_of_order_needs_a_flag() {
    let history =
        |last| in_turn(&["enqueue; 5", "enqueue; 6", "dequeue; nil; 6", &format!("dequeue; nil; {last}")]);
    expect(&history("5"), &[], "illegal with `--model fifo-queue` and legal with `--model unordered-queue`");
    expect(&history("5"), &["--model", "unordered-queue"], "pass");
    for (last, model) in [("5", "fifo-queue"), ("6", "unordered-queue"), ("nil", "unordered-queue")] {
        assert_eq!(result(&history(last), &["--model", model])["verdict"], "violation", "{last}");
    }
}

#[test]
fn a_failed_drain_matters_only_if_a_message_is_missing() {
    let history = |drained| {
        let failed = in_turn(&["drain; nil"]).replace(":ok", ":fail");
        in_turn(&["enqueue; 1", "enqueue; 2"]) + &failed + &in_turn(&[&format!("drain; nil; {drained}")])
    };
    expect(&history("[2 1]"), &[], "pass");
    expect(&history("[2]"), &[], "invalid");
}

#[test]
fn each_syntax_gives_the_same_witness_with_its_own_lines() {
    let rows = [("write", "4", "4"), ("write", "5", "5"), ("read", "nil", "4"), ("read", "nil", "5")];
    let entries = || rows.iter().flat_map(|&(f, asked, told)| [("invoke", f, asked), ("ok", f, told)]);
    let objects = (0..).zip(entries()).map(|(index, (kind, f, value))| {
        json!({"index": index, "process": 3, "type": kind, "f": f, "value": value.parse::<i64>().ok()})
    });
    let objects: Vec<Value> = objects.collect();
    let table = |prefix: &str| -> String {
        entries().map(|(kind, f, value)| format!("{prefix}3\t:{kind}\t:{f}\t{value}\n")).collect()
    };
    let lines: String = objects.iter().map(|object| format!("{object}\n")).collect();
    let nemesis = ":nemesis\t:info\t:start\t[:isolated {\"n1\" #{}}]\tan error\n\tat its second line\n";
    for (file, line, index) in [
        (lines, 5, json!(4)),
        (serde_json::to_string(&objects).unwrap(), 1, json!(4)),
        (serde_json::to_string_pretty(&objects).unwrap(), 30, json!(4)),
        (table(""), 5, json!(null)),
        (nemesis.to_owned() + &table("").replace('\n', "\r\n"), 7, json!(null)),
        (table("INFO  jepsen.util - "), 5, json!(null)),
    ] {
        let result = result(&file, &[]);
        let read = &result["violations"][0]["witness"][2];
        assert_eq!(
            (finding(&result), &read["line"], &read["index"]),
            ("stale-read", &line.into(), &index),
            "{file}"
        );
    }
    expect(&(table("") + "3\t:invoke\t:wr"), &[], "incomplete");
    expect(&("A title\n".to_owned() + &table("")), &[], "line 1: this is not an operation");
    expect(&(table("") + "something else\n"), &[], "line 9: this is not an operation");
}

#[test]
fn a_jepsen_runs_folder_is_checked_and_the_summary_gives_lines() {
    let folder = tempfile::tempdir().unwrap();
    assert!(finding(&result_at(folder.path(), &[])).contains("nor a folder with a history.edn"));
    fs::write(folder.path().join("history.txt"), "0\t:invoke\t:read\tnil\n0\t:ok\t:read\tnil\n").unwrap();
    assert_eq!(finding(&result_at(folder.path(), &[])), "pass");
    fs::write(folder.path().join("history.edn"), in_turn(&["write; 1", "read; nil :index 2; 9"])).unwrap();
    let summary = String::from_utf8(faultline("check", folder.path(), &[]).stdout).unwrap();
    assert!(summary.contains("lines 3 and 4, :index 2") && !summary.contains("took"), "{summary}");
}

#[test]
fn flat_short_and_versioned_forms_are_read() {
    let flat = |seen| in_turn(&["cas; [:x nil 1]", "cas; [:x 1 2]", &format!("read; [:x nil]; [:x {seen}]")]);
    expect(&flat(2), &[], "pass");
    expect(&flat(1), &[], "stale-read");
    let short = |seen| {
        in_turn(&[
            "txn; [[:append 1 1] [:append 2 1]]",
            &format!("txn; [[:r 1] [:r 2]]; [[:r 1 [1]] [:r 2 {seen}]]"),
        ])
    };
    expect(&short("[1]"), &["--consistency", "serializable"], "pass");
    expect(&short("[]"), &["--consistency", "serializable"], "G-single");
    let versioned = |version| {
        in_turn(&[
            "write; [nil 3]; [1 3]",
            "cas; [nil [3 3]]; [2 [3 3]]",
            &format!("read; [nil nil]; [{version} 3]"),
        ])
    };
    expect(&versioned(2), &[], "pass");
    expect(&versioned(1), &[], "revision-regression");
}

#[test]
fn elles_registers_and_read_committed_are_checked() {
    let history = |write: &str, first: &str, second: &str| {
        let read = format!("txn; [[:r :x nil] [:r :y nil]]; [[:r :x {first}] [:r :y {second}]]");
        in_turn(&[&format!("txn; [[{write} :x 1] [{write} :x 2] [{write} :y 3]]"), &read])
    };
    for (write, part, whole, other) in [(":w", "1", "2", "3"), (":append", "[1]", "[1 2]", "[3]")] {
        for (first, second, level, expected) in [
            (whole, other, "strict-serializable", "pass"),
            ("nil", "nil", "strict-serializable", "G-single-realtime"),
            ("nil", "nil", "serializable", "pass"),
            (whole, "nil", "snapshot-isolation", "G-single"),
            (whole, "nil", "read-committed", "pass"),
            (part, other, "read-committed", "G1b"),
        ] {
            expect(&history(write, first, second), &["--consistency", level], expected);
        }
    }
}

#[test]
fn sets_counters_banks_and_ids_are_told_apart_by_their_operations() {
    let transfer = "transfer; {:from 0, :to :b, :amount 2}";
    for (earlier, last, legal, illegal, anomaly) in [
        (["add; 1", "add; 2"], "read; nil", "#{2 1}", "#{2}", "lost-write"),
        (["read; nil; []", "add; \"a\""], "read; nil", "[\"a\"]", "[\"a\" \"a\"]", "duplicate"),
        (["add; [7 1]", "add; [8 2]"], "read; [7 nil]", "[7 #{1}]", "[7 #{1 2}]", "corrupt-value"),
        (["add; 5", "add; -2"], "read; nil", "3", "4", "wrong-sum"),
        (["read; nil; 0", "add; 5"], "read; nil", "5", "0", "lost-write"),
        (["read; nil; {0 5, :b 0}", transfer], "read; nil", "{\"0\" 3, :b 2}", "{0 3, :b 0}", "wrong-total"),
        (["read; nil; {0 5, :b 0}", transfer], "read; nil", "{:b 2, 0 3}", "{0 5, :b 0}", "wrong-sum"),
        (
            ["generate; nil; 1", "generate; nil; [\"n1\" 1]"],
            "generate; nil",
            "\"1\"",
            "[\"n1\" 1]",
            "duplicate",
        ),
    ] {
        for (told, expected) in [(legal, "pass"), (illegal, anomaly)] {
            let mut history = in_turn(&[earlier[0], earlier[1], &format!("{last}; {told}")]);
            if earlier[1] == "add; [8 2]" {
                history += &in_turn(&["read; [8 nil]; [8 #{2}]"]);
            }
            expect(&history, LINEARIZABLE, expected);
            // Those balances are only stale.
            expect(&history, &[], if told == "{0 5, :b 0}" { "pass" } else { expected });
        }
    }
    expect(&in_turn(&["read; nil; {0 5}", "transfer; {:from 0}"]), &[], "line 3: a transfer needs");
}

#[test]
fn sets_counters_and_banks_may_have_stale_reads_unless_the_flag_forbids_them() {
    let transfer = "transfer; {:from 0, :to 1, :amount 2}";
    let pending = in_turn(&["add; 5"]).replace(":ok", ":info").replace(":process 0", ":process 1");
    let (before, after) = ("read; nil; {0 5, 1 0}", "read; nil; {0 3, 1 2}");
    for (stale, legal, illegal, anomaly) in [
        (in_turn(&["add; 1", "read; nil; #{}", "add; 2"]), "#{1 2}", "#{1}", "lost-write"),
        (pending + &in_turn(&["read; nil; 5", "read; nil; 0"]), "5", "6", "wrong-sum"),
        (in_turn(&["add; 5", "read; nil; 0"]), "5 :final? true", "0 :final? true", "lost-write"),
        (in_turn(&[before, transfer, after, before]), "{0 3, 1 2}", "{0 3, 1 0}", "wrong-total"),
        (in_turn(&[before, transfer, after, before]), "{0 3, 1 2}", "{0 3, 7 2}", "wrong-sum"),
    ] {
        let history = |told| stale.clone() + &in_turn(&[&format!("read; nil; {told}")]);
        expect(&history(legal), &[], "pass");
        expect(&history(illegal), &[], anomaly);
        assert_eq!(result(&history(legal), LINEARIZABLE)["verdict"], "violation", "{stale}");
    }
}

#[test]
fn at_read_committed_a_store_may_buffer_appends_until_the_commit() {
    let history = |seen: &str| {
        in_turn(&[
            &format!("txn; [[:append :x 1] [:r :x] [:r :x]]; [[:append :x 1] [:r :x [1]] [:r :x {seen}]]"),
            "txn; [[:append :x 2] [:r :x]]; [[:append :x 2] [:r :x [2]]]",
            "txn; [[:r :x]]; [[:r :x [2 1]]]",
        ])
    };
    for (seen, expected) in [("[1]", "pass"), ("[2 1]", "pass"), ("[2]", "internal"), ("[1 2]", "internal")] {
        expect(&history(seen), &["--consistency", "read-committed"], expected);
    }
    assert_eq!(result(&history("[1]"), &["--consistency", "snapshot-isolation"])["verdict"], "violation");
}

#[test]
fn an_aborted_read_is_confirmed_although_its_writer_sent_that_value_to_two_keys() {
    let aborted = in_turn(&["txn; [[:append :x 1] [:append :y 1]]"]).replace(":ok", ":fail");
    expect(&(aborted + &in_turn(&["txn; [[:r :y]]; [[:r :y [1]]]"])), &[], "G1a");
}

#[test]
fn a_bank_that_is_legal_only_with_overdrafts_needs_a_flag() {
    let history =
        in_turn(&["read; nil; {0 1}", "transfer; {:from 0, :to 1, :amount 2}", "read; nil; {0 -1, 1 2}"]);
    expect(&history, &[], "illegal with `--model bank` and legal with `--model bank-with-overdrafts`");
    expect(&history, &["--model", "bank"], "negative-balance");
    expect(&history, &["--model", "bank-with-overdrafts"], "pass");
}

#[test]
fn kafkas_polls_are_checked_against_its_sends() {
    let history = |polls: &[&str]| {
        let sends = (1..=3).map(|n| format!("send; [[:send 9 {n}]]; [[:send 9 [{} {n}]]]", 2 * n));
        let poll = |it: &&str| {
            if it.contains(';') { it.to_string() } else { format!("poll; [[:poll]]; [[:poll {{9 {it}}}]]") }
        };
        let operations: Vec<String> = sends.chain(polls.iter().map(poll)).collect();
        in_turn(&operations.iter().map(String::as_str).collect::<Vec<_>>())
    };
    let (assign, all) = ("assign; [9]", "[[2 1] [4 2] [6 3]]");
    let rewind = "assign; [9] :seek-to-beginning? true; [9]";
    expect(&history(&[assign, "[[2 1]]", "[]", "[[4 2] [6 3]]", rewind, all]), &[], "pass");
    expect(&history(&[assign, all, "assign; [8]", assign, all]), &[], "pass");
    expect(&history(&[assign, all, "assign; [8 9]", all]), &[], "reordered");
    expect(&history(&[all, assign, "[[2 1]]", "assign; [8 9]", "[[6 3]]"]), &[], "skipped-message");
    let two_polls = "poll; [[:poll] [:poll]]; [[:poll {9 [[2 1]]}] [:poll {9 [[6 3]]}]]";
    expect(&history(&[all, two_polls]), &[], "unknown");
    let unknown_send =
        in_turn(&["send; [[:send 8 7]]"]).replace(":ok", ":info").replace(":process 0", ":process 1");
    expect(&(unknown_send + &history(&[all, "poll; [[:poll]]; [[:poll {8 [[0 7]]}]]"])), &[], "pass");
    expect(&history(&["subscribe; [9]", "[[6 3]]", "[[2 1] [4 2]]"]), &[], "pass");
    expect(&history(&[assign, "[[2 1]]"]), &[], "invalid");
    expect(&history(&[assign, "[[4 2] [6 3]]"]), &[], "lost-write");
    expect(&history(&[all, assign, "[[2 1]]", "[[6 3]]"]), &[], "skipped-message");
    expect(&history(&[assign, all, "[[4 2]]"]), &[], "reordered");
}

#[test]
fn a_table_does_not_say_whether_a_counter_may_be_stale_before_its_last_reads() {
    let table = |counts: [i64; 2]| {
        let reads = counts.map(|count| format!("0\t:invoke\t:read\tnil\n0\t:ok\t:read\t{count}\n"));
        format!("0\t:invoke\t:add\t3\n0\t:ok\t:add\t3\n{}", reads.concat())
    };
    for (counts, expected) in
        [([3, 3], "pass"), ([0, 3], "unknown"), ([0, 0], "lost-write"), ([4, 3], "wrong-sum")]
    {
        expect(&table(counts), &["--model", "counter"], expected);
    }
}

#[test]
fn a_file_whose_writes_were_never_read_is_no_pass() {
    for (write, read, seen) in [
        ("add; 1", "read; nil", "#{1}"),
        ("add; 1", "read; nil", "1"),
        ("write; 1", "read; nil", "1"),
        ("append; 1", "read; nil", "[1]"),
        ("txn; [[:append 1 1] [:append 2 1]]", "txn; [[:r 1 nil]]", "[[:r 1 [1]]]"),
    ] {
        expect(&in_turn(&[write, &format!("{read}; {seen}")]), &[], "pass");
        expect(&in_turn(&[write]), &[], "invalid");
        expect(&(in_turn(&[write]) + &in_turn(&[read]).replace(":ok", ":fail")), &[], "invalid");
    }
    expect(&in_turn(&["read; nil; #{}", "add; 1"]), LINEARIZABLE, "invalid");
    let one_key_read = in_turn(&["add; [7 1]", "add; [8 2]", "read; [7 nil]; [7 #{1}]"]);
    for flags in [&[][..], LINEARIZABLE] {
        expect(&one_key_read, flags, "invalid");
        expect(
            &(one_key_read.clone() + &in_turn(&["read; [8 nil]"]).replace(":ok", ":info")),
            flags,
            "invalid",
        );
    }
    for (seen, expected) in [("#{}", "invalid"), ("#{1}", "invalid"), ("#{1 9}", "corrupt-value")] {
        let load = in_turn(&["add; 1", &format!("read; nil; {seen}"), "add; 2"]);
        expect(&(load + &in_turn(&["final-read; nil"]).replace(":ok", ":fail")), &[], expected);
    }
}

#[test]
fn a_set_whose_adds_mostly_came_after_its_last_read_is_no_pass() {
    for flags in [&[][..], LINEARIZABLE] {
        expect(&in_turn(&["add; 1", "read; nil; #{1}", "add; 2", "add; 3"]), flags, "invalid");
        expect(&in_turn(&["add; 1", "add; 2", "read; nil; #{1 2}", "add; 3"]), flags, "pass");
    }
}

#[test]
fn one_slow_read_does_not_cover_the_adds_that_began_during_it() {
    let read = |kind, value| format!("{{:process 1, :type :{kind}, :f :read, :value {value}}}\n");
    expect(&(read("invoke", "nil") + &in_turn(&["add; 1", "add; 2"]) + &read("ok", "#{}")), &[], "invalid");
}

#[test]
fn a_bank_needs_a_read_on_each_side_of_a_transfer_and_every_final_read_must_show_it() {
    let (before, transfer) = ("read; nil; {0 5, 1 0}", "transfer; {:from 0, :to 1, :amount 2}");
    let (after, short) = ("final-read; nil; {0 3, 1 2}", "final-read; nil; {0 5, 1 0}");
    expect(&in_turn(&[before, transfer, after]), &[], "pass");
    expect(&in_turn(&[before, transfer, short, after]), &[], "wrong-sum");
    expect(&in_turn(&[before, transfer, "read; nil; {0 0, 1 5}", after]), &[], "wrong-sum");
    for unread in [&[transfer][..], &[before, transfer], &[transfer, after, after]] {
        expect(&in_turn(unread), &[], "invalid");
    }
    expect(&(in_turn(&[transfer]) + &in_turn(&["read; nil"]).replace(":ok", ":fail")), &[], "invalid");
    let witness =
        result(&in_turn(&[before, transfer, before, short]), &[])["violations"][0]["witness"].take();
    assert_eq!(witness[2]["line"], 7, "the witness ends with the final read: {witness}");
}

#[test]
fn each_final_read_of_a_set_must_have_every_value() {
    for (seen, expected) in [("#{}", "violation"), ("#{1}", "pass")] {
        let history = in_turn(&["add; 1", &format!("final-read; nil; {seen}"), "final-read; nil; #{1}"]);
        assert_eq!(result(&history, &[])["verdict"], expected);
    }
}

#[test]
fn a_model_that_allows_stale_reads_is_not_passed_as_strict_serializable() {
    let queue = in_turn(&["enqueue; 1", "drain; nil; [1 1]"]);
    expect(&queue, &[], "pass");
    assert_eq!(crate::elle::exit_code(&queue, LINEARIZABLE), 2);
}

#[test]
fn a_log_has_other_lines_than_its_operations() {
    for prefix in
        ["2026-05-04 10:00:00,000{GMT}\tINFO\t[jepsen worker 0] jepsen.util: ", "INFO  jepsen.util - "]
    {
        let log = |seen: &str| {
            let lines = [
                "Running test:\n {:concurrency 2,\n 0 :ok :write 5}",
                "0\t:invoke\t:write\t3",
                ":nemesis\t:info\t:start\tCut off {n1",
                "0\t:ok\t:write\t3",
                "1\t:invoke\t:read\tnil",
                &format!("1\t:ok\t:read\t{seen}"),
                "{:valid? true, :type :ok :f :read}\n\nEverything looks good!",
            ];
            lines.map(|line| format!("{prefix}{line}\n")).concat()
        };
        expect(&log("3"), &[], "pass");
        expect(&log("5"), &[], "corrupt-value");
        expect(&(log("3") + "1 :invoke :read nil\n1 :ok :read 5\n"), &[], "corrupt-value");
        expect(&log(""), &[], "line 8: this is not an operation");
    }
}

#[test]
fn an_id_may_be_any_number_or_a_map() {
    for (one, same, other) in [
        ("17000000000000000001N", "17000000000000000001", "17000000000000000002"),
        ("0.5", "0.50", "0.25"),
        ("1700000000.123456769", "1700000000.123456769", "1700000000.123456789"),
        ("{:node 1, :count 2}", "{:count 2, :node 1}", "{:node 2, :count 1}"),
    ] {
        let ids = |second| in_turn(&[&format!("generate; nil; {one}"), &format!("generate; nil; {second}")]);
        expect(&ids(other), &[], "pass");
        expect(&ids(same), &[], "duplicate");
    }
}

#[test]
fn a_banks_read_may_be_a_vector_and_a_nil_balance_is_the_stores_error() {
    for (before, after, expected) in [
        ("[20 20]", "[16 24]", "pass"),
        ("[20]", "[20]", "beyond"),
        ("[20 20 20]", "[16 20 20]", "wrong-total"),
        ("{0 20, 1 20}", "{0 16, 1 nil}", "wrong-total"),
        ("{0 4, 1 20}", "{0 nil, 1 24}", "unknown"),
    ] {
        let [before, after] = [before, after].map(|balances| format!("read; nil; {balances}"));
        expect(&in_turn(&[&before, "transfer; {:from 0, :to 1, :amount 4}", &after]), &[], expected);
    }
}

#[test]
fn a_counters_stale_read_is_not_blamed_on_the_next_read() {
    expect(&in_turn(&["add; 2", "read; nil; 0", "read; nil; 2"]), LINEARIZABLE, "stale-read");
}

#[test]
fn an_explanation_quotes_only_the_start_of_a_long_value() {
    let result = result(&in_turn(&["write; 1", &format!("read; nil; {:?}", "é".repeat(100_000))]), &[]);
    assert!(result["violations"][0]["explanation"].as_str().unwrap().len() < 5000);
    assert!(result["violations"][0]["witness"].to_string().len() > 200_000);
}

#[test]
fn a_skipped_message_is_neither_expired_nor_lost_if_it_is_polled_later() {
    let polled = |later: &[&str]| {
        let sends = [0, 1].map(|at| format!("send; [[:send 3 2{at}]]; [[:send 3 [{at} 2{at}]]]"));
        let poll = "poll; [[:poll]]; [[:poll {3 [[1 21]]}]]";
        let other = in_turn(later).replace(":process 0", ":process 1");
        result(&(in_turn(&[&sends[0], &sends[1], "assign; [3]", poll]) + &other), &[])
    };
    let lost = polled(&[]);
    assert!(finding(&lost) == "lost-write" && !lost.to_string().contains("retention removed"), "{lost}");
    let later = [
        "send; [[:send 3 22]]; [[:send 3 [2 22]]]",
        "assign; [3]",
        "poll; [[:poll]]; [[:poll {3 [[0 20] [2 22]]}]]",
    ];
    assert_eq!(finding(&polled(&later)), "skipped-message");
}

#[test]
fn long_messages_that_begin_alike_are_told_apart() {
    let [one, other] = ["1", "2"].map(|end| format!("{:?}", "a".repeat(2000) + end));
    let ops = [format!("enqueue; {one}"), format!("enqueue; {other}"), format!("dequeue; nil; {other}")];
    expect(&in_turn(&ops.each_ref().map(String::as_str)), &["--model", "unordered-queue"], "pass");
}

#[test]
fn a_counters_earlier_reads_do_not_count_if_its_final_reads_go_unanswered() {
    let load = in_turn(&["add; 6", "read; nil; 0", "read; nil; 6"]);
    for read in ["read; nil :final? true", "final-read; nil"] {
        for kind in [":info", ":fail"] {
            expect(&(load.clone() + &in_turn(&[read]).replace(":ok", kind)), &[], "invalid");
        }
    }
}

#[test]
fn a_table_that_may_be_cut_within_its_last_value_is_incomplete() {
    let table = |value: &str, seen: &str| {
        format!("0 :invoke :write {value}\n0 :ok :write {value}\n1 :invoke :read nil\n1 :ok :read {seen}")
    };
    expect(&table("358", "358\n"), &[], "pass");
    expect(&table("358", "35"), &[], "incomplete");
    expect(&table("\"a\"", "\"a\""), &[], "pass");
    expect(&table("358", "358\n1 :invoke :read nil"), &[], "pass");
}

mod etcd {
    use super::*;

    fn put(key: &str, value: &str) -> Value {
        json!({"Type": "put-operation", "Put": {"Key": key, "Value": {"Value": value, "Hash": 0}, "LeaseID": 0}})
    }

    /// A transaction that ran at `time`.
    fn txn(time: i64, conditions: Value, puts: &[Value], revision: i64) -> Value {
        let input = json!({"Type": "txn", "Txn": {"Conditions": conditions, "OperationsOnSuccess": puts}});
        let results = vec![json!({"Deleted": 0}); puts.len()];
        let output = json!({"Txn": {"Failure": false, "Results": results}, "Revision": revision, "Persisted": false, "Error": ""});
        json!({"ClientId": 1, "Input": input, "Call": time, "Output": output, "Return": time + 10})
    }

    fn range(time: i64, found: &[(&str, &str, i64)], revision: i64) -> Value {
        let pair = |&(key, value, at): &(&str, &str, i64)| json!({"Key": key, "Value": {"Value": value}, "ModRevision": at});
        let input = json!({"Type": "range", "Range": {"Start": "a", "End": "z", "Limit": 0, "Revision": 0}});
        let output =
            json!({"Range": {"KVs": found.iter().map(pair).collect::<Vec<_>>()}, "Revision": revision});
        json!({"ClientId": 2, "Input": input, "Call": time, "Output": output, "Return": time + 10})
    }

    fn file(requests: &[&Value]) -> String {
        requests.iter().map(|request| format!("{request:#}\n")).collect()
    }

    #[test]
    fn a_range_must_see_a_transaction_whole_although_they_overlap() {
        let both = txn(0, json!(null), &[put("a", "1"), put("b", "2")], 2);
        expect(&file(&[&both, &range(5, &[("a", "1", 2), ("b", "2", 2)], 2)]), &[], "pass");
        expect(&file(&[&both, &range(5, &[], 1)]), &[], "pass");
        assert_eq!(result(&file(&[&both, &range(5, &[("a", "1", 2)], 2)]), &[])["verdict"], "violation");
        assert_eq!(result(&file(&[&both, &range(20, &[], 1)]), &[])["verdict"], "violation");
    }

    #[test]
    fn a_condition_is_checked_and_an_unanswered_put_may_take_effect() {
        let (first, second) =
            (txn(0, json!(null), &[put("a", "1")], 2), txn(20, json!(null), &[put("a", "2")], 3));
        let swap =
            |expected| txn(40, json!([{"Key": "a", "ExpectedRevision": expected}]), &[put("a", "3")], 4);
        expect(&file(&[&first, &second, &swap(3)]), &[], "pass");
        assert_eq!(result(&file(&[&first, &second, &swap(2)]), &[])["verdict"], "violation");
        let mut lost = swap(3);
        (lost["Output"], lost["Return"]) = (json!({"Error": "context deadline exceeded"}), json!(-1));
        expect(&file(&[&first, &second, &lost, &range(60, &[("a", "3", 4)], 4)]), &[], "pass");
    }

    #[test]
    fn revisions_that_fall_across_keys_are_no_pass() {
        let [a, b] =
            [(0, "a", 3), (20, "b", 2)].map(|(time, key, at)| txn(time, json!(null), &[put(key, "1")], at));
        expect(&file(&[&a, &b]), &[], "unknown");
    }

    fn puts_in_turn() -> [Value; 3] {
        [("a", "1", 2), ("b", "2", 3), ("a", "3", 4)]
            .map(|(key, value, at)| txn(100 * at, json!(null), &[put(key, value)], at))
    }

    #[test]
    fn a_read_of_a_revision_that_the_store_had_not_reached_is_a_violation() {
        for (time, asked, reached, expected) in [
            (500, 4, 4, "pass"),
            (395, 4, 4, "pass"),
            (350, 4, 4, "future-read"),
            (500, 9, 4, "corrupt-value"),
        ] {
            let mut read = range(time, &[("a", "3", 4), ("b", "2", 3)], reached);
            read["Input"]["Range"]["Revision"] = json!(asked);
            expect(&(file(&puts_in_turn().each_ref()) + &file(&[&read])), &[], expected);
        }
    }

    #[test]
    fn a_range_returns_only_what_it_asked_for() {
        let (a, b) = (("a", "3", 4), ("b", "2", 3));
        for (end, limit, found, expected) in [
            ("c", 2, &[a, b][..], "pass"),
            ("\0", 0, &[a, b], "pass"),
            ("b", 0, &[a, b], "corrupt-value"),
            ("", 0, &[b], "corrupt-value"),
            ("c", 1, &[a, b], "corrupt-value"),
            ("c", 0, &[a, b, b], "corrupt-value"),
        ] {
            let mut read = range(500, found, 4);
            read["Input"]["Range"] = json!({"Start": "a", "End": end, "Limit": limit});
            expect(&(file(&puts_in_turn().each_ref()) + &file(&[&read])), &[], expected);
        }
    }

    #[test]
    fn a_reports_watches_are_checked() {
        let event = |key, value, at| json!({"Type": "put-operation", "Key": key, "Value": {"Value": value}, "Revision": at});
        let (first, second, third) = (event("a", "1", 2), event("b", "2", 3), event("a", "3", 4));
        let after = |value| {
            let mut event = third.clone();
            event["PrevValue"] = json!({"Value": {"Value": value}, "ModRevision": 2});
            event
        };
        let with = |events: &[&Value]| json!({"Events": events, "Time": 900});
        let progress = |at| json!({"IsProgressNotify": true, "Revision": at, "Time": 900});
        for (prefix, from, responses, verdict) in [
            ("", 1, vec![progress(1), with(&[&first]), with(&[&second, &after("1")]), progress(4)], "pass"),
            ("", 0, vec![with(&[&second]), json!({"Error": "compacted"})], "pass"),
            ("a", 2, vec![with(&[&first, &third])], "pass"),
            ("", 2, vec![with(&[&first, &third])], "violation"),
            ("", 2, vec![with(&[&second])], "violation"),
            ("", 0, vec![with(&[&first]), progress(3)], "violation"),
            ("", 0, vec![with(&[&first]), with(&[&first])], "violation"),
            ("", 2, vec![with(&[&second, &first, &third])], "violation"),
            ("", 0, vec![progress(4), progress(3)], "violation"),
            ("a", 2, vec![with(&[&first, &second])], "violation"),
            ("", 0, vec![with(&[&event("a", "1", 4)])], "violation"),
            ("", 0, vec![with(&[&after("2")])], "violation"),
            (
                "",
                0,
                vec![with(&[&first, &json!({"Type": "delete-operation", "Key": "c", "Revision": 2})])],
                "violation",
            ),
            ("", 0, vec![json!({"Events": [third], "Time": 350})], "violation"),
        ] {
            let report = tempfile::tempdir().unwrap();
            let watch = json!({"Request": {"Key": prefix, "WithPrefix": true, "Revision": from}, "Responses": responses});
            for (client, name, text) in [
                ("client-1", "watch.json", file(&[&watch])),
                ("client-2", "operations.json", file(&puts_in_turn().each_ref())),
            ] {
                fs::create_dir(report.path().join(client)).unwrap();
                fs::write(report.path().join(client).join(name), text).unwrap();
            }
            assert_eq!(result_at(report.path(), &[])["verdict"], verdict, "{watch}");
        }
    }

    #[test]
    fn a_report_is_checked_with_all_its_clients() {
        let report = tempfile::tempdir().unwrap();
        let requests = [txn(0, json!(null), &[put("a", "1")], 2), range(20, &[("a", "1", 2)], 2)];
        let path = |client| report.path().join(format!("client-{client}/operations.json"));
        for (client, request) in requests.iter().enumerate() {
            fs::create_dir(path(client).parent().unwrap()).unwrap();
            fs::write(path(client), file(&[request])).unwrap();
        }
        assert_eq!(finding(&result_at(report.path(), &[])), "pass");
        assert!(finding(&result_at(&path(1), &[])).contains("give the whole report"));
        for client in [0, 1] {
            fs::write(path(client), "").unwrap();
            assert_eq!(finding(&result_at(report.path(), &[])), "incomplete");
        }
    }
}
