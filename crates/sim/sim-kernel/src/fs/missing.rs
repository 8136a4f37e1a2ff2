//! The paths under `/proc`, `/sys` and `/dev` that guests have looked up, and that are not emulated.
//!
//! Such a lookup can't end the run as an unknown call does, since Go, glibc and the JVM make several at each start and do
//! without the files. Whether a program can do without one is known only from a run in which it did.

use std::collections::BTreeSet;

use super::join;

const TREES: [&str; 3] = ["/proc/", "/sys/", "/dev/"];
/// Shells and the core utilities look for these, which a real node can't use either.
const ABSENT_ON_REAL_NODES: [&str; 3] = ["/sys/fs/selinux", "/dev/tty", "/dev/log"];
const MAX_PATHS: usize = 1000;
const MAX_PATH_CHARS: usize = 200;

#[derive(Default)]
pub struct MissingFiles(BTreeSet<String>);

impl MissingFiles {
    /// `directory` lacks `name`, after which the path goes on with the `rest`.
    pub(super) fn note<'a>(
        &mut self,
        directory: &[u8],
        name: &[u8],
        rest: impl Iterator<Item = &'a Vec<u8>>,
    ) {
        let is_number = |name: &[u8]| !name.is_empty() && name.iter().all(u8::is_ascii_digit);
        let path = join(directory, name);
        // A number names a process, a thread or a descriptor, which Linux would lack too.
        if is_number(name)
            || self.0.len() >= MAX_PATHS
            || !TREES.iter().any(|it| path.starts_with(it.as_bytes()))
        {
            return;
        }
        let path = rest.fold(path, |path, name| join(&path, name));
        if ABSENT_ON_REAL_NODES.iter().any(|absent| absent.as_bytes() == path) {
            return;
        }
        // Two runs give their processes different numbers.
        let names = path.split(|&byte| byte == b'/').map(|name| if is_number(name) { b"N" } else { name });
        let path = Vec::from_iter(names).join(&b'/');
        self.0.insert(String::from_utf8_lossy(&path).chars().take(MAX_PATH_CHARS).collect());
    }

    pub fn list(&self) -> Vec<String> {
        self.0.iter().cloned().collect()
    }
}
