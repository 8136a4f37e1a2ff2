//! `faultline hunter`: makes a hunt's runs on one machine of a fleet. It has no privileges, and asks its agent for a
//! local agent or a supervisor for each run.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use agent::archive::UNARCHIVED;
use agent::{Agent, Borrower, Bundle, HunterAssignment};
use anyhow::{Context, Result, bail};
use coordination::{Access, Entry, Revision};
use futures::future::{LocalBoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hunt::{Directive, Order, RunState, Saved, Slots};
use simulated_run::{HostingAgent, Parent};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tracing::{debug, warn};
use verdict::RunDir;

use super::{Answer, COORDINATOR, MACHINES, Report, SPEC, Spec, coordinator, id_of_run};
use crate::corpus::Lesson;
use crate::hunt::cpu::CpuSample;
use crate::hunt::runs::{HuntClock, Started};
use crate::run::{Event, Finished, Group, Options, PrivateAgent, run_on, simulated};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Hunters wait for a random part of this before they bid, so that few of a thousand do.
const BID_SPREAD: Duration = Duration::from_millis(500);
/// A hunter that has failed as the coordinator lets the others bid first.
const PAUSE_AFTER_LEADING: Duration = Duration::from_secs(9);
/// How long the machine's load is averaged over, before its slots change.
const SLOTS_INTERVAL: Duration = Duration::from_secs(20);
/// How long a machine that could not make a run takes no other, so that the run goes to another machine. It doubles
/// each time.
const FIRST_BACK_OFF: Duration = Duration::from_secs(3);
const SAVE_ATTEMPTS: u32 = 3;
const SAVE_PAUSE: Duration = Duration::from_secs(5);

/// The arguments only label the process in `ps`.
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    hunt: String,
    #[arg(long)]
    machine: String,
}

pub struct Hunter {
    pub assignment: HunterAssignment,
    pub access: Access,
    pub spec: Spec,
    /// The revision at which the spec was written.
    pub submitted: Revision,
    pub clock: HuntClock,
    agent: Agent,
    /// Notified when the hunt is found to have no coordinator.
    vacancy: Notify,
}

pub fn run() -> Result<ExitCode> {
    let assignment = HunterAssignment::take()?;
    crate::role::require_build(&assignment.machine.build)?;
    let clock = HuntClock::at(assignment.elapsed);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let HunterAssignment { hunt, machine, credentials, .. } = &assignment;
        let own = machine.agent.socket;
        let access = Access::new(own.into(), credentials.clone())?.only_to_fleet(own.ip()).await?;
        let Entry { value: spec, revision: submitted, .. } =
            access.run(hunt)?.get(&SPEC).await?.context("the hunt has no spec")?;
        access
            .run(hunt)?
            .put(&MACHINES.key(format!("{}-{}", machine.name, machine.incarnation)), machine)
            .await?;
        let agent = Agent::new(&access, hunt, machine);
        let hunter = &Hunter { assignment, access, spec, submitted, clock, agent, vacancy: Notify::new() };
        tokio::select! {
            Err(error) = Worker::new(hunter)?.work() => Err(error),
            never = hunter.stand_by() => match never {},
        }
    })
}

impl Hunter {
    pub fn borrower(&self) -> Borrower {
        Borrower::new(&self.access, &self.assignment.hunt, &self.spec.needs)
    }

    async fn stand_by(&self) -> Infallible {
        loop {
            self.vacancy.notified().await;
            sleep(BID_SPREAD.mul_f64(rand::random())).await;
            if matches!(self.coordinator().await, Ok(None))
                && let Err(error) = coordinator::lead_if_vacant(self).await
            {
                warn!("no longer coordinating: {error:#}");
                sleep(PAUSE_AFTER_LEADING).await;
            }
        }
    }

    async fn coordinator(&self) -> Result<Option<rpc::Address>> {
        Ok(self.access.run(&self.assignment.hunt)?.value(&COORDINATOR).await?.flatten())
    }

    /// `known` is the client that last had an answer.
    async fn send(&self, report: Report, known: Option<rpc::Client>) -> Result<(Answer, rpc::Client)> {
        let client = match known {
            Some(client) => client,
            None => {
                let Some(address) = self.coordinator().await? else {
                    self.vacancy.notify_one();
                    bail!("the hunt has no coordinator");
                };
                self.access.dialer.client(address)
            }
        };
        Ok((client.call(&report).await?, client))
    }

