//! The Linux that simulated programs see: one state machine for all nodes, with no I/O and no `unsafe`.
//!
//! Its caller asks for the next [`Step`], runs the chosen thread until its next [`Trap`], and hands that back. All nodes share
//! one virtual clock, which advances by a fixed cost for each call, and jumps when every thread waits. The seed decides
//! the rest, so the same commands at the same times give the same run.
//!
//! A call that must wait keeps no stack. It returns [`Stop::Blocked`](abi::Stop::Blocked), and is made again from its start
//! whenever its thread is woken. So a thread is only its registers, and a needless wake-up is harmless.
//!
//! A call or flag that is not emulated ends the simulation and is named, since a guess could look like a store's bug.
//! `calls/refused.rs` has the exceptions.

mod abi;
mod busy_waits;
mod calls;
mod clock;
mod context;
mod control;
mod cpu;
mod debug;
mod files;
mod fs;
mod host;
mod memory;
mod naps;
mod net;
mod node;
mod process;
mod quick_clock;
mod random;
mod schedule;
mod server;
mod stalls;
mod table;
mod timers;
mod trace;
mod traps;

use std::collections::{BTreeMap, VecDeque};

use sim_protocol::{Config, Counters, GuestId, WorkBudget};

pub use crate::busy_waits::{TICK, TRAP_FLAG};
pub use crate::context::Context;
pub use crate::host::{GUEST_ADDRESSES, Host, HostEntry, SHARED_PAGES_SIZE, Source};
pub use crate::memory::SpaceId;
pub use crate::quick_clock::QuickClock;
pub use crate::schedule::{CALL_COST, Step};
use crate::table::Table;
pub use crate::traps::Trap;

pub struct Kernel {
    config: Config,
    host: Box<dyn Host>,
    now: clock::Nanos,
    random: random::Streams,
    timers: timers::Timers,
    scheduler: schedule::Scheduler,
    /// The thread that runs, or that ran last.
    current: schedule::Current,
    busy_thread: busy_waits::BusyThread,

    nodes: node::Nodes,
    guests: BTreeMap<GuestId, control::Guest>,
    processes: Table<process::Pid, process::Process>,
    threads: Table<process::Pid, process::Thread>,
    futexes: process::Futexes,
    spaces: Table<SpaceId, memory::Space>,
    /// Pairs of a process and the copy that the host has yet to make of it.
    pending_forks: VecDeque<(SpaceId, SpaceId)>,
    shared_objects: memory::SharedObjects,
    files: Table<files::FileId, files::OpenFile>,
    pipes: Table<files::PipeId, files::Pipe>,
    host_files: fs::HostFiles,
    probed_files: Vec<memory::ProbedFile>,
    network: net::Network,

    outbox: control::Outbox,
    debugging: debug::Debugging,
    trace: trace::Trace,
    work: WorkBudget,
    counters: Counters,
}

impl Kernel {
    pub fn new(config: Config, host: Box<dyn Host>) -> Kernel {
        sim_loader::Sites::prepare();
        let mut random = random::Streams::new(config.seed);
        Kernel {
            host,
            now: 0,
            timers: Default::default(),
            scheduler: schedule::Scheduler::new(&mut random.schedule),
            current: Default::default(),
            busy_thread: Default::default(),
            nodes: Default::default(),
            guests: BTreeMap::new(),
            processes: Table::starting_at(process::FIRST_PID),
            threads: Table::starting_at(process::FIRST_PID),
            futexes: Default::default(),
            spaces: Table::starting_at(SpaceId::ROOT.index() + 1),
            pending_forks: VecDeque::new(),
            shared_objects: Default::default(),
            files: Table::starting_at(1),
            pipes: Table::starting_at(1),
            host_files: Default::default(),
            probed_files: Vec::new(),
            network: Default::default(),
            outbox: Default::default(),
            debugging: Default::default(),
            trace: Default::default(),
            work: WorkBudget::new(config.work_limit),
            counters: Counters::default(),
            random,
            config,
        }
    }
}
