//! What `docker save` writes. It names its parts by path, so a manifest is made for it from their digests.

use std::collections::BTreeMap;
use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::reference::named;
use super::{Files, Source};
use crate::Digest;
use crate::format::{Descriptor, Manifest, read_document};

pub struct DockerArchive {
    files: Files,
    manifest: Manifest,
    paths: BTreeMap<Digest, String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Saved {
    config: String,
    layers: Vec<String>,
    repo_tags: Option<Vec<String>>,
}

impl DockerArchive {
    pub fn open(files: Files, tag: Option<String>) -> Result<DockerArchive> {
        let mut images: Vec<Saved> = serde_json::from_slice(&read_document(files.read("manifest.json")?)?)
            .context("its manifest.json is malformed")?;
        if let Some(tag) = tag {
            images = named(images, &tag, |image| image.repo_tags.iter().flatten().collect());
        }
        ensure!(
            images.len() == 1,
            "{} of its images match; name one, as in docker-archive:PATH:NAME:TAG",
            images.len()
        );
        let Saved { config, layers, .. } = images.remove(0);

        let mut paths = BTreeMap::new();
        let mut describe = |path: String| {
            let file = files.read(&path)?;
            let (size, digest) = (file.limit(), Digest::of(file)?);
            paths.insert(digest, path);
            Ok(Descriptor { digest, size })
        };
        let manifest = Manifest {
            config: describe(config)?,
            layers: layers.into_iter().map(describe).collect::<Result<_>>()?,
        };
        Ok(DockerArchive { files, manifest, paths })
    }
}

impl Source for DockerArchive {
    fn top(&mut self) -> Result<Vec<u8>> {
        Ok(serde_json::to_vec(&self.manifest)?)
    }

    fn blob(&mut self, digest: Digest) -> Result<Box<dyn Read>> {
        Ok(Box::new(self.files.read(self.paths.get(&digest).context("the archive has no such blob")?)?))
    }
}
