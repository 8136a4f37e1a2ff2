//! The page that lists, by package, the store's functions that never ran and those that ran only under faults.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use askama::Template;
use code_coverage::{Coverage, FunctionReach, Reach, Tally};

use crate::html::words;

/// The page's name in the folder of a run, a hunt or a corpus.
pub const CODE_COVERAGE: &str = "coverage.html";
/// Each list of a package has an equal share of this, so that the page stays under 5 MB. The LCOV file has every name.
const NAME_BYTES: usize = 3_000_000;

#[derive(Template)]
#[template(path = "code_coverage.html")]
struct CodeCoveragePage<'a> {
    /// Those that ran most come first, since a package that never ran is usually a library's.
    packages: Vec<Package<'a>>,
    totals: (Tally, Tally),
}

struct Package<'a> {
    program: &'a str,
    name: &'a str,
    /// Of its functions, and of their blocks.
    tallies: (Tally, Tally),
    lists: [Names<'a>; 2],
}

struct Names<'a> {
    heading: &'static str,
    shown: Vec<&'a str>,
    left_out: u64,
}

pub fn write_code_coverage(coverage: &Coverage, folder: &Path) -> Result<()> {
    super::save(folder, CODE_COVERAGE, &CodeCoveragePage::of(coverage).render()?).map(drop)
}

impl CodeCoveragePage<'_> {
    fn of(coverage: &Coverage) -> CodeCoveragePage<'_> {
        let mut by_package = BTreeMap::<_, Vec<FunctionReach>>::new();
        for it in coverage.functions() {
            by_package.entry((it.program, it.function.package.as_str())).or_default().push(it);
        }
        let mut packages = Vec::from_iter(by_package.iter().map(|(&(program, name), functions)| Package {
            program,
            name,
            tallies: Tally::of(functions),
            lists: [
                Names::of("Ran only once faults had begun", functions, Reach::AfterFaults),
                Names::of("Never ran", functions, Reach::Never),
            ],
        }));
        packages.sort_by_key(|package| std::cmp::Reverse(package.tallies.1.reached));

        let mut lists = Vec::from_iter(packages.iter_mut().flat_map(|package| &mut package.lists));
        lists.sort_by_cached_key(|list| list.shown.iter().map(|name| name.len()).sum::<usize>());
        let (mut left, count) = (NAME_BYTES, lists.len());
        for (done, list) in lists.into_iter().enumerate() {
            left -= list.shorten_to(left / (count - done));
        }
        CodeCoveragePage { packages, totals: Tally::of(&Vec::from_iter(coverage.functions())) }
    }
}

impl<'a> Names<'a> {
    /// The copies of a generic function share a name, which ran if any of them did.
    fn of(heading: &'static str, functions: &[FunctionReach<'a>], wanted: Reach) -> Names<'a> {
        let names = |keeps: &dyn Fn(Reach) -> bool| -> BTreeSet<&str> {
            functions.iter().filter(|it| keeps(it.reach())).map(|it| it.function.name.as_str()).collect()
        };
        let shown = &names(&|reach| reach == wanted) - &names(&|reach| reach > wanted);
        Names { heading, shown: shown.into_iter().collect(), left_out: 0 }
    }

    /// Returns the bytes that are left in it.
    fn shorten_to(&mut self, budget: usize) -> usize {
        let ends = self.shown.iter().scan(0, |bytes, name| {
            *bytes += name.len();
            Some(*bytes)
        });
        let (kept, bytes) = (1..).zip(ends).take_while(|&(_, end)| end <= budget).last().unwrap_or_default();
        self.left_out = self.shown.split_off(kept).len() as u64;
        bytes
    }
}

fn share(tally: &Tally) -> String {
    format!("{} of {}", words::number(tally.reached), words::number(tally.total))
}

#[cfg(test)]
mod tests {
    use code_coverage::{Block, CodeMap, Function};

    use super::*;

    fn page(functions: &[(&str, Reach)]) -> String {
        let function = |(index, (name, _)): (usize, &(&str, _))| Function {
            name: name.to_string(),
            package: "log".into(),
            blocks: index..index + 1,
        };
        let map = CodeMap {
            functions: functions.iter().enumerate().map(function).collect(),
            blocks: functions.iter().map(|_| Block { probe: 0, lines: Vec::new() }).collect(),
            files: Vec::new(),
        };
        let blocks = functions.iter().map(|&(_, reach)| reach).collect();
        CodeCoveragePage::of(&Coverage::of_program("store", "", map.into(), blocks)).render().unwrap()
    }

    #[test]
    fn a_function_is_listed_by_the_most_that_any_copy_of_it_ran_and_as_text() {
        let page = page(&[
            ("append", Reach::WithoutFaults),
            ("append", Reach::Never),
            ("recover", Reach::AfterFaults),
            ("<script>", Reach::Never),
        ]);
        let (after_faults, never) = page.split_once("Never ran").unwrap();
        assert!(
            after_faults.contains("recover") && never.contains("script&#62;") && !never.contains("<script>")
        );
        assert!(!page.contains("append") && page.contains("2 of 4"));
    }

    #[test]
    fn a_huge_program_gets_a_page_of_limited_size_that_counts_what_it_leaves_out() {
        let names = Vec::from_iter((0..10_000).map(|number| format!("{number:01000}")));
        let page = page(&Vec::from_iter(names.iter().map(|name| (name.as_str(), Reach::Never))));
        assert!(page.len() < 5_000_000 && page.contains("7,000 more"));
    }
}
