//! Keeps `confirmed.json` up to date at a cost that does not grow with the run.
//!
//! A store may fail in its first minute, and the file is then refreshed twice a second for the rest of the night, by when it
//! has the whole journal. So a large file gets each refresh appended as one more JSON value, and is written anew only once
//! that has doubled it. A reader stops at a value that a crash has cut short, which nobody had been told was saved.

use std::fs::File;
use std::io::Write;
use std::mem::take;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use history::Draft;
use results::event_log::LoggedEvent;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::circumstances::keep_longer;
use crate::{Circumstances, ConfirmedSoFar, RunDir, Violation, migration, shallow_json};

/// A smaller file is always written whole, and so is one JSON value.
const MIN_BYTES_TO_APPEND: usize = 1 << 20;

/// What one refresh has read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Addition {
    /// All of them, or none if there is no new one.
    pub confirmed: Vec<Violation>,
    /// The place in the journal of the first episode of the `circumstances`.
    pub first_episode: usize,
    /// Their log has only the events that are new.
    pub circumstances: Circumstances,
}

impl Addition {
    pub fn to_json(&self) -> Vec<u8> {
        json(self)
    }
}

impl ConfirmedSoFar {
    pub fn to_json(&self) -> Vec<u8> {
        json(self)
    }

    /// Those of the `events` that this lacks.
    pub fn lacking(&self, events: Vec<LoggedEvent>) -> Vec<LoggedEvent> {
        crate::facts::missing_from(&self.circumstances.log, events)
    }

    /// Returns whether that changed anything.
    pub fn append(&mut self, addition: Addition) -> bool {
        let Addition { confirmed, first_episode, circumstances: mut later } = addition;
        let own = &mut self.circumstances;
        let (mut episodes, mut log) = (take(&mut own.journal.episodes), take(&mut own.log));
        own.journal.episodes = episodes.split_off(first_episode.min(episodes.len()));
        let is_new = !later.log.is_empty() || confirmed.len() > self.confirmed.len();
        log.append(&mut later.log);
        later.add(own.clone());
        let is_new = is_new || later != *own;
        episodes.append(&mut later.journal.episodes);
        (later.journal.episodes, later.log) = (episodes, log);
        *own = later;
        keep_longer(&mut self.confirmed, confirmed);
        is_new
    }

    pub(crate) fn from_file(json: &[u8]) -> Result<ConfirmedSoFar> {
        let mut values = serde_json::Deserializer::from_slice(json).into_iter::<IgnoredAny>();
        values.next().transpose()?;
        let (whole, additions) = json.split_at(values.byte_offset());
        let mut so_far = migration::read_confirmed(whole)?;
        for addition in serde_json::Deserializer::from_slice(additions).into_iter().map_while(Result::ok) {
            so_far.append(addition);
        }
        Ok(so_far)
    }
}

/// One process's writer of a folder's `confirmed.json`.
pub struct ConfirmedFile {
    path: PathBuf,
    /// `None` until the file has been written whole, and after any failure.
    written: Option<File>,
    whole_bytes: usize,
    added_bytes: usize,
}

impl ConfirmedFile {
    pub fn in_folder(run_dir: &RunDir) -> ConfirmedFile {
        let path = run_dir.folder().join(RunDir::CONFIRMED_FILE);
        ConfirmedFile { path, written: None, whole_bytes: 0, added_bytes: 0 }
    }

    /// Whether it has all that it was given.
    pub fn is_whole(&self) -> bool {
        self.written.is_some()
    }

    pub fn takes_additions(&self) -> bool {
        self.is_whole() && self.whole_bytes >= MIN_BYTES_TO_APPEND.max(self.added_bytes)
    }

    /// Takes [`ConfirmedSoFar::to_json`].
    pub fn replace(&mut self, json: &[u8]) -> Result<()> {
        self.written = None;
        let write = || {
            self.path.parent().map(std::fs::create_dir_all).transpose()?;
            let draft = Draft::of(&self.path)?;
            let mut file = draft.file().try_clone()?;
            file.write_all(json)?;
            draft.commit().map(|()| file)
        };
        let file = write().with_context(|| format!("can't write {}", self.path.display()))?;
        (self.written, self.whole_bytes, self.added_bytes) = (Some(file), json.len(), 0);
        Ok(())
    }

