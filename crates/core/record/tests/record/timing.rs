//! Watermarks, and the last operations of a driver that died.

use std::time::Duration;

use clock::Local;
use history::{Call, Moment, NodeId, Outcome, Reply, Skew};
use record::{Answer, Assembler, CHUNK_BYTES, Encoder, Finish, FrameNo, Frames, Proof, Start};

use crate::script::{Script, exchange, read, seal, truly};

#[test]
fn the_watermark_rises_and_no_later_operation_is_below_it() {
    let script = Script::new(0, 300);
    let stream = script.sealed.stream;
    let (mut assembler, mut watermark) = (Assembler::new(stream.id, FrameNo(0)), Moment::BEGINNING);
    for frame in &script.frames {
        let mut ops = Vec::new();
        assembler.feed(Frames::new(stream, frame.number, &frame.bytes).next().unwrap().0, &mut ops).unwrap();
        assert!(ops.iter().all(|timed| timed.op.earliest() >= watermark));
        assert!(assembler.watermark() >= watermark);
        watermark = assembler.watermark();
    }
    let last_end = script.ops.values().map(|(_, finish)| finish.received).max().unwrap();
    assert!(watermark >= truly(last_end).latest(Skew(0)));
}

#[test]
fn a_fenced_stream_ends_with_its_operations_in_flight_unknown() {
    let (folder, mut script) = (tempfile::tempdir().unwrap(), Script::new(0, 100));
    script.write(&folder.path().join("recorder-0"));
    // Frame 52 starts round 53. The last exchange came after round 49.
    script.sealed.closure.end = script.frames[52].end;
    script.sealed.closure.proof = Proof::Fenced;
    seal(folder.path(), &[&script]);

    let (reading, ops) = read(folder.path());
    assert_eq!((reading.issued, reading.recorded, reading.gaps), (265, 265, vec![]));
    assert_eq!((reading.streams[0].in_flight, reading.streams[0].orphans), (5, 15));
    for (id, timed) in ops {
        let finish = &script.ops[&id].1;
        assert_eq!(timed.orphan, id.seq >= 49, "{id}");
        assert!(id.seq < 52 || timed.op.outcome == Outcome::Unknown, "{id}");
        assert!(timed.op.earliest() <= truly(finish.sent).earliest(Skew(0)), "{id}");
        assert!(timed.op.latest() >= truly(finish.received).latest(Skew(0)), "{id}");
    }
}

/// As when a driver is killed just after a heal, which answered the requests of the last 3 s all at once.
#[test]
fn late_replies_to_earlier_requests_do_not_count_as_sending_after_the_last_exchange() {
    let (stream, at) = (Script::new(0, 1).sealed.stream, |ms: i64| Local(ms * 1_000_000));
    let mut encoder = Encoder::new(stream, 0..30, CHUNK_BYTES);
    let start = Start { key: 0, call: Call::Read, node: NodeId(0), is_final: false, at_home: false };
    for worker in 0..30 {
        encoder.exchange(exchange(at(100 * worker), at(100 * worker + 1)));
        encoder.start(worker, &start);
    }
    for worker in 0..30 {
        let (sent, answer) = (at(100 * worker + 2), Answer::Ok(Reply::Saw(None)));
        encoder.finish(worker, &Finish { sent, received: at(2950), answer, revisions: None }, &[]);
    }
    let (frame, mut assembler) = (encoder.cut().unwrap().unwrap(), Assembler::new(stream.id, FrameNo(0)));
    assembler.feed(Frames::new(stream, FrameNo(0), &frame.bytes).next().unwrap().0, &mut Vec::new()).unwrap();
    assert_eq!(assembler.end(None, &mut Vec::new()).untimed_for, Duration::from_millis(100));
}
