//! Which disk a plan's nodes get.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Between, FaultKind, Faults, Occurrence, Plan, Script};

/// The sync latency of a data centre's SSD, including the file system's journal.
pub(crate) const DEFAULT_SYNC_LATENCY: Between = Between::millis(1, 5);

/// What a power loss may undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Persistence {
    /// Real ext4, which drops what is not synced and tears nothing. The other three are models, served over FUSE.
    Ext4,
    /// Any sync saves every name. Names and appends are lost from the end, and overwritten sectors in any order.
    Journal,
    /// A sync saves only the names of its file and of the directories above. Other names are lost in any order.
    OwnName,
    /// Only a directory's sync saves the names within it.
    Strict,
}

impl fmt::Display for Persistence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Persistence {
    pub fn needs_fuse(self) -> bool {
        self != Persistence::Ext4
    }
}

impl Plan {
    /// `None` if nothing in the plan needs more than a directory of the host's, which a simulation does not have.
    pub fn persistence(&self) -> Option<Persistence> {
        let needs_disk = self.engine.is_simulated()
            || self.needs_fuse()
            || self.faults.planned_kinds().contains(&FaultKind::PowerLoss);
        self.store.persistence.or(needs_disk.then_some(Persistence::Journal))
    }

    /// Only the FUSE disk can misbehave, or see the file operations that a script waits for.
    fn needs_fuse(&self) -> bool {
        let mut events = self.faults.scripts.iter().flat_map(|script| script.events.values());
        self.faults.planned_kinds().iter().any(|kind| kind.needs_fuse())
            || self.faults.first_start.is_some()
            || events.any(|event| match &event.on {
                Occurrence::Node { matches, .. } => matches.iter().any(|it| matches_only_file_operations(it)),
                _ => false,
            })
    }

    /// `store.save_first_start`, with its default worked out. A store that claims to sync must sync its set-up too.
    pub fn saves_first_start(&self) -> bool {
        self.store
            .save_first_start
            .unwrap_or(!self.store.syncs && self.store.persistence != Some(Persistence::Strict))
    }

    /// The same plan with no faults but these scripts. It keeps its disk, which the other faults may have chosen.
    pub fn with_scripts(&self, scripts: Vec<Script>) -> Plan {
        let mut plan = self.clone();
        plan.store.persistence = self.persistence().filter(|_| !self.either_disk_will_do());
        plan.faults = Faults {
            scripts,
            quiet: self.faults.quiet,
            first_start: self.faults.first_start,
            ..Faults::default()
        };
        plan
    }

    /// The same plan on the same disk, with no fault even in its first start.
    pub fn without_faults(&self) -> Plan {
        let mut plan = self.with_scripts(Vec::new());
        plan.faults.first_start = None;
        plan
    }

    /// Whether the plan needs a disk only for power loss and names none, so that ext4 can be used where there
    /// is no FUSE.
    pub fn either_disk_will_do(&self) -> bool {
        self.store.persistence.is_none()
            && self.faults.planned_kinds().contains(&FaultKind::PowerLoss)
            && !self.needs_fuse()
    }
}

impl crate::Store {
    /// The nodes that [`Faults::first_start`] may crash: those that begin at once, on an empty disk, with the store's own command.
    pub fn first_to_start(&self) -> Vec<history::NodeId> {
        let is_such = |group: &crate::NodeGroup| {
            let spec = self.spec(group);
            let is_exempt = [FaultKind::Kill, FaultKind::PowerLoss].iter().any(|it| spec.exempt.contains(it));
            self.start_from.is_none() && spec.after.is_empty() && spec.init.is_empty() && !is_exempt
        };
        self.groups().into_iter().filter(is_such).flat_map(|group| group.nodes).collect()
    }
}

/// A node's other events are the lines of its log, and its starts.
fn matches_only_file_operations(pattern: &str) -> bool {
    let literal = pattern.split('*').next().unwrap_or_default();
    !["log: ", "start"].iter().any(|other| other.starts_with(literal) || literal.starts_with(other))
}
