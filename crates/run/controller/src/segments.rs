//! Ends a segment for an incident that may have harmed the store, and decides whether another follows.
//!
//! The nemesis declares the harm. The segment then goes through the same phases as a whole run, with the final reads made by
//! the nodes that are left. [`verdict::segments`] has the rules, and [`crate::replacement`] sets up the next cluster.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coordination::{Coordinator, Revision, RoleContext};
use recorder::RecordedLog;
use results::{Evidence, Problem, Status};
use tokio::sync::watch;
use tokio::time::sleep;
use verdict::segments::{EarlierSegment, MAX_SEGMENTS, SegmentReport, time_lost};
use verdict::{ConfirmedSoFar, Facts, RunResult, Verdict};

use crate::replacement::Replacement;
use crate::run::{ENDED, Run, shorten};
use crate::world::blocking;
use crate::{OnFailure, RunSpec, fallback, segment_files};

/// Of a segment's reasons, so many of the most severe are kept in the coordination store.
const REASONS_KEPT: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Run {
    /// Takes on the harm that the nemesis has declared, and returns whether there is one.
    pub(crate) async fn adopt_harm(&self) -> Result<bool> {
        let Some(harm) = self.store.value(&nemesis::HARM).await? else { return Ok(false) };
        self.store.put(&agent::LOST_NODES, &harm.lost).await?;
        self.update_state(|state| state.harm = Some(harm)).await.map(|()| true)
    }

    /// A harmed store need not be ready, but a final read under a fault would not be final.
    pub(crate) async fn require_healed_survivors(&self) -> Result<()> {
        let healed = self.store.value(&nemesis::SURVIVORS_HEALED).await?;
        let Evidence { confirmed, detail, .. } =
            healed.unwrap_or_else(|| Evidence::unconfirmed("none was probed"));
        ensure!(confirmed, "the nodes that survived an incident were not seen to be healed: {detail}");
        Ok(())
    }

    /// A run that can't pass goes on, unless it was asked not to, since a fresh cluster may still show a violation. A problem
    /// ends it, as at any other time.
    fn may_go_on(&self) -> bool {
        let state = self.state();
        state.harm.is_some() && state.problems.is_empty() && !self.is_ended_by_violation(&state)
    }

    /// How much more time the run may lose, once the `latest` segments have ended too.
    fn extension_left(&self, latest: &[SegmentReport]) -> Option<Duration> {
        let RunSpec { plan, past, .. } = &self.run_spec;
        let limit = past.segments.first().map_or(plan.tester.max_extension, |first| first.max_extension);
        let ended = past.segments.iter().map(|segment| &segment.report).chain(latest);
        limit.checked_sub(self.now().map(|now| time_lost(ended, now)).unwrap_or_default())
    }

    /// `result` is this segment's own.
    pub(crate) fn goes_on_after(&self, result: &RunResult) -> bool {
        let is_ignored =
            |reason: &verdict::Reason| self.ignores_known_failures() && result.is_known(reason.verdict);
        self.may_go_on()
            && result.record.gaps.is_empty()
            && self.extension_left(&result.segments).is_some()
            && (self.run_spec.on_failure == OnFailure::Continue
                || result.lasting_reasons().iter().all(is_ignored))
    }

    /// The run's result, from that of its `last` segment.
    pub(crate) async fn whole_result(&self, mut last: RunResult, facts: &Facts) -> RunResult {
        if facts.harm.is_some() && self.extension_left(&last.segments).is_none() {
            last.run_verdict
                .note("No fresh cluster was set up, since the run had used up tester.max_extension.");
        }
        verdict::segments::join(last, facts, self.earlier_results().await)
    }

    /// Gets the machines for a fresh cluster while this segment can still end the run with a result that says why not.
    pub(crate) async fn prepare_next_segment(&self) -> Result<()> {
        let prepare = async {
            let number = self.run_spec.past.segments.len() + 1;
            ensure!(number < MAX_SEGMENTS, "the run has had {MAX_SEGMENTS} already");
            let replacement = Replacement::new(&self.context, &self.store, &self.run_spec).await?;
            tokio::select! {
                biased;
                Ok(()) = async { self.store.wait_for(&coordination::CANCELLED).await } => bail!(Problem::Cancelled),
                found = replacement.await_machines() => found.map(drop),
            }
        };
        if self.may_go_on()
            && let Err(error) = prepare.await
        {
            self.note_problem(format!("no fresh cluster was set up: {error:#}")).await?;
        }
        Ok(())
    }

    /// `result` has been saved, and is `None` if this segment is the run's last.
    pub(crate) async fn note_end_of_segment(&self, result: Option<&RunResult>) -> Result<()> {
        let summarize = |result: &RunResult| {
            let mut reasons = result.lasting_reasons();
            reasons.truncate(REASONS_KEPT);
            reasons.iter_mut().for_each(|reason| reason.why = shorten(std::mem::take(&mut reason.why)));
            anyhow::Ok(EarlierSegment {
                report: result.segments.last().cloned().context("no incident has ended the segment")?,
                planned: self.run_spec.plan.workload.duration,
                max_extension: self.run_spec.plan.tester.max_extension,
                reasons,
                digest: blocking(|| {
                    segment_files::digest(&self.run_dir.folder().join(verdict::RESULT_FILE))
                })?,
            })
        };
        let ended = result.map(summarize).transpose()?;
        if ended != self.state().ended {
            self.update_state(|state| state.ended = ended).await?;
        }
        Ok(())
    }

    /// The `status` of this segment, as that of the whole run.
    pub(crate) fn with_earlier_segments(&self, mut status: Status, earlier: &Status) -> Status {
        let segments = &self.run_spec.past.segments;
        status.elapsed += segments.iter().map(|segment| segment.report.as_planned()).sum::<Duration>();
        status.counts += earlier.counts;
        status.acknowledged += earlier.acknowledged;
        status.violated_keys += earlier.violated_keys;
        status.store_failures += earlier.store_failures;
        let mut reasons = segments.iter().flat_map(|segment| &segment.reasons);
        status.has_suspicion |=
            reasons.any(|it| !matches!(it.verdict, Verdict::Violation | Verdict::StoreFailure));
        let lasting = segments.iter().find_map(|segment| segment.reasons.first());
        status.cannot_pass = lasting.map(|reason| reason.why.clone()).or(status.cannot_pass);
        status
    }
}

