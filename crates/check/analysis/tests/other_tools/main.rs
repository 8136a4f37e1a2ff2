//! Other tools' files, each against a small model of the store that wrote it.

mod damaged;
mod etcd;
mod etcd_replies;
mod kafka;
mod layouts;

use std::io::Cursor;

use analysis::batch::check_file;
use history::Options;

/// The verdict, or the message that refuses the file.
fn outcome_with(file: &str, options: &Options) -> String {
    match check_file(Cursor::new(file), options, Default::default(), None, &()) {
        Ok((checked, _)) => format!("{:?}", checked.run_verdict.verdict()),
        Err(error) => error.to_string(),
    }
}

fn outcome(file: &str) -> String {
    outcome_with(file, &Options::default())
}

/// Operations in turn, each as `PROCESS TYPE FUNCTION; ASKED` and perhaps `; TOLD`.
fn in_turn(operations: &[impl AsRef<str>]) -> String {
    let entries = |operation: &str| {
        let fields = Vec::from_iter(operation.split("; "));
        let [process, kind, f] = Vec::from_iter(fields[0].split(' '))[..] else { panic!("{operation}") };
        let entry = |kind, value| format!("{{:process {process}, :type :{kind}, :f :{f}, :value {value}}}\n");
        entry("invoke", fields[1]) + &entry(kind, fields[fields.len() - 1])
    };
    operations.iter().map(|operation| entries(operation.as_ref())).collect()
}
