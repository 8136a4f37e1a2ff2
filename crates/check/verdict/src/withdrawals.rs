//! What a run's record showed in the store's favour, kept beside that record.
//!
//! A confirmed violation outlives the record. Whatever withdrew it must do so too, or else later damage to the record would
//! blame the store.

use std::collections::BTreeSet;

use history::Time;
use serde::{Deserialize, Serialize};

use crate::attribution::{Effect, Excuse};
use crate::{Analysis, Facts};

/// Empty until the run's last check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Withdrawals {
    /// As [`Analysis::delivered_late`].
    pub delivered_late: BTreeSet<u64>,
    /// From when something other than the store may have lost data, and what.
    pub first_loss: Option<(Time, String)>,
}

impl Withdrawals {
    pub fn of(facts: &Facts, analysis: &Analysis) -> Withdrawals {
        let first_loss = first_loss(facts, &facts.until_harm().timeline().excuses());
        Withdrawals {
            delivered_late: &analysis.delivered_late | &facts.withdrawals.delivered_late,
            first_loss,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Withdrawals::default()
    }
}

/// The earliest of the `excuses` that covers a loss of data, or the one that the run kept if its events are no longer whole.
pub(crate) fn first_loss(facts: &Facts, excuses: &[Excuse]) -> Option<(Time, String)> {
    let losses = excuses.iter().filter(|excuse| excuse.effects.contains(&Effect::DataLoss));
    let has_all_events = facts.log_gaps.as_ref().is_some_and(Vec::is_empty) && facts.prefix.is_none();
    let kept = facts.withdrawals.first_loss.clone().filter(|_| !has_all_events);
    losses.map(|excuse| (excuse.during.from, excuse.why.clone())).chain(kept).min_by_key(|(from, _)| from.0)
}
