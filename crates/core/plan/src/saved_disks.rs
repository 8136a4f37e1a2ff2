//! A start from the disks that an earlier run saved.
//!
//! The checker takes every key to begin empty, so the new run writes only keys that the earlier one did not. It reads the
//! earlier keys too, since a release that drops its predecessor's data must not pass.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use history::{Model, NodeId};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use crate::rules::{Checked, require};
use crate::{Plan, PlanError, Store};

const FIELD: &str = "store.start_from";

/// The digests of the values that a key may hold: its final one, and those of its writes with no answer. `None` is absence.
pub type AllowedValues = BTreeSet<Option<String>>;

/// What a folder of saved disks holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SavedKeys {
    /// No request has named this key, or a later one.
    pub next_key: u64,
    /// By the store's number for each key.
    pub values: BTreeMap<u64, AllowedValues>,
    /// Those keys that may hold several values. Earlier versions did not list them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unsettled: BTreeMap<u64, Unsettled>,
    /// By node, the damage from faults that the store had not repaired.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub damage: BTreeMap<String, SavedDamage>,
    /// The user's word that a run may pass with no old value to read.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_no_values: bool,
}

/// What limits the order of a key's values. Each write's value can occur only once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsettled {
    /// The digest that the final read found, which comes before the others.
    pub last_read: Option<String>,
    /// How many deletes had no answer.
    pub deletes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SavedDamage {
    /// The node may lack writes that it had acknowledged.
    DataLoss,
    /// The node may also stop when it finds the damage.
    Corruption,
}

/// What earlier versions wrote in place of [`SavedKeys::values`]: one digest each for a sample of the keys, by name.
#[derive(Deserialize)]
struct Sample {
    #[serde(default)]
    digests: BTreeMap<String, String>,
}

impl SavedKeys {
    pub const FILE: &str = "keys.json";
    /// A run's number for the store's key 0, if that is a saved one. The load's own keys are numbered from 0.
    pub const FIRST_IN_A_RUN: u64 = 1_000_000_000_000_000;

    fn read(folder: &Path) -> std::io::Result<SavedKeys> {
        SavedKeys::parse(&std::fs::read(folder.join(SavedKeys::FILE))?)
    }

    pub fn parse(json: &[u8]) -> std::io::Result<SavedKeys> {
        let mut saved: SavedKeys = serde_json::from_slice(json)?;
        for (name, digest) in serde_json::from_slice::<Sample>(json)?.digests {
            let key = name.strip_prefix('k').and_then(|number| number.parse().ok());
            let key = key.ok_or_else(|| std::io::Error::other(format!("{name:?} is no key's name")))?;
            saved.values.insert(key, [Some(digest)].into());
        }
        let is_in_range = saved.next_key < SavedKeys::FIRST_IN_A_RUN
            && saved.values.keys().all(|key| *key < saved.next_key);
        is_in_range
            .then_some(saved)
            .ok_or_else(|| std::io::Error::other("next_key must be above every key, and below 10^15"))
    }

