//! System calls that a seccomp filter blocks until init has handled them.

use std::io::{IoSlice, IoSliceMut, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result};
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W, sock_filter};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg};
use nix::unistd::Pid;

const TRAP_FLAGS: libc::c_ulong =
    libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
const WAKE_ON_SAME_CPU: u64 = 1;

/// Carries a listener from the process that installs the filter back to init.
pub struct Handover {
    filter: Vec<sock_filter>,
    /// If not, the store runs without the filter on a machine that refuses it.
    is_required: bool,
    init_end: UnixStream,
    /// Init closes its copy once it has forked.
    store_end: Option<UnixStream>,
}

pub struct Listener(OwnedFd);

pub enum Next<'a> {
    Nothing,
    /// No process has the filter any more.
    AllGone,
    Call(Call<'a>),
}

/// A thread, held at the start of a system call. Only SIGKILL ends its wait.
pub struct Call<'a> {
    listener: &'a Listener,
    pub id: u64,
    pub thread: Pid,
    pub data: libc::seccomp_data,
}

/// A test of 32 bits of a `struct seccomp_data`, by their offset.
#[derive(Clone, Copy)]
pub enum Test {
    Is(u32, u32),
    IsNot(u32, u32),
    HasBit(u32, u32),
}

/// Returns `action` if every test holds, and otherwise goes on to whatever comes next.
pub fn compile(tests: &[Test], action: u32) -> Vec<sock_filter> {
    let instruction = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut code = Vec::new();
    for (index, &test) in tests.iter().enumerate() {
        let (offset, comparison, value) = match test {
            Test::Is(offset, value) | Test::IsNot(offset, value) => (offset, BPF_JEQ, value),
            Test::HasBit(offset, bit) => (offset, BPF_JSET, bit),
        };
        let rest_of_clause = 2 * (tests.len() - index) - 1;
        code.push(instruction(BPF_LD | BPF_W | BPF_ABS, offset, 0));
        let jump = instruction(BPF_JMP | comparison, value, rest_of_clause as u8);
        code.push(if let Test::IsNot(..) = test { sock_filter { jt: jump.jf, jf: 0, ..jump } } else { jump });
    }
    code.push(instruction(BPF_RET, action, 0));
    code
}

/// Makes each call that meets one of these lists of tests fail with `ENOSYS`, in this process and all that it starts.
pub fn deny(calls: &[Vec<Test>]) -> Result<()> {
    let action = libc::SECCOMP_RET_ERRNO | Errno::ENOSYS as u32;
    let clauses = calls.iter().flat_map(|tests| compile(tests, action));
    let filter: Vec<_> = clauses.chain(compile(&[], libc::SECCOMP_RET_ALLOW)).collect();
    install(&filter, 0).map(drop).context("cannot filter system calls")
}

fn install(filter: &[sock_filter], flags: libc::c_ulong) -> nix::Result<libc::c_long> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut() };
    // This spares the store the speculation barriers that some kernels put on any filtered process.
    let flags = flags | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel only reads the program, which outlives the call.
    Errno::result(unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) })
}

/// Whether the kernel knows the flags that a [`Handover`] needs. It checks them before it reads the program.
pub fn can_trap() -> bool {
    // SAFETY: the program is null, so the call fails and installs nothing.
    let result =
        unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, TRAP_FLAGS, 0_usize) };
    Errno::result(result) == Err(Errno::EFAULT)
}

impl Handover {
    pub fn new(filter: Vec<sock_filter>, is_required: bool) -> Result<Handover> {
        let (init_end, store_end) = UnixStream::pair()?;
        Ok(Handover { filter, is_required, init_end, store_end: Some(store_end) })
    }

