//! The textbook anomalies get their usual names, at exactly the levels that forbid them.

use std::io::Cursor;

use checker::{CheckResult, Coverage, Limits};
use history::transaction::{Call, Isolation, Reply, Settings, Step, StepResult};
use history::{Counts, KeyHistory, Op, Outcome};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use synthetic::transaction::Recipe;

use crate::check;

/// Transactions in Elle's notation, each ending before the next begins.
fn in_sequence(transactions: &[&str]) -> Vec<Op> {
    let entries = |steps: &&str| {
        let (outcome, steps) = steps.split_once(' ').unwrap();
        [":invoke", outcome].map(|kind| format!("{{:process 0 :type {kind} :value [{steps}]}}\n")).concat()
    };
    let (file, mut ops) = (transactions.iter().map(entries).collect::<String>(), Vec::new());
    history::read(Cursor::new(file), |entry| {
        ops.push(entry.op.clone());
        Ok(())
    })
    .unwrap();
    ops
}

/// In the order of [`Isolation::ALL`].
#[track_caller]
fn assert_verdicts(transactions: &[&str], expected: [&str; 4]) {
    let verdict = |isolation| match check(isolation, &in_sequence(transactions)) {
        CheckResult::Legal { .. } => "legal",
        CheckResult::Illegal { kind, .. } => kind.name(),
        CheckResult::Undecided { .. } => "unknown",
    };
    assert_eq!(Isolation::ALL.map(verdict), expected);
}

#[test]
fn anomalies_that_every_level_forbids() {
    let both = ":ok [:append :x 1] [:append :y 1]";
    assert_verdicts(
        &[both, ":ok [:append :x 2] [:append :y 2]", ":ok [:r :x [1 2]]", ":ok [:r :y [2 1]]"],
        ["G0"; 4],
    );
    assert_verdicts(&[":fail [:append :x 1]", ":ok [:r :x [1]]"], ["G1a"; 4]);
    assert_verdicts(&[":ok [:append :x 1] [:append :x 2]", ":ok [:r :x [1]]"], ["G1b"; 4]);
    assert_verdicts(&[":ok [:append :x 1] [:r :y [1]]", ":ok [:append :y 1] [:r :x [1]]"], ["G1c"; 4]);
    assert_verdicts(&[both, ":ok [:r :x [1]] [:r :y []]"], ["G-single"; 4]);
    assert_verdicts(&[":info [:append :x 1] [:append :y 1]", ":ok [:r :x [1]] [:r :y []]"], ["G-single"; 4]);
    assert_verdicts(&[":ok [:r :x []] [:append :x 1]", ":ok [:r :x []] [:append :x 2]"], ["lost-update"; 4]);
    assert_verdicts(&[":ok [:append :x 1] [:r :x []]"], ["internal"; 4]);
    let long_fork = [
        ":ok [:append :x 1]",
        ":ok [:append :y 1]",
        ":ok [:r :x [1]] [:r :y []]",
        ":ok [:r :x []] [:r :y [1]]",
    ];
    assert_verdicts(&long_fork, ["G-nonadjacent"; 4]);
}

#[test]
fn a_writer_that_is_illegal_alone_is_the_whole_witness() {
    let mut ops = in_sequence(&[":ok [:append :x 1] [:append :x 2] [:r :x []]", ":ok [:r :x [1]]"]);
    // The intermediate read is then found first.
    ops.reverse();
    let check_result = check(Isolation::Serializable, &ops);
    assert!(matches!(check_result, CheckResult::Illegal { witness, .. } if witness == ops[1..]));
}

#[test]
fn two_lists_that_disagree_in_a_readers_own_append_are_the_whole_witness() {
    let ops = in_sequence(&[
        ":ok [:append :x 8] [:r :z [1]] [:append :y 6]",
        ":ok [:r :y [2 3]]",
        ":ok [:append :y 2] [:append :z 1] [:r :x []]",
        ":ok [:append :z 5] [:append :x 4] [:r :z [5]] [:append :y 3]",
    ]);
    for isolation in [Isolation::SnapshotIsolation, Isolation::Serializable] {
        assert!(matches!(check(isolation, &ops), CheckResult::Illegal { witness, .. } if witness.len() == 2));
    }
}