    /// The store's number for the run's `key`, if that is a saved one.
    pub fn in_the_store(key: u64) -> Option<u64> {
        key.checked_sub(SavedKeys::FIRST_IN_A_RUN)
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

    /// What the run began with, from the copy that an agent has put in a role's `folder`.
    pub fn saved_keys(&self, folder: &Path) -> Result<SavedKeys, PlanError> {
        let read = self.start_from.as_ref().map(|_| SavedKeys::read(folder)).transpose();
        Ok(read
            .map_err(|error| PlanError::at(FIELD, format!("{}: {error}", SavedKeys::FILE)))?
            .unwrap_or_default())
    }

    /// The nodes that began with this `damage`.
    pub fn saved_with(&self, damage: SavedDamage) -> BTreeSet<NodeId> {
        self.node_ids().filter(|node| self.saved_damage.get(&node.to_string()) == Some(&damage)).collect()
    }

    /// The nodes that count against `tolerates.damaged_disks` from the start.
    pub fn damaged_from_the_start(&self) -> BTreeSet<NodeId> {
        let mut nodes = &self.saved_with(SavedDamage::DataLoss) | &self.saved_with(SavedDamage::Corruption);
        nodes.retain(|node| !self.group_of(*node).tolerates.repairs);
        nodes
    }

    /// Call it before the shipped files are looked for.
    pub(crate) fn ship_saved_disks(&mut self, plan_file: &Path) -> Checked {
        let Some(folder) = &self.start_from else { return Ok(()) };
        let locate = |path: &Path| plan_file.with_file_name("").join(path).canonicalize().ok();
        let name = folder.file_name().unwrap_or_default();
        let namesake = self.ship.iter().position(|shipped| shipped.file_name() == Some(name));
        let named = locate(folder).filter(|path| path.is_dir());
        // A saved plan has only the folder's name here, and its path under `ship`. Its run may have a folder of that name.
        let has_keys = named.as_ref().is_some_and(|named| named.join(SavedKeys::FILE).exists());
        if !has_keys && namesake.is_some() && folder == name {
            return Ok(());
        }
        require!(
            named.is_some(),
            FIELD,
            "there is no folder {} beside the plan; give RUN/disks/final of a run with tester.save_disks",
            folder.display()
        );
        match namesake {
            None => self.ship.push(folder.clone()),
            Some(index) if self.digests.contains_key(&*name.to_string_lossy()) => {
                self.ship[index] = folder.clone()
            }
            Some(index) => {
                require!(
                    locate(&self.ship[index]) == named,
                    FIELD,
                    "store.ship has another file or folder called {}; rename one",
                    name.display()
                );
            }
        }
        Ok(())
    }

    /// Call it once the shipped files have been found.
    pub(crate) fn read_saved_keys(&mut self) -> Checked {
        // The plan of an earlier version's run has its sample as a check.
        self.checks.retain(|_, check| check.reads.is_empty());
        self.saved_damage.clear();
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
        let SavedKeys { next_key, values, has_no_values, damage, .. } =
            SavedKeys::read(&folder).map_err(|error| {
                let remedy = "save the disks again, or write `{}` there if no run of Faultline wrote to them";
                PlanError::at(FIELD, format!("{}: {error}; {remedy}", SavedKeys::FILE))
            })?;
        (self.first_key, self.saved_damage) = (Some(next_key), damage);
        require!(
            self.tolerates_damage(&self.damaged_from_the_start()),
            FIELD,
            "faults had damaged the disks of {}, which is more than this plan tolerates; give it the store.tolerates \
             of the plan that saved them",
            Vec::from_iter(self.saved_damage.keys().cloned()).join(" ")
        );
        require!(
            next_key == 0 || has_no_values || values.values().any(|allowed| !allowed.contains(&None)),
            FIELD,
            "{} lists no key that must have a value, so a store that dropped its data would pass; save the disks again \
             with more workload.keys, or add `\"has_no_values\": true` there",
            SavedKeys::FILE
        );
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

#[cfg(test)]
mod tests {
    use super::*;

    const OF_AN_EARLIER_VERSION: &str = r#"{"next_key": 9, "digests": {"k7": "5f3c"}}"#;

    const PRESENT: &str = r#"{"next_key": 9, "values": {"7": [null, "5f3c"]},
        "unsettled": {"7": {"last_read": null, "deletes": 0}}, "damage": {"n1": "corruption"}}"#;

    #[test]
    fn the_sample_of_an_earlier_version_is_a_list_with_one_value_a_key() {
        let saved = SavedKeys::parse(OF_AN_EARLIER_VERSION.as_bytes()).unwrap();
        assert_eq!(saved, SavedKeys::parse(br#"{"next_key": 9, "values": {"7": ["5f3c"]}}"#).unwrap());
        assert_eq!(saved.values[&7], [Some("5f3c".into())].into());
    }

    #[test]
    fn no_change_of_one_byte_gives_a_list_whose_keys_the_load_would_write() {
        for json in [OF_AN_EARLIER_VERSION, PRESENT] {
            for (place, byte) in (0..json.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
                let mut json = json.as_bytes().to_vec();
                json[place] = byte;
                let saved = SavedKeys::parse(&json).unwrap_or_default();
                assert!(saved.values.keys().all(|key| *key < saved.next_key));
            }
        }
    }
}
