//! Gives a role the list of the keys on the disks that its run starts from.
//!
//! The list is shipped with the disks, since it may be too long for the coordination store. A role sees no shipped file.

use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use plan::SavedKeys;

pub fn copy(disks: &Path, folder: &Path) -> Result<()> {
    // Roles may write in `folder`, so a file that is there already could be a link to any other.
    let mut copy = File::create_new(folder.join(SavedKeys::FILE))?;
    std::io::copy(
        &mut File::open(disks.join(SavedKeys::FILE)).context("the saved disks lack their list of keys")?,
        &mut copy,
    )?;
    Ok(copy.set_permissions(Permissions::from_mode(0o644))?)
}
