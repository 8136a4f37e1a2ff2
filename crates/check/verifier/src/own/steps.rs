//! The model's steps, each audited once and then remembered.

use std::cell::Cell;
use std::rc::Rc;

use history::own::{Call, Datum, Settings};
use model_file::{Data, ModelError, ModelFile, Prepared};
use rustc_hash::FxHashMap;

/// Keys repeat one another's steps, so a thread keeps a table that is no larger than this for the next key.
const MAX_KEPT_BYTES: usize = 4 << 20;
const ENTRY_BYTES: usize = 128;

/// Names a state of one table. Equal states have one name.
pub type State = usize;
/// Each state that a call may leave, with the reply that it then gives.
pub type Outcomes = Rc<[(State, Datum)]>;

thread_local!(static KEPT: Cell<Option<Steps>> = const { Cell::new(None) });

pub struct Steps {
    file: Rc<ModelFile>,
    states: Vec<Rc<Data>>,
    names: FxHashMap<Rc<Data>, State>,
    calls: FxHashMap<Call, Known>,
    outcomes: FxHashMap<(State, usize), Outcomes>,
    pub bytes: usize,
}

/// A call of the table. Equal calls have one `number`.
#[derive(Clone)]
pub struct Known {
    pub number: usize,
    pub prepared: Rc<Prepared>,
}

impl Steps {
    pub const INITIAL: State = 0;

    pub fn with<T, E: From<ModelError>>(
        settings: Settings,
        work: impl FnOnce(&mut Steps) -> Result<T, E>,
    ) -> Result<T, E> {
        let file = ModelFile::open(settings)?;
        let mut steps = KEPT.take().filter(|kept| Rc::ptr_eq(&kept.file, &file)).unwrap_or_else(|| {
            let (states, names, calls, outcomes) = Default::default();
            let mut steps = Steps { file: file.clone(), states, names, calls, outcomes, bytes: 0 };
            steps.name(file.initial().clone());
            steps
        });
        let result = work(&mut steps);
        KEPT.set(Some(steps).filter(|steps| steps.bytes <= MAX_KEPT_BYTES));
        result
    }

    pub fn know(&mut self, call: &Call) -> Result<Known, ModelError> {
        if let Some(known) = self.calls.get(call) {
            return Ok(known.clone());
        }
        let known = Known { number: self.calls.len(), prepared: self.file.prepare(call)?.into() };
        self.bytes += ENTRY_BYTES + 8 * call.args.as_str().len();
        self.calls.insert(call.clone(), known.clone());
        Ok(known)
    }

    pub fn outcomes(&mut self, state: State, call: &Known) -> Result<Outcomes, ModelError> {
        if let Some(outcomes) = self.outcomes.get(&(state, call.number)) {
            return Ok(outcomes.clone());
        }
        let stepped = self.file.audited_step(&self.states[state], &call.prepared)?.into_iter();
        let outcomes: Outcomes =
            stepped.map(|it| (it.state.map_or(state, |next| self.name(next)), it.reply)).collect();
        self.bytes += outcomes.iter().map(|(_, reply)| ENTRY_BYTES + reply.as_str().len()).sum::<usize>();
        self.outcomes.insert((state, call.number), outcomes.clone());
        Ok(outcomes)
    }

    fn name(&mut self, state: Data) -> State {
        *self.names.entry(Rc::new(state)).or_insert_with_key(|state| {
            self.bytes += ENTRY_BYTES + state.bytes();
            self.states.push(state.clone());
            self.states.len() - 1
        })
    }
}
