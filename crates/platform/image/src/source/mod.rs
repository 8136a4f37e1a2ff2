//! The places that an image comes from. References are written as `skopeo` and `podman` write them.

mod archive;
mod files;
mod login;
mod reference;
mod registry;

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use plan::Store;

use self::archive::DockerArchive;
use self::files::{Files, Layout};
pub use self::registry::Registry;
use crate::Digest;
use crate::format::read_document;

pub trait Source {
    /// The manifest or the index that the reference names.
    fn top(&mut self) -> Result<Vec<u8>>;

    /// The caller checks the digest.
    fn blob(&mut self, digest: Digest) -> Result<Box<dyn Read>>;

    /// Whether a blob that is short may come whole the next time.
    fn is_remote(&self) -> bool {
        false
    }

    fn manifest(&mut self, digest: Digest) -> Result<Vec<u8>> {
        read_verified(self.blob(digest)?, digest)
    }
}

/// A registry is asked for the `pinned` digest in place of the reference's tag.
pub fn open(reference: &str, pinned: Option<Digest>, store: &Store) -> Result<Box<dyn Source>> {
    let local = |rest: &str| {
        let (path, tag) =
            rest.split_once(':').map_or((rest, None), |(path, tag)| (path, Some(tag.to_owned())));
        let found = store.find(Path::new(path)).with_context(|| format!("{path} is not beside the plan"))?;
        anyhow::Ok((Files::open(&found)?, tag))
    };
    Ok(match reference.split_once(':') {
        Some(("oci" | "oci-archive", rest)) => {
            Box::new(local(rest).map(|(files, tag)| Layout { files, tag })?)
        }
        Some(("docker-archive", rest)) => {
            Box::new(local(rest).and_then(|(files, tag)| DockerArchive::open(files, tag))?)
        }
        _ => Box::new(Registry::open(reference, pinned)?),
    })
}

fn read_verified(from: impl Read, digest: Digest) -> Result<Vec<u8>> {
    let document = read_document(from)?;
    let found = Digest::of(&document[..])?;
    ensure!(found == digest, "the manifest {digest} has the digest {found}");
    Ok(document)
}
