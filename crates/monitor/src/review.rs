//! Checking a finished run from its record's folder.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::thread;

use record::{Reading, Record};

use crate::shard::Shard;
use crate::{Brief, Findings, Questions, Share};

/// Checks every key on `jobs` threads, and writes the evidence into `evidence`, if that is given.
pub fn review(
    record: &Record,
    brief: &Brief,
    questions: &Questions,
    jobs: u32,
    evidence: Option<&Path>,
) -> io::Result<(Reading, Findings)> {
    let shards: Vec<_> = (0..jobs).map(|_| Mutex::new(Shard::new(*brief))).collect();
    let reading = record.read(jobs as usize, |ops| {
        for timed in ops.drain(..) {
            shards[Share::index_of(timed.key, jobs) as usize]
                .lock()
                .expect("a panic ends the review")
                .add(timed);
        }
    });
    let conclude = |index: usize, shard: Mutex<Shard>| {
        let mut out: Box<dyn Write> = match evidence {
            Some(folder) => {
                fs::create_dir_all(folder)?;
                Box::new(BufWriter::new(File::create(folder.join(crate::evidence_file(index as u32)))?))
            }
            None => Box::new(io::sink()),
        };
        let shard = shard.into_inner().expect("a panic ends the review");
        shard.conclude(reading.streams.clone(), reading.gaps.is_empty(), questions, &mut out)
    };
    let mut findings = Findings::none(brief, questions);
    thread::scope(|scope| {
        let threads: Vec<_> = shards
            .into_iter()
            .enumerate()
            .map(|(index, shard)| scope.spawn(move || conclude(index, shard)))
            .collect();
        threads.into_iter().try_for_each(|thread| {
            findings.merge(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            io::Result::Ok(())
        })
    })?;
    Ok((reading, findings))
}
