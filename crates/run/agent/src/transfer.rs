//! File transfer over a link: one request, then chunks, then a final message with their hash.
//!
//! A file appears under its name only once all of it has arrived and matched.

use std::fs::Permissions;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use blake3::{Hash, Hasher};
use bytes::{Bytes, BytesMut};
use coordination::{RoleName, RunId, Team};
use serde::{Deserialize, Serialize};
use tokio::fs::{self, File};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::RelativePath;
use crate::archive::TooLarge;

/// The reply to a request for a file that does not exist, as opposed to one that can't be read.
pub const NO_SUCH_FILE: &str = "the archive has no such file";

const CHUNK: usize = 1 << 20;
/// The timeout for the receiver's confirmation. It may have gigabytes to sync.
const SAVE_LIMIT: Duration = Duration::from_secs(120);
const SILENCE_LIMIT: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
pub enum TransferRequest {
    Read {
        run: RunId,
        path: RelativePath,
    },
    /// A user uploads a file to the team's cache.
    PutContent {
        run: RunId,
        hash: Hash,
    },
    /// Another agent fetches a cached file.
    GetContent {
        team: Team,
        hash: Hash,
    },
    /// Into the archive.
    Deposit {
        run: RunId,
        path: RelativePath,
        /// The sending controller, if any. The file is kept only if that controller still holds its lease.
        controller: Option<RoleName>,
    },
    Withdraw {
        run: RunId,
        path: RelativePath,
    },
    /// Another agent restores its copy of an archived file.
    Replicate {
        team: Team,
        run: RunId,
        path: RelativePath,
    },
    /// As `Read`, for these bytes of the file.
    ReadPart {
        run: RunId,
        path: RelativePath,
        range: Range<u64>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    TransferRequest(TransferRequest),
    Chunk(Bytes),
    End(Hash),
    Ready,
    Saved,
    Failed(String),
}

/// What a received file is for.
#[derive(Clone, Copy)]
pub enum Keep {
    /// The file has no other copy, so it is synced.
    Durably,
    /// The file comes from the archive, and must have this hash.
    Copy(Hash),
    /// The file is a shipped program or its data, and must have this hash.
    Content(Hash),
}

pub struct Transfer(pub rpc::Link<Message, Message>);

impl Transfer {
    /// Returns once the agent has agreed.
    pub async fn order(
        dialer: &rpc::Dialer,
        agent: &rpc::Address,
        order: TransferRequest,
    ) -> anyhow::Result<Self> {
        let mut transfer = Self(dialer.link(agent).await?);
        transfer.send_message(Message::TransferRequest(order)).await?;
        ensure!(
            matches!(transfer.receive_message().await?, Message::Ready),
            "the agent sent an unexpected message"
        );
        Ok(transfer)
    }

    /// Sends as much as the file holds now, even if it is growing.
    pub async fn send_file(&mut self, file: File) -> anyhow::Result<Hash> {
        let length = file.metadata().await?.len();
        self.send(file.take(length)).await
    }

    /// Returns once the receiver has saved it.
    pub async fn send(&mut self, source: impl AsyncRead + Unpin) -> anyhow::Result<Hash> {
        let hash = self.send_chunks(source).await?;
        self.finish(hash, SAVE_LIMIT).await.map(|()| hash)
    }

    /// As [`send`](Self::send), but the receiver saves it only if it has this hash, and has `limit` to do so.
    pub async fn send_exactly(
        &mut self,
        source: impl AsyncRead + Unpin,
        hash: Hash,
        limit: Duration,
    ) -> anyhow::Result<()> {
        ensure!(self.send_chunks(source).await? == hash, "the file has changed since it was hashed");
        self.finish(hash, limit).await
    }

    async fn send_chunks(&mut self, mut source: impl AsyncRead + Unpin) -> anyhow::Result<Hash> {
        let mut hasher = Hasher::new();
        loop {
            let mut chunk = BytesMut::with_capacity(CHUNK);
            if source.read_buf(&mut chunk).await? == 0 {
                break;
            }
            hasher.update(&chunk);
            self.send_message(Message::Chunk(chunk.freeze())).await?;
        }
        Ok(hasher.finalize())
    }

