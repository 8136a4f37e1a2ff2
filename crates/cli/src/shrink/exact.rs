//! The end of a simulated shrink: a plan that fails every time, and experiments on its run.

use anyhow::Result;
use controller::OnFailure;
use plan::{Overrides, Plan};
use shrink::Best;
use tokio::time::Instant;
use tracing::warn;

use super::shrinker::Shrinker;
use crate::explain;
use crate::run::{Event, Group};

/// The control, an experiment and the replay of a turning point follow one another.
const RUNS_TO_EXPLAIN: u32 = 4;

impl Shrinker<'_> {
    /// Leaves a plan on disk only if it has failed just as `faultline run` would make it: read back from that file, and going
    /// on after its failure. What follows a failure can change its signature. The last resort is the `original` plan.
    pub async fn settle_on_a_seed(&mut self, original: Option<&Plan>) -> Result<()> {
        let figures = |Best { steps, reproduced, tries, fresh, .. }| (steps, reproduced, tries, fresh);
        let failed = self.search.results().into_iter();
        let failed = failed.map(|(plan, best)| (plan, figures(best), OnFailure::Continue));
        // Its load may go on for minutes after its failure.
        let whole = original
            .filter(|_| !self.shrunk.interrupted)
            .map(|it| (it.clone(), (self.shrunk.original_steps, 1, 1, false), self.on_failure));
        let mut plans = Vec::from_iter(failed.chain(whole));
        // The search counts steps that never affect the store, so it may have been left with more than the run had.
        plans.sort_by_key(|(_, (steps, ..), _)| *steps > self.shrunk.original_steps);
        let mut group = Group::with_jobs(None, 1)?;
        group.examined = self.group.examined.clone();
        for (number, (plan, (steps, reproduced, tries, fresh), on_failure)) in plans.into_iter().enumerate() {
            self.shrunk =
                self.out.write(Best { plan: &plan, steps, reproduced, tries, fresh }, self.shrunk.clone())?;
            let as_written = Plan::load(self.out.path, &Overrides::default())?;
            group.start(
                as_written,
                on_failure,
                self.scratch.join(format!("as-written-{number}")),
                Instant::now(),
            );
            let run = loop {
                match group.next().await {
                    Event::Finished(run) => break run,
                    Event::Interrupted => self.shrunk.interrupted = true,
                    Event::Tick => self.line.show("shrinking · running the plan as it is written".into()),
                }
            };
            let Ok(result) = run.result else { break };
            self.shrunk.runs += 1;
            self.last_run = self.limit.note(run.tag, &result);
            if result.failures.iter().any(|failure| self.shrunk.signatures.contains(&failure.signature)) {
                let earlier = self.example.replace((run.folder, result));
                return earlier.map_or(Ok(()), |(folder, result)| self.keep_if_new(&folder, &result));
            }
            self.keep_if_new(&run.folder, &result)?;
            if run.was_cancelled {
                break;
            }
        }
        self.withdraw()
    }

    /// Makes experiments on the plan's run, for the time that is left.
    pub async fn explain(&mut self) {
        let has_time = !self.shrunk.interrupted && self.limit.left() > RUNS_TO_EXPLAIN * self.last_run;
        let Some(run) = self.shrunk.run.clone().filter(|_| has_time && self.shrunk.plan.is_some()) else {
            return;
        };
        let request =
            explain::Request { run: &run, signatures: &self.shrunk.signatures, jobs: self.group.jobs() };
        match explain::explain(request, &mut self.limit, &mut self.line).await {
            Ok(explained) => {
                self.shrunk.runs += explained.runs as usize;
                self.shrunk.interrupted = explained.interrupted;
                self.shrunk.explanation = Some(explained);
            }
            Err(error) => warn!("no experiment was made on {}: {error:#}", run.display()),
        }
    }
}
