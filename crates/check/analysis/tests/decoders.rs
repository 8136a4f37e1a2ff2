//! The models that a reader expresses in others, against a search of every order of the file's own operations.

use std::io::Cursor;

use analysis::batch::check_file;
use history::{Options, Shape};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use verdict::Verdict;

const CASES: u64 = 1500;

/// An operation, with its argument or its result as `value`.
#[derive(Clone, Debug)]
struct Operation {
    f: &'static str,
    value: String,
    kind: &'static str,
    start: usize,
    end: usize,
}

/// A model whose state is a string.
struct Specification {
    shape: Shape,
    /// The functions whose `value` is a result.
    reads: &'static [&'static str],
    /// The function and the argument of a new operation, given a letter that no other has.
    draw: fn(&mut SmallRng, char) -> (&'static str, String),
    /// Each result that the operation can have, with the state after it.
    steps: fn(&str, &str, &str) -> Vec<(String, String)>,
}

impl Specification {
    fn is_legal(&self, state: &str, rest: &[&Operation]) -> bool {
        let is_ready = |op: &Operation| !rest.iter().any(|other| other.kind == "ok" && other.end < op.start);
        rest.iter().all(|op| op.kind != "ok")
            || (0..rest.len()).filter(|&index| is_ready(rest[index])).any(|index| {
                let (op, others) = (rest[index], [&rest[..index], &rest[index + 1..]].concat());
                let fits = |result: &String| op.kind != "ok" || *result == op.value;
                let steps = (self.steps)(state, op.f, &op.value);
                steps.iter().any(|(result, next)| fits(result) && self.is_legal(next, &others))
            })
    }

    /// A legal history whose times have then been moved at random.
    fn history(&self, rng: &mut SmallRng) -> Vec<Operation> {
        let (mut state, mut ops) = (String::new(), Vec::new());
        for (number, letter) in ('a'..='g').enumerate() {
            let (f, argument) = (self.draw)(rng, letter);
            let step = (self.steps)(&state, f, &argument).choose(rng).cloned();
            let kind =
                if step.is_none() { "fail" } else { ["ok", "ok", "ok", "ok", "info"].choose(rng).unwrap() };
            let (value, next) = step.unwrap_or((argument, state.clone()));
            if kind == "ok" || rng.random() {
                state = next;
            }
            let start = 100 * (2 * number + rng.random_range(0..7)) + number;
            ops.push(Operation { f, value, kind, start, end: start + 100 * rng.random_range(0..5) + 50 });
        }
        ops
    }

    fn file(&self, ops: &[Operation]) -> String {
        let mut entries = Vec::new();
        for (process, op) in ops.iter().enumerate() {
            let value = if op.value.is_empty() && self.shape != Shape::Kv {
                "nil".into()
            } else {
                format!("{:?}", op.value)
            };
            let asked = if self.reads.contains(&op.f) { "nil" } else { &value };
            let entry =
                |kind, value| format!("{{:process {process} :type :{kind} :f :{} :value {value}}}\n", op.f);
            let told = if op.kind == "ok" { &value } else { asked };
            entries.extend([(op.start, entry("invoke", asked)), (op.end, entry(op.kind, told))]);
        }
        entries.sort();
        entries.into_iter().map(|(_, entry)| entry).collect()
    }

    /// Whether a read was answered after the first acknowledged write began, if there is one, and whether any write that
    /// was attempted is known to have taken effect.
    fn has_a_test(&self, ops: &[Operation]) -> bool {
        let writes = |op: &Operation| !(self.reads.contains(&op.f) || op.f == "put" && op.value.is_empty());
        let attempts_a_write = ops.iter().any(writes);
        let ops = Vec::from_iter(ops.iter().filter(|op| op.f != "append" || !op.value.is_empty()));
        let answered =
            |is_read| ops.iter().filter(move |op| op.kind == "ok" && self.reads.contains(&op.f) == is_read);
        let has_effective_write = answered(false).any(|op| writes(op))
            || answered(true).any(|read| !read.value.is_empty())
            || !attempts_a_write;
        // Each operation of a mutex both reads and writes.
        answered(!self.reads.is_empty()).map(|read| read.end).max()
            > answered(false).map(|write| write.start).min()
            && has_effective_write
    }

