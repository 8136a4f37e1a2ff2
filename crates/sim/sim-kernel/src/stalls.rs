//! The `thread-stall` fault: single threads of a store stand still for long, while its other threads run.
//!
//! The scheduler's own [stalls](crate::memory) end within 2 ms, so they can't span a request of a light load, let alone an
//! election. These can, and so they are a fault, which the nemesis injects and heals.
//!
//! A thread stalls at a *site*: an atomic instruction, or one side of a call. Every site gets the same share of the time,
//! however often it is passed. So a rare one, as in a checkpoint or a change of leader, stalls at many of its passes, and a hot
//! one at few. Two things keep the store working meanwhile, since a race needs another thread to get ahead: a thread rests
//! between two stalls, and a site that was seen to hold a lock gets only short ones. journal/thread-stalls.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use sim_protocol::{NodeIndex, Role, StallCount};

use crate::Kernel;
use crate::clock::{NEVER, Nanos};
use crate::context::RSP;
use crate::process::Pid;
use crate::random::log_uniform;

/// A site has a thread stalled at it for about one part in so many of the time.
const SITE_DIVISOR: u64 = 4;
/// A site stalls at no more than one in so many passes, so that a rare path stalls at another place each time.
const PASSES_PER_STALL: u64 = 4;
/// A thread rests for so many times the length of its stall.
const REST_FACTOR: u64 = 2;
/// A site is rare if it was not passed for so long. It may stall a thread that owes up to so many of the longest stalls' rest.
const RARE_GAP: Nanos = 300_000_000;
const RESERVE_FOR_RARE_SITES: u64 = 4;
/// The shortest stall is the longest, halved so many times.
const HALVINGS: u32 = 4;
/// A stall with a lock held is shorter by this factor.
const LOCKED_DIVISOR: u64 = 16;
/// That holds for only so many stalls, since a thread may have taken the lock just after its stall.
const SHORT_STALLS: u8 = 8;
/// A stack pointer that is further than this from the thread's first is taken to be on another stack, such as a goroutine's.
const MAX_DEPTH: u64 = 64 << 10;
const CALLER_WORDS: usize = 4;
const MAX_SITES: usize = 1 << 16;
/// The value of a contended mutex, in glibc and in Rust's library.
const CONTENDED: u32 = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Point {
    #[default]
    Atomic,
    BeforeCall,
    AfterCall,
}

/// A library's function has one address for all of its callers, and the depth of the stack tells most of those apart.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Site {
    address: u64,
    depth: u32,
    /// The sum of the addresses of code near the top of the stack, among which a small function has its return address.
    caller: u64,
    call: u32,
    point: Point,
}

#[derive(Default)]
struct SiteHistory {
    /// By the clock of [`NodeStalls::time_in_force`].
    last_passed: Option<Nanos>,
    /// How many more of its stalls are short, since one was seen to hold a lock.
    short_stalls: u8,
}

#[derive(Default)]
pub struct NodeStalls {
    /// 0 unless the fault is in force.
    longest: Nanos,
    injected_at: Nanos,
    /// For how long it was in force before that.
    earlier_time: Nanos,
    sites: BTreeMap<Site, SiteHistory>,
}

impl NodeStalls {
    pub fn is_in_force(&self) -> bool {
        self.longest > 0
    }

    /// Whether the fault is in force, and has seen the instruction run for more than one caller.
    pub fn has_several_callers(&self, address: u64) -> bool {
        let first = |address| Site { address, ..Site::default() };
        self.is_in_force() && self.sites.range(first(address)..first(address + 1)).nth(1).is_some()
    }

    fn time_in_force(&self, now: Nanos) -> Nanos {
        self.earlier_time + if self.is_in_force() { now - self.injected_at } else { 0 }
    }
}

#[derive(Default)]
pub struct ThreadStall {
    /// Nothing wakes the thread before this time, not even a signal.
    pub until: Nanos,
    rests_until: Nanos,
    /// Where it last stalled, until it next waits. A lock that it hands over before then was held there.
    site: Option<Site>,
    /// When it began its wait for a futex, if that is a mutex.
    contends_since: Option<Nanos>,
    stack_top: Option<u64>,
    /// The address of a breakpoint that is to be set again at its next trap.
    pub shared_site: Option<u64>,
}

