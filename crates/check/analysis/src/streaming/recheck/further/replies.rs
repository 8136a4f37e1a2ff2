//! The anomalies within one reply of many values, which can have several and is reported for one.
//!
//! Once such a reply is waived, the checker no longer sees the rest of it. So a reply that only repeats or misorders its
//! values is [tidied](tidy) and checked again, and any other is searched here, value by value.

use std::collections::BTreeSet;
use std::hash::Hash;

use history::transaction::{self, Step, StepResult};
use history::{Anomaly, GroupModel, KeyHistory, Model, Moment, Op, Outcome, Value, scan, watch, weak_reads};
use rustc_hash::{FxHashMap, FxHashSet};

/// A key of a transaction or a watch, or a name of a table. `None` where the model has only one.
type Cell = Option<Value>;

/// What is wrong with the values of the waived replies, and with their order.
pub(super) fn anomalies_in(
    KeyHistory { model, ops, .. }: KeyHistory,
    is_waived: impl Fn(&Op) -> bool,
) -> BTreeSet<Anomaly> {
    let mut kinds = BTreeSet::new();
    let Some(names) = Names::of(model) else { return kinds };
    let writes: FxHashMap<(Cell, Value), &Op> =
        ops.iter().flat_map(|op| offers(op).into_iter().map(move |offer| (offer, op))).collect();
    // The place of each value in the longest list that was legal.
    let mut legal = FxHashMap::<Cell, Vec<Value>>::default();
    for (cell, list) in ops.iter().filter(|op| !is_waived(op)).flat_map(lists) {
        let longest = legal.entry(cell).or_default();
        if list.len() > longest.len() {
            *longest = list;
        }
    }
    let places: FxHashMap<(&Cell, &Value), usize> =
        legal.iter().flat_map(|(cell, list)| list.iter().map(move |value| (cell, value)).zip(0..)).collect();

    for read in ops.iter().filter(|op| is_waived(op)) {
        kinds.extend(untidiness(read));
        for (cell, list) in lists(read) {
            let (mut values, mut last_start, mut last_place) =
                (FxHashSet::default(), Moment::BEGINNING, None);
            for value in &list {
                kinds.extend(match writes.get(&(cell.clone(), value.clone())) {
                    None => Some(Anomaly::CorruptValue),
                    Some(_) if !values.insert(value) => Some(Anomaly::Duplicate),
                    Some(write) if is_void(write) => Some(names.aborted),
                    Some(write) if read.precedes(write) => names.future,
                    Some(write) => {
                        let place = places.get(&(&cell, value));
                        let is_early = model == Model::Append && write.latest() < last_start;
                        let is_misplaced = is_early || place.is_some() && place < last_place;
                        (last_start, last_place) = (last_start.max(write.earliest()), last_place.max(place));
                        names.disorder.filter(|_| is_misplaced)
                    }
                });
            }
        }
    }
    kinds
}

/// Whether waiving a list's or a transaction's `witness` takes away the key's last read, although that lacks more acknowledged
/// appends than it has damaged values. Such a loss has no minimal witness, since the read is illegal without it.
pub(super) fn hides_a_loss(kind: Anomaly, witness: &[Op], KeyHistory { model, ops, .. }: KeyHistory) -> bool {
    let is_about_values = match model {
        Model::Append => !matches!(kind, Anomaly::StaleRead | Anomaly::LostWrite),
        Model::Group(GroupModel::Transaction(settings)) => {
            settings.isolation.respects_real_time() && matches!(kind, Anomaly::CorruptValue | Anomaly::G1a)
        }
        _ => false,
    };
    if !is_about_values {
        return false;
    }
    let last = ops.iter().filter(|op| !lists(op).is_empty()).max_by_key(|op| op.earliest());
    let Some(last) = last.filter(|last| witness.contains(last)) else { return false };
    let offered: FxHashSet<(Cell, Value)> = ops.iter().flat_map(offers).collect();
    let earlier = ops.iter().filter(|op| op.precedes(last) && !is_void(op) && !overwrites(op));
    let due = Vec::from_iter(earlier.flat_map(offers));
    lists(last).into_iter().any(|(cell, list)| {
        let seen: FxHashSet<Value> = list.into_iter().collect();
        let missing = due.iter().filter(|(to, value)| *to == cell && !seen.contains(value)).count();
        missing > seen.into_iter().filter(|value| !offered.contains(&(cell.clone(), value.clone()))).count()
    })
}

