//! What happens to a message of a long load's first seconds in its last, as the live check judges it.

use std::io;
use std::time::Duration;

use analysis::streaming::{Arrivals, Batch, Ending, Frontier, LiveCheck, Lookup, Recheck, Scratch, Share};
use driver::{Drain, Drained, Stop};
use history::{Anomaly, Header, Model, Moment, OpId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use record::Timed;
use tokio::time::sleep;
use verdict::{CheckConfig, Questions};

use crate::rig::Rig;
use crate::store::{Message, Store};

const MODELS: [Model; 2] = [Model::FifoQueue, Model::AtLeastOnceQueue];
/// Long enough for an at-least-once queue to rest, and be used again.
const LOAD: Duration = Duration::from_secs(180);
const ROUND: usize = 500;

struct InMemory(Vec<Timed>);

impl Lookup for InMemory {
    fn fetch(&self, id: OpId, _: Moment) -> anyhow::Result<Option<Timed>> {
        Ok(self.0.iter().find(|timed| timed.op.id == id).cloned())
    }

    fn scan(&self, _: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> anyhow::Result<()> {
        Ok(self.0.iter().try_for_each(sink)?)
    }
}

/// Runs a load in which some requests get no answer, has `plant` change the store at its end, drains every queue, and returns
/// the anomalies. `plant` is given the messages that the store held after five seconds.
async fn anomalies(model: Model, plant: impl FnOnce(&Store, Vec<Message>)) -> Vec<Anomaly> {
    let workload = format!("model = '{model}'\nkeys = 3\nrate = 100\nworkers = 10\nduration = '{LOAD:?}'");
    let rig = Rig::start(&workload).await;
    rig.store.state().drops_one_in = Some(23);
    rig.load_until(|progress| progress.counts.ok > 500).await;
    let early = rig.store.messages();
    sleep(LOAD).await;
    rig.ask(Stop::default()).await;
    rig.store.state().drops_one_in = None;
    plant(&rig.store, early);
    assert_eq!(rig.ask(Drain { keys: rig.store.queues(), ..Drain::default() }).await, Drained::Yes);
    check(CheckConfig::of(rig.plan()), rig.record().await)
}

fn check(config: CheckConfig, mut ops: Vec<Timed>) -> Vec<Anomaly> {
    ops.sort_by_key(|timed| timed.op.earliest());
    let (record, scratch) = (InMemory(ops), Scratch::new(&std::env::temp_dir(), Scratch::DEFAULT_MEMORY));
    let mut shard = LiveCheck::new(config, Share { index: 0, of: 1 }, io::sink(), &scratch);
    let (mut recheck, mut arrivals) = (Recheck::new(config), Arrivals::default());
    arrivals.add(Batch::new(1).fill(|batch| batch.clone_from(&record.0)));
    for watermark in record.0.iter().step_by(ROUND).map(|timed| timed.op.earliest()).chain([Moment::NEVER]) {
        let frontier = Frontier { watermark, gap: Moment::NEVER };
        recheck.open(shard.advance(frontier, arrivals.due(0, frontier)).unwrap(), &record).unwrap();
        arrivals.pass(frontier);
    }
    let (mut analysis, others) =
        shard.conclude(&Questions { drained: true, ..Questions::default() }).unwrap();
    let (header, drained_at) = (Header::of_run(config.model, 1), Default::default());
    let ending = Ending { watermark: Moment::NEVER, drained: true, drained_at, operations: u64::MAX, header };
    recheck.close(others, &ending, &record, &mut analysis, &mut io::sink()).unwrap();
    assert_eq!((analysis.tally.keys().unknown, analysis.unread), (0, 0));
    analysis.tally.violations().iter().map(|violation| violation.kind).collect()
}

/// The first of the `early` messages that the store still holds, or the last that it does not.
fn choose(store: &Store, early: Vec<Message>, is_held: bool) -> Message {
    let now = store.messages();
    let mut chosen = early.into_iter().filter(|message| now.contains(message) == is_held);
    if is_held { chosen.next() } else { chosen.next_back() }.expect("some are kept, and some delivered")
}

#[tokio::test(start_paused = true)]
async fn a_message_of_the_first_seconds_that_vanishes_in_the_last_is_lost() {
    for model in MODELS {
        let found = anomalies(model, |store, early| store.remove(&choose(store, early, true))).await;
        assert_eq!(found, [Anomaly::LostWrite], "{model}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_message_that_comes_back_is_legal_only_in_an_at_least_once_queue() {
    for (model, expected) in MODELS.into_iter().zip([&[Anomaly::Duplicate][..], &[]]) {
        let found = anomalies(model, |store, early| store.insert(choose(store, early, false))).await;
        assert_eq!(found, expected, "{model}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_message_that_comes_back_in_another_queue_is_a_violation() {
    for model in MODELS {
        let misplace = |store: &Store, early| {
            let (_, payload) = choose(store, early, false);
            store.insert((adapters::Key(0), payload))
        };
        assert_eq!(anomalies(model, misplace).await, [Anomaly::CorruptValue], "{model}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_enqueue_of_the_first_seconds_whose_outcome_is_unknown_may_arrive_in_the_last() {
    for model in MODELS {
        let arrive = |store: &Store, _| {
            let dropped = store.state().first_dropped_enqueue.take();
            store.insert(dropped.unwrap())
        };
        assert_eq!(anomalies(model, arrive).await, [], "{model}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_although_three_answers_in_a_hundred_come_too_late() {
    let rig = Rig::start("model = 'at-least-once-queue'").await;
    let mut rng = SmallRng::seed_from_u64(1);
    let delay = move |_| Duration::from_millis(if rng.random_ratio(3, 100) { 1500 } else { 1 });
    rig.store.state().delay = Some(Box::new(delay));
    rig.load_until(|progress| progress.counts.ok > 0).await;
    sleep(Duration::from_secs(30)).await;
    rig.ask(Stop::default()).await;
    // The rig allows a request a minute, and the drain takes half of that.
    assert_eq!(rig.ask(Drain { keys: rig.store.queues(), ..Drain::default() }).await, Drained::Yes);
    assert_eq!(check(CheckConfig::of(rig.plan()), rig.record().await), []);
}
