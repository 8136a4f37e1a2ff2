//! An operation that is finished after its worker has gone on.

use clock::Local;
use history::{Call, NodeId, OpId, Reply, Value};
use record::{Answer, Assembler, Encoder, Finish, FrameNo, Frames, Start, Stream, StreamId, Timed};

use crate::script::{exchange, truly};

const STREAM: Stream = Stream { id: StreamId(0), salt: 0 };
const MS: i64 = 1_000_000;

struct Driver {
    encoder: Encoder,
    assembler: Assembler,
    ops: Vec<Timed>,
}

impl Driver {
    /// Exchanges clocks at that time, and reads all that has been written.
    fn sync(&mut self, ms: i64) {
        self.encoder.exchange(exchange(Local(ms * MS), Local(ms * MS + 1000)));
        let bytes = self.encoder.cut().unwrap().unwrap().bytes;
        let frame = Frames::new(STREAM, self.assembler.wanted(), &bytes).unbroken().next().unwrap();
        self.assembler.feed(frame, &mut self.ops).unwrap();
    }
}

fn saw(value: i64, sent_ms: i64, received_ms: i64) -> Finish {
    let answer = Answer::Ok(Reply::Saw(Some(Value::Int(value))));
    Finish { sent: Local(sent_ms * MS), received: Local(received_ms * MS), answer, revisions: None }
}

#[test]
fn a_late_reply_ends_its_own_operation_and_the_watermark_waits_for_it() {
    for is_answered in [true, false] {
        // Each frame opens a chunk, so the operation spans checkpoints.
        let (encoder, assembler) = (Encoder::new(STREAM, 0..1, 1), Assembler::new(STREAM.id, FrameNo(0)));
        let mut driver = Driver { encoder, assembler, ops: Vec::new() };
        let read = Start { key: 7, call: Call::Read, node: NodeId(0), is_final: false, at_home: false };
        driver.sync(100);
        driver.encoder.start(0, &read);
        driver.sync(1200);
        let overdue = driver.encoder.overdue(0);
        driver.encoder.start(0, &read);
        driver.encoder.finish(0, &saw(2, 1210, 1220), &[]);
        driver.encoder.start(0, &read);
        driver.sync(1300);
        assert!(driver.assembler.watermark() <= truly(Local(110 * MS)).exact());
        if is_answered {
            driver.encoder.finish_late(overdue, &saw(1, 110, 1500), &[]);
        }
        driver.encoder.finish(0, &saw(3, 1230, 1510), &[]);
        driver.sync(1600);
        assert_eq!(driver.assembler.watermark() > truly(Local(1500 * MS)).exact(), is_answered);
        driver.assembler.end(None, &mut driver.ops);

        driver.ops.sort_by_key(|timed| timed.op.id);
        let outcomes = driver.ops.iter().map(|timed| (timed.op.id, timed.op.reply().cloned(), timed.is_late));
        let expected = (0..3).map(|seq| {
            let reply = (is_answered || seq > 0).then_some(Reply::Saw(Some(Value::Int(seq as i64 + 1))));
            (OpId { worker: 0, seq }, reply, seq == 0)
        });
        assert_eq!(Vec::from_iter(outcomes), Vec::from_iter(expected));
        let late = &driver.ops[0].op;
        assert!(
            late.earliest() <= truly(Local(110 * MS)).exact()
                && late.latest() >= truly(Local(1500 * MS)).exact()
        );
    }
}
