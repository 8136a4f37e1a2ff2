//! Where a node's rendered files go.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};

use anyhow::{Result, ensure};
use fault_protocol::{CONFIG, DATA};

pub fn placed(files: &BTreeMap<String, String>) -> Result<BTreeMap<PathBuf, String>> {
    files.iter().map(|(name, text)| Ok((place(name)?, text.clone()))).collect()
}

/// A relative name is under [`CONFIG`], and an absolute one must be under that or [`DATA`].
pub fn place(name: &str) -> Result<PathBuf> {
    let path = Path::new(name);
    match path.strip_prefix(DATA) {
        Ok(rest) => beneath(DATA, rest),
        Err(_) => beneath(CONFIG, path.strip_prefix(CONFIG).unwrap_or(path)),
    }
}

/// Joins `directory` and `name`, unless `name` could lead out of `directory`.
pub fn beneath(directory: &str, name: impl AsRef<Path>) -> Result<PathBuf> {
    let name = name.as_ref();
    let plain =
        name.file_name().is_some() && name.components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(plain, "{name:?} is not a plain path under {directory}");
    Ok(Path::new(directory).join(name))
}
