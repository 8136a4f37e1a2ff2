//! What one or many runs reached, added up.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{CodeMap, Function};

/// Ordered so that the greatest of several runs' is their sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Never,
    /// No run reached it before its first fault.
    AfterFaults,
    WithoutFaults,
}

#[derive(Clone, Default)]
pub struct Coverage {
    /// By the hash of the program's file.
    pub(crate) programs: BTreeMap<String, Program>,
}

#[derive(Clone)]
pub(crate) struct Program {
    pub name: String,
    pub map: Arc<CodeMap>,
    pub blocks: Vec<Reach>,
}

pub struct FunctionReach<'a> {
    pub program: &'a str,
    pub map: &'a CodeMap,
    pub function: &'a Function,
    pub blocks: &'a [Reach],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub total: u64,
    pub reached: u64,
    /// Those of the `reached` that are [`Reach::AfterFaults`].
    pub after_faults: u64,
}

/// What a corpus keeps, by the program's name. The blocks of one build say nothing of another's.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedCoverage(BTreeMap<String, SavedProgram>);

#[derive(Serialize, Deserialize)]
struct SavedProgram {
    hash: String,
    /// The probes of the blocks that were reached in each way.
    without_faults: Vec<u64>,
    after_faults: Vec<u64>,
}

impl Coverage {
    /// `blocks` has an entry for each of the `map`'s.
    pub fn of_program(name: &str, hash: &str, map: Arc<CodeMap>, blocks: Vec<Reach>) -> Coverage {
        assert_eq!(blocks.len(), map.blocks.len());
        Coverage { programs: [(hash.into(), Program { name: name.into(), map, blocks })].into() }
    }

    pub fn add(&mut self, other: &Coverage) {
        for (hash, other) in &other.programs {
            let own = self.programs.entry(hash.clone()).or_insert_with(|| other.clone());
            own.blocks.iter_mut().zip(&other.blocks).for_each(|(own, &other)| *own = other.max(*own));
        }
    }

    /// Adds what is `saved` of the same builds, and saves the sum in its place.
    pub fn exchange_with(&mut self, saved: &mut SavedCoverage) {
        for (hash, Program { name, map, blocks }) in &mut self.programs {
            if let Some(old) = saved.0.get(name).filter(|old| old.hash == *hash) {
                let without_faults = old.without_faults.iter().map(|probe| (probe, Reach::WithoutFaults));
                for (probe, reach) in
                    without_faults.chain(old.after_faults.iter().map(|it| (it, Reach::AfterFaults)))
                {
                    if let Ok(index) = map.blocks.binary_search_by_key(probe, |block| block.probe) {
                        blocks[index] = reach.max(blocks[index]);
                    }
                }
            }
            let probes = |wanted: Reach| {
                let pairs = map.blocks.iter().zip(&*blocks);
                pairs.filter(|&(_, &reach)| reach == wanted).map(|(block, _)| block.probe).collect()
            };
            let (without_faults, after_faults) = (probes(Reach::WithoutFaults), probes(Reach::AfterFaults));
            saved.0.insert(name.clone(), SavedProgram { hash: hash.clone(), without_faults, after_faults });
        }
    }

    pub fn functions(&self) -> impl Iterator<Item = FunctionReach<'_>> {
        self.programs.values().flat_map(|Program { name, map, blocks }| {
            map.functions.iter().map(move |function| FunctionReach {
                program: name,
                map,
                function,
                blocks: &blocks[function.blocks.clone()],
            })
        })
    }
}

impl FunctionReach<'_> {
    pub fn reach(&self) -> Reach {
        self.blocks.iter().copied().max().unwrap_or(Reach::Never)
    }
}

impl FromIterator<Reach> for Tally {
    fn from_iter<I: IntoIterator<Item = Reach>>(all: I) -> Tally {
        all.into_iter().fold(Tally::default(), |tally, reach| Tally {
            total: tally.total + 1,
            reached: tally.reached + u64::from(reach != Reach::Never),
            after_faults: tally.after_faults + u64::from(reach == Reach::AfterFaults),
        })
    }
}

impl Tally {
    /// Of the functions, and of their blocks.
    pub fn of(functions: &[FunctionReach]) -> (Tally, Tally) {
        let blocks = functions.iter().flat_map(|function| function.blocks).copied();
        (functions.iter().map(FunctionReach::reach).collect(), blocks.collect())
    }
}
