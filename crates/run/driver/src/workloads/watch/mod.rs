//! Watches: every worker updates keys, and keeps one watch open as a store's own client would.
//!
//! A watch begins now, at an old revision or at a future one, on a whole group or a part. After an error it
//! resumes at any node, and after a compaction at the oldest revision that is left. Each draws its own
//! parameters: how long it lasts, how often it asks for progress, moves to another node, or stops reading for
//! a while.

mod compaction;
mod cursor;
mod final_read;
mod group;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::watch::{Call, Keys, Reply, Revision, Settings, Update};
use history::{Class, Feature};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use results::obligations::Obligation;
use tokio::time::Instant;

pub use self::compaction::Compactions;
use self::cursor::Cursor;
use self::final_read::{Marker, StateReads};
use self::group::{ALL_KEYS, Group, KEYS, draw_keys};
use crate::engine::session::{ActiveGroups, Member, Part, Session, SessionWorkload, To};

/// Workers outnumber groups, so that each update is seen by several watches, at different nodes.
const WORKERS_PER_GROUP: u32 = 8;
/// The share of steps that update, while the worker's watch is being read.
const UPDATES: f64 = 0.35;
/// The longest watches outlast a fault and the recovery from it.
const LIFETIME: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(20));
/// How long a slow consumer leaves its watch unread.
const STALL: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(4));
/// How often an aimed step polls for the event of its update. The gaps double, and add up to 2.6 s.
const OWED_POLLS: u32 = 10;
const FIRST_POLL_GAP: Duration = Duration::from_millis(5);
const LATE_POLL_GAP: Duration = Duration::from_millis(250);
/// The parts of a group: any update, and one of several keys.
const ANY_UPDATE: Part = 0;
const SEVERAL_KEYS: Part = 1;

type WatchSession = Session<Settings>;

pub(super) struct Watches {
    settings: Settings,
    groups: ActiveGroups<Group>,
    /// For the deletes that are owed when a long-lived group has no key left to delete.
    for_deletes: ActiveGroups<Group>,
    /// For each group that awaits its final read, the revision of its first acknowledged update. A store may take
    /// long to search its whole history.
    origins: Mutex<HashMap<Key, Revision>>,
    /// The marker of each retired group whose read has not finished. A watch that lags would never reach a new one.
    markers: Mutex<HashMap<Key, Marker>>,
    compactions: Arc<Mutex<Compactions>>,
    /// Whether a final read has had a progress notice.
    has_final_notice: AtomicBool,
    state_reads: StateReads,
    /// For how long an owed watch from now may be polled beyond its [`OWED_POLLS`]. The one worker that does so holds the lock.
    patience: tokio::sync::Mutex<Duration>,
}

pub(super) struct Watcher {
    group: Member<Group>,
    cursor: Cursor,
    ends_at: Instant,
    stalls_until: Instant,
    /// The chances, at each poll, that it asks for progress, stalls afterwards, and moves to another node.
    progress_odds: f64,
    stall_odds: f64,
    move_odds: f64,
}

impl Watches {
    pub fn new(
        settings: Settings,
        driver: &crate::Settings,
        compactions: Arc<Mutex<Compactions>>,
    ) -> Watches {
        let (workload, drivers) = (&driver.plan.workload, driver.plan.role_counts().drivers);
        let count = workload.keys.min((workload.workers / WORKERS_PER_GROUP).into()) / u64::from(drivers);
        Watches {
            settings,
            groups: ActiveGroups::new(count as usize, settings.updates_per_group.into()),
            for_deletes: ActiveGroups::new(1, KEYS.into()),
            origins: Mutex::default(),
            markers: Mutex::default(),
            compactions,
            has_final_notice: AtomicBool::new(false),
            state_reads: StateReads::default(),
            patience: (driver.plan.store.ready.heal / 4).into(),
        }
    }

    async fn update(&self, session: &mut WatchSession, group: &Member<Group>, update: Update) -> Result<()> {
        let puts = update.puts.clone();
        // A group is checked when it retires, so short ones show a bug soonest. Long ones have more to replay.
        group.count_writes(1 << (group.key().0 % 3));
        let answer = session.call(To::Any, group.key(), Call::Update(update)).await?;
        let Some(Reply::Revision(revision)) = answer.ok() else {
            self.compactions.lock().note_failed_update();
            return Ok(());
        };
        group.state().acknowledge(&puts, revision);
        self.origins
            .lock()
            .entry(group.key())
            .and_modify(|first| *first = revision.min(*first))
            .or_insert(revision);
        let due = {
            let (mut compactions, state) = (self.compactions.lock(), group.state());
            compactions.note_deliveries(group.key(), &state);
            compactions.take_due(&state, self.settings.compact_every, session.rng())
        };
        if let Some(revision) = due.filter(|_| self.settings.compact) {
            session.call(To::Any, group.key(), Call::Compact { revision }).await?;
        }
        Ok(())
    }

