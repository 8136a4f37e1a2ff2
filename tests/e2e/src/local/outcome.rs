//! A run that has ended, and what a team's scripts can do with its folder.

use std::fs;
use std::path::PathBuf;
use std::process::ExitStatus;

use verdict::{Reason, RunResult, Verdict};

use crate::programs::faultline;
use crate::results::{assert_whole, check, printed_result, verify};
use crate::scratch::Scratch;

pub struct Outcome {
    pub result: RunResult,
    scratch: Scratch,
}

impl Outcome {
    pub(super) fn of(status: ExitStatus, scratch: Scratch) -> Outcome {
        let printed = scratch.read("stdout");
        let result = printed_result(&printed, status)
            .unwrap_or_else(|| panic!("no result, and {status}: {printed}{}", scratch.read("stderr")));
        Outcome { result, scratch }
    }

    pub fn folder(&self) -> PathBuf {
        self.scratch.path("run")
    }

    /// A place for a file of the test's own.
    pub fn beside(&self, name: &str) -> PathBuf {
        self.scratch.path(name)
    }

    pub fn verdict(&self) -> Verdict {
        self.result.run_verdict.verdict()
    }

    /// Asserts a pass on a complete record, which `faultline check` and `faultline-verify` both confirm.
    #[track_caller]
    pub fn assert_pass(&self) {
        self.assert_verdict(Verdict::Pass);
        assert_whole(&self.result);
        assert!(self.verify(), "faultline-verify does not confirm the pass");
    }

    /// Asserts this verdict for the run, and for `faultline check` on its folder.
    #[track_caller]
    pub fn assert_verdict(&self, verdict: Verdict) {
        let (first, again) = (&self.result.run_verdict, check(&self.folder()));
        assert_eq!(self.verdict(), verdict, "{:#?}\n{:#?}", first.reasons(), self.result.events);
        assert_eq!(again.verdict(), verdict, "when checked again: {:#?}", again.reasons());
        assert_eq!((again.operations(), again.keys()), (first.operations(), first.keys()));
    }

    /// Asserts this verdict, with a reason that contains all of `words`, and no violation.
    #[track_caller]
    pub fn assert_because(&self, verdict: Verdict, words: &[&str]) {
        self.assert_verdict(verdict);
        self.assert_no_violation();
        let reasons = self.result.run_verdict.reasons();
        let says = |reason: &Reason| words.iter().all(|word| reason.why.contains(word));
        assert!(reasons.iter().any(|reason| reason.verdict == verdict && says(reason)), "{reasons:#?}");
    }

    /// Asserts a store failure with these `words` in a simulated run that has no faults. Its control is then the same run and
    /// fails too, which is all that keeps the store from being blamed.
    #[track_caller]
    pub fn assert_fails_with_its_control(&self, words: &str) {
        self.assert_because(
            Verdict::Invalid,
            &["does not pass a simulated run with no faults either", words],
        );
        let failures = &self.result.leads;
        let failures = Vec::from_iter(failures.iter().filter_map(|lead| lead.store_failure.as_ref()));
        assert!(failures.iter().any(|failure| failure.evidence.contains(words)), "{failures:#?}");
    }

    #[track_caller]
    pub fn assert_no_violation(&self) {
        assert_eq!(self.result.run_verdict.violations(), []);
        assert_eq!(self.result.run_verdict.keys().violated, 0);
    }

    /// The history that `faultline export` writes, if it agrees to.
    pub fn export(&self, format: &str) -> Option<PathBuf> {
        let (mut export, file) = (faultline(), self.beside(format));
        fs::remove_file(&file).ok();
        export.arg("export").arg(self.folder()).args(["--to", format, "--out"]).arg(&file);
        let ended = export.output().unwrap();
        let is_orderly =
            matches!((ended.status.code(), file.exists()), (Some(0 | 4), true) | (Some(2), false));
        assert!(is_orderly, "{ended:?}");
        file.exists().then_some(file)
    }

    /// Whether `faultline-verify` confirms the folder.
    pub fn verify(&self) -> bool {
        verify(&self.folder()) == 0
    }

    /// Whether the result lists this event of the tester.
    pub fn has_event(&self, event: &str) -> bool {
        self.result.events.iter().any(|told| told.what.contains(event))
    }
}
