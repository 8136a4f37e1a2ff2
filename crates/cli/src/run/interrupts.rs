//! What asks a command to end its runs in good order: a signal, or a cancellation from within this process.
//!
//! A local run ends with its command, so SIGHUP and SIGQUIT are caught too, and the run still gets its result. A
//! fleet's run must outlive its user's terminal, so there those two only end the command.

use std::io;

use controller::Mode;
use futures::future::OptionFuture;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;

pub struct Interrupts {
    signals: [Signal; 2],
    quit: Option<Signal>,
    /// `None` after the first interrupt of any kind. A closed terminal sends SIGHUP twice, which must not abandon a run.
    hangup: Option<Signal>,
    /// `None` after the first interrupt of any kind.
    cancel: Option<CancellationToken>,
    /// Whether any of the interrupts so far was a signal.
    pub has_had_signal: bool,
}

impl Interrupts {
    pub fn catch(mode: Mode, cancel: Option<CancellationToken>) -> io::Result<Interrupts> {
        let if_local = |kind| (mode == Mode::Local && !is_ignored(kind)).then(|| signal(kind)).transpose();
        Ok(Interrupts {
            signals: [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?],
            quit: if_local(SignalKind::quit())?,
            hangup: if_local(SignalKind::hangup())?,
            cancel,
            has_had_signal: false,
        })
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.signals;
        let [quit, hangup] = [&mut self.quit, &mut self.hangup]
            .map(|signal| OptionFuture::from(signal.as_mut().map(Signal::recv)));
        let cancelled = OptionFuture::from(self.cancel.as_ref().map(CancellationToken::cancelled));
        self.has_had_signal |= tokio::select! {
            // A caller that cancels because of a signal does so after the signal has arrived here too, so the
            // two count as one interrupt.
            biased;
            _ = interrupt.recv() => true,
            _ = terminate.recv() => true,
            Some(_) = quit => true,
            Some(_) = hangup => true,
            Some(()) = cancelled => false,
        };
        (self.hangup, self.cancel) = (None, None);
    }

    /// As [`next`](Self::next), but a cancellation from within this process does not count: its caller still wants
    /// the run's result.
    pub async fn next_signal(&mut self) {
        self.cancel = None;
        self.next().await;
    }
}

/// Whether the command was started with the signal ignored, as by `nohup`. A handler would undo that.
fn is_ignored(kind: SignalKind) -> bool {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.is_ok_and(|status| status.sigign & (1 << (kind.as_raw_value() - 1)) != 0)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nix::sys::signal::{SIGHUP, SIGQUIT, raise};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn sigquit_and_the_first_sighup_interrupt_only_a_local_run() {
        let [mut local, mut fleet] =
            [Mode::Local, Mode::Fleet].map(|mode| Interrupts::catch(mode, None).unwrap());
        for (signal, counts) in [(SIGHUP, true), (SIGHUP, false), (SIGQUIT, true)] {
            let counts = counts && !is_ignored(SignalKind::from_raw(signal as i32));
            raise(signal).unwrap();
            let limit = Duration::from_millis(if counts { 60_000 } else { 100 });
            assert_eq!(timeout(limit, local.next()).await.is_ok(), counts, "{signal}");
        }
        assert!(timeout(Duration::from_millis(100), fleet.next()).await.is_err());
    }
}