/// A group's `op` without the values that its reply repeats, and with a poll's events in order. `None` if it is so already.
pub(super) fn tidy(op: &Op) -> Option<Op> {
    let reply = if let Some(mut reply) = op.reply_of::<transaction::Settings>().cloned() {
        for result in &mut reply.results {
            match result {
                StepResult::Written => {}
                StepResult::List(list) => drop_repeats(list),
                StepResult::Entries(entries) => {
                    entries.iter_mut().for_each(|(_, list)| drop_repeats(list));
                    drop_repeats(entries);
                }
            }
        }
        reply.into()
    } else if let Some(mut reply) = op.reply_of::<scan::Settings>().cloned() {
        match &mut reply {
            scan::Reply::Done => {}
            scan::Reply::Entries(entries) => drop_repeats(entries),
            scan::Reply::Names(names) => drop_repeats(names),
        }
        reply.into()
    } else if let Some(watch::Reply::Batch(mut batch)) = op.reply_of::<watch::Settings>().cloned() {
        drop_repeats(&mut batch.events);
        batch.events.sort_by_key(|event| event.revision);
        watch::Reply::Batch(batch).into()
    } else if let Some(weak_reads::Reply::List(mut list)) = op.reply_of::<weak_reads::Settings>().cloned() {
        drop_repeats(&mut list);
        weak_reads::Reply::List(list).into()
    } else {
        return None;
    };
    let end = op.end().filter(|_| op.reply() != Some(&reply))?;
    Some(Op { outcome: Outcome::Ok { end, reply }, ..op.clone() })
}

/// What a model's checker calls the anomalies whose names differ between models. `None` for one that it allows.
struct Names {
    aborted: Anomaly,
    future: Option<Anomaly>,
    disorder: Option<Anomaly>,
}

impl Names {
    /// `None` for a model whose replies have one value, or that is searched by rules of its own.
    fn of(model: Model) -> Option<Names> {
        let plain =
            Names { aborted: Anomaly::AbortedRead, future: Some(Anomaly::FutureRead), disorder: None };
        match model {
            Model::Append | Model::Group(GroupModel::WeakReads(_)) => {
                Some(Names { disorder: Some(Anomaly::Reordered), ..plain })
            }
            Model::Group(GroupModel::Set(_) | GroupModel::Scan(_) | GroupModel::Watch(_)) => Some(plain),
            Model::Group(GroupModel::Transaction(settings)) => Some(Names {
                aborted: Anomaly::G1a,
                future: settings.isolation.respects_real_time().then_some(Anomaly::G1cRealtime),
                disorder: settings.isolation.has_snapshots().then_some(Anomaly::IncompatibleOrder),
            }),
            _ => None,
        }
    }
}

/// The anomalies in the keys and the revisions of a reply.
fn untidiness(op: &Op) -> Vec<Anomaly> {
    let mut kinds = Vec::new();
    if let Some(reply) = op.reply_of::<scan::Settings>() {
        kinds.extend(has_repeats(reply.entries().iter().map(|entry| entry.0)).then_some(Anomaly::Duplicate));
    }
    if let (Some(watch::Call::Poll(poll)), Some(watch::Reply::Batch(watch::Batch { events, .. }))) =
        (op.call_of::<watch::Settings>(), op.reply_of::<watch::Settings>())
    {
        let rules = [
            (has_repeats(events.iter().map(|event| (event.revision, event.key))), Anomaly::Duplicate),
            (!events.is_sorted_by_key(|event| event.revision), Anomaly::Reordered),
            (events.iter().any(|event| !poll.keys.contains(event.key)), Anomaly::UnrequestedEvent),
        ];
        kinds.extend(rules.into_iter().filter_map(|(is_broken, kind)| is_broken.then_some(kind)));
    }
    kinds
}

