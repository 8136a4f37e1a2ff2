//! The `faultline checker` process, which analyses one share of a run's record as it grows, and the requests that a
//! controller can send it. Each request may be repeated.

mod blocking;
mod checkpoints;
mod confirmed;
mod failed_writes;
mod following;
mod questions;
mod reading;
mod refused_locks;
mod undelivered;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use analysis::streaming::{
    DrainedQueue, Ending, LiveCheck, Lookup, Recheck, Share, Suspect, Traffic, lost_messages,
};
use anyhow::{Context, Result};
use clock_sync::Follower;
use coordination::RoleContext;
use futures::future::{BoxFuture, OptionFuture};
use history::{Header, Interval, Moment, OpId, Time};
use record::{Summary, SuspectClocks, Timed, key_name};
use recorder::{Fetcher, Tail, Urgency};
use rpc::Router;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OnceCell, SetOnce, mpsc, watch};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;
use verdict::{CheckConfig, Questions, ServiceAnswers, Violation};

use self::blocking::{block_on, on_thread};
pub use self::checkpoints::copy_checkpoints;
pub use self::confirmed::Confirmed;
pub use self::failed_writes::FailedWrite;
use self::following::Readings;
pub use self::questions::{Assembly, Conclude, Pieces};
use self::reading::{Evidence, Reading};

/// Where a checker leaves its [`Analysis`](verdict::Analysis), which may be too large for a reply.
pub const ANALYSIS_FILE: &str = "analysis.json";
/// Where a checker leaves its orders and witnesses.
pub const EVIDENCE_FILE: &str = "evidence.bin";

const MAX_UNREAD_PER_REPLY: usize = 200_000;
/// The record is read again for suspects during at most 1/`REREADING_SHARE` of the time.
const REREADING_SHARE: u32 = 4;
/// How often a checker that has confirmed a violation looks whether a clock has since broken the drift limit.
const SUSPICION_POLL: Duration = Duration::from_millis(250);
/// The timeout for calls that wait until the checker has caught up. The caller also watches the checker's lease.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub check_config: CheckConfig,
    pub share: Share,
    /// Tells from a worker's number which driver it was in.
    pub workers_per_driver: u32,
    /// How long a queue may hide a message that was delivered and not acknowledged.
    pub redelivery: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Poll;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub operations: u64,
    /// Every operation that began before this has been taken in.
    pub watermark: Moment,
    /// A stream could not be read to its end, so the watermark will never pass that point.
    pub has_gap: bool,
    /// Each is [`Confirmed`] in the coordination store before it is counted here, as far as there is room.
    pub violated_keys: u64,
    /// When the verifier confirmed the first, if a clock was at hand.
    pub first: Option<Time>,
}

/// The first keys, from the one numbered `from`, that lacked a final read as of `as_of` or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unread {
    pub healed: Time,
    pub as_of: Time,
    pub from: u64,
}

/// For each at-least-once queue that had any as of `as_of` or later, how many acknowledged messages were undelivered.
#[derive(Debug, Serialize, Deserialize)]
pub struct Undelivered {
    pub as_of: Time,
}

/// The first `limit` queues, from the one numbered `from`, that any operation had named as of `as_of` or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct UsedQueues {
    pub as_of: Time,
    pub from: u64,
    pub limit: usize,
}

/// The at-least-once queues that have an overdue message, as of `as_of` or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct Overdue {
    pub as_of: Option<Time>,
}

/// Begins to look for the witnesses of the losses that an early drain, which had ended by `as_of`, has shown.
#[derive(Debug, Serialize, Deserialize)]
pub struct ConfirmLosses {
    /// As [`verdict::Facts::drained_at`].
    pub drained_at: BTreeMap<u64, Time>,
    pub as_of: Time,
}

/// The latest writes of lost drivers that, as of `as_of` or later, had neither succeeded nor been followed by one that did.
#[derive(Debug, Serialize, Deserialize)]
pub struct LostDriversWrites {
    /// The numbers of the drivers that are not lost.
    pub live: BTreeSet<u32>,
    /// The keys that are not retried.
    pub except: Range<u64>,
    /// The parts of keys that lost drivers were known to be retrying.
    pub awaited: BTreeSet<(u64, u16)>,
    pub as_of: Time,
}

