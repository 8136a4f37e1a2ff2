//! Finds the goroutines that are not running, which are all that a hung Go program has.
//!
//! A stripped program does not say where its runtime lists them. But each one's descriptor is on the heap, and has begun with
//! the same fields since Go 1.4: the bounds of its stack, and later its saved registers with a pointer to itself.

use std::collections::BTreeMap;

use crate::Process;
use crate::programs::Programs;
use crate::unwind::MAX_FRAMES;

/// Indexes of a descriptor's words.
const STACK_LOW: usize = 0;
const STACK_HIGH: usize = 1;
const STACK_POINTER: usize = 7;
const INSTRUCTION: usize = 8;
const ITSELF: usize = 9;
/// It moved from the second of these to the first in Go 1.25. The other word is 0.
const FRAME_POINTER: [usize; 2] = [12, 13];
const WORDS: usize = 14;

const CHUNK_BYTES: usize = 1 << 20;
const MAX_CHUNKS: usize = 4096;

/// Each distinct stack, with the number of goroutines that have it.
pub fn stacks(programs: &Programs, process: &impl Process) -> BTreeMap<Vec<u64>, usize> {
    let (mut stacks, mut buffer) = (BTreeMap::new(), vec![0; CHUNK_BYTES]);
    if !programs.is_go() {
        return stacks;
    }
    let chunks = programs
        .heaps
        .iter()
        .flat_map(|heap| heap.clone().step_by(CHUNK_BYTES).map(|start| (start, heap.end)));
    for (start, end) in chunks.take(MAX_CHUNKS) {
        let chunk = &mut buffer[..(end - start).min(CHUNK_BYTES as u64) as usize];
        if !process.read(start, chunk) {
            continue;
        }
        for (address, word) in (start..end).step_by(8).zip(chunk.as_chunks().0) {
            let descriptor = address.wrapping_sub(8 * ITSELF as u64);
            if u64::from_le_bytes(*word) == descriptor
                && let Some(frames) = frames_of(descriptor, programs, process)
            {
                *stacks.entry(frames).or_default() += 1;
            }
        }
    }
    stacks
}

/// `None` if that is no goroutine, or one that has ended or not begun.
fn frames_of(descriptor: u64, programs: &Programs, process: &impl Process) -> Option<Vec<u64>> {
    let mut words = [[0; 8]; WORDS];
    process.read(descriptor, words.as_flattened_mut()).then_some(())?;
    let words = words.map(u64::from_le_bytes);
    let used = words[STACK_POINTER]..words[STACK_HIGH];
    (words[STACK_LOW]..used.end).contains(&used.start).then_some(())?;
    // The saved frame pointer of a function with no variables is just below its stack pointer's word.
    let is_frame = |frame: &u64| (used.start.saturating_sub(8)..used.end).contains(frame);
    let first = FRAME_POINTER.into_iter().map(|index| words[index]).find(is_frame);
    let pointers = std::iter::successors(first, |&frame| {
        process.word_at(frame).filter(|next| *next > frame && is_frame(next))
    });
    let returns = pointers.map_while(|frame| process.word_at(frame.checked_add(8)?));
    let calls = [words[INSTRUCTION]].into_iter().chain(returns).map(|address| address.wrapping_sub(1));
    let frames = Vec::from_iter(calls.take_while(|&address| programs.is_code(address)).take(MAX_FRAMES));
    let innermost = programs.place_of(*frames.first()?)?.function;
    (frames.len() > 1 && !["runtime.goexit", "runtime.mstart"].iter().any(|name| innermost.starts_with(name)))
        .then_some(frames)
}
