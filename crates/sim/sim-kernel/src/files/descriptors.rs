//! A process's descriptors, and the calls that act on any kind of file.

use libc::*;
use sim_protocol::{GuestId, NodeIndex, Stream};

use super::{FileId, Kind, PipeEnds, PipeId};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, only_flags, unsupported};
use crate::net::is_listening;
use crate::process::Pid;

/// The flag that Linux adds to every file that is opened by its path.
pub const LARGE_FILE: i32 = 0o100000;
const CHANGEABLE_FLAGS: i32 = O_APPEND | O_NONBLOCK | O_NOATIME | O_DIRECT;
/// The type of every `ioctl` of terminals.
const TERMINAL_REQUESTS: u32 = 0x54;

#[derive(Clone, Copy)]
struct Descriptor {
    file: FileId,
    closes_on_exec: bool,
}

#[derive(Clone, Default)]
pub struct Descriptors(Vec<Option<Descriptor>>);

impl Descriptors {
    pub fn file(&self, fd: i32) -> Option<FileId> {
        Some(self.0.get(fd as usize)?.as_ref()?.file)
    }

    pub fn has(&self, file: FileId) -> bool {
        self.0.iter().flatten().any(|descriptor| descriptor.file == file)
    }

    pub fn numbers(&self) -> impl Iterator<Item = i32> {
        (0..self.0.len() as i32).filter(|&fd| self.file(fd).is_some())
    }

    fn replace(&mut self, fd: usize, descriptor: Descriptor) -> Option<Descriptor> {
        self.0.resize(self.0.len().max(fd + 1), None);
        self.0[fd].replace(descriptor)
    }
}

impl Kernel {
    /// The descriptors of a new guest, and the pipe to its standard input.
    pub(crate) fn standard_streams(&mut self, node: NodeIndex, guest: GuestId) -> (Descriptors, PipeId) {
        let stdin = self.new_pipe(usize::MAX);
        let input = self.new_file(node, Kind::Pipe(PipeEnds { input: Some(stdin), output: None }), O_RDONLY);
        self.pipes[stdin].reader = Some(input);
        let [output, error] =
            [Stream::Stdout, Stream::Stderr].map(|it| self.new_file(node, Kind::Output(guest, it), O_WRONLY));
        (
            Descriptors(
                [input, output, error].map(|file| Some(Descriptor { file, closes_on_exec: false })).to_vec(),
            ),
            stdin,
        )
    }

    pub(crate) fn file_at(&self, fd: i32) -> Outcome<FileId> {
        Ok(self.process().descriptors.file(fd).ok_or(EBADF)?)
    }

    /// The file that the current call has waited for, or else the descriptor's. It can't be one opened with `O_PATH`.
    pub(crate) fn file_of_call(&self, fd: i32) -> Outcome<FileId> {
        let file = self.call().file.map_or_else(|| self.file_at(fd), Ok)?;
        ensure(self.files[file].flags & O_PATH == 0, EBADF).map(|()| file)
    }

    /// Makes a file of the current node, and gives it the lowest free descriptor.
    pub(crate) fn install_new(&mut self, kind: Kind, flags: i32) -> Outcome {
        let file = self.new_file(self.current.node, kind, flags & !O_CLOEXEC);
        self.install(file, flags & O_CLOEXEC != 0, 0)
    }

    pub(crate) fn free_descriptor(&self, lowest: u64) -> Option<u64> {
        let descriptors = &self.process().descriptors;
        (lowest..self.descriptor_limit()).find(|&fd| descriptors.file(fd as i32).is_none())
    }

    /// Takes over one reference to the file, even if it fails.
    pub(crate) fn install(&mut self, file: FileId, closes_on_exec: bool, lowest: u64) -> Outcome {
        let Some(fd) = self.free_descriptor(lowest) else {
            self.release_file(file);
            return fail(EMFILE);
        };
        self.process_mut().descriptors.replace(fd as usize, Descriptor { file, closes_on_exec });
        Ok(fd)
    }

    /// Installs both files as `pipe` and `socketpair` do, or else neither.
    pub(crate) fn install_pair(&mut self, files: [FileId; 2], closes_on_exec: bool, address: u64) -> Outcome {
        let fds = files.map(|file| self.install(file, closes_on_exec, 0).ok());
        let outcome = match fds {
            [Some(first), Some(second)] => self.write_words(address, [first | second << 32]),
            _ => fail(EMFILE),
        };
        if outcome.is_err() {
            fds.into_iter().flatten().try_for_each(|fd| self.close(fd as i32).map(drop))?;
        }
        outcome.map(|()| 0)
    }

    pub(crate) fn copy_descriptors(&mut self) -> Descriptors {
        let copy = self.process().descriptors.clone();
        copy.0.iter().flatten().for_each(|descriptor| self.retain_file(descriptor.file));
        copy
    }

    fn drop_descriptor(&mut self, pid: Pid, descriptor: Descriptor) {
        let listens = matches!(&self.files[descriptor.file].kind, Kind::Socket(it) if is_listening(it));
        self.release_process_locks(pid, descriptor.file);
        self.release_file(descriptor.file);
        if listens && self.processes[pid].exit.is_none() {
            self.find_server(self.processes[pid].node);
        }
    }

