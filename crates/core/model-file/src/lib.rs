//! Runs a team's own model, which is a Lua file. `docs/models/own.md` describes it, and `journal/own-models.md` says why Lua.
//!
//! The checker, the verifier and the drivers all run the file, so a verdict trusts it. This crate knows nothing of orders
//! or of time. It turns the file into a function from a state and a call to their [outcomes](Outcome).
//!
//! That function must be pure. The sandbox has no source of randomness and no globals to set, but a closure can
//! still keep state in a local. So for a closure an [audited step](ModelFile::audited_step) runs the file again from its
//! first line, which has no earlier calls to remember, and compares the two answers.

mod data;
mod definition;
mod example;
mod option_lists;
mod sandbox;

use std::cell::RefCell;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::rc::Rc;

use history::own::{Call, Datum, MAX_SOURCE_BYTES, Settings, Written};
use mlua::{Function, MultiValue, Value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::definition::Definition;
use self::sandbox::{Problem, Sandbox};

pub use data::Data;
pub use definition::Operation;

/// A model's file, ready to run on this thread.
pub struct ModelFile {
    settings: Settings,
    sandbox: Sandbox,
    chunk: Function,
    definition: Definition,
    /// The `random` that a `draw` is given, and its source.
    random: Function,
    rng: Rc<RefCell<SmallRng>>,
}

/// A mistake in a model's file. It names the file, and the line if there is one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ModelError(String);

/// A call, with its operation found and its arguments parsed.
pub struct Prepared {
    operation: usize,
    args: Data,
    pub is_read: bool,
}

/// One way in which a call may take effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// `None` after a read.
    pub state: Option<Data>,
    pub reply: Datum,
}

/// Reads the file at `path` into the settings, unless they have its text already, and tries it out.
pub fn load(written: &Written, path: &Path) -> Result<Settings, ModelError> {
    let source = written.source.clone().map_or_else(|| read(path), Ok)?;
    let written = Written { source: Some(source), ..written.clone() };
    let file = ModelFile::compile(Settings::try_from(written.clone()).map_err(ModelError)?)?;
    file.try_out()?;
    let names = |is_read| file.operations().iter().filter(move |it| it.is_read == is_read).map(|it| it.name);
    let (reads, writes) = (names(true).collect(), names(false).collect());
    Settings::try_from(Written { reads, writes, ..written }).map_err(ModelError)
}

fn read(path: &Path) -> Result<String, ModelError> {
    let mut source = String::new();
    File::open(path)
        .and_then(|file| file.take(MAX_SOURCE_BYTES as u64 + 1).read_to_string(&mut source))
        .map_err(|error| ModelError(format!("can't read the model {}: {error}", path.display())))?;
    Ok(source)
}

impl ModelFile {
    /// A thread keeps the file that it opened last, since compiling one takes longer than checking a key.
    pub fn open(settings: Settings) -> Result<Rc<ModelFile>, ModelError> {
        thread_local!(static LAST: RefCell<Option<Rc<ModelFile>>> = const { RefCell::new(None) });
        LAST.with_borrow_mut(|last| match last {
            Some(file) if std::ptr::eq(file.settings.written(), settings.written()) => Ok(file.clone()),
            _ => Ok(last.insert(Rc::new(ModelFile::compile(settings)?)).clone()),
        })
    }

    fn compile(settings: Settings) -> Result<ModelFile, ModelError> {
        let source = settings.written().source.as_deref().ok_or_else(|| {
            ModelError("the history does not hold its model's file; give it with --model FILE".into())
        })?;
        let compile = || {
            let (sandbox, chunk) = Sandbox::compile(source)?;
            let definition = Definition::of(sandbox.call(&chunk, ())?)?;
            let rng = Rc::new(RefCell::new(SmallRng::seed_from_u64(0)));
            let source = rng.clone();
            let random = sandbox.lua.create_function(move |_, (first, last): (i64, Option<i64>)| {
                let range = last.map_or(1..=first, |last| first..=last);
                match range.is_empty() {
                    true => Err(mlua::Error::runtime("`random` was given an empty range")),
                    false => Ok(source.borrow_mut().random_range(range)),
                }
            })?;
            Ok(ModelFile { settings, sandbox, chunk, definition, random, rng })
        };
        compile().map_err(|problem| ModelError::of(settings, problem))
    }

