//! The order of each key's versions, and the dependencies that follow from it.
//!
//! Two things give a version's successor: the longest list that was read, and a transaction that read the version
//! and then wrote the key, as every conditional write does. What remains are appends that nobody read. They come
//! after every version that was read, in an unknown order.

use history::transaction::Isolation;

use super::graph::{Graph, Node};
use super::reads::Reads;
use super::schedule::Exclusions;
use super::writes::{VersionId, Writes};
use super::{KeyId, TxnId};

pub(super) struct VersionOrder<'a> {
    writes: &'a Writes<'a>,
    reads: &'a Reads<'a>,
    /// The successor of each version.
    successors: Vec<Option<VersionId>>,
    /// The keys that have appends in an unknown order.
    unordered: Vec<Unordered>,
}

struct Unordered {
    key: KeyId,
    /// The last version whose place is known.
    after: VersionId,
    writers: Vec<TxnId>,
}

/// Two transactions that read one version and both replaced it.
pub(super) struct Fork(pub [TxnId; 2]);

impl<'a> VersionOrder<'a> {
    pub fn infer(writes: &'a Writes<'a>, reads: &'a Reads<'a>) -> Result<VersionOrder<'a>, Fork> {
        let mut replacers: Vec<Option<(TxnId, VersionId)>> = vec![None; writes.versions.len()];
        for read in &reads.external {
            let Some(next) = read.replaced_by else { continue };
            if let Some((other, _)) = replacers[read.version as usize].replace((read.txn, next)) {
                return Err(Fork([other, read.txn]));
            }
        }
        let successors = replacers.iter().map(|replacer| replacer.map(|(_, next)| next)).collect();
        let mut order = VersionOrder { writes, reads, successors, unordered: Vec::new() };
        if writes.appends {
            order.follow_lists();
        }
        Ok(order)
    }

    /// Where a list contradicts a transaction that read and wrote, the list stands and the graph gets a cycle.
    fn follow_lists(&mut self) {
        let mut is_placed = vec![false; self.writes.versions.len()];
        for (key, longest) in (0..).zip(&self.reads.longest) {
            let mut after = self.writes.keys[key as usize].initial;
            for version in longest.versions() {
                self.successors[after as usize] = Some(version);
                is_placed[version as usize] = true;
                after = version;
            }
            if let Some(version) = self.successors[after as usize] {
                is_placed[version as usize] = true;
                after = version;
            }
            self.unordered.push(Unordered { key, after, writers: Vec::new() });
        }
        for (version, _) in self.writes.versions.iter().zip(is_placed).filter(|(_, is_placed)| !is_placed) {
            let committed = version.writer.filter(|&writer| self.reads.committed[writer as usize]);
            self.unordered[version.key as usize].writers.extend(committed);
        }
        self.unordered.retain(|unordered| !unordered.writers.is_empty());
    }

    /// The `ww`, `wr` and `rw` dependencies.
    pub fn graph(&self, isolation: Isolation) -> Graph {
        let mut graph = Graph::new(isolation, self.reads.committed.len());
        let writer = |version: VersionId| self.writes.version(version).writer;

        // For each version, the node that its readers must begin before.
        let mut overwrites: Vec<Option<Node>> = vec![None; self.successors.len()];
        for (version, successor) in (0..).zip(&self.successors) {
            let Some(next) = successor.and_then(writer) else { continue };
            overwrites[version as usize] = Some(graph.commit(next));
            if let Some(previous) = writer(version) {
                graph.add(graph.commit(previous), graph.begin(next));
            }
        }
        for Unordered { after, writers, .. } in &self.unordered {
            let junction = graph.add_junction();
            overwrites[*after as usize] = Some(junction);
            for &next in writers {
                graph.add(junction, graph.commit(next));
                if let Some(previous) = writer(*after) {
                    graph.add(graph.commit(previous), graph.begin(next));
                }
            }
        }
        for read in &self.reads.external {
            if let Some(source) = writer(read.version) {
                graph.add(graph.commit(source), graph.begin(read.txn));
            }
            if let Some(overwrite) =
                overwrites[read.version as usize].filter(|&node| node != graph.commit(read.txn))
                && isolation.has_snapshots()
            {
                graph.add(graph.begin(read.txn), overwrite);
            }
        }
        graph
    }

    pub fn exclusions(&self, isolation: Isolation) -> Exclusions {
        let mut exclusions = Exclusions::default();
        let contended = |unordered: &&Unordered| isolation.allows_overlap() && unordered.writers.len() > 1;
        for Unordered { key, writers, .. } in self.unordered.iter().filter(contended) {
            for &writer in writers {
                exclusions.entry(writer).or_default().push(*key);
            }
        }
        exclusions
    }
}