/// Keeps what this controller would need if the other's machine, or the coordination store, were lost. Never returns.
pub(crate) async fn keep_copies(context: &RoleContext) -> Infallible {
    let keep_for_one_segment = async || {
        let since = ended_revision(&context.store).await?;
        let run_spec = RunSpec::load(&context.store).await?.context("the run has no spec")?;
        let own = fallback::await_own_folder(context, run_spec.mode).await?;
        let log = RecordedLog::reader(&context.store, &context.dialer);
        tokio::select! {
            biased;
            () = end_of_segment(&context.store, since) => own.remove_confirmed(),
            never = fallback::keep_copy(context, &run_spec, &log, own.clone()) => match never {},
            never = segment_files::keep_copies(context) => match never {},
        }
        anyhow::Ok(())
    };
    loop {
        if keep_for_one_segment().await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Keeps `so_far` up to date with the violations of the run's present segment, and what may excuse them. `store` is the
/// run's. Never returns.
pub async fn follow_violations(
    store: &Coordinator,
    dialer: &rpc::Dialer,
    so_far: &watch::Sender<ConfirmedSoFar>,
) -> Infallible {
    loop {
        let Ok(ended) = store.get(&ENDED).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let (segments, since) = ended.map_or((0, None), |ended| (ended.value, Some(ended.revision)));
        so_far.send_replace(ConfirmedSoFar { segments_ended: Some(segments), ..Default::default() });
        let log = RecordedLog::reader(store, dialer);
        tokio::select! {
            biased;
            () = end_of_segment(store, since) => {}
            never = fallback::remember_violations(store, &log, so_far, None) => return never,
        }
    }
}

async fn ended_revision(store: &Coordinator) -> Result<Option<Revision>> {
    Ok(store.get(&ENDED).await?.map(|ended| ended.revision))
}

/// Returns once [`ENDED`] is newer than the revision `since`.
async fn end_of_segment(store: &Coordinator, since: Option<Revision>) {
    let mut changes = store.watch(&ENDED);
    loop {
        match changes.next().await.map(|ended| ended.map(|ended| ended.revision)) {
            // A run that has been pruned has no such key either.
            Ok(ended) if ended > since => return,
            Ok(_) => {}
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
