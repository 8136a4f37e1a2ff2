//! The operations of the `bank` model: transfers between accounts, and reads of them all. `docs/models/bank.md` says what
//! is legal.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::counter::validate_max_amount;
use crate::group_model::validate_writes_per_key;
use crate::{Counts, Op, Operations};

/// Banks, whose transfers each change two accounts at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
#[schemars(rename = "BankSettings")]
pub struct Settings {
    /// How many accounts a bank has. They are numbered from 0.
    pub accounts: u8,
    /// A transfer is of 1 up to this much.
    pub max_amount: u32,
    /// Whether a balance may be negative. Only a history file can forbid that.
    pub overdrafts: bool,
    /// After this many transfers, a new bank takes the place of one.
    pub writes_per_key: u32,
    /// Whether every account begins at 0. If not, the opening balances may be any. A run sets this itself.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub opens_at_zero: bool,
}

pub type Account = i64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Call {
    Transfer { from: Account, to: Account, amount: i64 },
    Read,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reply {
    Done,
    /// In any order. An account that is left out has 0.
    Balances(Vec<(Account, i64)>),
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { accounts: 8, max_amount: 100, overdrafts: true, writes_per_key: 512, opens_at_zero: false }
    }
}

impl Operations for Settings {
    type Call = Call;
    type Reply = Reply;

    const HAS_PAYLOADS: bool = false;

    fn name(call: &Call) -> &'static str {
        match call {
            Call::Transfer { .. } => "transfer",
            Call::Read => "read",
        }
    }

    fn observes(call: &Call) -> bool {
        *call == Call::Read
    }

    fn fits(call: &Call, reply: &Reply) -> bool {
        matches!((call, reply), (Call::Transfer { .. }, Reply::Done) | (Call::Read, Reply::Balances(_)))
    }

    fn describe_call(call: &Call) -> Option<String> {
        let Call::Transfer { from, to, amount } = call else { return None };
        Some(format!("{amount} from account {from} to {to}"))
    }

    fn describe_reply(reply: &Reply) -> Option<String> {
        let Reply::Balances(balances) = reply else { return None };
        let each = balances.iter().map(|(account, balance)| format!("{account}: {balance}"));
        (balances.len() <= 16).then(|| format!("{{{}}}", each.collect::<Vec<_>>().join(", ")))
    }

    fn count(_: &Call, reply: &Reply, counts: &mut Counts) {
        if matches!(reply, Reply::Balances(balances) if balances.iter().any(|&(_, balance)| balance != 0)) {
            counts.add(Counts::READS_OF_DATA, 1);
        }
    }

    fn required(&self) -> Vec<&'static str> {
        vec!["transfer", "read"]
    }

    fn example(&self, earlier: &[Op]) -> Option<Call> {
        let there = Call::Transfer { from: 0, to: 1, amount: 1 };
        let back = Call::Transfer { from: 1, to: 0, amount: self.max_amount.into() };
        [Call::Read, there, Call::Read, back, Call::Read].into_iter().nth(earlier.len())
    }

    fn validate(&self) -> Result<(), String> {
        if !self.overdrafts {
            return Err(
                "a run's transfers have no condition, so `overdrafts = false` is only for history files"
                    .into(),
            );
        }
        if self.accounts < 2 {
            return Err("give 2 `accounts` or more".into());
        }
        validate_max_amount(self.max_amount).and(validate_writes_per_key(self.writes_per_key))
    }
}