/// When the store first served in each of these `waits`, as of `as_of` or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct Served {
    pub waits: Vec<Interval>,
    pub as_of: Time,
}

rpc::requests! {
    Poll => Progress;
    Unread => Vec<u64>, within CATCH_UP_TIMEOUT;
    Undelivered => BTreeMap<u64, u64>, within CATCH_UP_TIMEOUT;
    UsedQueues => Vec<u64>, within CATCH_UP_TIMEOUT;
    Overdue => Vec<u64>, within CATCH_UP_TIMEOUT;
    ConfirmLosses => (), within CATCH_UP_TIMEOUT;
    LostDriversWrites => Vec<FailedWrite>, within CATCH_UP_TIMEOUT;
    Served => ServiceAnswers, within CATCH_UP_TIMEOUT;
    Conclude => Option<usize>, within CATCH_UP_TIMEOUT;
}

struct Checker {
    context: RoleContext,
    settings: Settings,
    readings: Mutex<Readings>,
    /// The whole reading's statistics that do not depend on keys. `None` once the checker has concluded.
    traffic: Mutex<Option<Traffic>>,
    whole_watermark: watch::Sender<Moment>,
    clocks_are_suspect: OnceCell<()>,
    /// As [`recorder::Batch::suspect_streams`].
    suspect_streams: watch::Sender<Vec<Summary>>,
    early_drain: SetOnce<ConfirmLosses>,
    progress: watch::Sender<Progress>,
    pieces: Mutex<Pieces>,
    questions: watch::Sender<Option<Questions>>,
    concluded: watch::Sender<bool>,
    /// One for each tail.
    urgencies: Vec<Urgency>,
}

pub fn serve(context: RoleContext) -> BoxFuture<'static, Result<()>> {
    Box::pin(check_share(context))
}

async fn check_share(context: RoleContext) -> Result<()> {
    let settings: Settings = context.settings()?;
    let evidence = BufWriter::new(File::create(context.folder.join(EVIDENCE_FILE))?);
    let progress = Progress {
        operations: 0,
        watermark: Moment::BEGINNING,
        has_gap: false,
        violated_keys: 0,
        first: None,
    };
    let tail = Tail::follow(&context);
    let (resumed, resumed_tail) = following::resume(&context, &settings)
        .await
        .map(|(reading, tail, first)| (reading, (tail, first)))
        .unzip();
    let whole = Some(Reading::new(&settings, Box::new(evidence), &context.folder));
    let tails = || resumed_tail.iter().map(|(tail, _)| tail).chain([&tail]);
    let record = Recorders { context: context.clone(), fetchers: tails().map(Tail::fetcher).collect() };
    let checker = Arc::new(Checker {
        context: context.clone(),
        readings: Mutex::new(Readings {
            whole,
            resumed,
            next_checkpoint: Instant::now() + checkpoints::INTERVAL,
        }),
        traffic: Mutex::new(Some(Traffic::new(&settings.check_config))),
        whole_watermark: watch::Sender::new(Moment::BEGINNING),
        clocks_are_suspect: OnceCell::new(),
        suspect_streams: watch::Sender::default(),
        early_drain: SetOnce::new(),
        settings,
        progress: watch::Sender::new(progress),
        pieces: Mutex::default(),
        questions: watch::Sender::new(None),
        concluded: watch::Sender::new(false),
        urgencies: tails().map(Tail::urgency).collect(),
    });
    let router = Router::new(checker.clone())
        .on(Checker::poll)
        .on(Checker::unread)
        .on(Checker::undelivered)
        .on(Checker::used_queues)
        .on(Checker::overdue)
        .on(Checker::confirm_losses)
        .on(Checker::lost_drivers_writes)
        .on(Checker::served)
        .on(Checker::conclude);
    let work = AbortOnDropHandle::new(tokio::spawn(checker.work(tail, resumed_tail, record)));
    tokio::select! {
        never = context.listener.serve(router) => never,
        Err(error) = async { work.await? } => Err(error),
    }
}

