//! Damage to one copy loses nothing. Any worse damage is reported as a gap, with its time.

use std::fs;
use std::path::{Path, PathBuf};

use history::{Moment, Outcome, Skew};
use record::Proof;
use tempfile::TempDir;

use crate::script::{Script, read, seal, truly};

struct TwoCopies {
    folder: TempDir,
    script: Script,
    files: [Vec<PathBuf>; 2],
}

fn two_copies() -> TwoCopies {
    let (folder, script) = (tempfile::tempdir().unwrap(), Script::new(0, 200));
    let files = ["recorder-0", "recorder-1"].map(|name| script.write(&folder.path().join(name)));
    seal(folder.path(), &[&script]);
    TwoCopies { folder, script, files }
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn any_byte_of_one_copy_may_be_wrong() {
    let TwoCopies { folder, files, .. } = two_copies();
    let whole = read(folder.path());
    for file in [&files[0][3], &files[1][3]] {
        for at in 0..300 {
            edit(file, |bytes| bytes[at] ^= 0x10);
            assert!(read(folder.path()) == whole, "byte {at}");
            edit(file, |bytes| bytes[at] ^= 0x10);
        }
    }
}

#[test]
fn both_copies_may_be_damaged_in_different_frames() {
    let TwoCopies { folder, files: [ours, theirs], .. } = two_copies();
    let whole = read(folder.path());
    for (our, their) in ours.iter().zip(&theirs).take(4) {
        edit(our, |bytes| bytes[..600].fill(0));
        edit(their, |bytes| bytes.truncate(1500));
    }
    fs::remove_file(&ours[5]).unwrap();
    fs::copy(&theirs[7], &theirs[6]).unwrap();
    fs::write(folder.path().join("manifest.json"), "{").unwrap();
    assert!(read(folder.path()) == whole);
}

#[test]
fn a_frame_lost_from_every_copy_is_a_gap_that_everything_missing_follows() {
    for chunk in [0, 4, two_copies().files[0].len() - 1] {
        let TwoCopies { folder, script, files } = two_copies();
        let (_, whole) = read(folder.path());
        files.iter().for_each(|copy| edit(&copy[chunk], |bytes| *bytes.last_mut().unwrap() ^= 1));

        let (reading, ops) = read(folder.path());
        let [gap] = &reading.gaps[..] else { panic!("{reading:?}") };
        assert!(gap.what.starts_with("stream 0: frame ") && gap.after > Moment::BEGINNING, "{gap:?}");
        assert_eq!((reading.issued, reading.recorded), (1000, ops.len() as u64));
        for (id, (_, finish)) in &script.ops {
            match ops.get(id) {
                None => assert!(gap.after <= truly(finish.sent).earliest(Skew(0))),
                Some(timed) if timed.orphan => {
                    assert!(timed.op.earliest() <= truly(finish.sent).earliest(Skew(0)));
                    assert!(timed.op.outcome == Outcome::Unknown || timed.op.reply() == whole[id].op.reply());
                }
                Some(timed) => assert_eq!(*timed, whole[id]),
            }
        }
    }
}

#[test]
fn a_whole_stream_that_is_gone_is_a_gap() {
    let TwoCopies { folder, script, .. } = two_copies();
    seal(folder.path(), &[&script, &Script::new(1, 10)]);
    let (reading, _) = read(folder.path());
    assert_eq!((reading.issued, reading.recorded, reading.gaps.len()), (1050, 1000, 1));
    assert_eq!(reading.gaps[0].after, Moment::BEGINNING);
}

#[test]
fn another_runs_frames_do_not_fill_a_gap() {
    let TwoCopies { folder, mut script, files } = two_copies();
    let salt = format!("{:08x}", script.sealed.stream.salt);
    for file in files.iter().flatten() {
        fs::rename(file, file.to_str().unwrap().replace(&salt, "00000001")).unwrap();
    }
    script.sealed.stream.salt = 1;
    seal(folder.path(), &[&script]);
    let (reading, ops) = read(folder.path());
    assert_eq!((reading.gaps.len(), ops.len()), (1, 0));
}

#[test]
fn without_an_intact_manifest_nothing_is_proved_but_all_can_be_read() {
    let TwoCopies { folder, .. } = two_copies();
    fs::remove_file(folder.path().join("manifest.spare.json")).unwrap();
    let path = folder.path().join("manifest.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("1000", "1001")).unwrap();

    let (reading, ops) = read(folder.path());
    assert!(
        reading.gaps[0].what.contains("checksum") && reading.gaps[0].after == Moment::BEGINNING,
        "{reading:?}"
    );
    assert_eq!(ops.len(), 1000);
}

#[test]
fn an_end_that_is_unproved_or_miscounted_is_a_gap() {
    let spoilers: [fn(&mut Script); 3] = [
        |script| script.sealed.closure.proof = Proof::Unproved,
        |script| script.sealed.closure.end.issued += 1,
        |script| script.sealed.closure.end = script.frames[script.frames.len() - 2].end,
    ];
    for spoil in spoilers {
        let TwoCopies { folder, mut script, .. } = two_copies();
        spoil(&mut script);
        seal(folder.path(), &[&script]);
        assert_eq!(read(folder.path()).0.gaps.len(), 1);
    }
}

#[test]
fn an_unproved_end_is_moved_to_the_last_frame_on_disk_and_stays_a_gap() {
    for (proof, operations_are_lost) in [(Proof::Unproved, false), (Proof::Fenced, true)] {
        let TwoCopies { folder, mut script, .. } = two_copies();
        (script.sealed.closure.proof, script.sealed.closure.end) = (proof, script.frames[0].end);
        seal(folder.path(), &[&script]);
        let record = record::Record::open(folder.path()).unwrap();
        record.extend(record.manifest().unwrap().clone()).save(folder.path()).unwrap();
        let (reading, ops) = read(folder.path());
        assert_eq!((ops.len() < 1000, reading.issued), (operations_are_lost, ops.len() as u64));
        assert_eq!(reading.gaps.is_empty(), proof == Proof::Fenced);
    }
}
