//! Searches a violated key for anomalies of other kinds, so that a known failure can't hide a new one.
//!
//! The `search` waives each anomaly that it finds and checks the key again, until the rest is legal. A register is first
//! searched in `windows`, which also find the first witness of one that is too long to be checked whole. Every anomaly that
//! is listed has its own witness, which the verifier has confirmed against the key's history with no waivers.

mod demands;
mod replies;
mod search;
mod waivers;
mod windows;

use std::io;

use anyhow::Result;
use history::{Anomaly, KeyHistory, Model, Moment, Op, OpId, Value};
use rayon::prelude::*;
use record::Timed;
use rustc_hash::{FxHashMap, FxHashSet};
use verdict::{Analysis, CheckConfig, Questions};
use verifier::Excerpt;

use self::search::{Further, Search};
use self::windows::{WINDOW, Windows};
use super::{Ending, Lookup, UnresolvedKey, gather_with_damage, losses, number, parts, second_pass};
use crate::KeyVerdict;
use crate::streaming::StoredVerdict;

/// A key to be searched. The record must have no gap.
#[derive(Clone, Copy)]
pub(super) struct Subject {
    pub operations: u32,
    /// Whether the key had a final read or a drain.
    is_read_back: bool,
    /// The key's anomaly, and the last operation of its witness.
    reported: Option<(Anomaly, OpId)>,
}

pub(super) type Subjects = FxHashMap<u64, Subject>;

impl Subject {
    pub fn of(key: &UnresolvedKey, model: Model, ending: &Ending) -> Subject {
        let is_read_back = ending.drained || key.has_final_read && !model.properties().needs_drain;
        Subject { operations: key.operations, is_read_back, reported: None }
    }

    pub fn reported_for(self, key_verdict: &KeyVerdict) -> Option<Subject> {
        let KeyVerdict::Violated { kind, witness, .. } = key_verdict else { return None };
        Some(Subject { reported: Some((*kind, witness.last()?.id)), ..self })
    }

    fn search(&self, check_config: &CheckConfig) -> Search {
        Search::new(check_config.model, check_config.limits(), self.reported)
    }
}

/// A violation of each of these registers that its windows show.
pub(super) fn first_violations(
    check_config: &CheckConfig,
    registers: &Subjects,
    record: &impl Lookup,
) -> Result<Vec<(u64, StoredVerdict)>> {
    let found = confirm_by_excerpts(search_windows(check_config, registers, record)?, record)?;
    Ok(found
        .into_iter()
        .filter_map(|(key, further)| Some((key, further.violations.into_iter().next()?)))
        .collect())
}

/// What else each of the violated `keys` did. A key that is too long to be searched has no entry.
pub(super) fn find(
    check_config: &CheckConfig,
    keys: Subjects,
    record: &impl Lookup,
) -> Result<FxHashMap<u64, Further>> {
    let model = check_config.model.properties();
    // A search holds the operations twice: as recorded, and with its waivers.
    let is_short =
        |(_, key): &(u64, Subject)| model.redelivers || check_config.fits(key.operations.saturating_mul(2));
    let (short, mut long): (Subjects, Subjects) = keys.into_iter().partition(is_short);
    let mut found = search_whole(check_config, &short, record)?;

    long.retain(|_, _| model.overwrites);
    let searches = search_windows(check_config, &long, record)?;
    let (rest, keys) = (Waived { record, searches: &searches }, long.into_keys().collect());
    let unused = &mut Analysis::none(check_config, &Questions::default());
    let certified = second_pass::certify(check_config, keys, &rest, unused, &mut io::sink())?;
    for (key, mut further) in confirm_by_excerpts(searches, record)? {
        further.is_partial |= !certified.contains(&key);
        found.insert(key, further);
    }
    Ok(found)
}

fn search_whole(
    check_config: &CheckConfig,
    keys: &Subjects,
    record: &impl Lookup,
) -> Result<FxHashMap<u64, Further>> {
    let (histories, damage) = gather_with_damage(!keys.is_empty(), Moment::NEVER, record, |timed| {
        let part = parts::part_of(check_config, keys.get(&timed.key)?.operations, &timed.op);
        Some((format!("{}/{part}", timed.key_name()), timed.op.clone()))
    })?;
    let search_bucket = |bucket: history::Bucket<Op>| {
        let mut parts = Vec::new();
        bucket.visit(|name, ops| {
            parts.push((number(name), search_part(check_config, &keys[&number(name)], ops)?));
            anyhow::Ok(())
        })?;
        Ok(parts)
    };
    let parts = histories.into_buckets().into_par_iter().map(search_bucket).collect::<Result<Vec<_>>>()?;

    let mut found: FxHashMap<u64, (Further, i64)> = FxHashMap::default();
    for (key, (further, unexplained_losses)) in parts.into_iter().flatten() {
        let of_key = found.entry(key).or_default();
        of_key.0.merge(further);
        of_key.1 += unexplained_losses;
    }
    for (name, replies) in damage.left_out {
        let of_key = found.entry(number(&name)).or_default();
        of_key.0.is_partial = true;
        of_key.1 -= replies;
    }
    let without_damage = |(key, (mut further, unexplained_losses)): (u64, (Further, i64))| {
        if check_config.model.properties().redelivers && unexplained_losses <= 0 {
            further.violations.retain(|violation| violation.kind() != Some(Anomaly::LostWrite));
        }
        (key, further)
    };
    Ok(found.into_iter().map(without_damage).collect())
}

