//! The spells of starvation that a controller knows of, and how a machine's samples are joined into them.

use std::collections::BTreeMap;
use std::time::Duration;

use coordination::MachineName;
use history::{Interval, NodeId, Time};
use results::spans::later;
use results::starvation::{LimitClock, News, Spell};

pub(crate) const LONGEST_SPELL: Duration = Duration::from_secs(30);
/// A role or a machine that has been silent for so long is not waited for.
pub(crate) const SILENCE: Duration = Duration::from_secs(10);

/// What this controller knows of the machines' starvation.
#[derive(Default)]
pub(crate) struct KnownStarvation {
    /// It includes the spells that have not ended.
    pub clock: LimitClock,
    pub machines: BTreeMap<MachineName, Spells>,
    /// The logged spells that a role may not have heard of.
    pub recent: Vec<Spell>,
    pub is_nemesis_waiting: bool,
}

/// Joins the samples of one machine.
#[derive(Default)]
pub(crate) struct Spells {
    pub samples: u64,
    pub open: Option<Spell>,
    /// When the machine was last measured, and up to when its spells were in the record then.
    pub measured: Option<(Time, Time)>,
    /// Up to when the nodes' delays are accounted for, and their totals then.
    node_delays: Option<(Time, NodeDelays)>,
}

type NodeDelays = Vec<(NodeId, Duration)>;

impl Spells {
    /// Takes the nodes' `totals` up to the time that is `measured`. If a spell `has_ended`, returns what they have grown by
    /// since the last one ended or the machine was calm.
    pub fn add_node_delays(
        &mut self,
        totals: NodeDelays,
        measured: Time,
        has_ended: bool,
    ) -> Option<(Interval, NodeDelays)> {
        let (from, old) = self.node_delays.get_or_insert_with(|| (measured, totals.clone()));
        let before = |node| old.iter().find(|(known, _)| *known == node).map_or(Duration::ZERO, |it| it.1);
        let grown = totals.iter().map(|&(node, total)| (node, total.saturating_sub(before(node)))).collect();
        let during = Interval { from: *from, until: later(*from, measured) };
        if has_ended || self.open.is_none() {
            self.node_delays = Some((during.until, totals));
        }
        has_ended.then_some((during, grown))
    }

    /// Returns the spells that have ended by the time up to which the machine has been `measured`.
    pub fn add(
        &mut self,
        samples: impl Iterator<Item = Spell>,
        measured: Time,
        longest: Duration,
    ) -> Vec<Spell> {
        let mut ended = Vec::new();
        for sample in samples {
            ended.extend(self.open.take_if(|open| sample.during.until.since(open.during.from) > longest));
            let open = self.open.get_or_insert(Spell { store_delay: Duration::ZERO, ..sample });
            open.store_delay += sample.store_delay;
            open.during.until = later(open.during.until, sample.during.until);
            open.share_percent = open.share_percent.min(sample.share_percent);
            open.latest_wakeup = open.latest_wakeup.max(sample.latest_wakeup);
        }
        ended.extend(self.open.take_if(|open| measured.since(open.during.from) >= longest));
        ended
    }
}

impl KnownStarvation {
    /// `None` if no machine has been measured lately.
    pub fn news(&mut self, now: Time) -> Option<News> {
        self.recent.retain(|spell| now.since(spell.during.until) < SILENCE + LONGEST_SPELL);
        let measured = self.machines.values().filter_map(|machine| machine.measured);
        let known = measured.filter(|(at, _)| now.since(*at) < SILENCE).map(|(_, known)| known);
        let open = self.machines.values().filter_map(|machine| machine.open);
        let spells = self.recent.iter().copied().chain(open).collect();
        Some(News { spells, known_until: known.min_by_key(|time| time.0)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_nodes_delay_is_logged_once_and_is_not_spread_over_calm_time() {
        let (mut spells, at) = (Spells::default(), |second: u32| Time(0) + SECOND * second);
        let mut add = |second, total: u32, has_ended| {
            let logged = spells.add_node_delays(vec![(NodeId(0), SECOND * total)], at(second), has_ended);
            logged.map(|(during, delays)| (during.from, during.until, delays[0].1))
        };
        assert_eq!([add(1, 7, false), add(50, 7, false)], [None; 2]);
        assert_eq!(add(53, 9, true), Some((at(50), at(53), SECOND * 2)));
        assert_eq!(add(55, 10, true), Some((at(53), at(55), SECOND)));
    }

    fn sample(second: u32, share_percent: u8) -> Spell {
        let during = Interval { from: Time(0) + SECOND * second, until: Time(0) + SECOND * (second + 1) };
        Spell { during, share_percent, latest_wakeup: Duration::ZERO, store_delay: Duration::ZERO }
    }

    /// The spells of a machine that is polled once a second, and is starved in the seconds for which `share` gives one.
    fn spells(seconds: u32, share: impl Fn(u32) -> Option<u8>) -> Vec<Spell> {
        let mut machine = Spells::default();
        let poll = |second| {
            let starved = share(second).map(|share| sample(second, share));
            machine.add(starved.into_iter(), sample(second, 0).during.until, LONGEST_SPELL)
        };
        (0..seconds).flat_map(poll).collect()
    }

    #[test]
    fn a_night_has_few_spells_and_each_is_as_bad_as_its_worst_sample() {
        let night = spells(6 * 3600, |second| Some(if second == 40 { 10 } else { 60 + (second % 2) as u8 }));
        assert_eq!(night.len(), 720);
        assert_eq!(Vec::from_iter(night[..3].iter().map(|spell| spell.share_percent)), [60, 10, 60]);
    }

    #[test]
    fn the_hundredth_brief_shortage_is_as_brief_as_the_first() {
        let brief = spells(6000, |second| (second % 60 == 0).then_some(50));
        assert_eq!(brief, Vec::from_iter((0..100).map(|minute| sample(60 * minute, 50))));
    }
}