impl Checker {
    async fn work(
        self: Arc<Self>,
        tail: Tail,
        resumed: Option<(Tail, recorder::Batch)>,
        record: Recorders,
    ) -> Result<()> {
        let time = Follower::start(&self.context, self.context.clock.clone())?;

        // Not bounded, since following must not wait. It holds each key once at most.
        let (suspect_sender, suspects) = mpsc::unbounded_channel();
        let recheck_suspects = on_thread(&self.context.clock, {
            let (checker, record, time) = (self.clone(), record.clone(), time.clone());
            move || checker.recheck_suspects(suspects, &record, &time)
        });
        let follow = async {
            let follow_resumed = OptionFuture::from(
                resumed.map(|(tail, first)| self.follow_resumed(tail, first, suspect_sender.clone())),
            );
            tokio::select! {
                Some(Err(error)) = follow_resumed => Err(error),
                Err(error) = self.find_lost_messages(&record, suspect_sender.clone()) => Err(error),
                streams = self.follow_whole(tail, suspect_sender, &time) => streams,
            }
        };
        let (streams, recheck) = tokio::try_join!(follow, recheck_suspects)?;

        let questions =
            self.questions.subscribe().wait_for(Option::is_some).await?.clone().unwrap_or_default();
        let shard =
            self.readings.lock().await.whole.take().context("the checker has already concluded")?.shard;
        let traffic = self.traffic.lock().await.take().context("the checker has already concluded")?;
        let checker = self.clone();
        let write = move || checker.write_files(shard, recheck, (traffic, streams), &questions, &record);
        on_thread(&self.context.clock, write).await?;
        self.concluded.send_replace(true);
        Ok(())
    }

    /// Passes on the violations of a run's one early drain that ended with a message missing.
    async fn find_lost_messages(
        &self,
        record: &Recorders,
        found: mpsc::UnboundedSender<Suspect>,
    ) -> Result<()> {
        let ConfirmLosses { drained_at, as_of } = self.early_drain.wait().await;
        let mut drained = BTreeMap::new();
        let reading = self.reading().await?;
        for (&key, &at) in drained_at.iter().filter(|(key, _)| self.settings.share.has(**key)) {
            let (operations, missing) = (reading.undelivered.operations(key), Default::default());
            drained.insert(key, DrainedQueue { at, operations, missing });
        }
        for (key, message) in reading.undelivered.messages() {
            drained.entry(key).and_modify(|queue| _ = queue.missing.insert(message));
        }
        drop(reading);
        if !drained.is_empty() {
            let (config, until, record) = (self.settings.check_config, as_of.exact(), record.clone());
            let find = move || lost_messages(&config, &drained, until, &record);
            for violated in on_thread(&self.context.clock, find).await? {
                found.send(violated).ok().context("the recheck of suspect keys has stopped")?;
            }
        }
        Ok(())
    }

    /// Rechecks suspects as they arrive, until the channel closes.
    fn recheck_suspects(
        &self,
        mut suspects: mpsc::UnboundedReceiver<Suspect>,
        record: &Recorders,
        time: &Follower,
    ) -> Result<Recheck> {
        let (mut recheck, mut may_reread) = (Recheck::new(self.settings.check_config), Instant::now());
        let (mut has_room, mut may_uphold, started) = (true, Instant::now(), Instant::now());
        let mut committed_kinds = 0;
        loop {
            if Instant::now() >= may_uphold {
                let began = Instant::now();
                self.uphold(&mut recheck, record)?;
                may_uphold = began + began.elapsed() * REREADING_SHARE;
            }
            let before = recheck.violated_keys();
            let wait = if recheck.has_unread() {
                may_reread.saturating_duration_since(Instant::now())
            } else if recheck.has_timed_violations() {
                SUSPICION_POLL
            } else {
                CATCH_UP_TIMEOUT
            };
            let mut arrived = Vec::new();
            match block_on(timeout(wait, suspects.recv_many(&mut arrived, usize::MAX))) {
                Ok(0) => return Ok(recheck),
                Ok(_) => recheck.open(arrived, record)?,
                Err(_) if !recheck.has_unread() => {}
                Err(_) => {
                    let began = Instant::now();
                    recheck.read_so_far(record)?;
                    may_reread = match self.context.clock.is_simulated() {
                        // A reading takes no virtual time, and its real cost grows with the record.
                        true => began + started.elapsed() / REREADING_SHARE,
                        false => began + began.elapsed() * REREADING_SHARE,
                    };
                }
            }
            if recheck.violated_keys() == before {
                continue;
            }
            let now = time.is_fresh().then(|| time.now().middle());
            let kinds = recheck.first_of_each_kind().count();
            let new = |known: Confirmed| {
                let others =
                    recheck.violated().filter(|key| recheck.first_of_each_kind().all(|it| it != *key));
                let keys =
                    recheck.first_of_each_kind().chain(others).filter(move |key| !known.has(&key_name(*key)));
                keys.filter_map(|key| recheck.violation(key))
            };
            if has_room || kinds > committed_kinds {
                (has_room, committed_kinds) = (self.commit(new)?, kinds);
            }
            self.progress.send_modify(|progress| {
                (progress.violated_keys, progress.first) = (recheck.violated_keys(), progress.first.or(now));
            });
        }
    }

