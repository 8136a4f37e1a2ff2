//! Finds where two runs first differ.

use std::fmt;

use sim_protocol::TraceRecord;

/// How many of the calls before a difference are shown.
const CONTEXT_CALLS: usize = 5;

#[derive(Debug)]
pub struct Difference {
    /// How many calls the two runs have in common.
    pub index: usize,
    /// The last of those.
    pub context: Vec<TraceRecord>,
    /// Each run's next call, or `None` if it had ended.
    pub calls: [Option<TraceRecord>; 2],
}

/// Compares the calls of two runs that had [`lists_calls`](crate::Config::lists_calls).
pub fn first_difference(first: &[TraceRecord], second: &[TraceRecord]) -> Option<Difference> {
    let index = first.iter().zip(second).take_while(|(one, other)| one.trace == other.trace).count();
    let calls = [first.get(index).cloned(), second.get(index).cloned()];
    let context = first[index.saturating_sub(CONTEXT_CALLS)..index].to_vec();
    calls.iter().any(Option::is_some).then_some(Difference { index, context, calls })
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "The runs differ after {} calls:", self.index)?;
        self.context.iter().try_for_each(|call| writeln!(f, "  both:   {call}"))?;
        let lines = self
            .calls
            .each_ref()
            .map(|call| call.as_ref().map_or("ended".to_owned(), TraceRecord::to_string));
        write!(f, "  first:  {}\n  second: {}", lines[0], lines[1])?;
        if lines[0] == lines[1] {
            write!(
                f,
                "\nThe difference is in the bytes that were written, in the input or in the stack pointer."
            )?;
        }
        Ok(())
    }
}
