//! What happens in a night's last minute to a key of its first, which has long since left the checker's memory.
//!
//! The checker has 64 KiB, and thousands of other keys and unknown writes come in between.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use analysis::streaming::{Arrivals, Batch, Ending, Frontier, LiveCheck, Lookup, Recheck, Scratch, Share};
use history::transaction::{Step, StepResult};
use history::{
    Anomaly, Call, Header, Model, Moment, Op, OpId, OpSetDigest, Outcome, Reply, Skew, Time, Value, log, set,
    transaction,
};
use record::{Margin, Timed};
use verdict::{CheckConfig, Questions};

const SECOND: i64 = 1_000_000_000;
const OTHER_KEYS: u64 = 3000;
const ROUND: usize = 100;

/// A record of one worker, whose operations are a second apart.
struct Night {
    model: Model,
    ops: Vec<Timed>,
    scans: Cell<u32>,
}

impl Lookup for Night {
    fn fetch(&self, id: OpId, _: Moment) -> anyhow::Result<Option<Timed>> {
        Ok(self.ops.get(id.seq as usize).cloned())
    }

    fn scan(&self, _: Moment, sink: &mut dyn FnMut(&Timed) -> io::Result<()>) -> anyhow::Result<()> {
        self.scans.set(self.scans.get() + 1);
        Ok(self.ops.iter().try_for_each(sink)?)
    }
}

/// The values that key 0 was given in the first minute.
struct Early {
    first: Value,
    second: Value,
    /// Its write had an unknown outcome, and the key was then read without it.
    unknown: Value,
    /// Its write failed.
    failed: Value,
}

impl Night {
    /// Every key has the same first minute, and all but key 0 are read again after the last heal.
    fn new(model: Model) -> (Night, Early) {
        let mut night = Night { model, ops: Vec::new(), scans: Cell::new(0) };
        let mut early = Vec::from_iter((0..=OTHER_KEYS).map(|key| night.first_minute(key)));
        (1..).zip(early.drain(1..)).for_each(|(key, it)| night.read(key, &[&it.first, &it.second]));
        (night, early.remove(0))
    }

    fn first_minute(&mut self, key: u64) -> Early {
        if self.model.name() == "log" {
            let opened = log::Reply::Opened { replicas: vec![Vec::new()] };
            self.push(key, log::Call::Open { partitions: 1 }.into(), Ok(opened.into()), false);
        }
        let [first, second] = [0, 1].map(|offset| self.write(key, Ok(offset)));
        let [unknown, failed] = [Outcome::Unknown, Outcome::Failed].map(|it| self.write(key, Err(it)));
        self.read(key, &[&first, &second]);
        Early { first, second, unknown, failed }
    }

    fn write(&mut self, key: u64, offset: Result<u64, Outcome>) -> Value {
        let value = Value::Int(self.ops.len() as i64);
        let (own, offsets) = (value.clone(), Vec::from_iter(offset.clone()));
        let (call, reply) = match self.model.name() {
            "register" => (Call::Write(own), Reply::Done),
            "append" => (Call::Append(own), Reply::Done),
            "set" => (set::Call::Add { value: own }.into(), set::Reply::Done.into()),
            "log" => (
                log::Call::Send(log::Send { messages: vec![(0, own)], transaction: None }).into(),
                log::Reply::Sent { offsets }.into(),
            ),
            _ => transaction(Step::Append { key: 0.into(), value: own }, StepResult::Written),
        };
        self.push(key, call, offset.map(|_| reply), false);
        value
    }

    /// A final read of a key to which those `values` were written, in that order.
    fn read(&mut self, key: u64, values: &[&Value]) {
        let values = Vec::from_iter(values.iter().copied().cloned());
        let (call, reply) = match self.model.name() {
            "register" => (Call::Read, Reply::Saw(values.last().cloned())),
            "append" => (Call::Read, Reply::List(values.into())),
            "set" => (set::Call::Read.into(), set::Reply::Values(values).into()),
            "log" => (
                log::Call::Poll(log::Poll { partition: 0, from: 0, replica: None, is_final: true }).into(),
                log::Reply::Polled { messages: (0..).zip(values).collect() }.into(),
            ),
            _ => transaction(Step::Read { key: 0.into() }, StepResult::List(values)),
        };
        self.push(key, call, Ok(reply), true);
    }