impl Kernel {
    /// Injects the fault, or heals it if `longest` is 0. It stays in force across restarts.
    pub(crate) fn set_stalls(&mut self, index: NodeIndex, longest: Nanos) {
        let node = &mut self.nodes[index];
        let earlier_time = node.stalls.time_in_force(self.now);
        (node.stalls.longest, node.stalls.injected_at, node.stalls.earlier_time) =
            (longest, self.now, earlier_time);
        if longest > 0 {
            node.state.stalls = StallCount::default();
        }
        self.end_stalls(index);
    }

    pub(crate) fn end_stalls(&mut self, node: NodeIndex) {
        for pid in self.live_processes(node) {
            for id in self.processes[pid].threads.clone() {
                let stall = &mut self.threads[id].stall;
                stall.rests_until = 0;
                if stall.until > self.now {
                    stall.until = self.now;
                    self.wake(id);
                }
            }
        }
    }

    /// Returns whether the current thread now stalls.
    #[inline]
    pub(crate) fn may_stall(&mut self, point: Point, call: u32) -> bool {
        self.node().stalls.is_in_force() && self.draw_stall(point, call)
    }

    fn draw_stall(&mut self, point: Point, call: u32) -> bool {
        if self.guests[&self.process().guest].role != Role::Store {
            return false;
        }
        let top = self.read_array::<{ 8 * CALLER_WORDS }>(self.thread().context.registers[RSP]);
        let words = top.iter().flat_map(|bytes| bytes.as_chunks().0).map(|word| u64::from_le_bytes(*word));
        let caller = words.filter(|word| self.sites_at(*word).is_some()).fold(0, u64::wrapping_add);
        let (now, id) = (self.now, self.current.thread);
        let (thread, node) = (&mut self.threads[id], &mut self.nodes[self.current.node]);
        let (stack, random) = (thread.context.registers[RSP], &mut self.random.schedule);
        let top = *thread.stall.stack_top.get_or_insert(stack);
        let depth = if top.abs_diff(stack) < MAX_DEPTH { top.wrapping_sub(stack) as u32 } else { 0 };
        let site = Site { address: thread.context.rip, depth, caller, call, point };

        let (time, longest) = (node.stalls.time_in_force(now), node.stalls.longest);
        if node.stalls.sites.len() >= MAX_SITES {
            node.stalls.sites.clear();
        }
        let history = node.stalls.sites.entry(site).or_default();
        let gap = history.last_passed.replace(time).map_or(NEVER, |last| time - last);
        let reserve = if gap > RARE_GAP { RESERVE_FOR_RARE_SITES * longest } else { 0 };
        if thread.stall.rests_until > now + reserve {
            return false;
        }
        let drawn = (longest * log_uniform(random, 8 - HALVINGS..8)) >> 8;
        if random.random_range(0..=drawn * SITE_DIVISOR) >= gap.min(drawn * SITE_DIVISOR / PASSES_PER_STALL) {
            return false;
        }

        let length = if history.short_stalls > 0 { drawn / LOCKED_DIVISOR } else { drawn };
        history.short_stalls = history.short_stalls.saturating_sub(1);
        thread.stall.rests_until = thread.stall.rests_until.max(now) + (1 + REST_FACTOR) * length;
        (thread.stall.until, thread.stall.site) = (now + length, Some(site));
        let count = &mut node.state.stalls;
        (count.stalls, count.longest) = (count.stalls + 1, count.longest.max(Duration::from_nanos(length)));
        self.suspend(id, now + length);
        true
    }

    /// The current thread is about to wait for a futex that has this value.
    pub(crate) fn note_futex_wait(&mut self, value: u32) {
        self.thread_mut().stall.contends_since = (value == CONTENDED).then_some(self.now);
    }

    /// The current thread wakes a futex's `waiter`.
    pub(crate) fn note_futex_wake(&mut self, waiter: Pid) {
        let Some(ThreadStall { site: Some(site), until, .. }) =
            self.threads.get(self.current.thread).map(|it| &it.stall)
        else {
            return;
        };
        if self.threads[waiter].stall.contends_since.is_some_and(|since| since < *until)
            && let Some(history) = self.nodes[self.current.node].stalls.sites.get_mut(site)
        {
            history.short_stalls = SHORT_STALLS;
        }
    }

    /// The current thread is about to block.
    pub(crate) fn forget_stall(&mut self) {
        self.thread_mut().stall.site = None;
    }
}