    pub(crate) fn close(&mut self, fd: i32) -> Outcome {
        let descriptor =
            self.process_mut().descriptors.0.get_mut(fd as usize).and_then(Option::take).ok_or(EBADF)?;
        self.drop_descriptor(self.current.process, descriptor);
        Ok(0)
    }

    pub(crate) fn close_on_exec(&mut self) {
        let slots = self.process_mut().descriptors.0.iter_mut();
        let closed: Vec<_> =
            slots.filter_map(|slot| slot.take_if(|descriptor| descriptor.closes_on_exec)).collect();
        closed.into_iter().for_each(|descriptor| self.drop_descriptor(self.current.process, descriptor));
    }

    pub(crate) fn close_all_descriptors(&mut self, pid: Pid) {
        let Descriptors(all) = std::mem::take(&mut self.processes[pid].descriptors);
        all.into_iter().flatten().for_each(|descriptor| self.drop_descriptor(pid, descriptor));
    }

    pub(crate) fn dup(&mut self, fd: i32, closes_on_exec: bool, lowest: u64) -> Outcome {
        let file = self.file_at(fd)?;
        self.retain_file(file);
        self.install(file, closes_on_exec, lowest)
    }

    pub(crate) fn dup3(&mut self, fd: i32, target: i32, flags: i32) -> Outcome {
        ensure(flags & !O_CLOEXEC == 0 && fd != target, EINVAL)?;
        ensure(u64::from(target as u32) < self.descriptor_limit(), EBADF)?;
        let file = self.file_at(fd)?;
        self.retain_file(file);
        let descriptor = Descriptor { file, closes_on_exec: flags != 0 };
        if let Some(replaced) = self.process_mut().descriptors.replace(target as usize, descriptor) {
            self.drop_descriptor(self.current.process, replaced);
        }
        Ok(target as u64)
    }

    fn set_close_on_exec(&mut self, fd: i32, file: FileId, closes_on_exec: bool) -> Outcome {
        self.process_mut().descriptors.replace(fd as usize, Descriptor { file, closes_on_exec });
        Ok(0)
    }

    pub(crate) fn fcntl(&mut self, fd: i32, command: i32, argument: u64) -> Outcome {
        let file = self.file_at(fd)?;
        match command {
            F_DUPFD | F_DUPFD_CLOEXEC => {
                ensure(u64::from(argument as u32) < self.descriptor_limit(), EINVAL)?;
                self.dup(fd, command == F_DUPFD_CLOEXEC, (argument as u32).into())
            }
            F_GETFD => {
                Ok(self.process().descriptors.0[fd as usize].is_some_and(|it| it.closes_on_exec).into())
            }
            F_SETFD => self.set_close_on_exec(fd, file, argument & 1 != 0),
            F_GETFL => {
                let file = &self.files[file];
                let is_large = matches!(file.kind, Kind::Path(_)) && file.flags & O_PATH == 0;
                Ok((file.flags | if is_large { LARGE_FILE } else { 0 }) as u64)
            }
            F_SETFL => {
                only_flags(argument as i32, !O_ASYNC)?;
                let flags = &mut self.files[file].flags;
                *flags = *flags & !CHANGEABLE_FLAGS | argument as i32 & CHANGEABLE_FLAGS;
                Ok(0)
            }
            F_GETLK | F_SETLK | F_SETLKW | F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => {
                self.lock_range(file, command, argument)
            }
            F_GETPIPE_SZ => self.pipe_size(file, None),
            F_SETPIPE_SZ => self.pipe_size(file, Some(argument as u32)),
            // Only a `memfd` has seals, and the later commands came after this kernel's version.
            F_ADD_SEALS.. => fail(EINVAL),
            _ => unsupported(format!("the command {command}")),
        }
    }

    pub(crate) fn ioctl(&mut self, fd: i32, request: u32, argument: u64) -> Outcome {
        let file = self.file_of_call(fd)?;
        match request as Ioctl {
            FIONBIO => {
                let flag = if self.read_u32(argument)? != 0 { O_NONBLOCK } else { 0 };
                self.files[file].flags = self.files[file].flags & !O_NONBLOCK | flag;
                Ok(0)
            }
            FIOCLEX | FIONCLEX => self.set_close_on_exec(fd, file, request as Ioctl == FIOCLEX),
            FIONREAD => {
                let count = match &self.files[file].kind {
                    Kind::Pipe(ends) => {
                        self.pipe_at(ends.input.or(ends.output)).map_or(0, |pipe| pipe.bytes.len())
                    }
                    Kind::Socket(socket) => self.unread_in_socket(socket)?,
                    Kind::Path(path) => self.status_of(&path.place).size.saturating_sub(path.offset) as usize,
                    Kind::Output(..) => 0,
                    _ => return fail(ENOTTY),
                };
                self.write_u32(argument, count as u32).map(|()| 0)
            }
            TIOCOUTQ if matches!(self.files[file].kind, Kind::Socket(_)) => unsupported("SIOCOUTQ"),
            FIOASYNC => unsupported("FIOASYNC"),
            // No file is a terminal, and the file system has no requests of its own.
            _ if request >> 8 & 0xff == TERMINAL_REQUESTS
                || matches!(self.files[file].kind, Kind::Path(_)) =>
            {
                fail(ENOTTY)
            }
            _ => unsupported(format!("the request {request:#x}")),
        }
    }
}
