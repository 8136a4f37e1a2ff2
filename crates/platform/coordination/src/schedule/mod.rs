//! Which machines a waiting run gets, or why it gets none. These rules do no I/O.
//!
//! Runs are served in order of arrival: each waiting run sets aside the free machines that it could use, and
//! a later one takes only from the rest. So a large run is never starved by small ones, and runs of different
//! builds do not wait for each other.

mod shares;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

pub(crate) use self::shares::Shares;
use crate::{Claim, Health, Machine, MachineName, Member};

/// What a run asks of each of its machines.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Needs {
    /// The build id that agents must have, since another build may misread any message. `None` accepts any.
    pub build: Option<String>,
    /// The required kernel features, as names of [`sandbox::Ability`].
    pub abilities: BTreeSet<String>,
    pub disk_bytes: u64,
    /// For how long the run needs the agent's certificate and etcd's.
    pub certificate_hours: u64,
    /// Machines on which the run's set-up has failed. They are granted again only if the run can't start
    /// without them.
    pub avoid: BTreeSet<MachineName>,
}

/// Why a machine can't be given to a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obstacle {
    /// Groups machines that have the same problem. It is printed after a count, as in "3 machines run another
    /// build".
    pub summary: String,
    pub detail: String,
}

/// Why a run waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queue {
    pub runs_ahead: usize,
    pub wanted: usize,
    pub free: usize,
    /// How many machines could serve the run, free or not.
    pub machines: usize,
    /// Why too few machines can serve the run, if so. Waiting for other runs to end will then not help.
    pub shortage: Option<String>,
}

impl fmt::Display for Queue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs_ahead, wanted, free, machines, shortage } = self;
        write!(f, "waiting for {wanted} machines: ")?;
        match shortage {
            Some(why) => write!(f, "only {machines} can serve this run, because {why}"),
            None => write!(f, "number {} in the queue, {free} of {machines} are free", runs_ahead + 1),
        }
    }
}

impl Needs {
    /// Fails if no repair or wait could give the run `wanted` machines. The error says what to do.
    pub fn check_possible(&self, wanted: usize, members: &[Member]) -> Result<(), String> {
        if wanted > members.len() {
            return Err(format!(
                "the plan needs {wanted} machines, and the fleet has only {}",
                members.len()
            ));
        }
        let (ours, others): (Vec<_>, Vec<_>) =
            members.iter().partition(|one| self.accepts_build(&one.machine));
        if let Some((build, other)) = self.build.as_ref().zip(others.first()).filter(|_| ours.len() < wanted)
        {
            return Err(format!(
                "the plan needs {wanted} machines, and only {} run this build of Faultline, {build}: {} has {}. \
                 Install the same build as theirs; `faultline fleet status` lists them",
                ours.len(),
                other.machine.name,
                other.machine.build,
            ));
        }
        let is_large = |health: &Health| health.disk_bytes >= self.disk_bytes;
        let large = ours.iter().filter(|one| one.health.as_ref().is_none_or(is_large)).count();
        match large >= wanted {
            true => Ok(()),
            false => Err(format!(
                "the plan needs {wanted} machines with {} free, and only {large} have a disk of that size: \
                 shorten the run",
                ByteSize(self.disk_bytes)
            )),
        }
    }

    pub fn accepts_build(&self, machine: &Machine) -> bool {
        self.build.as_ref().is_none_or(|build| *build == machine.build)
    }

    /// Why `member` can't serve the run. Free disk space is ignored, because the run that holds the machine
    /// may free some.
    pub fn obstacle(&self, member: &Member) -> Option<Obstacle> {
        let obstacle =
            |summary: &str, detail: &str| Obstacle { summary: summary.into(), detail: detail.into() };
        if !self.accepts_build(&member.machine) {
            return Some(obstacle("run another build", &member.machine.build));
        }
        if let Some(drain) = &member.drain {
            return Some(obstacle("are drained", &drain.reason));
        }
        match &member.health {
            Some(health) => self.unmet_by(health),
            None if self.abilities.is_empty() => None,
            None => Some(obstacle("have not finished their first checks", "its agent has just started")),
        }
    }

