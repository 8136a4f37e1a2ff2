//! The stacks of a hung store's threads and goroutines, on x86-64.
//!
//! A debugger would have to be installed on every machine, and Go prints its goroutines only as it dies. So this unwinds a
//! process from outside, and the process runs on. Nothing here does I/O, and no verdict depends on it.

mod goroutines;
mod programs;
mod unwind;

use std::collections::BTreeMap;
use std::fmt::Write;

use serde::{Deserialize, Serialize};

use crate::programs::Programs;

/// What can be learnt of a process only while its threads are stopped, or from inside its namespaces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub pid: i32,
    pub name: String,
    /// The text of `/proc/PID/maps`.
    pub maps: String,
    pub threads: Vec<Thread>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Thread {
    pub id: i32,
    pub name: String,
    /// As in "running" or "sleeping in futex_wait".
    pub state: String,
    /// `None` if the thread could not be stopped, as when it waits for a disk.
    pub registers: Option<Registers>,
    /// The words from the stack pointer on, if the thread was running and so has changed them since.
    pub top_of_stack: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registers {
    pub instruction: u64,
    pub stack: u64,
    pub frame: u64,
}

/// A process as it is now. All of it may be a hostile store's invention.
pub trait Process {
    fn read(&self, address: u64, buffer: &mut [u8]) -> bool;
    /// A file that it has mapped.
    fn file(&self, path: &str) -> Option<Vec<u8>>;

    fn word_at(&self, address: u64) -> Option<u64> {
        let mut bytes = [0; 8];
        self.read(address, &mut bytes).then_some(u64::from_le_bytes(bytes))
    }
}

/// Each distinct stack once, innermost frame first, after the threads or the number of goroutines that have it.
pub fn describe(sample: &Sample, process: &impl Process) -> String {
    let (programs, mut threads) = (Programs::new(&sample.maps, process), BTreeMap::<_, Vec<_>>::new());
    for thread in &sample.threads {
        threads.entry(unwind::frames(thread, &programs, process)).or_default().push(thread);
    }
    let mut text = format!("process {} ({})\n", sample.pid, sample.name.escape_debug());
    let mut add = |owners: String, frames: &[u64]| {
        let frames = frames
            .iter()
            .map(|&address| format!("    {}\n", programs.describe(address).replace(char::is_control, " ")));
        write!(text, "\n{owners}{}", String::from_iter(frames)).ok();
    };
    let mut threads = Vec::from_iter(threads);
    threads.sort_by_key(|(_, owners)| owners[0].id);
    for (frames, owners) in &threads {
        let line = |it: &&Thread| format!("  thread {} ({}), {}\n", it.id, it.name.escape_debug(), it.state);
        add(owners.iter().map(line).collect(), frames);
    }
    for (frames, count) in goroutines::stacks(&programs, process) {
        add(format!("  {count} waiting goroutine{}\n", if count == 1 { "" } else { "s" }), &frames);
    }
    text
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Has this test's own program, perhaps damaged, and memory in which every word points into that or into itself.
    struct Hostile(Vec<u8>);

    impl Process for Hostile {
        fn read(&self, address: u64, buffer: &mut [u8]) -> bool {
            let word = (address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 42).to_le_bytes();
            buffer.iter_mut().zip(word.iter().cycle()).for_each(|(to, byte)| *to = *byte);
            true
        }

        fn file(&self, _: &str) -> Option<Vec<u8>> {
            Some(self.0.clone())
        }
    }

    #[test]
    fn no_memory_program_or_list_of_mappings_makes_it_panic_or_go_on() {
        let program = std::fs::read("/bin/sh").unwrap();
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for round in 0..200 {
            let mut maps = b"00000000-00400000 r-xp 00000000 08:01 7 /a b\nfffffffffffff000-ffffffffffffffff r-xp fffffffffffffff0 0:0 0 /c\n".to_vec();
            let mut damaged = program.clone();
            for bytes in [&mut maps, &mut damaged].into_iter().filter(|_| round > 0) {
                for _ in 0..bytes.len().div_ceil(500) {
                    let index = random.random_range(0..bytes.len());
                    bytes[index] = random.random();
                }
            }
            let thread = |id| {
                let mut any = || {
                    [random.random_range(0..0x20000), u64::MAX - random.random_range(0..9)]
                        [random.random_range(0..2)]
                };
                let registers = Some(Registers { instruction: any(), stack: any(), frame: any() });
                Thread {
                    id,
                    name: "\n".into(),
                    state: "running".into(),
                    registers,
                    top_of_stack: vec![any(); 3],
                }
            };
            let (maps, threads) =
                (String::from_utf8_lossy(&maps).into_owned(), (0..20).map(thread).collect());
            let text = describe(&Sample { pid: 2, name: "db".into(), maps, threads }, &Hostile(damaged));
            assert_eq!(text.matches("\n  thread ").count(), 20);
        }
    }
}
