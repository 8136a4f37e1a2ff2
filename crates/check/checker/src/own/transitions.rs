//! The model's `step`, memoized over numbered states, calls and replies.
//!
//! A call into Lua takes about a microsecond, and a look-up a hundredth of that. Keys repeat one another's steps, so a
//! thread keeps the table from one key to the next while it is small.

use std::cell::Cell;
use std::hash::Hash;
use std::ops::Range;
use std::rc::Rc;

use history::own::{Call, Datum};
use model_file::{Data, ModelError, ModelFile, Prepared};
use rustc_hash::FxHashMap;

/// A larger table is dropped after its key. It would no longer fit in the processor's cache.
const MAX_KEPT_BYTES: usize = 1 << 20;
/// One call in this many is audited, so that a model which is not deterministic is soon named as the cause. The verifier
/// audits every step that a verdict rests on.
const CALLS_PER_AUDIT: usize = 256;
/// About what an entry of a table takes, apart from its contents.
const ENTRY_BYTES: usize = 64;

pub(super) type StateId = u32;
pub(super) type CallId = u32;
pub(super) type ReplyId = u32;

thread_local!(static KEPT: Cell<Option<Box<Transitions>>> = const { Cell::new(None) });

pub(super) struct Transitions {
    file: Rc<ModelFile>,
    states: Numbered<Data>,
    replies: Numbered<Datum>,
    call_ids: FxHashMap<Call, CallId>,
    calls: Vec<Prepared>,
    /// Indexes `outcomes`.
    known: FxHashMap<(StateId, CallId), Range<u32>>,
    outcomes: Vec<(StateId, ReplyId)>,
    bytes: usize,
    /// The first mistake of the file. After it no step has an outcome, so that any search ends soon.
    failure: Option<ModelError>,
}

struct Numbered<T> {
    items: Vec<Rc<T>>,
    ids: FxHashMap<Rc<T>, u32>,
}

impl Transitions {
    pub const INITIAL: StateId = 0;

    pub fn of(file: Rc<ModelFile>) -> Box<Transitions> {
        if let Some(kept) = KEPT.take().filter(|kept| Rc::ptr_eq(&kept.file, &file)) {
            return kept;
        }
        let (call_ids, calls, known, outcomes) = Default::default();
        let (mut states, replies) = (Numbered::new(), Numbered::new());
        states.add(file.initial().clone());
        Box::new(Transitions {
            file,
            states,
            replies,
            call_ids,
            calls,
            known,
            outcomes,
            bytes: 0,
            failure: None,
        })
    }

    /// Fails if any step did, and then what was found with this table means nothing.
    pub fn close(mut self: Box<Self>) -> Result<(), ModelError> {
        self.failure.take().map_or(Ok(()), Err)?;
        KEPT.set(Some(self).filter(|table| table.bytes <= MAX_KEPT_BYTES));
        Ok(())
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `None` is a failure.
    pub fn call_id(&mut self, call: &Call) -> Option<CallId> {
        if let Some(&id) = self.call_ids.get(call) {
            return Some(id);
        }
        let prepared = self.file.prepare(call).map_err(|error| self.failure = Some(error)).ok()?;
        self.calls.push(prepared);
        self.bytes += 3 * ENTRY_BYTES + 8 * call.args.as_str().len();
        self.call_ids.insert(call.clone(), self.calls.len() as CallId - 1);
        Some(self.calls.len() as CallId - 1)
    }

    pub fn is_read(&self, call: CallId) -> bool {
        self.calls[call as usize].is_read
    }

    pub fn reply_id(&mut self, reply: &Datum) -> ReplyId {
        self.replies.ids.get(reply).copied().unwrap_or_else(|| {
            self.bytes += ENTRY_BYTES + reply.as_str().len();
            self.replies.add(reply.clone())
        })
    }

    pub fn reply(&self, reply: ReplyId) -> &Datum {
        &self.replies.items[reply as usize]
    }

    /// The numbers of the call's [outcomes](Self::outcome) in `state`.
    #[inline]
    pub fn step(&mut self, state: StateId, call: CallId) -> Range<u32> {
        self.known.get(&(state, call)).cloned().unwrap_or_else(|| self.learn(state, call))
    }

    #[inline]
    pub fn outcome(&self, number: u32) -> (StateId, ReplyId) {
        self.outcomes[number as usize]
    }

    #[cold]
    fn learn(&mut self, state: StateId, call: CallId) -> Range<u32> {
        if self.has_failed() {
            return 0..0;
        }
        let is_audited = self.known.len().is_multiple_of(CALLS_PER_AUDIT);
        let step = if is_audited { ModelFile::audited_step } else { ModelFile::step };
        let stepped = step(&self.file, &self.states.items[state as usize], &self.calls[call as usize]);
        let first = self.outcomes.len() as u32;
        for outcome in stepped.map_err(|error| self.failure = Some(error)).unwrap_or_default() {
            let numbered =
                (outcome.state.map_or(state, |next| self.state_id(next)), self.reply_id(&outcome.reply));
            self.outcomes.push(numbered);
        }
        let numbers = first..self.outcomes.len() as u32;
        self.bytes += ENTRY_BYTES * numbers.len();
        self.known.insert((state, call), numbers.clone());
        numbers
    }

    fn state_id(&mut self, state: Data) -> StateId {
        self.states.ids.get(&state).copied().unwrap_or_else(|| {
            self.bytes += ENTRY_BYTES + state.bytes();
            self.states.add(state)
        })
    }
}

impl<T: Hash + Eq> Numbered<T> {
    fn new() -> Numbered<T> {
        Numbered { items: Vec::new(), ids: FxHashMap::default() }
    }

    fn add(&mut self, item: T) -> u32 {
        let (item, id) = (Rc::new(item), self.items.len() as u32);
        self.items.push(item.clone());
        self.ids.insert(item, id);
        id
    }
}
