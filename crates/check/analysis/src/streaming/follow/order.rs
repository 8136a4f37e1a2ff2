//! One key's order, as far as the verifier has replayed it, and the operations that are yet to be placed.

use std::io;
use std::panic::{self, AssertUnwindSafe};

use checker::{CheckResult, NoOrder};
use history::{Call, Model, Moment, Op, OpId, Outcome, Reply, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use verdict::Writes;
use verifier::{Certified, Replay, Seal, Sealer};

use self::Halt::Stuck;
use super::Pending;
use super::cut::cut;
use super::open::{OpenOps, OpenOpsByKey};
use super::window::{Origin, Window, needs};
use crate::streaming::arrivals::Due;
use crate::streaming::overwrites::Overwrites;
use crate::streaming::{Scratch, checkpoint, nanos};

/// A run has millions of keys, nearly all idle, so what only some keys need is in [`Shared`].
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyOrder {
    replay: Replay,
    /// The last operation that was placed, as [`OpId::value`].
    last: i64,
    overwrites: Overwrites,
    /// Whether the key is in [`Shared::open`].
    is_open: bool,
}

const NOTHING_PLACED: i64 = -1;
/// A hot key's arrivals are taken this many at a time, so that its window stays in the cache.
const SLICE: usize = 512;
/// What an entry of a map of counts takes, with its share of the empty ones.
const BYTES_AN_ENTRY: usize = 40;

/// What the keys of one shard have in common.
pub(crate) struct Shared {
    pub model: Model,
    pub limits: checker::Limits,
    pub watermark: Moment,
    /// Whether the watermark has reached the record's end or a gap, so that no search may be put off.
    pub has_ended: bool,
    /// The `ok` operations that have not been placed, for each key that has any.
    pub open: OpenOpsByKey,
    pub pending: Pending,
    deletes: FxHashMap<u64, Deletes>,
    /// Each key's part of [`Writes::excused`].
    excused: FxHashMap<u64, u64>,
    /// The piece of order that was made last, for the evidence.
    pub placed: Vec<OpId>,
    /// The sum of the lengths of the windows that have been searched.
    pub searched: u64,
}

/// The deletes of one key that are outside its window.
#[derive(Serialize, Deserialize)]
struct Deletes {
    /// The last delete that was placed, as [`OpId::value`].
    last: i64,
    /// No delete takes effect after this time.
    until: i64,
}

/// One key's entries of [`Shared`], while the key is on disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct OwnPart {
    open: Option<OpenOps>,
    deletes: Option<Deletes>,
    excused: Option<u64>,
}

/// Why a key's order was not extended.
pub(crate) enum Halt {
    /// No order was found. The cause may be a bug in the store, an earlier cut, or a time or memory limit.
    Stuck(Option<StuckAt>),
    Disk(io::Error),
}

impl From<io::Error> for Halt {
    fn from(error: io::Error) -> Halt {
        Halt::Disk(error)
    }
}

/// Where a witness is to be sought.
pub(crate) enum StuckAt {
    Window(StuckWindow),
    /// In a list or a queue, among the operations that began from this moment on.
    Since(Moment),
}

/// The window in which a register got stuck. It usually holds most of a witness.
pub(crate) struct StuckWindow {
    pub watermark: Moment,
    pub window: Vec<Op>,
    /// When the last operation of the window's own witness began.
    pub witness_began: Moment,
    /// Dropped operations that a witness may need: the last ones placed, and the writers of values that the window
    /// can't explain.
    pub wanted: Vec<OpId>,
    pub deletes_until: Moment,
    /// Whether the cause may be a pending operation that a checkpoint left out.
    pub may_lack_pending: bool,
}

impl Shared {
    pub fn new(model: Model, limits: checker::Limits, scratch: &Scratch) -> Shared {
        Shared {
            model,
            limits,
            watermark: Moment::BEGINNING,
            has_ended: false,
            open: OpenOpsByKey::default(),
            pending: Pending::new(scratch),
            deletes: FxHashMap::default(),
            excused: FxHashMap::default(),
            placed: Vec::new(),
            searched: 0,
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        checkpoint::put(out, &(&self.watermark, &self.open, &self.deletes));
        self.pending.save(out);
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        (self.watermark, self.open, self.deletes) = checkpoint::take(bytes)?;
        self.pending.restore(bytes)
    }

    /// About how many bytes the keys' [`OwnPart`]s take.
    pub fn footprint(&self) -> usize {
        self.open.footprint() + BYTES_AN_ENTRY * (self.deletes.len() + self.excused.len())
    }

    pub fn remove(&mut self, key: u64) -> OwnPart {
        OwnPart {
            open: self.open.remove(key),
            deletes: self.deletes.remove(&key),
            excused: self.excused.remove(&key),
        }
    }

    pub fn insert(&mut self, key: u64, OwnPart { open, deletes, excused }: OwnPart) {
        open.into_iter().for_each(|open| self.open.insert(key, open));
        self.deletes.extend(deletes.map(|deletes| (key, deletes)));
        self.excused.extend(excused.map(|excused| (key, excused)));
    }

    fn note_delete(&mut self, key: u64, delete: &Op) -> &mut Deletes {
        let deletes = self.deletes.entry(key).or_insert(Deletes { last: NOTHING_PLACED, until: i64::MIN });
        deletes.until = deletes.until.max(nanos(delete.latest()));
        deletes
    }
}

impl KeyOrder {
    /// `None` for a model that has no order.
    pub fn new(model: Model) -> Option<KeyOrder> {
        Some(KeyOrder {
            replay: Replay::with_lists_as_digests(model)?,
            last: NOTHING_PLACED,
            overwrites: Overwrites::default(),
            is_open: false,
        })
    }