    /// Returns how many histories were left undecided.
    fn compare(&self) -> u64 {
        let (mut passed, mut violated, mut undecided) = (0, 0, 0);
        for seed in 0..CASES {
            let ops = self.history(&mut SmallRng::seed_from_u64(seed));
            let (file, options) =
                (self.file(&ops), Options { model: Some(self.shape), ..Options::default() });
            let checked = check_file(Cursor::new(&file), &options, Default::default(), None, &()).unwrap().0;
            let is_legal = self.is_legal("", &ops.iter().filter(|op| op.kind != "fail").collect::<Vec<_>>());
            match (checked.run_verdict.verdict(), is_legal) {
                (Verdict::Pass, true) if self.has_a_test(&ops) => passed += 1,
                (Verdict::Violation, false) => violated += 1,
                (Verdict::Unknown, _) => undecided += 1,
                (Verdict::Invalid, true) if !self.has_a_test(&ops) => {}
                (verdict, _) => panic!("seed {seed}: {verdict}, and legal is {is_legal}:\n{file}"),
            }
        }
        assert!(passed > CASES / 50 && violated > CASES / 50, "{passed} passed, {violated} violated");
        undecided
    }
}

fn strings(draw: fn(&mut SmallRng, char) -> (&'static str, String)) -> Specification {
    let steps = |state: &str, f: &str, value: &str| match f {
        "get" => vec![(state.into(), state.into())],
        "put" => vec![(value.into(), value.into())],
        _ => vec![(value.into(), format!("{state}{value}"))],
    };
    Specification { shape: Shape::Kv, reads: &["get"], draw, steps }
}

const STRING_FUNCTIONS: [&str; 5] = ["get", "get", "put", "append", "append"];

#[test]
fn strings_of_distinct_texts_are_always_decided() {
    assert_eq!(strings(|rng, letter| (STRING_FUNCTIONS.choose(rng).unwrap(), letter.into())).compare(), 0);
}

#[test]
fn strings_whose_texts_repeat_or_contain_each_other_are_never_misjudged() {
    let strings = strings(|rng, _| {
        (
            STRING_FUNCTIONS.choose(rng).unwrap(),
            ["a", "a", "b", "ab", "…a", ""].choose(rng).unwrap().to_string(),
        )
    });
    assert!(strings.compare() < CASES / 10);
}

#[test]
fn an_unordered_queue_is_always_decided() {
    let queue = Specification {
        shape: Shape::UnorderedQueue,
        reads: &["dequeue"],
        draw: |rng, letter| (if rng.random_bool(0.4) { "enqueue" } else { "dequeue" }, letter.into()),
        steps: |state, f, value| match f {
            "enqueue" => vec![(value.into(), format!("{state}{value}"))],
            _ if state.is_empty() => vec![Default::default()],
            _ => state.chars().map(|message| (message.into(), state.replace(message, ""))).collect(),
        },
    };
    assert_eq!(queue.compare(), 0);
}

#[test]
fn a_mutex_is_always_decided() {
    let mutex = Specification {
        shape: Shape::Mutex,
        reads: &[],
        draw: |rng, _| (if rng.random() { "acquire" } else { "release" }, String::new()),
        steps: |state, f, _| match (state, f) {
            ("", "acquire") => vec![(String::new(), "held".into())],
            ("held", "release") => vec![Default::default()],
            _ => Vec::new(),
        },
    };
    assert_eq!(mutex.compare(), 0);
}

/// Two letters make a string that the reader numbers, unless the file has it whole.
#[test]
fn long_strings_are_judged_as_short_ones_are() {
    let distinct =
        strings(|rng, letter| (STRING_FUNCTIONS.choose(rng).unwrap(), letter.to_string().repeat(200)));
    assert_eq!(distinct.compare(), 0);
    let repeating = strings(|rng, _| {
        let letters = ["a", "a", "b", "ab", "ba", ""].choose(rng).unwrap().chars();
        (
            STRING_FUNCTIONS.choose(rng).unwrap(),
            letters.map(|letter| letter.to_string().repeat(300)).collect(),
        )
    });
    assert!(repeating.compare() < CASES / 10);
}

#[test]
fn the_operations_of_many_appends_take_no_more_room_than_their_file() {
    let texts = Vec::from_iter((0..2000).map(|number| format!("x 0 {number} y")));
    let entry =
        |kind: &str, f: &str, value: &str| format!("{{:process 0 :type :{kind} :f :{f} :value {value:?}}}\n");
    let mut file: String =
        texts.iter().flat_map(|text| ["invoke", "ok"].map(|kind| entry(kind, "append", text))).collect();
    file += &(entry("invoke", "get", "") + &entry("ok", "get", &texts.concat()));
    let (options, mut bytes) = (Options { model: Some(Shape::Kv), ..Options::default() }, 0);
    history::read_as(Cursor::new(&file), &options, |entry| {
        bytes += format!("{:?}", entry.op.call).len();
        Ok(())
    })
    .unwrap();
    assert!(bytes < file.len(), "{bytes} bytes for a file of {}", file.len());
    let checked = check_file(Cursor::new(&file), &options, Default::default(), None, &()).unwrap().0;
    assert_eq!(checked.run_verdict.verdict(), Verdict::Pass);
}
