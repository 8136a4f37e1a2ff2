//! The second copy of a run whose keepers share one directory.
//!
//! The spare lies within the first copy, so it is swept, trimmed and deleted with that, and no entry has to name it. A
//! reader falls back on it for each file that is good nowhere else, which is also how a keeper repairs the first copy.

use anyhow::{Result, ensure};

use super::manifest::parse;
use super::{Archived, Condition, Keeper, MANIFEST, Manifest, SPARE, is_at_top, read_limited, replace};
use crate::server::blocking;

impl Keeper<'_> {
    /// Makes or repairs the spare of a copy that is in this good `condition`, unless another keeper has a copy apart.
    pub(super) async fn keep_spare(&self, archived: &Archived, condition: Condition) -> Result<()> {
        let others = self.other_keepers(archived);
        let sightings = self.sightings_of_a_new_file(&others).await?;
        if sightings.is_empty() || sightings.contains(&false) {
            return Ok(());
        }
        let (copy, max_bytes) = (archived.attempt.under(&self.folder), self.max_manifest_bytes);
        let spare = copy.join(SPARE);
        if !spare.exists() && condition == Condition::Whole {
            (self.check_room)(archived.bytes)?;
        }
        let copies = self.archive.sources_on(&others, archived, max_bytes).await?.copies;
        let json = blocking(move || read_limited(&copy.join(MANIFEST), max_bytes)).await?;
        let (mut wanted, json) = blocking(move || Ok((parse::<Manifest>(&json)?, json))).await?;
        wanted.retain(|path, _| is_at_top(path) || condition == Condition::Whole);
        ensure!(self.pull_files(&copies, wanted, &spare).await?, "some files could not be copied");
        blocking(move || replace(&spare, MANIFEST, &json)).await
    }
}
