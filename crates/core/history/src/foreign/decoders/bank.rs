//! Jepsen's `bank`. A transfer's value is `{:from 0, :to 1, :amount 5}`, and a read's is a map of the balances.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::{Completion, Decoder, Operation, misfit};
use crate::bank::{Account, Call, Reply, Settings};
use crate::foreign::layout::Parts;
use crate::foreign::output::Output;
use crate::foreign::syntax::Edn;
use crate::{Model, Options, Shape};

pub(in crate::foreign) struct Banks<'a> {
    options: &'a Options,
    /// The accounts that have names. They are numbered from -1 down.
    named: RefCell<BTreeMap<String, Account>>,
}

impl<'a> Banks<'a> {
    pub fn new(options: &'a Options) -> Banks<'a> {
        Banks { options, named: RefCell::default() }
    }

    /// JSON writes a map's integer keys as strings.
    fn account(&self, account: &Edn) -> Result<Account, String> {
        let mut named = self.named.borrow_mut();
        let next = -1 - named.len() as Account;
        match (account.int().or_else(|| account.name()?.parse().ok()), account.name()) {
            (Some(number @ 0..), _) => Ok(number),
            (None, Some(name)) => Ok(*named.entry(name.to_owned()).or_insert(next)),
            _ => Err("this is not an account; use a number from 0, a string or a keyword".into()),
        }
    }

    fn balances(&self, value: &Edn) -> Result<Reply, String> {
        let Edn::Map(_) = value else {
            return Err("a bank's read needs a map from accounts to balances".into());
        };
        let balance = |(account, balance): (&Edn, &Edn)| {
            Ok((self.account(account)?, balance.int().ok_or("this is not a balance; use an integer")?))
        };
        value.fields().map(balance).collect::<Result<_, String>>().map(Reply::Balances)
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
                from: self.account(value.field("from"))?,
                to: self.account(value.field("to"))?,
            }),
            "read" | "final-read" => Ok(Call::Read),
            _ => Err(misfit(f, "a bank", ":transfer and :read")),
        }
    }

    fn decode(
        &mut self,
        Operation { origin, key, call }: Operation<Call>,
        completion: Completion,
        output: &mut Output,
    ) -> Result<(), String> {
        let reply = |value: &Edn| if call == Call::Read { self.balances(value) } else { Ok(Reply::Done) };
        output.add(origin, &key, call, completion.outcome(origin, |value| reply(value).map(Into::into))?);
        Ok(())
    }

    fn finish(self, output: &mut Output) -> Model {
        output.note(
            "The bank must be linearizable, which asks more than Jepsen's constant total. The file does not give the \
             opening balances, so any are allowed.",
        );
        let naming = |shape| Options { model: Some(shape), ..self.options.clone() };
        output.caveats.assumption =
            self.options.model.is_none().then(|| [Shape::Bank, Shape::BankWithOverdrafts].map(naming));
        let overdrafts = self.options.model == Some(Shape::BankWithOverdrafts);
        let named = self.named.into_inner().into_iter().map(|(name, number)| format!("{name:?} is {number}"));
        let named: Vec<String> = named.collect();
        if !named.is_empty() {
            output.note(&format!("The accounts are numbered: {}.", named.join(", ")));
        }
        Settings { overdrafts, ..Settings::default() }.into()
    }
}
