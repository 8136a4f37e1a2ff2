//! Operations that wait for the watermark to pass them.
//!
//! They stay in the batches that they came in, and only small tickets move. An operation is 128 bytes, and a
//! round of them is larger than a core's cache, so each pass that copies them counts.

use history::Moment;
use record::Timed;

use crate::keys::nanos;

#[derive(Default)]
pub(crate) struct Arrivals {
    batches: Vec<Batch>,
}

struct Batch {
    ops: Vec<Timed>,
    /// One for each operation that has not been handed out.
    tickets: Vec<Ticket>,
}

struct Ticket {
    key: u64,
    earliest: i64,
    index: usize,
}

/// An operation whose turn has come, with copies of what it is sorted by.
pub(crate) struct Due<'a> {
    pub key: u64,
    pub earliest: i64,
    pub timed: &'a Timed,
}

impl Arrivals {
    pub fn add(&mut self, ops: Vec<Timed>) {
        if ops.is_empty() {
            return;
        }
        let ticket = |(index, timed): (usize, &Timed)| Ticket {
            key: timed.key,
            earliest: nanos(timed.op.earliest()),
            index,
        };
        self.batches.push(Batch { tickets: ops.iter().enumerate().map(ticket).collect(), ops });
    }

    pub fn len(&self) -> usize {
        self.batches.iter().map(|batch| batch.tickets.len()).sum()
    }

    /// Those that began before `watermark`. Each is handed out once.
    pub fn take_before(&mut self, watermark: Moment) -> Vec<Due<'_>> {
        let mut due = Vec::with_capacity(self.len());
        for Batch { ops, tickets } in &mut self.batches {
            let ops = &*ops;
            let passed = tickets.extract_if(.., |ticket| Moment(ticket.earliest.into()) < watermark);
            due.extend(passed.map(|Ticket { key, earliest, index }| Due {
                key,
                earliest,
                timed: &ops[index],
            }));
        }
        due
    }

    /// Frees the batches that have nothing left to hand out.
    pub fn sweep(&mut self) {
        self.batches.retain(|batch| !batch.tickets.is_empty());
    }
}
