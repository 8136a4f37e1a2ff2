//! Starts programs, for the supervisor and for `execve`.
//!
//! Every program gets a fresh copy of the root process, in which no guest has ever run. All that can fail is checked
//! first, and the program is mapped when that copy first has its turn.

use libc::*;
use rand::Rng;
use sim_loader::{InitialStack, PAGE, Program};
use sim_protocol::{GuestId, GuestSpec};

use super::{Process, USER, identity, signals};
use crate::abi::{Outcome, Stop, ensure, fail};
use crate::context::RSP;
use crate::control::Guest;
use crate::fs::{Place, Viewer, join};
use crate::memory::{MAPPINGS_TOP, PROGRAM_BASE, STACK_SIZE, STACK_TOP};
use crate::{Context, GUEST_ADDRESSES, Kernel, cpu};

const MAX_STRING: usize = 128 << 10;
const MAX_ALL_STRINGS: usize = STACK_SIZE as usize / 4;
const MAX_INTERPRETER_DEPTH: usize = 5;
const SCRIPT_HEAD_BYTES: u64 = 256;

struct Image {
    place: Place,
    program: Program,
}

pub struct Executable {
    /// As the caller gave it.
    path: Vec<u8>,
    arguments: Vec<Vec<u8>>,
    environment: Vec<Vec<u8>>,
    image: Image,
    interpreter: Option<Image>,
}

impl Kernel {
    pub(crate) fn spawn(&mut self, spec: &GuestSpec) -> Outcome<GuestId> {
        let viewer = Viewer { node: spec.node, process: None };
        let directory = self.find(viewer, spec.directory.as_bytes())?;
        ensure(self.is_directory(&directory), ENOTDIR)?;
        let name = spec.command.first().ok_or(ENOENT)?;
        let mut path = name.as_bytes().to_vec();
        if !name.contains('/') {
            let folders = spec.env.get("PATH").into_iter().flat_map(|folders| folders.split(':'));
            let mut candidates = folders.map(|folder| join(folder.as_bytes(), name.as_bytes()));
            path = candidates.find(|path| self.find(viewer, path).is_ok()).ok_or(ENOENT)?;
        }
        let arguments = spec.command.iter().map(|word| word.as_bytes().to_vec()).collect();
        let environment =
            spec.env.iter().map(|(name, value)| format!("{name}={value}").into_bytes()).collect();
        let executable = self.find_executable(viewer, &directory, path, arguments, environment)?;

        let (pid, guest) = (self.threads.next_id(), GuestId(self.guests.len() as u32));
        let (program, arguments) = (self.path_of(&executable.image.place), executable.arguments.clone());
        let space = self.new_space(spec.node, executable)?;
        let (descriptors, stdin) = self.standard_streams(spec.node, guest);
        self.guests.insert(
            guest,
            Guest {
                node: spec.node,
                role: spec.role,
                sees_shared_folder: spec.sees_shared_folder,
                first_process: pid,
                stdin,
            },
        );
        let process = Process {
            node: spec.node,
            guest,
            space,
            parent: None,
            vfork_caller: None,
            group: pid,
            session: pid,
            threads: Vec::new(),
            descriptors,
            directory,
            umask: 0o022,
            program,
            arguments,
            limits: identity::default_limits(),
            actions: signals::default_actions(),
            pending: Vec::new(),
            alarm: Default::default(),
            started_at: self.now,
            posix_timers: Default::default(),
            cpu_time: 0,
            exit: None,
        };
        self.add_process(pid, process);
        self.add_thread(pid, pid, Context::new(), 0);
        Ok(guest)
    }

    pub(crate) fn execve(&mut self, path: u64, arguments: u64, environment: u64) -> Outcome {
        let (path, directory) = (self.read_path(path)?, self.process().directory.clone());
        ensure(!path.is_empty(), ENOENT)?;
        let (arguments, environment) = (self.read_strings(arguments)?, self.read_strings(environment)?);
        let executable = self.find_executable(self.viewer(), &directory, path, arguments, environment)?;
        let (program, arguments) = (self.path_of(&executable.image.place), executable.arguments.clone());
        let (pid, space) = (self.current.process, self.new_space(self.current.node, executable)?);

        let mask = self.thread().signals.mask;
        self.process().threads.clone().into_iter().for_each(|thread| self.remove_thread(thread));
        self.close_on_exec();
        self.delete_posix_timers(pid);
        let process = self.process_mut();
        (process.program, process.arguments) = (program, arguments);
        signals::reset_handlers(&mut process.actions);
        let old_space = std::mem::replace(&mut process.space, space);
        self.leave_space(old_space);
        self.release_vfork_caller(pid);
        self.add_thread(pid, pid, Context::new(), mask);
        Err(Stop::Diverted)
    }

    fn read_strings(&self, list: u64) -> Outcome<Vec<Vec<u8>>> {
        let (mut strings, mut total) = (Vec::new(), 0);
        while list != 0
            && let [address @ (1..)] = self.read_words(list.wrapping_add(8 * strings.len() as u64))?
        {
            let too_long =
                |stop| if matches!(stop, Stop::Errno(ENAMETOOLONG)) { Stop::Errno(E2BIG) } else { stop };
            let string = self.read_string(address, MAX_STRING).map_err(too_long)?;
            total += string.len() + 9;
            ensure(total <= MAX_ALL_STRINGS, E2BIG)?;
            strings.push(string);
        }
        Ok(strings)
    }

