//! The fields that we read of an image's JSON documents. OCI's and Docker's formats agree on them.

use std::collections::BTreeMap;
use std::io::Read;

use anyhow::{Result, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::Digest;

/// The manifest size that registries are required to accept.
pub const MAX_DOCUMENT_BYTES: u64 = 4 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Descriptor {
    pub digest: Digest,
    pub size: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub config: Descriptor,
    pub layers: Vec<Descriptor>,
}

/// A list of manifests, such as one for each platform. A manifest parses as an empty one.
#[derive(Serialize, Deserialize)]
pub struct Index {
    #[serde(default)]
    pub manifests: Vec<IndexEntry>,
}

#[derive(Serialize, Deserialize)]
pub struct IndexEntry {
    pub digest: Digest,
    pub platform: Option<Platform>,
    #[serde(default)]
    pub annotations: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
pub struct Platform {
    pub os: String,
    pub architecture: String,
    /// The level of x86-64 that the build needs, from `v1`, which every processor has, to `v4`.
    pub variant: Option<String>,
}

#[derive(Deserialize)]
pub struct Config {
    #[serde(flatten)]
    pub platform: Platform,
    pub config: Option<Process>,
}

/// The process settings of an image. Docker writes `null` for whatever is not set.
#[derive(Clone, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Process {
    pub entrypoint: Option<Vec<String>>,
    pub cmd: Option<Vec<String>>,
    pub env: Option<Vec<String>>,
    pub user: Option<String>,
    pub working_dir: Option<String>,
    pub volumes: Option<BTreeMap<String, IgnoredAny>>,
}

impl Manifest {
    pub fn blobs(&self) -> impl Iterator<Item = &Descriptor> {
        [&self.config].into_iter().chain(&self.layers)
    }
}

impl Index {
    /// The build for [`Platform::SUPPORTED`] that runs on the most processors, since a fleet's may differ from this one.
    pub fn best_build(&self) -> Option<Digest> {
        let builds = self.manifests.iter().filter_map(|entry| match &entry.platform {
            None => Some(("v1", entry.digest)),
            Some(platform) if platform.name() == Platform::SUPPORTED => {
                Some((platform.variant.as_deref().filter(|it| !it.is_empty()).unwrap_or("v1"), entry.digest))
            }
            Some(_) => None,
        });
        builds.min_by_key(|&(variant, _)| variant).map(|(_, digest)| digest)
    }
}

impl Platform {
    pub const SUPPORTED: &str = "linux/amd64";

    pub fn name(&self) -> String {
        format!("{}/{}", self.os, self.architecture)
    }
}

pub fn read_document(from: impl Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    from.take(MAX_DOCUMENT_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_DOCUMENT_BYTES, "a document is longer than {MAX_DOCUMENT_BYTES} bytes");
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_build_that_needs_least_of_a_processor_is_chosen() {
        let digest = |name: &str| Digest::of(name.as_bytes()).unwrap();
        let entry = |name: &&str| {
            let (architecture, variant) =
                name.split_once('/').map_or((*name, None), |it| (it.0, Some(it.1.into())));
            let platform = Platform { os: "linux".into(), architecture: architecture.into(), variant };
            IndexEntry { digest: digest(name), platform: Some(platform), annotations: BTreeMap::new() }
        };
        for (builds, best) in [
            (&["arm64", "amd64/v4", "amd64", "amd64/v2"][..], Some("amd64")),
            (&["amd64/v3", "amd64/v1"], Some("amd64/v1")),
            (&["amd64/v4", "arm64/v1", "amd64/v2"], Some("amd64/v2")),
            (&["arm64/v8"], None),
        ] {
            assert!(Index { manifests: builds.iter().map(entry).collect() }.best_build() == best.map(digest));
        }
    }
}
