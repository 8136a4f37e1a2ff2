//! The `counter` and `bank` models, as their pages in `docs/models` define them. A counter is a bank's account 0.
//!
//! A witness is illegal if a sum changes between two of its observations by more or less than the writes allow. Failing
//! that, every moment is tried for each observation, and every gap between them for each write.

use std::collections::{BTreeMap, BTreeSet};

use history::{Moment, bank, counter};
use rustc_hash::FxHashSet;

use super::{bound_by, confirmed_if, in_time};
use crate::Rejection;
use crate::minimal::Effort;
use crate::typed::{Rules, Typed};

/// How many sums a search may compute, and how many of them it may hold at once.
const MAX_WORK: usize = 1 << 30;
const MAX_HELD: usize = 1 << 23;
/// The unit of [`Effort`] for one part of a witness.
const PART_WORK: usize = 1 << 22;
/// The search recurses once for each.
const MAX_OBSERVATIONS: usize = 64;

/// By account. One that is left out has 0.
type Sums = BTreeMap<bank::Account, i128>;

struct Step {
    start: Moment,
    end: Moment,
    is_required: bool,
    adds: Sums,
    /// The sums just after the step, if its reply shows them.
    shows: Option<Sums>,
}

type CounterOp<'a> = Typed<'a, counter::Call, counter::Reply>;
type BankOp<'a> = Typed<'a, bank::Call, bank::Reply>;

impl Rules<counter::Call, counter::Reply> for counter::Settings {
    fn confirm_certificate(&self, ops: &[CounterOp], certificate: &[u32]) -> Result<(), Rejection> {
        let mut sum = 0;
        for op in in_time(ops, certificate)? {
            sum += amount(op);
            if count(op).is_some_and(|count| count != sum) {
                return Err(Rejection::Disallowed(op.id));
            }
        }
        Ok(())
    }

    fn confirm_witness(&self, ops: &[CounterOp], witness: &[CounterOp]) -> Result<(), Rejection> {
        refute_counter(ops, witness, MAX_WORK)
    }

    fn confirm_part(&self, ops: &[CounterOp], part: &[CounterOp], effort: Effort) -> Result<(), Rejection> {
        refute_counter(ops, part, PART_WORK * effort.0 as usize).or(Err(Rejection::Legal))
    }
}

fn refute_counter(ops: &[CounterOp], witness: &[CounterOp], max_work: usize) -> Result<(), Rejection> {
    let step =
        |op: &CounterOp| Step::of(op, [(0, amount(op))].into(), count(op).map(|count| [(0, count)].into()));
    refute(
        &Vec::from_iter([Step::zero()].into_iter().chain(bound_by(ops, witness).iter().map(step))),
        max_work,
    )
}

fn amount(op: &CounterOp) -> i128 {
    if let counter::Call::Add { amount } = *op.call { amount.into() } else { 0 }
}

fn count(op: &CounterOp) -> Option<i128> {
    if let counter::Reply::Count(count) = *op.reply? { Some(count.into()) } else { None }
}

impl Rules<bank::Call, bank::Reply> for bank::Settings {
    fn confirm_certificate(&self, ops: &[BankOp], certificate: &[u32]) -> Result<(), Rejection> {
        // Unless they are known, the first read gives the balances.
        let mut state = self.opens_at_zero.then(Sums::new);
        for op in in_time(ops, certificate)? {
            state.iter_mut().for_each(|state| transfer(op, state));
            let differs = |seen: Sums| *state.get_or_insert_with(|| seen.clone()) != seen;
            if is_impossible(self, op) || balances(op).is_some_and(differs) {
                return Err(Rejection::Disallowed(op.id));
            }
        }
        Ok(())
    }

    fn confirm_witness(&self, ops: &[BankOp], witness: &[BankOp]) -> Result<(), Rejection> {
        refute_bank(self, ops, witness, MAX_WORK)
    }

    fn confirm_part(&self, ops: &[BankOp], part: &[BankOp], effort: Effort) -> Result<(), Rejection> {
        refute_bank(self, ops, part, PART_WORK * effort.0 as usize).or(Err(Rejection::Legal))
    }
}

