use std::os::unix::fs::MetadataExt;

use serde_json::{Value, json};
use tar::EntryType::{self, Block, Char, Directory, GNULongLink, GNULongName, Link, Regular, Symlink};
use tempfile::TempDir;

use super::*;

/// An entry's type, its name, and its contents or its target.
type Item<'a> = (EntryType, &'a str, &'a str);

/// Headers are written by hand, since the `tar` crate will not write a hostile one.
fn layer(items: &[Item]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for &(kind, name, text) in items {
        let (target, contents) = if matches!(kind, Link | Symlink) { (text, "") } else { ("", text) };
        let mut header = tar::Header::new_gnu();
        header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
        header.as_old_mut().linkname[..target.len()].copy_from_slice(target.as_bytes());
        header.set_entry_type(kind);
        header.set_size(contents.len() as u64);
        header.set_mode(0o6700);
        header.set_mtime(1);
        header.set_cksum();
        archive.append(&header, contents.as_bytes()).unwrap();
    }
    zstd::encode_all(&archive.into_inner().unwrap()[..], 1).unwrap()
}

fn unpack(scratch: &TempDir, config: Value, layers: &[&[Item]]) -> Result<sandbox::Image> {
    let blobs = tempfile::tempdir().unwrap();
    open(&blobs, config, layers)?.unpack(&scratch.path().join("image"), &[], u64::MAX)
}

fn open(blobs: &TempDir, config: Value, layers: &[&[Item]]) -> Result<Image> {
    let put = |bytes: Vec<u8>| {
        let digest = Digest::of(&bytes[..]).unwrap();
        fs::write(blobs.path().join(digest.hex()), &bytes).unwrap();
        Descriptor { digest, size: bytes.len() as u64 }
    };
    let config = put(json!({"os": "linux", "architecture": "amd64", "config": config}).to_string().into());
    let manifest = Manifest { config, layers: layers.iter().map(|items| put(layer(items))).collect() };
    Image::open(blobs.path(), put(serde_json::to_vec(&manifest).unwrap()).digest)
}

fn names(folder: &Path) -> Vec<String> {
    let mut names: Vec<_> = fs::read_dir(folder)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .collect();
    names.sort();
    names
}

#[test]
fn a_sparse_file_is_refused_in_each_of_tars_formats() {
    for (record, is_refused) in
        [("22 GNU.sparse.major=1\n", true), ("24 GNU.sparse.size=4096\n", true), ("11 atime=1\n", false)]
    {
        let items = [(EntryType::XHeader, "pax", record), (Regular, "table", "data")];
        let refusal =
            unpack(&tempfile::tempdir().unwrap(), json!({}), &[&items]).err().map(|it| format!("{it:#}"));
        assert_eq!(refusal.map(|why| why.contains("sparse entries")), is_refused.then_some(true), "{record}");
    }
}

