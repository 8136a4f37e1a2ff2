//! Lets a process keep its own replays and certificates on a disk, without trusting the bytes that it reads back.
//!
//! A [`Seal`] is a digest with a keyed hash of what the verifier knew. The key never leaves its [`Sealer`], so a seal that was
//! made elsewhere, or that comes back with another state, certifies nothing. One that is lost, stale or used twice gives
//! digests that do not add up to the record's.

use std::hash::{BuildHasher, RandomState};

use history::OpSetDigest;
use serde::{Deserialize, Serialize};

use crate::{Certified, Replay};

#[derive(Default)]
pub struct Sealer(RandomState);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seal {
    digest: OpSetDigest,
    tag: [u8; 8],
}

impl Sealer {
    /// What serializing the `replay` leaves out.
    pub fn seal_replay(&self, replay: &Replay) -> Seal {
        Seal { digest: replay.op_set_digest, tag: self.tag(replay.op_set_digest, Some(replay)) }
    }

    /// Lets a deserialized `replay` be part of a pass again, if it is the one that this sealer sealed.
    pub fn unseal_replay(&self, replay: &mut Replay, seal: Seal) {
        if seal.tag == self.tag(seal.digest, Some(replay)) {
            replay.op_set_digest = seal.digest;
        }
    }

    pub fn seal_certificate(&self, Certified(digest): Certified) -> Seal {
        Seal { digest, tag: self.tag(digest, None) }
    }

    pub fn unseal_certificate(&self, seal: Seal) -> Option<Certified> {
        (seal.tag == self.tag(seal.digest, None)).then_some(Certified(seal.digest))
    }

    fn tag(&self, digest: OpSetDigest, replay: Option<&Replay>) -> [u8; 8] {
        let digest = postcard::to_stdvec(&digest).expect("a digest is an integer");
        self.0.hash_one((digest, replay.map(|replay| (&replay.state, replay.floor.0)))).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use history::{Call, Model, Op, OpId, Outcome, Reply, Skew, Time};

    use super::*;

    fn written(value: i64) -> Replay {
        let (id, call) = (OpId { worker: 0, seq: 0 }, Call::Write(value.into()));
        let (start, outcome) = (Time(0), Outcome::Ok { end: Time(1), reply: Reply::Done });
        let op = Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None };
        Replay::new(Model::Register).unwrap().place(&op).unwrap()
    }

    #[test]
    fn a_replay_is_restored_only_by_its_own_sealer_and_with_its_own_state() {
        let (sealer, other) = (Sealer::default(), Sealer::default());
        let seal = sealer.seal_replay(&written(1));
        let is_restored = |sealer: &Sealer, value| {
            let mut replay = postcard::from_bytes(&postcard::to_stdvec(&written(value)).unwrap()).unwrap();
            sealer.unseal_replay(&mut replay, seal);
            replay.finish() == written(1).finish()
        };
        assert_eq!(
            [is_restored(&sealer, 1), is_restored(&sealer, 2), is_restored(&other, 1)],
            [true, false, false]
        );
    }

    #[test]
    fn a_certificate_comes_only_from_the_seal_of_that_certificate() {
        let sealer = Sealer::default();
        let seal = sealer.seal_certificate(written(1).finish());
        assert_eq!(sealer.unseal_certificate(seal), Some(written(1).finish()));
        assert_eq!(Sealer::default().unseal_certificate(seal), None);
        assert_eq!(sealer.unseal_certificate(Seal { digest: OpSetDigest::default(), ..seal }), None);
        assert_eq!(sealer.unseal_certificate(sealer.seal_replay(&written(1))), None);
    }
}
