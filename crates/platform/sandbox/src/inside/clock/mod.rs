//! Per-node clocks that work for any binary.
//!
//! Preloading a library misses static programs and all of Go, and time namespaces leave the wall clock alone.
//! But every runtime reads the time through the vDSO. So init traps each `exec` in the node and points the
//! new program's vDSO at a shim, which adds an offset from a page that they all share. A jump is then one
//! store to that page, and the shim writes back the time that it gave the store, as evidence. The rate of the
//! monotonic clock is changed in the same way.

mod page;
#[cfg(target_arch = "x86_64")]
mod rearm;
#[cfg(target_arch = "x86_64")]
mod shim;
#[cfg_attr(not(target_arch = "x86_64"), path = "unsupported.rs")]
mod trap;
#[cfg(target_arch = "x86_64")]
mod unconverted;
#[cfg(target_arch = "x86_64")]
mod vdso;
#[cfg(target_arch = "x86_64")]
mod waits;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use node_model::clocks::{self, Rate, Witnessed};
use node_model::drift;

pub use self::page::STATE as SHARED_PAGE;
use self::page::{Clocks, Page};
use self::trap::Trapper;
use super::processes;
use super::seccomp::Call;
use super::tracer::Tracer;
use crate::channel::Observation;
use crate::{Clock, Evidence, State};

/// The most that a pause is lengthened, for a timer that fired early during it.
const LONGEST_CATCHING_UP: Duration = Duration::from_secs(5);

pub struct NodeClock {
    page: Page,
    trapper: Trapper,
    setting: Clock,
    /// `None` if the monotonic clock is left alone.
    rate: Option<Rate>,
    next_jump: Option<Instant>,
    witnessed: Witnessed,
    /// The generation of the page in which the store was last seen to read a clock.
    witnessed_generation: u64,
    #[cfg(target_arch = "x86_64")]
    timers: unconverted::Timers,
    /// How many programs could not be given the shim since the clock was last set, and the last reason.
    escapes: Option<(u32, String)>,
}

/// Which deadlines to move, and how far init may disturb the store for it.
#[derive(Clone, Copy)]
pub struct Pass {
    pub clocks: Clocks,
    /// Whether the store has yet to be given `clocks`.
    pub is_forecast: bool,
    pub reach: Reach,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// No thread of a paused store may wake, so only a `timerfd` can be set.
    Descriptors,
    /// At the end of a pause, a thread can be changed but not run.
    Threads,
    All,
}

impl NodeClock {
    pub fn new(variable_rate: bool) -> Result<NodeClock> {
        let trapper = Trapper::new()?;
        Ok(NodeClock {
            page: Page::create(trapper.code(), variable_rate)?,
            trapper,
            setting: Clock::True,
            rate: variable_rate.then(Rate::default),
            next_jump: None,
            witnessed: Witnessed::default(),
            witnessed_generation: 0,
            #[cfg(target_arch = "x86_64")]
            timers: Default::default(),
            escapes: None,
        })
    }

    /// The seccomp filter for clock calls. A call that it neither traps nor allows falls through to the next
    /// filter.
    pub fn filter(&self) -> Vec<libc::sock_filter> {
        trap::filter(self.rate.is_some())
    }

    /// Call it when the node's [uptime](super::uptime) has been reset.
    pub fn note_reboot(&mut self) {
        self.page.note_reboot();
    }

    /// The nanoseconds by which a slow rate has left the monotonic clock behind.
    pub fn time_lost(&self) -> i64 {
        let now = page::monotonic_now();
        (now - self.page.drift().reading(now)).max(0)
    }

    pub fn next_jump(&self) -> Option<Instant> {
        self.next_jump
    }

    pub fn jump_if_due(&mut self, store: State, tracer: &mut Tracer) {
        if let Clock::Strobe { millis, period } = self.setting
            && self.next_jump.is_some_and(|due| due <= Instant::now())
        {
            self.collect_witness();
            self.jump(if self.page.offset() == 0 { nanos(millis) } else { 0 }, store, tracer);
            self.next_jump = Some(Instant::now() + period);
        }
    }

    fn jump(&mut self, offset: i64, store: State, tracer: &mut Tracer) {
        self.change(Clocks { offset, ..self.page.clocks() }, store, tracer, |page| page.set_offset(offset));
    }

    /// Changes the clocks to about `forecast`, and moves the deadlines of the waits and timers that are under way.
    fn change(
        &mut self,
        forecast: Clocks,
        store: State,
        tracer: &mut Tracer,
        change: impl FnOnce(&mut Page),
    ) {
        let reach = if store == State::Paused { Reach::Descriptors } else { Reach::All };
        self.trapper.rearm(Pass { clocks: forecast, is_forecast: true, reach }, &self.page, tracer);
        change(&mut self.page);
        self.rearm(reach, tracer);
    }

