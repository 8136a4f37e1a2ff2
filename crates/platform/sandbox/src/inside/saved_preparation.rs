//! What a persistent disk still needs before its store may start, kept beside the disk through a restart of the agent.
//!
//! The file is not synced, since no disk is trusted after a reboot. It is overwritten in place by one write, so a kill leaves
//! the old value or the new.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use node_model::preparation::{Preparation, Unfinished};

const FILE: &str = "preparation";

pub struct SavedPreparation {
    file: Option<File>,
    unfinished: Option<Unfinished>,
}

impl SavedPreparation {
    /// Call it before the root is entered.
    pub fn open(persistent: Option<&Path>) -> Result<SavedPreparation> {
        let open = |folder: &Path| {
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join(FILE))
        };
        let (file, mut json) = (persistent.map(open).transpose()?, Vec::new());
        file.as_ref().map(|mut file| file.read_to_end(&mut json)).transpose()?;
        // An earlier and longer value may follow.
        let first = serde_json::Deserializer::from_slice(&json).into_iter().next().transpose();
        Ok(SavedPreparation {
            file,
            unfinished: first.context("cannot read what the disk still needs")?.flatten(),
        })
    }

    /// Continues from where the node's last incarnation stopped.
    pub fn resume(&mut self, is_new_disk: bool) -> Result<Preparation> {
        let preparation =
            if is_new_disk { Preparation::default() } else { Preparation::resume(self.unfinished.clone()) };
        self.write(&preparation).map(|()| preparation)
    }

    /// Call it whenever the preparation has changed, and before anything is started.
    pub fn write(&mut self, preparation: &Preparation) -> Result<()> {
        let unfinished = preparation.unfinished();
        if let Some(file) = self.file.as_ref().filter(|_| unfinished != self.unfinished) {
            let line = serde_json::to_string(&unfinished)? + "\n";
            file.write_all_at(line.as_bytes(), 0).context("cannot note what the disk still needs")?;
        }
        self.unfinished = unfinished;
        Ok(())
    }
}
