//! The hash that shows whether two runs were the same.

use std::time::Duration;

use sim_protocol::TraceRecord;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Kernel;
use crate::context::RSP;

#[derive(Default)]
pub struct Trace {
    pub hash: u64,
    /// Those since the last report, if the configuration asks for them.
    pub records: Vec<TraceRecord>,
}

impl Trace {
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.hash = xxh3_64_with_seed(bytes, self.hash);
    }
}

impl Kernel {
    /// Adds a call or a trap of the current thread, which may have ended in it. The stack pointer shows a difference in
    /// the guest's own path long before a result does.
    pub(crate) fn record(&mut self, name: &str, arguments: [u64; 6], result: u64) {
        let context = self.threads.get(self.current.thread).map(|thread| &thread.context);
        let (instruction, stack) = context.map_or((0, 0), |context| (context.rip, context.registers[RSP]));
        let words = [self.now, self.current.thread.0.into(), result, instruction, stack];
        self.trace.add_bytes(words.map(u64::to_le_bytes).as_flattened());
        self.trace.add_bytes(name.as_bytes());
        if self.config.lists_calls {
            self.trace.records.push(TraceRecord {
                time: Duration::from_nanos(self.now),
                node: self.current.node,
                thread: self.current.thread.0,
                name: name.to_owned(),
                arguments,
                result: result as i64,
                instruction,
                trace: self.trace.hash,
            });
        }
    }
}