    async fn read(&self, session: &mut WatchSession, watcher: &mut Watcher) -> Result<()> {
        watcher.read(session).await?;
        self.compactions.lock().note_deliveries(watcher.group.key(), &watcher.group.state());
        Ok(())
    }

    /// Where turns are rare, a new watch may end before its worker's next one, so it is polled at once.
    async fn open_or_poll(
        &self,
        session: &mut WatchSession,
        watcher: &mut Watcher,
        are_turns_rare: bool,
    ) -> Result<()> {
        let was_open = watcher.cursor.is_open();
        self.read(session, watcher).await?;
        if are_turns_rare && !was_open && watcher.cursor.is_open() {
            session.make_urgent();
            self.read(session, watcher).await?;
        }
        Ok(())
    }

    /// Reads until the watch has delivered the `revision`, or has had [`OWED_POLLS`].
    async fn read_past(
        &self,
        session: &mut WatchSession,
        watcher: &mut Watcher,
        revision: Revision,
    ) -> Result<()> {
        for polls in 0..OWED_POLLS {
            if !watcher.cursor.is_open() || watcher.cursor.has_passed(revision) {
                break;
            }
            session.sleep(FIRST_POLL_GAP * ((1 << polls) / 2)).await?;
            self.read(session, watcher).await?;
        }
        Ok(())
    }

    /// A store's events may lag for longer than a group lasts, and then no watch of the load gets its first one. Only one
    /// worker waits, or a store that delivers nothing would hold them all.
    async fn await_first_event(&self, session: &mut WatchSession, watcher: &mut Watcher) -> Result<()> {
        let Ok(patience) = self.patience.try_lock() else { return Ok(()) };
        let deadline = Instant::now() + *patience;
        while watcher.cursor.is_open() && watcher.cursor.awaits_first_event() && Instant::now() < deadline {
            session.sleep(LATE_POLL_GAP).await?;
            self.read(session, watcher).await?;
        }
        Ok(())
    }

    fn draw_watcher(&self, session: &mut WatchSession) -> Watcher {
        let (group, rng) = (self.groups.enter(session), session.rng());
        let cursor = Cursor::new(group.key(), draw_keys(rng), group.state().draw_start(rng));
        let watcher = Watcher::new(group, cursor, rng);
        let mut odds = |choices: &[f64]| choices.choose(rng).copied().unwrap_or_default();
        Watcher {
            progress_odds: if self.settings.progress { odds(&[0.0, 0.1, 0.9]) } else { 0.0 },
            stall_odds: odds(&[0.0, 0.0, 0.0, 0.1]),
            move_odds: odds(&[0.0, 0.0, 0.0, 0.2]),
            ..watcher
        }
    }
}

impl Watcher {
    fn new(group: Member<Group>, cursor: Cursor, rng: &mut impl Rng) -> Watcher {
        let now = Instant::now();
        let ends_at = now + draw_duration(LIFETIME, rng);
        Watcher {
            group,
            cursor,
            ends_at,
            stalls_until: now,
            progress_odds: 0.0,
            stall_odds: 0.0,
            move_odds: 0.0,
        }
    }

    /// Only a watch of the whole group can tell that it has yet to see the last update.
    fn is_finished(&self) -> bool {
        let is_behind =
            self.cursor.keys() == ALL_KEYS && !self.cursor.has_passed(self.group.state().latest());
        self.group.is_retiring() && !is_behind || Instant::now() >= self.ends_at
    }

    async fn read(&mut self, session: &mut WatchSession) -> Result<()> {
        if !self.cursor.is_open() || session.rng().random_bool(self.move_odds) {
            let node = session.any_node(self.group.key());
            return self.cursor.open(session, node).await;
        }
        let asks_progress = session.rng().random_bool(self.progress_odds);
        if let Some(batch) = self.cursor.poll(session, asks_progress).await? {
            self.group.state().note_delivery(&batch);
        }
        if session.rng().random_bool(self.stall_odds) {
            self.stalls_until = Instant::now() + draw_duration(STALL, session.rng());
        }
        Ok(())
    }
}

