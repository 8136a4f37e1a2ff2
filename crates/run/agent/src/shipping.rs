//! Gets a bundle onto every machine of a run. Agents pass it on, so that the sender's link carries it once.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use blake3::{Hash, Hasher};
use futures::future::try_join_all;
use tracing::warn;
use walkdir::WalkDir;

use crate::request::{EMPTY_FOLDER, IMAGES};
use crate::{Agent, Bundle, RelativePath};

impl Bundle {
    /// All that a store needs on each machine: the files that it ships, and the images that have been pulled for it.
    pub fn sources(store: &plan::Store) -> BTreeMap<String, PathBuf> {
        let name = |folder: &Path| format!("{IMAGES}/{}", folder.file_name().unwrap_or_default().display());
        store
            .pins
            .values()
            .map(|pin| (name(&pin.folder), pin.folder.clone()))
            .chain(store.shipped())
            .collect()
    }

    /// Sends files and folders of this machine to every agent, but from here only to the first.
    pub async fn ship(shipped: BTreeMap<String, PathBuf>, agents: &[Agent]) -> anyhow::Result<Self> {
        let shipment = tokio::task::spawn_blocking(move || Shipment::of(&shipped)).await??;
        let bundle = shipment.bundle();
        let (first, others) = agents.split_first().context("there is no machine to send files to")?;
        shipment.upload(first, &mut first.lacking(&bundle).await?).await?;
        first.install(&bundle, &[]).await?;
        bundle.spread(std::slice::from_ref(first), others).await?;
        Ok(bundle)
    }

    /// One bundle with the content of all, for filling a cache.
    pub fn union<'a>(all: impl IntoIterator<Item = &'a Bundle>) -> Bundle {
        let by_hash =
            |(_, hash): (_, &Hash)| (hash.to_string().parse().expect("a hash is a plain name"), *hash);
        Bundle(all.into_iter().flat_map(Bundle::files).map(by_hash).collect())
    }

    /// A digest of the files' contents, unless there is none.
    pub fn digest(&self) -> Option<String> {
        let hashes = Vec::from_iter(self.files().flat_map(|(_, hash)| *hash.as_bytes()));
        (!hashes.is_empty()).then(|| blake3::hash(&hashes).to_string())
    }

    /// Names each file or folder that is not the one which the `store`'s plan was saved with.
    pub fn warn_of_other_builds(&self, store: &plan::Store) {
        for (name, digest) in self.digests() {
            if let Some(saved) = store.digests.get(&name).filter(|saved| **saved != digest) {
                let name = store.shipped().get(&name).map_or(name, |path| path.display().to_string());
                warn!("{name} is not the build that this plan was saved with, whose BLAKE3 hash was {saved}");
            }
        }
    }

    /// The room that those files take on each machine. Any that can't be read are for `ship` to report.
    pub fn bytes(shipped: &BTreeMap<String, PathBuf>) -> u64 {
        let entries = shipped.values().flat_map(|root| WalkDir::new(root).follow_links(true)).flatten();
        entries.flat_map(|entry| entry.metadata()).map(|metadata| metadata.len()).sum()
    }

    /// In each round every agent that has the files serves one more, so their number doubles.
    async fn spread(&self, holders: &[Agent], mut others: &[Agent]) -> anyhow::Result<()> {
        anyhow::ensure!(!holders.is_empty(), "no machine has the run's files");
        let mut holders = holders.to_vec();
        while !others.is_empty() {
            let (round, later) = others.split_at(holders.len().min(others.len()));
            let installs = round.iter().enumerate().map(|(index, agent)| {
                let (before, from_its_own) = holders.split_at(index);
                let sources = [from_its_own, before].concat();
                async move { agent.install(self, &sources).await }
            });
            try_join_all(installs).await?;
            holders.extend_from_slice(round);
            others = later;
        }
        Ok(())
    }
}

/// Files of this machine, with their hashes.
pub struct Shipment(Vec<Hashed>);

impl Shipment {
    pub fn of(shipped: &BTreeMap<String, PathBuf>) -> anyhow::Result<Shipment> {
        hash_all(shipped).map(Shipment)
    }

    pub fn bundle(&self) -> Bundle {
        Bundle(self.0.iter().map(|file| (file.name.clone(), file.hash)).collect())
    }

    /// Sends those that are among the `lacking`, and removes them from that set.
    pub(crate) async fn upload(&self, agent: &Agent, lacking: &mut HashSet<Hash>) -> anyhow::Result<()> {
        for file in &self.0 {
            if lacking.remove(&file.hash) {
                agent.upload_content(file.hash, &file.source).await?;
            }
        }
        Ok(())
    }
}

struct Hashed {
    name: RelativePath,
    source: PathBuf,
    hash: Hash,
}

/// Links are followed, so an agent never has to make one.
fn hash_all(shipped: &BTreeMap<String, PathBuf>) -> anyhow::Result<Vec<Hashed>> {
    let mut files = Vec::new();
    for (name, root) in shipped {
        let name: RelativePath = name.parse()?;
        for entry in WalkDir::new(root).follow_links(true) {
            let entry = entry.with_context(|| format!("can't ship {}", root.display()))?;
            let hash = match entry.file_type() {
                kind if kind.is_file() => hash(entry.path())?,
                kind if kind.is_dir() && entry.path().read_dir().is_ok_and(|mut it| it.next().is_none()) => {
                    EMPTY_FOLDER
                }
                _ => continue,
            };
            let name = name.join(&RelativePath::within(root, entry.path())?);
            files.push(Hashed { name, hash, source: entry.into_path() });
        }
    }
    Ok(files)
}

fn hash(path: &Path) -> anyhow::Result<Hash> {
    let read = || std::io::Result::Ok(Hasher::new().update_reader(File::open(path)?)?.finalize());
    read().with_context(|| format!("can't read {}", path.display()))
}
