//! Pulls a plan's images into the user's cache, and pins each in the plan.

use std::collections::BTreeMap;
use std::env;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use plan::{ImagePin, Store};
use tracing::warn;

use crate::format::{Descriptor, Index, Manifest, Platform};
use crate::retry::{Transient, with_retries};
use crate::source::{self, Source};
use crate::unpack::MAX_BYTES;
use crate::{Digest, Image};

/// An OCI layout's index may name an index of platforms, which names manifests.
const MAX_INDEX_DEPTH: usize = 4;

/// Fills `store.pins`. An image that is pinned already and in the cache is not looked for anywhere else. It blocks.
pub fn pull(store: &mut Store) -> Result<()> {
    let mut pins = BTreeMap::new();
    for reference in store.images() {
        let pin = pull_one(store, &reference).with_context(|| format!("can't use the image {reference}"))?;
        pins.insert(reference, pin);
    }
    store.pins = pins;
    Ok(())
}

fn pull_one(store: &Store, reference: &str) -> Result<ImagePin> {
    let cache = Cache::open()?;
    let pinned = store.pins.get(reference).map(|pin| pin.digest.parse::<Digest>()).transpose()?;
    let named = reference.rsplit_once('@').and_then(|(_, digest)| digest.parse().ok());
    let (digest, image) = match pinned.or(named).and_then(|digest| Some((digest, cache.get(digest)?))) {
        Some(cached) => cached,
        None => cache.fetch(source::open(reference, pinned, store)?.as_mut())?,
    };
    if let Some(pinned) = pinned.filter(|pinned| *pinned != digest) {
        warn!("{reference} is not the image that this plan was saved with, whose digest was {pinned}");
    }
    Ok(ImagePin {
        digest: digest.to_string(),
        entrypoint: image.process.entrypoint.unwrap_or_default(),
        cmd: image.process.cmd.unwrap_or_default(),
        folder: cache.folder(digest),
    })
}

/// A folder for each image that has been checked.
struct Cache(PathBuf);

impl Cache {
    fn open() -> Result<Cache> {
        let base = env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
        let base = base.or_else(|| Some(env::home_dir()?.join(".cache"))).context("set XDG_CACHE_HOME")?;
        let folder = base.join("faultline/images");
        fs::create_dir_all(&folder)
            .with_context(|| format!("can't make {}; set XDG_CACHE_HOME", folder.display()))?;
        Ok(Cache(std::path::absolute(folder)?))
    }

    fn folder(&self, digest: Digest) -> PathBuf {
        self.0.join(digest.hex())
    }

    /// The cached image, if it is intact. Files are not synced, so each is hashed again.
    fn get(&self, digest: Digest) -> Option<Image> {
        let folder = self.folder(digest);
        let is_whole =
            |digest: Digest| File::open(folder.join(digest.hex())).and_then(Digest::of).ok() == Some(digest);
        let image = Image::open(&folder, digest).ok()?;
        let is_whole = is_whole(digest) && image.manifest.blobs().all(|blob| is_whole(blob.digest));
        is_whole.then_some(image)
    }

    fn fetch(&self, source: &mut dyn Source) -> Result<(Digest, Image)> {
        let document = with_retries(|| platform_manifest(source))?;
        let digest = Digest::of(&document[..])?;
        if let Some(image) = self.get(digest) {
            return Ok((digest, image));
        }
        let manifest: Manifest = serde_json::from_slice(&document).context("its manifest is malformed")?;
        let size = manifest.blobs().map(|blob| blob.size).fold(0, u64::saturating_add);
        ensure!(size <= MAX_BYTES, "it is larger than {MAX_BYTES} bytes");
        let partial = tempfile::Builder::new().prefix(".partial").tempdir_in(&self.0)?;
        fs::write(partial.path().join(digest.hex()), &document)?;
        for blob in manifest.blobs() {
            with_retries(|| download(source, blob, partial.path()))
                .with_context(|| format!("blob {}", blob.digest))?;
        }
        Image::open(partial.path(), digest)?.check()?;
        // File by file, since another run may be pulling or reading the same image.
        fs::create_dir_all(self.folder(digest))?;
        for blob in fs::read_dir(partial.path())? {
            let blob = blob?;
            fs::rename(blob.path(), self.folder(digest).join(blob.file_name()))?;
        }
        Ok((digest, Image::open(&self.folder(digest), digest)?))
    }
}

fn platform_manifest(source: &mut dyn Source) -> Result<Vec<u8>> {
    let mut document = source.top()?;
    for _ in 0..MAX_INDEX_DEPTH {
        let index: Index = serde_json::from_slice(&document).context("its manifest is malformed")?;
        if index.manifests.is_empty() {
            break;
        }
        let digest =
            index.best_build().with_context(|| format!("it has no build for {}", Platform::SUPPORTED))?;
        document = source.manifest(digest)?;
    }
    Ok(document)
}

fn download(source: &mut dyn Source, blob: &Descriptor, folder: &Path) -> Result<()> {
    let path = folder.join(blob.digest.hex());
    let file = File::create(&path)?;
    let found = Digest::copy(source.blob(blob.digest)?.take(blob.size), file)?;
    if found == blob.digest {
        return Ok(());
    }
    // A response with no length breaks off without an error.
    let is_short = fs::metadata(&path)?.len() < blob.size;
    let error = anyhow!("its contents have the digest {found}");
    Err(if is_short && source.is_remote() { Transient::new(error).into() } else { error })
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;
    use crate::source::Registry;

    #[test]
    fn a_download_outlasts_a_busy_registry_and_broken_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut registry = Registry::open(&format!("{}/db", listener.local_addr().unwrap()), None).unwrap();
        std::thread::spawn(move || {
            let responses = [
                "HTTP/1.0 200 \r\nContent-Length: 5\r\n\r\nwh",
                "HTTP/1.0 200 \r\n\r\nwho",
                "",
                "HTTP/1.0 429 \r\nRetry-After: 0\r\n\r\n",
                "HTTP/1.0 503 \r\nRetry-After: 0\r\n\r\n",
                "HTTP/1.0 200 \r\n\r\nwhole",
            ];
            for (response, mut stream) in responses.into_iter().zip(listener.incoming().flatten()) {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                stream.write_all(response.as_bytes()).unwrap();
            }
        });
        let blob = Descriptor { digest: Digest::of(&b"whole"[..]).unwrap(), size: 5 };
        let folder = tempfile::tempdir().unwrap();
        with_retries(|| download(&mut registry, &blob, folder.path())).unwrap();
        assert_eq!(fs::read(folder.path().join(blob.digest.hex())).unwrap(), b"whole");
    }
}
