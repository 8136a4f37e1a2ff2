//! A user's folder, with `faultline` on the path.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::{env, fs};

use serde_json::Value;
use tempfile::TempDir;

/// A short run of the reference store, with no faults.
pub const PLAN: &str = include_str!("../runs/harness/plan.toml");

pub struct Desk(TempDir);

pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

impl Desk {
    pub fn new() -> Desk {
        Desk(tempfile::tempdir().unwrap())
    }

    pub fn with(name: &str, text: &str) -> Desk {
        let desk = Desk::new();
        desk.write(name, text);
        desk
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn text(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    #[track_caller]
    pub fn edit(&self, name: &str, from: &str, to: &str) {
        let text = self.text(name);
        assert!(text.contains(from), "{name} has no {from}");
        self.write(name, &text.replace(from, to));
    }

    pub fn shell(&self, script: &str) -> Command {
        let programs = Path::new(env!("CARGO_BIN_EXE_faultline")).parent().unwrap();
        let path = format!("{}:{}", programs.display(), env::var("PATH").unwrap());
        let mut command = Command::new("bash");
        command.args(["-ec", script]).env("PATH", path).current_dir(self.0.path());
        command
    }

    /// What the script printed. It must exit with `code`.
    #[track_caller]
    pub fn run(&self, script: &str, code: i32) -> String {
        printed(self.shell(script).output().unwrap(), code)
    }

    #[track_caller]
    pub fn json(&self, script: &str, code: i32) -> Value {
        serde_json::from_str(&self.run(&format!("{script} --json"), code)).unwrap()
    }

    /// What one of the readers in `readers.py` makes of our output.
    #[track_caller]
    pub fn read(&self, arguments: &[&str]) -> Value {
        let mut python = Command::new(repository(".tools/readers/bin/python"));
        python
            .arg(repository("crates/cli/tests/tools/readers.py"))
            .args(arguments)
            .current_dir(self.0.path());
        serde_json::from_str(&printed(python.output().expect("run scripts/setup first"), 0)).unwrap()
    }

    /// What is wrong with these files, by the schema that `faultline schema` gives.
    pub fn against_schema(&self, document: &str, files: &[&str]) -> Vec<String> {
        self.run(&format!("faultline schema {document} > schema.json"), 0);
        serde_json::from_value(self.read(&[&["validate", "schema.json"], files].concat())).unwrap()
    }
}

#[track_caller]
pub fn printed(output: Output, code: i32) -> String {
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(code), "{stderr}{stdout}");
    stdout
}
