//! Describes a witness with short names for its values and operations.
//!
//! Nobody can tell 562640715879 from 562640715897 at a glance. So within one witness each long value gets a letter
//! and each operation a number, and the explanation and the timeline both use them.

use askama::Template;
use history::{Call, Found, GroupCall, Op, OpId, Reply, Scope, Value};

use crate::html::words::clip;

/// A value that is shorter than this is shown as it is.
const LONG: usize = 6;
const LETTERS: usize = 26;
const MAX_NAMES: usize = 9 * LETTERS;
const LONGEST_VALUE: usize = 60;
const LONGEST_EXPLANATION: usize = 2000;
const LONGEST_CALL: usize = 240;
const LIST_ITEMS: usize = 8;

#[derive(Default, Template)]
#[template(path = "phrase.html")]
pub struct Phrase {
    pieces: Vec<Piece>,
}

#[derive(Clone)]
enum Piece {
    Text(String),
    Op { number: usize, id: OpId },
    Value { letter: String, text: String },
}

pub struct Names<'a> {
    ops: &'a [Op],
    /// The values that were written or seen alone, in order of appearance.
    values: Vec<Value>,
    /// How far the witness's lists agree.
    agreed: usize,
}

impl<'a> Names<'a> {
    pub fn of(ops: &'a [Op]) -> Names<'a> {
        let mut values = Vec::new();
        for value in ops.iter().flat_map(single_values) {
            if values.len() < LETTERS && !values.contains(&value) {
                values.push(value);
            }
        }
        let lists: Vec<&[Value]> = ops.iter().filter_map(list).collect();
        let agreement = |pair: &[&[Value]]| pair[0].iter().zip(pair[1]).take_while(|(a, b)| a == b).count();
        Names { ops, values, agreed: lists.windows(2).map(agreement).min().unwrap_or(usize::MAX) }
    }

    /// Names the values of `others` as well. Once the letters run out, they are used again with a number.
    pub fn and_of<'b>(mut self, others: impl Iterator<Item = &'b Op>) -> Names<'a> {
        for value in others.flat_map(single_values) {
            if self.values.len() < MAX_NAMES && !self.values.contains(&value) {
                self.values.push(value);
            }
        }
        self
    }

    /// The checker's explanation, with our names in place of its own.
    pub fn explain(&self, explanation: &str) -> Phrase {
        let ops = self
            .ops
            .iter()
            .zip(1..)
            .map(|(op, number)| (format!("({})", op.id), Piece::Op { number, id: op.id }));
        let values = self.values.iter().map(|value| (value.to_string(), self.value(value)));
        let names: Vec<_> = ops.chain(values).filter(|(_, name)| !matches!(name, Piece::Text(_))).collect();

        let (mut phrase, explanation) = (Phrase::default(), clip(explanation, LONGEST_EXPLANATION));
        let mut rest = explanation.as_str();
        let next = |rest: &str| {
            let found =
                names.iter().filter_map(|(word, name)| Some((find_word(rest, word)?, word.len(), name)));
            found.min_by_key(|&(at, ..)| at)
        };
        while let Some((at, length, name)) = next(rest) {
            phrase.say(&rest[..at]);
            phrase.pieces.push(name.clone());
            rest = &rest[at + length..];
        }
        phrase.say(rest);
        phrase
    }

    /// What an operation asked, and what it was told.
    pub fn describe(&self, op: &Op) -> Phrase {
        let mut phrase = Phrase::default();
        phrase.say(op.call.name());
        match &op.call {
            Call::Group(call) => phrase.say(&clip(&call.to_string()[call.name().len()..], LONGEST_CALL)),
            Call::Read | Call::Delete | Call::Dequeue => {}
            Call::Write(value) | Call::Append(value) | Call::Enqueue(value) => {
                self.add(&mut phrase, " ", Some(value))
            }
            Call::Cas { expect, value } => {
                self.add(&mut phrase, " ", expect.as_ref());
                self.add(&mut phrase, " to ", Some(value));
            }
        }
        match op.reply() {
            None | Some(Reply::Done | Reply::Unowed) => {}
            Some(Reply::Saw(value)) => self.add(&mut phrase, " → ", value.as_ref()),
            Some(Reply::List(values)) => self.add_list(&mut phrase, values),
            Some(Reply::Group(reply)) => phrase.say(&clip(&format!(" → {reply}"), LONGEST_CALL)),
            Some(Reply::Swapped) => phrase.say(" → swapped"),
            Some(Reply::Refused(Found::Untold)) => phrase.say(" → refused"),
            Some(Reply::Refused(Found::Null)) => self.add(&mut phrase, " → refused, found ", None),
            Some(Reply::Refused(Found::Value(value))) => {
                self.add(&mut phrase, " → refused, found ", Some(value))
            }
        }
        for (scope, revision) in Scope::ALL.into_iter().filter_map(|scope| Some((scope, op.revision(scope)?)))
        {
            phrase.say(&format!(", {scope} {revision}"));
        }
        phrase
    }

    /// The values that were written or seen alone, each with its name.
    pub fn values(&self) -> impl Iterator<Item = (&Value, Phrase)> {
        self.values.iter().map(|value| (value, self.name(value)))
    }

    /// A value's letter, or else the value.
    pub fn name(&self, value: &Value) -> Phrase {
        Phrase { pieces: vec![self.value(value)] }
    }

    /// Each letter, and the value that it stands for.
    pub fn legend(&self) -> Phrase {
        let mut phrase = Phrase::default();
        for name in self.values.iter().map(|value| self.value(value)) {
            if let Piece::Value { text, .. } = &name {
                phrase.pieces.extend([name.clone(), Piece::Text(format!("\u{a0}{text}\u{2003}"))]);
            }
        }
        phrase
    }

    fn add(&self, phrase: &mut Phrase, words: &str, value: Option<&Value>) {
        phrase.say(words);
        phrase.pieces.push(value.map_or(Piece::Text("null".into()), |value| self.value(value)));
    }

    /// Of a long list: what the witness wrote, where its lists part ways, and its end.
    fn add_list(&self, phrase: &mut Phrase, values: &[Value]) {
        let matters = |&(index, value): &(usize, &Value)| {
            values.len() <= LIST_ITEMS / 2
                || index + 1 == values.len()
                || (self.agreed.saturating_sub(1)..=self.agreed.saturating_add(1)).contains(&index)
                || self.values.contains(value)
        };
        let skipped = |items: usize| format!("… {items} more");
        let mut next = 0;
        phrase.say(" → [");
        for (index, value) in values.iter().enumerate().filter(matters).take(LIST_ITEMS) {
            let comma = if next == 0 { "" } else { ", " };
            let gap = if index > next { skipped(index - next) + ", " } else { String::new() };
            self.add(phrase, &format!("{comma}{gap}"), Some(value));
            next = index + 1;
        }
        if next < values.len() {
            phrase.say(&format!(", {}", skipped(values.len() - next)));
        }
        phrase.say("]");
    }

    fn value(&self, value: &Value) -> Piece {
        let text = clip(&value.to_string(), LONGEST_VALUE);
        match self.values.iter().position(|named| named == value) {
            Some(index) if text.len() >= LONG => Piece::Value { letter: letter(index), text },
            _ => Piece::Text(text),
        }
    }
}