/// A damaged message of an at-least-once queue also looks lost, so this returns too by how many the undelivered messages
/// outnumber the damaged ones.
fn search_part(check_config: &CheckConfig, key: &Subject, ops: &[Op]) -> Result<(Further, i64)> {
    let history = KeyHistory { model: check_config.model, drained: key.is_read_back, ops };
    let mut search = key.search(check_config);
    if history.model.properties().overwrites && ops.len() > WINDOW {
        let writers: FxHashMap<&Value, &Op> =
            ops.iter().filter_map(|op| Some((checker::offered(op)?, op))).collect();
        let find_writer = |value: &Value| Ok(writers.get(value).copied().cloned());
        let (mut windows, mut by_start) = (Windows::new(search), ops.iter().collect::<Vec<_>>());
        by_start.sort_by_key(|op| op.earliest());
        by_start.into_iter().try_for_each(|op| windows.add(op.clone(), op.earliest(), &find_writer))?;
        search = windows.finish(key.is_read_back, &find_writer)?;
    }
    let is_finished = search.run(history, ops.to_vec());
    let mut further = search.confirm(|_| history);
    further.is_partial |= !is_finished;
    if !history.model.properties().redelivers {
        return Ok((further, 0));
    }
    let offered: FxHashSet<&Value> = ops.iter().filter_map(checker::offered).collect();
    let damaged: FxHashSet<&Value> =
        ops.iter().flat_map(checker::seen).filter(|value| !offered.contains(value)).collect();
    Ok((further, losses::undelivered(ops) as i64 - damaged.len() as i64))
}

fn search_windows(
    check_config: &CheckConfig,
    keys: &Subjects,
    record: &impl Lookup,
) -> Result<FxHashMap<u64, Search>> {
    let writer_in = |key: u64| {
        move |value: &Value| {
            let Value::Int(number) = value else { return Ok(None) };
            let timed = record.fetch(OpId::writer_of(*number), Moment::NEVER)?;
            Ok(timed
                .filter(|timed| timed.key == key && checker::offered(&timed.op) == Some(value))
                .map(|timed| timed.op))
        }
    };
    let mut windows: FxHashMap<u64, Windows> = keys
        .iter()
        .map(|(&key, subject)| (key, Windows::of_long_key(subject.search(check_config))))
        .collect();
    if !keys.is_empty() {
        record.scan_by_time(&mut |timed, watermark| {
            let Some(windows) = windows.get_mut(&timed.key) else { return Ok(()) };
            windows.add(timed.op.clone(), watermark, &writer_in(timed.key)).map_err(io::Error::other)
        })?;
    }
    let finish =
        |(key, windows): (u64, Windows)| Ok((key, windows.finish(keys[&key].is_read_back, &writer_in(key))?));
    windows.into_iter().map(finish).collect()
}

/// Confirms the candidates of registers that are too long to hold, in two readings of the record.
fn confirm_by_excerpts(
    searches: FxHashMap<u64, Search>,
    record: &impl Lookup,
) -> Result<FxHashMap<u64, Further>> {
    let model = Model::Register;
    let excerpts_of =
        |search: &Search| search.candidates.iter().map(|it| Excerpt::new(model, &it.witness)).collect();
    let mut excerpts: FxHashMap<u64, Vec<Excerpt>> =
        searches.iter().map(|(&key, search)| (key, excerpts_of(search))).collect();
    if excerpts.values().any(|of_key| !of_key.is_empty()) {
        for take in [Excerpt::select, Excerpt::summarise] {
            record.scan(Moment::NEVER, &mut |timed| {
                excerpts
                    .get_mut(&timed.key)
                    .into_iter()
                    .flatten()
                    .for_each(|excerpt| take(excerpt, &timed.op));
                Ok(())
            })?;
        }
    }
    let confirm = |(key, search): (u64, Search)| {
        let histories: Vec<_> = excerpts.remove(&key).into_iter().flatten().map(Excerpt::into_ops).collect();
        (key, search.confirm(|index| KeyHistory { model, drained: false, ops: &histories[index] }))
    };
    Ok(searches.into_iter().map(confirm).collect())
}

/// The searched keys of a record, without what their searches have waived.
struct Waived<'a, R> {
    record: &'a R,
    searches: &'a FxHashMap<u64, Search>,
}

impl<R> Waived<'_, R> {
    fn rest_of(&self, timed: &Timed) -> Option<Timed> {
        let op = self.searches.get(&timed.key)?.waivers.apply(timed.op.clone())?;
        Some(Timed { op, ..timed.clone() })
    }
}

impl<R: Lookup> Lookup for Waived<'_, R> {
    fn fetch(&self, id: OpId, until: Moment) -> Result<Option<Timed>> {
        Ok(self.record.fetch(id, until)?.and_then(|timed| self.rest_of(&timed)))
    }

    fn scan(&self, until: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> Result<()> {
        self.record.scan(until, &mut |timed| self.rest_of(timed).map_or(Ok(()), |rest| sink(&rest)))
    }

    fn scan_by_time(&self, sink: &mut dyn FnMut(&Timed, Moment) -> io::Result<()>) -> Result<()> {
        self.record.scan_by_time(&mut |timed, watermark| {
            self.rest_of(timed).map_or(Ok(()), |rest| sink(&rest, watermark))
        })
    }
}