    fn rearm(&mut self, reach: Reach, tracer: &mut Tracer) {
        self.trapper.rearm(
            Pass { clocks: self.page.clocks(), is_forecast: false, reach },
            &self.page,
            tracer,
        );
    }

    /// Moves the deadlines that could not be moved while the store was paused.
    pub fn around_resume<T>(&mut self, tracer: &mut Tracer, resume: impl FnOnce() -> T) -> T {
        std::thread::sleep(self.trapper.catching_up(&self.page).min(LONGEST_CATCHING_UP));
        self.rearm(Reach::Threads, tracer);
        let outcome = resume();
        self.rearm(Reach::All, tracer);
        outcome
    }

    pub fn set(&mut self, setting: Clock, store: State, tracer: &mut Tracer) -> Result<()> {
        let (millis, period) = clocks::offset_and_period(setting)?;
        self.jump(nanos(millis), store, tracer);
        self.next_jump = period.map(|period| Instant::now() + period);
        (self.setting, self.witnessed, self.escapes) = (setting, Witnessed::default(), None);
        self.witnessed_generation = 0;
        self.note_change();
        Ok(())
    }

    pub fn probe(&mut self, expected: Clock, store: State) -> Result<Observation> {
        if expected != self.setting {
            return Ok(Evidence::unconfirmed(format!("the clock is set to {:?}", self.setting)).into());
        }
        let processes = processes::list_processes()?;
        if let Some(escape) = self.find_escape(&processes).filter(|_| expected != Clock::True) {
            return Ok(Evidence::unconfirmed(escape).into());
        }
        self.collect_witness();
        Ok(self.witnessed.probe(
            expected,
            &store,
            &format!("{} under the shim", processes::describe(&processes)),
        ))
    }

    pub fn set_rate(&mut self, percent: i32, store: State, tracer: &mut Tracer) -> Result<()> {
        self.rate.as_mut().context("the node's clock rate was not made variable")?.set(percent)?;
        let drift = self.page.drift().changed(page::monotonic_now(), percent);
        self.change(Clocks { drift, ..self.page.clocks() }, store, tracer, |page| {
            page.change_drift(|drift, now| drift.changed(now, percent))
        });
        self.note_change();
        self.escapes = None;
        Ok(())
    }

    pub fn probe_rate(&self, expected: i32, store: State) -> Result<Observation> {
        let rate = self.rate.as_ref().context("the node's clock rate was not made variable")?;
        let observation = rate.probe(
            expected,
            self.page.drift(),
            |since| self.page.rate_witness(since),
            self.page.holds_its_drift(),
            store,
        );
        if expected == 0 || !observation.evidence.confirmed {
            return Ok(observation);
        }
        Ok(self
            .find_escape(&processes::list_processes()?)
            .map_or(observation, |escape| Evidence::unconfirmed(escape).into()))
    }

    fn find_escape(&self, processes: &[processes::Process]) -> Option<String> {
        let escaped: Vec<_> = processes.iter().filter(|process| self.page.is_missing_from(process)).collect();
        if !escaped.is_empty() {
            return Some(format!("{} escaped the clock shim", processes::describe(escaped)));
        }
        self.escapes.as_ref().map(|(count, why)| format!("{count} programs escaped the clock shim: {why}"))
    }

    fn collect_witness(&mut self) {
        if let Some(generation) = self.page.witnessed().filter(|&seen| seen != self.witnessed_generation) {
            self.witnessed_generation = generation;
            self.witnessed.note(self.page.offset() != 0);
        }
    }

    /// Call it for every trapped call, whatever serves that.
    pub fn note(&mut self, call: &Call) {
        #[cfg(target_arch = "x86_64")]
        self.timers.note(call, self.rate.is_some(), self.error());
    }

    /// Records the deviations of the timers that have expired. Call it before any exit of the store is looked at.
    pub fn look(&mut self) {
        #[cfg(target_arch = "x86_64")]
        self.timers.look();
    }

    fn note_change(&mut self) {
        #[cfg(target_arch = "x86_64")]
        self.timers.note_change(self.error());
    }

    #[cfg(target_arch = "x86_64")]
    fn error(&self) -> unconverted::ClockError {
        let drift = self.page.drift();
        let has_drift = !drift.is_over(page::monotonic_now());
        unconverted::ClockError {
            is_offset: self.setting != Clock::True,
            is_drifting: has_drift,
            is_slow: has_drift && drift.rate < 0,
        }
    }

    pub fn serve(&mut self, call: Call, tracer: &mut Tracer) {
        if let Err(error) = self.trapper.serve(call, &self.page, tracer) {
            super::log::note(format_args!("a program escaped the clock shim: {error:#}"));
            let count = self.escapes.as_ref().map_or(0, |(count, _)| *count);
            self.escapes = Some((count + 1, format!("{error:#}")));
        }
    }
}

fn nanos(millis: i64) -> i64 {
    millis * 1_000_000
}
