//! Unpacks a folder of blobs into a root file system.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};

use crate::Digest;
use crate::format::{Config, Descriptor, Manifest, Platform, Process, read_document};
use crate::layer::Layers;
use crate::tree::{self, Entry, Tree};

#[cfg(test)]
mod tests;

pub const MAX_BYTES: u64 = 32 << 30;
/// Real images unpack to 2 to 5 times their size, and a decompression bomb to 1,000 times or more.
const MAX_EXPANSION: u64 = 100;
const ALWAYS_ALLOWED_BYTES: u64 = 64 << 20;
/// Docker allows 127.
const MAX_LAYERS: usize = 256;
const MAX_VOLUMES: usize = 64;

/// A folder that holds one image's manifest, configuration and layers, each named by its digest.
pub struct Image {
    folder: PathBuf,
    pub(crate) manifest: Manifest,
    pub(crate) process: Process,
    cancelled: Arc<AtomicBool>,
}

impl Image {
    /// `digest` is the manifest's.
    pub fn open(folder: &Path, digest: Digest) -> Result<Image> {
        let read = |digest: Digest| read_document(File::open(folder.join(digest.hex()))?);
        let manifest: Manifest =
            serde_json::from_slice(&read(digest)?).context("its manifest is malformed")?;
        ensure!(manifest.layers.len() <= MAX_LAYERS, "it has more than {MAX_LAYERS} layers");
        let Config { platform, config } = serde_json::from_slice(&read(manifest.config.digest)?)
            .context("its configuration is malformed")?;
        ensure!(
            platform.name() == Platform::SUPPORTED,
            "it is for {}, not {}",
            platform.name(),
            Platform::SUPPORTED
        );
        Ok(Image {
            folder: folder.to_owned(),
            manifest,
            process: config.unwrap_or_default(),
            cancelled: Arc::default(),
        })
    }

    /// Makes an unpacking fail soon after `cancelled` is set.
    pub fn cancelled_by(self, cancelled: Arc<AtomicBool>) -> Image {
        Image { cancelled, ..self }
    }

    /// Fails if [`unpack`](Self::unpack) would refuse a layer or a volume, and writes nothing.
    pub(crate) fn check(&self) -> Result<()> {
        self.make_directories(&mut self.apply_layers(None, MAX_BYTES)?.tree, &[]).map(drop)
    }

    /// Writes at most `room` bytes, all within the new directory `into`. `volumes` are added to the image's own.
    pub fn unpack(&self, into: &Path, volumes: &[String], room: u64) -> Result<sandbox::Image> {
        fs::create_dir(into).with_context(|| format!("cannot make {}", into.display()))?;
        let unpacked = self.write(into, volumes, room);
        fs::remove_dir_all(if unpacked.is_ok() { into.join("contents") } else { into.to_owned() })?;
        unpacked
    }

    fn write(&self, into: &Path, volumes: &[String], room: u64) -> Result<sandbox::Image> {
        let (root, contents) = (into.join("root"), into.join("contents"));
        let contents_of = |number: usize| contents.join(number.to_string());
        fs::create_dir(&contents)?;
        let mut layers = self.apply_layers(Some(contents.clone()), room)?;
        // The node mounts its own over this.
        let hosts = layers.save(io::empty(), 0o644, 0)?;
        let modes = layers.save(&layers.tree.modes().encode()[..], 0o644, 0)?;
        let mut tree = layers.tree;
        tree.insert(sandbox::ImageModes::FILE.into(), modes)?;
        tree.insert("etc/hosts".into(), hosts)?;

        let Process { env, user, .. } = self.process.clone();
        let (working_directory, volumes) = self.make_directories(&mut tree, volumes)?;

        let table = |name: &str| match tree.resolve(Path::new(name)).ok().and_then(|path| tree.get(&path)) {
            Some(Entry::File(number)) => {
                Ok(String::from_utf8_lossy(&read_document(File::open(contents_of(*number))?)?).into_owned())
            }
            _ => anyhow::Ok(String::new()),
        };
        let user = tree::resolve(&user.unwrap_or_default(), &table("etc/passwd")?, &table("etc/group")?)?;
        let variables = env.iter().flatten().filter_map(|variable| variable.split_once('='));
        let env = variables.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        tree.write(&root, contents_of)?;
        Ok(sandbox::Image { root, volumes, working_directory, env, user })
    }

    /// Returns where the working directory and the volumes are, with links followed.
    fn make_directories(&self, tree: &mut Tree, volumes: &[String]) -> Result<(PathBuf, Vec<PathBuf>)> {
        let mut make = |name: &str| {
            let path = tree.resolve(Path::new(name))?;
            tree.insert(path.clone(), Entry::Directory)?;
            anyhow::Ok(Path::new("/").join(path))
        };
        let working_directory =
            make(self.process.working_dir.as_deref().unwrap_or_default()).context("its working directory")?;
        sandbox::check_working_directory(&working_directory)?;
        let names: Vec<&String> =
            self.process.volumes.iter().flat_map(|own| own.keys()).chain(volumes).collect();
        ensure!(names.len() <= MAX_VOLUMES, "it has more than {MAX_VOLUMES} volumes");
        let make_volume = |name: &String| {
            let volume = make(name).with_context(|| format!("the volume {name:?}"))?;
            sandbox::check_volume(&volume).map(|()| volume)
        };
        Ok((working_directory, names.into_iter().map(make_volume).collect::<Result<_>>()?))
    }

    fn apply_layers(&self, contents: Option<PathBuf>, room: u64) -> Result<Layers> {
        // Sum the files' real sizes, each once, however often the manifest lists it.
        let sizes = fs::read_dir(&self.folder)?.map(|blob| Ok(blob?.metadata()?.len()));
        let packed = sizes.sum::<io::Result<u64>>()?;
        let limit = packed.saturating_mul(MAX_EXPANSION).clamp(ALWAYS_ALLOWED_BYTES, MAX_BYTES).min(room);
        let mut layers = Layers::new(contents, limit);
        for Descriptor { digest, .. } in &self.manifest.layers {
            let blob = File::open(self.folder.join(digest.hex()))?;
            layers.apply(blob, &self.cancelled).with_context(|| format!("layer {digest} is refused"))?;
        }
        Ok(layers)
    }
}