    /// Takes in the key's operations that began since the last watermark and before this one, by start.
    pub fn extend(&mut self, key: u64, mut due: &[Due], shared: &mut Shared) -> Result<(), Halt> {
        // The operations are sorted by start, so the start of any one is a watermark for this key.
        while let Some((slice, rest @ [next, ..])) = due.split_at_checked(SLICE) {
            self.extend_to(next.timed.op.earliest().min(shared.watermark), key, slice, shared)?;
            due = rest;
        }
        self.extend_to(shared.watermark, key, due, shared)
    }

    fn extend_to(
        &mut self,
        watermark: Moment,
        key: u64,
        due: &[Due],
        shared: &mut Shared,
    ) -> Result<(), Halt> {
        let ops = due.iter().map(|due| &due.timed.op);
        let carried = self.is_open.then(|| shared.open.remove(key)).flatten();
        for op in ops.clone().filter(|op| !op.is_ok()) {
            if matches!(op.outcome, Outcome::Failed) || !shared.pending.add(key, op) {
                self.leave_out(op)?;
            } else if matches!(op.call, Call::Delete) {
                shared.note_delete(key, op);
            }
        }
        let mut ops = ops.filter(|op| op.is_ok());
        let overwrites = shared.model.properties().overwrites;
        if overwrites && carried.is_none() {
            ops = self.place_without_search(key, ops, watermark, shared);
        }
        self.is_open = carried.is_some() || ops.clone().next().is_some();
        if !self.is_open {
            return Ok(());
        }
        let mut carried = carried.unwrap_or_default();
        let is_last = shared.has_ended && watermark == shared.watermark;
        if !is_last && carried.defer(ops.clone(), watermark, shared.limits.memory) {
            shared.open.insert(key, carried);
            return Ok(());
        }
        let mut open = carried.into_ops();
        open.extend(ops.cloned());
        let horizon = match self.place_by_window(key, &mut open, watermark, shared) {
            Err(Stuck(None)) if !overwrites => {
                return Err(Stuck(open.iter().map(Op::earliest).min().map(StuckAt::Since)));
            }
            result => result?,
        };
        self.is_open = !open.is_empty();
        if self.is_open {
            shared.open.insert(key, OpenOps::new(shared.model, open, horizon, watermark));
        }
        Ok(())
    }

    /// Tells the verifier that `op` never took effect.
    pub fn leave_out(&mut self, op: &Op) -> Result<(), Halt> {
        self.replay = self.replay.clone().leave_out(op).map_err(|_| Stuck(None))?;
        Ok(())
    }

    /// Whether a later watermark may settle more, even if no operation comes with it.
    pub fn is_waiting(&self, key: u64, shared: &Shared) -> bool {
        self.is_open && shared.open.get(key).is_some_and(OpenOps::is_waiting)
    }

    /// Whether operations from before the watermark may be unchecked.
    pub fn is_behind(&self, key: u64, shared: &Shared) -> bool {
        self.is_open && !shared.has_ended && shared.open.get(key).is_some_and(OpenOps::is_behind)
    }

