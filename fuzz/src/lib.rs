//! What the targets for history files do first.

use std::io::Cursor;

use history::{Error, Op, Summary};

/// Handing each tiny input to other threads would take far longer than reading it.
pub fn stay_on_this_thread() {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
}

/// `None` if it is malformed. No other failure is possible in memory.
pub fn read(bytes: &[u8]) -> Option<(Summary, Vec<(String, Op)>)> {
    let mut ops = Vec::new();
    let summary = history::read(Cursor::new(bytes), |entry| {
        ops.push((entry.key.to_owned(), entry.op.clone()));
        Ok(())
    });
    match summary {
        Ok(summary) => Some((summary, ops)),
        Err(Error::Malformed { .. }) => None,
        Err(Error::Io(error)) => panic!("{error}"),
    }
}
