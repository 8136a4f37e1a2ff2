//! The store's system calls that init serves. Linux allows a process one seccomp listener, so they all share it.
//!
//! Those that read or wait on a clock go to the [`NodeClock`]. `sync` and `syncfs` are trapped if the disk is FUSE, since
//! the kernel would report success without telling the daemon. On ext4, those that free space go to the [`SpaceWatch`], and
//! `sync` is trapped since it would save every other node's disk too, and `syncfs` to tell it from the host's.
//! Without tracepoints, the first calls of each process go to [`NewProcesses`].
//! If any of these is trapped, so are those that [`Signals`] needs. On a persistent disk, a few rare calls go to
//! [`VolatileState`], which is no reason to trace the store.

use std::fs::File;
use std::mem::offset_of;
use std::os::fd::{AsFd, BorrowedFd};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::time::{ClockId, clock_gettime};
use nix::unistd::{Pid, syncfs};

use super::clock::NodeClock;
use super::exceptions::NewProcesses;
use super::fuse::Daemon;
use super::processes::{self, Event};
use super::root::DISK;
use super::seccomp::{Handover, Listener, Next, Test, compile};
use super::signals::{self, Signals};
use super::space::{self, SpaceWatch};
use super::syncfs::{Descriptor, Target, Untold};
use super::tracer::Tracer;
use super::volatile_state::VolatileState;
use crate::daemon::protocol::Command;
use crate::isolation::ARCHITECTURE;
use crate::wait;

const SYNCS: [i64; 2] = [libc::SYS_sync, libc::SYS_syncfs];
/// The least time between two looks at every thread. A store with many gets fewer, to keep them under 2% of a core.
const SURVEY_INTERVAL: Duration = Duration::from_millis(20);
const SURVEY_REST: u32 = 50;

pub struct Traps {
    pub clock: Option<NodeClock>,
    pub signals: Signals,
    pub tracer: Tracer,
    pub new_processes: Option<NewProcesses>,
    pub volatile_state: Option<VolatileState>,
    daemon: Option<Rc<Daemon>>,
    space: Option<Rc<SpaceWatch>>,
    listener: Option<Listener>,
    /// The calls of `sync` and `syncfs` that a slow disk delays: when each is due, its id and its descriptor.
    slowed_syncs: Vec<(Instant, u64, Option<Descriptor>)>,
    untold: Untold,
    /// Set when the store has synced the whole of its ext4 disk.
    pub has_flushed: bool,
}

impl Traps {
    pub fn new(
        clock: Option<NodeClock>,
        daemon: Option<Rc<Daemon>>,
        space: Option<Rc<SpaceWatch>>,
        new_processes: Option<NewProcesses>,
        volatile_state: Option<VolatileState>,
        tracer: Tracer,
    ) -> Traps {
        Traps {
            clock,
            signals: Signals::default(),
            tracer,
            new_processes,
            volatile_state,
            daemon,
            space,
            listener: None,
            slowed_syncs: Vec::new(),
            untold: Untold::default(),
            has_flushed: false,
        }
    }

    /// Made before the store is forked, for it to send its listener back over. `None` if nothing is trapped.
    /// A store that `may_be_traced` for another reason needs the traps of [`Signals`] too.
    pub fn handover(&self, may_be_traced: bool) -> Result<Option<Handover>> {
        let trap = |call: &i64| compile(&[Test::Is(0, *call as u32)], libc::SECCOMP_RET_USER_NOTIF);
        let mut filter: Vec<_> = SYNCS.iter().filter(|_| self.daemon.is_some()).flat_map(trap).collect();
        filter.extend(self.clock.iter().flat_map(NodeClock::filter));
        // Ext4 is the disk for a machine that lacks what the others need, and has its periodic samples too.
        let is_required = !filter.is_empty();
        filter.extend(self.space.iter().flat_map(|_| space::filter()));
        if self.space.is_some() && cfg!(target_arch = "x86_64") {
            filter.extend(SYNCS.iter().flat_map(trap));
        }
        filter.extend(self.new_processes.iter().flat_map(NewProcesses::filter));
        if !filter.is_empty() || may_be_traced {
            filter.extend(signals::filter());
        }
        filter.extend(self.volatile_state.iter().flat_map(VolatileState::filter));
        if filter.is_empty() && !may_be_traced {
            return Ok(None);
        }
        // A 32-bit program's calls have other numbers.
        let is_foreign = compile(
            &[Test::IsNot(offset_of!(libc::seccomp_data, arch) as u32, ARCHITECTURE)],
            libc::SECCOMP_RET_ALLOW,
        );
        Handover::new([is_foreign, filter, compile(&[], libc::SECCOMP_RET_ALLOW)].concat(), is_required)
            .map(Some)
    }