    fn push(&mut self, key: u64, call: Call, reply: Result<Reply, Outcome>, is_final: bool) {
        let id = OpId { worker: 0, seq: self.ops.len() as u64 };
        let start = Time(id.seq as i64 * SECOND);
        let outcome = reply.map_or_else(|other| other, |reply| Outcome::Ok { end: Time(start.0 + 1), reply });
        let op = Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None };
        self.ops.push(Timed { key, op, is_final, orphan: false, is_late: false, margin: Margin::None });
    }

    /// A moment after every first minute, and before every last read.
    fn healed(&self) -> Time {
        let last_of_the_load = self.ops.iter().find(|timed| timed.key == OTHER_KEYS && timed.is_final);
        Time(last_of_the_load.unwrap().op.start.0 + SECOND / 2)
    }

    fn config(&self) -> CheckConfig {
        CheckConfig {
            model: self.model,
            all_keys_are_home_keys: false,
            key_timeout: Duration::from_secs(600),
            key_memory: 1 << 30,
            keep_certificates: false,
            searches_violated_keys: false,
            payloads: Default::default(),
            duration: Duration::from_secs(6 * 3600),
            timeout: Duration::from_secs(1),
        }
    }

    fn checker(&self) -> LiveCheck<io::Sink> {
        let scratch = Scratch::new(&std::env::temp_dir(), 64 << 10);
        LiveCheck::new(self.config(), Share { index: 0, of: 1 }, io::sink(), &scratch)
    }

    fn feed(&self, check: &mut LiveCheck<io::Sink>, recheck: &mut Recheck, ops: &[Timed], watermark: Moment) {
        let (mut arrivals, frontier) = (Arrivals::default(), Frontier { watermark, gap: Moment::NEVER });
        arrivals.add(Batch::new(1).fill(|batch| batch.extend_from_slice(ops)));
        recheck.open(check.advance(frontier, arrivals.due(0, frontier)).unwrap(), self).unwrap();
        recheck.read_so_far(self).unwrap();
    }

    fn follow(&self, check: &mut LiveCheck<io::Sink>, recheck: &mut Recheck, ops: &[Timed]) {
        for ops in ops.chunks(ROUND) {
            self.feed(check, recheck, ops, Time(ops[ops.len() - 1].op.start.0 + SECOND).exact());
        }
    }

    /// The anomaly of key 0, if it has one. Every other key must pass.
    fn check(&self) -> Option<Anomaly> {
        let (mut check, mut recheck) = (self.checker(), Recheck::new(self.config()));
        self.follow(&mut check, &mut recheck, &self.ops);
        self.feed(&mut check, &mut recheck, &[], Moment::NEVER);
        let questions = Questions { healed: Some(self.healed()), ..Questions::default() };
        let (mut analysis, others) = check.conclude(&questions).unwrap();
        let (header, drained_at) = (Header::of_run(self.model, 0), Default::default());
        let ending =
            Ending { watermark: Moment::NEVER, drained: true, drained_at, operations: 864_000_000, header };
        recheck.close(others, &ending, self, &mut analysis, &mut io::sink()).unwrap();

        let (keys, model) = (analysis.tally.keys(), self.model);
        assert_eq!((keys.passed + keys.violated, keys.total), (OTHER_KEYS + 1, OTHER_KEYS + 1), "{model}");
        assert!(keys.violated <= 1 && analysis.unread == 0, "{model}");
        let violation = analysis.tally.violations().first().inspect(|it| assert_eq!(it.key, "k0"));
        if violation.is_none() {
            let recorded: OpSetDigest = self.ops.iter().map(|timed| OpSetDigest::of(timed.op.id)).sum();
            assert_eq!((analysis.tally.certified(), self.scans.get()), (recorded, 0), "{model}");
        }
        violation.map(|violation| violation.kind)
    }
}

fn transaction(step: Step, result: StepResult) -> (Call, Reply) {
    let reply = transaction::Reply { refused: false, results: vec![result] };
    (transaction::Call::Txn { steps: vec![step] }.into(), reply.into())
}

fn models() -> [Model; 5] {
    let (set, log) = (set::Settings::default().into(), log::Settings::default().into());
    [Model::Register, Model::Append, set, log, transaction::Settings::default().into()]
}

