//! This agent's part of the archive: a directory of its own, or a bucket that all agents share.

use std::io;
use std::sync::Arc;

use anyhow::Context;
use fleet::{RunId, Team};
use futures::{TryFutureExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::io::AsyncWriteExt;
use tokio_util::io::StreamReader;

use crate::RelativePath;
use crate::transfer::{Message, Transfer};

#[derive(Clone)]
pub struct Vault {
    objects: Arc<dyn ObjectStore>,
    pub(super) is_bucket: bool,
}

impl Vault {
    /// `place` is a directory, or `s3://BUCKET/PREFIX` with the usual `AWS_*` variables set.
    pub fn open(place: &str) -> anyhow::Result<Self> {
        let open = || match place.strip_prefix("s3://") {
            Some(bucket) => Self::bucket(bucket),
            None => {
                std::fs::create_dir_all(place)?;
                let objects = Arc::new(LocalFileSystem::new_with_prefix(place)?.with_fsync(true));
                Ok(Self { objects, is_bucket: false })
            }
        };
        open().with_context(|| format!("can't open the archive at {place}"))
    }

    fn bucket(place: &str) -> anyhow::Result<Self> {
        wire::install_default_crypto();
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let objects = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
        Ok(Self { objects: Arc::new(PrefixStore::new(objects, prefix)), is_bucket: true })
    }

    pub(super) fn name(team: &Team, run: &RunId, path: &RelativePath) -> Path {
        [team.as_str(), run.as_str()].into_iter().chain(path.parts()).collect()
    }

    /// The object appears only once all of it has arrived, and `permission` has then been given.
    pub(super) async fn deposit(
        &self,
        name: Path,
        transfer: &mut Transfer,
        permission: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        transfer.say(Message::Ready).await?;
        let mut object = BufWriter::new(self.objects.clone(), name);
        if let Err(error) = transfer.receive(&mut object).and_then(|_| permission).await {
            object.abort().await.with_context(|| format!("a part is left behind after: {error:#}"))?;
            return Err(error);
        }
        object.shutdown().await?;
        transfer.confirm().await
    }

    pub(super) async fn withdraw(&self, name: Path, transfer: &mut Transfer) -> anyhow::Result<()> {
        let chunks = self.objects.get(&name).await?.into_stream().map_err(io::Error::other);
        transfer.say(Message::Ready).await?;
        transfer.send(StreamReader::new(chunks)).await.map(drop)
    }
}
