//! Each group model's own picture of a witness, which is shown above the timeline that every model has.

mod grid;
mod lock;
mod log;
mod transaction;
mod watch;
mod weak_reads;

use history::{GroupModel, Model, Op};
use verdict::Violation;

use crate::html::markup::Html;

pub fn draw(model: Model, violation: &Violation, witness: &[Op]) -> Option<Html> {
    match model.group()? {
        GroupModel::Log(_) => Some(Html::of(&log::Offsets::of(witness)?)),
        GroupModel::Watch(_) => watch::draw(witness),
        GroupModel::Lock(_) => Some(Html::of(&lock::draw(witness)?)),
        GroupModel::Transaction(settings) => transaction::draw(settings, violation, witness),
        GroupModel::WeakReads(_) => Some(Html::of(&weak_reads::draw(witness)?)),
        _ => None,
    }
}
