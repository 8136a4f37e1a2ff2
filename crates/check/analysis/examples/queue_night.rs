//! Benchmarks the memory of one live checker of two, over a night of queues.
//!
//! The operations are generated and never recorded, so that a night takes minutes. They have the shape of the nightly
//! queue plans: half go to 1,000 Zipf queues and half to short audit queues, 5% of all outcomes are unknown, and FIFO queues
//! are retired at an unknown dequeue for as long as the plan's allowance lasts. At the end three of the first minute's
//! messages are tampered with, and every queue is drained.

use std::collections::VecDeque;
use std::time::{Duration, Instant};
use std::{fs, io};

use analysis::streaming::{Arrivals, Batch, Frontier, LiveCheck, Scratch, Share};
use anyhow::{Result, ensure};
use clap::Parser;
use history::{Call, Model, Moment, Op, OpId, Outcome, Reply, Skew, Time, Value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use record::{Margin, Timed};
use verdict::{CheckConfig, Questions};

/// Each figure is this checker's half of the plan's.
const GAP_NS: i64 = 50_000;
const SHARED: usize = 500;
const AUDITED: usize = 500;
const ALLOWANCE: f64 = 1_000_000.0;
const MAX_BACKLOG: usize = 1 << 20;
const ROUND: u64 = 6_000;
/// The drivers' limit.
const MAX_IN_A_QUEUE: usize = 1 << 15;
const AUDIT_LENGTH: usize = 24;
const WORKERS: u64 = 2000;
const SKEW: Skew = Skew(200_000);
/// The queues in which a message vanishes, comes back after its delivery, and arrives after an unknown enqueue.
const PLANTED: [u64; 3] = [0, 1, 2];

#[derive(Parser)]
struct Arguments {
    /// `fifo-queue` or `at-least-once-queue`.
    model: String,
    /// In the whole run, of which this checker gets half.
    #[arg(long, default_value_t = 864_000_000)]
    operations: u64,
    /// How many operations the checker takes at a time. One that is catching up takes 131,072.
    #[arg(long, default_value_t = ROUND)]
    round: u64,
}

/// A correct store, and its load.
struct Night {
    redelivers: bool,
    rng: SmallRng,
    zipf: Zipf<f64>,
    length: u64,
    issued: u64,
    /// For each shared queue and then each audit queue, its generations that may hold a message, the oldest first.
    slots: Vec<Slot>,
    next_key: u64,
    backlog: usize,
}

struct Slot {
    queues: VecDeque<(u64, VecDeque<i64>)>,
    is_filling: bool,
    backlog: usize,
}

fn main() -> Result<()> {
    let Arguments { model, operations, round } = Arguments::parse();
    let model: Model = serde_json::from_value(model.into())?;
    let check_config = CheckConfig {
        model,
        all_keys_are_home_keys: false,
        key_timeout: Duration::from_secs(30),
        key_memory: 1 << 30,
        keep_certificates: true,
        searches_violated_keys: false,
        payloads: Default::default(),
        duration: Duration::from_secs(6 * 3600),
        timeout: Duration::from_millis(150),
    };
    let scratch = Scratch::new(&history::spill_folder(), Scratch::DEFAULT_MEMORY);
    let mut shard = LiveCheck::new(check_config, Share { index: 0, of: 1 }, io::sink(), &scratch);
    let (mut night, mut arrivals, began) =
        (Night::new(model, operations / 2), Arrivals::default(), Instant::now());
    let mut advance = |mut ops: Vec<Timed>, watermark: Moment| {
        arrivals.add(Batch::new(1).fill(|batch| batch.append(&mut ops)));
        let frontier = Frontier { watermark, gap: Moment::NEVER };
        let suspects = shard.advance(frontier, arrivals.due(0, frontier));
        arrivals.pass(frontier);
        suspects.map(drop)
    };

    let (first, returning, late) = night.first_minute();
    advance(first, Moment::BEGINNING)?;
    for tenth in 1..=10 {
        while night.issued < night.length / 10 * tenth {
            let ops = (0..round).map(|_| night.next()).collect();
            advance(ops, night.now().earliest(SKEW))?;
        }
        let (seconds, queues) = (began.elapsed().as_secs(), night.next_key);
        let (memory, disk) = (status("RssAnon")?, temporary_files()?);
        let (percent, backlog) = (10 * tenth, night.backlog);
        println!(
            "{percent:>3}%: {memory} MiB, {disk} MiB on disk, {queues} queues, {backlog} messages, {seconds} s"
        );
    }

    let load_ended = Instant::now();
    let mut left = Vec::from_iter(night.slots.drain(..).flat_map(|slot| slot.queues));
    left.extend([(PLANTED[1], [returning].into()), (PLANTED[2], [late].into())]);
    for (key, messages) in left {
        let ops = messages.into_iter().map(|value| night.dequeue(key, Some(value))).collect();
        advance(ops, night.now().earliest(SKEW))?;
    }
    night.issued += ROUND;
    for first in (0..night.next_key).step_by(ROUND as usize) {
        let keys = (first..night.next_key.min(first + ROUND)).flat_map(|key| [key; 3]);
        let ops = keys.map(|key| night.dequeue(key, None)).collect();
        advance(ops, night.now().earliest(SKEW))?;
    }
    advance(Vec::new(), Moment::NEVER)?;
    let (analysis, others) = shard.conclude(&Questions { drained: true, ..Questions::default() })?;
    let mut uncertified = Vec::from_iter(others.iter().map(|it| it.key));
    uncertified.sort_unstable();
    println!(
        "{} queues certified, and not {uncertified:?}, {:.0?} after the load. Peak {} MiB",
        analysis.tally.keys().passed,
        load_ended.elapsed(),
        status("VmHWM")?
    );
    ensure!(uncertified == PLANTED[..if night.redelivers { 1 } else { 2 }], "the verdict is wrong");
    Ok(())
}

impl Night {
    fn new(model: Model, length: u64) -> Night {
        let first = PLANTED.len() as u64;
        let slot = |key: u64| Slot { queues: [(key, VecDeque::new())].into(), is_filling: true, backlog: 0 };
        let next_key = first + (SHARED + AUDITED) as u64;
        Night {
            redelivers: model.properties().redelivers,
            rng: SmallRng::seed_from_u64(1),
            zipf: Zipf::new(SHARED as f64, 0.99).expect("these are valid"),
            length,
            issued: 0,
            slots: (first..next_key).map(slot).collect(),
            next_key,
            backlog: 0,
        }
    }

    /// The operations of the planted queues, and the messages that their drains will deliver.
    fn first_minute(&mut self) -> (Vec<Timed>, i64, i64) {
        let vanishing = self.enqueue(PLANTED[0], Some(Reply::Done));
        let (returning, late) = (self.enqueue(PLANTED[1], Some(Reply::Done)), self.enqueue(PLANTED[2], None));
        let values = (returning.op.id.value(), late.op.id.value());
        (vec![vanishing, returning, late, self.dequeue(PLANTED[1], Some(values.0))], values.0, values.1)
    }

    fn next(&mut self) -> Timed {
        let is_audit = self.rng.random();
        let index = match is_audit {
            true => SHARED + self.issued as usize % AUDITED,
            false => self.rng.sample(self.zipf) as usize - 1,
        };
        let is_unknown = self.rng.random_ratio(5, 100);
        let (takes_effect, value) = (!is_unknown || self.rng.random_ratio(1, 4), self.id().value());
        let slot = &mut self.slots[index];
        let is_full = slot.backlog >= MAX_IN_A_QUEUE || self.backlog >= MAX_BACKLOG;
        if if is_audit { slot.is_filling } else { self.rng.random() && !is_full } {
            let (key, messages) = slot.queues.back_mut().expect("a slot has a queue");
            messages.extend(takes_effect.then_some(value));
            slot.backlog += usize::from(takes_effect);
            self.backlog += usize::from(takes_effect);
            slot.is_filling = messages.len() < AUDIT_LENGTH;
            let key = *key;
            return self.enqueue(key, (!is_unknown).then_some(Reply::Done));
        }
        let (key, messages) = slot.queues.front_mut().expect("a slot has a queue");
        let (key, taken) = (*key, takes_effect.then(|| messages.pop_front()).flatten());
        if self.redelivers && (is_unknown || self.rng.random_ratio(1, 100)) {
            messages.extend(taken);
        } else if taken.is_some() {
            (slot.backlog, self.backlog) = (slot.backlog - 1, self.backlog - 1);
        }
        let is_newest = slot.queues.len() == 1;
        if !is_unknown {
            slot.is_filling = taken.is_none();
            slot.queues.pop_front_if(|_| taken.is_none() && !is_newest);
            return self.dequeue(key, taken);
        }
        let released = ALLOWANCE * (0.25 + 0.75 * self.issued as f64 / self.length as f64);
        if is_newest && !self.redelivers && (self.next_key as f64) < released {
            slot.queues.push_back((self.next_key, VecDeque::new()));
            self.next_key += 1;
        }
        self.issue(key, Call::Dequeue, None)
    }

    fn enqueue(&mut self, key: u64, reply: Option<Reply>) -> Timed {
        self.issue(key, Call::Enqueue(self.id().value().into()), reply)
    }

    fn dequeue(&mut self, key: u64, value: Option<i64>) -> Timed {
        self.issue(key, Call::Dequeue, Some(Reply::Saw(value.map(Value::Int))))
    }

    fn issue(&mut self, key: u64, call: Call, reply: Option<Reply>) -> Timed {
        let (id, start) = (self.id(), self.now());
        let outcome =
            reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(start.0 + 2_000_000), reply });
        self.issued += 1;
        let op = Op { id, call, start, outcome, skew: SKEW, host: None, node: None, revisions: None };
        Timed { key, op, is_final: false, orphan: false, is_late: false, margin: Margin::None }
    }

    fn id(&self) -> OpId {
        OpId { worker: (self.issued % WORKERS) as i64, seq: self.issued / WORKERS }
    }

    fn now(&self) -> Time {
        Time(self.issued as i64 * GAP_NS)
    }
}

/// In MiB.
fn status(field: &str) -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix(field)?[1..].trim().strip_suffix(" kB"));
    Ok(kibibytes.unwrap_or("0").parse::<u64>()? >> 10)
}

/// The MiB of the open files that have no name.
fn temporary_files() -> Result<u64> {
    use std::os::unix::fs::MetadataExt;
    let files = fs::read_dir("/proc/self/fd")?.flatten().filter_map(|entry| fs::metadata(entry.path()).ok());
    Ok(files.filter(|file| file.is_file() && file.nlink() == 0).map(|file| file.blocks() * 512).sum::<u64>()
        >> 20)
}
