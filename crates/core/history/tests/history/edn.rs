//! Jepsen's histories, as it writes them and as they get damaged.

use history::{Model, Outcome};

use crate::{assert_classifications, classification, read};

const FILE: &str = r#"[{:process 0, :type :invoke, :f :read, :value nil} ; opens with nothing to go by
 {:process :nemesis, :type :info, :f :start, :value [:isolated {"n1" #{"n2"}} \] 1/2 ##Inf #inst "2020"]}
 #jepsen.history.Op{:process 1, :type :invoke, :f :write, :value 1, :time 9}
 {:process 0, :type :ok, :f :read, :value nil}
 {:process 2, :type :invoke, :f :cas, :value [1 "two"] #_ :dropped}
 {:process 2, :type :fail, :f :cas, :error "a \"quoted\" ]"}
 {:process 1, :type :info, :f :write, :value :timed-out}
 {:process 3, :type :invoke, :f :write, :value 3}]"#;

/// The model, and each operation in a few words.
fn digest(file: &str) -> (Model, Vec<String>) {
    let (summary, ops) = read(file).unwrap();
    let words = ops.iter().map(|(key, op)| {
        let outcome = match &op.outcome {
            Outcome::Ok { end, reply } => format!("{} {reply:?}", end.0),
            other => format!("{other:?}"),
        };
        format!("{key} {:?} {} {outcome}", op.call, op.start.0)
    });
    (summary.header.model, words.collect())
}

/// Each step, a function with the values of its invocation and its `:ok`, in turn.
fn sequence(steps: &[(&str, &str, &str)]) -> String {
    let entry = |kind, f, value| format!("{{:process 0 :type :{kind} :f :{f} :value {value}}}\n");
    steps.iter().map(|(f, asked, told)| entry("invoke", f, asked) + &entry("ok", f, told)).collect()
}

#[test]
fn position_is_time_and_every_kind_of_completion_has_its_outcome() {
    let expected = [
        "k Read 0 3 Saw(None)",
        r#"k Cas { expect: Some(Int(1)), value: Text("two") } 4 Failed"#,
        "k Write(Int(1)) 2 Unknown",
        "k Write(Int(3)) 7 Unknown",
    ];
    assert_eq!(digest(FILE), (Model::Register, expected.map(String::from).into()));
}

#[test]
fn pairs_are_keys_except_in_a_plain_cas() {
    let (_, plain) = digest(&sequence(&[("cas", "[5 6]", "[5 6]")]));
    assert_eq!(plain, ["k Cas { expect: Some(Int(5)), value: Int(6) } 0 1 Swapped"]);
    let (_, keyed) =
        digest(&sequence(&[("read", "[4 nil]", "[4 nil]"), ("cas", "[5 [nil 6]]", "[5 [nil 6]]")]));
    assert_eq!(keyed, ["4 Read 0 1 Saw(None)", "5 Cas { expect: None, value: Int(6) } 2 3 Swapped"]);
}

#[test]
fn lists_come_plain_or_as_transactions_of_one_step() {
    let plain = sequence(&[("read", "nil", "nil"), ("read", "nil", "[1 2]")]);
    assert_eq!(
        digest(&plain),
        (Model::Append, vec!["k Read 0 1 List([])".into(), "k Read 2 3 List([Int(1), Int(2)])".into()])
    );
    let elle = sequence(&[
        ("txn", "[[:r :x nil]]", "[[:r :x nil]]"),
        ("txn", "[[:append :x 1]]", "[[:append :x 1]]"),
    ]);
    assert_eq!(
        digest(&elle),
        (Model::Append, vec![":x Read 0 1 List([])".into(), ":x Append(Int(1)) 2 3 Done".into()])
    );
    let two_keys = "[[:r 1 nil] [:r 2 nil]]";
    let (model, ops) = digest(&sequence(&[("txn", two_keys, two_keys)]));
    assert_eq!((model, ops.len()), (history::transaction::Settings::default().into(), 1));
    let registers = "[[:w 1 1] [:r 2 nil]]";
    assert_eq!(digest(&sequence(&[("txn", registers, registers)])).0, model);
}

#[test]
fn a_queue_is_first_in_first_out_unless_it_is_drained() {
    assert_eq!(digest(&sequence(&[("enqueue", "1", "1"), ("dequeue", "nil", "1")])).0, Model::FifoQueue);
    let drained = sequence(&[("enqueue", "1", "1"), ("drain", "nil", "[1]")]);
    let (model, ops) = digest(&drained);
    assert_eq!(
        (model, ops[1..].join(", ")),
        (Model::AtLeastOnceQueue, "k Dequeue 2 3 Saw(Some(Int(1))), k Dequeue 2 3 Saw(None)".into())
    );
    assert!(read(&drained).unwrap().0.drained);
    assert!(!read(drained.replace(":ok :f :drain", ":info :f :drain")).unwrap().0.drained);
}

#[test]
fn damage_is_a_gap_or_malformed() {
    let deep = "[".repeat(1_000_000);
    let tags = "#a ".repeat(1_000_000);
    assert_classifications(
        FILE,
        &[
            (
                ":process 0, :type :ok",
                ":process 9, :type :ok",
                "gap: 1 completion with no invocation, the first on line 4",
            ),
            (":process 1, :type :info", ":process 9, :type :info", "gap: 1 completion with no invocation"),
            (":value 3}]", ":value 3}", "gap: the file is cut off"),
            (":value 3}]", ":value 3}]]", "line 8: this bracket closes nothing"),
            (":value 3}", ":value 3 :odd}", "line 8: a map has a key with no value"),
            (":value 3", ":value nil", "line 8: nil can be seen but not written"),
            (":value 3", ":value 1.5", "line 8: this is not a value"),
            (":value 3", ":value 99999999999999999999", "line 8: this is not a value"),
            (":f :write, :value 3", ":f :add, :value 3", "line 8: `:add` does not fit"),
            (":process 3", ":process :other", "line 8: this is not an operation"),
            (":type :fail", ":type :crash", "line 6: `:type` is invalid"),
            (
                ":type :ok, :f :read",
                ":type :ok, :f :write",
                "line 4: this does not complete the invocation on line 1",
            ),
            (
                ":info, :f :write, :value :timed-out",
                ":ok, :f :write, :value 2",
                "line 7: this `:value` is not the one",
            ),
            (":time 9", &deep, "line 3: this is nested too deeply"),
            (":time 9", &tags, "line 3: this is nested too deeply"),
        ],
    );
    assert!(
        classification(sequence(&[("write", "[1 1]", "[1 1]"), ("read", r#"["1" nil]"#, "nil")]))
            .starts_with("line 3: this key")
    );
}

#[test]
fn a_list_of_entries_cut_off_anywhere_has_a_gap() {
    for length in 1..FILE.len() {
        let classification = classification(&FILE[..length]);
        assert!(classification.starts_with("gap"), "cut at {length}: {classification}");
    }
}

/// Each row is a process, and the type, the function and the value of its entry.
fn entries(rows: &[&str]) -> String {
    let entry = |row: &&str| {
        let [process, kind, f, value] = row.splitn(4, ' ').collect::<Vec<_>>()[..] else { panic!("{row}") };
        format!("{{:process {process} :type :{kind} :f :{f} :value {value}}}\n")
    };
    rows.iter().map(entry).collect()
}

#[test]
fn a_file_is_drained_only_if_each_queue_had_a_drain_after_its_last_enqueue() {
    let is_drained = |file: String| read(file).unwrap().0.drained;
    let [a, b] = [("enqueue", "[:a 1]", "[:a 1]"), ("enqueue", "[:b 2]", "[:b 2]")];
    let [drain_a, drain_b] = [("drain", "[:a nil]", "[:a []]"), ("drain", "[:b nil]", "[:b []]")];
    assert!(is_drained(sequence(&[a, drain_a, b, drain_b])));
    assert!(!is_drained(sequence(&[a, b, drain_a])));
    assert!(!is_drained(sequence(&[drain_a, a])));
    assert!(!is_drained(entries(&[
        "0 invoke enqueue 1",
        "1 invoke drain nil",
        "0 ok enqueue 1",
        "1 ok drain []"
    ])));
}

#[test]
fn a_process_that_skips_a_completion_shows_a_gap() {
    for rows in [
        ["0 invoke read nil", "0 invoke read nil"],
        ["0 invoke write 1", "0 fail cas [7 8]"],
        ["0 invoke write 1", "0 fail write 2"],
        ["0 invoke write 1", "0 info cas :timed-out"],
        ["0 invoke write [1 1]", "0 info write [2 1]"],
        ["0 invoke txn [[:r 1 nil] [:append 1 1]]", "0 fail txn [[:r 1 nil] [:append 1 2]]"],
    ] {
        let classification = classification(entries(&rows));
        assert!(classification.starts_with("gap"), "{rows:?}: {classification}");
    }
    for completion in ["0 fail write 1", "0 fail write nil", "0 info write \"timed out\""] {
        assert_eq!(read(entries(&["0 invoke write 1", completion])).unwrap().0.gaps, [""; 0]);
    }
}
