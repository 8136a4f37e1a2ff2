use proptest::prelude::*;

use super::*;

const VALUE: &[u8] = b"0000000000001abcZZZZ";

/// A correct frame, given by how much its length overstates it.
type Frame = Box<dyn Fn(u32) -> Vec<u8>>;

fn framed(before: &[u8], counted_too: u32, body: &[u8], after: &[u8]) -> Frame {
    let (before, body, after) = (before.to_vec(), body.to_vec(), after.to_vec());
    Box::new(move |excess| {
        [&before[..], &(body.len() as u32 + counted_too + excess).to_be_bytes(), &body, &after].concat()
    })
}

fn string(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

/// Each is what a store sends in answer to one request, with how many of its frames can be told to have ended.
fn replies() -> Vec<(&'static str, Protocol, Vec<Frame>, usize)> {
    let postgres = |tag, body: &[u8]| framed(&[tag], 4, body, b"");
    let amqp = |kind, body: &[u8]| framed(&[kind, 0, 1], 0, body, &[0xce]);
    let zookeeper = |xid: i32, error: i32, body: &[u8]| {
        vec![framed(b"", 0, &[&xid.to_be_bytes()[..], &[7; 8], &error.to_be_bytes(), body].concat(), b"")]
    };
    let http2 = |kind: u8, flags: u8, body: &[u8]| -> Frame {
        let body = body.to_vec();
        Box::new(move |excess| {
            [&(body.len() as u32 + excess).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 3], &body].concat()
        })
    };
    let nats =
        |frame: fn(u32) -> String| -> Vec<Frame> { vec![Box::new(move |excess| frame(excess).into())] };
    let get_ok = [&b"\0\x3c\0\x47\0\0\0\0\0\0\0\xce"[..], &[0; 7]].concat();
    let content = b"\0\x3c\0\0\0\0\0\0\0\0\0\xce\x10\0\x02";
    let row = [&[0, 1][..], &string(VALUE)].concat();
    let grpc = [&[0][..], &string(VALUE)].concat();
    vec![
        (
            "a row",
            POSTGRES,
            vec![postgres(b'D', &row), postgres(b'C', b"SELECT 1\0"), postgres(b'Z', b"T")],
            3,
        ),
        ("a delivery", AMQP, vec![amqp(1, &get_ok), amqp(2, content), amqp(3, VALUE), amqp(8, b"")], 4),
        (
            "a call",
            HTTP2,
            vec![http2(8, 0, &[1; 4]), http2(1, 4, b"\x88"), http2(0, 0, &grpc), http2(1, 5, b"\xbe\xbf")],
            3,
        ),
        ("a ping", HTTP2, vec![http2(6, 0, &[1; 8])], 1),
        ("getData", ZOOKEEPER, zookeeper(5, 0, &[string(VALUE), vec![0; 68]].concat()), 1),
        ("getData of nothing", ZOOKEEPER, zookeeper(5, 0, &[vec![0xff; 4], vec![0; 68]].concat()), 1),
        ("setData", ZOOKEEPER, zookeeper(5, 0, &[9; 68]), 1),
        ("sync", ZOOKEEPER, zookeeper(5, 0, &string(b"/k1")), 1),
        ("an error", ZOOKEEPER, zookeeper(5, -101, b""), 1),
        ("a ping", ZOOKEEPER, zookeeper(-2, 0, b""), 1),
        ("a session", ZOOKEEPER, zookeeper(0, -5, &[string(&[1; 16]), vec![0]].concat()), 0),
        ("a message", NATS, nats(|excess| format!("PING\r\nMSG a 1 b {}\r\n{{\n}}\r\n", 3 + excess)), 1),
        (
            "a value",
            NATS,
            nats(|excess| format!("HMSG a 1 18 {}\r\nNATS/1.0\r\nA: b\r\n\r\nabc\r\n", 21 + excess)),
            1,
        ),
        (
            "a status",
            NATS,
            nats(|excess| format!("HMSG a 1 {0} {0}\r\nNATS/1.0 503\r\n\r\n\r\n", 16 + excess)),
            1,
        ),
    ]
}

fn overruns(protocol: Protocol, bytes: &[u8], bytes_a_read: usize) -> bool {
    let mut frames = Frames::new(protocol);
    bytes.chunks(bytes_a_read).any(|read| frames.overrun_after(read))
}

#[test]
fn no_prefix_of_a_correct_reply_has_ended() {
    for (name, protocol, frames, _) in replies() {
        let twice = frames.iter().flat_map(|frame| frame(0)).collect::<Vec<_>>().repeat(2);
        assert_eq!(protocol.whole_frames(&twice).0, twice.len(), "{name}");
        for bytes_a_read in 1..=twice.len() {
            assert!(!overruns(protocol, &twice, bytes_a_read), "{name}, {bytes_a_read} bytes a read");
        }
    }
}

/// A smaller excess may be made up by the frames that follow, and the library then sees the damage.
#[test]
fn a_frame_whose_length_reaches_beyond_its_reply_has_ended() {
    for (name, protocol, frames, told) in replies() {
        for damaged in 0..told {
            let following = frames[damaged + 1..].iter().map(|frame| frame(0).len() as u32).sum::<u32>();
            for excess in (1..=50).chain([1 << 8, 1 << 13]).map(|beyond| following + beyond) {
                let frame =
                    |(index, frame): (usize, &Frame)| frame(if index == damaged { excess } else { 0 });
                let reply = Vec::from_iter(frames.iter().enumerate().flat_map(frame));
                assert!(overruns(protocol, &reply, reply.len()), "{name}, frame {damaged}, by {excess}");
            }
        }
    }
}

#[test]
fn a_data_frame_that_takes_any_part_of_the_next_frame_has_ended() {
    let (_, protocol, frames, _) = replies().into_iter().find(|(name, ..)| *name == "a call").unwrap();
    let [_, _, data, trailer] = &frames[..] else { panic!("a call has four frames") };
    for excess in 1..=trailer(0).len() as u32 {
        let reply = [data(excess), trailer(0)].concat();
        assert!(overruns(protocol, &reply, reply.len()), "by {excess}");
    }
    // A watch has no trailer.
    assert!(overruns(protocol, &[data(1), data(0)].concat(), 1));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, ..ProptestConfig::default() })]

    #[test]
    fn no_bytes_cause_a_panic_or_are_kept_twice(
        edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..8),
        bytes_a_read in 1..100usize,
    ) {
        for (_, protocol, frames, _) in replies() {
            let mut reply = Vec::from_iter(frames.iter().flat_map(|frame| frame(0)));
            edits.iter().for_each(|(index, byte)| *index.get_mut(&mut reply) = *byte);
            let mut frames = Frames::new(protocol);
            reply.chunks(bytes_a_read).for_each(|read| _ = frames.overrun_after(read));
            prop_assert_eq!(frames.unfinished.len(), reply.len() - protocol.whole_frames(&reply).0);
        }
    }
}