#[test]
fn write_skew_is_snapshot_isolated() {
    let write_skew = [":ok [:r :x []] [:append :y 1]", ":ok [:r :y []] [:append :x 1]"];
    assert_verdicts(&write_skew, ["G2-item", "G2-item", "G-single-realtime", "legal"]);
}

#[test]
fn a_stale_read_needs_real_time() {
    let stale = [":ok [:append :x 1]", ":ok [:r :x []]"];
    assert_verdicts(&stale, ["G-single-realtime", "legal", "G-single-realtime", "legal"]);
    assert_verdicts(&[":info [:append :x 1]", ":ok [:r :x []]", ":ok [:r :x [1]]"], ["legal"; 4]);
}

#[test]
fn unread_appends_that_must_overlap_break_snapshot_isolation() {
    let skew =
        [":ok [:r :x []] [:append :y 1] [:append :z 1]", ":ok [:r :y []] [:append :x 1] [:append :z 2]"];
    assert_verdicts(&skew, ["G2-item", "G2-item", "G-single-realtime", "G-SIa"]);

    // No order of either pair is forced, and each of the four choices makes a long fork.
    let two_pairs = [
        ":ok [:r :y []] [:append :x 1]",
        ":ok [:r :y []] [:append :x 2]",
        ":ok [:r :x []] [:append :y 1]",
        ":ok [:r :x []] [:append :y 2]",
    ];
    assert_verdicts(&two_pairs, ["G2-item", "G2-item", "G-single-realtime", "G-SIa"]);
    assert_verdicts(&two_pairs[1..], ["G2-item", "G2-item", "G-single-realtime", "legal"]);
}

fn invalid_reasons(isolation: Isolation, groups: &[Vec<Op>]) -> String {
    let (model, mut counts) =
        (history::Model::from(Settings { isolation, ..Settings::default() }), Counts::default());
    for ops in groups {
        ops.iter().for_each(|op| op.count(&mut counts));
        checker::count(KeyHistory { model, drained: true, ops }, &mut counts);
    }
    let coverage = Coverage { counts: &counts, is_run: true, was_stopped: false };
    let missing =
        model.missing_counts(&counts, None).into_iter().map(|it| history::InvalidReason::shortfall(it.lack));
    history::InvalidReason::join(&Vec::from_iter(missing.chain(checker::invalid_reasons(model, &coverage))))
}

#[test]
fn a_legal_run_is_invalid_if_it_lost_writes_or_committed_nothing_that_could_conflict() {
    let groups = |recipe: Recipe| {
        let group =
            |is_conditional| Recipe { is_conditional, ..recipe }.generate(&mut ChaCha8Rng::seed_from_u64(1));
        vec![group(false), group(true)]
    };
    let reasons = |groups: &[Vec<Op>]| invalid_reasons(Isolation::Serializable, groups);
    assert_eq!(reasons(&groups(Recipe::default())), "");
    assert!(reasons(&groups(Recipe { failed: 1.0, ..Recipe::default() })).contains("no commits of appends"));
    assert!(reasons(&groups(Recipe { max_steps: 1, ..Recipe::default() })).contains("several keys"));
    assert!(
        reasons(&groups(Recipe { max_latency: 0, max_skew: 0, ..Recipe::default() })).contains("contended")
    );

    // The final read of a group with no transactions finds nothing.
    let empty = Recipe { transactions: 0, ..Recipe::default() }.generate(&mut ChaCha8Rng::seed_from_u64(1));
    for lossy in 0..2 {
        let mut groups = groups(Recipe::default());
        let final_read = groups[lossy].last_mut().unwrap();
        let reply = empty[0].reply().unwrap().clone();
        final_read.outcome = history::Outcome::Ok { end: final_read.end().unwrap(), reply };
        assert!(matches!(check(Isolation::Serializable, &groups[lossy]), CheckResult::Legal { .. }));
        assert!(reasons(&groups).contains("final reads did not show"));
    }
}

#[test]
fn an_unknown_blind_write_that_was_read_excuses_no_later_loss() {
    let is_missing = |seen: &str| {
        let read = format!(":ok [:r {seen}] [:r 2 nil]");
        let ops = in_sequence(&[":info [:w 1 1] [:w 3 1]", &read, ":ok [:w 1 2]", ":ok [:r 1 1]"]);
        invalid_reasons(Isolation::ReadCommitted, &[ops]).contains("final reads did not show 1 ")
    };
    assert!(is_missing("1 1") && is_missing("3 1"));
    assert!(!is_missing("1 nil"));
}

