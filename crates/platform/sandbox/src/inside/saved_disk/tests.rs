use std::process::Command;

use rand::{Rng, SeedableRng};
use tempfile::{TempDir, tempdir};

use super::*;

const EVERY_TYPE: &str = "mkdir -p data/db/empty data/sealed; cd data
    echo one > db/log; echo two > sealed/table; ln db/log checkpoint; mkfifo pipe
    ln -s db current; ln -s 'host//1/./x' lock; ln -s $(printf %0200d 0) long
    truncate -s 256K holes; echo end >> holes; head -c 128K /dev/zero > ahead
    chmod 664 db/log; chmod 750 db; chmod 700 .; touch -d '2020-01-02 03:04:05.000000678' db/log db";

fn shell(folder: &TempDir, script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn packed(script: &str, limit: u64) -> (TempDir, Result<Vec<u8>>) {
    let (folder, mut archive) = (tempdir().unwrap(), Vec::new());
    shell(&folder, script);
    let (root, data) = (Beneath::open(&folder).unwrap(), Path::new("/data"));
    let paths = [vec![data.to_owned()], root.tree(data).unwrap()].concat();
    let rendered = ["/data/log", "/data/gone"].map(|path| (path.into(), "text\n".into())).into();
    let contents = Contents {
        seeds: [(data.to_owned(), 0)].into(),
        paths,
        rendered,
        removed: vec!["/data/seed".into()],
        removed_if_same: Default::default(),
        data_directories: [data.to_owned()].into(),
    };
    (folder, pack(&root, &contents, limit, &mut archive).map(|()| archive))
}

fn unpacked(archive: &[u8]) -> Result<TempDir> {
    let folder = tempdir()?;
    unpack(archive, folder.path(), &[], |path| path.starts_with(folder.path().join("data")))?;
    Ok(folder)
}

#[test]
fn every_file_link_mode_and_time_comes_back() {
    let (original, archive) = packed(EVERY_TYPE, 1 << 20);
    let copy = unpacked(&archive.unwrap()).unwrap();
    let list = r"find data -printf '%p %y %m %n %T@ %l\n' -type f -exec cksum {} + | sort";
    assert_eq!(shell(&copy, list), shell(&original, list));
    let allocated = |name| copy.path().join(name).metadata().unwrap().blocks() * 512;
    assert!(allocated("data/holes") <= HOLE_BYTES && allocated("data/ahead") >= 128 << 10);
}

#[test]
fn extended_attributes_come_back_whatever_their_bytes() {
    let (folder, mut archive) = (tempdir().unwrap(), Vec::new());
    shell(&folder, "mkdir data; echo one > data/log");
    let attributes = [(b"user.version".to_vec(), b"7\n\0\xff".to_vec())];
    let paths = ["/data", "/data/log"].map(PathBuf::from).to_vec();
    for path in ["data", "data/log"] {
        extended_attributes::write(&folder.path().join(path), &attributes).unwrap();
    }
    shell(&folder, "chmod 400 data/log");
    let contents = Contents { paths: paths.clone(), ..Contents::default() };
    pack(&Beneath::open(&folder).unwrap(), &contents, 1 << 20, &mut archive).unwrap();
    let copy = unpacked(&archive).unwrap();
    for path in paths {
        assert_eq!(extended_attributes::read(&Beneath::open(&copy).unwrap(), &path).unwrap(), attributes);
    }
}

#[test]
fn what_the_store_removed_from_its_image_goes_from_a_later_image_only_if_it_is_the_same_there() {
    let (old, later, mut archive) = (tempdir().unwrap(), tempdir().unwrap(), Vec::new());
    shell(&old, "mkdir -p data/setup; cd data; echo 1 | tee first-run changed setup/step gone");
    shell(&later, "mkdir -p data/setup; cd data; echo 1 | tee first-run setup/step; echo 2 > changed");
    let root = Beneath::open(&old).unwrap();
    let removed = ["first-run", "changed", "setup", "gone"].map(|name| Path::new("/data").join(name));
    let removed_if_same =
        removed.map(|path| (path.clone(), contents::checksum(&root, &path).unwrap())).into();
    pack(&root, &Contents { removed_if_same, ..Contents::default() }, 1 << 20, &mut archive).unwrap();
    unpack(&archive[..], later.path(), &[], |_| true).unwrap();
    assert_eq!(shell(&later, "ls data"), "changed\n");
}

#[test]
fn a_disk_that_exceeds_the_limit_is_not_saved_in_part() {
    assert!(packed(EVERY_TYPE, 300 << 10).1.unwrap_err().to_string().contains("exceed"));
}

/// Commit 54e36c6a saved this disk. Its store wrote `b`, `c` and `a` in that order, within one second.
#[test]
fn a_disk_that_was_saved_with_whole_seconds_keeps_its_files_and_their_order() {
    let archive = zstd::decode_all(&include_bytes!("whole-seconds.tar.zst")[..]).unwrap();
    let copy = unpacked(&archive).unwrap();
    assert_eq!(shell(&copy, "test -d data/empty; cd data/logs; cat $(ls -tr)"), "b\nc\na\n");
}

#[test]
fn a_mangled_archive_is_unpacked_or_refused_without_a_panic() {
    let archive =
        packed("mkdir data; cd data; echo one > log; ln log link; ln -s log current", 1 << 20).1.unwrap();
    let (mut rng, mut refused) = (rand::rngs::StdRng::seed_from_u64(1), 0);
    for _ in 0..3000 {
        let mut mangled = archive.clone();
        for block in mangled.chunks_mut(node_model::archive::TAR_BLOCK as usize) {
            let is_header = block[257..].starts_with(b"ustar");
            if rng.random_bool(0.2) {
                // No `/` is drawn, so no link leads out of the test's folder.
                let at = rng.random_range(0..if is_header { 160 } else { 32 });
                block[at] = b"\0\xff\x80 -.=0125679xLKS"[rng.random_range(0..18)];
            }
            if is_header {
                let mut header = Header::from_byte_slice(block).clone();
                header.set_cksum();
                block.copy_from_slice(header.as_bytes());
            }
        }
        refused += usize::from(unpacked(&mangled).is_err());
    }
    assert!((300..2700).contains(&refused), "{refused}");
}
