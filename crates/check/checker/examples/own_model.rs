//! Times the checker and the verifier on register histories, with the register written in Lua as a team's own model.
//!
//! Prints a line for each file: its name, its verdict, and the CPU time in seconds. One thread does it, and begins with
//! no memoized steps. Parsing the history is excluded, and compiling the model is included.
//!
//! The keys of a generated file use the same values, and so share their steps. With `--distinct` no two keys do, as in a
//! run whose `draw` uses `unique`.

use std::collections::BTreeMap;
use std::error::Error;
use std::fs::File;
use std::thread;

use checker::{CheckResult, Limits, check};
use cpu_time::ThreadTime;
use history::own::{Datum, Settings, Written};
use history::{Call, Found, KeyHistory, Op, Operations, Outcome, Reply, Value};
use serde_json::json;

/// The model of `bench/checker/porcupine`. A refused `cas` is `cas` if it said what it found, and otherwise `quiet-cas`.
const REGISTER: &str = "
local function cas(says)
  return function(held, args)
    if held == args.expect then return args.value, true end
    return held, says and { found = held }
  end
end
return { operations = {
  read = { read = function(held) return held end },
  write = { step = function(held, args) return args.value end },
  cas = { step = cas(true) },
  ['quiet-cas'] = { step = cas(false) },
} }";

fn main() -> Result<(), Box<dyn Error>> {
    let settings = Settings::try_from(Written { source: Some(REGISTER.into()), ..Written::default() })?;
    let is_distinct = std::env::args().any(|argument| argument == "--distinct");
    for path in std::env::args().skip(1).filter(|argument| argument != "--distinct") {
        let mut keys: BTreeMap<String, Vec<Op>> = BTreeMap::new();
        history::read(File::open(&path)?, |entry| {
            keys.entry(entry.key.to_owned()).or_default().push(entry.op.clone());
            Ok(())
        })?;
        let translate_key = |(ops, key): (&Vec<Op>, i64)| {
            ops.iter().map(|op| translate(settings, op, if is_distinct { key << 32 } else { 0 })).collect()
        };
        let keys: Vec<Vec<Op>> = keys.values().zip(0..).map(translate_key).collect();
        let time = move || {
            let began = ThreadTime::now();
            let history = |ops| KeyHistory { model: settings.into(), drained: true, ops };
            (keys.iter().map(|ops| verdict(history(ops))).max(), began.elapsed())
        };
        let (verdict, time) = thread::spawn(time).join().expect("the verifier agrees with the checker");
        println!("{path}\t{}\t{:.6}", verdict.unwrap_or("pass"), time.as_secs_f64());
    }
    Ok(())
}

fn translate(settings: Settings, op: &Op, offset: i64) -> Op {
    let shift =
        |value: &Value| if let Value::Int(number) = value { json!(number + offset) } else { json!(value) };
    let (f, args) = match (&op.call, op.reply()) {
        (Call::Write(value), _) => ("write", json!({ "value": shift(value) })),
        (Call::Delete, _) => ("write", json!({})),
        (Call::Cas { expect, value }, reply) => {
            let is_quiet = reply == Some(&Reply::Refused(Found::Untold));
            (
                if is_quiet { "quiet-cas" } else { "cas" },
                json!({ "expect": expect.as_ref().map(shift), "value": shift(value) }),
            )
        }
        _ => ("read", json!({})),
    };
    let mut op = Op { call: settings.parse_call(f, Some(args)).unwrap().into(), ..op.clone() };
    if let Outcome::Ok { reply, .. } = &mut op.outcome {
        let json = match &*reply {
            Reply::Saw(value) => json!(value.as_ref().map(shift)),
            Reply::Swapped => json!(true),
            Reply::Refused(Found::Untold) => json!(false),
            Reply::Refused(Found::Null) => json!({}),
            Reply::Refused(Found::Value(found)) => json!({ "found": shift(found) }),
            _ => json!(null),
        };
        *reply = Datum::new(json).unwrap().into();
    }
    op
}

/// The graver a verdict is, the later it sorts.
fn verdict(history: KeyHistory) -> &'static str {
    let limits = Limits::default();
    let confirmed = match check(history, &limits) {
        CheckResult::Legal { order } => verifier::confirm_order(history, &order).map(|_| "pass"),
        CheckResult::Illegal { witness, .. } => {
            verifier::confirm_witness(history, &witness, limits.time).map(|_| "violation")
        }
        CheckResult::Undecided { .. } => Ok("unknown"),
    };
    confirmed.unwrap_or_else(|rejection| {
        assert_eq!(rejection, verifier::Rejection::TooHard);
        "unknown"
    })
}
