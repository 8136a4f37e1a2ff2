//! Files on a link: one order, then chunks, then an end that carries their hash.
//!
//! A file appears under its name only once all of it has arrived and matched.

use std::{fs::Permissions, os::unix::fs::PermissionsExt, path::Path, time::Duration};

use anyhow::{Context, bail, ensure};
use blake3::{Hash, Hasher};
use bytes::{Bytes, BytesMut};
use fleet::{RunId, Team};
use serde::{Deserialize, Serialize};
use tokio::{
    fs::{self, File},
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::RelativePath;

const CHUNK: usize = 1 << 20;
const SILENCE_LIMIT: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
pub enum Order {
    Read {
        run: RunId,
        path: RelativePath,
    },
    Write {
        run: RunId,
        path: RelativePath,
    },
    /// From a user, for the team's cache.
    PutContent {
        run: RunId,
        hash: Hash,
    },
    /// From another agent.
    GetContent {
        team: Team,
        hash: Hash,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    Order(Order),
    Chunk(Bytes),
    End(Hash),
    Ready,
    Saved,
    Failed(String),
}

/// What a received file is for.
#[derive(Clone, Copy)]
pub enum Keep {
    /// It can't be had again, so it is synced.
    Durably,
    /// It is a program or its data, which must have this hash.
    Content(Hash),
}

pub struct Transfer(pub wire::Link<Message, Message>);

impl Transfer {
    /// Returns once the agent has agreed.
    pub async fn order(dialer: &wire::Dialer, agent: &wire::Address, order: Order) -> anyhow::Result<Self> {
        let mut transfer = Self(dialer.link(agent).await?);
        transfer.say(Message::Order(order)).await?;
        ensure!(matches!(transfer.hear().await?, Message::Ready), "the agent answered out of turn");
        Ok(transfer)
    }

    /// Sends as much as the file holds now, even if it is growing, and waits until that is saved.
    pub async fn send(&mut self, file: File) -> anyhow::Result<()> {
        let length = file.metadata().await?.len();
        let mut file = file.take(length);
        let mut hasher = Hasher::new();
        loop {
            let mut chunk = BytesMut::with_capacity(CHUNK);
            if file.read_buf(&mut chunk).await? == 0 {
                break;
            }
            hasher.update(&chunk);
            self.say(Message::Chunk(chunk.freeze())).await?;
        }
        self.say(Message::End(hasher.finalize())).await?;
        ensure!(matches!(self.hear().await?, Message::Saved), "the receiver answered out of turn");
        Ok(())
    }

    pub async fn receive(&mut self, path: &Path, keep: Keep) -> anyhow::Result<()> {
        let folder = path.parent().context("a file needs a name")?;
        fs::create_dir_all(folder).await?;
        let (file, partial) = tempfile::Builder::new().prefix(".partial").tempfile_in(folder)?.into_parts();
        let mut file = File::from_std(file);
        let hash = self.receive_chunks(&mut file, keep).await?;
        match keep {
            Keep::Durably => file.set_permissions(Permissions::from_mode(0o644)).await?,
            Keep::Content(expected) => {
                ensure!(hash == expected, "the file has changed since it was hashed");
                file.set_permissions(Permissions::from_mode(0o555)).await?;
            }
        }
        drop(file);
        partial.persist(path)?;
        if let Keep::Durably = keep {
            File::open(folder).await?.sync_all().await?;
        }
        self.say(Message::Saved).await
    }

    async fn receive_chunks(&mut self, file: &mut File, keep: Keep) -> anyhow::Result<Hash> {
        // Syncing as we go keeps the last sync, and so the sender's wait, short.
        const CHUNKS_A_SYNC: u64 = 64;
        let (mut hasher, mut chunks) = (Hasher::new(), 0);
        let durably = matches!(keep, Keep::Durably);
        let hash = loop {
            match self.hear().await? {
                Message::Chunk(chunk) => {
                    hasher.update(&chunk);
                    file.write_all(&chunk).await?;
                }
                Message::End(hash) => break hash,
                _ => bail!("the sender spoke out of turn"),
            }
            chunks += 1;
            if durably && chunks % CHUNKS_A_SYNC == 0 {
                file.sync_data().await?;
            }
        };
        ensure!(hash == hasher.finalize(), "the file was damaged on its way");
        file.flush().await?;
        if durably {
            file.sync_all().await?;
        }
        Ok(hash)
    }

    pub async fn say(&mut self, message: Message) -> anyhow::Result<()> {
        Ok(timeout(SILENCE_LIMIT, self.0.send(&message)).await.context("the transfer stalled")??)
    }

    pub async fn hear(&mut self) -> anyhow::Result<Message> {
        match timeout(SILENCE_LIMIT, self.0.recv()).await.context("the transfer stalled")?? {
            Message::Failed(why) => bail!(why),
            message => Ok(message),
        }
    }
}