    /// If a clock has broken the drift limit, commits the violations that hold whatever the clocks did.
    fn uphold(&self, recheck: &mut Recheck, record: &Recorders) -> Result<()> {
        // The watermark is read first, so that the clocks' stalls are known at least that far.
        let watermark = self.progress.borrow().watermark;
        let clocks = SuspectClocks::of(&self.suspect_streams.borrow(), self.settings.check_config.model);
        if let Some(clocks) = clocks {
            self.commit_missing(&recheck.uphold_so_far(&clocks, watermark, record)?, true)?;
        }
        Ok(())
    }

    /// Commits one violation of each kind before the others, for which there may be no room.
    fn commit_missing(&self, violations: &[Violation], under_causal_bounds: bool) -> Result<()> {
        let mut kinds = BTreeSet::new();
        let (firsts, others): (Vec<_>, Vec<_>) = violations.iter().partition(|it| kinds.insert(it.kind));
        if !violations.is_empty() {
            let all =
                || firsts.iter().chain(&others).map(|&it| Violation { under_causal_bounds, ..it.clone() });
            self.commit(|known| all().filter(move |new| !known.covers(new)))?;
        }
        Ok(())
    }

    /// As [`Confirmed::commit`], on a thread that may block.
    fn commit<I>(&self, new: impl Fn(Confirmed) -> I) -> Result<bool>
    where
        I: IntoIterator<Item = Violation>,
    {
        Ok(block_on(Confirmed::commit(&self.context.store, self.settings.share, new))?)
    }

    fn write_files(
        &self,
        shard: LiveCheck<Evidence>,
        recheck: Recheck,
        (traffic, streams): (Traffic, Vec<Summary>),
        questions: &Questions,
        record: &Recorders,
    ) -> Result<()> {
        let (mut analysis, others) = shard.conclude(questions)?;
        analysis.merge(traffic.conclude(questions));
        let ending = Ending {
            watermark: *self.whole_watermark.borrow(),
            drained: questions.drained,
            drained_at: questions.drained_at.clone(),
            operations: streams.iter().map(|summary| summary.recorded).sum(),
            header: Header::of_run(self.settings.check_config.model, streams.len() as u32),
        };
        analysis.streams = streams;
        let evidence = File::options().append(true).open(self.context.folder.join(EVIDENCE_FILE))?;
        let closed = recheck.close(others, &ending, record, &mut analysis, &mut BufWriter::new(evidence));
        // Some violations show only now, and this machine's disk may be full.
        let under_causal_bounds = analysis.streams.iter().any(|stream| stream.contradictions > 0);
        analysis.tally.trim();
        self.commit_missing(analysis.tally.violations(), under_causal_bounds)?;
        closed?;

        let mut file = BufWriter::new(File::create(self.context.folder.join(ANALYSIS_FILE))?);
        serde_json::to_writer(&mut file, &analysis)?;
        Ok(file.flush()?)
    }

    async fn read_up_to(&self, time: Time) -> Result<()> {
        if self.progress.borrow().watermark < time.exact() {
            self.urgencies.iter().for_each(Urgency::hurry);
        }
        self.progress.subscribe().wait_for(|progress| progress.watermark >= time.exact()).await?;
        Ok(())
    }