/// The anomaly of each model, if the last read of key 0 shows these writes.
fn if_the_last_read_shows(writes: impl Fn(&Early) -> Vec<&Value>) -> [Option<Anomaly>; 5] {
    models().map(|model| {
        let (mut night, early) = Night::new(model);
        night.read(0, &writes(&early));
        night.check()
    })
}

#[test]
fn a_key_that_kept_its_writes_passes() {
    assert_eq!(if_the_last_read_shows(|early| vec![&early.first, &early.second]), [None; 5]);
}

#[test]
fn a_write_of_the_first_minute_that_vanishes_in_the_last_is_a_violation() {
    for model in models() {
        let (mut night, early) = Night::new(model);
        // A log's poll shows a loss only by what follows it.
        let later = (model.name() == "log").then(|| night.write(0, Ok(1)));
        night.read(0, &later.as_ref().map_or(vec![], |later| vec![&early.first, later]));
        assert!(night.check().is_some(), "{model}");
    }
}

#[test]
fn an_old_value_that_comes_back_is_a_violation() {
    let overwritten = if_the_last_read_shows(|early| vec![&early.first, &early.second, &early.first]);
    let never_written = if_the_last_read_shows(|early| vec![&early.first, &early.second, &early.failed]);
    assert!(
        overwritten.iter().chain(&never_written).all(Option::is_some),
        "{overwritten:?} {never_written:?}"
    );
}

#[test]
fn an_unknown_write_of_the_first_minute_may_take_effect_in_the_last() {
    assert_eq!(if_the_last_read_shows(|early| vec![&early.first, &early.second, &early.unknown]), [None; 5]);
}

#[test]
fn a_log_that_is_not_idempotent_may_append_a_message_of_the_first_minute_again_in_the_last() {
    let (mut night, early) = Night::new(log::Settings { idempotent: false, ..Default::default() }.into());
    night.read(0, &[&early.first, &early.second, &early.first]);
    assert_eq!(night.check(), None);
}

#[test]
fn every_key_that_lacks_its_final_read_is_listed_a_page_at_a_time() {
    for model in models() {
        let (night, _) = Night::new(model);
        let (mut check, half) = (night.checker(), OTHER_KEYS as usize / 2);
        night.follow(&mut check, &mut Recheck::new(night.config()), &night.ops[..night.ops.len() - half]);
        let mut listed = Vec::new();
        while let mut page =
            check.unread(night.healed(), listed.last().map_or(0, |last| last + 1), 400).unwrap()
            && !page.is_empty()
        {
            assert!(page.len() <= 400);
            page.sort_unstable();
            listed.append(&mut page);
        }
        assert_eq!(listed, Vec::from_iter([0].into_iter().chain(half as u64 + 1..=OTHER_KEYS)), "{model}");
    }
}

/// The reads of the keys that it lacks show values that it has not seen written.
#[test]
fn a_checker_that_resumes_without_the_keys_on_disk_blames_none_and_still_finds_a_new_violation() {
    for model in models() {
        let (mut night, _) = Night::new(model);
        let (load, new_key) = (night.ops.len() - OTHER_KEYS as usize, OTHER_KEYS + 1);
        // A new register or list can't be told from one on disk, so theirs is the last key of the load.
        let key = if model.group().is_some() { new_key } else { OTHER_KEYS };
        let failed =
            if key == new_key { night.first_minute(key).failed } else { Value::Int(load as i64 - 2) };
        night.read(key, &[&failed]);

        let (mut lost, mut successor, mut bytes) = (night.checker(), night.checker(), Vec::new());
        let mut recheck = Recheck::new(night.config());
        night.follow(&mut lost, &mut recheck, &night.ops[..load]);
        lost.save(&mut bytes);
        successor.restore(&mut &bytes[..]).unwrap();
        assert!(successor.is_partial() && !lost.is_partial() && bytes.len() < 64 << 10, "{model}");

        // In one round, so that the last key of the load is not evicted before its read.
        night.feed(
            &mut successor,
            &mut recheck,
            &night.ops[load..],
            Time(night.ops.len() as i64 * SECOND).exact(),
        );
        // A list's witness takes a reading of the whole record, which is left to the checker that has begun one.
        let expected = Vec::from_iter((model != Model::Append).then_some(key));
        assert_eq!((Vec::from_iter(recheck.violated()), night.scans.get()), (expected, 0), "{model}");
    }
}
