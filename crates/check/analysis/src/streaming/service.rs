//! When each obligation was asked for, and how soon it was met.
//!
//! The waits that matter are known only later, so this keeps a byte for each obligation and each 34 ms. A night of
//! registers on 15 nodes takes 13 MB, however many operations and keys it has.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use history::{Interval, Op, Time};
use results::obligations::Classifier;
use rustc_hash::FxHashMap;
use verdict::{Obligation, ServiceAnswers, Wait};

use crate::streaming::outcomes::{TICK_BITS, TICKS_A_PAGE};

const NOT_ASKED: u8 = u8::MAX;
const NOT_SERVED: u8 = NOT_ASKED - 1;
const SERVED_SLOWLY: u8 = NOT_SERVED - 1;

pub(crate) struct ServiceTimes {
    timeout: Duration,
    classifier: Classifier,
    rows: Rows,
    pages: BTreeMap<i64, Page>,
    /// By row and tick, the tick in which the first success ended, if the page says only [`SERVED_SLOWLY`].
    slow: FxHashMap<(usize, i64), i64>,
    /// By obligation, where the successes lie whose driver was lost before it could time them.
    untimed: BTreeMap<Obligation, Vec<Interval>>,
}

/// Gives each obligation that the record has a row in the pages, in order of appearance.
#[derive(Default)]
struct Rows(Vec<Option<u16>>, u16);

impl Rows {
    #[inline]
    fn assign(&mut self, obligation: Obligation) -> usize {
        let (Rows(by_number, count), number) = (self, usize::from(obligation));
        if by_number.len() <= number {
            by_number.resize(number + 1, None);
        }
        usize::from(
            *by_number[number].get_or_insert_with(|| std::mem::replace(count, count.saturating_add(1))),
        )
    }

    fn of(&self, obligation: Obligation) -> Option<usize> {
        self.0.get(usize::from(obligation)).copied().flatten().map(usize::from)
    }

    fn obligations(&self) -> impl Iterator<Item = Obligation> {
        self.0.iter().enumerate().filter(|(_, row)| row.is_some()).map(|(number, _)| Obligation::from(number))
    }
}

struct Page {
    /// By row and tick: the fewest ticks that a success which began then lasted, or else one of the marks above.
    services: Vec<[u8; TICKS_A_PAGE as usize]>,
    is_sending: [bool; TICKS_A_PAGE as usize],
}

impl ServiceTimes {
    pub fn new(timeout: Duration, classifier: Classifier) -> ServiceTimes {
        let (rows, pages, slow, untimed) = Default::default();
        ServiceTimes { timeout, classifier, rows, pages, slow, untimed }
    }

    #[inline]
    pub fn note(&mut self, op: &Op, is_orphan: bool) {
        if is_orphan {
            return self.note_orphan(op);
        }
        let (began, ended) = (tick(op.start), op.end().map(tick));
        let (number, at) = (began.div_euclid(TICKS_A_PAGE), began.rem_euclid(TICKS_A_PAGE) as usize);
        // Nearly every operation belongs to the latest page.
        let page = match self.pages.last_entry() {
            Some(last) if *last.key() == number => last.into_mut(),
            _ => self.pages.entry(number).or_insert(Page { services: Vec::new(), is_sending: [false; _] }),
        };
        page.is_sending[at] = true;
        let lasted =
            ended.map_or(NOT_SERVED, |end| end.saturating_sub(began).clamp(0, SERVED_SLOWLY.into()) as u8);
        self.classifier.each(&op.call, op.reply(), op.node, |obligation| {
            let index = self.rows.assign(obligation);
            if page.services.len() <= index {
                page.services.resize(index + 1, [NOT_ASKED; _]);
            }
            let cell = &mut page.services[index][at];
            *cell = lasted.min(*cell);
            if let Some(ended) = ended.filter(|_| *cell == SERVED_SLOWLY) {
                self.slow
                    .entry((index, began))
                    .and_modify(|first| *first = ended.min(*first))
                    .or_insert(ended);
            }
        });
    }

