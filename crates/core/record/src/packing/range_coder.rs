//! A binary range coder with adaptive probabilities, which spends a fraction of a bit on a decision that it expected.

use serde::{Deserialize, Serialize};

/// Probabilities are in units of one in this many.
const CERTAIN: u32 = 1 << 12;
/// No decision costs less than a 22nd of a bit, which bounds what a byte can expand into.
const LEAST: u32 = CERTAIN / 32;
/// A probability moves one part in 2^so many towards each outcome.
const ADAPTATION: u32 = 4;

/// How likely a decision is to be `true`, learned from its earlier outcomes. Zero stands for even odds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Odds(i16);

/// One side of the coder. The model is written once, against this.
pub trait Coder {
    const IS_WRITING: bool;

    /// A writer encodes `outcome` and returns it. A reader ignores it, and returns what it decodes.
    fn split(&mut self, likelihood: u32, outcome: bool) -> bool;

    #[inline(always)]
    fn decide(&mut self, odds: &mut Odds, outcome: bool) -> bool {
        let likelihood = (CERTAIN / 2).wrapping_add_signed(odds.0.into()).clamp(LEAST, CERTAIN - LEAST);
        let outcome = self.split(likelihood, outcome);
        let target = if outcome { CERTAIN as i32 / 2 } else { -(CERTAIN as i32) / 2 };
        odds.0 += ((target - i32::from(odds.0)) >> ADAPTATION) as i16;
        outcome
    }

    /// A decision that has even odds.
    #[inline(always)]
    fn toss(&mut self, outcome: bool) -> bool {
        self.split(CERTAIN / 2, outcome)
    }
}

/// The codes that agree with the decisions so far, but for the leading bytes that they all share.
struct Interval {
    low: u32,
    high: u32,
}

pub struct Writer<'a> {
    interval: Interval,
    out: &'a mut Vec<u8>,
}

pub struct Reader<'a> {
    interval: Interval,
    code: u32,
    rest: &'a [u8],
    /// How many bytes were wanted beyond the end.
    overrun: usize,
}

impl Interval {
    const ALL: Interval = Interval { low: 0, high: u32::MAX };

    /// The highest code for `true`.
    #[inline(always)]
    fn middle(&self, likelihood: u32) -> u32 {
        self.low + (u64::from(self.high - self.low) * u64::from(likelihood) / u64::from(CERTAIN)) as u32
    }

    /// Keeps the codes for `outcome`, and passes on each leading byte that is then settled.
    #[inline(always)]
    fn narrow(&mut self, middle: u32, outcome: bool, mut settled: impl FnMut(u8)) {
        (self.low, self.high) = if outcome { (self.low, middle) } else { (middle + 1, self.high) };
        while (self.low ^ self.high) >> 24 == 0 {
            settled((self.low >> 24) as u8);
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
        }
    }
}

impl Writer<'_> {
    pub fn new(out: &mut Vec<u8>) -> Writer<'_> {
        Writer { interval: Interval::ALL, out }
    }

    /// A reader takes zeros to follow the end, so one byte is enough to land within the interval.
    pub fn finish(self) {
        if self.interval.low > 0 {
            self.out.push(self.interval.low.div_ceil(1 << 24) as u8);
        }
    }
}

impl Coder for Writer<'_> {
    const IS_WRITING: bool = true;

    #[inline(always)]
    fn split(&mut self, likelihood: u32, outcome: bool) -> bool {
        self.interval.narrow(self.interval.middle(likelihood), outcome, |byte| self.out.push(byte));
        outcome
    }
}

impl Reader<'_> {
    pub fn new(bytes: &[u8]) -> Reader<'_> {
        let mut reader = Reader { interval: Interval::ALL, code: 0, rest: bytes, overrun: 0 };
        (0..size_of::<u32>()).for_each(|_| shift_in(&mut reader.code, &mut reader.rest, &mut reader.overrun));
        reader
    }

    /// Whether it has made more decisions than a writer can have put into its bytes.
    pub fn is_overrun(&self) -> bool {
        self.overrun > size_of::<u32>()
    }
}

impl Coder for Reader<'_> {
    const IS_WRITING: bool = false;

    #[inline(always)]
    fn split(&mut self, likelihood: u32, _: bool) -> bool {
        let middle = self.interval.middle(likelihood);
        let outcome = self.code <= middle;
        self.interval
            .narrow(middle, outcome, |_| shift_in(&mut self.code, &mut self.rest, &mut self.overrun));
        outcome
    }
}

#[inline(always)]
fn shift_in(code: &mut u32, rest: &mut &[u8], overrun: &mut usize) {
    let byte = rest.split_off_first();
    *overrun += usize::from(byte.is_none());
    *code = *code << 8 | u32::from(byte.copied().unwrap_or(0));
}