#[test]
fn an_unknown_transaction_that_was_read_owes_all_its_writes() {
    let is_missing = |seen: &str, last: &str| {
        let (seen, last) = (format!(":ok [:r 1 {seen}]"), format!(":ok [:r 1 [1 2]] [:r 2 {last}]"));
        let ops = in_sequence(&[":info [:append 1 1] [:append 2 1]", ":info [:append 1 2]", &seen, &last]);
        invalid_reasons(Isolation::ReadCommitted, &[ops]).contains("final reads did not show 1 ")
    };
    assert!(is_missing("[1]", "[]") && is_missing("[1 2]", "[]"));
    assert!(!is_missing("[1]", "[1]"));
    // It may have committed between the two steps of the last read.
    assert!(!is_missing("[]", "[]"));
}

#[test]
fn a_write_that_one_nodes_final_read_lacks_is_missing() {
    let marker = Settings::default().marker_key();
    let is_missing = |reads_at_n1: &[&str]| {
        let mut steps = vec![":ok [:append 1 1]".to_owned(), format!(":ok [:r 1 [1]] [:append {marker} 2]")];
        // A second try's marker, which the node has yet to apply.
        steps.push(format!(":ok [:append {marker} 3]"));
        steps.extend(reads_at_n1.iter().map(|list| format!(":ok [:r 1 {list}] [:r {marker} [2]]")));
        steps.push(format!(":ok [:r 1 [1]] [:r {marker} [2 3]]"));
        let mut ops = in_sequence(&Vec::from_iter(steps.iter().map(String::as_str)));
        ops[3..3 + reads_at_n1.len()].iter_mut().for_each(|op| op.node = Some(history::NodeId(0)));
        assert!(matches!(check(Isolation::ReadCommitted, &ops), CheckResult::Legal { .. }));
        invalid_reasons(Isolation::ReadCommitted, &[ops]).contains("final reads did not show 1 ")
    };
    assert!(is_missing(&["[]"]));
    assert!(!is_missing(&["[]", "[1]"]));
}

#[test]
fn an_empty_entry_of_a_range_read_is_the_same_as_none() {
    let mut ops = in_sequence(&[":ok [:r 2 []] [:append 1 1]", ":info [:append 2 2]", ":ok [:r 1 []]"]);
    let reader = ops.iter_mut().max_by_key(|op| op.start.0).unwrap();
    let entries = StepResult::Entries(vec![(2, Vec::new()), (2, vec![2.into()])]);
    let reply = Reply { refused: false, results: vec![StepResult::List(Vec::new()), entries] };
    reader.call =
        Call::Txn { steps: vec![Step::Read { key: 1.into() }, Step::Range { from: 2, to: 3 }] }.into();
    reader.outcome = Outcome::Ok { end: reader.end().unwrap(), reply: reply.into() };
    assert!(matches!(check(Isolation::Serializable, &ops), CheckResult::Illegal { .. }));
}

#[test]
fn a_cycle_through_a_long_list_keeps_to_the_memory_limit() {
    let all: Vec<String> = (0..=600).map(|value| value.to_string()).collect();
    let mut transactions = vec![":ok [:append :x 0] [:r :y [1]]".to_owned()];
    transactions.extend((1..600).map(|value| format!(":ok [:append :x {value}]")));
    transactions
        .extend([":ok [:append :x 600] [:append :y 1]".into(), format!(":ok [:r :x [{}]]", all.join(" "))]);
    let ops = in_sequence(&transactions.iter().map(String::as_str).collect::<Vec<_>>());
    let model = Settings { isolation: Isolation::Serializable, ..Settings::default() }.into();
    let within = |memory| {
        checker::check(
            KeyHistory { model, drained: true, ops: &ops },
            &Limits { memory, ..Limits::default() },
        )
    };
    assert!(matches!(within(1 << 30), CheckResult::Illegal { .. }));
    assert!(matches!(within(2 << 20), CheckResult::Undecided { reason } if reason.contains("memory limit")));
}