    pub fn initial(&self) -> &Data {
        &self.definition.initial
    }

    /// Sorted by name.
    pub fn operations(&self) -> &[Operation] {
        &self.definition.operations
    }

    /// Draws a call of `operation`. `unique` is a number that no other call is given, and `seen` is the latest reply to
    /// the operation that [is seen](Self::is_seen).
    pub fn draw(
        &self,
        operation: &Operation,
        rng: &mut impl Rng,
        unique: i64,
        seen: Option<&Datum>,
    ) -> Result<Call, ModelError> {
        let mut call = Call { f: operation.name, args: Datum::empty(), is_read: operation.is_read };
        let Some(draw) = &operation.draw else { return Ok(call) };
        self.rng.replace(SmallRng::from_rng(rng));
        let args = || {
            let seen = seen.map_or(Data::Nil, Data::from_datum).to_lua(&self.sandbox.lua)?;
            match Data::from_lua(&self.sandbox.call(draw, (&self.random, unique, seen))?)? {
                args @ Data::Table(_) => args.to_datum(),
                _ => Err("a `draw` must return a table of arguments".to_owned().into()),
            }
        };
        call.args = args().map_err(|problem| ModelError::of(self.settings, problem.within(draw)))?;
        Ok(call)
    }

    pub fn prepare(&self, call: &Call) -> Result<Prepared, ModelError> {
        let operation =
            self.operations().iter().position(|operation| operation.name == call.f).ok_or_else(|| {
                let what =
                    format!("the history has an operation `{}`, and the model does not", call.f.as_str());
                ModelError::of(self.settings, what.into())
            })?;
        Ok(Prepared {
            operation,
            args: Data::from_datum(&call.args),
            is_read: self.operations()[operation].is_read,
        })
    }

    /// What the call may do in `state`. There is one outcome, unless the step uses `choose`.
    pub fn step(&self, state: &Data, call: &Prepared) -> Result<Vec<Outcome>, ModelError> {
        self.run(&self.operations()[call.operation], state, &call.args)
    }

    /// As [`step`](Self::step), but fails if a new run of the file answers otherwise.
    pub fn audited_step(&self, state: &Data, call: &Prepared) -> Result<Vec<Outcome>, ModelError> {
        let (operation, outcomes) = (&self.operations()[call.operation], self.step(state, call)?);
        if !operation.is_closure {
            return Ok(outcomes);
        }
        let twin = self.sandbox.call(&self.chunk, ()).and_then(|returned| operation.twin_in(returned));
        let twin = twin.map_err(|problem| ModelError::of(self.settings, problem))?;
        if self.run(&twin, state, &call.args)? == outcomes {
            return Ok(outcomes);
        }
        let what = format!(
            "the model is not deterministic: `{}` gave two results for one state and one set of arguments; keep all \
             that changes in the state",
            operation.name.as_str()
        );
        Err(ModelError::of(self.settings, Problem::from(what).within(&operation.function)))
    }

    fn run(&self, operation: &Operation, state: &Data, args: &Data) -> Result<Vec<Outcome>, ModelError> {
        let (lua, mut outcomes) = (&self.sandbox.lua, Vec::with_capacity(1));
        let ran = self.sandbox.for_each_choice(|| {
            let returned: MultiValue = operation.function.call((state.to_lua(lua)?, args.to_lua(lua)?))?;
            let result = |place| Data::from_lua(returned.get(place).unwrap_or(&Value::Nil));
            let outcome = match (operation.is_read, returned.len()) {
                (true, 1) => Outcome { state: None, reply: result(0)?.to_datum()? },
                (false, 1 | 2) => Outcome { state: Some(result(0)?), reply: result(1)?.to_datum()? },
                (true, _) => return Err("a `read` must return one value, its reply".to_owned().into()),
                (false, _) => {
                    return Err("a `step` must return the new state, and then any reply".to_owned().into());
                }
            };
            if !outcomes.contains(&outcome) {
                outcomes.push(outcome);
            }
            Ok(())
        });
        ran.map_err(|problem| ModelError::of(self.settings, problem.within(&operation.function)))?;
        Ok(outcomes)
    }
}

impl ModelError {
    fn of(settings: Settings, Problem { line, what }: Problem) -> ModelError {
        let line = line.map(|line| format!(", line {line}")).unwrap_or_default();
        ModelError(format!("{}{line}: {what}", settings.written().file))
    }
}
