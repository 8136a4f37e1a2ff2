//! Reads a finished record's streams in parallel, and keeps their watermarks close together.

use history::Moment;
use parking_lot::Mutex;
use rayon::ScopeFifo;
use record::{Cursor, Record, Summary, Timed};
use verdict::{Analysis, CheckConfig, Questions};

use crate::streaming::arrivals::{Arrivals, Batch, Frontier};
use crate::streaming::traffic::Traffic;

/// About 49,000 operations of registers. Two rounds are in memory at once.
const ROUND_BYTES_A_THREAD: usize = 5 << 20;
const MAX_ROUND_BYTES: usize = 160 << 20;

pub(super) struct Source<'a> {
    readers: Vec<Reader<'a>>,
    spares: Spares,
    /// Whole streams may be missing after this, if the record has no manifest.
    listed_until: Moment,
}

/// One stream, as far as it has been read.
struct Reader<'a> {
    cursor: Cursor<'a>,
    traffic: Traffic,
    /// Batches that have been read and not yet delivered.
    batches: Vec<Batch>,
    /// The stream's watermark before its last read. `watermark` is the one after.
    previous: Moment,
    watermark: Moment,
    summary: Option<Summary>,
}

/// Batches that the shards are done with. Fresh memory would cost a page fault for every 32 operations.
struct Spares {
    batches: Mutex<Vec<Batch>>,
    shards: u32,
}

impl<'a> Source<'a> {
    pub fn new(record: &'a Record, check_config: &CheckConfig, shards: u32) -> Source<'a> {
        let reader = |stream| Reader {
            cursor: record.cursor(stream),
            traffic: Traffic::new(check_config),
            batches: Vec::new(),
            previous: Moment::BEGINNING,
            watermark: Moment::BEGINNING,
            summary: None,
        };
        Source {
            readers: record.streams().into_iter().map(reader).collect(),
            spares: Spares { batches: Mutex::default(), shards },
            listed_until: record.listed_until(),
        }
    }

    /// Reads a round's worth, with a task for each stream.
    pub fn read_on<'s>(&'s mut self, scope: &ScopeFifo<'s>) {
        let open: Vec<_> = self.readers.iter_mut().filter(|reader| reader.is_open()).collect();
        let Some(slowest) = open.iter().map(|reader| reader.watermark).min() else { return };
        let each =
            (ROUND_BYTES_A_THREAD * rayon::current_num_threads()).min(MAX_ROUND_BYTES).div_ceil(open.len());
        // Operations ahead of the slowest stream must be held in memory, so a stream waits until the slowest has
        // reached its previous watermark.
        for reader in open.into_iter().filter(|reader| reader.previous.min(reader.watermark) <= slowest) {
            let spares = &self.spares;
            scope.spawn_fifo(move |_| reader.read(each, spares));
        }
    }

    /// Moves all that has been read to `arrivals`.
    pub fn deliver(&mut self, arrivals: &mut Arrivals) {
        self.readers
            .iter_mut()
            .flat_map(|reader| reader.batches.drain(..))
            .for_each(|batch| arrivals.add(batch));
    }

    pub fn has_ended(&self) -> bool {
        !self.readers.iter().any(Reader::is_open)
    }

    pub fn reuse(&mut self, batches: Vec<Batch>) {
        self.spares.batches.get_mut().extend(batches);
    }

    /// The analysis of each stream's traffic.
    pub fn conclude(self, questions: &Questions) -> impl Iterator<Item = Analysis> {
        self.readers.into_iter().map(|Reader { traffic, summary, .. }| Analysis {
            streams: summary.into_iter().collect(),
            ..traffic.conclude(questions)
        })
    }

    pub fn frontier(&self) -> Frontier {
        let ended = self.readers.iter().filter(|reader| !reader.is_open());
        let gap = ended.map(|reader| reader.watermark).fold(self.listed_until, Moment::min);
        Frontier { watermark: self.readers.iter().map(|reader| reader.watermark).fold(gap, Moment::min), gap }
    }
}

impl Reader<'_> {
    fn is_open(&self) -> bool {
        self.summary.is_none()
    }

    /// Reads about `most` more bytes of operations.
    fn read(&mut self, most: usize, spares: &Spares) {
        let mut read = 0;
        while read < most && self.is_open() {
            let batch = spares.take().fill(|ops| self.summary = self.cursor.advance(ops));
            self.traffic.note(batch.ops());
            read += Timed::footprint_of(batch.ops());
            self.batches.push(batch);
        }
        (self.previous, self.watermark) = (self.watermark, self.cursor.watermark());
    }
}

impl Spares {
    fn take(&self) -> Batch {
        self.batches.lock().pop().unwrap_or_else(|| Batch::new(self.shards))
    }
}
