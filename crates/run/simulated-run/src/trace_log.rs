//! The trace's hash at each step of virtual time, by which a replay finds where it parted from its run.
//!
//! Each line has the time in seconds, the number of calls so far, and the hash.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use sim_cluster::Cluster;
use tracing::{Level, enabled, trace};
use verdict::RunDir;

use crate::FOLDER;

const FILE: &str = "trace.txt";
const CALLS: &str = "calls";
pub(crate) const STEP: Duration = Duration::from_millis(100);

pub(crate) struct TraceLog(BufWriter<File>);

impl TraceLog {
    pub fn create(run_dir: &RunDir) -> io::Result<TraceLog> {
        Ok(TraceLog(BufWriter::new(File::create_new(run_dir.folder().join(FOLDER).join(FILE))?)))
    }

    pub fn append(&mut self, time: Duration, cluster: &Cluster) -> io::Result<()> {
        cluster.take_calls().iter().for_each(|call| trace!(target: CALLS, "{call} {:016x}", call.trace));
        writeln!(self.0, "{:.1} {} {}", time.as_secs_f64(), cluster.counters().calls, hash_of(cluster))
    }
}

/// Whether the log is to have every call of every guest, as with `FAULTLINE_LOG=calls=trace`. That changes no hash.
pub(crate) fn lists_calls() -> bool {
    enabled!(target: CALLS, Level::TRACE)
}

pub(crate) fn hash_of(cluster: &Cluster) -> String {
    format!("{:016x}", cluster.trace())
}

pub(crate) fn lines(run_dir: &RunDir) -> io::Result<impl Iterator<Item = String>> {
    let file = history::open_in(run_dir.folder(), Path::new(FOLDER).join(FILE))?;
    Ok(BufReader::new(file).lines().map_while(Result::ok))
}
