//! One reading of the record, as far as it has come.

use std::io::{self, Write};
use std::path::Path;

use analysis::streaming::{Arrivals, Batch, Frontier, LiveCheck, Scratch, Suspect, checkpoint};
use history::Moment;
use record::{Summary, Timed};

use crate::Settings;
use crate::failed_writes::FailedWrites;
use crate::undelivered::UndeliveredMessages;

pub(crate) type Evidence = Box<dyn Write + Send>;

pub(crate) struct Reading {
    pub shard: LiveCheck<Evidence>,
    pub undelivered: UndeliveredMessages,
    pub failed_writes: FailedWrites,
    pub operations: u64,
    pub frontier: Frontier,
    arrivals: Arrivals,
    redelivers: bool,
}

impl Reading {
    pub fn new(settings: &Settings, evidence: Evidence, folder: &Path) -> Reading {
        let scratch = Scratch::new(folder, Scratch::DEFAULT_MEMORY);
        Reading {
            shard: LiveCheck::new(settings.check_config, settings.share, evidence, &scratch),
            undelivered: UndeliveredMessages::new(settings.redelivery),
            failed_writes: FailedWrites::new(settings.workers_per_driver),
            operations: 0,
            frontier: Frontier { watermark: Moment::BEGINNING, gap: Moment::NEVER },
            arrivals: Arrivals::default(),
            redelivers: settings.check_config.model.properties().redelivers,
        }
    }

    /// Takes in the share's `ops` of one batch of the record. Returns the keys that now need a recheck.
    pub fn advance(
        &mut self,
        mut ops: Vec<Timed>,
        watermark: Moment,
        ended: &[Summary],
    ) -> io::Result<Vec<Suspect>> {
        // A tail that has been resumed learns its watermark afresh.
        let watermark = watermark.max(self.frontier.watermark);
        let frontier = Frontier {
            watermark,
            gap: ended.iter().map(Summary::watermark).fold(self.frontier.gap, Moment::min),
        };
        (self.frontier, self.operations) = (frontier, self.operations + ops.len() as u64);
        self.failed_writes.note(&ops);
        self.arrivals.add(Batch::new(1).fill(|own| own.append(&mut ops)));
        if self.redelivers {
            self.undelivered.note(self.arrivals.due(0, frontier).map(|due| due.timed), watermark);
        }
        let suspects = self.shard.advance(frontier, self.arrivals.due(0, frontier))?;
        self.arrivals.pass(frontier);
        Ok(suspects)
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        let everything = Frontier { watermark: Moment::NEVER, gap: Moment::NEVER };
        let waiting = Vec::from_iter(self.arrivals.due(0, everything).map(|due| due.timed));
        let Frontier { watermark, gap } = self.frontier;
        checkpoint::put(
            out,
            &(&self.undelivered, &self.failed_writes, self.operations, watermark, gap, waiting),
        );
        self.shard.save(out);
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        let mut waiting: Vec<Timed>;
        (
            self.undelivered,
            self.failed_writes,
            self.operations,
            self.frontier.watermark,
            self.frontier.gap,
            waiting,
        ) = checkpoint::take(bytes)?;
        self.arrivals.add(Batch::new(1).fill(|own| own.append(&mut waiting)));
        self.shard.restore(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use analysis::streaming::Share;
    use history::{Call, Model, Op, OpId, OpSetDigest, Outcome, Reply, Skew, Time};
    use verdict::{CheckConfig, Questions};

    use super::*;

    fn reading() -> Reading {
        let minute = Duration::from_secs(60);
        let check_config = CheckConfig {
            model: Model::Register,
            all_keys_are_home_keys: false,
            key_timeout: minute,
            key_memory: 1 << 30,
            keep_certificates: false,
            searches_violated_keys: false,
            payloads: Default::default(),
            duration: minute,
            timeout: minute,
        };
        let settings = Settings {
            check_config,
            share: Share { index: 0, of: 1 },
            workers_per_driver: 1,
            redelivery: minute,
        };
        Reading::new(&settings, Box::new(io::sink()), &std::env::temp_dir())
    }

    fn op(start: i64, call: Call, reply: Option<Reply>) -> Timed {
        let (id, outcome) = (
            OpId { worker: 0, seq: start as u64 },
            reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(start + 1), reply }),
        );
        let op = Op {
            id,
            call,
            start: Time(start),
            outcome,
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        };
        Timed { key: 0, op, is_final: false, orphan: false, is_late: false, margin: Default::default() }
    }

    /// At the checkpoint, 1 has been overwritten by 2, 3 is pending, and the write of 4 is ahead of the watermark.
    fn writes() -> Vec<Timed> {
        let write = |value: i64, reply| op(10 * value, Call::Write(value.into()), reply);
        vec![
            write(1, Some(Reply::Done)),
            write(2, Some(Reply::Done)),
            write(3, None),
            write(4, Some(Reply::Done)),
        ]
    }

    fn resumed() -> Reading {
        let (mut first, mut second, mut bytes) = (reading(), reading(), Vec::new());
        assert!(first.advance(writes(), Moment(35), &[]).unwrap().is_empty());
        first.save(&mut bytes);
        second.restore(&mut &bytes[..]).unwrap();
        second
    }

    #[test]
    fn a_resumed_reading_knows_which_values_a_key_may_hold() {
        for (start, value, is_legal) in
            [(36, 1, false), (36, 2, true), (50, 2, false), (50, 3, true), (50, 4, true)]
        {
            let read = op(start, Call::Read, Some(Reply::Saw(Some(value.into()))));
            let suspects = resumed().advance(vec![read], Moment::NEVER, &[]).unwrap();
            assert_eq!(suspects.is_empty(), is_legal, "a read of {value} at {start}");
        }
    }

    #[test]
    fn a_resumed_reading_certifies_neither_the_record_nor_an_empty_one() {
        let certified = |mut reading: Reading, ops| {
            reading.advance(ops, Moment::NEVER, &[]).unwrap();
            reading.shard.conclude(&Questions::default()).unwrap().0.tally.certified()
        };
        let recorded: OpSetDigest = writes().iter().map(|timed| OpSetDigest::of(timed.op.id)).sum();
        assert_eq!(certified(reading(), writes()), recorded);
        assert!(![recorded, OpSetDigest::default()].contains(&certified(resumed(), Vec::new())));
    }
}
