//! No panic, in finding a record's frames or in assembling them; and every start that was read comes out.

#![no_main]

use record::{Assembler, Closure, Frame, FrameNo, Frames, Position, Proof, Stream, StreamId};

const HEADER: [u8; 12] = [0; 12];
/// A checkpoint for two workers and one exchange, so that the fuzzer need not discover them.
const OPENING: &[u8] = &[17, 0, 2, 0, 0, 0, 16, 0, 2, 0, 0];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let stream = Stream { id: StreamId(0), salt: 0 };
    assert!(Frames::new(stream, FrameNo(0), bytes).all(|(frame, place)| *frame.bytes == bytes[place]));

    // Past the checksum, which a fuzzer would never satisfy.
    for opening in [&[][..], OPENING] {
        let frame = [&HEADER, opening, bytes].concat();
        let (mut assembler, mut ops) = (Assembler::new(stream.id, FrameNo(0)), Vec::new());
        let fed = assembler.feed(Frame { number: FrameNo(0), bytes: &frame }, &mut ops);

        let end = Position { frame: FrameNo(1), issued: ops.len() as u64 };
        let summary =
            assembler.end(Some(&Closure { end, proof: Proof::Fenced, at: history::Time(0) }), &mut ops);
        assert_eq!(summary.recorded, ops.len() as u64);
        assert!(fed.is_ok() || summary.gap.is_some());
    }
});