    async fn poll(self: Arc<Self>, _: Poll) -> Result<Progress> {
        Ok(self.progress.borrow().clone())
    }

    async fn unread(self: Arc<Self>, Unread { healed, as_of, from }: Unread) -> Result<Vec<u64>> {
        self.read_up_to(as_of).await?;
        Ok(self.complete_reading(as_of).await?.shard.unread(healed, from, MAX_UNREAD_PER_REPLY)?)
    }

    async fn undelivered(self: Arc<Self>, Undelivered { as_of }: Undelivered) -> Result<BTreeMap<u64, u64>> {
        self.read_up_to(as_of).await?;
        Ok(self.reading().await?.undelivered.by_queue())
    }

    async fn used_queues(self: Arc<Self>, UsedQueues { as_of, from, limit }: UsedQueues) -> Result<Vec<u64>> {
        self.read_up_to(as_of).await?;
        Ok(self.complete_reading(as_of).await?.shard.used_queues(from, limit)?)
    }

    async fn overdue(self: Arc<Self>, Overdue { as_of }: Overdue) -> Result<Vec<u64>> {
        let as_of = as_of.map_or(Moment::BEGINNING, Time::exact);
        self.progress.subscribe().wait_for(|progress| progress.watermark >= as_of).await?;
        Ok(self.reading().await?.undelivered.overdue())
    }

    async fn confirm_losses(self: Arc<Self>, drain: ConfirmLosses) -> Result<()> {
        self.progress.subscribe().wait_for(|progress| progress.watermark >= drain.as_of.exact()).await?;
        self.early_drain.set(drain).ok();
        Ok(())
    }

    async fn lost_drivers_writes(
        self: Arc<Self>,
        LostDriversWrites { live, except, awaited, as_of }: LostDriversWrites,
    ) -> Result<Vec<FailedWrite>> {
        self.read_up_to(as_of).await?;
        Ok(self.reading().await?.failed_writes.of_lost_drivers(&live, except, &awaited))
    }

    async fn served(self: Arc<Self>, Served { waits, as_of }: Served) -> Result<ServiceAnswers> {
        self.read_up_to(as_of).await?;
        self.whole_watermark.subscribe().wait_for(|watermark| *watermark >= as_of.exact()).await?;
        let traffic = self.traffic.lock().await;
        Ok(traffic.as_ref().context("the checker has already concluded")?.service(&waits))
    }

    async fn conclude(self: Arc<Self>, piece: Conclude) -> Result<Option<usize>> {
        let questions = match self.pieces.lock().await.add(piece)? {
            Assembly::Wants(number) => return Ok(Some(number)),
            Assembly::Whole(questions) => *questions,
        };
        self.questions.send_replace(Some(questions));
        self.urgencies.iter().for_each(Urgency::hurry);
        self.concluded.subscribe().wait_for(|&concluded| concluded).await?;
        Ok(None)
    }
}

/// The live record, for threads that may block.
#[derive(Clone)]
struct Recorders {
    context: RoleContext,
    /// One for each tail, since either may have read further.
    fetchers: Vec<Fetcher>,
}

impl Lookup for Recorders {
    fn fetch(&self, id: OpId, _: Moment) -> Result<Option<Timed>> {
        self.fetchers.iter().find_map(|fetcher| block_on(fetcher.fetch(id)).transpose()).transpose()
    }

    fn scan(&self, until: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> Result<()> {
        self.read(until, &mut |timed, _| sink(timed))
    }

    fn scan_by_time(&self, sink: &mut dyn FnMut(&Timed, Moment) -> io::Result<()>) -> Result<()> {
        self.read(Moment::NEVER, sink)
    }
}

impl Recorders {
    fn read(&self, until: Moment, sink: &mut dyn FnMut(&Timed, Moment) -> io::Result<()>) -> Result<()> {
        block_on(async {
            let (mut tail, mut watermark) = (Tail::follow(&self.context), Moment::BEGINNING);
            while let Some(batch) = tail.next().await? {
                batch.ops.iter().try_for_each(|timed| sink(timed, watermark))?;
                watermark = batch.watermark;
                if batch.watermark >= until {
                    return Ok(());
                }
            }
            anyhow::bail!("the record has been damaged since it was first read")
        })
    }
}