    /// Puts the run on two machines, or in the fleet's bucket. Failing that, this machine keeps a run that has a finding.
    async fn save(&self, number: u64) -> Result<Saved> {
        let (id, folder) = (id_of_run(&self.assignment.hunt, number), self.assignment.run_folder(number));
        let attempt = async || agent::archive::save(&self.access, &id, &folder, &[]).await;
        for _ in 1..SAVE_ATTEMPTS {
            match attempt().await {
                Ok(_) => return Ok(Saved::Yes),
                Err(_) => sleep(SAVE_PAUSE).await,
            }
        }
        let Err(error) = attempt().await else { return Ok(Saved::Yes) };
        if self.agent.hand_in([number].into()).await?.is_empty() {
            return Err(error);
        }
        // The entry only makes `faultline fleet runs` list the run.
        self.access.team()?.put(&UNARCHIVED.key(&id), &SystemTime::now()).await.ok();
        Ok(Saved::OnItsMachine)
    }
}

struct Worker<'a> {
    hunter: &'a Hunter,
    group: Group<Started>,
    /// The runs that have ended and are not yet counted, and what they add to the corpus.
    ended: BTreeMap<u64, RunState>,
    lessons: BTreeMap<u64, Lesson>,
    /// The ended runs that are being saved.
    saving: BTreeMap<u64, RunState>,
    saves: FuturesUnordered<LocalBoxFuture<'a, (u64, Result<Saved>)>>,
    sequence: (u32, u64),
    /// The [failed runs](Self::failed_runs) as of the last report.
    reported_failures: Vec<u64>,
    has_had_answer: bool,
    slots: usize,
    /// Since when all the slots have been in use.
    sampled: (Instant, CpuSample),
    /// Until when the machine takes no run, and how long it waits after its next error.
    back_off: (Instant, Duration),
}