    pub fn unmet_by(&self, health: &Health) -> Option<Obstacle> {
        if let Some((check, detail)) = health.problems.first_key_value() {
            let tense = if health.recovering { "have just failed" } else { "fail" };
            return Some(Obstacle { summary: format!("{tense} the {check} check"), detail: detail.clone() });
        }
        if let Some(left) = health.certificate_hours.filter(|left| *left < self.certificate_hours) {
            return Some(Obstacle {
                summary: format!(
                    "depend on a certificate that expires within {} hours",
                    self.certificate_hours
                ),
                detail: format!(
                    "its own or etcd's has {left} hours left; renew them with `faultline fleet certs`"
                ),
            });
        }
        self.abilities.iter().find_map(|name| {
            let trial = health.abilities.get(name).cloned().unwrap_or(Err("it was not tried".into()));
            trial.err().map(|detail| Obstacle { summary: format!("lack the {name} ability"), detail })
        })
    }

    pub fn lacks_room(&self, health: &Health) -> Option<Obstacle> {
        (health.free_disk_bytes < self.disk_bytes).then(|| Obstacle {
            summary: format!("have less than {} free", ByteSize(self.disk_bytes)),
            detail: format!("{} free", ByteSize(health.free_disk_bytes)),
        })
    }
}

/// The fleet's machines and claims at about one instant.
pub struct Schedule<'a> {
    members: &'a [Member],
    /// Every claim, oldest first.
    claims: &'a [Claim],
    held: HashSet<&'a MachineName>,
}

impl<'a> Schedule<'a> {
    pub fn new(members: &'a [Member], claims: &'a [Claim]) -> Self {
        Self { members, claims, held: claims.iter().flat_map(|claim| &claim.machines).collect() }
    }

    /// Machines for `mine`, if enough are free for it after every run that came before it.
    pub fn choose(&self, mine: &Claim) -> Result<Vec<Machine>, Queue> {
        let mut taken = self.held.clone();
        let mut runs_ahead = 0;
        let earlier = self.claims.iter().take_while(|claim| claim.run != mine.run);
        for other in earlier.filter(|claim| claim.is_waiting()) {
            let usable = self.usable_by(other);
            // A run that the fleet can't serve at present stays in the queue, but blocks no later run.
            if usable.len() >= other.wanted {
                let names = usable.into_iter().map(|machine| &machine.name);
                let set_aside: Vec<_> =
                    names.filter(|name| !taken.contains(name)).take(other.wanted).collect();
                taken.extend(set_aside);
                runs_ahead += usize::from(other.needs.build == mine.needs.build);
            }
        }

        let (usable, wanted) = (self.usable_by(mine), mine.wanted);
        let left = usable.iter().filter(|machine| !taken.contains(&machine.name));
        let chosen: Vec<Machine> = left.take(wanted).map(|&machine| machine.clone()).collect();
        if chosen.len() == wanted {
            return Ok(chosen);
        }
        let free = usable.iter().filter(|machine| !self.held.contains(&machine.name)).count();
        let shortage = (usable.len() < wanted).then(|| self.explain_shortage(&mine.needs));
        Err(Queue { runs_ahead, wanted, free, machines: usable.len(), shortage })
    }

    /// Whether the run would get its machines if other runs ended.
    pub fn can_serve(&self, claim: &Claim) -> bool {
        self.usable_by(claim).len() >= claim.wanted
    }

    fn usable_by(&self, Claim { needs, wanted, .. }: &Claim) -> Vec<&'a Machine> {
        let mut usable: Vec<_> =
            self.members.iter().filter(|one| self.obstacle(needs, one).is_none()).collect();
        let is_preferred = |one: &&Member| !needs.avoid.contains(&one.machine.name);
        if usable.iter().copied().filter(is_preferred).count() >= *wanted {
            usable.retain(is_preferred);
        }
        usable.into_iter().map(|member| &member.machine).collect()
    }

    fn obstacle(&self, needs: &Needs, member: &Member) -> Option<Obstacle> {
        needs.obstacle(member).or_else(|| needs.lacks_room(member.health.as_ref()?))
    }

    /// The machines that share an obstacle are counted together, the largest group first.
    fn explain_shortage(&self, needs: &Needs) -> String {
        let mut groups: BTreeMap<String, (usize, String)> = BTreeMap::new();
        for member in self.members {
            if let Some(Obstacle { summary, detail }) = self.obstacle(needs, member) {
                groups.entry(summary).or_insert((0, format!("{}: {detail}", member.machine.name))).0 += 1;
            }
        }
        let mut groups: Vec<_> = groups.into_iter().collect();
        groups.sort_by_key(|(_, (count, _))| Reverse(*count));
        let total = self.members.len();
        let described: Vec<String> = groups
            .iter()
            .map(|(summary, (count, example))| format!("{count} of {total} {summary} ({example})"))
            .collect();
        if described.is_empty() { "the others have left the fleet".into() } else { described.join(", and ") }
    }
}
