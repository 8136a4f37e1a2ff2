//! The requests of a wait, as its reports count them.
//!
//! The verdict asks how many tries other keys needed, to tell a store that answers at random from one that fails a key or a
//! class of request. A wait ends at a success of any class, so it may have lasted only because the store refuses one, or never
//! answers it. So the tries are counted by class too.
//!
//! A probe's classes are noted when it is sent, since it may still hang when its wait is reported. Those of a request of the
//! load are noted only once it has failed, so that one that succeeds costs nothing.

use std::collections::{BTreeMap, BTreeSet};

use history::{Call, Class, NodeId};
use results::event_log::Failures;
use results::obligations::{Classifier, Obligation};
use tokio::time::Instant;

use super::{SILENCE, Subject, Waits};

/// The part of a wait since the driver's last stall.
pub(super) struct Stretch {
    pub since: Instant,
    pub attempts: u32,
    /// The oldest first.
    probes: Vec<Probe>,
    /// How many other requests of each class have failed.
    failures_under_load: BTreeMap<Class, u32>,
}

struct Probe {
    issued: Instant,
    to: Option<NodeId>,
    has_ended: bool,
    /// `None` until it is sent.
    classes: Option<BTreeSet<Class>>,
}

impl Stretch {
    pub fn since(since: Instant) -> Stretch {
        Stretch { since, attempts: 0, probes: Vec::new(), failures_under_load: BTreeMap::new() }
    }

    pub fn add(&mut self, is_probe: bool, to: Option<NodeId>, issued: Instant) {
        self.attempts = self.attempts.saturating_add(1);
        self.probes.extend(is_probe.then_some(Probe { issued, to, has_ended: false, classes: None }));
    }

    /// The request that was `issued` then has ended, with any outcome.
    pub fn note_end(&mut self, issued: Instant) {
        if let Some(probe) = self.probes.iter_mut().rfind(|probe| probe.issued == issued && !probe.has_ended)
        {
            probe.has_ended = true;
        }
    }

    /// The request that was `issued` then has succeeded. A probe that has had no time to be answered was no failed try.
    pub fn note_success(&mut self, issued: Instant, now: Instant) {
        self.note_end(issued);
        let untried = self.probes.extract_if(.., |probe| !probe.has_ended && now - probe.issued < SILENCE);
        self.attempts -= untried.count() as u32;
    }

    pub fn probes(&self) -> u32 {
        self.probes.len() as u32
    }

    pub fn probes_by_node(&self) -> Vec<(NodeId, u32)> {
        let mut counts = BTreeMap::new();
        self.probes
            .iter()
            .filter_map(|probe| probe.to)
            .for_each(|node| *counts.entry(node).or_default() += 1);
        Vec::from_iter(counts)
    }

    pub fn failures_by_class(&self) -> Vec<(Class, Failures)> {
        let under_load = self.failures_under_load.iter();
        let mut counts = BTreeMap::from_iter(
            under_load.map(|(&class, &attempts)| (class, Failures { attempts, probes: 0 })),
        );
        for &class in self.probes.iter().flat_map(|probe| probe.classes.iter().flatten()) {
            let failures = counts.entry(class).or_default();
            (failures.attempts, failures.probes) = (failures.attempts.saturating_add(1), failures.probes + 1);
        }
        Vec::from_iter(counts)
    }
}

impl Waits {
    /// Call it as each `call` is sent that was `issued` then.
    pub fn note_sent_call(&mut self, subject: Subject, issued: Instant, call: impl FnOnce() -> Call) {
        let Some(index) = self.probing_since.and_then(|_| self.position(subject)) else { return };
        let mut probes = self.waits[index].stretch.probes.iter_mut();
        if let Some(probe) = probes.rfind(|probe| probe.issued == issued && probe.classes.is_none()) {
            probe.classes = Some(classes(&self.classifier, &call()));
        }
    }

    /// Call it for each `call` that was `issued` then, and has failed.
    pub fn note_failed_call(&mut self, subject: Subject, issued: Instant, call: &Call) {
        let stretch = self.position(subject).map(|index| &mut self.waits[index].stretch);
        let is_of_load =
            |it: &&mut Stretch| it.since <= issued && it.probes.iter().all(|it| it.issued != issued);
        let Some(stretch) = stretch.filter(is_of_load) else { return };
        for class in classes(&self.classifier, call) {
            let failures = stretch.failures_under_load.entry(class).or_default();
            *failures = failures.saturating_add(1);
        }
    }
}

fn classes(classifier: &Classifier, call: &Call) -> BTreeSet<Class> {
    let mut classes = BTreeSet::new();
    classifier.each(call, None, None, |asked| {
        if let Obligation::Class(class) = asked {
            classes.insert(class);
        }
    });
    classes
}
