//! Takes the processor from a thread that waits for another in a loop with no call, at the same point in every replay.
//!
//! Only real CPU time shows that a thread has stopped trapping, and the instruction at which that is noticed is random. So
//! the thread is single-stepped, which it can't observe, to see whether its registers and all that it has written come
//! back to what they were. If so it is in an exact cycle, and would never leave that by itself. Each state of the cycle is
//! as good as another, so it is stepped to the one with the least hash, and put to sleep there.
//!
//! Nothing here draws a number or changes the trace until that state is reached. A loop that is no exact cycle, as when it
//! counts its turns, runs on until the limit on CPU time ends the simulation.

use std::collections::BTreeMap;
use std::time::Duration;

use sim_protocol::Failure;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::clock::MILLISECOND;
use crate::context::USER_FLAGS;
use crate::memory::Backing;
use crate::{Context, Kernel};

/// How often the host interrupts a thread that does not trap, in the thread's CPU time.
pub const TICK: Duration = Duration::from_millis(4);
pub const TRAP_FLAG: u64 = 0x100;
/// A search follows so many instructions for each tick so far, which adds about a quarter to a long computation at first.
const STEPS_PER_TICK: u64 = 256;
const MAX_STEPS: u64 = 1 << 16;
pub const MAX_INSTRUCTION_BYTES: u64 = 15;
/// A thread that is found in a cycle sleeps for 1 ms, and twice as long each further time, up to 2 to this power.
const MAX_DOUBLINGS: u32 = 4;

/// What is known of the running thread since its last trap.
#[derive(Default)]
pub struct BusyThread {
    ticks: u64,
    search: Option<Box<Search>>,
}

impl BusyThread {
    /// Another begins at a later tick.
    pub fn end_search(&mut self) {
        self.search = None;
    }
}

struct Search {
    start: Context,
    /// What each byte that may have been written was at the start.
    written: BTreeMap<u64, u8>,
    steps: u64,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Closing {
        max_steps: u64,
    },
    /// A second lap, until `steps` has this value.
    Ranking {
        last_step: u64,
        least: u64,
    },
    Approaching {
        least: u64,
        last_step: u64,
    },
}

impl Kernel {
    pub(crate) fn on_tick(&mut self) {
        self.busy_thread.ticks += u64::from(self.busy_thread.search.is_none());
        if self.busy_thread.ticks > self.spin_limit_in_ticks() {
            return self.end_for_spinning();
        }
        if let BusyThread { ticks, search: search @ None } = &mut self.busy_thread
            && ticks.is_power_of_two()
        {
            let stage = Stage::Closing { max_steps: (*ticks * STEPS_PER_TICK).min(MAX_STEPS) };
            let start = self.threads[self.current.thread].context.clone();
            *search = Some(Box::new(Search { start, written: BTreeMap::new(), steps: 0, stage }));
        }
        if let Some(search) = self.busy_thread.search.take() {
            self.take_step(search);
        }
    }

    /// Returns `false` if the thread was not being single-stepped.
    pub(crate) fn on_step(&mut self) -> bool {
        let Some(mut search) = self.busy_thread.search.take() else { return false };
        search.steps += 1;
        search.stage = match search.stage {
            Stage::Closing { .. } if self.is_back_at_start(&search) => {
                Stage::Ranking { last_step: 2 * search.steps, least: u64::MAX }
            }
            Stage::Closing { max_steps } if search.steps >= max_steps => return true,
            Stage::Ranking { last_step, least } => match least.min(self.hash_of_state(&search)) {
                least if search.steps < last_step => Stage::Ranking { last_step, least },
                least => Stage::Approaching { least, last_step: 2 * last_step },
            },
            Stage::Approaching { least, .. } if self.hash_of_state(&search) == least => {
                self.leave_cycle();
                return true;
            }
            Stage::Approaching { last_step, .. } if search.steps >= last_step => return true,
            stage => stage,
        };
        self.take_step(search);
        true
    }

    /// Lets the thread execute one instruction, or else gives the search up.
    fn take_step(&mut self, mut search: Box<Search>) {
        let Context { rip, registers, fs, .. } = &self.thread().context;
        let Some(area) =
            self.space().layout.areas.at(*rip).filter(|area| !matches!(area.backing, Backing::Stubs))
        else {
            return;
        };
        let code = self
            .read_bytes(*rip, (area.range.end - rip).min(MAX_INSTRUCTION_BYTES) as usize)
            .unwrap_or_default();
        let Some(stores) = sim_loader::stores(&code, *rip, registers, *fs) else { return };
        for (address, length) in stores {
            let Ok(bytes) = self.read_bytes(address, length) else { return };
            (address..)
                .zip(bytes)
                .for_each(|(address, byte)| _ = search.written.entry(address).or_insert(byte));
        }
        self.context().flags |= TRAP_FLAG;
        self.busy_thread.search = Some(search);
    }

    fn written_bytes(&self, search: &Search) -> Vec<u8> {
        search
            .written
            .keys()
            .filter_map(|&address| self.read_array(address).ok())
            .map(|[byte]| byte)
            .collect()
    }

    fn is_back_at_start(&self, search: &Search) -> bool {
        let (now, start) = (&self.thread().context, &search.start);
        (now.rip, now.registers, now.flags & USER_FLAGS)
            == (start.rip, start.registers, start.flags & USER_FLAGS)
            && now.export_vector_state() == start.export_vector_state()
            && self.written_bytes(search).iter().eq(search.written.values())
    }

    /// The flags are left out, since makers differ in those that an instruction leaves undefined.
    fn hash_of_state(&self, search: &Search) -> u64 {
        let context = &self.thread().context;
        let registers = context.registers.map(u64::to_le_bytes);
        let hash = xxh3_64(
            &[registers.as_flattened(), &context.export_vector_state(), &self.written_bytes(search)].concat(),
        );
        xxh3_64_with_seed(&context.rip.to_le_bytes(), hash)
    }

    /// Each finding of a cycle takes about two ticks. They are counted and not timed, so that a cycle which no thread
    /// ever breaks ends every replay at the same point.
    fn leave_cycle(&mut self) {
        self.settle_after_trap();
        self.tick();
        self.record("a busy wait", [0; 6], 0);
        self.counters.busy_waits += 1;
        // Each finding is costly, and a stalled thread may be what this one waits for.
        self.end_stalls(self.current.node);
        let thread = self.thread_mut();
        let (cycles, delay) = (thread.cycles, MILLISECOND << thread.cycles.min(MAX_DOUBLINGS));
        thread.cycles += 1;
        if 2 * u64::from(cycles) > self.spin_limit_in_ticks() {
            self.end_for_spinning();
        }
        self.suspend(self.current.thread, self.now + delay);
    }

    fn spin_limit_in_ticks(&self) -> u64 {
        (self.config.spin_limit.as_micros() / TICK.as_micros()) as u64
    }

    fn end_for_spinning(&mut self) {
        let (node, program) = self.whereabouts();
        let (address, limit) = (self.thread().context.rip, self.config.spin_limit);
        self.end_with(Failure::Spin { node, program, address, limit });
    }
}
