//! Whether the faults came at a steady pace.
//!
//! The next episode waits for the store to serve, and for the tester to see that. A slow store or a busy machine of the
//! tester's can therefore thin out the faults for a long time, with no incident. The plan promises no pace, so that is no
//! reason against a pass, but the result says so.

use std::time::Duration;

use history::{Interval, Time};
use results::spans::{Spans, length};

use crate::Facts;

const MINUTE: Duration = Duration::from_secs(60);
/// The pace is measured over so many minutes, which have about 170 episodes of a nightly plan.
const MINUTES: usize = 5;
/// A pace has fallen if the run's median is over this many times as high.
const FALL: f64 = 3.0;
/// With fewer faults a minute, a fall could be chance.
const MIN_USUAL_PACE: f64 = 10.0;
/// Of a longer load, which only a damaged file has, the rest is left out.
const MAX_MINUTES: u32 = 1 << 20;

/// The faults that began in one minute of the load, and the part of it that lay in no incident and no suspension.
type Minute = (usize, Duration);

pub(crate) fn note(facts: &Facts) -> Option<String> {
    // A plan's own scripts have their own times.
    let load = facts.whole_load().filter(|_| !facts.plan.faults.kinds.is_empty())?;
    let begun = facts.journal.all_injections().filter_map(|injection| injection.begun);
    (length(load) > MINUTE * MINUTES as u32)
        .then(|| describe(&minutes(load, &facts.account().counted(), begun)))?
}

fn minutes(load: Interval, counted: &Spans, begun: impl Iterator<Item = Time>) -> Vec<Minute> {
    let starts = (0..MAX_MINUTES).map(|minute| load.from + MINUTE * minute);
    let whole = starts
        .map(|from| Interval { from, until: from + MINUTE })
        .take_while(|it| it.until.0 <= load.until.0);
    let mut minutes = Vec::from_iter(whole.map(|minute| (0, counted.length_within(minute))));
    for at in begun {
        if let Some((faults, _)) = minutes.get_mut((at.since(load.from).as_secs() / 60) as usize) {
            *faults += 1;
        }
    }
    minutes
}

/// In faults a minute. `None` if most of the time did not count.
fn pace(minutes: &[Minute]) -> Option<f64> {
    let faults: usize = minutes.iter().map(|(faults, _)| faults).sum();
    let counted = minutes.iter().map(|(_, counted)| counted).sum::<Duration>().div_duration_f64(MINUTE);
    (2.0 * counted > minutes.len() as f64).then(|| faults as f64 / counted)
}

fn describe(minutes: &[Minute]) -> Option<String> {
    let paces = Vec::from_iter(minutes.windows(MINUTES).map(pace));
    let mut sorted = Vec::from_iter(paces.iter().flatten().copied());
    sorted.sort_by(f64::total_cmp);
    let usual = sorted.get(sorted.len() / 2).copied().filter(|usual| *usual >= MIN_USUAL_PACE)?;
    let is_slow = |first: &usize| paces[*first].is_some_and(|pace| pace * FALL < usual);
    let mut slow = Vec::from_iter((0..paces.len()).filter(is_slow).flat_map(|first| first..first + MINUTES));
    slow.sort_unstable();
    slow.dedup();
    let fallen = pace(&Vec::from_iter(slow.iter().map(|&minute| minutes[minute])))?;
    Some(format!(
        "For {} minutes of the load, the first after {} minutes, there were only {fallen:.0} faults a minute, against the usual \
         {usual:.0}. The store was slow to serve between faults, or a machine of the tester was busy.",
        slow.len(),
        slow.first()?
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The note for 90 minutes with so many `faults` in each, of which those from the 70th to the 78th may be `suspended`.
    fn note(faults: impl Fn(u32) -> u32, is_suspended: bool) -> Option<String> {
        let at = |minute| Time(0) + MINUTE * minute;
        let suspended = Spans::from_iter(is_suspended.then_some(Interval { from: at(70), until: at(78) }));
        let begun = (0..90).flat_map(|minute| (0..faults(minute)).map(move |_| at(minute)));
        describe(&minutes(
            Interval { from: at(0), until: at(90) },
            &suspended.gaps_after(Duration::ZERO),
            begun,
        ))
    }

    #[test]
    fn a_fall_of_the_pace_is_reported_unless_it_is_brief_or_the_load_was_suspended() {
        let fall = |minutes: std::ops::Range<u32>, to| {
            move |minute| if minutes.contains(&minute) { to } else { 130 }
        };
        let expected = "For 8 minutes of the load, the first after 70 minutes, there were only 23 faults a minute, against the usual 130.";
        assert!(note(fall(70..78, 23), false).unwrap().starts_with(expected));
        assert!(note(fall(80..90, 30), false).unwrap().starts_with("For 10 minutes"));
        assert_eq!(
            [note(fall(70..72, 0), false), note(fall(70..78, 0), true), note(fall(70..78, 60), false)],
            [None, None, None]
        );
    }
}
