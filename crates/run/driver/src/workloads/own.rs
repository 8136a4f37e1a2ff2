//! The load of a team's own model: each call is drawn by the model's file.
//!
//! The checker knows only the model's `step`, so its search grows quickly with the writes that overlap on one key or have
//! an unknown outcome. Few workers share a key, and it retires early once several of its writes are pending.

use std::sync::Arc;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::Value;
use history::own::{Call, Datum, Settings};
use model_file::{ModelError, ModelFile, Operation};
use rand::seq::IndexedRandom;

use crate::engine::context::WorkerContext;
use crate::engine::session::{ActiveGroups, Answer, Part, Session, SessionWorkload, To};

const WORKERS_PER_KEY: u32 = 4;
/// A key retires after this many writes with an unknown outcome.
const MAX_UNKNOWN_WRITES: u64 = 4;

pub(super) struct OwnModel {
    settings: Settings,
    keys: ActiveGroups<Seen>,
    worker_context: Arc<WorkerContext>,
}

/// What a `draw` is told of a key.
type Seen = Option<Datum>;

impl OwnModel {
    pub fn new(settings: Settings, driver: &crate::Settings, worker_context: Arc<WorkerContext>) -> OwnModel {
        let (workload, drivers) = (&driver.plan.workload, driver.plan.role_counts().drivers);
        let count = workload.keys.min((workload.workers / WORKERS_PER_KEY).into()) / u64::from(drivers);
        let keys = ActiveGroups::new(count as usize, settings.written().writes_per_key.into());
        OwnModel { settings, keys, worker_context }
    }

    /// A mistake in the file rules out a pass, and the load goes on without the call.
    fn with_file<T>(&self, work: impl FnOnce(&ModelFile) -> Result<T, ModelError>) -> Option<T> {
        let result = ModelFile::open(self.settings).and_then(|file| work(&file));
        result.map_err(|error| self.worker_context.replies.note_broken_model(error.to_string())).ok()
    }

    /// Also returns whether the call's reply is the one that later draws see.
    fn draw(
        &self,
        session: &mut Session<Settings>,
        seen: Seen,
        is_wanted: impl Fn(&Operation) -> bool,
    ) -> Option<(Call, bool)> {
        let Value::Int(unique) = session.fresh_value() else { unreachable!("a run's values are integers") };
        self.with_file(|file| {
            let weight = |operation: &Operation| if is_wanted(operation) { operation.weight } else { 0 };
            let operation =
                file.operations().choose_weighted(session.rng(), weight).expect("a model reads and writes");
            Ok((file.draw(operation, session.rng(), unique, seen.as_ref())?, file.is_seen(operation)))
        })
    }
}

#[async_trait]
impl SessionWorkload for OwnModel {
    type Model = Settings;
    type Worker = ();

    async fn step(&self, session: &mut Session<Settings>, (): &mut ()) -> Result<()> {
        session.take_turn().await?;
        let key = self.keys.enter(session);
        let seen = key.state().clone();
        let (kind, must_write) = (session.aimed_kind(), session.must_write());
        let suits =
            |it: &Operation| kind.map_or(!(must_write && it.is_read), |kind| it.name.as_str() == kind);
        let Some((call, is_seen)) = self.draw(session, seen, suits) else {
            return session.sleep(self.worker_context.timeout).await;
        };
        let is_write = !call.is_read;
        key.count_writes(is_write.into());
        match session.call(To::Any, key.key(), call).await? {
            Answer::Ok(reply) if is_seen => *key.state() = Some(reply),
            Answer::Unknown if is_write => key
                .count_writes(u64::from(self.settings.written().writes_per_key).div_ceil(MAX_UNKNOWN_WRITES)),
            _ => {}
        }
        Ok(())
    }

    /// Once the faults are healed, every node must answer. Before that, any may be down.
    async fn final_read(&self, session: &mut Session<Settings>, key: Key) -> Result<bool> {
        let reads = self.whole_reads(session, key);
        let Some((last, others)) = reads.split_last() else { return Ok(false) };
        let nodes = session.nodes_to_read(key);
        let at_each_node = nodes
            .into_iter()
            .flat_map(|node| others.iter().chain([last]).map(move |read| (Some(node), read)));
        let calls: Vec<_> = at_each_node.chain(others.iter().map(|read| (None, read))).collect();
        for (node, read) in calls {
            if session.read_at(node, key, read.clone()).await?.ok().is_none() {
                return Ok(false);
            }
        }
        Ok(session.call_final(To::Any, key, last.clone()).await?.ok().is_some())
    }

    fn whole_reads(&self, session: &mut Session<Settings>, _: Key) -> Vec<Call> {
        let reads = self.with_file(|file| {
            let reads = file.operations().iter().filter(|operation| operation.is_final_read());
            reads.map(|read| file.draw(read, session.rng(), 0, None)).collect::<Result<Vec<_>, _>>()
        });
        reads.unwrap_or_default()
    }

    fn written_parts(call: &Call) -> Vec<Part> {
        if call.is_read { Vec::new() } else { vec![0] }
    }

    /// Reads first, so that an outage adds no unknown writes to the key.
    async fn retry_write(&self, session: &mut Session<Settings>, key: Key, _: Part) -> Result<bool> {
        for is_read in [true, false] {
            let Some((call, _)) = self.draw(session, None, |operation| operation.is_read == is_read) else {
                return Ok(false);
            };
            if session.call(To::Any, key, call).await?.ok().is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
