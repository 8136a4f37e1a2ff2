//! What a run was asked to do. It is written before any controller starts, and again for each later segment.

use std::time::SystemTime;

use agent::Bundle;
use anyhow::Result;
use coordination::{Coordinator, Dir, Key, Machine, MachineName, RunId, Transaction};
use plan::Plan;
use recorder::Policy;
use serde::{Deserialize, Serialize};
use verdict::Facts;
use verdict::migration::Version;
use verdict::segments::EarlierSegment;

/// etcd takes 1.5 MiB in one request, and a piece may double in length as a JSON string.
const PIECE_BYTES: usize = 512 << 10;
const PIECES: Dir<String> = Dir::new("run-spec-pieces");
const PIECE_COUNT: Key<usize> = Key::new("run-spec-piece-count");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunSpec {
    /// As [`Facts::ran_as`]. A later build reads the spec if the run has died.
    #[serde(default = "Version::unstated")]
    pub ran_as: Version,
    pub plan: Plan,
    pub mode: Mode,
    pub on_failure: OnFailure,
    pub began: SystemTime,
    pub bundle: Bundle,
    /// The run's machines, as they were when it claimed them.
    pub machines: Vec<Machine>,
    /// Each set-up that failed before this one, and why.
    #[serde(default)]
    pub setup_notes: Vec<String>,
    #[serde(default)]
    pub past: Past,
}

/// What is left of the run's earlier segments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    pub segments: Vec<EarlierSegment>,
    /// The machines that spares have replaced. They may still have logs of the run.
    pub machines: Vec<MachineName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// One machine, whose agent keeps everything directly in the run's folder.
    Local,
    /// A machine for each store node, and others for the tester.
    Fleet,
}

/// What a run does once the store has failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnFailure {
    /// The run carries out the rest of its plan.
    #[default]
    Continue,
    /// The run ends at the first confirmed violation, or 60 s after the first store failure, unless that is known.
    Stop,
    /// The load ends at the first violation or store failure, and the final reads follow. Only those can tell a lost
    /// write from a late one.
    ReadBack,
}

impl RunSpec {
    /// Holds a spec of ordinary size. [`load`](Self::load) reads any.
    pub const KEY: Key<RunSpec> = Key::new("run-spec");

    /// `store` is the run's. `None` if the run has not begun, or has been pruned.
    pub async fn load(store: &Coordinator) -> Result<Option<RunSpec>> {
        if let Some(run_spec) = store.value(&Self::KEY).await? {
            return Ok(Some(run_spec));
        }
        let Some(count) = store.value(&PIECE_COUNT).await? else { return Ok(None) };
        let mut json = String::new();
        for number in 0..count {
            let Some(piece) = store.value(&PIECES.key(number)).await? else { return Ok(None) };
            json.push_str(&piece);
        }
        Ok(Some(serde_json::from_str(&json)?))
    }

    /// Makes the spec appear when `transaction` is committed. A large one is written in pieces beforehand.
    pub(crate) async fn add_to<'a>(
        &self,
        transaction: Transaction<'a>,
        store: &Coordinator,
    ) -> Result<Transaction<'a>> {
        let json = serde_json::to_string(self)?;
        if json.len() <= PIECE_BYTES {
            return Ok(transaction.delete(&PIECE_COUNT).put(&Self::KEY, self));
        }
        let (mut rest, mut count) = (json.as_str(), 0);
        while !rest.is_empty() {
            let end = (0..=PIECE_BYTES.min(rest.len()))
                .rfind(|&end| rest.is_char_boundary(end))
                .unwrap_or_default();
            store.put(&PIECES.key(count), &rest[..end].to_owned()).await?;
            (rest, count) = (&rest[end..], count + 1);
        }
        Ok(transaction.delete(&Self::KEY).put(&PIECE_COUNT, &count))
    }

    /// The facts of a run that has just begun.
    pub fn first_facts(&self, run: &RunId) -> Facts {
        let facts = Facts::new(run.to_string(), self.plan.clone(), self.began, self.machines.len());
        Facts { ran_as: self.ran_as, earlier: self.past.segments.clone(), ..facts }
    }

    pub fn machine_names(&self) -> Vec<MachineName> {
        self.machines.iter().map(|machine| &machine.name).chain(&self.past.machines).cloned().collect()
    }

    pub(crate) fn has_machine(&self, name: &MachineName) -> bool {
        self.machines.iter().any(|machine| machine.name == *name)
    }

    pub(crate) fn policy(&self) -> Policy {
        let tester = &self.plan.tester;
        Policy {
            copies: tester.copies as usize,
            quorum: tester.quorum as usize,
            commit_interval: self.plan.commit_interval(),
            // The rest of the lead is for the commit itself.
            linger: Policy::default().linger.max(self.plan.record_ahead() * 3 / 4),
            spread: self.mode == Mode::Fleet,
        }
    }
}
