//! No panic, in finding a record's frames or in reading them as operations or as events; a whole frame is found where it lies; and every
//! start that was read comes out.

#![no_main]

use record::{Assembler, Closure, FrameNo, Frames, Position, Proof, Stream, StreamId};

const STREAM: Stream = Stream { id: StreamId(0), salt: 0 };
/// A checkpoint for two workers and one exchange, so that the fuzzer need not discover them.
const OPENING: &[u8] = &[17, 0, 2, 0, 0, 0, 16, 0, 2, 0, 0];
/// The checkpoint of an event stream, and the tag of an event.
const OPENING_OF_EVENTS: &[u8] = &[17, 0, 0, 0, 20];

/// The stream's first frame, with the checksum that a fuzzer would never satisfy.
fn sealed(entries: &[u8]) -> Vec<u8> {
    let (length, number) = (12 + entries.len() as u32, 0_u32);
    let checked = [&length.to_le_bytes(), &number.to_le_bytes(), entries].concat();
    [&crc32fast::hash(&checked).to_le_bytes(), &checked[..]].concat()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let after_damage = [bytes, &sealed(bytes)].concat();
    let mut found = Frames::new(STREAM, FrameNo(0), &after_damage);
    assert!(found.all(|(frame, place)| *frame.bytes == after_damage[place]));

    for opening in [&[][..], OPENING, OPENING_OF_EVENTS] {
        let whole = sealed(&[opening, bytes].concat());
        let (frame, _) = Frames::new(STREAM, FrameNo(0), &whole).next().expect("its checksum holds");
        // No entry is both an event and part of an operation.
        let has_events = frame.events().is_ok_and(|events| !events.is_empty());
        let (mut assembler, mut ops) = (Assembler::new(STREAM.id, FrameNo(0)), Vec::new());
        let fed = assembler.feed(frame, &mut ops);

        let end = Position { frame: FrameNo(1), issued: ops.len() as u64 };
        let summary =
            assembler.end(Some(&Closure { end, proof: Proof::Fenced, at: Some(history::Time(0)) }), &mut ops);
        assert_eq!(summary.recorded, ops.len() as u64);
        assert!(!has_events || fed.is_err());
        assert!(fed.is_ok() || summary.gap.is_some());
    }
});
