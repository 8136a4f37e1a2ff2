//! Searches a register for anomalies in overlapping windows, so that each costs the same however long the key is.
//!
//! A window also has the few earlier operations that an anomaly in it is likely to involve, however long ago they were.
//! None of this is trusted. A witness is confirmed against the whole key, and the key counts as fully searched only once
//! all that is not waived has a legal order.

use anyhow::Result;
use history::{Call, Found, KeyHistory, Model, Moment, Op, OpId, Outcome, Reply, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::demands::Demands;
use super::search::Search;
use crate::streaming::follow::{effect_only, known_before, needs};

/// A window has about this many operations, and half of them are in the next window too.
pub(super) const WINDOW: usize = 512;
/// How many of the acknowledged writes before a window are in it.
const CARRIED_WRITES: usize = 32;

/// Finds the operation of this key that offered a value.
pub(super) type FindWriter<'a> = &'a dyn Fn(&Value) -> Result<Option<Op>>;

pub(super) struct Windows {
    pub search: Search,
    recent: Vec<Op>,
    /// How many operations have arrived since the last window.
    arrivals: usize,
    /// The operations that began before this have been checked.
    boundary: Moment,
    last_writes: Vec<Op>,
    pending_deletes: Vec<Op>,
    /// The earlier writes with an unknown outcome, each with the first operation that showed it to have taken effect.
    pending_writes: FxHashMap<Value, (Op, Option<Op>)>,
    last_delete: Option<Op>,
    /// `None` if the key is going to be checked whole.
    demands: Option<Demands>,
}

impl Windows {
    pub fn new(search: Search) -> Windows {
        let (recent, last_writes, pending_deletes, pending_writes, last_delete, demands) = Default::default();
        let boundary = Moment::BEGINNING;
        Windows {
            search,
            recent,
            arrivals: 0,
            boundary,
            last_writes,
            pending_deletes,
            pending_writes,
            last_delete,
            demands,
        }
    }

    pub fn of_long_key(search: Search) -> Windows {
        Windows { demands: Some(Demands::default()), ..Windows::new(search) }
    }

    /// Neither `op` nor any later operation began before `watermark`.
    pub fn add(&mut self, op: Op, watermark: Moment, find_writer: FindWriter) -> Result<()> {
        self.recent.push(op);
        self.arrivals += 1;
        if self.arrivals < WINDOW.max(self.recent.len()) / 2 || watermark <= self.boundary {
            return Ok(());
        }
        self.arrivals = 0;
        self.recent.sort_by_key(Op::earliest);
        // What follows the window is there to tell a stale read from a lost write.
        let complete = self.recent.partition_point(|op| op.earliest() < watermark);
        let (middle, end) = (complete.saturating_sub(WINDOW / 2), complete.saturating_sub(WINDOW / 4));
        if middle == 0 {
            return Ok(());
        }
        let end = self.recent[end].earliest();
        self.check(end, false, find_writer)?;
        let unsettled = self.recent.iter().find(|op| op.is_ok() && op.latest() >= end);
        self.move_to(unsettled.map_or(end, Op::earliest).min(self.recent[middle].earliest()));
        Ok(())
    }

    pub fn finish(mut self, has_final_read: bool, find_writer: FindWriter) -> Result<Search> {
        self.check(Moment::NEVER, has_final_read, find_writer)?;
        if let Some(Demands { gathered, .. }) = self.demands.take().filter(|it| !it.gathered.ops.is_empty()) {
            self.move_to(Moment::NEVER);
            self.search_in(gathered, false, find_writer)?;
        }
        Ok(self.search)
    }

    fn move_to(&mut self, boundary: Moment) {
        self.boundary = boundary;
        let is_over =
            |op: &mut Op| if op.is_ok() { op.latest() < boundary } else { op.earliest() < boundary };
        for op in self.recent.extract_if(.., is_over) {
            for value in checker::seen(&op).iter().filter(|_| !self.search.waivers.has(&op)) {
                if let Some((_, sighting @ None)) = self.pending_writes.get_mut(value) {
                    *sighting = Some(op.clone());
                }
            }
            match (&op.outcome, checker::written(&op)) {
                (Outcome::Unknown, Some(value)) => _ = self.pending_writes.insert(value.clone(), (op, None)),
                (Outcome::Unknown, None) if op.call == Call::Delete => self.pending_deletes.push(op),
                (Outcome::Ok { reply: Reply::Done | Reply::Swapped, .. }, _) => self.last_writes.push(op),
                _ => {}
            }
        }
        self.last_writes.sort_by_key(Op::latest);
        let last_delete = self.last_writes.iter().rfind(|op| op.call == Call::Delete);
        self.last_delete = last_delete.cloned().or(self.last_delete.take());
        self.last_writes.drain(..self.last_writes.len().saturating_sub(CARRIED_WRITES));
    }

    fn check(&mut self, end: Moment, drained: bool, find_writer: FindWriter) -> Result<()> {
        let mut window = Window::default();
        for op in self.recent.iter().chain(&self.last_writes) {
            let is_checked = op.is_ok() && op.earliest() < self.boundary;
            window.add(op, if is_checked { effect_only(op) } else { known_before(end, op) });
        }
        let window = self.search_in(window, drained, find_writer)?;
        if let Some(demands) = &mut self.demands {
            demands.gather(&window, &self.search.waivers, self.last_delete.as_ref(), &self.search.limits);
        }
        Ok(())
    }

    /// Returns the window with the earlier operations that it needs.
    fn search_in(&mut self, mut window: Window, drained: bool, find_writer: FindWriter) -> Result<Window> {
        let replies = |is_counted: fn(&Reply) -> bool| {
            window.ops.iter().filter_map(Op::reply).filter(|reply| is_counted(reply)).count()
        };
        let refusals = replies(|reply| *reply == Reply::Refused(Found::Untold));
        let nulls = replies(|reply| matches!(reply, Reply::Saw(None) | Reply::Refused(Found::Null)));
        let from_null =
            window.ops.iter().filter(|op| matches!(op.call, Call::Cas { expect: None, .. })).count();
        for op in self.pending_deletes.iter().take(nulls + from_null + refusals) {
            window.add(op, Some(op.clone()));
        }
        self.add_writers(&mut window, find_writer)?;
        if refusals > 0 {
            self.add_unseen_writes(&mut window, refusals);
        }
        let recorded: Vec<Op> = window.recorded.values().cloned().collect();
        self.search.run(KeyHistory { model: Model::Register, drained, ops: &recorded }, window.ops.clone());
        Ok(window)
    }

    /// Adds the writer of each value that was seen, and of each that those writers need.
    fn add_writers(&self, window: &mut Window, find_writer: FindWriter) -> Result<()> {
        let offer = |op: &Op| Some((checker::offered(op)?.clone(), op.clone()));
        let writers: FxHashMap<Value, Op> = window.recorded.values().filter_map(offer).collect();
        let mut needed: Vec<Value> = window.ops.iter().flat_map(checker::seen).cloned().collect();
        let mut looked_for = FxHashSet::default();
        while let Some(value) = needed.pop() {
            if !looked_for.insert(value.clone()) {
                continue;
            }
            let (writer, sighting) = match (writers.get(&value), self.pending_writes.get(&value)) {
                (Some(writer), _) => (Some(writer.clone()), None),
                (None, Some((writer, sighting))) => (Some(writer.clone()), sighting.as_ref()),
                (None, None) => (find_writer(&value)?, None),
            };
            let Some(writer) = writer else { continue };
            if writer.outcome == Outcome::Unknown && sighting.is_none() {
                needed.extend(needs(&writer).iter().cloned());
                window.add(&writer, Some(writer.clone()));
            } else {
                window.add(&writer, checker::written(&writer).and_then(|_| effect_only(&writer)));
            }
            sighting.into_iter().for_each(|op| window.add(op, Some(op.clone())));
        }
        Ok(())
    }

    /// Adds the pending writes that could explain a refusal.
    fn add_unseen_writes(&self, window: &mut Window, refusals: usize) {
        let written: FxHashSet<Value> = window.ops.iter().filter_map(checker::written).cloned().collect();
        let unseen =
            self.pending_writes.values().filter(|(_, sighting)| sighting.is_none()).map(|(op, _)| op);
        let usable = unseen.filter(|op| needs(op).iter().all(|value| written.contains(value)));
        let (swaps, writes): (Vec<&Op>, Vec<&Op>) =
            usable.partition(|op| matches!(op.call, Call::Cas { .. }));
        for op in swaps.into_iter().take(WINDOW).chain(writes.into_iter().take(refusals)) {
            window.add(op, Some(op.clone()));
        }
    }
}

#[derive(Default)]
pub(super) struct Window {
    pub recorded: FxHashMap<OpId, Op>,
    /// What the checker is given of them.
    pub ops: Vec<Op>,
}

impl Window {
    pub fn add(&mut self, recorded: &Op, checked: Option<Op>) {
        if self.recorded.insert(recorded.id, recorded.clone()).is_none() {
            self.ops.extend(checked);
        }
    }

    /// As [`add`](Self::add), but a `cas` that is there as a write gets back its condition if `checked` has that.
    pub fn add_or_strengthen(&mut self, recorded: &Op, checked: Op) {
        if matches!(checked.call, Call::Cas { .. }) && self.recorded.remove(&recorded.id).is_some() {
            self.ops.retain(|op| op.id != recorded.id);
        }
        self.add(recorded, Some(checked));
    }
}
