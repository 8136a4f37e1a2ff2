//! A Lua interpreter that reaches nothing outside itself, and whose calls are limited in time and memory.
//!
//! Time is counted in instructions, so that a busy machine does not change which calls fail. `sandbox.lua` has the globals.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use history::TimeLimit;
use mlua::chunk::ChunkMode;
use mlua::{
    FromLuaMulti, Function, HookTriggers, IntoLuaMulti, Lua, LuaOptions, MultiValue, StdLib, Table, Value,
    VmState,
};

use crate::option_lists;

const MAX_INSTRUCTIONS: u32 = 2_000_000;
/// The clock is read only in the hook, and one instruction on the largest string or list takes about 0.1 s.
const INSTRUCTIONS_PER_HOOK: u32 = 100;
/// One instruction can copy megabytes, so there is a limit on the clock too.
const MAX_TIME: Duration = Duration::from_secs(10);
const MAX_MEMORY: usize = 64 << 20;
/// No list that fits in that memory is longer.
const MAX_ITEMS: usize = MAX_MEMORY / 16;
/// How many ways one step may go, with `choose`.
const MAX_OUTCOMES: usize = 1024;
/// What Lua calls the model's file in its messages.
const CHUNK: &str = "model";

pub struct Sandbox {
    pub lua: Lua,
    call: Rc<Call>,
}

/// The call that is running.
#[derive(Default)]
struct Call {
    instructions: Cell<u32>,
    time_limit: Cell<Option<TimeLimit>>,
    /// For each `choose` in turn, the option to take and how many there are.
    choices: RefCell<Vec<(u32, u32)>>,
    /// How many of them have been made. `None` where `choose` is not allowed.
    choices_made: Cell<Option<usize>>,
}

/// What went wrong in the file, and on which line if Lua says.
pub struct Problem {
    pub line: Option<usize>,
    pub what: String,
}

impl Sandbox {
    /// Also returns the compiled `source`, which has not been run.
    pub fn compile(source: &str) -> Result<(Sandbox, Function), Problem> {
        // A step that replaced its globals could keep state in them, and yet be no closure.
        if let Some(line) = source.lines().position(|line| line.contains("_ENV")) {
            return Err(Problem { line: Some(line + 1), what: "`_ENV` is not available to a model".into() });
        }
        let lua = Lua::new_with(StdLib::MATH | StdLib::STRING | StdLib::TABLE, LuaOptions::default())?;
        lua.set_memory_limit(MAX_MEMORY)?;
        let call = Rc::new(Call::default());
        let (counted, chosen) = (call.clone(), call.clone());
        let triggers = HookTriggers::new().every_nth_instruction(INSTRUCTIONS_PER_HOOK);
        lua.set_hook(triggers, move |lua, _| counted.count_instructions(lua))?;
        let pick = lua.create_function(move |_, options: u32| chosen.pick(options))?;
        ["insert", "remove"].into_iter().try_for_each(|name| limit_to_lists(&lua, name))?;
        let globals = lua.load(include_str!("sandbox.lua")).set_name("=sandbox").call((
            pick,
            lua.create_function(last_place)?,
            Value::NULL,
        ))?;
        let source = source.strip_prefix('\u{feff}').unwrap_or(source);
        let chunk = |text: String| lua.load(text).set_name(format!("={CHUNK}")).set_mode(ChunkMode::Text);
        // A mistake is reported in the author's own text.
        chunk(source.to_owned()).into_function()?;
        let chunk = chunk(option_lists::mark_ends(source)).set_environment(globals).into_function()?;
        Ok((Sandbox { lua, call }, chunk))
    }

    pub fn call<R: FromLuaMulti>(&self, function: &Function, args: impl IntoLuaMulti) -> Result<R, Problem> {
        self.call.begin();
        self.call.choices_made.set(None);
        Ok(function.call(args)?)
    }

    /// Calls `run` once for each way in which the Lua that it calls can `choose`. The calls share one limit.
    pub fn for_each_choice(&self, mut run: impl FnMut() -> Result<(), Problem>) -> Result<(), Problem> {
        self.call.begin();
        self.call.choices.borrow_mut().clear();
        for _ in 0..MAX_OUTCOMES {
            self.call.choices_made.set(Some(0));
            run()?;
            let mut choices = self.call.choices.borrow_mut();
            let Some(open) = choices.iter().rposition(|(taken, options)| taken < options) else {
                return Ok(());
            };
            choices.truncate(open + 1);
            choices[open].0 += 1;
        }
        Err(format!("one step has more than {MAX_OUTCOMES} outcomes; give `choose` fewer options").into())
    }
}

