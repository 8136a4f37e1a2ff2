//! A test's files, which are kept if it fails, since a rare failure may not come again.

use std::path::{Path, PathBuf};
use std::{fs, thread};

use tempfile::TempDir;
use verdict::RunResult;
use walkdir::WalkDir;

pub struct Scratch(TempDir);

const PREFIX: &str = "faultline-test-";

impl Scratch {
    pub fn in_memory() -> Scratch {
        Scratch(TempDir::with_prefix_in(PREFIX, "/dev/shm").unwrap())
    }

    pub fn root(&self) -> &Path {
        self.0.path()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }
}

impl Default for Scratch {
    fn default() -> Scratch {
        Scratch(TempDir::with_prefix(PREFIX).unwrap())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the test's files are kept in {}", self.root().display());
            print_reasons(self.root());
        }
    }
}

/// CI keeps a test's output and not its files.
fn print_reasons(root: &Path) {
    let files = WalkDir::new(root).max_depth(4).into_iter().flatten();
    for file in files.filter(|file| file.file_type().is_file() && file.file_name() == "result.json") {
        let Ok(result) = serde_json::from_slice::<RunResult>(&fs::read(file.path()).unwrap_or_default())
        else {
            continue;
        };
        eprintln!("{}: {:?}", file.path().display(), result.run_verdict.verdict());
        result
            .run_verdict
            .reasons()
            .iter()
            .for_each(|reason| eprintln!("  {:?}: {}", reason.verdict, reason.why));
    }
}
