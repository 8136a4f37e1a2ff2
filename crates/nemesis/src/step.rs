//! The life of one fault: injected, probed while it holds, healed, and probed again.
//!
//! Each step of a script runs on its own, by the episode's clock, so a slow probe holds up no other
//! step. It holds up its own heal only if the fault is too short to be probed otherwise, because a
//! late heal costs less than a run that is invalid.

use std::time::Duration;

use history::Interval;
use sandbox::Evidence;
use tokio::time::Instant;

use crate::cluster::{evidence_at, evidence_of, together};
use crate::journal::Injection;
use crate::mechanism::Mechanism;
use crate::nemesis::Nemesis;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct RunningStep<'a> {
    pub nemesis: &'a Nemesis,
    /// Of its step in the script, and so of its fault in the episode.
    pub index: usize,
    pub mechanism: Mechanism,
}

impl RunningStep<'_> {
    pub async fn run(self, at: Instant, until: Instant) {
        if !self.nemesis.rest_until(at).await {
            return;
        }
        let _claims = match &self.mechanism {
            Mechanism::Nodes { nodes, .. } => self.nemesis.watchdog.claim(nodes).await,
            Mechanism::Network(_) => Vec::new(),
        };
        self.inject().await;
        // An injection that was held up must not leave a fault that is confirmed and yet hardly happened.
        self.hold(until.max(Instant::now() + (until - at) / 2)).await;
        self.heal().await;
    }

    async fn inject(&self) {
        let Nemesis { cluster, network, .. } = self.nemesis;
        let now = cluster.now().earliest;
        self.note(|injection| injection.begun = Some(now));
        let evidence = match &self.mechanism {
            Mechanism::Network(rules) => {
                let set = network.set(&**cluster, self.index, rules.clone()).await;
                self.open_window();
                self.probe_after(set).await
            }
            Mechanism::Nodes { nodes, inject, .. } => {
                let mut pieces = Vec::new();
                for action in inject {
                    pieces.push(evidence_at(nodes, cluster.act(nodes, action).await));
                }
                self.open_window();
                together(pieces)
            }
        };
        self.note(|injection| injection.injected = Some(evidence));
    }

    /// Probes at once, then now and again, and last so as to finish just before `until`.
    async fn hold(&self, until: Instant) {
        let mut last = false;
        loop {
            let began = Instant::now();
            let evidence = self.probe().await;
            let confirmed = evidence.confirmed;
            self.note(|injection| injection.held = Some(evidence));
            let latest = until - (began.elapsed() * 2 + Duration::from_millis(10));
            if last || !confirmed || Instant::now() > latest {
                break;
            }
            let next = latest.min(Instant::now() + PROBE_INTERVAL);
            last = !self.nemesis.rest_until(next).await || next == latest;
        }
        self.nemesis.rest_until(until).await;
    }

    async fn probe(&self) -> Evidence {
        let Nemesis { cluster, network, .. } = self.nemesis;
        match &self.mechanism {
            Mechanism::Network(_) => network.probe(&**cluster).await,
            Mechanism::Nodes { nodes, holds, .. } => evidence_at(nodes, cluster.probe(nodes, *holds).await),
        }
    }

    async fn heal(&self) {
        let Nemesis { cluster, network, .. } = self.nemesis;
        let now = cluster.now().earliest;
        self.note(|injection| {
            injection.window = injection.window.map(|window| Interval { until: now, ..window })
        });
        let evidence = match &self.mechanism {
            Mechanism::Network(_) => {
                self.probe_after(network.set(&**cluster, self.index, Vec::new()).await).await
            }
            Mechanism::Nodes { nodes, heal, .. } => evidence_at(nodes, cluster.act(nodes, heal).await),
        };
        self.note(|injection| injection.healed = Some(evidence));
    }

    async fn probe_after(&self, change: anyhow::Result<()>) -> Evidence {
        match change {
            Ok(()) => self.probe().await,
            Err(error) => evidence_of(Err(error)),
        }
    }

    fn open_window(&self) {
        let now = self.nemesis.cluster.now().latest;
        self.note(|injection| injection.window = Some(Interval { from: now, until: now }));
    }

    fn note(&self, change: impl FnOnce(&mut Injection)) {
        self.nemesis.running.send_modify(|episode| {
            change(&mut episode.as_mut().expect("steps run only within an episode").faults[self.index]);
        });
    }
}
