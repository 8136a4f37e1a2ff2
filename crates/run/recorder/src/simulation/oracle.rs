//! Compares the record with what really happened in the simulation.

use std::collections::BTreeMap;
use std::hash::Hasher;

use history::{Moment, OpId, Skew};
use record::{Gap, Manifest, Proof, Summary, Timed};

use super::actors::WORKERS;
use super::environment::{Sent, State, Truth};
use crate::Tail;

/// A run in which every promise held.
#[derive(Debug, PartialEq, Eq)]
pub struct Outcome {
    pub operations: usize,
    pub events: usize,
    pub faults: usize,
    pub fenced: usize,
    pub gaps: Vec<Gap>,
    pub machines: usize,
    /// A hash of the times of all message hops.
    pub trace: u64,
}

/// Everything that one tail returned.
pub struct Followed {
    ops: BTreeMap<OpId, Timed>,
    summaries: Vec<Summary>,
    watermark: Moment,
}

macro_rules! demand {
    ($holds:expr, $($why:tt)*) => {
        if !$holds {
            return Err(format!($($why)*));
        }
    };
}

impl Followed {
    pub async fn from(mut tail: Tail) -> Result<Followed, String> {
        let mut followed =
            Followed { ops: BTreeMap::new(), summaries: Vec::new(), watermark: Moment::BEGINNING };
        while let Some(batch) = tail.next().await.map_err(|error| format!("a tail failed: {error:#}"))? {
            for timed in batch.ops {
                let id = timed.op.id;
                demand!(
                    timed.op.earliest() >= followed.watermark,
                    "{id} came after the watermark had passed"
                );
                demand!(followed.ops.insert(id, timed).is_none(), "{id} came twice");
            }
            demand!(batch.watermark >= followed.watermark, "the watermark fell");
            followed.watermark = batch.watermark;
            followed.summaries.extend(batch.ended);
        }
        // A fetch may fail for a frame that has been lost since, but it may not answer wrongly.
        for timed in
            followed.ops.values().step_by(200).chain(followed.ops.values().filter(|timed| timed.orphan))
        {
            if let Ok(fetched) = tail.fetcher().fetch(timed.op.id).await {
                let same = fetched.as_ref().map_or(followed.gaps().next().is_some(), |again| again == timed);
                demand!(same, "{timed:?} was fetched as {fetched:?}");
            }
        }
        Ok(followed)
    }

    fn gaps(&self) -> impl Iterator<Item = &Gap> {
        self.summaries.iter().filter_map(|summary| summary.gap.as_ref())
    }

    fn gap_in_stream_of(&self, id: OpId, manifest: &Manifest) -> Option<&Gap> {
        let sealed = manifest.streams.iter().find(|sealed| sealed.workers.contains(&id.worker))?;
        self.summaries.iter().find(|summary| summary.stream == sealed.stream.id)?.gap.as_ref()
    }

    fn check(&self, truth: &Truth, manifest: &Manifest) -> Result<(), String> {
        demand!(self.summaries.len() == manifest.streams.len(), "a stream was not followed to its end");
        for (id, sent) in truth {
            let (began, gap) = (sent.at.earliest(Skew(0)), self.gap_in_stream_of(*id, manifest));
            match self.ops.get(id) {
                Some(timed) => check_op(timed, sent, gap.is_none())?,
                None => {
                    demand!(gap.is_some_and(|gap| gap.after <= began), "{id} is missing, unnoticed");
                    demand!(self.watermark <= began, "the watermark passed {id}, which is missing");
                }
            }
        }
        for (id, timed) in &self.ops {
            demand!(truth.contains_key(id) || !timed.op.is_ok(), "{id} is ok, but was never sent");
        }
        if self.gaps().next().is_none() {
            demand!(self.ops.len() as u64 == manifest.issued(), "issued and recorded differ, with no gap");
            demand!(self.watermark == Moment::NEVER, "the watermark stopped short");
            let few = |summary: &Summary| summary.in_flight <= WORKERS as u64;
            demand!(self.summaries.iter().all(few), "a worker had two operations in flight");
        }
        Ok(())
    }
}

fn check_op(timed: &Timed, sent: &Sent, complete: bool) -> Result<(), String> {
    let (op, id) = (&timed.op, timed.op.id);
    demand!(timed.key == sent.start.key && op.call == sent.start.call, "{id} has changed");
    demand!(op.earliest() <= sent.at.earliest(Skew(0)), "{id} is placed after it began");
    match op.reply() {
        Some(reply) => {
            demand!(*reply == sent.reply, "the reply to {id} has changed");
            demand!(sent.answered.is_some_and(|at| at.latest(Skew(0)) <= op.latest()), "{id} ends too soon");
        }
        None => demand!(!(sent.flushed && complete), "the outcome of {id} was acknowledged, and is lost"),
    }
    Ok(())
}

/// `live` followed the run as it went, and `late` began after the seal.
pub fn judge(
    state: &State,
    manifest: &Manifest,
    [live, late]: [&Followed; 2],
    faults: usize,
    events: usize,
) -> Result<Outcome, String> {
    live.check(&state.truth, manifest)?;
    late.check(&state.truth, manifest)?;
    let of_operations = manifest.gaps.iter().filter(|gap| gap.what.starts_with("stream"));
    demand!(of_operations.count() == late.gaps().count(), "the manifest's gaps are not the record's");
    demand!(manifest.recorded == late.ops.len() as u64, "the manifest's count is not the record's");
    demand!(!manifest.gaps.is_empty() || live.ops == late.ops, "two tails read different records");
    Ok(Outcome {
        operations: state.truth.len(),
        events,
        faults,
        fenced: manifest.streams.iter().filter(|sealed| sealed.closure.proof == Proof::Fenced).count(),
        gaps: manifest.gaps.clone(),
        machines: manifest.machines,
        trace: state.trace.finish(),
    })
}