fn refute_bank(
    settings: &bank::Settings,
    ops: &[BankOp],
    witness: &[BankOp],
    max_work: usize,
) -> Result<(), Rejection> {
    let totals = witness.iter().filter_map(balances).map(|seen| seen.values().sum());
    let totals: BTreeSet<i128> = totals.chain(settings.opens_at_zero.then_some(0)).collect();
    if totals.len() > 1 || witness.iter().any(|op| is_impossible(settings, op)) {
        return Ok(());
    }
    let step = |op: &BankOp| {
        let mut adds = Sums::new();
        transfer(op, &mut adds);
        Step::of(op, adds, balances(op))
    };
    let reads = ops.iter().filter(|op| *op.call == bank::Call::Read && op.reply.is_some());
    let first_read = reads.min_by_key(|read| (read.latest(), read.id)).map(|read| read.id);
    let is_opened = settings.opens_at_zero && witness.iter().any(|op| Some(op.id) == first_read);
    refute(
        &Vec::from_iter(
            is_opened.then(Step::zero).into_iter().chain(bound_by(ops, witness).iter().map(step)),
        ),
        max_work,
    )
}

fn transfer(op: &BankOp, sums: &mut Sums) {
    if let bank::Call::Transfer { from, to, amount } = *op.call {
        *sums.entry(from).or_default() -= i128::from(amount);
        *sums.entry(to).or_default() += i128::from(amount);
        sums.retain(|_, sum| *sum != 0);
    }
}

fn balances(op: &BankOp) -> Option<Sums> {
    let bank::Reply::Balances(balances) = op.reply? else { return None };
    Some(
        balances.iter().filter(|it| it.1 != 0).map(|&(account, balance)| (account, balance.into())).collect(),
    )
}

/// Whether it returned an account twice, or a negative balance where there may be none.
fn is_impossible(settings: &bank::Settings, op: &BankOp) -> bool {
    let (Some(bank::Reply::Balances(balances)), mut accounts) = (op.reply, BTreeSet::new()) else {
        return false;
    };
    !balances
        .iter()
        .all(|&(account, balance)| accounts.insert(account) && (settings.overdrafts || balance >= 0))
}

impl Step {
    /// An observation of 0 in every account, before all others.
    fn zero() -> Step {
        let (start, shows) = (Moment::BEGINNING, Some(Sums::new()));
        Step { start, end: start, is_required: true, adds: Sums::new(), shows }
    }

    fn of<C, R>(op: &Typed<C, R>, adds: Sums, shows: Option<Sums>) -> Step {
        Step { start: op.earliest(), end: op.latest(), is_required: op.reply.is_some(), adds, shows }
    }

    fn adds_to(&self, account: bank::Account) -> i128 {
        self.adds.get(&account).copied().unwrap_or(0)
    }

    /// What other steps must add to an account between an `earlier` observation and this one.
    fn needs(&self, earlier: &Step, account: bank::Account) -> i128 {
        let shown =
            |step: &Step| step.shows.as_ref().and_then(|sums| sums.get(&account).copied()).unwrap_or(0);
        shown(self) - self.adds_to(account) - shown(earlier)
    }
}

fn refute(steps: &[Step], max_work: usize) -> Result<(), Rejection> {
    let (observations, mut writes): (Vec<&Step>, Vec<&Step>) =
        steps.iter().partition(|step| step.shows.is_some());
    let accounts = steps.iter().flat_map(|step| step.shows.iter().chain([&step.adds]).flat_map(Sums::keys));
    let accounts = Vec::from_iter(accounts.copied().collect::<BTreeSet<_>>());
    if observations.len() > MAX_OBSERVATIONS {
        return Err(Rejection::TooHard);
    }
    for earlier in &observations {
        let mut laters = observations.iter().filter(|later| earlier.end < later.start);
        if laters.any(|later| accounts.iter().any(|&account| is_out_of_range(steps, earlier, later, account)))
        {
            return Ok(());
        }
    }
    // The many early writes can meet almost any sum, so the few late ones are tried first.
    writes.retain(|write| write.adds.values().any(|&amount| amount != 0));
    writes.sort_by_key(|write| std::cmp::Reverse(write.end));
    confirmed_if(!Search { writes, accounts, work_left: max_work }.can_place(&mut Vec::new(), &observations)?)
}

fn is_out_of_range(steps: &[Step], earlier: &Step, later: &Step, account: bank::Account) -> bool {
    let (mut least, mut most) = (0, 0);
    let others = steps.iter().filter(|&step| !std::ptr::eq(step, earlier) && !std::ptr::eq(step, later));
    for step in others.filter(|step| earlier.start <= step.end && step.start <= later.end) {
        let amount = step.adds_to(account);
        let is_certain = step.is_required && earlier.end < step.start && step.end < later.start;
        least += if is_certain { amount } else { amount.min(0) };
        most += if is_certain { amount } else { amount.max(0) };
    }
    !(least..=most).contains(&later.needs(earlier, account))
}

