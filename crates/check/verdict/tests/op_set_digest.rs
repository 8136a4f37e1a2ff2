//! Streaming code that hides an operation from the verifier can't get a run to pass.

use std::path::Path;
use std::time::SystemTime;

use clock::{Exchange, Local};
use history::{Call, Model, NodeId, Op, Reply, Time};
use plan::{Overrides, Plan};
use record::{
    Answer, Assembler, CHUNK_BYTES, Closure, Encoder, Finish, FrameNo, Frames, Gap, Manifest, Proof, Sealed,
    Start, Stream, StreamId, Summary,
};
use verdict::{Analysis, Attempts, CheckConfig, Facts, Load, Obligation, Verdict, Wait, conclude, questions};
use verifier::Replay;

const PLAN: &str = r#"
store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }
workload = { duration = "1s" }
faults = { kinds = [] }
"#;
const MS: i64 = 1_000_000;
const END: Time = Time(1000 * MS);

/// A run of one key that is flawless, but for whatever its operations show.
struct Run {
    manifest: Manifest,
    summary: Summary,
    ops: Vec<Op>,
}

impl Run {
    /// Reads of an empty register, one after another, with these answers.
    fn of_reads(answers: &[Answer]) -> Run {
        let stream = Stream { id: StreamId(0), salt: 0 };
        let mut encoder = Encoder::new(stream, 0..1, CHUNK_BYTES);
        let exchange = |at| Exchange { sent: Local(at), received: Local(at), stamp: Time(at), leap_ns: 0 };
        encoder.exchange(exchange(0));
        for (at, answer) in (1..).map(|turn| turn * MS).zip(answers.iter().cloned()) {
            let start = Start { key: 0, call: Call::Read, node: NodeId(0), is_final: false, at_home: false };
            encoder.start(0, &start);
            encoder.finish(0, &Finish { sent: Local(at), received: Local(at), answer, revisions: None }, &[]);
        }
        encoder.exchange(exchange(100 * MS));
        encoder.close();
        let encoded = encoder.cut().unwrap().unwrap();
        let closure = Closure { end: encoded.end, proof: Proof::Counted, at: Some(END) };

        let (mut assembler, mut timed) = (Assembler::new(stream.id, FrameNo(0)), Vec::new());
        for frame in Frames::new(stream, FrameNo(0), &encoded.bytes).unbroken() {
            assembler.feed(frame, &mut timed).unwrap();
        }
        let summary = assembler.end(Some(&closure), &mut timed);
        let streams = vec![Sealed { stream, driver: "driver".into(), workers: 0..1, closure }];
        let manifest = Manifest { streams, recorded: summary.recorded, machines: 1, ..Manifest::default() };
        Run { manifest, summary, ops: timed.into_iter().map(|timed| timed.op).collect() }
    }

    /// The verdict if the streaming code counts every operation, and shows the verifier only these.
    fn verdict_showing(&self, shown: &[usize]) -> Verdict {
        let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
        let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
        facts.load = Some(Load { start: Time(0), end: Some(END) });

        let mut analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
        analysis.streams.push(self.summary.clone());
        let served = Wait { first_success: Some(Time(0)), ..Wait::default() };
        let services = results::obligations::after_each_heal(&facts.plan.workload)
            .into_iter()
            .chain([Obligation::Node(NodeId(0))])
            .map(|it| (it, served.clone()));
        analysis.service.waits = vec![services.collect(); questions(&facts).waits.len()];
        analysis.coverage.fault_free =
            ["read", "write", "cas"].map(|name| (name.into(), Attempts { total: 1, ok: 1 })).into();
        analysis.tally.count(&self.ops);
        let show = |replay: Replay, op: &Op| if op.is_ok() { replay.place(op) } else { replay.leave_out(op) };
        let replay = Replay::new(Model::Register).unwrap();
        analysis.tally.pass(shown.iter().map(|&at| &self.ops[at]).try_fold(replay, show).unwrap().finish());
        conclude(&facts, Some(&self.manifest), &analysis).run_verdict.verdict()
    }
}

const EMPTY: Answer = Answer::Ok(Reply::Saw(None));

#[test]
fn a_run_passes_only_if_the_verifier_was_shown_each_operation_once() {
    let run = Run::of_reads(&[EMPTY, Answer::Unknown, Answer::Failed, EMPTY]);
    assert_eq!(run.verdict_showing(&[0, 1, 2, 3]), Verdict::Pass);
    for shown in [&[0, 1, 2][..], &[0, 2, 3], &[0, 1, 3], &[0, 1, 2, 3, 3], &[]] {
        assert_eq!(run.verdict_showing(shown), Verdict::Unknown, "{shown:?}");
    }
}

#[test]
fn a_violation_is_not_hidden_by_showing_another_operation_twice() {
    let run = Run::of_reads(&[EMPTY, Answer::Ok(Reply::Saw(Some(7.into()))), EMPTY]);
    assert_eq!(run.verdict_showing(&[0, 2, 2]), Verdict::Unknown);
}

#[test]
fn a_gap_at_the_seal_is_no_gap_once_its_stream_has_been_read_whole() {
    let mut run = Run::of_reads(&[EMPTY, EMPTY]);
    let gap = Gap { stream: Some(StreamId(0)), ..Gap::anywhere("frame 0 of 1 is unreadable in every copy") };
    (run.manifest.recorded, run.manifest.gaps) = (0, vec![gap.clone()]);
    assert_eq!(run.verdict_showing(&[0, 1]), Verdict::Pass);

    run.summary.gap = Some(gap);
    assert_eq!(run.verdict_showing(&[0, 1]), Verdict::Incomplete);
}
