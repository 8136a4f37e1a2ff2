//! The `log` model. `docs/models/log.md` numbers its rules.
//!
//! Every reply names its offsets, so nothing is searched: one pass builds a table from offset to value for each
//! partition, and each rule is one pass over the tables. The cost is linear in the messages sent and returned, apart
//! from one sort.

mod commits;
mod messages;
mod operations;
mod skips;
pub(crate) mod table;
mod tally;
mod transactions;

use history::ReasonClass::{Shortfall, Suspicion};
use history::log::{Settings, counts};
use history::{Anomaly, Counts, InvalidReason, KeyHistory, Op, count};

use self::messages::Messages;
use self::operations::Log;
use self::tally::Tally;
use self::transactions::Confirmations;
use crate::budget::Budget;
use crate::group::{Coverage, GroupRules};
use crate::{CheckResult, Limits};

/// The tables' memory for each message that was sent.
const BYTES_PER_MESSAGE: usize = 128;
/// A longer witness is mostly polls that together cover a range, and are already as few as will do.
const LONGEST_WITNESS_TO_SHRINK: usize = 16;
/// Retention may remove this percentage of the acknowledged messages before anybody reads them.
const MAX_UNREAD_PERCENT: u64 = 10;
/// Clock jumps may excuse the absence of this percentage of the acknowledged messages.
const MAX_EXCUSED_PERCENT: u64 = 10;
/// If jumps excuse any message, they may have hidden the loss of at most this percentage.
const MAX_EXPOSED_PERCENT: u64 = 50;
/// Consumer groups must receive this percentage of the acknowledged messages.
const LEAST_CONSUMED_PERCENT: u64 = 10;

const UNEXPLAINED_SKIPS: &str = "unexplained_skips";

struct Violation {
    kind: Anomaly,
    /// Indexes into the history.
    witness: Vec<u32>,
    /// A sentence without its capital and its full stop.
    text: String,
}

impl Violation {
    fn new(kind: Anomaly, witness: impl IntoIterator<Item = u32>, text: String) -> Violation {
        let mut witness: Vec<u32> = witness.into_iter().collect();
        witness.sort_unstable();
        witness.dedup();
        Violation { kind, witness, text }
    }

    /// Moves to any violation that fewer of the same operations show.
    fn shrink(self, log: &Log, whole: &Confirmations) -> Violation {
        if !(2..=LONGEST_WITNESS_TO_SHRINK).contains(&self.witness.len()) {
            return self;
        }
        let without = |&spare: &u32| {
            let rest = Messages::of(log, |op| op != spare && self.witness.contains(&op));
            rest.violation().or_else(|| Confirmations::new(log, &rest).fractured_transaction(&rest, whole))
        };
        match self.witness.iter().find_map(without) {
            Some(shorter) => shorter.shrink(log, whole),
            None => self,
        }
    }

    /// Whether a loss of messages would show like this.
    fn is_of_placement(&self) -> bool {
        matches!(self.kind, Anomaly::OffsetConflict | Anomaly::SkippedMessage | Anomaly::Reordered)
    }

    fn into_check_result(self, log: &Log) -> CheckResult {
        let kind_if_lost = if self.is_of_placement() { Anomaly::LostWrite } else { self.kind };
        self.into_check_result_as(kind_if_lost, log)
    }

    fn into_check_result_as(self, kind_if_lost: Anomaly, log: &Log) -> CheckResult {
        let Violation { mut kind, witness, text } = self;
        let mut explanation = format!("{}{}.", text[..1].to_uppercase(), &text[1..]);
        let Tally { acknowledged, missing, lost, .. } = Tally::of(log);
        let all = count(acknowledged, "acknowledged message");
        if lost > 0 {
            explanation += &format!(" This topic lost {} of its {all}.", history::thousands(lost));
            kind = kind_if_lost;
        } else if missing > 0 {
            let missing = history::thousands(missing);
            explanation += &format!(
                " Some readers lacked {missing} of this topic's {all}, though later polls had them."
            );
        }
        let mut witness: Vec<Op> = witness.iter().map(|&op| log.ops[op as usize].clone()).collect();
        witness.sort_by_key(Op::earliest);
        CheckResult::Illegal { kind, explanation, witness }
    }
}