    /// Follows `#!` lines to an ELF program.
    fn find_executable(
        &mut self,
        viewer: Viewer,
        directory: &Place,
        path: Vec<u8>,
        mut arguments: Vec<Vec<u8>>,
        environment: Vec<Vec<u8>>,
    ) -> Outcome<Executable> {
        let total: usize = arguments.iter().chain(&environment).map(|string| string.len() + 9).sum();
        ensure(total <= MAX_ALL_STRINGS, E2BIG)?;
        let (base, mut next) = (self.path_of(directory), path.clone());
        for _ in 0..MAX_INTERPRETER_DEPTH {
            let place = self.find_program(viewer, &join(&base, &next))?;
            let head = self.read_place(&place, 0, SCRIPT_HEAD_BYTES)?;
            let Some(script) = head.strip_prefix(b"#!") else {
                let image = self.parse_image(place)?;
                let interpreter = match &image.program.interpreter {
                    Some(path) => self
                        .find_program(viewer, &join(&base, path))
                        .and_then(|it| self.parse_image(it))
                        .map(Some)?,
                    None => None,
                };
                return Ok(Executable { path, arguments, environment, image, interpreter });
            };
            let line = script.split(|&byte| byte == b'\n').next().unwrap_or_default().trim_ascii();
            let words = line.splitn(2, |byte| b" \t".contains(byte)).map(|word| word.trim_ascii().to_vec());
            arguments.splice(..arguments.len().min(1), words.chain([next]));
            next = arguments[0].clone();
            ensure(!next.is_empty(), ENOEXEC)?;
        }
        fail(ELOOP)
    }

    fn find_program(&mut self, viewer: Viewer, path: &[u8]) -> Outcome<Place> {
        let place = self.find(viewer, path)?;
        let mode = self.status_of(&place).mode;
        ensure(mode & S_IFMT == S_IFREG && mode & 0o111 != 0, EACCES).map(|()| place)
    }

    fn parse_image(&mut self, place: Place) -> Outcome<Image> {
        ensure(self.read_place(&place, 0, 4)? == b"\x7fELF", ENOEXEC)?;
        self.check_size_for_mapping(&place)?;
        let program = self.inspect_place(&place, Program::parse)?.map_err(|_| ENOEXEC)?;
        ensure(program.is_position_independent || program.span().start >= GUEST_ADDRESSES.start, ENOEXEC)?;
        Ok(Image { place, program })
    }

    pub(crate) fn load(&mut self, executable: Executable) -> Outcome<()> {
        let Executable { path, arguments, environment, image, interpreter } = executable;
        let base = self.map_image(&image, PROGRAM_BASE)?;
        let (entry, (headers, header_count)) = (base + image.program.entry, image.program.headers);
        let (mut start, mut interpreter_base) = (entry, 0);
        if let Some(interpreter) = interpreter {
            interpreter_base = self.map_image(&interpreter, MAPPINGS_TOP - interpreter.program.span().end)?;
            start = interpreter_base + interpreter.program.entry;
        }
        let auxiliary = [
            (AT_PHDR, base + headers),
            (AT_PHENT, size_of::<Elf64_Phdr>() as u64),
            (AT_PHNUM, header_count),
            (AT_PAGESZ, PAGE),
            (AT_BASE, interpreter_base),
            (AT_ENTRY, entry),
            (AT_UID, USER.into()),
            (AT_EUID, USER.into()),
            (AT_GID, USER.into()),
            (AT_EGID, USER.into()),
            (AT_SECURE, 0),
            (AT_HWCAP, cpu::BASIC_FEATURES.into()),
            (AT_CLKTCK, 100),
            (AT_MINSIGSTKSZ, super::frames::FRAME_BYTES),
        ];
        self.space_mut().layout.auxiliary = auxiliary.to_vec();
        let (path, random) = (&path, self.random.guests.random());
        let stack = InitialStack {
            path,
            arguments: &arguments,
            environment: &environment,
            random,
            auxiliary: &auxiliary,
        };
        let stack = stack.bytes(STACK_TOP);
        let pointer = STACK_TOP - stack.len() as u64;
        self.grow_stack(self.stack_limit().max(stack.len() as u64 + PAGE))?;
        self.write_bytes(pointer, &stack)?;
        let context = self.context();
        (context.rip, context.registers[RSP]) = (start, pointer);
        Ok(())
    }

    /// Returns what was added to the program's addresses, which is `base` if it is position-independent.
    fn map_image(&mut self, Image { place, program }: &Image, base: u64) -> Outcome<u64> {
        let base = if program.is_position_independent { base } else { 0 };
        for segment in &program.segments {
            let writable = if segment.is_writable { PROT_WRITE } else { 0 };
            let protection = PROT_READ | writable | if segment.is_executable { PROT_EXEC } else { 0 };
            let start = base + segment.address;
            let (data_end, end) =
                (start + segment.file_size, (start + segment.memory_size).next_multiple_of(PAGE));
            let zeros = data_end.next_multiple_of(PAGE);
            if start < zeros {
                self.map_private(start..zeros, protection, place, segment.offset)?;
            }
            if segment.is_writable && segment.memory_size > segment.file_size {
                self.write_bytes(data_end, &vec![0; (zeros - data_end) as usize])?;
            }
            if zeros < end {
                self.map_zeros(zeros..end, protection)?;
            }
        }
        Ok(base)
    }
}
