//! Lets a thread read the clock a few times without entering the kernel, as Linux's vDSO does.
//!
//! Up to three quarters of a store's calls read a clock. Before a thread runs, it is given both clocks and a number of reads. The
//! host answers those from its [`Context`](crate::Context), and the kernel accounts for them at the thread's next trap. Each
//! takes as much virtual time as a call, and a read at which the scheduler would switch threads is never among them.
//!
//! How many a thread gets does not depend on where the supervisor will stop, so a run can pass that time by all of them.

use sim_protocol::MAX_CALLS_PER_STEP;

use crate::Kernel;
use crate::clock::{Clock, Nanos, SECOND};
use crate::schedule::CALL_COST;

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct QuickClock {
    /// The virtual time that reads have taken, and that they may take.
    pub elapsed: Nanos,
    pub limit: Nanos,
    /// The clocks before the first read, by their ids: the wall clock, and then the monotonic one.
    pub seconds: [u64; 2],
    pub nanos: [Nanos; 2],
}

impl Kernel {
    /// Does nothing to a thread that was only interrupted by the host or by a probe.
    pub(crate) fn grant_quick_reads(&mut self) {
        if self.thread().context.quick_clock.limit != 0 {
            return;
        }
        let (clocks, reads) = (&self.node().clocks, (MAX_CALLS_PER_STEP - 1).min(self.uneventful_calls()));
        let times = [Clock::Wall, Clock::Monotonic].map(|clock| clocks.read(clock, self.now));
        let (nanos, limit) = (times.map(|time| time % SECOND), Nanos::from(reads) * CALL_COST);
        // The host only adds to the nanoseconds.
        if clocks.has_true_rate(self.now) && nanos.iter().all(|nanos| nanos + limit < SECOND) {
            self.context().quick_clock =
                QuickClock { elapsed: 0, limit, seconds: times.map(|it| it / SECOND), nanos };
        }
    }

    pub(crate) fn account_for_quick_reads(&mut self) {
        let QuickClock { elapsed, limit, .. } = std::mem::take(&mut self.context().quick_clock);
        let reads = (elapsed.min(limit) / CALL_COST) as u32;
        if reads > 0 {
            self.spend(reads);
            self.count_calls(reads);
            self.pace_breakpoints(reads);
            self.note_clock_reading();
            let thread = self.thread_mut();
            (thread.spins, thread.cycles) = (0, 0);
        }
    }
}