    pub fn writes(&self, key: u64, shared: &Shared) -> Writes {
        self.overwrites.writes(shared.excused.get(&key).copied().unwrap_or(0))
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn seal(&self, sealer: &Sealer) -> Seal {
        sealer.seal_replay(&self.replay)
    }

    pub fn unseal(&mut self, sealer: &Sealer, seal: Seal) {
        sealer.unseal_replay(&mut self.replay, seal);
    }

    pub fn finish(&self) -> Option<Certified> {
        (!self.is_open).then(|| self.replay.clone().finish())
    }

    /// The fast path, which needs no search. The first operation to start can go next if the register allows it, and
    /// if it either changes nothing or ends before any other begins. Returns the remaining operations.
    fn place_without_search<'a, I: Iterator<Item = &'a Op> + Clone>(
        &mut self,
        key: u64,
        mut ops: I,
        watermark: Moment,
        shared: &mut Shared,
    ) -> I {
        loop {
            let mut rest = ops.clone();
            let Some(op) = rest.next() else { return ops };
            let is_alone = || op.latest() < rest.clone().next().map_or(watermark, Op::earliest);
            let changes = matches!(op.reply(), Some(Reply::Done | Reply::Swapped));
            match (!changes || is_alone()).then(|| self.replay.clone().place(op)) {
                Some(Ok(replay)) => self.replay = replay,
                _ => return ops,
            }
            self.remember(key, op, shared);
            ops = rest;
        }
    }

    /// Removes from `open` the operations that it places. Returns the window's horizon.
    fn place_by_window(
        &mut self,
        key: u64,
        open: &mut Vec<Op>,
        watermark: Moment,
        shared: &mut Shared,
    ) -> Result<Moment, Halt> {
        let (window, order) = self.find_order(key, open, watermark, shared)?;
        let mut is_placed = vec![false; open.len()];
        let mut replay = self.replay.clone();
        // What is replayed is the operation itself, taken from where it waited, and not the window's copy.
        for &index in &order[..cut(shared.model, &window, &order)] {
            let taken;
            let op = match window.origins[index as usize] {
                Origin::Past => continue,
                Origin::Open(at) => (!std::mem::replace(&mut is_placed[at], true)).then(|| &open[at]),
                Origin::Pending => {
                    taken = shared.pending.take(key, &window.ops[index as usize])?;
                    taken.as_ref()
                }
                Origin::Unsettled => None,
            };
            let op = op.ok_or(Stuck(None))?;
            replay = replay.place(op).map_err(|_| Stuck(None))?;
            self.remember(key, op, shared);
        }
        // A copy, since a queue's state would keep the room of its longest backlog after it has been retired.
        self.replay = replay.clone();
        let mut left = Vec::with_capacity(is_placed.iter().filter(|&&is_placed| !is_placed).count());
        left.extend(open.drain(..).zip(is_placed).filter_map(|(op, is_placed)| (!is_placed).then_some(op)));
        *open = left;
        Ok(window.horizon)
    }

    fn find_order(
        &self,
        key: u64,
        open: &[Op],
        watermark: Moment,
        shared: &mut Shared,
    ) -> Result<(Window, Vec<u32>), Halt> {
        let (model, limits, pending) = (shared.model, shared.limits, &mut shared.pending);
        let mut search = |window: &mut Window| {
            window.start_from(model, self.replay.contents(&window.ops));
            shared.searched += window.ops.len() as u64;
            unless_it_panics(|| checker::find_order(window.history(model), &limits))
        };
        let mut window = Window::new(key, open, pending, watermark);
        let mut found = search(&mut window)?;
        if found.is_err() && pending.has_old_writes() && window.add_old_writes(key, pending)? {
            found = search(&mut window)?;
        }
        for takes_reserved in [false, true].into_iter().take(1 + usize::from(!pending.reserved.is_empty())) {
            if found.is_err() && window.widen(key, pending, takes_reserved)? {
                found = search(&mut window)?;
            }
        }
        while pending.spares_deletes
            && let Ok(order) = &found
            && let Some(mut narrower) = window.with_fewer_deletes(order)
            && let legal @ Ok(_) = search(&mut narrower)?
        {
            (window, found) = (narrower, legal);
        }
        if found == Err(NoOrder::Illegal)
            && model.properties().overwrites
            && let CheckResult::Illegal { witness, .. } =
                unless_it_panics(|| checker::check_values(window.history(model), &limits))?
        {
            let stuck_window = self.stuck_window(key, window.into_real(), &witness, watermark, shared);
            return Err(Stuck(Some(StuckAt::Window(stuck_window))));
        }
        Ok((window, found.map_err(|_| Stuck(None))?))
    }

    fn stuck_window(
        &self,
        key: u64,
        window: Vec<Op>,
        witness: &[Op],
        watermark: Moment,
        shared: &Shared,
    ) -> StuckWindow {
        let (held, deletes) = (self.replay.contents(&window), shared.deletes.get(&key));
        let written = witness.iter().flat_map(needs).chain(&held).filter_map(|value| match value {
            Value::Int(value) => Some(*value),
            Value::Text(_) => None,
        });
        let emptied_by = deletes.filter(|_| held.is_empty()).map(|deletes| deletes.last);
        let placed = emptied_by.into_iter().chain([self.last]).filter(|&name| name != NOTHING_PLACED);
        let mut wanted: Vec<OpId> = written.chain(placed).map(OpId::writer_of).collect();
        wanted.sort_unstable();
        wanted.dedup();
        wanted.retain(|&id| window.iter().all(|op| op.id != id));
        let deletes_until = Moment(deletes.map_or(i64::MIN, |deletes| deletes.until).into());
        let witness_began = witness.last().map_or(watermark, Op::earliest);
        StuckWindow {
            watermark,
            window,
            witness_began,
            wanted,
            deletes_until,
            may_lack_pending: shared.pending.lacks_old,
        }
    }

    #[inline(always)]
    fn remember(&mut self, key: u64, op: &Op, shared: &mut Shared) {
        self.last = op.id.value();
        if matches!(op.call, Call::Delete) {
            shared.note_delete(key, op).last = self.last;
        }
        if self.overwrites.note(op) {
            *shared.excused.entry(key).or_default() += 1;
        }
        shared.placed.push(op.id);
    }
}

fn unless_it_panics<T>(search: impl FnOnce() -> T) -> Result<T, Halt> {
    panic::catch_unwind(AssertUnwindSafe(search)).map_err(|_| Stuck(None))
}
