//! `faultline-simulator`: runs unmodified programs on the simulated kernel, as the supervisor on its standard input commands.
//!
//! The supervisor starts this program by `exec`, so it holds nothing of the tester's. It then forks once for each address
//! space of a guest. All of those processes share one heap, which holds the [`Kernel`], and exactly one of them runs at a
//! time: the one that has the baton. That process runs its guest's threads as coroutines, serves their calls, and talks
//! to the supervisor, so a call costs no switch between processes.
//!
//! This crate is the simulated engine's only `unsafe` code, and decides nothing.

#![allow(unsafe_code, reason = "this crate is the boundary between the simulated kernel and the machine")]

mod baton;
mod heap;
mod host;
mod processes;
mod switch;
mod traps;

use std::io::{self, BufReader};
use std::os::fd::FromRawFd;
use std::os::unix::net::UnixStream;
use std::process::ExitCode;

use sim_kernel::{Kernel, SpaceId, Step};
use sim_protocol::{Config, read_message, write_message};

#[global_allocator]
static HEAP: heap::SharedHeap = heap::SharedHeap;

/// What the processes share. Only the holder of the baton may refer to it.
struct World {
    kernel: Kernel,
    supervisor: BufReader<UnixStream>,
}

fn main() -> ExitCode {
    let Err(error) = simulate();
    eprintln!("{error}");
    processes::exit(1)
}

fn simulate() -> io::Result<std::convert::Infallible> {
    // SAFETY: nothing else in this program uses its standard input.
    let socket = unsafe { UnixStream::from_raw_fd(0) };
    socket
        .local_addr()
        .map_err(|_| io::Error::other("faultline starts this program, which has no use by itself"))?;
    let mut supervisor = BufReader::with_capacity(1 << 16, socket);
    let config: Config = read_message(&mut supervisor)?;
    processes::prepare_root()?;
    traps::install()?;

    let kernel = Kernel::new(config, Box::new(host::RealHost::new()?));
    let world = Box::into_raw(Box::new(World { kernel, supervisor }));

    let mut me = SpaceId::ROOT;
    loop {
        // SAFETY: this process has the baton, and each arm that passes the baton makes no further use of the reference.
        let World { kernel, supervisor } = unsafe { &mut *world };
        match kernel.step(me) {
            Step::Run => {
                let trap = switch::run(kernel.context());
                kernel.handle(trap);
            }
            Step::Switch(other) => baton::pass(me, other),
            // No local variable owns anything on the shared heap here, so the child has nothing to free twice.
            Step::Fork(child) => {
                if processes::fork(me)? == processes::Side::Child {
                    me = child;
                    traps::intercept();
                    baton::wait(me);
                }
            }
            Step::Report => {
                write_message(supervisor.get_mut(), &kernel.report())?;
                let (at, request) = read_message(supervisor)?;
                kernel.obey(at, request);
            }
            Step::Exit => processes::await_guests_and_exit(),
        }
    }
}