    /// Receives a new store's seccomp listener, and serves it until `loaded` is readable.
    pub fn serve_until(
        &mut self,
        mut handover: Handover,
        first_process: Pid,
        loaded: BorrowedFd,
    ) -> Result<()> {
        (self.listener, self.signals) = (handover.receive()?, Signals::default());
        if let Some(new) = &self.new_processes {
            new.begin(first_process, self.listener.is_some(), &mut self.tracer);
        }
        self.volatile_state.iter_mut().try_for_each(|it| it.begin(self.listener.is_some()))?;
        handover.release();
        self.slowed_syncs.clear();
        while let Some(listener) = &self.listener {
            let mut ready = [loaded, listener.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
            ensure!(poll(&mut ready, PollTimeout::try_from(wait::LIMIT)?)? > 0, "the store did not load");
            if ready[0].any() != Some(false) {
                break;
            }
            self.serve_one()?;
        }
        Ok(())
    }

    /// Readable when a thread of the store is waiting for us.
    pub fn listener(&self) -> Option<BorrowedFd<'_>> {
        self.listener.as_ref().map(Listener::as_fd)
    }

    /// Children of init that ended while it was waiting for a traced thread.
    pub fn take_exits(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.tracer.exits)
    }

    /// When [`Self::look`] next has something to do.
    pub fn next_look(&self) -> Option<Instant> {
        let next = self.tracer.next_survey;
        #[cfg(target_arch = "x86_64")]
        let next = next.into_iter().chain(super::woken::next_timeout()).min();
        next
    }

    /// Does what the traced threads need between their stops. This may wake them, so the store must not be paused.
    pub fn look(&mut self) -> Result<()> {
        #[cfg(target_arch = "x86_64")]
        super::woken::time_out();
        if self.tracer.next_survey.is_some_and(|due| due <= Instant::now()) {
            let cpu = || clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map(Duration::from);
            let (before, processes) = (cpu()?, processes::list_processes()?);
            let is_any_traced = self.signals.trace_strays(&processes, &mut self.tracer);
            #[cfg(target_arch = "x86_64")]
            super::woken::note_sleepers(&processes);
            let rest = SURVEY_INTERVAL.max(SURVEY_REST * (cpu()? - before));
            self.tracer.next_survey = is_any_traced.then(|| Instant::now() + rest);
        }
        Ok(())
    }

    pub fn next_slowed_sync(&self) -> Option<Instant> {
        self.slowed_syncs.iter().map(|(due, ..)| *due).min()
    }

    /// Carries out each delayed `sync` or `syncfs` that `is_due`.
    pub fn finish_slowed_syncs(&mut self, is_due: impl Fn(Instant) -> bool) -> Result<()> {
        let due = Vec::from_iter(self.slowed_syncs.extract_if(.., |(due, ..)| is_due(*due)));
        if let (Some(daemon), Some(listener)) = (&self.daemon, &self.listener) {
            for (_, id, descriptor) in due {
                listener.answer(id, self.untold.sync(daemon, descriptor)?);
            }
        }
        Ok(())
    }

    /// Serves one trapped call if there is one, without waiting.
    pub fn serve_one(&mut self) -> Result<()> {
        let Some(listener) = &self.listener else { return Ok(()) };
        let call = match listener.next()? {
            Next::Nothing => return Ok(()),
            Next::AllGone => {
                self.listener = None;
                self.slowed_syncs.clear();
                return Ok(());
            }
            Next::Call(call) => call,
        };
        if self.signals.has_missed_call(&call) && (self.daemon.is_some() || self.space.is_some()) {
            self.signals.note_sync();
        }
        let (id, call) = (call.id, self.signals.serve(call, &mut self.tracer));
        self.signals.note_served(id);
        let call = match &mut self.new_processes {
            Some(new) => call.and_then(|call| new.serve(call, &mut self.tracer)),
            None => call,
        };
        let call = match (call, &mut self.volatile_state) {
            (Some(call), Some(volatile_state)) => volatile_state.serve(call)?,
            (call, _) => call,
        };
        self.clock.iter_mut().zip(&call).for_each(|(clock, call)| clock.note(call));
        let mut descriptor = None;
        if let Some(call) = call.as_ref().filter(|call| SYNCS.contains(&call.data.nr.into())) {
            self.signals.note_sync();
            match Target::of(call) {
                Target::Disk(named) => descriptor = named,
                Target::Elsewhere(outcome) => {
                    listener.answer(id, outcome);
                    return Ok(());
                }
            }
        }
        let call = match &self.space {
            Some(space) => call.and_then(|call| space.serve(call)),
            None => call,
        };
        match (call, &self.daemon, &mut self.clock) {
            (None, ..) => {}
            (Some(call), Some(daemon), _) if SYNCS.contains(&call.data.nr.into()) => {
                match daemon.ask::<Option<Duration>>(Command::MeetSlowDisk)? {
                    Some(delay) => self.slowed_syncs.push((Instant::now() + delay, call.id, descriptor)),
                    None => listener.answer(call.id, self.untold.sync(daemon, descriptor)?),
                }
            }
            (Some(call), None, _) if SYNCS.contains(&call.data.nr.into()) => {
                // After `sync`, an error goes to whoever next syncs the file.
                let (outcome, can_fail) =
                    (syncfs(File::open(DISK)?), i64::from(call.data.nr) == libc::SYS_syncfs);
                call.answer(if can_fail { outcome.map(|()| 0) } else { Ok(0) });
                self.has_flushed = true;
            }
            (Some(call), _, Some(clock)) => clock.serve(call, &mut self.tracer),
            (Some(call), _, None) => call.answer(Err(Errno::ENOSYS)),
        }
        Ok(())
    }
}