fn check(settings: Settings, ops: &[Op], limits: &Limits) -> CheckResult {
    let log = Log::new(settings, ops);
    let sent = log.sends.iter().map(|send| send.messages.len()).sum();
    if let Err(limit) = Budget::new(limits).admit(sent, BYTES_PER_MESSAGE) {
        return CheckResult::Undecided {
            reason: limit.describe(limits, "before it began: the key has too many messages"),
        };
    }
    let messages = Messages::of(&log, |_| true);
    let confirmations = Confirmations::new(&log, &messages);
    let violation = (messages.unsent_value())
        .or_else(|| commits::corrupt_commit(&log))
        .or_else(|| messages.violation())
        .or_else(|| commits::lost_commit(&log, &confirmations))
        .or_else(|| confirmations.fractured_transaction(&messages, &confirmations));
    violation.map_or(CheckResult::Legal { order: Vec::new() }, |it| {
        it.shrink(&log, &confirmations).into_check_result(&log)
    })
}

/// One violation of each rule that a log breaks, and `Undecided` if it may break another that no witness can show.
pub fn each_broken_rule(settings: Settings, ops: &[Op]) -> Vec<CheckResult> {
    let kind = |it: &CheckResult| if let CheckResult::Illegal { kind, .. } = it { Some(*kind) } else { None };
    let mut proved = broken_rules(settings.for_witnesses(), ops);
    let kinds: Vec<_> = proved.iter().map(kind).collect();
    if settings.for_witnesses() != settings.for_passes()
        && broken_rules(settings.for_passes(), ops).iter().any(|it| !kinds.contains(&kind(it)))
    {
        proved.push(CheckResult::Undecided {
            reason: "a message was gone before `retention` had passed".into(),
        });
    }
    proved
}

/// A fetch that returned damaged, aborted or disordered messages would seem to break most of the other rules too, so those
/// are applied without it. It must still skip no acknowledged message.
fn broken_rules(settings: Settings, ops: &[Op]) -> Vec<CheckResult> {
    let log = Log::new(settings, ops);
    let all = Messages::of(&log, |_| true);
    let (damaged, confirmations) = (all.damaged_fetches(), Confirmations::new(&log, &all));
    let sound = Messages::of(&log, |op| !damaged.contains(&op));
    // No loss explains a disordered fetch, so that keeps its name.
    let disorder =
        all.any_unordered_fetch().map(|violation| violation.into_check_result_as(Anomaly::Reordered, &log));
    // A corrupt fetch is illegal by itself, so what it skipped has no minimal witness.
    let corrupt = all.corrupt_fetches();
    let doubt = all.skipped_by(&corrupt).map(|violation| CheckResult::Undecided { reason: violation.text });
    let of_damage = [all.unsent_value(), all.aborted_read()];
    let of_commits =
        [commits::corrupt_commit(&log), commits::lost_commit(&log, &Confirmations::new(&log, &sound))];
    let of_messages: Vec<Violation> =
        sound.violations().chain(all.skipped_by(&(&damaged - &corrupt))).collect();
    // A transaction also looks fractured if some of its messages were lost or skipped.
    let is_intact = damaged.is_empty() && of_messages.iter().all(|violation| !violation.is_of_placement());
    let fractured = is_intact.then(|| confirmations.fractured_transaction(&all, &confirmations)).flatten();
    let violations = of_damage.into_iter().chain(of_commits).flatten().chain(of_messages).chain(fractured);
    violations
        .map(|violation| violation.shrink(&log, &confirmations).into_check_result(&log))
        .chain(disorder)
        .chain(doubt)
        .collect()
}

