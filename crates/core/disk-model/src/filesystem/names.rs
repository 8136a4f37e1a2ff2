//! Changes to directories that have not been synced, and which of them can be durable without which.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Ino, Seq};

/// One directory entry, before and after.
#[derive(Clone, Serialize, Deserialize)]
pub struct Edit {
    pub directory: Ino,
    pub name: Vec<u8>,
    pub old: Option<Ino>,
    pub new: Option<Ino>,
}

/// A create, link, rename or unlink, which survives whole or not at all.
pub struct NameChange {
    pub seq: Seq,
    pub edits: Vec<Edit>,
    /// The directories that were above the new names.
    pub ancestors: Vec<Ino>,
    /// Whether the change gives a new name to an old file.
    pub moves: bool,
}

/// The earlier changes on which the changes being saved depend.
#[derive(Default)]
struct Needs<'a> {
    entries: BTreeSet<(Ino, &'a [u8])>,
    /// Every name that these were given.
    named: BTreeSet<Ino>,
    /// Every change within these directories, which had to be emptied before they were removed.
    emptied: BTreeSet<Ino>,
}

impl NameChange {
    /// Every inode that undoing it could touch.
    pub fn inodes(&self) -> impl Iterator<Item = Ino> {
        self.edits.iter().flat_map(|edit| [Some(edit.directory), edit.old, edit.new]).flatten()
    }
}

/// Of the changes up to `until`, takes those that are `chosen`, those that name one of `named`, and the earlier changes that
/// any of these relies on. Undoing what is left then gives a tree in which no file that was moved has gone missing.
pub fn take_durable(
    pending: &mut Vec<NameChange>,
    until: Seq,
    named: &[Ino],
    mut chosen: impl FnMut(&NameChange) -> bool,
) -> Vec<NameChange> {
    let mut needs = Needs { named: named.iter().copied().collect(), ..Needs::default() };
    let mut is_durable = Vec::with_capacity(pending.len());
    for change in pending.iter().rev() {
        let is_taken =
            change.seq <= until && (chosen(change) || change.edits.iter().any(|edit| needs.includes(edit)));
        if is_taken {
            needs.add(change, !named.is_empty());
        }
        is_durable.push(is_taken);
    }
    pending.extract_if(.., |_| is_durable.pop() == Some(true)).collect()
}

impl<'a> Needs<'a> {
    fn includes(&self, edit: &Edit) -> bool {
        self.entries.contains(&(edit.directory, edit.name.as_slice()))
            || edit.new.is_some_and(|ino| self.named.contains(&ino))
            || self.emptied.contains(&edit.directory)
    }

    fn add(&mut self, change: &'a NameChange, with_ancestors: bool) {
        for edit in &change.edits {
            self.entries.insert((edit.directory, &edit.name));
            self.named.extend(edit.old.into_iter().chain(edit.new));
            self.emptied.extend(edit.old.filter(|_| change.edits.iter().all(|other| other.new != edit.old)));
        }
        if change.moves || with_ancestors {
            self.named.extend(&change.ancestors);
        }
    }
}
