//! Jepsen's `bank`. A transfer's value is `{:from 0, :to 1, :amount 5}`, and a read's is a map of the balances.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use super::bank_bounds::{first_unreachable, is_current, is_snapshot};
use super::stale_reads::{Chosen, Held, StaleReads};
use super::{Completion, Decoder, Operation, misfit};
use crate::bank::{Account, Call, Reply, Settings};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::{Model, Options, Shape};

type Balances = [(Account, i64)];

pub(in crate::foreign) struct Banks<'a> {
    options: &'a Options,
    accounts: Accounts,
    ops: StaleReads<Settings>,
}

#[derive(Default)]
struct Accounts {
    /// The accounts that have names. They are numbered from -1 down.
    named: RefCell<BTreeMap<String, Account>>,
    /// Whether a read, an account or a balance was `nil`. That shows in the total only if money is missing or extra.
    has_nil: Cell<bool>,
    /// The greatest account that has been named by number, and the length of the longest vector of balances.
    extent: Cell<(Account, Option<Account>)>,
}

impl<'a> Banks<'a> {
    pub fn new(options: &'a Options) -> Banks<'a> {
        Banks {
            options,
            accounts: Accounts::default(),
            ops: StaleReads::new(options, |read, first| funds(read) != funds(first)),
        }
    }
}

impl Accounts {
    /// JSON writes a map's integer keys as strings.
    fn account(&self, account: &Edn) -> Result<Account, String> {
        let mut named = self.named.borrow_mut();
        let next = -1 - named.len() as Account;
        match (account.int().or_else(|| account.name()?.parse().ok()), account.name()) {
            (Some(number @ 0..), _) => self.extend(number, None).map(|()| number),
            (None, Some(name)) => Ok(*named.entry(name.to_owned()).or_insert(next)),
            _ => Err("this is not an account; use a number from 0, a string or a keyword".into()),
        }
    }

    fn extend(&self, account: Account, length: Option<Account>) -> Result<(), String> {
        let (account, length) = (account.max(self.extent.get().0), length.max(self.extent.get().1));
        self.extent.set((account, length));
        match length.is_some_and(|length| length <= account) {
            true => Err(format!(
                "account {account} is beyond the vectors of balances, which begin at account 0; write each read as a map"
            )),
            false => Ok(()),
        }
    }

    /// A store may answer with nil for an account, which no transfer names.
    fn account_in_read(&self, account: &Edn) -> Result<Account, String> {
        if *account != Edn::Nil {
            return self.account(account);
        }
        self.has_nil.set(true);
        self.account(&Edn::Text("nil".into()))
    }

    fn balances(&self, value: &Edn) -> Result<Reply, String> {
        let accounts: Vec<(Account, &Edn)> = match value {
            Edn::Map(_) => {
                let numbered =
                    value.fields().map(|(account, balance)| Ok((self.account_in_read(account)?, balance)));
                numbered.collect::<Result<_, String>>()?
            }
            Edn::Nil => {
                self.has_nil.set(true);
                Vec::new()
            }
            Edn::List(balances) => {
                self.extend(0, Some(balances.len() as Account))?;
                (0..).zip(balances).collect()
            }
            _ => {
                return Err("a bank's read needs a map from accounts to balances, or a vector of them".into());
            }
        };
        self.has_nil.set(self.has_nil.get() || accounts.iter().any(|(_, balance)| **balance == Edn::Nil));
        let present = accounts.into_iter().filter(|(_, balance)| **balance != Edn::Nil);
        let balance = |(account, balance): (Account, &Edn)| {
            Ok((account, balance.int().ok_or("this is not a balance; use an integer")?))
        };
        present.map(balance).collect::<Result<_, String>>().map(Reply::Balances)
    }
}

impl Decoder for Banks<'_> {
    type Call = Call;

    fn call(&self, Parts { f, value, .. }: &Parts) -> Result<Call, String> {
        match *f {
            "transfer" => Ok(Call::Transfer {
                amount: value
                    .field("amount")
                    .int()
                    .ok_or("a transfer needs `{:from 0, :to 1, :amount 5}`")?,
                from: self.accounts.account(value.field("from"))?,
                to: self.accounts.account(value.field("to"))?,
            }),
            "read" | "final-read" => Ok(Call::Read),
            _ => Err(misfit(f, "a bank", ":transfer and :read")),
        }
    }

    fn decode(
        &mut self,
        operation: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let is_read = operation.call == Call::Read;
        let reply = |value: &Edn| if is_read { self.accounts.balances(value) } else { Ok(Reply::Done) };
        self.ops.add(operation, completion, reply, output)
    }

