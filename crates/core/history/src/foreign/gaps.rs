//! The signs that a Jepsen history has lost entries.

use super::syntax::Edn;
use crate::count;

#[derive(Default)]
pub(super) struct Gaps {
    /// Completions with no invocation.
    pub orphans: Lines,
    /// Invocations whose process went on, with no completion.
    pub abandoned: Lines,
    entries: u64,
    /// Whether one of Faultline's exports began the file, or ended in it.
    is_export: bool,
    /// Whether the last entry so far ends an export, and counts the entries before it rightly.
    is_counted: bool,
}

/// The first of some lines, and how many there are.
#[derive(Default)]
pub(super) struct Lines(Option<(u64, u64)>);

impl Lines {
    pub fn add(&mut self, line: u64) {
        self.0.get_or_insert((line, 0)).1 += 1;
    }

    fn describe(&self, noun: &str, lack: &str) -> Option<String> {
        self.0
            .map(|(line, number)| format!("{} with no {lack}, the first on line {line}", count(number, noun)))
    }
}

impl Gaps {
    /// Must be given every entry.
    pub fn count(&mut self, entry: &Edn) {
        if self.entries == 0 {
            self.is_export =
                entry.field("f").name() == Some("export") && entry.get("faultline/model").is_some();
        }
        let count = entry.get("faultline/entries");
        self.is_export |= count.is_some();
        self.is_counted = count == Some(&Edn::Int(self.entries.cast_signed()));
        self.entries += 1;
    }

    /// `early_end` says how the file ends too soon.
    pub fn describe(&self, early_end: Option<String>) -> Vec<String> {
        let uncounted = "this export does not end with the right count of its entries; export the run again";
        let gaps = [
            early_end,
            self.orphans.describe("completion", "invocation"),
            self.abandoned.describe("invocation", "completion before its process went on"),
            (self.is_export && !self.is_counted).then(|| uncounted.to_owned()),
        ];
        gaps.into_iter().flatten().collect()
    }
}