impl Phrase {
    fn say(&mut self, words: &str) {
        self.pieces.push(Piece::Text(words.to_owned()));
    }
}

/// `A` to `Z`, then `A2` to `Z2`, and so on.
fn letter(index: usize) -> String {
    let letter = char::from(b'A' + (index % LETTERS) as u8);
    if index < LETTERS { letter.into() } else { format!("{letter}{}", index / LETTERS + 1) }
}

/// Where `word` first stands, other than within a longer number.
fn find_word(text: &str, word: &str) -> Option<usize> {
    let in_number = |character: char| character.is_ascii_digit() || character == '-';
    let stands_alone =
        |&at: &usize| !text[..at].ends_with(in_number) && !text[at + word.len()..].starts_with(in_number);
    text.match_indices(word).map(|(at, _)| at).find(stands_alone)
}

fn single_values(op: &Op) -> Vec<Value> {
    let mut values = Vec::new();
    match &op.call {
        Call::Read | Call::Delete | Call::Dequeue => {}
        Call::Write(value) | Call::Append(value) | Call::Enqueue(value) => values.push(value.clone()),
        Call::Cas { expect, value } => values.extend(expect.iter().chain([value]).cloned()),
        Call::Group(call) => GroupCall::clone(call).visit_values(&mut |value| values.push(value.clone())),
    }
    values.extend(seen_alone(op).cloned());
    values
}

fn seen_alone(op: &Op) -> Option<&Value> {
    match op.reply()? {
        Reply::Saw(value) => value.as_ref(),
        Reply::Refused(Found::Value(value)) => Some(value),
        _ => None,
    }
}

fn list(op: &Op) -> Option<&[Value]> {
    match op.reply()? {
        Reply::List(values) => Some(values),
        _ => None,
    }
}

/// Every value that the store gave in answer.
pub fn seen(op: &Op) -> impl Iterator<Item = &Value> {
    seen_alone(op).into_iter().chain(list(op).into_iter().flatten())
}
