//! Follows a fleet's hunt until it is over, and fetches the runs that it kept.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use agent::{Agent, Borrower, Shipment, StartHunter};
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use coordination::{Access, CANCELLED, Coordinator, Demand, Machine, Revision, RunId, cancellation};
use futures::{StreamExt, stream};
use hunt::{Hunt, KeptRun, Ledger, Loss};
use report::summary::Member;
use tokio::time::{Instant, sleep};
use tracing::warn;
use verdict::RunDir;

use super::late_runs::runs_on_fleet;
use super::leadership::{Leadership, record_build};
use super::{COORDINATOR, LEDGER, SHRUNK_PLANS, SPEC, Spec, TRANSITIONS, digest, id_of_run};
use crate::ci::CiFlags;
use crate::exit::usage;
use crate::folder::publish;
use crate::hunt::progress::Progress;
use crate::hunt::result::Ended;
use crate::hunt::runs::HuntClock;
use crate::nights;
use crate::output::{Output, say};
use crate::run::{Interrupts, fetch_ended};
use crate::shrink::in_hunt;

const POLL: Duration = Duration::from_millis(500);
/// How often a hunt with no machine asks for one.
const WAIT_FOR_MACHINE: Duration = Duration::from_secs(2);
/// How long hunters may take to elect a coordinator, before another is started.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const MACHINES_TRIED: usize = 8;
/// After this many starts in a row that led to no coordinator, the next would not either.
const MAX_STARTS: u32 = 6;
/// How long the command waits for a fleet that it can't reach.
const OUTAGE_LIMIT: Duration = Duration::from_secs(600);
const FETCHED_AT_ONCE: usize = 4;

pub(super) struct Follower<'a> {
    pub access: &'a Access,
    pub id: &'a RunId,
    pub spec: &'a Spec,
    /// The hunt's files, if this machine has them.
    pub shipments: &'a [Shipment],
    pub clock: HuntClock,
}

/// `faultline fleet attach`, which ends as `faultline hunt` would have.
pub async fn attach(
    access: &Access,
    id: &RunId,
    (limit, folder): (ByteSize, &Path),
    ci: &CiFlags,
    output: Output,
) -> Result<ExitCode> {
    let access = &access.by_any_agent().await.map_err(usage)?;
    let Some(spec) = &access.run(id).map_err(usage)?.value(&SPEC).await? else {
        return Err(usage(format!("your team has no {id}; `faultline fleet runs` lists its hunts")));
    };
    let clock = HuntClock::at(spec.began.elapsed().unwrap_or_default());
    let follower = Follower { access, id, spec, shipments: &[], clock };
    let ledger = follower.follow(Progress::new(&spec.name, spec.settings.time, None), None, folder).await?;
    follower.fetch(ledger, limit, folder).await?.announce(ci, output).await
}

