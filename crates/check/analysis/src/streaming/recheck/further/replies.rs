//! The anomalies within one read of a list or a set, which can have several and is reported for one.

use std::collections::BTreeSet;

use history::{Anomaly, GroupModel, KeyHistory, Model, Moment, Op, Outcome, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// What is wrong with the values of the waived reads, and with their order.
pub(super) fn anomalies_in(
    KeyHistory { model, ops, .. }: KeyHistory,
    is_waived: impl Fn(&Op) -> bool,
) -> BTreeSet<Anomaly> {
    let mut kinds = BTreeSet::new();
    if !matches!(model, Model::Append | Model::Group(GroupModel::Set(_))) {
        return kinds;
    }
    let writes: FxHashMap<&Value, &Op> =
        ops.iter().filter_map(|op| Some((checker::offered(op)?, op))).collect();
    let legal = ops.iter().filter(|op| !is_waived(op)).map(checker::seen).max_by_key(|list| list.len());
    let places: FxHashMap<&Value, usize> = legal.unwrap_or_default().iter().zip(0..).collect();
    for read in ops.iter().filter(|op| is_waived(op)) {
        let (mut values, mut last_start, mut last_place) = (FxHashSet::default(), Moment::BEGINNING, None);
        for value in checker::seen(read) {
            kinds.extend(match writes.get(value) {
                None => Some(Anomaly::CorruptValue),
                Some(_) if !values.insert(value) => Some(Anomaly::Duplicate),
                Some(write) if write.outcome == Outcome::Failed => Some(Anomaly::AbortedRead),
                Some(write) if read.precedes(write) => Some(Anomaly::FutureRead),
                Some(write) => {
                    let place = places.get(value);
                    let is_late = write.latest() < last_start || place.is_some() && place < last_place;
                    (last_start, last_place) = (last_start.max(write.earliest()), last_place.max(place));
                    (is_late && model == Model::Append).then_some(Anomaly::Reordered)
                }
            });
        }
    }
    kinds
}
