//! Predicts each integer of a call or a reply from those before it.
//!
//! Every constant and rule here is part of the record's format. One function serves both the writer and the reader, so the
//! two can't disagree: the reader passes a dummy for the integer, and its [`Coder`] ignores all that is derived from that.

use serde::{Deserialize, Serialize};

use super::range_coder::{Coder, Odds};

/// How many integers are remembered: those of about 5,000 transactions.
const HISTORY: usize = 1 << 18;
/// How many of each group's spelled-out integers are remembered.
const RECENT: usize = 1 << u8::BITS;
/// The sizes of the hash tables. A collision costs only space.
const SUCCESSOR_BITS: u32 = 16;
const GROUP_BITS: u32 = 8;
const WRITER_BITS: u32 = 12;
const ODDS_BITS: u32 = 12;
/// Integers below this are lengths, tags and the like.
const SMALL: u64 = 128;
/// The bits above these of a run's value, as postcard has it, are the worker that wrote it.
const SEQ_BITS: u32 = 33;
/// A step is at most so long, and starts from at least that much, since a step from a tag would be chance.
const MAX_STEP: u64 = 4;
const MIN_STEP_BASE: u64 = 16;

/// Where an integer comes from, if it does not continue a repetition. The writer takes the first that applies.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// What followed the same three integers in this group, as when a list is read again. That begins a repetition.
    AfterThree = 1,
    AfterTwo,
    /// A little more than the third integer before it, as in a batch of messages with their offsets.
    StepFromThird,
    StepFromLast,
    Small,
    /// One of the group's latest integers that were spelled out.
    Recent,
    /// The high bits, and the difference from the last integer that had those.
    SpelledOut,
}

const PREDICTIONS: [Source; 6] = [
    Source::AfterThree,
    Source::AfterTwo,
    Source::StepFromThird,
    Source::StepFromLast,
    Source::Small,
    Source::Recent,
];

