//! One key's order, as far as the verifier has replayed it, and the operations that are yet to be placed.

use std::panic::{self, AssertUnwindSafe};

use checker::Finding;
use history::{Call, KeyHistory, Model, Moment, Op, OpId, Outcome, Reply, Value};
use verifier::{Certified, Replay};

use super::Pending;
use super::cut::cut;
use super::window::{Origin, Window, needs};
use crate::Writes;

/// There are millions of these, nearly all idle, so an idle one has nothing on the heap.
pub(crate) struct KeyOrder {
    replay: Replay,
    /// The `ok` operations that have not been placed.
    open: Box<[Op]>,
    /// The last that was placed, and the last that changed anything, by the values that name them.
    last: Option<[i64; 2]>,
    /// No delete outside the window takes effect after this.
    deletes_until: i64,
    /// Whether nothing has yet seen the last acknowledged write.
    unobserved: bool,
}

/// What the keys of one shard have in common.
pub(crate) struct Shared {
    pub model: Model,
    pub limits: checker::Limits,
    pub watermark: Moment,
    pub pending: Pending,
    pub writes: Writes,
    /// The piece of order that was made last, for the evidence.
    pub placed: Vec<OpId>,
}

/// No order was found. That may be the store's fault, or an earlier cut's, or a limit's.
pub(crate) struct Stuck(pub Option<Clue>);

/// What a register's window had to go on, which is usually most of a witness.
pub(crate) struct Clue {
    pub watermark: Moment,
    pub window: Vec<Op>,
    /// Forgotten operations that bear on it: the last ones placed, and the writers of what it can't explain.
    pub wanted: Vec<OpId>,
    pub deletes_until: Moment,
}

impl KeyOrder {
    /// `None` for a model that has no order.
    pub fn new(model: Model) -> Option<KeyOrder> {
        let replay = Replay::new(model)?;
        Some(KeyOrder {
            replay,
            open: Box::default(),
            last: None,
            deletes_until: i64::MIN,
            unobserved: false,
        })
    }