    async fn finish(&mut self, hash: Hash, limit: Duration) -> anyhow::Result<()> {
        self.send_message(Message::End(hash)).await?;
        ensure!(
            matches!(self.receive_message_within(limit).await?, Message::Saved),
            "the receiver sent an unexpected message"
        );
        Ok(())
    }

    /// Receives a file of at most `max_bytes` into memory.
    pub async fn receive_bytes(&mut self, max_bytes: u64) -> anyhow::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            match self.receive_message().await? {
                Message::Chunk(chunk) => {
                    ensure!((bytes.len() + chunk.len()) as u64 <= max_bytes, TooLarge { max_bytes });
                    bytes.extend_from_slice(&chunk);
                }
                Message::End(hash) if hash == blake3::hash(&bytes) => {
                    return self.confirm().await.map(|()| bytes);
                }
                _ => bail!("the file was corrupted in transit"),
            }
        }
    }

    pub async fn receive_file(&mut self, path: &Path, keep: Keep) -> anyhow::Result<()> {
        let folder = path.parent().context("a file needs a name")?;
        fs::create_dir_all(folder).await?;
        let (file, partial) = tempfile::Builder::new().prefix(".partial").tempfile_in(folder)?.into_parts();
        let mut file = File::from_std(file);
        let hash = self.receive(&mut file).await?;
        file.flush().await?;
        let mode = if let Keep::Content(_) = keep { 0o555 } else { 0o644 };
        file.set_permissions(Permissions::from_mode(mode)).await?;
        match keep {
            Keep::Durably => file.sync_all().await?,
            Keep::Copy(expected) | Keep::Content(expected) => {
                ensure!(hash == expected, "the file has changed since it was hashed")
            }
        }
        drop(file);
        partial.persist(path)?;
        if let Keep::Durably = keep {
            File::open(folder).await?.sync_all().await?;
        }
        self.confirm().await
    }

    /// Follow it with [`confirm`](Self::confirm), once what arrived is safe.
    pub async fn receive(&mut self, sink: &mut (impl AsyncWrite + Unpin)) -> anyhow::Result<Hash> {
        self.receive_while(sink, || Ok(())).await
    }

    /// As [`receive`](Self::receive), but gives up as soon as `has_room` fails.
    pub async fn receive_while(
        &mut self,
        sink: &mut (impl AsyncWrite + Unpin),
        has_room: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<Hash> {
        let mut hasher = Hasher::new();
        loop {
            match self.receive_message().await? {
                Message::Chunk(chunk) => {
                    has_room()?;
                    hasher.update(&chunk);
                    sink.write_all(&chunk).await?;
                }
                Message::End(hash) if hash == hasher.finalize() => return Ok(hash),
                Message::End(_) => bail!("the file was corrupted in transit"),
                _ => bail!("the sender sent an unexpected message"),
            }
        }
    }

    pub async fn confirm(&mut self) -> anyhow::Result<()> {
        self.send_message(Message::Saved).await
    }

    pub async fn send_message(&mut self, message: Message) -> anyhow::Result<()> {
        Ok(timeout(SILENCE_LIMIT, self.0.send(&message)).await.context("the transfer stalled")??)
    }

    pub async fn receive_message(&mut self) -> anyhow::Result<Message> {
        self.receive_message_within(SILENCE_LIMIT).await
    }

    async fn receive_message_within(&mut self, limit: Duration) -> anyhow::Result<Message> {
        match timeout(limit, self.0.recv()).await.context("the transfer stalled")?? {
            Message::Failed(why) if why == NO_SUCH_FILE => bail!(io::Error::new(ErrorKind::NotFound, why)),
            Message::Failed(why) => bail!(why),
            message => Ok(message),
        }
    }
}
