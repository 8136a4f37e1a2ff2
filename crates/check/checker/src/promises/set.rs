//! A set that only grows. `docs/models/set.md` has the rules.
//!
//! Its reads must nest, so their sizes give their order, and each value goes just before the first read that has it.
//! That is the only order worth trying, and nothing is searched.

use history::set::{Call, Reply, Settings};
use history::{Anomaly, Moment, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Indexed, Promise, Stop, Typed, flaw, lost_or_stale, source_of};
use crate::budget::Budget;
use crate::rules::Effort;

#[derive(Clone, Copy)]
struct Read<'a> {
    at: Indexed<'a>,
    values: &'a [Value],
}

/// One value, which may have been added several times.
struct Member<'a> {
    /// The add that began first, unless it failed and another did not.
    first_add: Indexed<'a>,
    /// The places, among the reads by size, of the first and the last that have it.
    reads: Option<(usize, usize)>,
}

/// The latest start among a read, the reads before it, and the adds that those saw.
#[derive(Clone, Copy)]
struct Floor<'a> {
    begun: Indexed<'a>,
    read: Read<'a>,
}

impl Promise for Settings {
    fn judge(&self, ops: &[Typed<Self>], _: Effort, _: Budget) -> Result<Vec<u32>, Stop> {
        let (mut members, mut reads) = (FxHashMap::<&Value, Member>::default(), Vec::new());
        for op in ops {
            match (op.call, op.reply) {
                (Call::Add { value }, _) => {
                    let member = members.entry(value).or_insert(Member { first_add: op.at, reads: None });
                    member.first_add = std::cmp::min_by_key(member.first_add, op.at, |add| {
                        (add.is_failed(), add.earliest())
                    });
                }
                (Call::Read, Some(Reply::Values(values))) => reads.push(Read { at: op.at, values }),
                (Call::Read, _) => {}
            }
        }
        reads.sort_by_key(|read| (read.values.len(), read.at.earliest()));
        let floors = floors(ops, &reads, &mut members)?;

        // Each operation's moment, and then its place among the reads.
        let mut order = Vec::with_capacity(ops.len());
        for (place, (read, floor)) in reads.iter().zip(&floors).enumerate() {
            order.push((floor.begun.earliest(), 2 * place + 1, read.at.index));
        }
        for add in ops {
            let Call::Add { value } = add.call else { continue };
            let Member { first_add, reads: seen } = &members[value];
            let place = seen.map_or(reads.len(), |(first, _)| first);
            let floor = floors[..place].last();
            if let Some(floor) = floor.filter(|floor| add.deadline() < floor.begun.earliest()) {
                return missing(ops, value, add.at, *floor);
            }
            if add.reply.is_some() || seen.is_some() && first_add.index == add.index {
                let after = floor.map_or(Moment::BEGINNING, |floor| floor.begun.earliest());
                order.push((after.max(add.earliest()), 2 * place, add.index));
            }
        }
        order.sort_unstable();
        Ok(order.into_iter().map(|(.., index)| index).collect())
    }
}

/// The floor of each of the `reads`, provided that they nest and respect time. Also notes the reads of each member.
fn floors<'a>(
    ops: &[Typed<Settings>],
    reads: &[Read<'a>],
    members: &mut FxHashMap<&Value, Member<'a>>,
) -> Result<Vec<Floor<'a>>, Stop> {
    let mut floors: Vec<Floor> = Vec::with_capacity(reads.len());
    for (place, &read) in reads.iter().enumerate() {
        let (mut begun, mut kept) = (read.at, 0);
        for value in read.values {
            let member = members.get_mut(value);
            let add = source_of(value, member.as_ref().map(|member| member.first_add), read.at)?;
            match &mut member.expect("the value has a source").reads {
                Some((_, last)) if *last == place => {
                    return flaw(Anomaly::Duplicate, &[read.at], format!("{} saw {value} twice.", read.at));
                }
                Some((_, last)) => (*last, kept) = (place, kept + 1),
                unseen => {
                    *unseen = Some((place, place));
                    begun = std::cmp::max_by_key(add, begun, |op| op.earliest());
                }
            }
        }
        if let Some(&smaller) = reads[..place].last().filter(|smaller| kept < smaller.values.len()) {
            return unnested(ops, smaller, read);
        }
        let floor = floors.last().copied().filter(|floor| floor.begun.earliest() > begun.earliest());
        if let Some(floor) = floor.filter(|floor| read.at.precedes(&floor.begun)) {
            return missing(ops, read.beyond(floor.read), read.at, floor);
        }
        floors.push(floor.unwrap_or(Floor { begun, read }));
    }
    Ok(floors)
}

impl<'a> Read<'a> {
    fn beyond(self, other: Read) -> &'a Value {
        let others: FxHashSet<&Value> = other.values.iter().collect();
        self.values.iter().find(|value| !others.contains(value)).expect("this read is no subset of the other")
    }
}

fn unnested<T>(ops: &[Typed<Settings>], one: Read, other: Read) -> Result<T, Stop> {
    for (first, read) in [(one, other), (other, one)] {
        if first.at.precedes(&read.at) {
            return missing(ops, first.beyond(read), first.at, Floor { begun: read.at, read });
        }
    }
    let (ours, theirs) = (one.beyond(other), other.beyond(one));
    let explanation =
        format!("{} saw {ours} without {theirs}, and {} saw {theirs} without {ours}.", one.at, other.at);
    flaw(Anomaly::IncompatibleOrder, &[one.at, other.at], explanation)
}

/// The floor's read lacks a `value` that `proof` shows to have been in the set.
fn missing<T>(ops: &[Typed<Settings>], value: &Value, proof: Indexed, floor: Floor) -> Result<T, Stop> {
    let Floor { begun, read: Read { at: read, .. } } = floor;
    let kind = lost_or_stale(ops, |_, last| matches!(last, Reply::Values(values) if !values.contains(value)));
    let before = match begun.index == read.index {
        true => "that read began".to_owned(),
        false => format!("the start of {begun}, whose value that read saw"),
    };
    flaw(
        kind,
        &[proof, read],
        format!("{read} lacks {value}, although {proof} had ended with it before {before}."),
    )
}