    /// Takes in the key's operations that began since the last watermark and before this one, by start.
    pub fn extend<'a>(
        &mut self,
        key: u64,
        ops: impl Iterator<Item = &'a Op> + Clone,
        shared: &mut Shared,
    ) -> Result<(), Stuck> {
        for op in ops.clone().filter(|op| op.outcome == Outcome::Unknown) {
            shared.pending.add(key, op);
            if op.call == Call::Delete {
                self.deletes_until = i64::MAX;
            }
        }
        let mut ops = ops.filter(|op| op.is_ok());
        if shared.model == Model::Register && self.open.is_empty() {
            ops = self.place_the_obvious(ops, shared);
        }
        let mut open = std::mem::take(&mut self.open).into_vec();
        open.extend(ops.cloned());
        if !open.is_empty() {
            self.open = self.place_by_window(key, open, shared)?.into_boxed_slice();
        }
        Ok(())
    }

    /// Whether a later watermark may settle more, even if no operation comes with it.
    pub fn is_waiting(&self, watermark: Moment) -> bool {
        self.open.iter().any(|op| op.latest() >= watermark)
    }

    /// How many it has left to place.
    pub fn open_operations(&self) -> usize {
        self.open.len()
    }

    /// Reads a little of each cache line that it lies on.
    pub fn touch(&self) -> usize {
        self.open.len() ^ usize::from(self.last.is_some()) ^ usize::from(self.unobserved)
    }

    pub fn finish(self) -> Option<Certified> {
        self.open.is_empty().then(|| self.replay.finish())
    }

    /// Most of a run needs no checker. The first operation to start can go next if the register allows it,
    /// and if it either changes nothing or is over before any other begins. Returns the rest.
    fn place_the_obvious<'a, I: Iterator<Item = &'a Op> + Clone>(
        &mut self,
        mut ops: I,
        shared: &mut Shared,
    ) -> I {
        loop {
            let mut rest = ops.clone();
            let Some(op) = rest.next() else { return ops };
            let is_alone = || op.latest() < rest.clone().next().map_or(shared.watermark, Op::earliest);
            let changes = matches!(op.reply(), Some(Reply::Done | Reply::Swapped));
            match (!changes || is_alone()).then(|| self.replay.clone().place(op)) {
                Some(Ok(replay)) => self.replay = replay,
                _ => return ops,
            }
            self.remember(op, shared);
            ops = rest;
        }
    }

    /// Returns what stays open.
    fn place_by_window(&mut self, key: u64, open: Vec<Op>, shared: &mut Shared) -> Result<Vec<Op>, Stuck> {
        let (window, order) = self.find_order(key, &open, shared)?;
        let mut open: Vec<Option<Op>> = open.into_iter().map(Some).collect();
        let mut piece = Vec::new();
        // What is replayed is the operation itself, moved out of where it waited, and not the window's copy.
        for &index in &order[..cut(shared.model, &window, &order)] {
            let op = match window.origins[index as usize] {
                Origin::Past => continue,
                Origin::Open(at) => open[at].take(),
                Origin::Pending => shared.pending.spend(key, &window.ops[index as usize]),
                Origin::Unsettled => None,
            };
            piece.push(op.ok_or(Stuck(None))?);
        }
        self.replay = piece.iter().try_fold(self.replay.clone(), Replay::place).map_err(|_| Stuck(None))?;
        piece.iter().for_each(|op| self.remember(op, shared));
        Ok(open.into_iter().flatten().collect())
    }

    fn find_order(&self, key: u64, open: &[Op], shared: &Shared) -> Result<(Window, Vec<u32>), Stuck> {
        let Shared { model, limits, watermark, pending, .. } = shared;
        let check = |window: &mut Window| {
            window.start_from(*model, self.replay.contents());
            let history = KeyHistory { model: *model, drained: false, ops: &window.ops };
            panic::catch_unwind(AssertUnwindSafe(|| checker::check(history, limits))).map_err(|_| Stuck(None))
        };
        let mut window = Window::new(key, open, pending, *watermark);
        let mut finding = check(&mut window)?;
        if matches!(finding, Finding::Illegal { .. }) && window.widen(key, pending) {
            finding = check(&mut window)?;
        }
        match finding {
            Finding::Legal { order } => Ok((window, order)),
            Finding::Illegal { witness, .. } if *model == Model::Register => {
                Err(Stuck(Some(self.clue(window.into_real(), &witness, *watermark))))
            }
            Finding::Illegal { .. } | Finding::Undecided { .. } => Err(Stuck(None)),
        }
    }

    fn clue(&self, window: Vec<Op>, witness: &[Op], watermark: Moment) -> Clue {
        let seen = witness.iter().flat_map(needs).filter_map(|value| match value {
            Value::Int(value) => Some(*value),
            Value::Text(_) => None,
        });
        let mut wanted: Vec<OpId> =
            seen.chain(self.last.into_iter().flatten()).map(OpId::writer_of).collect();
        wanted.sort_unstable();
        wanted.dedup();
        wanted.retain(|&id| window.iter().all(|op| op.id != id));
        Clue { watermark, window, wanted, deletes_until: Moment(self.deletes_until.into()) }
    }

    fn remember(&mut self, op: &Op, shared: &mut Shared) {
        let (name, wrote) = (op.id.value(), matches!(op.reply(), Some(Reply::Done | Reply::Swapped)));
        let changer = self.last.filter(|_| op.is_ok() && !wrote).map_or(name, |[_, changer]| changer);
        self.last = Some([name, changer]);
        if op.call == Call::Delete {
            self.deletes_until = self.deletes_until.max(op.latest().0.try_into().unwrap_or(i64::MAX));
        }
        shared.writes.acknowledged += u64::from(wrote);
        shared.writes.unobserved +=
            u64::from(self.unobserved && matches!(op.call, Call::Write(_) | Call::Delete));
        self.unobserved = wrote;
        shared.placed.push(op.id);
    }
}