impl<'a> Worker<'a> {
    fn new(hunter: &'a Hunter) -> Result<Worker<'a>> {
        let (ended, lessons, saving, saves) = Default::default();
        let (slots, now) = (hunter.assignment.machine.clusters(), Instant::now());
        let (group, sampled) = (Group::with_jobs(None, slots)?, (now, CpuSample::now()));
        Ok(Worker {
            hunter,
            group,
            ended,
            lessons,
            saving,
            saves,
            sequence: (rand::random(), 0),
            reported_failures: Vec::new(),
            has_had_answer: false,
            slots,
            sampled,
            back_off: (now, FIRST_BACK_OFF),
        })
    }

    async fn work(mut self) -> Result<Infallible> {
        let (mut call, mut coordinator, mut due) = (None, None, Instant::now());
        loop {
            // A report must list every run that an earlier answer began, so only one call is under way.
            if call.is_none() && Instant::now() >= due {
                call = Some(self.hunter.send(self.report(), coordinator.take()).boxed_local());
                due = Instant::now() + REPORT_INTERVAL;
            }
            tokio::select! {
                Some(answered) = OptionFuture::from(call.as_mut()) => {
                    call = None;
                    match answered {
                        Ok((answer, client)) => {
                            coordinator = Some(client);
                            self.obey(answer);
                        }
                        Err(error) => {
                            debug!("no answer from the coordinator: {error:#}");
                            due = Instant::now() + RETRY_PAUSE;
                        }
                    }
                }
                Some((number, saved)) = self.saves.next() => {
                    self.note_saved(number, saved);
                    due = Instant::now();
                }
                event = self.group.next() => match event {
                    Event::Finished(run) => {
                        self.note_ended(&run);
                        due = Instant::now();
                    }
                    Event::Interrupted => bail!("the hunter was told to stop"),
                    // The machine may be lost at any time, so a failure does not wait for the next report.
                    Event::Tick if self.failed_runs() != self.reported_failures => due = Instant::now(),
                    Event::Tick => {}
                },
            }
        }
    }

    /// The runs that are under way and have shown a failure, or anything suspicious.
    fn failed_runs(&self) -> Vec<u64> {
        self.group
            .running()
            .filter(|run| run.has_failed() || run.status().has_suspicion)
            .map(|run| run.tag.number)
            .collect()
    }

    fn report(&mut self) -> Report {
        self.sequence.1 += 1;
        self.reported_failures = self.failed_runs();
        let waiting = self.ended.iter().chain(&self.saving).map(|(number, state)| (*number, state.clone()));
        let slots = Slots { real: self.slots, simulated: self.hunter.assignment.machine.cores };
        Report {
            agent: super::agent_id(&self.hunter.assignment.machine),
            machine: self.hunter.assignment.machine.name.clone(),
            sequence: self.sequence,
            slots: if Instant::now() < self.back_off.0 { Slots::default() } else { slots },
            was_preempted: self.hunter.assignment.was_preempted && !self.has_had_answer,
            runs: self.group.states().into_iter().chain(waiting).collect(),
            lessons: self.lessons.clone(),
        }
    }

    fn obey(&mut self, Answer { directives, orders }: Answer) {
        self.has_had_answer = true;
        for (number, directive) in directives {
            match directive {
                Directive::Cancel => self.group.cancel(number),
                Directive::Save => {
                    if let Some(state) = self.ended.remove(&number) {
                        self.saving.insert(number, state);
                        self.saves
                            .push(self.hunter.save(number).map(move |saved| (number, saved)).boxed_local());
                    }
                }
                Directive::Counted { .. } | Directive::Discard if !self.saving.contains_key(&number) => {
                    (_, _) = (self.ended.remove(&number), self.lessons.remove(&number));
                    let agent = self.hunter.agent.clone();
                    tokio::spawn(async move {
                        agent
                            .discard_cluster(number)
                            .await
                            .inspect_err(|error| warn!("run {number} stays: {error:#}"))
                    });
                }
                Directive::Counted { .. } | Directive::Discard => {}
            }
        }
        orders.into_iter().for_each(|order| self.start(order));
        self.adjust_slots();
    }

    fn start(&mut self, order: Order) {
        let ((tag, on_failure), Order { number, plan, .. }) = (Started::now(&order), order);
        let (agent, bundle) = (self.hunter.agent.clone(), self.hunter.spec.bundle_of(&plan));
        let folder = self.hunter.assignment.run_folder(number);
        self.group.start_with(on_failure, folder, tag, async move |id, options, run_dir| {
            if plan.engine.is_simulated() {
                let host = HostingAgent { agent, number, folder: run_dir.folder().into(), files: bundle? };
                let options = Options { parent_of_simulations: Parent::Agent(Box::new(host)), ..options };
                return simulated::run(plan, id, &options, run_dir).await;
            }
            let cluster =
                Cluster { bundle: bundle?, access: agent.open_cluster(number).await?, agent, number };
            run_on(async { Ok(cluster) }, plan, id, &options, run_dir).await
        });
    }

    fn note_ended(&mut self, run: &Finished<Started>) {
        let state = match run.state(self.hunter.clock, Saved::No) {
            Ok(state) => {
                self.back_off.1 = FIRST_BACK_OFF;
                state
            }
            Err(error) => {
                self.back_off = (Instant::now() + self.back_off.1, self.back_off.1 * 2);
                RunState::Lost(format!("{error:#}"))
            }
        };
        if let (RunState::Finished { .. }, Ok(facts)) = (&state, RunDir::at(&run.folder).facts()) {
            self.lessons.insert(run.tag.number, Lesson::of(&facts));
        }
        self.ended.insert(run.tag.number, state);
    }

    fn note_saved(&mut self, number: u64, saved: Result<Saved>) {
        let state = match (self.saving.remove(&number), saved) {
            (Some(RunState::Finished { summary, .. }), Ok(saved)) => RunState::Finished { summary, saved },
            (Some(RunState::Finished { summary, .. }), Err(error))
                if summary.has_found_nothing() && !self.hunter.spec.settings.keep_all =>
            {
                warn!("run {number} found nothing, and is counted without its files: {error:#}");
                RunState::Finished { summary, saved: Saved::Never }
            }
            (_, saved) => RunState::Lost(saved.err().map(|error| format!("{error:#}")).unwrap_or_default()),
        };
        self.ended.insert(number, state);
    }

    fn adjust_slots(&mut self) {
        let real = self.group.running().filter(|run| !run.tag.is_extra).count();
        let (is_full, (since, sample)) = (real == self.slots, self.sampled);
        if is_full && since.elapsed() < SLOTS_INTERVAL {
            return;
        }
        if is_full {
            self.slots =
                hunt::next_slots(self.slots, sample.busy_since(), self.hunter.assignment.machine.cores);
        }
        self.sampled = (Instant::now(), CpuSample::now());
    }
}

/// The local agent that the machine's agent has started for one run.
struct Cluster {
    agent: Agent,
    number: u64,
    access: Access,
    bundle: Bundle,
}

impl PrivateAgent for Cluster {
    fn access(&self) -> (Access, Option<Bundle>) {
        (self.access.clone(), Some(self.bundle.clone()))
    }

    async fn died(&mut self) -> anyhow::Error {
        loop {
            sleep(REPORT_INTERVAL).await;
            if let Ok(Some(how)) = self.agent.cluster_ending(self.number).await {
                return anyhow::Error::msg(how);
            }
        }
    }

    async fn stop(self) -> Result<()> {
        self.agent.close_cluster(self.number).await
    }
}
