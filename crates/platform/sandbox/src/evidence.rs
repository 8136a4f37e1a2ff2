//! Copies a node's files and unwinds its stacks while its store runs on.
//!
//! A store that was frozen for that would have had a fault that its plan may not allow, and so would one whose init was too
//! busy to read its log. So init only lists the files and takes the registers, and the rest is done from outside the node.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, setrlimit};
use node_model::archive::{Candidate, write_newest};
use stacks::Sample;

use crate::beneath::Beneath;
use crate::channel::Channel;

/// The unwinder reads the store's programs, which could be made to take any amount of each.
const MAX_UNWINDING_TIME: Duration = Duration::from_secs(20);
const MAX_UNWINDER_MEMORY: u64 = 4 << 30;
const MAX_STACKS_BYTES: u64 = 16 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Each file is as it was when it was read, so the archive is of no one instant. One that has gone meanwhile is left out.
pub(crate) fn copy_files(root: &Beneath, files: Vec<OsString>, limit: u64, to: impl Write) -> Result<()> {
    let stat = |path: OsString| {
        let metadata = root.read(&path).ok()?.metadata().ok()?;
        Some((PathBuf::from(path), metadata))
    };
    let files = std::collections::BTreeMap::from_iter(files.into_iter().filter_map(stat));
    let candidates = files.iter().filter_map(|(path, metadata)| {
        Some(Candidate { path: path.clone(), bytes: metadata.len(), modified: metadata.modified().ok()? })
    });
    write_newest(
        candidates.collect(),
        root.empty_directories(Path::new(crate::DATA))?,
        limit,
        to,
        |archive, path| {
            let (Ok(file), mut header) = (root.read(path), tar::Header::new_gnu()) else { return Ok(()) };
            header.set_metadata(&files[path]);
            // An entry must be as long as its header says.
            let contents = file.chain(io::repeat(0)).take(files[path].len());
            Ok(archive.append_data(&mut header, path.strip_prefix("/")?, contents)?)
        },
    )
}

/// `program` is `faultline`. What it had written before an error stays in the file.
pub(crate) fn write_stacks(program: &Path, root: &Beneath, samples: &[Sample], to: File) -> Result<()> {
    let (ours, theirs) = UnixStream::pair()?;
    ours.set_write_timeout(Some(MAX_UNWINDING_TIME))?;
    let mut command = Command::new(program);
    command
        .args(["node", "--unwind"])
        .env_clear()
        .stdin(OwnedFd::from(theirs))
        .stdout(to)
        .stderr(Stdio::null());
    let (mut unwinder, began) = (command.spawn().context("cannot start the unwinder")?, Instant::now());
    drop(command);
    let sent = Channel::new(ours).send_with(&samples, &[root.as_fd()]);
    while sent.is_ok()
        && unwinder.try_wait().is_ok_and(|end| end.is_none())
        && began.elapsed() < MAX_UNWINDING_TIME
    {
        std::thread::sleep(POLL_INTERVAL);
    }
    unwinder.kill().ok();
    let status = unwinder.wait()?;
    ensure!(status.success(), "the unwinder did not finish ({status})");
    sent
}

/// The body of `faultline node --unwind`.
pub(crate) fn unwind() -> Result<()> {
    setrlimit(Resource::RLIMIT_AS, MAX_UNWINDER_MEMORY, MAX_UNWINDER_MEMORY)?;
    setrlimit(Resource::RLIMIT_FSIZE, MAX_STACKS_BYTES, MAX_STACKS_BYTES)?;
    setrlimit(Resource::RLIMIT_CORE, 0, 0)?;
    let mut channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into());
    let samples: Vec<Sample> = channel.receive()?.context("nothing was asked")?;
    let root = Beneath::from(channel.take_descriptor()?);
    for sample in samples {
        let memory =
            sample.threads.iter().find_map(|thread| root.read(format!("proc/{}/mem", thread.id)).ok());
        writeln!(io::stdout(), "{}", stacks::describe(&sample, &Process { root: &root, memory }))?;
    }
    Ok(())
}

struct Process<'a> {
    root: &'a Beneath,
    /// `None` if it has ended since, or may not be traced.
    memory: Option<File>,
}

impl stacks::Process for Process<'_> {
    fn read(&self, address: u64, buffer: &mut [u8]) -> bool {
        self.memory.as_ref().is_some_and(|memory| memory.read_exact_at(buffer, address).is_ok())
    }

    fn file(&self, path: &str) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.root.read(path).and_then(|mut file| file.read_to_end(&mut bytes)).ok().map(|_| bytes)
    }
}
