//! Sends the [`Questions`] to a checker in pieces. They grow with the run's faults, and a message has at most 16 MiB.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use verdict::Questions;

const PIECE_BYTES: usize = 1 << 20;

/// One piece of the questions. The reply is the number of the piece to send next, or `None` once the checker has all,
/// has read the sealed record to its end, and has both files in its folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclude {
    /// Of all the questions, so that the pieces of two controllers are not mixed.
    digest: u64,
    number: usize,
    of: usize,
    json: String,
}

impl Conclude {
    pub fn pieces(questions: &Questions) -> Vec<Conclude> {
        let json = serde_json::to_string(questions).expect("the questions are JSON");
        let digest = BuildHasherDefault::<DefaultHasher>::default().hash_one(&json);
        let of = json.len().div_ceil(PIECE_BYTES);
        let edge = |number: usize| {
            (number * PIECE_BYTES..json.len()).find(|at| json.is_char_boundary(*at)).unwrap_or(json.len())
        };
        let piece =
            |number| Conclude { digest, number, of, json: json[edge(number)..edge(number + 1)].to_owned() };
        (0..of).map(piece).collect()
    }
}

/// The pieces that a checker has received.
#[derive(Default)]
pub struct Pieces {
    digest: u64,
    received: Vec<String>,
}

pub enum Assembly {
    /// The number of the piece that must come next.
    Wants(usize),
    Whole(Box<Questions>),
}

impl Pieces {
    /// A piece may come twice, or to a checker whose predecessor had the earlier ones.
    pub fn add(&mut self, piece: Conclude) -> Result<Assembly> {
        if piece.digest != self.digest {
            *self = Pieces { digest: piece.digest, received: Vec::new() };
        }
        if piece.number == self.received.len() {
            self.received.push(piece.json);
        }
        match self.received.len() < piece.of {
            true => Ok(Assembly::Wants(self.received.len())),
            false => Ok(Assembly::Whole(serde_json::from_str(&self.received.concat())?)),
        }
    }
}

#[cfg(test)]
mod tests {
    use history::{Interval, Time};

    use super::*;

    #[test]
    fn the_questions_of_a_long_run_fit_in_messages_and_reach_a_checker_that_is_replaced_meanwhile() {
        let interval = |at: i64| Interval { from: Time(at << 30), until: Time((at << 30) + 1) };
        let questions = Questions { intervals: (0..400_000).map(interval).collect(), ..Questions::default() };
        assert!(serde_json::to_vec(&questions).unwrap().len() > 16 << 20);
        let pieces = Conclude::pieces(&questions);
        assert!(pieces.iter().all(|piece| serde_json::to_vec(piece).unwrap().len() < 16 << 20));

        let (mut checker, mut next) = (Pieces::default(), 0);
        for sent in 0..100 {
            if sent == 3 {
                checker = Pieces::default();
            }
            match checker.add(pieces[next].clone()).unwrap() {
                Assembly::Wants(number) => next = number,
                Assembly::Whole(received) => return assert!(*received == questions),
            }
        }
        panic!("the questions never arrived");
    }
}