struct Search<'s> {
    writes: Vec<&'s Step>,
    accounts: Vec<bank::Account>,
    work_left: usize,
}

impl<'s> Search<'s> {
    /// Whether the observations that are `left` can follow those that are `placed`, so that the writes explain them all.
    /// It is only worth delaying one until the start of a write.
    fn can_place(
        &mut self,
        placed: &mut Vec<(Moment, &'s Step)>,
        left: &[&'s Step],
    ) -> Result<bool, Rejection> {
        if left.is_empty() {
            return self.can_fill(placed);
        }
        let deadline = left.iter().map(|step| step.end).min().expect("some are left");
        for (index, &next) in left.iter().enumerate() {
            self.spend(self.writes.len() + 1, 0)?;
            let soonest = placed.last().map_or(next.start, |&(last, _)| last.max(next.start));
            let starts = self.writes.iter().map(|write| write.start).chain([soonest]);
            for moment in starts.filter(|start| (soonest..=deadline).contains(start)).collect::<BTreeSet<_>>()
            {
                placed.push((moment, next));
                if self.can_place(placed, &[&left[..index], &left[index + 1..]].concat())? {
                    return Ok(true);
                }
                placed.pop();
            }
        }
        Ok(false)
    }

    /// Whether each write can go in a gap between two observations, or in none, so that every gap gets what it needs.
    fn can_fill(&mut self, placed: &[(Moment, &Step)]) -> Result<bool, Rejection> {
        let ([(first, _), .., (last, _)], width) = (placed, self.accounts.len()) else { return Ok(true) };
        let gaps = placed.windows(2);
        let needs: Vec<i128> = gaps
            .clone()
            .flat_map(|gap| self.accounts.iter().map(|&account| gap[1].1.needs(gap[0].1, account)))
            .collect();
        let size = needs.len() * placed.len();
        self.spend(size * self.writes.len(), size * self.writes.len())?;

        // For each write, what it adds to each gap's sums under each of its choices.
        let choices = |write: &&Step| {
            let in_gap = |gap: usize| {
                let mut adds = vec![0; needs.len()];
                (0..width)
                    .for_each(|column| adds[gap * width + column] = write.adds_to(self.accounts[column]));
                adds
            };
            let fitting =
                gaps.clone().enumerate().filter(|(_, gap)| gap[0].0 <= write.end && write.start <= gap[1].0);
            let may_stay_out = !write.is_required || write.start <= *first || *last <= write.end;
            Vec::from_iter(
                may_stay_out
                    .then(|| vec![0; needs.len()])
                    .into_iter()
                    .chain(fitting.map(|(gap, _)| in_gap(gap))),
            )
        };
        let choices: Vec<Vec<Vec<i128>>> = self.writes.iter().map(choices).collect();
        // The least and the most that the writes from each one on can add to each sum.
        let mut reach = vec![vec![(0, 0); needs.len()]];
        for choices in choices.iter().rev() {
            let widen = |(sum, (least, most)): (usize, &(i128, i128))| {
                let amounts = || choices.iter().map(|adds| adds[sum]);
                (least + amounts().min().unwrap_or(0), most + amounts().max().unwrap_or(0))
            };
            reach.push(reach[reach.len() - 1].iter().enumerate().map(widen).collect());
        }
        reach.reverse();

        let (mut untried, mut tried) = (vec![(0, needs)], FxHashSet::default());
        while let Some((write, needs)) = untried.pop() {
            let is_in_reach =
                needs.iter().zip(&reach[write]).all(|(need, (least, most))| (least..=most).contains(&need));
            if !is_in_reach || !tried.insert((write, needs.clone())) {
                continue;
            }
            let Some(choices) = choices.get(write) else { return Ok(true) };
            self.spend(size + 16, tried.len() * (needs.len() + 4))?;
            let rest =
                |adds: &Vec<i128>| needs.iter().zip(adds).map(|(need, amount)| need - amount).collect();
            untried.extend(choices.iter().map(|adds| (write + 1, rest(adds))));
        }
        Ok(false)
    }

    fn spend(&mut self, work: usize, held: usize) -> Result<(), Rejection> {
        self.work_left = self.work_left.checked_sub(work).ok_or(Rejection::TooHard)?;
        if held > MAX_HELD { Err(Rejection::TooHard) } else { Ok(()) }
    }
}
