//! Tells whether the store has handled a SIGTERM from outside its node.
//!
//! Linux does not tell a parent who sent a signal. But two tracepoints count the SIGTERMs that the node's processes send,
//! and those that their handlers are given. Any excess came from the host.

use crate::health::Counters;

#[derive(Default)]
pub struct Sigterms {
    sent: Counters,
    handled: Counters,
}

impl Sigterms {
    /// Covers init and all that it starts later. Counts nothing without root, or without tracepoints.
    pub fn new() -> Sigterms {
        let count = |name, filter| Counters::open([(name, filter)]).unwrap_or_default();
        let is_sigterm = format!("sig == {}", libc::SIGTERM);
        let is_handled = format!("{is_sigterm} && sa_handler > {}", libc::SIG_IGN);
        let sent = count("signal/signal_generate", is_sigterm);
        let handled =
            if sent.is_empty() { Counters::default() } else { count("signal/signal_deliver", is_handled) };
        Sigterms { sent, handled }
    }

    pub fn reset(&mut self) {
        self.sent.reset();
        self.handled.reset();
    }

    pub fn has_one_from_outside(&self) -> bool {
        self.handled.count() > self.sent.count()
    }
}
