//! Restores the violations that were confirmed during a run, and that its last analysis lacks.
//!
//! A witness stays valid when the tester later loses the checker that found it, or the part of the record that holds it.

use std::collections::BTreeSet;

use history::{Anomaly, count};
use record::Manifest;

use crate::migration::Version;
use crate::{ClockReport, Facts, Tally, Violation};

pub(crate) struct Restored {
    /// A reason against a pass for each key that has a witness, and passed all the same, and one for the violations that
    /// the clocks put in doubt.
    pub doubts: Vec<String>,
    /// The kinds of violation that an excuse may explain which was lost with the run.
    pub unexamined: BTreeSet<Anomaly>,
    pub notes: Vec<String>,
}

impl Restored {
    /// `is_whole` says that `tally` counts every key of the run. `delivered_late` is as in the analysis.
    pub fn add_to(
        tally: &mut Tally,
        facts: &Facts,
        clock: &ClockReport,
        manifest: Option<&Manifest>,
        delivered_late: &BTreeSet<u64>,
        is_whole: bool,
    ) -> Restored {
        let before = tally.keys().violated;
        let trusts_clocks =
            !facts.clocks_are_suspect && clock.hosts.iter().all(|host| host.contradictions == 0);
        let delivered_late = delivered_late | &facts.withdrawals.delivered_late;
        let is_refuted =
            |found: &&Violation| delivered_late.iter().any(|&key| facts.is_loss_at_early_drain(found, key));
        let (mut refuted, standing): (Vec<_>, Vec<_>) = facts.confirmed.iter().partition(is_refuted);
        let certain =
            standing.into_iter().filter(|violation| trusts_clocks || violation.holds_under_any_clock());
        let mut unexamined = BTreeSet::new();
        if may_lack_excuses(facts, manifest) {
            let is_proved =
                |kind: &Anomaly| facts.unexcused.contains(kind) || tally.kinds().any(|found| found == *kind);
            unexamined.extend(facts.confirmed.iter().map(|kept| kept.kind).filter(|kind| !is_proved(kind)));
        }
        let contradicted = certain.filter(|violation| !tally.restore(violation, is_whole));
        // A message that an early drain did not find may still have been delivered afterwards.
        let was_drained = |found: &&Violation| {
            found.kind == Anomaly::LostWrite
                && record::key_number(&found.key).is_some_and(|key| facts.drained_at.contains_key(&key))
        };
        let (delivered, contradicted): (Vec<_>, Vec<_>) = contradicted.partition(was_drained);
        refuted.extend(delivered);
        let mut doubts =
            Vec::from_iter(contradicted.into_iter().map(|found| {
                format!("a bug in Faultline: {} has both a witness and a legal order", found.key)
            }));
        doubts.extend(left_out(tally, facts).filter(|_| !trusts_clocks));
        let restored = tally.keys().violated - before;
        let note = (restored > 0).then(|| {
            format!(
                "The verifier confirmed the violation of {} during the run, and that could not be repeated from the \
                 record afterwards. The checkers may have found more than they kept.",
                count(restored, "key")
            )
        });
        Restored { doubts, unexamined, notes: note.into_iter().chain(late_deliveries(&refuted)).collect() }
    }
}

/// The run has announced these losses, so its result says what became of them.
fn late_deliveries(losses: &[&Violation]) -> Option<String> {
    let queues = BTreeSet::from_iter(losses.iter().map(|loss| loss.key.as_str()));
    let others =
        (queues.len() > 1).then(|| format!(" and {}", count(queues.len() as u64 - 1, "other queue")));
    Some(format!(
        "The lost write that an early drain showed on {}{} is withdrawn, since the store delivered every missing message \
         later. Raise workload.redelivery if it may hide a message for that long.",
        queues.first()?,
        others.unwrap_or_default()
    ))
}

/// Whether the run died, and took with it events that may excuse its last violations. A run before version 6 did not note
/// which violations it had examined, and keeps them all.
fn may_lack_excuses(facts: &Facts, manifest: Option<&Manifest>) -> bool {
    let has_all_events = manifest.is_some() && facts.log_gaps.as_ref().is_none_or(Vec::is_empty);
    facts.ran_as >= Version::V6 && facts.checked.is_none() && !has_all_events
}

/// Withdraws the violations of the [`unexamined`](Restored::unexamined) kinds that no known excuse has covered, and says why.
pub(crate) fn withdraw_unexamined(tally: &mut Tally, unexamined: &BTreeSet<Anomaly>) -> Option<String> {
    let (before, why) =
        (tally.keys().violated, "the run died before it had found its nodes and their hosts healthy again");
    unexamined
        .iter()
        .for_each(|kind| tally.withdraw(*kind, &[], &format!("its history is illegal, but {why}")));
    let keys = before - tally.keys().violated;
    (keys > 0).then(|| {
        format!("{why}, so the illegal history of {} is not attributed to the store", count(keys, "key"))
    })
}

/// Each violation was confirmed under the measured skew bounds, in the part of its history that those put first. Once a
/// clock has broken its limit, even a value that nobody wrote may be that of a write which seemed to come later.
fn left_out(tally: &Tally, facts: &Facts) -> Option<String> {
    let confirmed: BTreeSet<_> = facts.confirmed.iter().map(|violation| &violation.key).collect();
    let keys = confirmed.into_iter().filter(|key| !tally.is_violated(key)).count();
    (keys > 0).then(|| {
        format!(
            "the history of {} seemed illegal during the run, but a clock of the tester's broke the drift limit, and \
             the record does not show that without trusting the clocks",
            count(keys as u64, "key")
        )
    })
}
