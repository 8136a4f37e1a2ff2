//! Fuzzing the decoder, with checksums that hold so that the mutations reach it.
//! For a long session, set `PROPTEST_CASES`.

use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use record::{Assembler, Frame, FrameNo, Frames, Record};

use crate::script::Script;

static SCRIPT: LazyLock<Script> = LazyLock::new(|| Script::new(0, 16));

const HEADER_BYTES: usize = 12;

fn nasty_bytes() -> impl Strategy<Value = Vec<u8>> {
    let huge_number =
        (0..10_usize, any::<u8>()).prop_map(|(length, last)| [vec![0xff; length], vec![last]].concat());
    prop_oneof![prop::collection::vec(any::<u8>(), 0..4), huge_number]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 100, ..Default::default() })]

    #[test]
    fn no_entries_cause_a_panic_or_lose_a_start(
        edits in prop::collection::vec((any::<Index>(), any::<Index>(), 0..4_usize, nasty_bytes()), 1..4),
    ) {
        let mut frames = SCRIPT.frames.clone();
        for (frame, at, removed, inserted) in edits {
            let bytes = &mut frame.get_mut(&mut frames).bytes;
            let at = HEADER_BYTES + at.index(bytes.len() - HEADER_BYTES + 1);
            bytes.splice(at..bytes.len().min(at + removed), inserted);
        }

        let (mut assembler, mut ops) = (Assembler::new(SCRIPT.sealed.stream.id, FrameNo(0)), Vec::new());
        let mut frames = frames.iter().map(|frame| Frame { number: frame.number, bytes: &frame.bytes });
        let fed = frames.try_for_each(|frame| assembler.feed(frame, &mut ops));
        let summary = assembler.end(Some(&SCRIPT.sealed.closure), &mut ops);
        prop_assert_eq!(summary.recorded, ops.len() as u64);
        prop_assert!(fed.is_ok() || summary.gap.is_some());
    }

    #[test]
    fn noise_in_a_file_costs_only_the_frame_that_it_touches(at in any::<Index>(), noise in nasty_bytes()) {
        let mut bytes: Vec<u8> = SCRIPT.frames.iter().flat_map(|frame| frame.bytes.clone()).collect();
        let at = at.index(bytes.len());
        bytes.splice(at..at, noise);

        let found: Vec<_> = Frames::new(SCRIPT.sealed.stream, FrameNo(0), &bytes).collect();
        prop_assert!(found.len() + 1 >= SCRIPT.frames.len());
        prop_assert!(found.iter().all(|(frame, _)| frame.bytes == SCRIPT.frames[frame.number.0 as usize].bytes));
    }
}

#[test]
fn a_file_of_forged_headers_holds_no_frame() {
    let header = [0, 2 << 20, 0].map(u32::to_le_bytes).concat();
    let bytes = header.repeat((4 << 20) / HEADER_BYTES);
    assert_eq!(Frames::new(SCRIPT.sealed.stream, FrameNo(0), &bytes).count(), 0);
}

/// Giving up is what keeps the search linear. It costs a gap, and never a wrong frame.
#[test]
fn the_search_gives_up_after_many_forged_headers_but_not_after_a_few() {
    let frame = &SCRIPT.frames.iter().max_by_key(|frame| frame.bytes.len()).unwrap().bytes;
    let header = [0, frame.len() as u32, 0].map(u32::to_le_bytes).concat();
    let found_behind = |forgeries| {
        let bytes = [&header.repeat(forgeries)[..], frame].concat();
        Frames::new(SCRIPT.sealed.stream, FrameNo(0), &bytes).count()
    };
    assert_eq!((found_behind(3), found_behind(10_000)), (1, 0));
}

#[test]
fn a_file_name_with_an_impossible_stream_number_is_ignored() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir(folder.path().join("recorder-0")).unwrap();
    std::fs::write(folder.path().join("recorder-0/s4000000000-00000000-0000000000-1.frames"), []).unwrap();
    assert_eq!(Record::open(folder.path()).unwrap().streams(), []);
}

#[test]
fn a_manifest_with_an_impossible_stream_number_is_refused() {
    let (folder, mut script) = (tempfile::tempdir().unwrap(), Script::new(0, 16));
    script.sealed.stream.id.0 = u32::MAX;
    crate::script::seal(folder.path(), &[&script]);
    assert_eq!(Record::open(folder.path()).unwrap().manifest(), None);
}