/// What is known at a point in one worker's operation. A reply goes on from where its call ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Context {
    is_call: bool,
    /// A hash of the group's number.
    group: u64,
    /// The latest first.
    last: [u64; 3],
    /// The latest sources, four bits each, with 0 for a repetition that went on.
    sources: u32,
    /// The high bits of the last value that was spelled out in one of this worker's calls, which are mostly its own.
    own_writer: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Model {
    /// A ring of the latest integers, which ends before `end`. The repetition in progress goes on at `cursor`.
    history: Vec<u64>,
    end: usize,
    cursor: usize,
    /// By the two or three integers before it, a place in the history.
    successors: Vec<u32>,
    /// For each group, a ring of [`RECENT`] integers, and the place of its latest.
    recent: Vec<u64>,
    latest: Vec<u8>,
    /// By their high bits, the last integers that were spelled out.
    by_writer: Vec<u64>,
    repeats: Vec<Odds>,
    predictions: Vec<[Odds; PREDICTIONS.len()]>,
    numbers: Vec<NumberOdds>,
    is_own: [Odds; 2],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct NumberOdds {
    lengths: [Odds; 16],
    /// For each short length, the two bits after the first.
    leading: [[Odds; 4]; 8],
}

impl Context {
    pub fn begin_call(&mut self, group: u64) {
        *self = Context {
            is_call: true,
            group: hash(1, group),
            own_writer: self.own_writer,
            ..Context::default()
        };
    }

    pub fn begin_reply(&mut self) {
        self.is_call = false;
    }

    /// What sort of integers came last.
    #[inline(always)]
    fn shape(&self) -> u64 {
        self.last.iter().fold(self.is_call.into(), |shape, &integer| shape << 4 | sort_of(integer))
    }

    #[inline(always)]
    fn push(&mut self, integer: u64, source: u32) {
        self.last = [integer, self.last[0], self.last[1]];
        self.sources = self.sources << 4 | source;
    }
}

impl Default for Model {
    fn default() -> Model {
        Model {
            history: vec![0; HISTORY],
            end: 0,
            cursor: 0,
            successors: vec![0; 1 << SUCCESSOR_BITS],
            recent: vec![0; RECENT << GROUP_BITS],
            latest: vec![0; 1 << GROUP_BITS],
            by_writer: vec![0; 1 << WRITER_BITS],
            repeats: vec![Default::default(); 1 << ODDS_BITS],
            predictions: vec![Default::default(); 1 << ODDS_BITS],
            numbers: vec![Default::default(); 1 << ODDS_BITS],
            is_own: Default::default(),
        }
    }
}

impl Model {
    /// Codes how many integers follow.
    pub fn count(&mut self, coder: &mut impl Coder, context: &Context, count: u64) -> u64 {
        self.number(coder, hash(0, context.is_call.into()), count)
    }

    #[inline(always)]
    pub fn integer(&mut self, coder: &mut impl Coder, context: &mut Context, integer: u64) -> u64 {
        // Most integers are repeated, and this path reads memory only in sequence.
        let next = self.history[self.cursor];
        let situation = hash(context.shape() << 4 | sort_of(next), (context.sources & 0xfff).into());
        let (integer, source) =
            match coder.decide(&mut self.repeats[slot(situation, ODDS_BITS)], next == integer) {
                true => (next, 0),
                false => self.unrepeated(coder, context, integer),
            };
        self.history[self.end] = integer;
        (self.end, self.cursor) = ((self.end + 1) % HISTORY, (self.cursor + 1) % HISTORY);
        context.push(integer, source);
        integer
    }

    /// Returns the integer and the number of its source.
    fn unrepeated<C: Coder>(&mut self, coder: &mut C, context: &mut Context, integer: u64) -> (u64, u32) {
        let [first, second, third] = context.last;
        let two = hash(hash(context.group, first), second);
        let (after_two, after_three) = (slot(two, SUCCESSOR_BITS), slot(hash(two, third), SUCCESSOR_BITS));
        let group = slot(context.group, GROUP_BITS);
        let recent = |model: &Model, age: u64| {
            model.recent[group * RECENT + usize::from(model.latest[group].wrapping_sub(age as u8))]
        };

        let follows = |place: usize| (self.history[self.successors[place] as usize] == integer).then_some(0);
        let step = |base: u64| {
            Some(integer.wrapping_sub(base).wrapping_sub(1))
                .filter(|&step| step < MAX_STEP && base >= MIN_STEP_BASE)
        };
        let operand_of = |source| match source {
            Source::AfterThree => follows(after_three),
            Source::AfterTwo => follows(after_two),
            Source::StepFromThird => step(third),
            Source::StepFromLast => step(first),
            Source::Small => Some(integer).filter(|&integer| integer < SMALL),
            Source::Recent => (0..RECENT as u64).find(|&age| recent(self, age) == integer),
            Source::SpelledOut => None,
        };
        let choose = || PREDICTIONS.into_iter().find_map(|source| Some((source, operand_of(source)?)));
        let (chosen, operand) = C::IS_WRITING.then(choose).flatten().unwrap_or((Source::SpelledOut, 0));

        let odds =
            &mut self.predictions[slot(hash(context.shape(), (context.sources & 0xf0f).into()), ODDS_BITS)];
        let source = (PREDICTIONS.into_iter().zip(odds))
            .find_map(|(source, odds)| coder.decide(odds, source == chosen).then_some(source))
            .unwrap_or(Source::SpelledOut);
        let kind = hash(source as u64, context.shape());
        let integer = match source {
            Source::AfterThree | Source::AfterTwo => {
                self.cursor = self.successors
                    [if source == Source::AfterTwo { after_two } else { after_three }]
                    as usize;
                self.history[self.cursor]
            }
            Source::StepFromThird => third.wrapping_add(self.number(coder, kind, operand)).wrapping_add(1),
            Source::StepFromLast => first.wrapping_add(self.number(coder, kind, operand)).wrapping_add(1),
            Source::Small => self.number(coder, kind, operand),
            Source::Recent => {
                let age = self.number(coder, kind, operand);
                recent(self, age)
            }
            Source::SpelledOut => {
                let integer = self.spelled_out(coder, context, kind, integer);
                self.latest[group] = self.latest[group].wrapping_add(1);
                self.recent[group * RECENT + usize::from(self.latest[group])] = integer;
                integer
            }
        };
        (self.successors[after_two], self.successors[after_three]) = (self.end as u32, self.end as u32);
        (integer, source as u32)
    }

    fn spelled_out(&mut self, coder: &mut impl Coder, context: &mut Context, kind: u64, integer: u64) -> u64 {
        let writer = integer >> SEQ_BITS;
        let writer = match coder
            .decide(&mut self.is_own[usize::from(context.is_call)], writer == context.own_writer)
        {
            true => context.own_writer,
            false => self.number(coder, kind, writer),
        };
        if context.is_call && writer > 0 {
            context.own_writer = writer;
        }
        // An integer with no high bits is an offset or a revision, which is near the last one in its position.
        let place =
            slot(hash(2, if writer == 0 { context.group ^ context.shape() } else { writer }), WRITER_BITS);
        let base = writer << SEQ_BITS | self.by_writer[place] & ((1 << SEQ_BITS) - 1);
        let difference = integer.wrapping_sub(base) as i64;
        let zigzag =
            self.number(coder, hash(kind, (writer == 0).into()), (difference << 1 ^ difference >> 63) as u64);
        self.by_writer[place] = base.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        self.by_writer[place]
    }

    /// Codes a number's length in bits, and then the bits after its first, with odds of their own for each `kind`.
    fn number(&mut self, coder: &mut impl Coder, kind: u64, number: u64) -> u64 {
        let NumberOdds { lengths, leading } = &mut self.numbers[slot(kind, ODDS_BITS)];
        let (longest, own_length) = (u64::BITS as usize, (u64::BITS - number.leading_zeros()) as usize);
        let length = (0..longest)
            .find(|&length| coder.decide(&mut lengths[length.min(lengths.len() - 1)], length == own_length))
            .unwrap_or(longest);
        (0..length.saturating_sub(1)).rev().fold(u64::from(length > 0), |so_far, place| {
            let bit = number >> place & 1 == 1;
            let bit = match leading.get_mut(length).and_then(|odds| odds.get_mut(so_far as usize)) {
                Some(odds) => coder.decide(odds, bit),
                None => coder.toss(bit),
            };
            so_far << 1 | u64::from(bit)
        })
    }
}

/// In four bits: a tag or a short length, some other number, or a run's value.
#[inline(always)]
fn sort_of(integer: u64) -> u64 {
    if integer < SMALL { integer.min(9) } else { 10 + u64::from(integer >> SEQ_BITS > 0) }
}

#[inline(always)]
fn hash(seed: u64, word: u64) -> u64 {
    (seed.rotate_left(29) ^ word).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[inline(always)]
fn slot(hash: u64, bits: u32) -> usize {
    (hash >> (u64::BITS - bits)) as usize
}
