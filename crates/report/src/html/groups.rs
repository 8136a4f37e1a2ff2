//! Ten thousand violations are seldom more than a few bugs, so they are shown by kind and by fault.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use askama::Template;
use history::{Anomaly, NodeId};

use crate::html::case::Case;
use crate::html::faults::Bands;
use crate::html::logs::Logs;
use crate::html::markup::{Budget, Html, Shortlist};
use crate::html::sighting::{Setting, Sighting};
use crate::html::source::Source;
use crate::html::words::{self, clip};

const CASES_BUDGET: Budget = Budget(1_400_000);
const KEYS_BYTES: usize = 450_000;
const CASES_IN_A_GROUP: usize = 5;
const NODES_NAMED: usize = 4;

pub struct Groups {
    /// The groups that needed no fault come first, and then the largest.
    pub all: Vec<Group>,
    /// The numbers of the faults that their cases link to.
    pub cited: BTreeSet<usize>,
}

pub struct Group {
    pub kind: Anomaly,
    pub setting: Setting,
    pub size: u64,
    /// When the group's first violation was observed.
    pub first: String,
    /// Which nodes gave the last answer of each witness, and how often.
    pub nodes: String,
    pub cases: Vec<Html>,
    /// The keys that are not shown in full.
    pub others: Shortlist,
}

#[derive(Template)]
#[template(source = "<li>{{ key }} <i>{{ when }}</i>", ext = "html")]
struct Mention {
    key: String,
    when: String,
}

impl Groups {
    pub fn of(source: &Source, sightings: &[Sighting], bands: &Bands, featured: &[String]) -> Groups {
        let is_featured = |sighting: &Sighting| featured.contains(&sighting.violation.key);
        let members = gather(sightings, is_featured);
        let all = members.iter().map(|members| Group::of(source, members)).collect();
        let mut groups = Groups { all, cited: BTreeSet::new() };

        // Every group has its first case before any has a second.
        let mut turns: Vec<(usize, usize, &Sighting)> = (members.iter().enumerate())
            .flat_map(|(group, members)| members.iter().enumerate().map(move |(rank, &it)| (group, rank, it)))
            .filter(|&(_, rank, sighting)| rank < CASES_IN_A_GROUP || is_featured(sighting))
            .collect();
        turns.sort_by_key(|&(_, rank, sighting)| (!is_featured(sighting), rank));
        let (mut budget, mut logs, mut kinds_open) = (CASES_BUDGET, Logs::of(source), BTreeSet::new());
        for (group, _, sighting) in turns {
            let open = kinds_open.insert(sighting.violation.kind) || is_featured(sighting);
            let case = Case::of(sighting, source, bands, &mut logs, open);
            let Some(html) = budget.spend(&case) else { break };
            groups.cited.extend(case.cited());
            groups.all[group].cases.push(html);
        }

        for (group, members) in groups.all.iter_mut().zip(members) {
            let share = Budget(KEYS_BYTES * members.len() / sightings.len());
            group.others = mentions(source, members[group.cases.len()..].to_vec(), share);
        }
        groups
    }
}

/// Within each group the clearest come first: those with the fewest operations, closest together.
fn gather<'a>(
    sightings: &'a [Sighting],
    is_featured: impl Fn(&Sighting) -> bool,
) -> Vec<Vec<&'a Sighting<'a>>> {
    let mut clearest: Vec<&Sighting> = sightings.iter().collect();
    clearest.sort_by_cached_key(|it| (!is_featured(it), it.obscurity()));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for sighting in clearest {
        groups.entry((sighting.violation.kind, sighting.setting)).or_default().push(sighting);
    }
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by_key(|members| (members[0].setting != Setting::BeforeAnyFault, Reverse(members.len())));
    groups
}

impl Group {
    fn of(source: &Source, members: &[&Sighting]) -> Group {
        let first = members.iter().min_by_key(|sighting| sighting.shown());
        Group {
            kind: members[0].violation.kind,
            setting: members[0].setting,
            size: members.len() as u64,
            first: first.map(|first| source.stopwatch(first.shown())).unwrap_or_default(),
            nodes: nodes(members),
            cases: Vec::new(),
            others: Shortlist::default(),
        }
    }

    pub fn unshown(&self) -> u64 {
        self.size - self.cases.len() as u64
    }
}

fn mentions(source: &Source, mut sightings: Vec<&Sighting>, budget: Budget) -> Shortlist {
    sightings.sort_by_key(|sighting| sighting.shown());
    let mention =
        |it: &Sighting| Mention { key: clip(&it.violation.key, 60), when: source.stopwatch(it.shown()) };
    Shortlist::within(budget, sightings.into_iter().map(mention))
}

fn nodes(members: &[&Sighting]) -> String {
    let mut answers = BTreeMap::<NodeId, u64>::new();
    members
        .iter()
        .filter_map(|sighting| sighting.node())
        .for_each(|node| *answers.entry(node).or_default() += 1);
    let mut answers: Vec<_> = answers.into_iter().collect();
    answers.sort_by_key(|&(_, times)| Reverse(times));
    let named = answers
        .iter()
        .take(NODES_NAMED)
        .map(|(node, times)| format!("{node}\u{a0}×{}", words::number(times)));
    let rest = (answers.len() > NODES_NAMED).then(|| format!("{} more", answers.len() - NODES_NAMED));
    named.chain(rest).collect::<Vec<_>>().join(", ")
}