#[test]
fn layers_add_replace_and_white_out() {
    let lower = [
        (Directory, "./", ""),
        (Regular, "usr/lib/kept", "old"),
        (Regular, "usr/lib/gone/file", ""),
        (Symlink, "lib", "/usr/lib"),
        (Regular, "opaque/old", ""),
        (Regular, "opaque/deep/old", ""),
        (Regular, "was-directory/file", ""),
        (Char, "dev/null", ""),
    ];
    let upper = [
        (Link, "usr/lib/linked", "lib/kept"),
        (Regular, "/lib/kept", "new"),
        (Regular, "lib/.wh.gone", ""),
        (Regular, "opaque/deep/new", ""),
        (Regular, "opaque/.wh..wh..opq", ""),
        (Regular, "was-directory", "file"),
    ];
    let scratch = tempfile::tempdir().unwrap();
    let root = unpack(&scratch, Value::Null, &[&lower, &upper]).unwrap().root;
    assert_eq!(names(&root), [".faultline", "etc", "lib", "opaque", "usr", "was-directory"]);
    assert_eq!(names(&root.join("usr/lib")), ["kept", "linked"]);
    assert_eq!([names(&root.join("opaque")), names(&root.join("opaque/deep"))], [["deep"], ["new"]]);
    let texts = ["usr/lib/kept", "usr/lib/linked", "was-directory"]
        .map(|name| fs::read_to_string(root.join(name)).unwrap());
    assert_eq!(texts, ["new", "old", "file"]);
    assert_eq!(root.join("usr/lib/kept").metadata().unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn a_volume_outside_the_image_is_refused_before_anything_is_written() {
    for (volume, is_refused) in [("/", true), ("/dev/db", true), ("/out/db", true), ("/dev/shm/db", false)] {
        let (scratch, config) = (tempfile::tempdir().unwrap(), json!({"Volumes": {volume: {}}}));
        let blobs = tempfile::tempdir().unwrap();
        let image = open(&blobs, config, &[&[(Symlink, "out", "/host")]]).unwrap();
        assert_eq!(image.check().is_err(), is_refused, "{volume}");
        assert_eq!(
            image.unpack(&scratch.path().join("image"), &[], u64::MAX).is_err(),
            is_refused,
            "{volume}"
        );
    }
}

#[test]
fn a_working_directory_among_the_kernels_files_is_refused() {
    let link = [(Directory, "proc/self/fd/4", ""), (Symlink, "work", "/proc/self/fd/4")];
    for (directory, is_refused) in
        [("/proc/self/fd/4", true), ("/dev/fd/4", true), ("/work", true), ("/", false), ("/dev/shm", false)]
    {
        let unpacked = unpack(&tempfile::tempdir().unwrap(), json!({"WorkingDir": directory}), &[&link]);
        assert_eq!(unpacked.is_err(), is_refused, "{directory}");
    }
}

#[test]
fn the_user_and_the_volumes_are_resolved_within_the_image() {
    let files = [
        (Regular, "etc/passwd", "root:x:0:0::/:\ndb:x:999:998::/:\n"),
        (Regular, "etc/group", "staff:x:50:\n"),
        (Symlink, "state", "/etc"),
    ];
    for (user, ids) in
        [("db", Some((999, 998))), ("999:staff", Some((999, 50))), ("7", Some((7, 0))), ("0:5", None)]
    {
        let config = json!({"User": user, "Volumes": {"/state/db/": {}}});
        let image = unpack(&tempfile::tempdir().unwrap(), config, &[&files]).unwrap();
        assert_eq!(image.user.map(|user| (user.uid, user.gid)), ids);
        assert_eq!(image.volumes, [Path::new("/etc/db")]);
    }
}

#[test]
fn a_hostile_image_is_refused_and_harms_nothing() {
    let scratch = tempfile::tempdir().unwrap();
    let (host, victim) = (scratch.path().to_str().unwrap(), scratch.path().join("victim"));
    fs::write(&victim, "unharmed").unwrap();
    let (zeros, long_name) = ("\0".repeat(65 << 20), "a".repeat(2 << 20));
    let attacks: [(&[Item], &str); 10] = [
        (&[(Regular, "../../victim", "x")], "contains `..`"),
        (&[(Regular, "../../.wh.victim", "")], "contains `..`"),
        (&[(Regular, "a/.wh...", "")], "names no file"),
        (&[(Symlink, "out", host), (Regular, "out/victim", "x")], "not in the image"),
        (&[(Symlink, "a", "b"), (Symlink, "b", "a"), (Regular, "a/x", "")], "loop"),
        (&[(Symlink, "etc", host)], "not a directory"),
        (&[(Link, "stolen", victim.to_str().unwrap())], "not a file of the image"),
        (&[(Link, "stolen", "../../victim")], "contains `..`"),
        (&[(Regular, "bomb", &zeros)], "more than its limit"),
        (&[(GNULongName, "././@LongLink", &long_name), (Regular, "a", "")], "a header is longer"),
    ];
    let in_layers = attacks.into_iter().map(|(items, why)| (Value::Null, items, why));
    let link = [(Symlink, "out", host)];
    let in_config = [json!({"Volumes": {"/out/made": {}}}), json!({"WorkingDir": "/out/made"})]
        .map(|config| (config, &link[..], "not in the image"));
    for (config, items, why) in in_layers.chain(in_config) {
        let error = format!("{:#}", unpack(&scratch, config, &[items]).expect_err(why));
        assert!(error.contains(why), "{error}");
        assert_eq!(names(scratch.path()), ["victim"]);
        assert_eq!(fs::read_to_string(&victim).unwrap(), "unharmed");
    }
}

#[test]
fn a_link_above_the_root_stays_in_the_image() {
    let scratch = tempfile::tempdir().unwrap();
    fs::write(scratch.path().join("victim"), "unharmed").unwrap();
    let items = [
        (Directory, "srv", ""),
        (Symlink, "app", "../srv"),
        (Symlink, "out", "../.."),
        (Regular, "out/victim", "x"),
    ];
    let image =
        unpack(&scratch, json!({"WorkingDir": "/app", "Volumes": {"/app/db": {}}}), &[&items]).unwrap();
    assert_eq!(image.volumes, [Path::new("/srv/db")]);
    assert_eq!(fs::read_to_string(image.root.join("victim")).unwrap(), "x");
    assert_eq!(names(scratch.path()), ["image", "victim"]);
    assert_eq!(fs::read_to_string(scratch.path().join("victim")).unwrap(), "unharmed");
}

#[test]
fn every_device_is_left_out() {
    let items = [
        (Directory, "dev", ""),
        (Char, "dev/tty0", ""),
        (Char, "dev/mem", ""),
        (Block, "dev/sda", ""),
        (Block, "disk", ""),
    ];
    let scratch = tempfile::tempdir().unwrap();
    let root = unpack(&scratch, Value::Null, &[&items]).unwrap().root;
    assert_eq!([names(&root), names(&root.join("dev"))], [vec![".faultline", "dev", "etc"], vec![]]);
}

#[test]
fn an_image_that_takes_far_more_steps_than_it_has_entries_is_refused() {
    let (too_long, winding, through) = ("a/../".repeat(1000), "a/../".repeat(800), "l/".repeat(40) + "file");
    let link = |target| vec![(GNULongLink, "././@LongLink", target), (Symlink, "l", "")];
    let names: Vec<String> = (0..4000).map(|number| format!("{number:090}")).collect();
    let files = names.iter().map(|name| (Regular, name.as_str(), ""));
    let attacks: [(Vec<Item>, &str); 3] = [
        (link(&too_long), "longer than 4095 bytes"),
        ([link(&winding), vec![(Regular, &through, ""); 200]].concat(), "too many steps"),
        (files.chain([(Regular, ".wh..wh..opq", ""); 1000]).collect(), "too many steps"),
    ];
    for (items, why) in attacks {
        let blobs = tempfile::tempdir().unwrap();
        let error = open(&blobs, Value::Null, &[&items]).unwrap().check();
        assert!(error.as_ref().is_err_and(|error| format!("{error:#}").contains(why)), "{why}: {error:?}");
    }
}

#[test]
fn a_cancelled_unpacking_leaves_nothing() {
    let (blobs, scratch) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let image = open(&blobs, Value::Null, &[&[(Regular, "file", "")]]).unwrap();
    let unpacked =
        image.cancelled_by(Arc::new(true.into())).unpack(&scratch.path().join("image"), &[], u64::MAX);
    assert!(format!("{:#}", unpacked.unwrap_err()).contains("cancelled"));
    assert!(names(scratch.path()).is_empty());
}

#[test]
fn the_modes_and_times_of_files_and_directories_are_kept_for_their_copies() {
    let scratch = tempfile::tempdir().unwrap();
    let layers: [&[Item]; 2] =
        [&[(Directory, "db", "")], &[(Regular, "db/key", ""), (Regular, "implied/file", "")]];
    let root = unpack(&scratch, json!({"Volumes": {"/db": {}}}), &layers).unwrap().root;
    let modes = sandbox::ImageModes::read(&sandbox::Beneath::open(&root).unwrap()).unwrap();
    assert_eq!(
        ["/db", "/db/key", "/implied"].map(|path| modes.of(Path::new(path))),
        [Some(0o700), Some(0o700), None]
    );
    assert_eq!(root.join("db").metadata().unwrap().mtime(), 1);
}
