//! A shrunk plan's file. Its first line says how often the plan failed, which `faultline hunt --confirm` reads.

use std::path::Path;

use anyhow::{Context, Result};
use plan::Plan;

/// How each plan that shrinking writes begins.
pub const HEADER: &str = "# Failed with ";
const FRESH: &str = " runs.";
const OF_THE_SEARCH: &str = " runs of the search.";

/// The fields are as in [`Shrunk`](super::Shrunk).
#[derive(Debug, PartialEq)]
pub struct Heading {
    pub signatures: Vec<String>,
    pub reproduced: usize,
    pub tries: usize,
    pub fresh: bool,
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

    /// Writes `plan` under this heading.
    pub fn write(&self, plan: &Plan, out: &Path) -> Result<()> {
        let path = std::path::absolute(out)?;
        let (folder, name) = path.parent().zip(path.file_name()).context("--out names no file")?;
        let text = format!("{}\n\n{}", self.line(), plan.to_concise_toml()?);
        verdict::write_derived(folder, &name.to_string_lossy(), &text)?;
        Ok(plan.store.link_shipped_for(&path)?)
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