    #[cold]
    fn note_orphan(&mut self, op: &Op) {
        let Some(span) = op.end().map(|until| Interval { from: op.start, until }) else { return };
        self.classifier.each(&op.call, op.reply(), op.node, |obligation| {
            let spans = self.untimed.entry(obligation).or_default();
            match spans.iter_mut().find(|known| known.from.0 <= span.until.0 && span.from.0 <= known.until.0)
            {
                Some(known) => {
                    (known.from.0, known.until.0) =
                        (known.from.0.min(span.from.0), known.until.0.max(span.until.0))
                }
                None => spans.push(span),
            }
        });
    }

    pub fn answer(&self, waits: &[Interval]) -> ServiceAnswers {
        let services = || self.rows.obligations().chain(self.untimed.keys().copied());
        let answer = |&wait: &Interval| {
            let answers = services().map(|service| (service, self.wait(service, wait)));
            answers.filter(|(_, answer)| *answer != Wait::default()).collect()
        };
        ServiceAnswers { waits: waits.iter().map(answer).collect(), sending: self.sending() }
    }

    /// The tick in which the wait ends counts as within it.
    fn wait(&self, service: Obligation, wait: Interval) -> Wait {
        let overlaps = |span: &Interval| span.from.0 <= wait.until.0 && wait.from.0 <= span.until.0;
        let is_untimed = self.untimed.get(&service).is_some_and(|spans| spans.iter().any(overlaps));
        let mut answer = Wait { edge_success: is_untimed.then_some(wait.from), ..Wait::default() };
        let (edge, mut first_success) = (tick(wait.from), None);
        let row = self.rows.of(service).into_iter();
        for (began, ended) in row.flat_map(|row| self.requests(row, edge..=tick(wait.until))) {
            if began == edge {
                answer.edge_success =
                    ended.map(time).into_iter().chain(answer.edge_success).min_by_key(|at| at.0);
                continue;
            }
            first_success = first_success.into_iter().chain(ended).min();
            if first_success.is_some_and(|first| first <= began) {
                break;
            }
            answer.attempts.push(time(began));
        }
        Wait { first_success: first_success.map(time), ..answer }
    }

    /// Each of the `ticks` in which a service was asked for, with the tick of the first success that began then.
    fn requests(&self, index: usize, ticks: RangeInclusive<i64>) -> impl Iterator<Item = (i64, Option<i64>)> {
        let (first, last) = ticks.into_inner();
        let pages = self.pages.range(first.div_euclid(TICKS_A_PAGE)..);
        let cells = pages.take_while(move |(number, _)| **number * TICKS_A_PAGE <= last).flat_map(
            move |(number, page)| {
                (number * TICKS_A_PAGE..).zip(page.services.get(index).into_iter().flatten())
            },
        );
        let asked = cells.filter(move |(began, cell)| (first..=last).contains(began) && **cell != NOT_ASKED);
        asked.map(move |(began, &cell)| match cell {
            NOT_SERVED => (began, None),
            SERVED_SLOWLY => (began, self.slow.get(&(index, began)).copied()),
            lasted => (began, Some(began + i64::from(lasted))),
        })
    }

    fn sending(&self) -> Vec<Interval> {
        let mut stretches: Vec<Interval> = Vec::new();
        let ticks =
            self.pages.iter().flat_map(|(number, page)| (number * TICKS_A_PAGE..).zip(page.is_sending));
        for (tick, _) in ticks.filter(|(_, is_sending)| *is_sending) {
            let (from, until) = (time(tick), time(tick + 1) + self.timeout);
            match stretches.last_mut() {
                Some(last) if from.0 <= last.until.0 => last.until = until,
                _ => stretches.push(Interval { from, until }),
            }
        }
        stretches
    }
}

fn tick(time: Time) -> i64 {
    time.0 >> TICK_BITS
}

fn time(tick: i64) -> Time {
    Time(tick.saturating_mul(1 << TICK_BITS))
}
