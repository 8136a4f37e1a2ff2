//! Compares a replay with its run: the guests' trace, the history and the verdict.

use std::fmt;

use anyhow::Result;
use history::{Model, Op, OpId};
use record::{Record, Timed};
use serde::Serialize;
use verdict::{RunDir, RunResult};

use crate::trace_log;

/// Where a replay first parted from its run. At least one field is set.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Difference {
    /// The guests' calls first differed in the 100 ms before this second of virtual time.
    pub calls_before_s: Option<f64>,
    /// The earliest operation that is not the same in both: the run's and then the replay's. One that a history lacks is null.
    pub operation: Option<[Option<serde_json::Value>; 2]>,
    /// The run's verdict and then the replay's, if only those differ.
    pub verdicts: Option<[String; 2]>,
}

/// `None` if the two are identical.
pub fn first_difference(
    run: (&RunDir, &RunResult),
    replay: (&RunDir, &RunResult),
) -> Result<Option<Difference>> {
    let mut difference = Difference {
        calls_before_s: first_other_step(run.0, replay.0)?.filter(|_| run.1.trace != replay.1.trace),
        operation: first_other_operation(run.0, replay.0, run.1.run.model)?,
        verdicts: None,
    };
    let verdicts = [run.1, replay.1].map(|result| result.run_verdict.verdict().to_string());
    if difference == Difference::default() && verdicts[0] != verdicts[1] {
        difference.verdicts = Some(verdicts);
    }
    let is_identical = difference == Difference::default() && run.1.trace == replay.1.trace;
    Ok((!is_identical).then_some(difference))
}

/// For a replay that was stopped: its trace's last hash, and where its calls parted from the run's if they have.
pub fn first_difference_so_far(
    run: &RunDir,
    replay: &RunDir,
) -> Result<(Option<String>, Option<Difference>)> {
    let hash = trace_log::lines(replay)?.last().and_then(|line| line.rsplit(' ').next().map(str::to_owned));
    let differs =
        trace_log::lines(run)?.zip(trace_log::lines(replay)?).any(|(first, second)| first != second);
    let calls_before_s = first_other_step(run, replay)?;
    Ok((hash, differs.then(|| Difference { calls_before_s, ..Difference::default() })))
}

/// If no step differs, the one after the last that both have.
fn first_other_step(run: &RunDir, replay: &RunDir) -> Result<Option<f64>> {
    let steps = trace_log::lines(run)?.zip(trace_log::lines(replay)?);
    let same = steps.take_while(|(first, second)| first == second).count();
    Ok(Some(trace_log::STEP.as_millis() as f64 * (same + 1) as f64 / 1000.0))
}

fn first_other_operation(
    run: &RunDir,
    replay: &RunDir,
    model: Model,
) -> Result<Option<[Option<serde_json::Value>; 2]>> {
    // A run that never began its load has no record.
    let open = |run_dir: &RunDir| match run_dir.record().is_dir() {
        true => Record::open(&run_dir.record()),
        false => Ok(Record::default()),
    };
    let records = [open(run)?, open(replay)?];
    let streams = records.each_ref().map(Record::streams);
    let first_in_stream = |index: usize| {
        let [mut first, mut second] =
            [0, 1].map(|which| operations(&records[which], streams[which].get(index).cloned()));
        let pairs =
            std::iter::from_fn(|| Some([first.next(), second.next()]).filter(|pair| *pair != [None, None]));
        pairs.into_iter().find(|[first, second]| first != second)
    };
    let start = |pair: &[Option<Timed>; 2]| pair.iter().flatten().map(|timed| timed.op.start.0).min();
    let earliest = (0..streams[0].len().max(streams[1].len())).filter_map(first_in_stream).min_by_key(start);
    let header = records[usize::from(streams[0].len() < streams[1].len())].header(model);
    let object = |key: u64, op: &Op| history::jsonl::object(&header, &record::key_name(key), op);
    Ok(earliest.map(|pair| pair.map(|timed| timed.map(|timed| object(timed.key, &timed.op)))))
}

/// A simulated role's clock shows virtual time, so the operation's times need no conversion.
pub fn find_operation(run_dir: &RunDir, id: OpId) -> Result<Option<Op>> {
    let record = Record::open(&run_dir.record())?;
    let mut all = record.streams().into_iter().flat_map(|stream| operations(&record, Some(stream)));
    Ok(all.find(|timed| timed.op.id == id).map(|timed| timed.op))
}

fn operations(record: &Record, stream: Option<record::Stream>) -> impl Iterator<Item = Timed> {
    let mut cursor = stream.map(|stream| record.cursor(stream));
    let batches = std::iter::from_fn(move || {
        let mut batch = Vec::new();
        if cursor.as_mut()?.advance(&mut batch).is_some() {
            cursor = None;
        }
        Some(batch)
    });
    batches.flatten()
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(time) = self.calls_before_s {
            writeln!(f, "The guests' calls first differ in the {:?} before {time:.1} s.", trace_log::STEP)?;
        }
        if let Some(operations) = &self.operation {
            let [run, replay] =
                operations.each_ref().map(|op| op.as_ref().map_or("none".into(), ToString::to_string));
            writeln!(f, "The first operation that differs:\n  run:    {run}\n  replay: {replay}")?;
        }
        if let Some([run, replay]) = &self.verdicts {
            writeln!(f, "The histories are the same, and the verdict was {run} and is now {replay}.")?;
        }
        Ok(())
    }
}
