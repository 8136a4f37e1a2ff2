//! Compresses the calls and replies of group models, each by what came before it in its chunk.
//!
//! Those are mostly the same values, read again and again, and would take over 150 bytes an operation. A frame is too short
//! for a general compressor, so the `model` learns from the whole chunk. It sees only postcard's bytes, as a sequence of
//! variable-length integers, and so knows no model of a store: a new one needs no code here, and any bytes come back unchanged.

mod model;
mod range_coder;

use serde::{Deserialize, Serialize};

use self::model::{Context, Model};
use self::range_coder::{Reader, Writer};
use crate::Malformed;
use crate::codec::{Input, Output};

/// Anything longer is left as it is. So even bytes that the model makes longer fit in a frame, and a forged count is cheap.
const MAX_BYTES: usize = 512 << 10;

/// One stream's state since its last checkpoint. The writer's and the reader's are the same after each entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Packing {
    /// It takes 3.5 MB, and only the streams of a group model need one.
    model: Option<Box<Model>>,
    /// By worker.
    contexts: Vec<Context>,
}

#[derive(Clone, Copy)]
pub enum Part {
    Call { group: u64 },
    Reply,
}

/// A call or a reply as the integers that postcard makes of it.
pub struct Integers(Vec<u64>);

impl Integers {
    /// `None` for one that is too long, or whose bytes are not such integers, as those of some texts are not.
    pub fn of(item: &impl Serialize) -> Option<Integers> {
        let mut bytes = Output::default();
        bytes.serialized(item);
        Integers::parse(&bytes.0)
    }

    fn parse(bytes: &[u8]) -> Option<Integers> {
        let mut input = Input(Some(bytes).filter(|bytes| bytes.len() <= MAX_BYTES)?);
        let (mut integers, mut again) =
            (Vec::with_capacity(bytes.len()), Output(Vec::with_capacity(bytes.len())));
        while !input.0.is_empty() {
            let integer = input.unsigned().ok()?;
            again.unsigned(integer);
            integers.push(integer);
        }
        (again.0 == bytes).then_some(Integers(integers))
    }
}

impl Packing {
    pub fn pack(&mut self, worker: usize, part: Part, Integers(integers): &Integers, out: &mut Output) {
        let ((model, context), mut bytes) = (self.begin(worker, part), Vec::with_capacity(integers.len()));
        let mut writer = Writer::new(&mut bytes);
        model.count(&mut writer, context, integers.len() as u64);
        integers.iter().for_each(|&integer| _ = model.integer(&mut writer, context, integer));
        writer.finish();
        out.bytes(&bytes);
    }

    /// Returns postcard's bytes.
    pub fn unpack(&mut self, worker: usize, part: Part, input: &mut Input) -> Result<Vec<u8>, Malformed> {
        let ((model, context), mut reader) = (self.begin(worker, part), Reader::new(input.bytes()?));
        let (count, mut out) = (model.count(&mut reader, context, 0), Output(Vec::with_capacity(256)));
        for _ in 0..count {
            out.unsigned(model.integer(&mut reader, context, 0));
            if reader.is_overrun() || out.0.len() > MAX_BYTES {
                return Err(Malformed("a packed call or reply is longer than its bytes allow"));
            }
        }
        Ok(out.0)
    }

    fn begin(&mut self, worker: usize, part: Part) -> (&mut Model, &mut Context) {
        if self.contexts.len() <= worker {
            self.contexts.resize(worker + 1, Context::default());
        }
        let context = &mut self.contexts[worker];
        match part {
            Part::Call { group } => context.begin_call(group),
            Part::Reply => context.begin_reply(),
        }
        (self.model.get_or_insert_default(), context)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Pieces of a few lists that grow by steps, among integers of every length.
    fn items(count: usize) -> Vec<(usize, Part, Vec<u8>)> {
        let (rng, mut lists) = (&mut ChaCha8Rng::seed_from_u64(1), vec![vec![0]; 5]);
        let mut item = |number: usize| {
            let (group, mut bytes) = (rng.random_range(0..5_u64), Output::default());
            let list: &mut Vec<u64> = &mut lists[group as usize];
            list.push(match rng.random() {
                true => list[list.len().saturating_sub(3)].wrapping_add(rng.random_range(0..6)),
                false => rng.random::<u64>() >> rng.random_range(0..64),
            });
            list.iter()
                .rev()
                .take(rng.random_range(0..200_u64) as usize)
                .rev()
                .for_each(|&it| bytes.unsigned(it));
            (number % 7, if rng.random() { Part::Call { group } } else { Part::Reply }, bytes.0)
        };
        (0..count).map(&mut item).collect()
    }

    fn packed(items: &[(usize, Part, Vec<u8>)]) -> Vec<u8> {
        let (mut packing, mut out) = (Packing::default(), Output::default());
        for (worker, part, bytes) in items {
            packing.pack(*worker, *part, &Integers::parse(bytes).unwrap(), &mut out);
        }
        out.0
    }

    /// There are enough of them to go round the model's history twice.
    #[test]
    fn any_integers_come_back_unchanged() {
        let items = items(6000);
        let (bytes, mut packing) = (packed(&items), Packing::default());
        let input = &mut Input(&bytes);
        for (worker, part, item) in &items {
            assert_eq!(packing.unpack(*worker, *part, input).as_ref(), Ok(item));
        }
        assert!(input.0.is_empty());
    }

    /// A change to the model makes every stored record unreadable, so it needs a new tag and a new version.
    #[test]
    fn the_packed_bytes_are_those_of_version_7() {
        let bytes = packed(&items(6000));
        assert_eq!((bytes.len(), crc32fast::hash(&bytes)), (154_022, 436_567_174));
    }

    #[test]
    fn bytes_that_would_not_come_back_unchanged_are_not_packed() {
        let too_wide = [[0xff; 9].as_slice(), &[0x7f]].concat();
        for bytes in [&[0x80][..], &[0x80, 0], &[0xff; 11], &too_wide, &vec![0; MAX_BYTES + 1]] {
            assert!(Integers::parse(bytes).is_none(), "{:?}", &bytes[..1]);
        }
    }

    /// The model is first taught to expect nothing but repetitions, which are the cheapest integers.
    #[test]
    fn no_bytes_unpack_into_more_than_200_integers_each() {
        let (rng, mut taught) = (&mut ChaCha8Rng::seed_from_u64(2), Packing::default());
        let (zeros, mut out) = (Integers(vec![0; 100_000]), Output::default());
        taught.pack(0, Part::Reply, &zeros, &mut out);
        assert!(out.0.len() > zeros.0.len() / 200, "{}", out.0.len());
        for _ in 0..20_000 {
            let mut forged = Output::default();
            forged.bytes(&Vec::from_iter((0..rng.random_range(0..20)).map(|_| rng.random::<u8>())));
            let bytes = taught.unpack(0, Part::Reply, &mut Input(&forged.0)).unwrap_or_default();
            assert!(Integers::parse(&bytes).unwrap().0.len() <= 200 * forged.0.len());
        }
    }
}