#[async_trait]
impl SessionWorkload for Watches {
    type Model = Settings;
    type Worker = Option<Watcher>;

    async fn step(&self, session: &mut WatchSession, watcher: &mut Option<Watcher>) -> Result<()> {
        // With many workers the wait for a turn is long, and the watch may end meanwhile.
        let asked = Instant::now();
        session.take_turn().await?;
        let are_turns_rare = asked.elapsed() > LIFETIME.0;
        watcher.take_if(|watcher| watcher.is_finished());
        let watcher = watcher.get_or_insert_with(|| self.draw_watcher(session));
        if Instant::now() >= watcher.stalls_until && !session.rng().random_bool(UPDATES) {
            return self.open_or_poll(session, watcher, are_turns_rare).await;
        }
        let group = self.groups.enter(session);
        let update = group.state().draw_update(session.fresh_value(), session.rng());
        self.update(session, &group, update).await?;
        let overdue = group.state().take_overdue();
        if overdue.is_some() {
            let cursor = Cursor::new(group.key(), ALL_KEYS, overdue);
            *watcher = Watcher::new(group, cursor, session.rng());
            session.make_urgent();
            self.open_or_poll(session, watcher, are_turns_rare).await?;
        }
        Ok(())
    }

    async fn step_owed(&self, session: &mut WatchSession, watcher: &mut Option<Watcher>) -> Result<()> {
        let is_aimed_at = |feature| session.aim() == Some(Obligation::Class(Class::Feature(feature)));
        let deletes = is_aimed_at(Feature::Deletion);
        let watches_first = is_aimed_at(Feature::WatchFromNow) || is_aimed_at(Feature::PartialWatch);
        let mut group = self.groups.enter(session);
        if deletes && !group.state().has_keys_to_delete() {
            group = self.for_deletes.enter(session);
        }
        let key = session.rng().random_range(0..KEYS);
        if watches_first {
            let cursor = Cursor::new(group.key(), Keys(key, key + 1), None);
            let watcher = watcher.insert(Watcher::new(group.clone(), cursor, session.rng()));
            self.read(session, watcher).await?;
        }
        let update = group.state().owed_update(session.fresh_value(), key, deletes);
        self.update(session, &group, update).await?;
        let undelivered = group.state().oldest_undelivered();
        let latest = group.state().latest();
        // No other worker watches such a group, and no compaction may pass an update that has not been delivered.
        if undelivered.is_some() && !self.groups.is_in_the_load(group.key()) {
            let cursor = Cursor::new(group.key(), ALL_KEYS, undelivered);
            let watcher = watcher.insert(Watcher::new(group, cursor, session.rng()));
            self.read(session, watcher).await?;
        } else if !watches_first {
            return Ok(());
        }
        let watcher = watcher.as_mut().expect("a watch has just been opened");
        self.read_past(session, watcher, latest).await?;
        self.await_first_event(session, watcher).await
    }

    async fn final_read(&self, session: &mut WatchSession, group: Key) -> Result<bool> {
        self.replay_and_read(session, group).await
    }

    fn whole_reads(&self, _: &mut Session<Settings>, _: Key) -> Vec<Call> {
        vec![Call::Read { keys: final_read::KEYS_AND_MARKER }]
    }

    fn written_parts(call: &Call) -> Vec<Part> {
        let Call::Update(Update { puts, deletes, .. }) = call else { return Vec::new() };
        [ANY_UPDATE].into_iter().chain((puts.len() + deletes.len() > 1).then_some(SEVERAL_KEYS)).collect()
    }

    async fn retry_write(&self, session: &mut WatchSession, group: Key, part: Part) -> Result<bool> {
        let puts = if part == SEVERAL_KEYS { vec![0, 1] } else { vec![0] };
        let update = Update { value: session.fresh_value(), puts, deletes: Vec::new() };
        Ok(session.call(To::Any, group, Call::Update(update)).await?.ok().is_some())
    }
}

/// Draws a log-uniform duration.
fn draw_duration((least, most): (Duration, Duration), rng: &mut impl Rng) -> Duration {
    least.mul_f64(most.div_duration_f64(least).powf(rng.random()))
}
