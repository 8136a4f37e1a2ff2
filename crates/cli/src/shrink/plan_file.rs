//! A shrunk plan's file. Its first line says how often the plan failed, which `faultline hunt --confirm` reads.

use std::path::Path;

use anyhow::{Context, Result};
use plan::Plan;
use shrink::Best;

use super::Shrunk;

/// How each plan that shrinking writes begins.
pub const HEADER: &str = "# Failed with ";
const FRESH: &str = " runs.";
const OF_THE_SEARCH: &str = " runs of the search.";

/// The fields are as in [`Shrunk`].
#[derive(Debug, PartialEq)]
pub struct Heading {
    pub signatures: Vec<String>,
    pub reproduced: usize,
    pub tries: usize,
    pub fresh: bool,
}

pub struct PlanFile<'a> {
    pub path: &'a Path,
    /// The last plan that was written, with its text. Finding the fields that a text can leave out takes a hundred parses, and no
    /// run is started meanwhile.
    last: Option<(Plan, String)>,
}

impl PlanFile<'_> {
    pub fn at(path: &Path) -> PlanFile<'_> {
        PlanFile { path, last: None }
    }

    /// Writes the `best` plan, and returns `shrunk` with it. It names a seed only if it is to fail every time.
    pub(super) fn write(&mut self, best: Best, shrunk: Shrunk) -> Result<Shrunk> {
        let Best { plan, steps, reproduced, tries, fresh } = best;
        let body = match self.last.take().filter(|(last, _)| last == plan) {
            Some((_, body)) => body,
            None => plan.to_concise_toml()?,
        };
        let (seed, variation) = (plan.engine.is_simulated().then_some(plan.seed), plan.variation);
        let heading = Heading { signatures: shrunk.signatures.clone(), reproduced, tries, fresh }.line();
        let text =
            format!("{heading}\n\n{}{body}", seed.map(|seed| format!("seed = {seed}\n")).unwrap_or_default());
        self.last = Some((plan.clone(), body));

        let path = std::path::absolute(self.path)?;
        let (folder, name) = path.parent().zip(path.file_name()).context("--out names no file")?;
        verdict::write_derived(folder, &name.to_string_lossy(), &text)?;
        plan.store.link_shipped_for(&path)?;
        let kinds = plan.faults.planned_kinds().iter().map(|kind| kind.name().to_owned()).collect();
        Ok(Shrunk {
            plan: Some(self.path.to_owned()),
            steps,
            kinds,
            reproduced,
            tries,
            fresh,
            seed,
            variation,
            ..shrunk
        })
    }
}

impl Heading {
    /// `None` unless `text` is a shrunk plan.
    pub fn of(text: &str) -> Option<Heading> {
        let line = text.lines().next()?.strip_prefix(HEADER)?;
        let (signatures, rate) =
            line.strip_suffix(FRESH).or(line.strip_suffix(OF_THE_SEARCH))?.rsplit_once(" in ")?;
        let (reproduced, tries) = rate.split_once(" of ")?;
        let [reproduced, tries] =
            [reproduced, tries].map(|number| number.parse::<u16>().ok().map(usize::from));
        let signatures = signatures.split(" or ").map(str::to_owned).collect();
        let heading =
            Heading { signatures, reproduced: reproduced?, tries: tries?, fresh: line.ends_with(FRESH) };
        (reproduced <= tries).then_some(heading)
    }

    fn line(&self) -> String {
        let Heading { signatures, reproduced, tries, fresh } = self;
        format!(
            "{HEADER}{} in {reproduced} of {tries}{}",
            signatures.join(" or "),
            if *fresh { FRESH } else { OF_THE_SEARCH }
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_heading_is_read_as_it_was_written_and_a_damaged_one_never_gives_an_impossible_rate() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let signatures = vec!["register/stale-read".into(), "check/all in sync".into()];
            let heading =
                Heading { signatures, reproduced: rng.random_range(0..=20), tries: 20, fresh: rng.random() };
            let mut line = heading.line();
            assert_eq!(Heading::of(&format!("{line}\r\n[store]")), Some(heading));
            let from = rng.random_range(0..line.len());
            let noise =
                ["", "9", "-", " of ", " in ", "é", "\n", "99999999999999999999"].choose(&mut rng).unwrap();
            line.replace_range(from..line.len().min(from + rng.random_range(0..4)), noise);
            assert!(Heading::of(&line).is_none_or(|read| read.reproduced <= read.tries), "{line}");
        }
    }
}
