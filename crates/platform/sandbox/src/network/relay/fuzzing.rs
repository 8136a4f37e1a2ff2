//! Drives the relay's queues with arbitrary frames, for a fuzzer and for a seeded test.

use std::time::{Duration, Instant};

use history::NodeId;

use super::frame::Frame;
use super::queues::Queues;
use crate::{Effect, HoldScope, Party, Rule, StandingLink};

/// Each bit of a step's number puts one rule in force for its frame. Panics if a frame comes out that did not go in, or if
/// anything is kept after the last heal.
pub fn relay_frames(steps: &[(u8, Vec<u8>)]) {
    let (mut queues, now, delay) = (Queues::default(), Instant::now(), Duration::from_secs(1));
    let effects = [
        Effect::Cut,
        Effect::Loss(0.5),
        Effect::Delay(delay),
        Effect::Hold { id: 1, scope: HoldScope::Link },
        Effect::Hold { id: 2, scope: HoldScope::OpenConnections },
        Effect::Hold { id: 3, scope: HoldScope::OneConnection },
        Effect::Standing(StandingLink { delay, bits_per_second: std::num::NonZero::new(1_000_000) }),
    ];
    let nodes = [0, 1].map(|node| Party::Node(NodeId(node)));
    for (bits, frame) in steps {
        let chosen = effects.iter().enumerate().filter(|(bit, _)| bits >> bit & 1 == 1);
        let rules =
            Vec::from_iter(chosen.map(|(_, &effect)| Rule { from: nodes.into(), to: nodes.into(), effect }));
        queues.add_rules(&rules);
        queues.route(Frame(frame.clone()), now);
        queues.set_rules(&rules, now, (bits >> 7 == 1).then_some(delay));
    }
    queues.set_rules(&[], now, None);
    let has_link = steps.iter().any(|(bits, _)| bits >> 6 & 1 == 1);
    let queued = Duration::from_micros(16 * steps.iter().map(|(_, frame)| frame.len() as u64).sum::<u64>());
    let last_due = now + 2 * delay + if has_link { delay + 2 * queued } else { Duration::ZERO };
    while let Some(Frame(sent)) = queues.pop_due(last_due) {
        assert!(steps.iter().any(|(_, frame)| *frame == sent));
    }
    assert_eq!(queues.bytes(), 0);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::address::Endpoint;

    #[test]
    fn no_frame_is_changed_or_kept_for_ever_however_rules_overlap() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let macs = [1, 0].map(|node| crate::address::mac(Endpoint::Node(NodeId(node))));
        let mut step = || {
            let mut frame =
                [&[0; 10][..], macs.as_flattened(), &[8, 0, 0x45], &[0; 8], &[6], &[0; 40]].concat();
            let place = random.random_range(0..frame.len());
            frame[place] = random.random();
            frame.truncate(random.random_range(0..400));
            (random.random(), frame)
        };
        for _ in 0..200 {
            relay_frames(&Vec::from_iter((0..50).map(|_| step())));
        }
    }
}