/// The values that `op` asked the store to keep, whatever the store answered.
fn offers(op: &Op) -> Vec<(Cell, Value)> {
    if let Some(call) = op.call_of::<transaction::Settings>() {
        let writes = call.steps().iter().filter_map(Step::written);
        writes.map(|(key, value)| (Some(key.clone()), value.clone())).collect()
    } else if let Some(scan::Call::Put { name, value }) = op.call_of::<scan::Settings>() {
        vec![(Some((*name).into()), value.clone())]
    } else if let Some(watch::Call::Update(update)) = op.call_of::<watch::Settings>() {
        update.puts.iter().map(|&key| (Some(i64::from(key).into()), update.value.clone())).collect()
    } else if let Some(weak_reads::Call::Append { value, .. }) = op.call_of::<weak_reads::Settings>() {
        vec![(None, value.clone())]
    } else {
        Vec::from_iter(checker::offered(op).map(|value| (None, value.clone())))
    }
}

/// The values that `op` saw, in a list for each cell that it read. Each event or entry is a list of its own.
fn lists(op: &Op) -> Vec<(Cell, Vec<Value>)> {
    let entry = |key: i64, value: &Value| (Some(key.into()), vec![value.clone()]);
    if let Some((call, reply)) =
        op.call_of::<transaction::Settings>().zip(op.reply_of::<transaction::Settings>())
    {
        let of_step = |read: (&Step, &StepResult)| match read {
            (Step::Read { key } | Step::Cas { key, .. }, StepResult::List(list)) => {
                vec![(Some(key.clone()), list.clone())]
            }
            (_, StepResult::Entries(all)) => {
                all.iter().map(|(key, list)| (Some((*key).into()), list.clone())).collect()
            }
            _ => Vec::new(),
        };
        call.steps().iter().zip(&reply.results).flat_map(of_step).collect()
    } else if let Some(scan::Reply::Entries(entries)) = op.reply_of::<scan::Settings>() {
        entries.iter().map(|(name, value)| entry(*name, value)).collect()
    } else if let Some(watch::Reply::Entries(entries)) = op.reply_of::<watch::Settings>() {
        entries.iter().map(|(key, value)| entry((*key).into(), value)).collect()
    } else if let Some(watch::Reply::Batch(batch)) = op.reply_of::<watch::Settings>() {
        batch.events.iter().filter_map(|event| Some(entry(event.key.into(), event.value.as_ref()?))).collect()
    } else if let Some(weak_reads::Reply::List(list)) = op.reply_of::<weak_reads::Settings>() {
        vec![(None, list.clone())]
    } else {
        let is_list = matches!(op.reply(), Some(history::Reply::List(_))) || !checker::seen(op).is_empty();
        Vec::from_iter(is_list.then(|| (None, checker::seen(op).to_vec())))
    }
}

/// Whether the store said that a write took no effect.
fn is_void(write: &Op) -> bool {
    write.outcome == Outcome::Failed || write.reply_of::<transaction::Settings>().is_some_and(|it| it.refused)
}

fn overwrites(op: &Op) -> bool {
    let mut steps = op.call_of::<transaction::Settings>().into_iter().flat_map(|call| call.steps());
    steps.any(|step| matches!(step, Step::Cas { .. } | Step::Write { .. }))
}

fn drop_repeats<T: Clone + Eq + Hash>(items: &mut Vec<T>) {
    let mut seen = FxHashSet::default();
    items.retain(|item| seen.insert(item.clone()));
}

fn has_repeats<T: Eq + Hash>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = FxHashSet::default();
    !items.all(|item| seen.insert(item))
}
