//! Counters and banks. `docs/models/counter.md` and `bank.md` have the rules.
//!
//! Both are a vector of sums, to which each write adds a constant. Writes commute, so all that matters is which of them
//! come before each observation. That is a subset sum, and so needs a `search`. A run keeps it short by retiring a key that
//! has many pending writes. A file may have hundreds, and a search can then find an order but never rule one out, so
//! `bounds` looks for a sum that is out of range.

mod bounds;
mod search;

use std::collections::BTreeMap;

use history::{Anomaly, Listed, Moment, bank, counter};

use self::bounds::Excess;
use self::search::{Found, search};
use super::{Flaw, Indexed, Promise, Stop, Suspects, Typed, flaw, lost_or_stale};
use crate::budget::Budget;
use crate::rules::Effort;

/// Nearly every legal key needs fewer, and so is spared the bounds.
const FIRST_STATES_PER_STEP: usize = 8;
const QUICK_STATES: usize = 20_000;

/// What a write adds to up to two of the sums, each by its index.
type Change = [(usize, i128); 2];
const NO_CHANGE: Change = [(0, 0); 2];

struct Step<'a> {
    at: Indexed<'a>,
    start: Moment,
    end: Moment,
    is_required: bool,
    change: Change,
    /// The sums just before the step, if its reply shows them.
    before: Option<Vec<i128>>,
}

struct Sums<'a> {
    /// Sorted by start.
    steps: Vec<Step<'a>>,
    width: usize,
    /// If not, the sums may start as anything.
    starts_at_zero: bool,
}

impl Promise for counter::Settings {
    fn judge(&self, ops: &[Typed<Self>], effort: Effort, budget: Budget) -> Result<Vec<u32>, Stop> {
        let amount = |op: &Typed<Self>| {
            if let counter::Call::Add { amount } = *op.call { i128::from(amount) } else { 0 }
        };
        let steps = ops.iter().filter_map(|op| {
            let before = match op.reply {
                Some(&counter::Reply::Count(count)) => Some(vec![i128::from(count) - amount(op)]),
                _ => None,
            };
            Step::of(op, [(0, amount(op)), (0, 0)], before)
        });
        Sums::new(steps.collect(), 1, true).judge(effort, budget, |excess| {
            let acknowledged = |last| ops.iter().filter(|add| add.precedes(&last)).map(amount).sum::<i128>();
            let kind = match excess.is_too_low() {
                true => lost_or_stale(ops, |last, reply| {
                    matches!(*reply, counter::Reply::Count(count) if i128::from(count) < acknowledged(last.clone()))
                }),
                false => Anomaly::WrongSum,
            };
            (kind, "the counter".to_owned())
        })
    }
}

impl Promise for bank::Settings {
    fn judge(&self, ops: &[Typed<Self>], effort: Effort, budget: Budget) -> Result<Vec<u32>, Stop> {
        let (mut columns, mut first_total) = (BTreeMap::new(), None);
        for op in ops {
            match (op.call, op.reply) {
                (bank::Call::Transfer { from, to, .. }, _) => columns.extend([(*from, 0), (*to, 0)]),
                (_, Some(bank::Reply::Balances(balances))) => {
                    judge_balances(self, op.at, balances, &mut first_total)?;
                    columns.extend(balances.iter().map(|&(account, _)| (account, 0)));
                }
                _ => {}
            }
        }
        columns.values_mut().enumerate().for_each(|(index, column)| *column = index);
        let budget = budget.reserve(ops.len().saturating_mul(columns.len() * size_of::<i128>()))?;
        let steps = ops.iter().filter_map(|op| match (*op.call, op.reply) {
            (bank::Call::Transfer { from, to, amount }, _) if from != to => {
                Step::of(op, [(columns[&from], -i128::from(amount)), (columns[&to], amount.into())], None)
            }
            (_, Some(bank::Reply::Balances(balances))) => {
                let mut sums = vec![0; columns.len().max(1)];
                balances.iter().for_each(|(account, balance)| sums[columns[account]] = (*balance).into());
                Step::of(op, NO_CHANGE, Some(sums))
            }
            _ => Step::of(op, NO_CHANGE, None),
        });
        let opening = opening(self, ops, columns.len().max(1));
        let openings = usize::from(opening.is_some());
        let sums = Sums::new(opening.into_iter().chain(steps).collect(), columns.len().max(1), false);
        let order = sums.judge(effort, budget, |excess| {
            let account = columns.keys().nth(excess.column).expect("only an account's sum can change");
            (Anomaly::WrongSum, format!("account {account}"))
        })?;
        Ok(order.into_iter().skip(openings).collect())
    }
}