    fn finish(self, output: &mut Output) -> Model {
        let naming = |shape| Options { model: Some(shape), ..self.options.clone() };
        output.caveats.assumption =
            self.options.model.is_none().then(|| [Shape::Bank, Shape::BankWithOverdrafts].map(naming));
        let overdrafts = self.options.model == Some(Shape::BankWithOverdrafts);
        let rule = "a bank's reads must agree on the total, and on each account that no transfer names";
        self.ops.finish(rule, |ops| choose(ops, overdrafts), output);
        if self.accounts.has_nil.get() {
            output.leave_unchecked(
                "a read has nil for a balance, an account or the whole bank, and the file can't show whether an empty account was lost",
            );
        }
        let named = self
            .accounts
            .named
            .into_inner()
            .into_iter()
            .map(|(name, number)| format!("{name:?} is {number}"));
        let named: Vec<String> = named.collect();
        if !named.is_empty() {
            output.note(&format!("The accounts are numbered: {}.", named.join(", ")));
        }
        Settings { overdrafts, ..Settings::default() }.into()
    }
}

/// The accounts that have money in a read, in order.
fn funds(read: &Reply) -> BTreeSet<(Account, i64)> {
    let Reply::Balances(balances) = read else { return BTreeSet::new() };
    balances.iter().copied().filter(|&(_, balance)| balance != 0).collect()
}

/// The first read, which any opening balances explain, and one that breaks the rule.
fn choose(ops: &[Held<Settings>], overdrafts: bool) -> Chosen {
    let reads = ops.iter().enumerate().filter_map(|(index, op)| match &op.reply {
        Some(Reply::Balances(balances)) => Some((index, balances.as_slice())),
        _ => None,
    });
    let Some((first_index, first)) = reads.clone().next() else { return Chosen::Decisive(Vec::new()) };
    let transfers = ops.iter().filter_map(|op| match op.call {
        Call::Transfer { from, to, .. } => Some([from, to]),
        Call::Read => None,
    });
    let in_transfers: BTreeSet<Account> = transfers.flatten().collect();
    let unused = |balances: &Balances| {
        BTreeSet::from_iter(
            balances
                .iter()
                .copied()
                .filter(|(account, balance)| *balance != 0 && !in_transfers.contains(account)),
        )
    };
    let total = |balances: &Balances| balances.iter().map(|&(_, balance)| i128::from(balance)).sum::<i128>();
    let repeats = |balances: &Balances| BTreeMap::from_iter(balances.iter().copied()).len() < balances.len();
    let expected = (total(first), unused(first));
    let wrong = reads
        .clone()
        .find(|(_, balances)| repeats(balances) || (total(balances), unused(balances)) != expected);
    let negative = || {
        reads.clone().find(|(_, balances)| !overdrafts && balances.iter().any(|&(_, balance)| balance < 0))
    };
    match wrong
        .or_else(negative)
        .map(|(index, _)| index)
        .or_else(|| first_unreachable(ops, &ops[first_index]))
    {
        Some(index) => Chosen::Decisive(vec![first_index, index]),
        None => choose_last(ops, first_index),
    }
}

/// A final read must have every acknowledged transfer. Any other may be stale, and need not follow real time. So if it has
/// a later transfer and lacks an earlier one, the file can't tell whether that one was lost.
fn choose_last(ops: &[Held<Settings>], first: usize) -> Chosen {
    let reads = ops.iter().enumerate().filter(|(_, op)| op.call == Call::Read);
    let has_final_reads = reads.clone().any(|(_, read)| read.is_final);
    let answered = reads.filter(|(_, read)| read.reply.is_some());
    let deciding = answered.clone().filter(|(_, read)| read.is_final == has_final_reads);
    if let Some((index, read)) =
        deciding.clone().find(|(_, read)| read.is_final && !is_current(ops, &ops[first], read))
    {
        // A read from just before the loss gives a shorter witness than the first.
        let earlier =
            Vec::from_iter(answered.map(|(earlier, _)| earlier).take_while(|&earlier| earlier < index));
        let shows_loss = |earlier: &usize| !is_current(ops, &ops[*earlier], read);
        let nearest = earlier[..earlier.partition_point(shows_loss)].last().copied().filter(shows_loss);
        return Chosen::Decisive(vec![nearest.unwrap_or(first), index]);
    }
    // With no read from before it, the opening balances explain any transfer.
    let first_start = answered.map(|(_, read)| read.origin.start.0).min();
    let acknowledged = ops.iter().filter(|op| op.call != Call::Read && op.reply.is_some());
    let is_untested = acknowledged.map(|op| Some(op.origin.end.0)).max().is_some_and(|end| end < first_start);
    match deciding.max_by_key(|(_, read)| read.origin.start.0) {
        Some((last, read)) if !has_final_reads && !is_snapshot(ops, &ops[first], read) => Chosen::Sufficient(
            vec![first, last],
            "its last read shows the bank as it never was, so a transfer was lost or took effect out of order",
        ),
        Some(_) if !is_untested => Chosen::Decisive(vec![first]),
        _ => Chosen::Decisive(Vec::new()),
    }
}