/// The greatest integer key, or 0. A loop in Lua would use up the model's instructions.
fn last_place(_: &Lua, list: Table) -> mlua::Result<i64> {
    let mut last = 0;
    list.for_each(|key: Value, _: Value| {
        last = key.as_integer().map_or(last, |place| place.max(last));
        Ok(())
    })?;
    Ok(last)
}

/// Wraps a function of `table` that shifts every place up to the table's length in C. A table with holes can have any length.
/// A wrapper in Lua would use up the model's instructions.
fn limit_to_lists(lua: &Lua, name: &'static str) -> mlua::Result<()> {
    let library: Table = lua.globals().get("table")?;
    let plain: Function = library.get(name)?;
    let limited = lua.create_function(move |_, args: MultiValue| {
        if args.front().and_then(Value::as_table).is_some_and(|list| list.raw_len() > MAX_ITEMS) {
            return Err(mlua::Error::runtime(format!(
                "`table.{name}` needs a list, and got a table with holes"
            )));
        }
        // Lua knows a function's name only if Lua called it.
        plain.call::<MultiValue>(args).map_err(|error| match error {
            mlua::Error::RuntimeError(message) => {
                mlua::Error::runtime(message.replace("'?'", &format!("'{name}'")))
            }
            other => other,
        })
    })?;
    library.set(name, limited)
}

impl Call {
    fn begin(&self) {
        self.instructions.set(0);
        self.time_limit.set(None);
    }

    fn count_instructions(&self, lua: &Lua) -> mlua::Result<VmState> {
        self.instructions.set(self.instructions.get() + INSTRUCTIONS_PER_HOOK);
        let time_limit = self.time_limit.get().unwrap_or_else(|| TimeLimit::after(MAX_TIME));
        self.time_limit.set(Some(time_limit));
        let limit = match self.instructions.get() {
            MAX_INSTRUCTIONS.. => "2 million instructions",
            _ if time_limit.is_reached() => "10 s",
            _ => return Ok(VmState::Continue),
        };
        // An error from a hook has no traceback.
        let frames = (0..).map_while(|level| {
            lua.inspect_stack(level, |frame| {
                frame.current_line().filter(|_| frame.source().short_src.as_deref() == Some(CHUNK))
            })
        });
        let place = frames.flatten().next().map(|line| format!("{CHUNK}:{line}: ")).unwrap_or_default();
        Err(mlua::Error::runtime(format!(
            "{place}one call ran for more than {limit}; look for a loop that does not end"
        )))
    }

    /// A number from 1 to `options`.
    fn pick(&self, options: u32) -> mlua::Result<u32> {
        let made = self
            .choices_made
            .get()
            .ok_or_else(|| mlua::Error::runtime("`choose` is only for a `step` or a `read`"))?;
        self.choices_made.set(Some(made + 1));
        let mut choices = self.choices.borrow_mut();
        if made == choices.len() {
            choices.push((1, options));
        }
        Ok(choices[made].0)
    }
}

impl Problem {
    /// Places a problem that has no line at the beginning of `function`.
    pub fn within(self, function: &Function) -> Problem {
        Problem { line: self.line.or_else(|| function.info().line_defined.filter(|&line| line > 0)), ..self }
    }
}

impl From<String> for Problem {
    fn from(what: String) -> Problem {
        Problem { line: None, what }
    }
}

impl From<mlua::Error> for Problem {
    fn from(error: mlua::Error) -> Problem {
        // The message, and after it the traceback, name the innermost line of the file first.
        let line_of = |rest: &str| rest.split_once(':')?.0.parse().ok();
        let line = error.to_string().split(&format!("{CHUNK}:")).skip(1).find_map(line_of);
        Problem { line, what: cause(&error) }
    }
}

fn cause(error: &mlua::Error) -> String {
    let message = match error {
        mlua::Error::CallbackError { cause: inner, .. } => return cause(inner),
        mlua::Error::MemoryError(_) => return "the model used more than 64 MiB of memory".into(),
        mlua::Error::SyntaxError { message, .. } | mlua::Error::RuntimeError(message) => message.clone(),
        other => other.to_string(),
    };
    let message = message.lines().next().unwrap_or_default();
    let is_place = |place: &str| [CHUNK, "sandbox"].contains(&place.split(':').next().unwrap_or_default());
    let unplaced =
        message.split_once(": ").filter(|(place, _)| is_place(place)).map_or(message, |(_, rest)| rest);
    format!("{unplaced:.300}")
}
