//! Seeded Jepsen files of register transactions, each of which is checked in two forms that must agree.

use std::io::Cursor;

use analysis::batch::{FileError, check_file};
use history::transaction::{Isolation, Settings};
use history::{Initial, Options, Shape};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use verdict::Verdict;

const CASES: u64 = 500;
const TRANSACTIONS: usize = 5;

/// A history's entries in order. `FIRST` stands for a register's first value, and one read in 8 is stale.
fn entries(rng: &mut SmallRng) -> Vec<String> {
    let mut versions = [0, 1].map(|_| vec!["FIRST".to_owned()]);
    let mut timed = Vec::new();
    for process in 0..TRANSACTIONS {
        let (mut asked, mut told) = (String::new(), String::new());
        for (key, values) in versions.iter_mut().enumerate() {
            let seen =
                if rng.random_ratio(1, 8) { rng.random_range(0..values.len()) } else { values.len() - 1 };
            asked += &format!("[:r {key} nil]");
            told += &format!("[:r {key} {}]", values[seen]);
            if rng.random() {
                let write = format!("[:w {key} {}]", process + 1);
                values.push((process + 1).to_string());
                asked += &write;
                told += &write;
            }
        }
        let entry =
            |kind: &str, steps: &str| format!(":process {process} :type :{kind} :f :txn :value [{steps}]");
        timed.push((10 * process, entry("invoke", &asked)));
        timed.push((10 * process + rng.random_range(1..25), entry("ok", &told)));
    }
    timed.sort();
    let numbered = timed.into_iter().enumerate();
    numbered
        .map(|(at, (_, entry))| format!("{{:index {} {entry}}}\n", 3 * at + rng.random_range(0..3)))
        .collect()
}

fn check(entries: &[String], first: &str, options: &Options) -> Result<Verdict, FileError> {
    let file = Cursor::new(entries.concat().replace("FIRST", first));
    Ok(check_file(file, options, Default::default(), None, &())?.0.run_verdict.verdict())
}

#[test]
fn registers_that_begin_with_a_value_get_the_verdict_of_empty_ones() {
    for isolation in [Isolation::StrictSerializable, Isolation::Serializable, Isolation::SnapshotIsolation] {
        let settings = Some(Settings { isolation, ..Settings::default() }.into());
        let unsaid = Options { settings, ..Options::default() };
        let said = Options { initial: Some(Initial { value: Some(0.into()) }), ..unsaid.clone() };
        let (mut passed, mut violated) = (0, 0);
        for seed in 0..CASES {
            let entries = entries(&mut SmallRng::seed_from_u64(seed));
            let expected = check(&entries, "nil", &unsaid).unwrap();
            assert_eq!(check(&entries, "0", &said).unwrap(), expected, "seed {seed}, {isolation}");
            assert_eq!(
                check(&entries, "nil", &said).unwrap(),
                Verdict::Violation,
                "seed {seed}, {isolation}"
            );
            match (expected, check(&entries, "0", &unsaid)) {
                (Verdict::Pass, Err(FileError::Ambiguous { is_legal: true, .. })) => passed += 1,
                (Verdict::Violation, Ok(Verdict::Violation)) => violated += 1,
                other => panic!("seed {seed}, {isolation}: {other:?}"),
            }
        }
        assert!(passed > CASES / 10 && violated > CASES / 10, "{passed} passed, {violated} violated");
    }
}

#[test]
fn an_index_changes_no_verdict_unless_it_falls() {
    let options = Options { model: Some(Shape::Transaction), ..Options::default() };
    for seed in 0..CASES {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let entries = entries(rng);
        let unnumbered = Vec::from_iter(entries.iter().map(|entry| entry.replace(":index", ":time")));
        let [with, without] = [&entries, &unnumbered].map(|entries| check(entries, "nil", &options).unwrap());
        assert_eq!(with, without, "seed {seed}");

        let mut shuffled = entries.clone();
        shuffled[rng.random_range(0..entries.len())..].shuffle(rng);
        let result = check(&shuffled, "nil", &options);
        let is_refused =
            matches!(&result, Err(FileError::Malformed { message, .. }) if message.contains("falls"));
        assert_eq!(is_refused, shuffled != entries, "seed {seed}: {result:?}");
    }
}
