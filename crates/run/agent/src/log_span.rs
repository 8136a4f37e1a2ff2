//! Timestamps for the bytes of a node's log.
//!
//! A store's own timestamps come in any format or none, from a clock that the nemesis moves. But a log
//! only grows, so its length at a known time dates every byte of it. The node's init appends the store's
//! output as it comes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use history::{NodeId, Time};
use results::{LogSpan, log_index};

/// Samples the logs of one machine's nodes, and records each new span in a file beside the log.
pub struct LogIndexer {
    logs: PathBuf,
    last_sample: Time,
    lengths: BTreeMap<NodeId, u64>,
}

impl LogIndexer {
    pub fn new(logs: PathBuf) -> LogIndexer {
        LogIndexer { logs, last_sample: Time(0), lengths: BTreeMap::new() }
    }

    /// The run's time must have been at least `now` before this call.
    pub fn sample(&mut self, nodes: &[NodeId], now: Time) -> anyhow::Result<()> {
        let by = Time(now.0.max(self.last_sample.0));
        for &node in nodes {
            let length = fs::metadata(self.logs.join(format!("{node}.log")))?.len();
            let dated = self.lengths.entry(node).or_default();
            if length > *dated {
                let log_span = LogSpan { after: self.last_sample, by, bytes: *dated..length };
                let mut file = File::options().create(true).append(true).open(log_index(&self.logs, node))?;
                file.write_all((serde_json::to_string(&log_span)? + "\n").as_bytes())?;
                *dated = length;
            }
        }
        self.last_sample = by;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_span_is_timed_by_the_samples_on_either_side_of_it() {
        let (folder, node) = (tempfile::tempdir().unwrap(), NodeId(0));
        let mut log = File::create(folder.path().join("n1.log")).unwrap();
        let mut log_indexer = LogIndexer::new(folder.path().into());
        for (text, now) in [("one\n", 10), ("", 20), ("", 30), ("two\nthree\n", 40), ("late\n", 35)] {
            log.write_all(text.as_bytes()).unwrap();
            log_indexer.sample(&[node], Time(now)).unwrap();
        }
        let log_span = |after, by, bytes| LogSpan { after: Time(after), by: Time(by), bytes };
        assert_eq!(
            LogSpan::all(folder.path(), node).unwrap(),
            [log_span(0, 10, 0..4), log_span(30, 40, 4..14), log_span(40, 40, 14..19)]
        );
    }
}
