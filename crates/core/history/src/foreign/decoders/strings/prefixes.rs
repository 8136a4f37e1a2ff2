//! What a key held before each append, as far as its gets show.
//!
//! A get's string is split into a put and appends. Texts may repeat, so only the operations that the get can have seen
//! count: those that began before it ended, and that no acknowledged put had certainly overwritten.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::{Step, StringCall};
use crate::Outcome;

/// The operations of one key, by their index in `steps`.
struct Key<'a> {
    steps: &'a [Step],
    puts: FxHashMap<&'a str, Vec<usize>>,
    appends: FxHashMap<&'a str, Vec<usize>>,
    put_lengths: BTreeSet<usize>,
    append_lengths: BTreeSet<usize>,
    /// The end of each acknowledged put in turn, with the latest start so far.
    put_ends: Vec<(i64, i64)>,
}

/// What the key held before each append that was seen.
#[derive(Default)]
pub(super) struct Prefixes<'a> {
    pub of_appends: FxHashMap<usize, &'a str>,
    /// The line of a get that left a choice.
    pub ambiguous: Option<u64>,
}

/// One append in a string that a get returned: what came before it, and the operations that it may be.
struct Sighting<'a> {
    line: u64,
    prefix: &'a str,
    appends: Vec<usize>,
}

impl<'a> Key<'a> {
    fn new(steps: &'a [Step]) -> Key<'a> {
        let (puts, appends, put_lengths, append_lengths) = Default::default();
        let mut key = Key { steps, puts, appends, put_lengths, append_lengths, put_ends: Vec::new() };
        for (index, step) in steps.iter().enumerate().filter(|(_, step)| step.outcome != Outcome::Failed) {
            match &step.call {
                StringCall::Put(text) => {
                    key.puts.entry(text).or_default().push(index);
                    key.put_lengths.insert(text.len());
                    let start = key.put_ends.last().map_or(0, |last| last.1).max(step.origin.start.0);
                    key.put_ends.extend((step.outcome != Outcome::Unknown).then_some((step.latest(), start)));
                }
                StringCall::Append(text) if !text.is_empty() => {
                    key.appends.entry(text).or_default().push(index);
                    key.append_lengths.insert(text.len());
                }
                _ => {}
            }
        }
        key
    }

    fn prefixes(&self) -> Prefixes<'a> {
        let mut prefixes = Prefixes::default();
        let (mut certain, mut doubtful, mut is_illegal) = (Vec::new(), Vec::new(), false);
        for (get, text) in self.steps.iter().filter_map(|step| Some((step, step.got()?))) {
            let line = get.origin.place.completion_line.unwrap_or_default();
            let overwritten = self.put_ends.partition_point(|&(end, _)| end < get.origin.start.0);
            let horizon = self.put_ends[..overwritten].last().map(|&(_, start)| start);
            let is_visible =
                |step: &Step| step.origin.start.0 < get.latest() && Some(step.latest()) > horizon;
            match self.split(text, line, horizon.is_none(), is_visible) {
                Some((sightings, true)) => certain.extend(sightings),
                Some((sightings, false)) => {
                    prefixes.ambiguous.get_or_insert(line);
                    doubtful.extend(sightings);
                }
                // Any reading of this key is then illegal. Splitting the string all the same gives a better witness.
                None => {
                    is_illegal = true;
                    doubtful.extend(self.split(text, line, true, |_| true).into_iter().flat_map(|it| it.0));
                }
            }
        }
        prefixes.deduce(&mut certain);
        prefixes.ambiguous = prefixes.ambiguous.or(certain.first().map(|it| it.line)).filter(|_| !is_illegal);
        certain.into_iter().chain(doubtful).for_each(|sighting| prefixes.choose(sighting));
        prefixes
    }

    /// One way to make `text` of a put, or of nothing if it `may_be_empty`, and of appends, and whether it is the only one.
    fn split(
        &self,
        text: &'a str,
        line: u64,
        may_be_empty: bool,
        is_visible: impl Fn(&Step) -> bool,
    ) -> Option<(Vec<Sighting<'a>>, bool)> {
        let visible = |index: &FxHashMap<&str, Vec<usize>>, part: Option<&str>| -> Vec<usize> {
            let steps = part.and_then(|part| index.get(part)).into_iter().flatten();
            steps.copied().filter(|&step| is_visible(&self.steps[step])).collect()
        };
        // For each length of a prefix that can be made: where its last append begins, and whether there is one way.
        let mut ways: BTreeMap<usize, (Option<usize>, bool)> = BTreeMap::new();
        let bases =
            self.put_lengths.iter().copied().filter(|&end| !visible(&self.puts, text.get(..end)).is_empty());
        ways.extend(bases.chain(may_be_empty.then_some(0)).map(|end| (end, (None, true))));
        let mut next = 0;
        while let Some((&from, &(_, is_only))) = ways.range(next..).next() {
            for end in self.append_lengths.iter().map(|length| from + length) {
                if !visible(&self.appends, text.get(from..end)).is_empty() {
                    ways.entry(end).and_modify(|way| way.1 = false).or_insert((Some(from), is_only));
                }
            }
            next = from + 1;
        }
        let (mut sightings, mut end) = (Vec::new(), text.len());
        let is_only = ways.get(&end)?.1;
        while let (Some(from), _) = ways[&end] {
            let appends = visible(&self.appends, text.get(from..end));
            sightings.push(Sighting { line, prefix: &text[..from], appends });
            end = from;
        }
        sightings.reverse();
        Some((sightings, is_only))
    }
}

impl<'a> Prefixes<'a> {
    /// `steps` are a key's, in order of their ends.
    pub fn of(steps: &'a [Step]) -> Prefixes<'a> {
        Key::new(steps).prefixes()
    }

    /// Places each append that is the only one which a sighting can be. Keeps the sightings that leave a choice.
    fn deduce(&mut self, sightings: &mut Vec<Sighting<'a>>) {
        loop {
            let before = sightings.len();
            sightings.retain_mut(|Sighting { prefix, appends, .. }| {
                appends.retain(|append| self.of_appends.get(append).is_none_or(|placed| placed == prefix));
                if let [only] = appends[..] {
                    self.of_appends.insert(only, prefix);
                }
                appends.iter().any(|append| !self.of_appends.contains_key(append))
            });
            if sightings.len() == before {
                return;
            }
        }
    }

    /// Places the first append that the sighting can be, unless one is there already.
    fn choose(&mut self, Sighting { prefix, appends, .. }: Sighting<'a>) {
        let is_placed = appends.iter().any(|append| self.of_appends.get(append) == Some(&prefix));
        let free = appends.into_iter().find(|append| !self.of_appends.contains_key(append));
        self.of_appends.extend(free.filter(|_| !is_placed).map(|append| (append, prefix)));
    }
}
