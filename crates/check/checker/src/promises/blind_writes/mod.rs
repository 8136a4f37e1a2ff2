//! Registers with blind writes of unique values: those that converge, and those that expire.
//!
//! No operation reveals the order of two concurrent writes, and these promises don't need it. Each read is judged by
//! itself, against the first operation to end among those that followed its value's write. The certificate is empty.

mod eventual;
mod expiries;
mod restores;
pub(super) mod ttl;

use std::time::Duration;

use history::eventual::{Call, Reply};
use history::{Moment, Value};
use rustc_hash::FxHashMap;

use super::{Indexed, Stop, source_of};

/// An operation that certainly took effect between two moments.
#[derive(Clone, Copy)]
struct Effect<'a> {
    at: Indexed<'a>,
    /// The operation whose end shows that it had.
    shown_by: Indexed<'a>,
    end: Moment,
}

struct Read<'a> {
    at: Indexed<'a>,
    is_settled: bool,
    value: Option<&'a Value>,
    /// The index of its value's write.
    write: Option<usize>,
}

struct Register<'a> {
    /// Those that did not fail. One that need not have taken effect never ends.
    writes: Vec<Effect<'a>>,
    /// The same writes, each ended by the first read of its value, if that is before its own end.
    applied: Vec<Effect<'a>>,
    reads: Vec<Read<'a>>,
}

impl<'a> Register<'a> {
    /// Fails if a read has no write that can have come before it.
    fn of(
        ops: impl Iterator<Item = (Indexed<'a>, &'a Call, Option<&'a Reply>)>,
    ) -> Result<Register<'a>, Stop> {
        let (mut writes, mut reads, mut by_value) = (Vec::new(), Vec::new(), FxHashMap::default());
        for (at, call, reply) in ops {
            match (call, reply) {
                (Call::Write { value }, _) => {
                    by_value.insert(value, (at, writes.len()));
                    let end = if reply.is_some() { at.latest() } else { Moment::NEVER };
                    writes.extend((!at.is_failed()).then_some(Effect { at, shown_by: at, end }));
                }
                (_, Some(Reply::Value(value))) => {
                    reads.push(Read {
                        at,
                        is_settled: *call == Call::SettledRead,
                        value: value.as_ref(),
                        write: None,
                    });
                }
                _ => {}
            }
        }
        let mut applied = writes.clone();
        for read in &mut reads {
            let Some(value) = read.value else { continue };
            let (write, index) = by_value.get(value).copied().unzip();
            source_of(value, write, read.at)?;
            read.write = index;
            if let Some(write) = index.map(|index| &mut applied[index]).filter(|it| read.at.latest() < it.end)
            {
                (write.shown_by, write.end) = (read.at, read.at.latest());
            }
        }
        Ok(Register { writes, applied, reads })
    }

    fn write_of(&self, read: &Read) -> Option<Effect<'a>> {
        read.write.map(|index| self.writes[index])
    }

    fn applied_write_of(&self, read: &Read) -> Option<Effect<'a>> {
        read.write.map(|index| self.applied[index])
    }
}

/// Finds the first effect to end among those that began after a moment.
struct Successors<'a>(Vec<(Moment, Effect<'a>)>);

impl<'a> Successors<'a> {
    fn of(effects: impl IntoIterator<Item = Effect<'a>>) -> Successors<'a> {
        let mut by_start: Vec<_> = effects.into_iter().map(|effect| (effect.at.earliest(), effect)).collect();
        by_start.sort_by_key(|&(start, _)| start);
        for next in (1..by_start.len()).rev() {
            by_start[next - 1].1 = std::cmp::min_by_key(by_start[next - 1].1, by_start[next].1, |it| it.end);
        }
        Successors(by_start)
    }

    fn first_after(&self, moment: Moment) -> Option<Effect<'a>> {
        self.0.get(self.0.partition_point(|&(start, _)| start <= moment)).map(|&(_, effect)| effect)
    }
}

fn after(moment: Moment, length: Duration) -> Moment {
    Moment(moment.0 + length.as_nanos() as i128)
}

fn between(from: Moment, until: Moment) -> Duration {
    Duration::from_nanos((until.0 - from.0).clamp(0, u64::MAX.into()) as u64)
}
