//! One team's shipped files on this machine, each named by the hash of its content.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use blake3::{Hash, Hasher};
use coordination::{Machine, Team};
use image::Image;
use parking_lot::Mutex;
use rpc::Dialer;

use super::folder::Space;
use super::ownership::is_shipped;
use crate::Bundle;
use crate::request::NodeImage;
use crate::transfer::{Keep, Transfer, TransferRequest};

const KEPT_UNUSED: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone)]
pub struct Cache {
    pub team: Team,
    pub folder: PathBuf,
}

impl Cache {
    pub fn path(&self, hash: &Hash) -> PathBuf {
        self.folder.join(hash.to_string())
    }

    /// The bundle's files that the cache lacks. Files are not synced and the machine may have lost power, so
    /// each is hashed again.
    pub fn lacking(&self, bundle: &Bundle) -> HashSet<Hash> {
        let hash_of = |path| std::io::Result::Ok(Hasher::new().update_reader(File::open(path)?)?.finalize());
        bundle
            .files()
            .map(|(_, hash)| *hash)
            .filter(|hash| hash_of(self.path(hash)).ok() != Some(*hash))
            .collect()
    }

    /// Adds a file as an upload would, and returns its path.
    pub fn put(&self, content: &[u8]) -> anyhow::Result<PathBuf> {
        let path = self.path(&blake3::hash(content));
        fs::create_dir_all(&self.folder)?;
        fs::write(&path, content)?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o555))?;
        Ok(path)
    }

    pub async fn fetch(&self, dialer: &Dialer, hash: Hash, sources: &[Machine]) -> anyhow::Result<()> {
        let mut last_error = anyhow!("none of the named machines has the file");
        for source in sources {
            let fetch = async {
                let order = TransferRequest::GetContent { team: self.team.clone(), hash };
                Transfer::order(dialer, &source.agent, order)
                    .await?
                    .receive_file(&self.path(&hash), Keep::Content(hash))
                    .await
            };
            match fetch.await {
                Ok(()) => return Ok(()),
                Err(error) => last_error = error.context(format!("from {}", source.name)),
            }
        }
        Err(last_error.context(format!("can't fetch the file with hash {hash}")))
    }

    /// Lays the bundle out in a new `folder`, and returns what lies at its top, by name.
    pub fn install(&self, bundle: &Bundle, folder: &Path) -> anyhow::Result<BTreeMap<String, PathBuf>> {
        let mut top = BTreeMap::new();
        for (name, hash) in &bundle.0 {
            let first = name.parts().next().context("a shipped file has no name")?;
            top.insert(first.to_owned(), folder.join(first));
            let path = name.under(folder);
            let is_file = *hash != crate::request::EMPTY_FOLDER;
            let parents =
                || path.ancestors().skip(is_file.into()).take_while(|parent| parent.starts_with(folder));
            parents().take(1).try_for_each(fs::create_dir_all)?;
            parents()
                .try_for_each(|parent| fs::set_permissions(parent, fs::Permissions::from_mode(0o755)))?;
            if is_file {
                fs::hard_link(self.path(hash), &path).with_context(|| format!("can't install {name}"))?;
                File::open(&path)?.set_modified(SystemTime::now())?;
            }
        }
        Ok(top)
    }

    /// Removes what no run has installed for a week.
    pub fn prune(&self) -> anyhow::Result<()> {
        if !self.folder.exists() {
            return Ok(());
        }
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if is_shipped(&entry.path())
                && entry.metadata()?.modified()?.elapsed().is_ok_and(|age| age > KEPT_UNUSED)
            {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }
}

/// The images that one run's nodes use on this machine, each unpacked once.
pub struct Images {
    /// Holds a folder of blobs for each image that the run has shipped.
    shipped: PathBuf,
    unpacked: Mutex<BTreeMap<NodeImage, sandbox::Image>>,
}

impl Images {
    pub fn new(shipped: PathBuf) -> Images {
        Images { shipped, unpacked: Mutex::default() }
    }

    /// The first call unpacks it in `scratch`, using at most half of the free space there. It blocks, until
    /// `cancelled` is set at the latest.
    pub fn get(
        &self,
        wanted: NodeImage,
        scratch: &Path,
        cancelled: Arc<AtomicBool>,
    ) -> anyhow::Result<sandbox::Image> {
        let mut unpacked = self.unpacked.lock();
        if let Some(image) = unpacked.get(&wanted) {
            return Ok(image.clone());
        }
        let NodeImage { digest, volumes } = &wanted;
        let (folder, room) =
            (scratch.join(format!("image-{:08x}", rand::random::<u32>())), Space::at(scratch)?.free / 2);
        let image = Image::open(&self.shipped.join(digest.hex()), *digest)
            .and_then(|image| image.cancelled_by(cancelled).unpack(&folder, volumes, room))
            .with_context(|| format!("can't unpack the image {digest}"))?;
        unpacked.insert(wanted, image.clone());
        Ok(image)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shipment;

    #[test]
    fn a_shipped_folders_empty_folders_are_installed_and_leave_its_digest_alone() {
        let scratch = tempfile::tempdir().unwrap();
        let (app, cache) = (
            scratch.path().join("app"),
            Cache { team: "one".parse().unwrap(), folder: scratch.path().join("cache") },
        );
        let bundle = || Shipment::of(&[("app".to_owned(), app.clone())].into()).unwrap().bundle();
        fs::create_dir(&app).and_then(|()| fs::write(app.join("settings"), "text")).unwrap();
        cache.put(b"text").unwrap();
        let digests = bundle().digests();
        fs::create_dir_all(app.join("plugins/none")).unwrap();
        assert!(cache.lacking(&bundle()).is_empty() && bundle().digests() == digests);
        let installed = cache.install(&bundle(), &scratch.path().join("files")).unwrap();
        assert!(
            installed["app"].join("plugins/none").is_dir() && installed["app"].join("settings").is_file()
        );
    }
}
