//! Event streams, read back from a folder.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};

use record::{Closure, Encoder, FileName, Manifest, Proof, Record, Sealed, Stream, StreamId};

use crate::script::{Script, read};

/// Writes a record with operations, and three events, each in a file of its own.
fn write(folder: &Path, proof: Proof) -> Vec<PathBuf> {
    let (script, stream) = (Script::new(0, 5), Stream { id: StreamId::of_events(0), salt: 1 });
    script.write(&folder.join("recorder-0"));
    let mut encoder = Encoder::new(stream, 0..0, 1);
    let frames = [b"1", b"2", b"3"].map(|event| {
        encoder.event(event);
        encoder.event(&[]);
        encoder.cut().unwrap().unwrap()
    });
    let closure = Closure { end: frames[2].end, proof, at: None };
    let event_streams = vec![Sealed { stream, driver: "nemesis-0".into(), workers: 0..0, closure }];
    Manifest { streams: vec![script.sealed], event_streams, ..Manifest::default() }.save(folder).unwrap();
    let save = |frame: &record::Encoded| {
        let path =
            folder.join("recorder-0").join(FileName { stream, first: frame.number, serial: 1 }.to_string());
        fs::write(&path, &frame.bytes).unwrap();
        path
    };
    frames.iter().map(save).collect()
}

/// The events, and how many gaps there are in them.
fn events(folder: &Path) -> (String, usize) {
    let mut all = Vec::new();
    let Ok(gaps) = Record::open(folder).unwrap().each_event(|json| {
        all.extend_from_slice(json);
        Ok::<_, Infallible>(())
    });
    (String::from_utf8(all).unwrap(), gaps.len())
}

#[test]
fn a_lost_frame_of_events_or_an_unproved_end_is_a_gap() {
    for (lost, proof, expected) in [
        (None, Proof::Fenced, ("123", 0)),
        (None, Proof::Unproved, ("123", 1)),
        (Some(1), Proof::Fenced, ("1", 1)),
        (Some(2), Proof::Fenced, ("12", 1)),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let files = write(folder.path(), proof);
        lost.inspect(|&lost: &usize| fs::remove_file(&files[lost]).unwrap());
        assert_eq!(events(folder.path()), (expected.0.to_owned(), expected.1));
        assert_eq!(read(folder.path()).0.gaps, []);
    }
}

#[test]
fn without_a_manifest_the_events_are_read_and_are_no_stream_of_operations() {
    let folder = tempfile::tempdir().unwrap();
    write(folder.path(), Proof::Fenced);
    ["manifest.json", "manifest.spare.json"]
        .iter()
        .for_each(|it| fs::remove_file(folder.path().join(it)).unwrap());
    assert_eq!(events(folder.path()).0, "123");
    assert_eq!(Record::open(folder.path()).unwrap().streams().len(), 1);
}
