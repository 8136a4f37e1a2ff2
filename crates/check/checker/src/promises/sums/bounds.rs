//! Finds a sum that changed by more, or by less, than the writes between two observations allow.
//!
//! This takes a few binary searches for each observation, however many writes are pending. It compares each with the
//! start of the key, and with the last few that ended before it began.

use history::Moment;

use super::{Step, Sums};
use crate::budget::{Budget, Exhausted};
use crate::promises::Indexed;

const PREDECESSORS: usize = 32;

pub(super) struct Excess<'s, 'a> {
    pub column: usize,
    /// `None` for the start of the key.
    earlier: Option<&'s Step<'a>>,
    later: &'s Step<'a>,
    /// The sum before `later`, and the bound that it is beyond.
    seen: i128,
    bound: i128,
}

/// The least and the most that the steps before a moment can add to one sum.
struct Running(Vec<(Moment, [i128; 2])>);

pub(super) fn first_excess<'s, 'a>(
    sums: &'s Sums<'a>,
    budget: Budget,
) -> Result<Option<Excess<'s, 'a>>, Exhausted> {
    let mut observers: Vec<&Step> = sums.steps.iter().filter(|step| step.before.is_some()).collect();
    observers.sort_by_key(|step| step.end);
    // Two observations make a shorter witness than all the writes before one.
    let mut from_the_start = None;
    for column in 0..sums.width {
        let begun = Running::of(sums.steps.iter().map(|step| (step.start, step.added_to(column))));
        let ended = Running::of(sums.steps.iter().map(|step| (step.end, step.added_to(column))));
        let required = sums.steps.iter().filter(|step| step.is_required);
        let acknowledged = Running::of(required.map(|step| (step.end, step.added_to(column))));
        for &later in &observers {
            budget.check_time()?;
            let seen = sum_before(later, column);
            let [least, most] = minus(begun.before(Moment(later.end.0 + 1)), range(later.added_to(column)));
            // What is certain counts towards the other bound too.
            let excess = |earlier, base: i128, [least, most]: [i128; 2], [falls, rises]: [i128; 2]| {
                let bound = seen.clamp(base + least + rises, base + most + falls);
                (bound != seen).then_some(Excess { column, earlier, later, seen, bound })
            };
            if sums.starts_at_zero && from_the_start.is_none() {
                from_the_start = excess(None, 0, [least, most], acknowledged.before(later.start));
            }
            let preceding = &observers[..observers.partition_point(|step| step.end < later.start)];
            for &earlier in preceding.iter().rev().take(PREDECESSORS) {
                let own = earlier.added_to(column);
                let possible = minus(minus([least, most], ended.before(earlier.start)), range(own));
                let certain = certain(sums, Some(earlier), later).map(|step| range(step.added_to(column)));
                let certain = certain.fold([0, 0], |all, one| [all[0] + one[0], all[1] + one[1]]);
                if let Some(excess) =
                    excess(Some(earlier), sum_before(earlier, column) + own, possible, certain)
                {
                    // If the earlier observation is wrong by itself, the later one may be right.
                    let of_earlier = from_the_start.filter(|it: &Excess| std::ptr::eq(it.later, earlier));
                    return Ok(of_earlier.or(Some(excess)));
                }
            }
        }
    }
    Ok(from_the_start)
}

impl<'a> Excess<'_, 'a> {
    pub fn is_too_low(&self) -> bool {
        self.seen < self.bound
    }

    /// The observations, and the latest of the writes between them that keep the sum out of range.
    pub fn suspects(&self, sums: &Sums<'a>) -> Vec<Indexed<'a>> {
        let (mut margin, sign) = ((self.bound - self.seen).abs(), (self.bound - self.seen).signum());
        let mut suspects: Vec<Indexed> =
            self.earlier.into_iter().chain([self.later]).map(|step| step.at).collect();
        for step in certain(sums, self.earlier, self.later) {
            match (sign * step.added_to(self.column)).max(0) {
                amount if amount < margin => margin -= amount,
                _ => suspects.push(step.at),
            }
        }
        suspects
    }

    pub fn explain(&self, subject: &str) -> String {
        let own = self.later.added_to(self.column);
        let earlier = self.earlier.filter(|step| step.end > Moment::BEGINNING);
        let since = earlier.map_or("It began as 0".to_owned(), |earlier| {
            let seen = sum_before(earlier, self.column) + earlier.added_to(self.column);
            format!("Earlier, {} saw {seen}", earlier.at)
        });
        let side = if self.is_too_low() { "least" } else { "most" };
        let (at, seen, bound) = (self.later.at, self.seen + own, self.bound + own);
        format!("{at} saw {seen} in {subject}. {since}, and the writes since then make it at {side} {bound}.")
    }
}

impl Running {
    fn of(amounts: impl Iterator<Item = (Moment, i128)>) -> Running {
        let mut totals: Vec<_> =
            amounts.filter(|it| it.1 != 0).map(|(at, amount)| (at, range(amount))).collect();
        totals.sort_unstable();
        let mut total = [0, 0];
        for (_, each) in &mut totals {
            total = [total[0] + each[0], total[1] + each[1]];
            *each = total;
        }
        Running(totals)
    }

    fn before(&self, moment: Moment) -> [i128; 2] {
        self.0[..self.0.partition_point(|&(at, _)| at < moment)].last().map_or([0, 0], |&(_, total)| total)
    }
}

/// The steps that must take effect after `earlier` and before `later`.
fn certain<'s, 'a>(
    sums: &'s Sums<'a>,
    earlier: Option<&Step>,
    later: &Step,
) -> impl Iterator<Item = &'s Step<'a>> {
    let first = earlier.map_or(0, |earlier| sums.steps.partition_point(|step| step.start <= earlier.end));
    let begun = sums.steps[first..].iter().take_while(|step| step.start < later.start);
    begun.filter(|step| step.is_required && step.end < later.start)
}

fn sum_before(observer: &Step, column: usize) -> i128 {
    observer.before.as_ref().expect("an observer has sums")[column]
}

/// The least and the most that a write adds, if it may take effect or not.
fn range(amount: i128) -> [i128; 2] {
    [amount.min(0), amount.max(0)]
}

fn minus(one: [i128; 2], other: [i128; 2]) -> [i128; 2] {
    [one[0] - other[0], one[1] - other[1]]
}
