//! The folder of `faultline check FILE --out`, which a later check may use again.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use analysis::batch::Checked;
use anyhow::{Context, Result};
use history::evidence::{self, CheckSettings};
use history::{Draft, Format, Options, Summary};
use verdict::RESULT_FILE;

use crate::claim::{Claim, Purpose};
use crate::exit::usage;

const KEYS_FILE: &str = "keys.bin";

/// The claim's note is the [`fingerprint`] of the copy of the history.
pub struct ResultDir(Claim);

impl ResultDir {
    /// Claims `dir` for a check of `history`, and removes what an earlier check left, so that none of it can be
    /// mistaken for this one's. Also returns the file for the evidence.
    pub fn prepare(dir: &Path, history: &File) -> Result<(ResultDir, File)> {
        let result_dir = ResultDir(Claim::of(dir, Purpose::Check)?);
        let refuse = |problem| usage(format!("{problem}; give --out another folder"));
        let unwritable = |error| refuse(format!("can't write in {}: {error}", dir.display()));
        // Even if this check is then refused, since CI would publish the last one's verdict as its own.
        result_dir.remove_verdict().map_err(unwritable)?;
        if let Some(path) = result_dir.file_in_the_way(history).map_err(unwritable)? {
            return Err(refuse(format!("{} was not written by the last check", path.display())));
        }
        let evidence = result_dir.clear_evidence().map_err(unwritable)?;
        Ok((result_dir, evidence))
    }

    /// A file of the user's that this check would replace, or that would be mistaken for its evidence.
    fn file_in_the_way(&self, history: &File) -> io::Result<Option<PathBuf>> {
        let (dir, input) = (self.0.folder(), history.metadata()?);
        for path in Format::ALL.map(|format| dir.join(format.file_name())) {
            let is_input = |found: &Metadata| (found.dev(), found.ino()) == (input.dev(), input.ino());
            if path
                .symlink_metadata()
                .is_ok_and(|found| !is_input(&found) && fingerprint(&found) != self.0.note())
            {
                return Ok(Some(path));
            }
        }
        let folder = dir.join(evidence::FOLDER);
        if folder.is_symlink() {
            return Ok(Some(folder));
        }
        Ok(evidence::files(dir)?.into_iter().find(|path| *path != folder.join(KEYS_FILE)))
    }

    /// For a check that can't begin. CI would otherwise publish the last check's verdict as this one's.
    pub fn withdraw_verdict(dir: &Path) {
        if dir.join(RESULT_FILE).exists()
            && let Ok(claim) = Claim::of(dir, Purpose::Check).or_else(|_| Claim::of(dir, Purpose::CheckOfRun))
            && let Err(error) = ResultDir(claim).remove_verdict()
        {
            tracing::warn!("{} still holds an earlier verdict: {error}", dir.display());
        }
    }

    fn remove_verdict(&self) -> io::Result<()> {
        let dir = self.0.folder();
        remove_if_there(&dir.join(RESULT_FILE))?;
        remove_if_there(&dir.join(report::html::FILE))?;
        report::summary::clear(dir)
    }

    fn clear_evidence(&self) -> io::Result<File> {
        let dir = self.0.folder();
        let keys = dir.join(evidence::FOLDER).join(KEYS_FILE);
        fs::create_dir_all(dir.join(evidence::FOLDER))?;
        remove_if_there(&keys)?;
        File::create_new(keys)
    }

    /// The result is written after all that `faultline-verify` needs, so a folder that has one is complete.
    pub fn save(
        &mut self,
        name: &str,
        history: &mut File,
        options: &Options,
        about: &Summary,
        checked: &Checked,
    ) -> Result<()> {
        let dir = self.0.folder().to_owned();
        let mut save = || {
            File::open(dir.join(evidence::FOLDER).join(KEYS_FILE))?.sync_all()?;
            CheckSettings { model: checked.model, drained: about.drained }.save(&dir)?;
            options.save(&dir)?;
            self.copy(history, about.format)?;
            verdict::write_derived(&dir, RESULT_FILE, &(serde_json::to_string_pretty(checked)? + "\n"))?;
            report::summary::Subject::history(name, &checked.run_verdict).save(&dir)
        };
        save().with_context(|| format!("could not write the results into {}", dir.display()))
    }

    /// `history` may be the earlier copy, which is therefore removed last.
    fn copy(&mut self, history: &mut File, format: Format) -> io::Result<()> {
        let dir = self.0.folder();
        // A history that the user put here stays the user's, although it has now been checked.
        let is_the_users = Format::ALL.iter().any(|format| {
            dir.join(format.file_name())
                .symlink_metadata()
                .is_ok_and(|found| fingerprint(&found) != self.0.note())
        });
        let draft = Draft::of(&dir.join(format.file_name()))?;
        history.rewind()?;
        io::copy(history, &mut draft.file())?;
        draft.commit()?;
        for other in Format::ALL.into_iter().filter(|other| *other != format) {
            remove_if_there(&dir.join(other.file_name()))?;
        }
        let note = fingerprint(&dir.join(format.file_name()).symlink_metadata()?);
        self.0.set_note(if is_the_users { "" } else { &note })
    }
}

/// Tells the copy from a file that the user has since put in its place.
fn fingerprint(file: &Metadata) -> String {
    format!("{} bytes, modified at {}.{:09}\n", file.len(), file.mtime(), file.mtime_nsec())
}

fn remove_if_there(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
