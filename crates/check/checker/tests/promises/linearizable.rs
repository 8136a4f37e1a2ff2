//! The models that brute force decides by trying every order.

use std::collections::{BTreeMap, BTreeSet};

use history::{Listed, Op, Outcome, Value, bank, counter, scan, set, unique_ids};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{Store, compare};

/// Whether some order has every `ok` operation that is `shown`. `step` gets the replies only of those.
fn has_order<M: Listed, S: Clone>(
    ops: &[Op],
    shown: &[Op],
    state: S,
    step: &impl Fn(&mut S, &M::Call, Option<&M::Reply>) -> bool,
) -> bool {
    let binds = |op: &Op| op.is_ok() && shown.iter().any(|member| member.id == op.id);
    let can_be_first = |first: &Op| {
        let (mut state, reply) = (state.clone(), first.reply_of::<M>().filter(|_| binds(first)));
        let rest =
            || Vec::from_iter(ops.iter().filter(|op| op.id != first.id && !op.precedes(first)).cloned());
        first.outcome != Outcome::Failed
            && !ops.iter().any(|op| binds(op) && op.precedes(first))
            && step(&mut state, first.call_of::<M>().unwrap(), reply)
            && has_order::<M, S>(&rest(), shown, state, step)
    };
    let matters = |op: &&Op| binds(op) || !M::observes(op.call_of::<M>().unwrap());
    !ops.iter().any(binds) || ops.iter().filter(matters).any(can_be_first)
}

fn sorted<T: Ord + Clone>(items: &[T]) -> Vec<T> {
    let mut items = items.to_vec();
    items.sort();
    items
}

impl Store for set::Settings {
    type State = BTreeSet<Value>;

    fn draw(&self, rng: &mut ChaCha8Rng, unique: i64) -> set::Call {
        let value = if rng.random_ratio(1, 5) { 0 } else { unique }.into();
        if rng.random() { set::Call::Add { value } } else { set::Call::Read }
    }

    fn apply(&self, members: &mut Self::State, call: &set::Call, _: i64) -> set::Reply {
        let set::Call::Add { value } = call else {
            return set::Reply::Values(members.iter().rev().cloned().collect());
        };
        members.insert(value.clone());
        set::Reply::Done
    }

    fn corrupt(reply: &mut set::Reply, rng: &mut ChaCha8Rng) {
        match reply {
            set::Reply::Values(values) if rng.random() => values.retain(|_| rng.random()),
            set::Reply::Values(values) => values.push(rng.random_range(0..8).into()),
            set::Reply::Done => {}
        }
    }

    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool {
        has_order::<Self, _>(ops, shown, BTreeSet::new(), &|members, call, reply| {
            self.apply(members, call, 0);
            !matches!(reply, Some(set::Reply::Values(seen)) if !sorted(seen).iter().eq(&*members))
        })
    }
}

/// An even `max_amount` has negative amounts too.
impl Store for counter::Settings {
    type State = i64;

    fn draw(&self, rng: &mut ChaCha8Rng, _: i64) -> counter::Call {
        let most = i64::from(self.max_amount);
        let amount = rng.random_range(if most % 2 == 0 { -most } else { 1 }..=most);
        if rng.random_ratio(3, 5) { counter::Call::Add { amount } } else { counter::Call::Read }
    }

    fn apply(&self, count: &mut i64, call: &counter::Call, now: i64) -> counter::Reply {
        let counter::Call::Add { amount } = call else { return counter::Reply::Count(*count) };
        *count += amount;
        if now % 3 == 0 { counter::Reply::Count(*count) } else { counter::Reply::Done }
    }

    fn corrupt(reply: &mut counter::Reply, rng: &mut ChaCha8Rng) {
        if let counter::Reply::Count(count) = reply {
            *count += rng.random_range(-3..=3);
        }
    }

    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool {
        has_order::<Self, _>(ops, shown, 0, &|count, call, reply| {
            self.apply(count, call, 0);
            !matches!(reply, Some(counter::Reply::Count(seen)) if seen != count)
        })
    }
}

impl Store for bank::Settings {
    type State = [i64; 8];

    fn draw(&self, rng: &mut ChaCha8Rng, _: i64) -> bank::Call {
        let [from, to] = [(); 2].map(|()| rng.random_range(0..self.accounts).into());
        let amount = rng.random_range(1..=self.max_amount).into();
        if rng.random() { bank::Call::Transfer { from, to, amount } } else { bank::Call::Read }
    }

    fn apply(&self, changes: &mut [i64; 8], call: &bank::Call, _: i64) -> bank::Reply {
        let bank::Call::Transfer { from, to, amount } = *call else {
            let balances = changes.map(|change| change + if self.overdrafts { 0 } else { 24 });
            return bank::Reply::Balances((0..).zip(balances).filter(|&(_, balance)| balance != 0).collect());
        };
        changes[from as usize] -= amount;
        changes[to as usize] += amount;
        bank::Reply::Done
    }