    /// Called in the child, before its first `exec`. It returns once init has [released](Self::release) the child.
    pub fn trap_this_process(&self) -> Result<()> {
        let mut store_end = self.store_end.as_ref().context("only the child can be trapped")?;
        let listener = match install(&self.filter, TRAP_FLAGS) {
            Err(_) if !self.is_required => None,
            outcome => Some([outcome.context(
                "cannot trap system calls: clock faults and the FUSE disk need Linux 5.19, and no other seccomp listener above us",
            )? as RawFd]),
        };
        let rights = Vec::from_iter(listener.as_ref().map(|it| ControlMessage::ScmRights(it)));
        sendmsg::<()>(store_end.as_raw_fd(), &[IoSlice::new(b"!")], &rights, MsgFlags::empty(), None)?;
        Ok(store_end.read_exact(&mut [0])?)
    }

    /// Lets the child go on. That fails only if it has ended, which init learns by reaping it.
    pub fn release(mut self) {
        let _ = self.init_end.write_all(b"!");
    }

    /// Called in init. `None` if the child has no filter, or failed before it got that far.
    pub fn receive(&mut self) -> Result<Option<Listener>> {
        self.store_end = None;
        let (mut byte, mut space) = ([0], nix::cmsg_space!(RawFd));
        let mut buffers = [IoSliceMut::new(&mut byte)];
        let flags = MsgFlags::MSG_CMSG_CLOEXEC;
        let message = recvmsg::<()>(self.init_end.as_raw_fd(), &mut buffers, Some(&mut space), flags)?;
        let Some(ControlMessageOwned::ScmRights(descriptors)) = message.cmsgs()?.next() else {
            return Ok(None);
        };
        // SAFETY: the descriptor has just been received, so nothing else owns it.
        let listener = unsafe { OwnedFd::from_raw_fd(descriptors[0]) };
        // SAFETY: this request takes a number. It only makes traps quicker, so an older kernel may refuse it.
        unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, WAKE_ON_SAME_CPU) };
        Ok(Some(Listener(listener)))
    }
}

impl Listener {
    /// As [`Call::answer`], for the call of this [`id`](Call::id), which has been left unanswered.
    pub fn answer(&self, id: u64, outcome: nix::Result<i64>) {
        let error = outcome.err().map_or(0, |error| -(error as i32));
        self.respond(libc::seccomp_notif_resp { id, val: outcome.unwrap_or(0), error, flags: 0 });
    }

    fn respond(&self, response: libc::seccomp_notif_resp) {
        // SAFETY: the kernel reads one `seccomp_notif_resp`. It fails only if the thread has been killed.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) };
    }

    /// Does not wait.
    pub fn next(&self) -> Result<Next<'_>> {
        let mut ready = [PollFd::new(self.as_fd(), PollFlags::POLLIN)];
        poll(&mut ready, PollTimeout::ZERO)?;
        let events = ready[0].revents().unwrap_or(PollFlags::empty());
        if !events.contains(PollFlags::POLLIN) {
            return Ok(if events.contains(PollFlags::POLLHUP) { Next::AllGone } else { Next::Nothing });
        }
        // SAFETY: the structure is all integers, and the kernel requires that it start as zeros.
        let mut call: libc::seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: the kernel writes one `seccomp_notif`.
        match Errno::result(unsafe {
            libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call)
        }) {
            Ok(_) => {
                let thread = Pid::from_raw(call.pid.cast_signed());
                Ok(Next::Call(Call { listener: self, id: call.id, thread, data: call.data }))
            }
            // A signal interrupted the call first, and the thread will make it again.
            Err(Errno::ENOENT | Errno::EINTR) => Ok(Next::Nothing),
            Err(error) => Err(error.into()),
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Call<'_> {
    /// Lets the kernel carry the call out.
    pub fn proceed(self) {
        self.respond(0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32);
    }

    /// Makes the call return without being carried out.
    pub fn answer(self, outcome: nix::Result<i64>) {
        self.listener.answer(self.id, outcome);
    }

    /// As [`answer`](Self::answer), with an error that only the kernel knows.
    pub fn answer_raw(self, error: i64) {
        self.respond(0, error as i32, 0);
    }

    fn respond(self, val: i64, error: i32, flags: u32) {
        self.listener.respond(libc::seccomp_notif_resp { id: self.id, val, error, flags });
    }
}
