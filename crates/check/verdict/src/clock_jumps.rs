//! The clock jumps that may have aged a log's messages.

use std::time::Duration;

use history::{ClockJump, ClockJumps, GroupModel, Model, Time, log};
use plan::Fault;
use results::journal::{Ending, Episode, Injection};

use crate::Facts;

/// A store may still act on a time that it read this long ago, as when it caches its clock.
const LONGEST_CACHED_TIME: Duration = Duration::from_secs(1);

impl Facts {
    /// The model that the history is held to. It is the plan's, unless that needs the times of clock jumps or restores, which
    /// are all in the journal once the last fault has been healed.
    pub fn checked_model(&self) -> Model {
        let model = self.plan.checked_model();
        match (model.group(), self.journalled_until()) {
            (Some(GroupModel::Log(settings)), Some(healed))
                if settings.jumps_span_retention || settings.retention_without_jumps.is_some() =>
            {
                let jumps = self.journal.episodes.iter().flat_map(|episode| {
                    episode.faults.iter().filter_map(move |injection| jump(episode, injection, healed))
                });
                let clock_jumps = ClockJumps::new(jumps.collect());
                log::Settings {
                    jumps_span_retention: false,
                    retention_without_jumps: None,
                    clock_jumps,
                    ..settings.for_passes()
                }
                .into()
            }
            (Some(GroupModel::Eventual(settings)), _) => crate::restores::with_times(settings, self).into(),
            _ => model,
        }
    }
}

/// What a pass does not show.
pub(crate) fn note(facts: &Facts) -> Option<String> {
    let GroupModel::Log(settings) = facts.checked_model().group()? else { return None };
    let jumps = settings.clock_jumps.as_slice().len() as u64;
    settings.jumps_hide_any_loss().then(|| {
        format!(
            "The run had {}, and the plan's jumps span `retention`. The loss of a message that lived through one may \
             have gone unseen. To test those messages, make the jumps shorter than `retention`.",
            history::count(jumps, "clock jump")
        )
    })
}

/// A jump counts even if it was not confirmed, or its episode was retried.
fn jump(episode: &Episode, injection: &Injection, last_heal: Time) -> Option<ClockJump> {
    let (Fault::ClockJump { by, .. } | Fault::ClockStrobe { by, .. }) = injection.fault else { return None };
    let (from, until) = match episode.ending {
        // The journal may lack the steps of a lost nemesis, and a heal may not have reached its machine.
        Some(Ending::Abandoned(ended) | Ending::Spoiled(ended) | Ending::Interrupted(ended)) => {
            (episode.began, ended)
        }
        None => (episode.began, last_heal),
        Some(_) => (injection.begun?, resumed(episode, injection).unwrap_or(last_heal)),
    };
    Some(ClockJump { from, until: until + LONGEST_CACHED_TIME, by: by.nanos })
}

/// When the jump had been healed, and so had each fault that may have held up a store which had read the wrong time.
fn resumed(episode: &Episode, jump: &Injection) -> Option<Time> {
    let healed = jump.healed_at?;
    let begun = episode.faults.iter().filter(|other| other.begun.is_some_and(|begun| begun.0 <= healed.0));
    begun.filter_map(|other| other.healed_at).max_by_key(|time| time.0)
}