    /// Takes [`Addition::to_json`].
    pub fn append(&mut self, json: &[u8]) -> Result<()> {
        let mut file = self.written.take().context("the file lacks an earlier addition")?;
        file.write_all(json)?;
        file.sync_data()?;
        ensure!(file.metadata()?.nlink() > 0, "another process has replaced the file");
        (self.written, self.added_bytes) = (Some(file), self.added_bytes + json.len());
        Ok(())
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    let mut json = Vec::new();
    shallow_json::write(&mut json, value).expect("facts are plain data");
    json
}

#[cfg(test)]
mod tests {
    use history::{Anomaly, Interval, NodeId, Time};
    use proptest::prelude::*;
    use results::event_log::{ProcessEvent, RunEvent};
    use results::journal::{Ending, Episode};

    use super::*;

    /// Ends the last episode, and begins the one with this `number`.
    fn addition(number: usize) -> Addition {
        let (at, first_episode) = (Time(number as i64), number.saturating_sub(1));
        let episode = |turn| Episode {
            turn,
            ending: (turn < number).then_some(Ending::Recovered(at)),
            ..Episode::default()
        };
        let event = RunEvent::Process(ProcessEvent::ExitsForgotten { node: NodeId(0) });
        let log =
            vec![LoggedEvent { source: "nemesis-0".into(), during: Interval { from: at, until: at }, event }];
        let mut circumstances = Circumstances { log, ..Circumstances::default() };
        circumstances.journal.episodes = (first_episode..=number).map(episode).collect();
        let confirmed = vec![
            Violation::new("k1".into(), Anomaly::LostWrite, String::new(), Vec::new());
            usize::from(number == 2)
        ];
        Addition { confirmed, first_episode, circumstances }
    }

    #[test]
    fn a_file_that_is_cut_anywhere_has_the_additions_that_are_whole() {
        let mut so_far = ConfirmedSoFar::default();
        let mut json = so_far.to_json();
        for number in 0..4 {
            let (before, length) = (so_far.clone(), json.len());
            assert!(so_far.append(addition(number)));
            json.extend(addition(number).to_json());
            (length..json.len() - 1)
                .for_each(|cut| assert_eq!(ConfirmedSoFar::from_file(&json[..cut]).unwrap(), before));
            assert_eq!(ConfirmedSoFar::from_file(&json).unwrap(), so_far);
        }
        let Circumstances { journal, log, .. } = &so_far.circumstances;
        let episodes = Vec::from_iter(journal.episodes.iter().map(|it| (it.turn, it.ending.is_some())));
        assert_eq!(episodes, [(0, true), (1, true), (2, true), (3, false)]);
        assert_eq!((log.len(), so_far.confirmed.len()), (4, 1));
        let from_a_backup = Addition { first_episode: 3, ..Addition::default() };
        assert!(!so_far.clone().append(from_a_backup));
    }

    #[test]
    fn nothing_is_appended_to_a_file_that_another_process_has_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (run_dir, json) = (RunDir::at(folder.path()), ConfirmedSoFar::default().to_json());
        let [mut deposed, mut leader] = [(); 2].map(|()| ConfirmedFile::in_folder(&run_dir));
        deposed.replace(&json).unwrap();
        leader.replace(&json).unwrap();
        leader.append(&addition(0).to_json()).unwrap();
        assert!(deposed.append(&addition(0).to_json()).is_err() && !deposed.is_whole());
        assert_eq!(run_dir.confirmed().circumstances.log.len(), 1);
    }

    proptest! {
        #[test]
        fn no_damage_to_the_additions_loses_what_came_before(damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
            let mut so_far = ConfirmedSoFar::default();
            (0..3).for_each(|number| _ = so_far.append(addition(number)));
            let mut additions = [addition(3).to_json(), addition(4).to_json()].concat();
            damage.iter().for_each(|(place, byte)| *place.get_mut(&mut additions) = *byte);
            let read = ConfirmedSoFar::from_file(&[so_far.to_json(), additions].concat()).unwrap();
            prop_assert!(read.confirmed == so_far.confirmed && read.circumstances.log.starts_with(&so_far.circumstances.log));
        }
    }
}
