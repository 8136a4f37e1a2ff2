//! The `WHEN` of `--until`, and the time that it stands for in a run.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::Result;
use history::{Interval, OpId, Outcome, Time};
use results::StoreFailureKind;
use sim_debugger::Until;
use verdict::{RunDir, RunResult, Violation};

use crate::exit::usage;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum When {
    Time(Duration),
    Violation,
    StoreFailure,
    Operation(OpId),
    LogLine(String),
    Call(String),
}

impl FromStr for When {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<When, Self::Err> {
        let operation = |id: &str| {
            let (worker, seq) = id.split_once('#')?;
            Some(When::Operation(OpId { worker: worker.parse().ok()?, seq: seq.parse().ok()? }))
        };
        let when = match text.split_once(':') {
            None if text == "violation" => Some(When::Violation),
            None if text == "store-failure" => Some(When::StoreFailure),
            None => humantime::parse_duration(text).ok().map(When::Time),
            Some((_, "")) => None,
            Some(("op", id)) => operation(id),
            Some(("log", text)) => Some(When::LogLine(text.to_owned())),
            Some(("call", function)) => Some(When::Call(function.to_owned())),
            Some(_) => None,
        };
        when.ok_or(
            "give a time such as 12.5s, violation, store-failure, op:WORKER#SEQ, log:TEXT or call:FUNCTION",
        )
    }
}

impl When {
    /// Every error is a usage error.
    pub fn in_run(&self, run_dir: &RunDir, result: &RunResult) -> Result<Until> {
        let at = |time: Option<Time>, lack: &str| {
            time.map(|time| Until::Time(time.since(Time(0)))).ok_or_else(|| usage(format!("that run {lack}")))
        };
        match self {
            When::Time(time) => Ok(Until::Time(*time)),
            When::Violation => {
                at(first_witness(result).map(|it| it.until), "has no violation; give --until a time")
            }
            When::StoreFailure => {
                at(first_store_failure(result), "lists no store failure; give --until a time")
            }
            When::Operation(id) => {
                let operation = simulated_run::find_operation(run_dir, *id).map_err(usage)?;
                let time =
                    operation.map(|op| if let Outcome::Ok { end, .. } = op.outcome { end } else { op.start });
                at(time, &format!("has no operation of {id}"))
            }
            When::LogLine(text) => Ok(Until::LogLine(text.clone())),
            When::Call(_) => Ok(Until::Call),
        }
    }
}

/// The command that lists what happened during the earliest witness of the simulated run in `folder`.
pub fn command_to_look(result: &RunResult, folder: &Path) -> Option<String> {
    let Interval { from, until } = first_witness(result).filter(|_| result.trace.is_some())?;
    let [from, until] = [from, until].map(|time| time.since(Time(0)).as_millis() as u64);
    let [from, until] = [from, until + 1].map(|millis| Duration::from_millis(millis).as_secs_f64());
    Some(format!("faultline replay {} --from {from:.3}s --until {until:.3}s --timeline", folder.display()))
}

/// Until the first time by which every operation of a witness had ended, or else begun.
fn first_witness(result: &RunResult) -> Option<Interval> {
    let span = |violation: &Violation| {
        let ops = || violation.witness.iter();
        let from = ops().filter_map(|op| op["start"].as_i64()).min()?;
        let until = ops().filter_map(|op| op["end"].as_i64().or(op["start"].as_i64())).max()?;
        Some(Interval { from: Time(from), until: Time(until) })
    };
    result.run_verdict.violations().iter().filter_map(span).min_by_key(|span| span.until.0)
}

/// For a crash, a time at which the process was still there.
fn first_store_failure(result: &RunResult) -> Option<Time> {
    // A process ends within its last step, and the simulation can stop only between two.
    let failure = result.store_failures.first()?;
    Some(match failure.kind {
        StoreFailureKind::Crash => {
            Time(failure.during.from.0.saturating_sub(sim_debugger::MAX_OVERSHOOT.as_nanos() as i64))
        }
        _ => failure.during.until,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_is_read_and_a_time_keeps_its_nanoseconds() {
        for (text, when) in [
            ("12.5s", When::Time(Duration::from_millis(12_500))),
            ("3612.000000501s", When::Time(Duration::new(3612, 501))),
            ("violation", When::Violation),
            ("op:-1#17", When::Operation(OpId { worker: -1, seq: 17 })),
            ("log:term: 3", When::LogLine("term: 3".into())),
            ("call:raft::Log::append", When::Call("raft::Log::append".into())),
        ] {
            assert_eq!(text.parse(), Ok(when));
        }
        for text in ["", "12", "-1s", "log:", "op:3", "op:3#", "line:x", "1e99s", "99999999999999999999999s"]
        {
            assert!(text.parse::<When>().is_err(), "{text}");
        }
    }
}
