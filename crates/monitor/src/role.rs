//! The `checker` role, and what a controller can ask of it. Each request may be repeated.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clock::Clock;
use fleet::Seat;
use history::{Moment, Skew, Time};
use recorder::Tail;
use serde::{Deserialize, Serialize};
use timekeeper::Follower;
use tokio::sync::{Mutex, watch};
use tokio::task::block_in_place;
use verdict::Violation;
use wire::Router;

use crate::shard::Shard;
use crate::{Brief, Questions, Share};

/// Where a checker leaves its [`Findings`](crate::Findings), which may be too large for a reply.
pub const FINDINGS_FILE: &str = "findings.json";
/// And its orders and witnesses.
pub const EVIDENCE_FILE: &str = "evidence.jsonl";

const UNREAD_AT_ONCE: usize = 200_000;
/// For calls that wait until the checker has caught up. The caller watches that it keeps its seat.
const WHILE_IT_LIVES: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub brief: Brief,
    pub share: Share,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Poll;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub operations: u64,
    /// Every operation that began before this has been taken in.
    pub watermark: Moment,
    pub violated_keys: u64,
    pub first: Option<Sighting>,
}

/// A violation, and when the verifier confirmed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub at: Time,
    pub violation: Violation,
}

/// The first keys, from the one numbered `from`, that lacked a final read as of `as_of` or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unread {
    pub healed: Time,
    pub as_of: Time,
    pub from: u64,
}

/// Waits for the end of the sealed record, and answers once both files are in the role's folder.
#[derive(Debug, Serialize, Deserialize)]
pub struct Conclude(pub Questions);

wire::requests! {
    Poll => Progress;
    Unread => Vec<u64>, within WHILE_IT_LIVES;
    Conclude => (), within WHILE_IT_LIVES;
}

struct Checker {
    /// Until it has concluded.
    shard: Mutex<Option<Shard>>,
    progress: watch::Sender<Progress>,
    questions: watch::Sender<Option<Questions>>,
    concluded: watch::Sender<bool>,
}

pub async fn serve(seat: Seat) -> anyhow::Result<()> {
    let Settings { brief, share } = seat.settings()?;
    let progress = Progress { operations: 0, watermark: Moment::DAWN, violated_keys: 0, first: None };
    let checker = Arc::new(Checker {
        shard: Mutex::new(Some(Shard::new(brief))),
        progress: watch::Sender::new(progress),
        questions: watch::Sender::new(None),
        concluded: watch::Sender::new(false),
    });
    let router = Router::new(checker.clone()).on(Checker::poll).on(Checker::unread).on(Checker::conclude);
    let work = tokio::spawn(checker.follow(seat.clone(), share));
    tokio::select! {
        never = seat.listener.serve(router) => never,
        Err(error) = async { work.await? } => Err(error),
    }
}

impl Checker {
    async fn follow(self: Arc<Self>, seat: Seat, share: Share) -> anyhow::Result<()> {
        let time = Follower::start(&seat, Clock::default())?;
        time.fresh().await;
        let (mut tail, mut streams) = (Tail::follow(&seat), Vec::new());
        while let Some(batch) = tail.next().await? {
            let mut shard = self.shard.lock().await;
            let shard = shard.as_mut().context("it concludes only after the end")?;
            batch.ops.into_iter().filter(|timed| share.has(timed.key)).for_each(|timed| shard.add(timed));
            streams.extend(batch.ended);
            self.progress.send_modify(|progress| {
                (progress.operations, progress.watermark) = (shard.operations(), batch.watermark);
            });
        }

        let questions =
            self.questions.subscribe().wait_for(Option::is_some).await?.clone().unwrap_or_default();
        let shard = self.shard.lock().await.take().context("it concludes only once")?;
        let findings = block_in_place(|| {
            let whole = streams.iter().all(|summary| summary.gap.is_none());
            let mut evidence = BufWriter::new(File::create(seat.folder.join(EVIDENCE_FILE))?);
            let findings = shard.conclude(streams, whole, &questions, &mut evidence)?;
            let mut file = BufWriter::new(File::create(seat.folder.join(FINDINGS_FILE))?);
            serde_json::to_writer(&mut file, &findings)?;
            file.flush()?;
            anyhow::Ok(findings)
        })?;
        self.progress.send_modify(|progress| {
            progress.violated_keys = findings.tally.keys().violated;
            let first = findings.tally.violations().first().cloned();
            progress.first = first.map(|violation| Sighting { at: time.now().middle(), violation });
        });
        self.concluded.send_replace(true);
        Ok(())
    }

    async fn poll(self: Arc<Self>, _: Poll) -> anyhow::Result<Progress> {
        Ok(self.progress.borrow().clone())
    }

    async fn unread(self: Arc<Self>, Unread { healed, as_of, from }: Unread) -> anyhow::Result<Vec<u64>> {
        self.progress.subscribe().wait_for(|progress| progress.watermark >= as_of.latest(Skew(0))).await?;
        let shard = self.shard.lock().await;
        let shard = shard.as_ref().context("it has concluded")?;
        let mut keys: Vec<u64> = shard.unread(Some(healed)).filter(|&key| key >= from).collect();
        if keys.len() > UNREAD_AT_ONCE {
            keys.select_nth_unstable(UNREAD_AT_ONCE);
            keys.truncate(UNREAD_AT_ONCE);
        }
        Ok(keys)
    }

    async fn conclude(self: Arc<Self>, Conclude(questions): Conclude) -> anyhow::Result<()> {
        self.questions.send_replace(Some(questions));
        self.concluded.subscribe().wait_for(|&concluded| concluded).await?;
        Ok(())
    }
}