impl GroupRules for Settings {
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        let check_result = check(self.for_witnesses(), history.ops, limits);
        if self.for_witnesses() == self.for_passes() || !matches!(check_result, CheckResult::Legal { .. }) {
            return check_result;
        }
        match check(self.for_passes(), history.ops, limits) {
            CheckResult::Illegal { explanation, .. } => CheckResult::Undecided {
                reason: format!(
                    "a message was gone before `retention` had passed, which is a loss unless the store measures age by \
                     a clock that jumped, and the times of the jumps are not known. {explanation}"
                ),
            },
            check_result => check_result,
        }
    }

    fn count(&self, ops: &[Op], totals: &mut Counts) {
        let log = Log::new(self.for_witnesses(), ops);
        let tally = Tally::of(&log);
        if self.jumps_hide_any_loss() {
            totals.add(counts::EXPOSED_TO_JUMPS, log.exposed_to_jumps());
            let steady = Log::new(Settings { clock_jumps: Default::default(), ..log.settings }, ops);
            totals.add(counts::EXCUSED_BY_JUMPS, Tally::of(&steady).missing.saturating_sub(tally.missing));
        }
        if let skips @ 1.. = skips::unexplained(&log) {
            totals.add(UNEXPLAINED_SKIPS, skips);
        }
        totals.add(counts::UNREAD, tally.unread);
        totals.add(counts::MISSING, tally.missing);
        totals.add(Counts::LOST_WRITES, tally.lost);
        // A missing message is a violation, and no poll can reach the end of a tail that was lost.
        totals.add(counts::INCOMPLETE_KEYS, (!tally.is_complete && tally.missing == 0).into());
        totals.add(counts::SHRUNKEN_KEYS, tally.has_shrunk.into());
        totals.add(counts::STALLED_PARTITIONS, if tally.missing == 0 { tally.stalled } else { 0 });
    }

    fn invalid_reasons(&self, coverage: &Coverage) -> Vec<InvalidReason> {
        let total = |name| coverage.counts.get(name);
        let (acknowledged, unread, consumed) =
            (total(counts::ACKNOWLEDGED), total(counts::UNREAD), total(counts::CONSUMED));
        let (incomplete, all) = (total(counts::INCOMPLETE_KEYS), count(acknowledged, "acknowledged message"));
        let stalled = total(counts::STALLED_PARTITIONS);
        let (excused, exposed) = (total(counts::EXCUSED_BY_JUMPS), total(counts::EXPOSED_TO_JUMPS));
        let has_groups = coverage.is_run && self.consumer_groups > 0;
        let rules = [
            (!coverage.is_run && acknowledged == 0, Shortfall, "no message was acknowledged".to_owned()),
            (
                incomplete > 0,
                coverage.unless_stopped(),
                format!(
                    "final polls did not reach the marker at every replica for {}",
                    count(incomplete, "topic")
                ),
            ),
            (
                incomplete == 0 && unread * 100 > acknowledged * MAX_UNREAD_PERCENT,
                Shortfall,
                format!(
                    "nobody read {unread} of {all} before retention removed them, and the limit is {MAX_UNREAD_PERCENT}%"
                ),
            ),
            (
                excused * 100 > acknowledged * MAX_EXCUSED_PERCENT
                    || excused > 0 && exposed * 100 > acknowledged * MAX_EXPOSED_PERCENT,
                Suspicion,
                format!(
                    "{excused} of {all} were gone before `retention` had passed, and clock jumps could hide the loss \
                     of {exposed}; a pass allows {MAX_EXCUSED_PERCENT}% and {MAX_EXPOSED_PERCENT}%, so make the jumps \
                     shorter than `retention`"
                ),
            ),
            (
                total(UNEXPLAINED_SKIPS) > 0,
                Suspicion,
                format!(
                    "{} skipped messages as if retention had removed them, and final polls then returned those or older \
                     ones; to have a loss proved, keep every message and leave out `retention`",
                    count(total(UNEXPLAINED_SKIPS), "poll")
                ),
            ),
            (
                has_groups && consumed * 100 < acknowledged * LEAST_CONSUMED_PERCENT,
                Shortfall,
                format!(
                    "consumer groups received {consumed} of {all}, and a pass needs {LEAST_CONSUMED_PERCENT}%"
                ),
            ),
            (
                has_groups && stalled > 0,
                coverage.unless_stopped(),
                format!(
                    "after the last heal, consumer groups did not deliver the last message of {}",
                    count(stalled, "partition")
                ),
            ),
        ];
        rules
            .into_iter()
            .filter_map(|(is_broken, class, why)| is_broken.then_some(InvalidReason { class, why }))
            .collect()
    }
}

#[cfg(test)]
mod tests;
