//! One reading of the record, as far as it has come.

use std::io::{self, Write};
use std::path::Path;

use analysis::streaming::{Arrivals, Batch, Frontier, LiveCheck, Suspect, checkpoint};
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
    pub fn new(settings: &Settings, evidence: Evidence, spill: &Path) -> Reading {
        Reading {
            shard: LiveCheck::new(settings.check_config, settings.share, evidence, spill),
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