    fn corrupt(reply: &mut bank::Reply, rng: &mut ChaCha8Rng) {
        let bank::Reply::Balances(balances) = reply else { return };
        let moved = [1, 2, 40][rng.random_range(0..3)];
        match &mut balances[..] {
            [(_, one), (_, other), ..] if rng.random_ratio(3, 4) => {
                (*one, *other) = (*one - moved, *other + moved)
            }
            _ => balances.push((rng.random_range(0..3), rng.random_range(0..2))),
        }
    }

    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool {
        has_order::<Self, _>(
            ops,
            shown,
            self.opens_at_zero.then_some([0; 8]),
            &|known: &mut Option<[i64; 8]>, call, reply| {
                known.iter_mut().for_each(|known| drop(self.apply(known, call, 0)));
                let Some(bank::Reply::Balances(balances)) = reply else { return true };
                let by_account = BTreeMap::from_iter(balances.iter().copied());
                let seen =
                    std::array::from_fn(|account| by_account.get(&(account as i64)).copied().unwrap_or(0));
                by_account.len() == balances.len()
                    && (self.overdrafts || seen.iter().all(|&balance| balance >= 0))
                    && *known.get_or_insert(seen) == seen
            },
        )
    }
}

impl Store for unique_ids::Settings {
    type State = i64;

    fn draw(&self, _: &mut ChaCha8Rng, _: i64) -> unique_ids::Call {
        unique_ids::Call::Generate
    }

    fn apply(&self, last: &mut i64, _: &unique_ids::Call, _: i64) -> unique_ids::Reply {
        *last += 2;
        unique_ids::Reply::Id((*last).into())
    }

    fn corrupt(reply: &mut unique_ids::Reply, rng: &mut ChaCha8Rng) {
        *reply = unique_ids::Reply::Id(rng.random_range(0..16).into());
    }

    fn is_legal(&self, _: &[Op], shown: &[Op]) -> bool {
        has_order::<Self, _>(shown, shown, BTreeSet::new(), &|given, _, reply| {
            reply.is_none_or(|unique_ids::Reply::Id(id)| {
                given.insert(id.clone()) && (!self.increasing || given.last() == Some(id))
            })
        })
    }
}

impl Store for scan::Settings {
    type State = BTreeMap<scan::Name, Value>;

    fn draw(&self, rng: &mut ChaCha8Rng, unique: i64) -> scan::Call {
        let names = scan::Name::from(self.names);
        let (name, from) = (rng.random_range(0..names), rng.random_range(-2..names).max(0));
        match rng.random_range(0..6) {
            0 | 1 => scan::Call::Put { name, value: unique.into() },
            2 => scan::Call::Delete { name },
            3 => scan::Call::List { from, to: names },
            _ => self.read(from, rng.random_range(from + 1..=names)),
        }
    }

    fn apply(&self, table: &mut Self::State, call: &scan::Call, _: i64) -> scan::Reply {
        match call.clone() {
            scan::Call::Put { name, value } => table.insert(name, value),
            scan::Call::Delete { name } => table.remove(&name),
            scan::Call::Scan { from, to } => {
                return scan::Reply::Entries(
                    table.range(from..to).map(|(name, value)| (*name, value.clone())).collect(),
                );
            }
            scan::Call::List { from, to } => {
                return scan::Reply::Names(table.range(from..to).map(|it| *it.0).collect());
            }
        };
        scan::Reply::Done
    }

    fn corrupt(reply: &mut scan::Reply, rng: &mut ChaCha8Rng) {
        match reply {
            scan::Reply::Entries(entries) if rng.random() => entries.retain(|_| rng.random()),
            scan::Reply::Entries(entries) => {
                entries.push((rng.random_range(0..3), rng.random_range(0..8).into()))
            }
            scan::Reply::Names(names) => names.push(rng.random_range(0..3)),
            scan::Reply::Done => {}
        }
    }

    fn is_legal(&self, ops: &[Op], shown: &[Op]) -> bool {
        (0..3).all(|name| {
            has_order::<Self, _>(ops, shown, BTreeMap::new(), &|table, call, reply| {
                let correct = self.apply(table, call, 0);
                let of_name = |reply| scan::Reply::entries(reply).into_iter().filter(|entry| entry.0 == name);
                reply.is_none_or(|reply| of_name(reply).eq(of_name(&correct)))
            })
        })
    }
}

#[test]
fn sets_agree_with_brute_force() {
    compare(set::Settings::default());
}

#[test]
fn counters_agree_with_brute_force() {
    for max_amount in [1, 4, 5] {
        compare(counter::Settings { max_amount, ..Default::default() });
    }
}

#[test]
fn banks_agree_with_brute_force() {
    for (overdrafts, opens_at_zero) in [(true, true), (true, false), (false, false)] {
        compare(bank::Settings {
            accounts: 3,
            max_amount: 3,
            overdrafts,
            opens_at_zero,
            ..Default::default()
        });
    }
}

#[test]
fn unique_ids_agree_with_brute_force() {
    for increasing in [true, false] {
        compare(unique_ids::Settings { increasing, ..Default::default() });
    }
}

#[test]
fn scans_agree_with_brute_force() {
    for values in [true, false] {
        compare(scan::Settings { names: 2, values, ..Default::default() });
    }
}
