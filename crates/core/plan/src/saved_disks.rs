//! A start from the disks that an earlier run saved.
//!
//! The checker takes every key to begin empty, so the new run uses keys that the earlier one did not. A sample of the
//! earlier keys is read back by a check instead, since a release that drops its predecessor's data must not pass.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use history::{Model, NodeId};
use serde::{Deserialize, Deserializer, Serialize};

use crate::rules::{Checked, require};
use crate::{Check, Plan, PlanError, Store};

const FIELD: &str = "store.start_from";
const CHECK: &str = "saved-data";
/// A read may fail while the store settles.
const CHECK_SETTLE: Duration = Duration::from_secs(3);
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);

/// What a folder of saved disks holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SavedKeys {
    /// No request has named this key, or a later one.
    pub next_key: u64,
    /// As [`Check::reads`].
    pub digests: BTreeMap<String, String>,
}

impl SavedKeys {
    pub const FILE: &str = "keys.json";

    /// What the run of `store` began with.
    pub fn inherited_by(store: &Store) -> SavedKeys {
        let digests = store.checks.get(CHECK).map(|check| check.reads.clone()).unwrap_or_default();
        SavedKeys { next_key: store.first_key.unwrap_or(0), digests }
    }
}

/// The name of a node's archive, in a folder of saved disks.
pub fn disk_archive(node: NodeId) -> String {
    format!("{node}.tar.zst")
}

/// An empty path is none, so that a variable can choose whether a plan starts from saved disks.
pub(crate) fn unless_empty<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<PathBuf>, D::Error> {
    Ok(Option::<PathBuf>::deserialize(deserializer)?.filter(|path| !path.as_os_str().is_empty()))
}

impl Store {
    /// The archive that `node` starts from, relative to `/files`.
    pub fn saved_disk_of(&self, node: NodeId) -> Option<String> {
        Some(format!("{}/{}", self.start_from.as_ref()?.file_name()?.display(), disk_archive(node)))
    }

    /// Call it before the shipped files are looked for.
    pub(crate) fn ship_saved_disks(&mut self, plan_file: &Path) -> Checked {
        let Some(folder) = &self.start_from else { return Ok(()) };
        if !self.ship.iter().any(|shipped| shipped.file_name() == folder.file_name()) {
            require!(
                plan_file.with_file_name("").join(folder).is_dir(),
                FIELD,
                "there is no folder {} beside the plan; give RUN/disks/final of a run with tester.save_disks",
                folder.display()
            );
            self.ship.push(folder.clone());
        }
        Ok(())
    }

    /// Call it once the shipped files have been found.
    pub(crate) fn read_saved_keys(&mut self) -> Checked {
        let Some(name) = self.start_from.as_ref().and_then(|folder| folder.file_name()) else {
            return Ok(());
        };
        let folder = self.shipped().remove(&*name.to_string_lossy()).unwrap_or_default();
        self.start_from = Some(name.into());
        for archive in self.node_ids().map(disk_archive) {
            require!(
                folder.join(&archive).is_file(),
                FIELD,
                "this lacks {archive}; save the disks of as many nodes"
            );
        }
        // Without the list, the run could reuse a key and blame the store for the value that it finds there.
        let read =
            || std::io::Result::Ok(serde_json::from_slice(&std::fs::read(folder.join(SavedKeys::FILE))?)?);
        let SavedKeys { next_key, digests } = read().map_err(|error| {
            let remedy = "save the disks again, or write `{}` there if no run of Faultline wrote to them";
            PlanError::at(FIELD, format!("{}: {error}; {remedy}", SavedKeys::FILE))
        })?;
        self.first_key = Some(next_key);
        if !digests.is_empty() {
            let check =
                Check { run: Vec::new(), reads: digests, timeout: CHECK_TIMEOUT, settle: CHECK_SETTLE };
            self.checks.insert(CHECK.to_owned(), check);
        }
        Ok(())
    }
}

pub(crate) fn validate(plan: &Plan) -> Checked {
    let (store, is_register) = (&plan.store, plan.workload.model == Model::Register);
    let uses = [
        (FIELD, store.start_from.is_some()),
        ("store.first_key", store.first_key.is_some()),
        ("tester.save_disks", plan.tester.save_disks),
    ];
    for (field, is_used) in uses {
        require!(
            !is_used || is_register,
            field,
            "this works only with registers; set workload.model to \"register\""
        );
    }
    let has_name = store.start_from.as_ref().is_none_or(|folder| folder.file_name().is_some());
    require!(has_name, FIELD, "give a folder of saved disks, as in \"runs/old/disks/final\"");
    Ok(())
}