/// The opening balances, as an observation before every other. It binds a witness only together with the bank's first
/// read, since reaching any later read from 0 is a subset sum over hundreds of transfers that the witness leaves open.
fn opening<'a>(
    settings: &bank::Settings,
    ops: &[Typed<'a, bank::Settings>],
    width: usize,
) -> Option<Step<'a>> {
    let reads = ops.iter().filter(|op| *op.call == bank::Call::Read && op.is_ok());
    let first = reads.min_by_key(|read| (read.latest(), read.id)).filter(|_| settings.opens_at_zero)?;
    let step = Step::of(first, NO_CHANGE, Some(vec![0; width]))?;
    Some(Step { start: Moment::BEGINNING, end: Moment::BEGINNING, ..step })
}

/// The rules that need no transfer. `first_total` is the first read, with its total.
fn judge_balances<'a>(
    settings: &bank::Settings,
    read: Indexed<'a>,
    balances: &[(bank::Account, i64)],
    first_total: &mut Option<(Indexed<'a>, i128)>,
) -> Result<(), Stop> {
    let mut balances = balances.to_vec();
    balances.sort_unstable();
    if let Some(pair) = balances.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return flaw(Anomaly::Duplicate, &[read], format!("{read} returned account {} twice.", pair[0].0));
    }
    if let Some((account, balance)) =
        balances.iter().find(|(_, balance)| *balance < 0 && !settings.overdrafts)
    {
        return flaw(
            Anomaly::NegativeBalance,
            &[read],
            format!("{read} saw {balance} in account {account}."),
        );
    }
    let total = balances.iter().map(|&(_, balance)| i128::from(balance)).sum();
    if settings.opens_at_zero && total != 0 {
        let explanation = format!(
            "{read} saw a total of {total}. Every account began at 0, and no transfer changes the total."
        );
        return flaw(Anomaly::WrongTotal, &[read], explanation);
    }
    let (first, expected) = *first_total.get_or_insert((read, total));
    if total == expected {
        return Ok(());
    }
    let explanation =
        format!("{first} saw a total of {expected}, and {read} of {total}. No transfer changes the total.");
    flaw(Anomaly::WrongTotal, &[first, read], explanation)
}

impl<'a> Step<'a> {
    /// `None` for an operation that can make no difference.
    fn of<M: Listed>(op: &Typed<'a, M>, change: Change, before: Option<Vec<i128>>) -> Option<Step<'a>> {
        let (start, end, is_required) = (op.earliest(), op.latest(), op.reply.is_some());
        (is_required || change != NO_CHANGE && !op.is_failed()).then_some(Step {
            at: op.at,
            start,
            end,
            is_required,
            change,
            before,
        })
    }

    fn added_to(&self, column: usize) -> i128 {
        self.change.iter().filter(|(changed, _)| *changed == column).map(|(_, amount)| amount).sum()
    }
}

impl<'a> Sums<'a> {
    fn new(mut steps: Vec<Step<'a>>, width: usize, starts_at_zero: bool) -> Sums<'a> {
        let last_end = steps.iter().filter(|step| step.is_required).map(|step| step.end).max();
        steps.retain(|step| Some(step.start) <= last_end);
        steps.sort_by_key(|step| step.start);
        Sums { steps, width, starts_at_zero }
    }

    /// `name` gives the anomaly of a sum that is out of range, and what to call that sum.
    fn judge(
        &self,
        effort: Effort,
        budget: Budget,
        name: impl FnOnce(&Excess) -> (Anomaly, String),
    ) -> Result<Vec<u32>, Stop> {
        let mut found = search(self, FIRST_STATES_PER_STEP * self.steps.len(), budget)?;
        if !matches!(found, Found::Order(_))
            && let Some(excess) = bounds::first_excess(self, budget)?
        {
            let (kind, subject) = name(&excess);
            return flaw(kind, &excess.suspects(self), excess.explain(&subject));
        }
        if matches!(found, Found::TooManyStates) {
            found = search(self, if effort == Effort::Quick { QUICK_STATES } else { usize::MAX }, budget)?;
        }
        match found {
            Found::Order(order) => Ok(order),
            Found::TooManyStates => Ok(Vec::new()),
            Found::Stuck(moment) => {
                let last = self.steps.iter().rfind(|step| step.before.is_some() && step.start <= moment);
                let last = last.expect("only an observation can rule an order out").at;
                let explanation = format!(
                    "{last} and the operations before it show sums that no choice among the writes gives, in any order \
                     that respects time."
                );
                Err(Stop::Flaw(Flaw {
                    kind: Anomaly::WrongSum,
                    explanation,
                    suspects: Suspects::BegunBy(moment),
                }))
            }
        }
    }
}