impl Follower<'_> {
    /// Returns the final ledger. The first interrupt cancels the hunt, and the second stops waiting for that.
    pub async fn follow(
        &self,
        mut progress: Progress,
        interrupts: Option<Interrupts>,
        folder: &Path,
    ) -> Result<Ledger> {
        let (id, store) = (self.id, self.access.run(self.id)?);
        let later = || format!("`faultline fleet attach {id}` follows it");
        let interrupted = async {
            let Some(mut interrupts) = interrupts else { return std::future::pending().await };
            interrupts.next().await;
            say!("ending the hunt; interrupt again to stop waiting for it");
            tokio::select! {
                Err(error) = cancellation::request(&store) => bail!("{id} could not be cancelled ({error}); {}", later()),
                () = interrupts.next() => bail!("interrupted while {id} was ending; {}", later()),
            }
        };
        let mut latest = Ledger::default();
        let watch = async {
            let mut reached = Instant::now();
            loop {
                // A new handle, since a restore also takes away the receipts of an old one's writes.
                match read_ledger(&self.access.run(id)?, &latest).await {
                    Err(coordination::Error::Unavailable(_)) if reached.elapsed() < OUTAGE_LIMIT => {}
                    read => {
                        let ledger =
                            read.with_context(|| format!("{id} may still be running; {}", later()))?;
                        ensure!(!ledger.has_forgotten(&latest), Forgotten);
                        self.show(&mut progress, &ledger);
                        if ledger.is_over {
                            return Ok(ledger);
                        }
                        (latest, reached) = (ledger, Instant::now());
                    }
                }
                sleep(POLL).await;
            }
        };
        let ended = tokio::select! {
            ended = watch => ended,
            ended = interrupted => ended,
            Err(error) = self.keep_alive() => Err(error),
        };
        let ledger = match ended {
            Err(error) if error.is::<Forgotten>() && latest.last_run() > 0 => self.end_with(latest).await,
            ended => ended,
        };
        let ledger = ledger?;
        let had_unheard_machines = !ledger.tally.unheard.is_empty();
        let ledger = self.add_late_runs(ledger, folder).await?;
        if let Some(name) = &self.spec.build {
            match ledger.why_no_baseline(name, &self.spec.settings) {
                Some(why) => say!("{id} is no baseline for `--against {name}`: {why}"),
                None if had_unheard_machines => record_build(&self.access.team()?, self.spec, &ledger)
                    .await
                    .unwrap_or_else(|error| warn!("{id} is not recorded as {name}: {error:#}; {}", later())),
                None => {}
            }
        }
        self.show(&mut progress, &ledger);
        nights::record_hunt(self.access, id, &digest::of(self.spec, &ledger)).await;
        Ok(ledger)
    }

    fn show(&self, progress: &mut Progress, ledger: &Ledger) {
        let place = |run: hunt::RunName| match id_of_run(self.id, run.number) {
            id if ledger.tally.unarchived.contains(&run.number) => {
                format!(
                    "run {id}, which could not be archived; `faultline fleet fetch --archive {id}` tries again"
                )
            }
            id => format!("run {id}"),
        };
        progress.show(ledger, self.clock.now(), Vec::new(), place);
    }

    /// Ends the hunt with the `latest` ledger that this command has seen, since etcd has an older one or none.
    async fn end_with(&self, latest: Ledger) -> Result<Ledger> {
        let store = self.access.run(self.id)?;
        // Whoever resumes the hunt from the older ledger must not pass it either.
        if store.get(&SPEC).await?.is_some() {
            cancellation::request(&store).await?;
        }
        let mut hunt = Hunt::new(self.spec.settings.clone(), latest);
        hunt.end_for_lost_ledger();
        hunt.abandon(self.clock.now(), &Loss::Preempted);
        Ok(hunt.ledger().clone())
    }

    /// Starts a hunter whenever the hunt has no coordinator, and ends a hunt whose time is up without one.
    async fn keep_alive(&self) -> Result<Infallible> {
        let (mut starts, mut has_told) = (0, false);
        loop {
            match self.ensure_coordinator(&mut starts).await {
                Ok(true) if !std::mem::replace(&mut has_told, true) && !self.shipments.is_empty() => {
                    say!(
                        "the hunt no longer needs this machine: `faultline fleet attach {}` follows it from any other",
                        self.id
                    );
                }
                Err(error) if error.is::<Forgotten>() => return Err(error),
                Err(error) => warn!("{} has no coordinator yet: {error:#}", self.id),
                Ok(_) => {}
            }
            sleep(WAIT_FOR_MACHINE).await;
        }
    }

    /// Returns whether the hunt has a coordinator.
    async fn ensure_coordinator(&self, starts: &mut u32) -> Result<bool> {
        let Follower { access, id, spec, clock, .. } = *self;
        let store = access.run(id)?;
        if store.get(&COORDINATOR).await?.is_some() {
            *starts = 0;
            return Ok(true);
        }
        let submitted = store.get(&SPEC).await?.context(Forgotten)?.revision;
        if store.value(&LEDGER).await?.is_some_and(|ledger| ledger.is_over) {
            return Ok(false);
        }
        let mut borrower = Borrower::new(access, id, &spec.needs);
        let share = borrower.take_share(&Demand { needs: spec.needs.clone(), ..Demand::default() }).await?;
        let is_outdated = share.last_restore > Some(submitted)
            || !share.machines.is_empty() && self.has_run_beyond_ledger().await?;
        let mut loss = Loss::Preempted;
        for machine in share.machines.iter().take(if is_outdated { 0 } else { MACHINES_TRIED }) {
            match self.start_coordinator(machine).await {
                Ok(()) => return Ok(true),
                Err(error) => loss = Loss::Lost(format!("{error:#}")),
            }
        }
        *starts += u32::from(!share.machines.is_empty());
        let is_hopeless = match &loss {
            Loss::Preempted => clock.now() >= spec.settings.time,
            Loss::Lost(_) => *starts >= MAX_STARTS,
        };
        if (is_outdated || is_hopeless || store.get(&CANCELLED).await?.is_some())
            && let Some((mut leadership, mut hunt)) = Leadership::bid(access, id, spec, None).await?
        {
            borrower.release().await?;
            if is_outdated {
                hunt.end_for_lost_ledger();
            }
            hunt.abandon(clock.now(), &loss);
            leadership.commit(&mut hunt).await?;
        }
        Ok(false)
    }

    /// No agent notices a restore of etcd if all of them were restarted too. The hunt would then use its runs' ids again.
    async fn has_run_beyond_ledger(&self) -> Result<bool> {
        let last = runs_on_fleet(self.access, self.id, &Default::default()).await?.numbers.pop_last();
        Ok(last > Some(self.access.run(self.id)?.value(&LEDGER).await?.unwrap_or_default().last_run()))
    }

    async fn start_coordinator(&self, machine: &Machine) -> Result<()> {
        let (agent, files) = (Agent::new(self.access, self.id, machine), self.spec.files());
        agent.borrow(&files, self.shipments).await?;
        let (credentials, elapsed) = (self.access.credentials.clone(), self.clock.now());
        agent
            .start_hunter(StartHunter { files, sources: Vec::new(), credentials, elapsed, replaces: false })
            .await?;
        let elected =
            tokio::time::timeout(ELECTION_TIMEOUT, self.access.run(self.id)?.wait_for(&COORDINATOR)).await;
        let silent = || format!("the hunter on {} did not take over; see its agent's log", machine.name);
        Ok(elected.ok().with_context(silent)?.map(drop)?)
    }

    /// Brings the kept runs and the shrunk plans into `folder`. The verdict is the ledger's, so one that can't be had
    /// now is only a warning.
    pub async fn fetch(&self, ledger: Ledger, limit: ByteSize, folder: &Path) -> Result<Ended> {
        let Follower { access, id, spec, .. } = *self;
        let fetch = async |KeptRun { name, .. }: &KeptRun| {
            let (run, folder) = (id_of_run(id, name.number), folder.join(name.to_string()));
            std::fs::create_dir_all(&folder).ok();
            let result = fetch_ended(limit, access, &run, &RunDir::at(&folder)).await;
            let result =
                result.inspect_err(|error| warn!("{error:#}; try `faultline fleet fetch {run}`")).ok()?;
            publish(&result, &folder);
            Some(Member { variant: format!("#{}", name.number), folder, result })
        };
        let members: Vec<_> =
            stream::iter(&ledger.tally.kept).map(fetch).buffered(FETCHED_AT_ONCE).collect().await;
        let mut shrunk = BTreeMap::new();
        for KeptRun { name, .. } in &ledger.tally.kept {
            let Some(reduction) = ledger.tally.reductions.get(&name.number) else { continue };
            let save = async {
                let plan = access.run(id)?.value(&SHRUNK_PLANS.key(name.number)).await?;
                in_hunt::save(reduction.clone(), plan.as_ref(), &folder.join(name.to_string()))
            };
            let saved =
                save.await.inspect_err(|error| warn!("the shrunk plan of {name} was not saved: {error:#}"));
            shrunk.extend(saved.map(|saved| (name.number, saved)));
        }
        Ok(Ended {
            plan: spec.name.clone(),
            build: spec.build.clone(),
            id: Some(id.clone()),
            settings: spec.settings.clone(),
            ledger,
            folder: folder.to_owned(),
            members: members.into_iter().flatten().collect(),
            shrunk,
            transitions: access.run(id)?.value(&TRANSITIONS).await.ok().flatten().unwrap_or_default(),
            code_coverage: None,
        })
    }
}

/// One read of etcd may be stale, which a write never is. So a ledger that is older than the `latest` is believed only once a
/// write has found it too.
async fn read_ledger(store: &Coordinator, latest: &Ledger) -> Result<Ledger, coordination::Error> {
    let entry = store.get(&LEDGER).await?;
    let revision = entry.as_ref().map_or(Revision::ABSENT, |entry| entry.revision);
    let ledger = entry.map(|entry| entry.value).unwrap_or_default();
    let is_stale = ledger.has_forgotten(latest)
        && store.transaction().require(&LEDGER, revision).commit().await?.is_none();
    Ok(if is_stale { latest.clone() } else { ledger })
}

#[derive(Debug, thiserror::Error)]
#[error("the fleet no longer has the hunt: it was deleted, or etcd was restored from a backup")]
struct Forgotten;
