//! The one hunter that leads: it answers the others' reports, and keeps a hunter on each machine of the hunt's share.
//!
//! It takes the reports in batches, commits the ledger once for each batch, and only then answers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coordination::CANCELLED;
use hunt::{Directive, Hunt, Loss, RunName, Shrinking};
use rpc::{Request, Router};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{info, warn};
use verdict::RunDir;

use super::hunter::Hunter;
use super::leadership::Leadership;
use super::machines::Machines;
use super::{Answer, CORPUS, MAX_VALUE_BYTES, Report, TRANSITIONS, id_of_run, size_of};
use crate::corpus::Corpus;
use crate::hunt::runs::Plans;
use crate::shrink::in_hunt;

const TICK: Duration = Duration::from_secs(1);
/// etcd keeps each old ledger until it compacts, so a large ledger is written less often.
const COMMITTED_BYTES_PER_S: f64 = 200e3;
/// The corpus only orders the search, so a successor may lack the latest runs.
const CORPUS_INTERVAL: Duration = Duration::from_secs(30);
/// Each order has a copy of the corpus.
const MAX_ORDERS_IN_BATCH: usize = 256;

type Call = (Report, Instant, oneshot::Sender<Answer>);

struct HuntCoordinator<'a> {
    hunter: &'a Hunter,
    leadership: Leadership<'a>,
    hunt: Hunt,
    machines: Machines<'a>,
    corpus: Corpus,
    /// Since when the corpus has had lessons that are not in etcd.
    unsaved_since: Option<Instant>,
}

/// Leads the hunt if nobody does. Returns at once if another does, and with an error when this hunter no longer can.
pub async fn lead_if_vacant(hunter: &Hunter) -> Result<()> {
    let Hunter { access, assignment, spec, .. } = hunter;
    let host = assignment.machine.agent.socket.ip();
    let listener = coordination::listen_as_role(host, assignment.hunt.as_str(), &access.credentials).await?;
    let bid = Leadership::bid(access, &assignment.hunt, spec, Some(listener.address().clone()));
    let Some((leadership, mut hunt)) = bid.await? else { return Ok(()) };
    info!("coordinating");

    let (lease, corpus) =
        (leadership.lease.clone(), leadership.store.value(&CORPUS).await?.unwrap_or_default());
    let machines = Machines::take_over(hunter, &mut hunt).await?;
    // A hunter has one call at a time, so the listener's limit on connections bounds the queue.
    let (queue, calls) = mpsc::unbounded_channel();
    let router = Router::new(Arc::new(queue)).on(
        |queue: Arc<mpsc::UnboundedSender<Call>>, report: Report| async move {
            let (answer, answered) = oneshot::channel();
            queue.send((report, Instant::now(), answer)).ok();
            Ok(answered.await?)
        },
    );
    tokio::select! {
        never = listener.serve(router) => never,
        () = lease.lost() => bail!("the coordinator has lost its lease"),
        ended = HuntCoordinator { hunter, leadership, hunt, machines, corpus, unsaved_since: None }.lead(calls) => ended?,
    }
    // The loan has ended, so the agent is about to kill this process. No other hunter need take over meanwhile.
    drop(listener);
    lease.lost().await;
    Ok(())
}

impl HuntCoordinator<'_> {
    async fn lead(mut self, mut calls: mpsc::UnboundedReceiver<Call>) -> Result<()> {
        let store = self.leadership.store.clone();
        let mut cancelled = Box::pin(futures::FutureExt::fuse(async { store.wait_for(&CANCELLED).await }));
        while !self.hunt.ledger().is_over {
            let mut call = tokio::select! {
                call = calls.recv() => call,
                cancelled = &mut cancelled => cancelled.map(|()| self.hunt.interrupt()).map(|()| None)?,
                () = self.machines.changed() => None,
                () = sleep(TICK) => None,
            };
            let (began, mut answers, mut orders) = (Instant::now(), Vec::new(), 0);
            while let Some((report, arrived, reply)) = call.take() {
                // A hunter that has stopped waiting would never begin the runs in its answer.
                if arrived.elapsed() < Report::DEADLINE / 2 && self.machines.accept(&report) {
                    let answer = self.answer(report);
                    orders += answer.orders.len();
                    answers.push((reply, answer));
                }
                call = (orders < MAX_ORDERS_IN_BATCH).then(|| calls.try_recv().ok()).flatten();
            }
            self.machines.review(&mut self.hunt)?;
            self.hunt.advance(self.hunter.clock.now());
            self.save_corpus().await?;
            let bytes = self.leadership.commit(&mut self.hunt).await?;
            answers.into_iter().for_each(|(reply, answer)| drop(reply.send(answer)));
            if let Some(runs) = self.hunt.due_for_shrinking() {
                self.begin_shrinking(runs).await;
            }
            sleep_until(began + Duration::from_secs_f64(bytes as f64 / COMMITTED_BYTES_PER_S).min(2 * TICK))
                .await;
        }
        self.machines.release().await
    }

    fn answer(
        &mut self,
        Report { machine, agent, slots, was_preempted, runs, mut lessons, .. }: Report,
    ) -> Answer {
        let Hunter { spec, clock, .. } = self.hunter;
        if was_preempted {
            self.hunt.lose(&agent, &Loss::Preempted);
        }
        let directives = self.hunt.receive(&agent, runs);
        let counted =
            directives.iter().filter(|(_, directive)| matches!(directive, Directive::Counted { .. }));
        for lesson in counted.filter_map(|(number, _)| lessons.remove(number)) {
            self.corpus.add(lesson);
            self.unsaved_since.get_or_insert_with(Instant::now);
        }
        let slots = if self.machines.has(&machine, &agent) { slots } else { Default::default() };
        let plans = Plans(|seed| spec.plan(seed), &self.corpus);
        Answer { directives, orders: self.hunt.assign(clock.now(), &agent, slots, &plans) }
    }

    async fn save_corpus(&mut self) -> Result<()> {
        let (store, is_over) = (&self.leadership.store, self.hunt.ledger().is_over);
        if is_over && self.corpus.covered().runs > 0 {
            store.put(&TRANSITIONS, &self.corpus.covered()).await?;
        }
        if is_over && !self.hunter.spec.keeps_corpus {
            store.delete(&CORPUS).await?;
        } else if self.unsaved_since.take_if(|since| is_over || since.elapsed() > CORPUS_INTERVAL).is_some()
            && size_of(&self.corpus) <= MAX_VALUE_BYTES
        {
            store.put(&CORPUS, &self.corpus).await?;
        }
        Ok(())
    }

    async fn begin_shrinking(&mut self, runs: Vec<(RunName, Vec<String>)>) {
        let Hunter { access, assignment, clock, .. } = self.hunter;
        let prepare = async |number, signatures: &[String]| -> Result<Shrinking> {
            let folder = tempfile::tempdir_in(&assignment.folder)?;
            let is_archived =
                agent::archive::fetch(access, &id_of_run(&assignment.hunt, number), folder.path()).await?;
            ensure!(is_archived, "the archive does not have it");
            in_hunt::begin(
                number,
                &RunDir::at(folder.path()),
                signatures,
                self.hunt.time_to_shrink(clock.now()),
            )
        };
        let mut all = Vec::new();
        for (run, signatures) in runs {
            all.extend(
                prepare(run.number, &signatures)
                    .await
                    .inspect_err(|error| warn!("{run} is not shrunk: {error:#}")),
            );
        }
        self.hunt.begin_shrinking(all);
    }
}
