//! The events that a process has read, compressed.
//!
//! A night has some 300,000, which take hundreds of megabytes once parsed. Their readers keep only what they derive from
//! them, and nearly always ask for the latest. The rest is kept too, since the recorders may lose it.

use std::collections::BTreeMap;

use results::event_log::LoggedEvent;

/// Compressing or parsing a page takes a few milliseconds.
const PAGE_BYTES: usize = 256 << 10;
const ZSTD_LEVEL: i32 = 1;

#[derive(Default)]
pub struct PackedEvents {
    /// Each full page, with the number of events up to its end.
    pages: Vec<(usize, Box<[u8]>)>,
    /// The JSON of the events after those, each after its length.
    open: Vec<u8>,
    count: usize,
    by_source: BTreeMap<String, usize>,
}

impl PackedEvents {
    pub fn count(&self) -> usize {
        self.count
    }

    /// `json` is an event of that `source`, and has been parsed before.
    pub fn push(&mut self, source: String, json: &[u8]) {
        self.open.extend(json.len().to_le_bytes());
        self.open.extend(json);
        self.count += 1;
        *self.by_source.entry(source).or_default() += 1;
        if self.open.len() >= PAGE_BYTES {
            let page = zstd::bulk::compress(&self.open, ZSTD_LEVEL).expect("any bytes can be compressed");
            self.pages.push((self.count, page.into()));
            self.open.clear();
        }
    }

    /// The events from the place `first` to the end of its page. Empty only if there is none in that place.
    pub fn page_from(&self, first: usize) -> Vec<LoggedEvent> {
        let page = self.pages.partition_point(|(end, _)| *end <= first);
        let before = page.checked_sub(1).map_or(0, |previous| self.pages[previous].0);
        let unpack =
            |(_, packed): &(_, Box<[u8]>)| zstd::decode_all(&packed[..]).expect("this process compressed it");
        let unpacked = self.pages.get(page).map(unpack);
        let mut rest = &unpacked.as_ref().unwrap_or(&self.open)[..];
        let each = std::iter::from_fn(|| {
            let (length, after) = rest.split_first_chunk()?;
            let json;
            (json, rest) = after.split_at(usize::from_le_bytes(*length));
            Some(json)
        });
        each.skip(first - before)
            .map(|json| LoggedEvent::from_json(json).expect("it has been parsed before"))
            .collect()
    }

    /// Whether a reader who has the first so many events of each source has all of these.
    pub fn are_among(&self, counts: &BTreeMap<String, usize>) -> bool {
        self.by_source.iter().all(|(source, own)| counts.get(source).is_some_and(|count| count >= own))
    }
}

#[cfg(test)]
mod tests {
    use history::{Interval, Time};
    use results::event_log::{IncidentKind, RunEvent};

    use super::*;

    fn event(number: usize) -> LoggedEvent {
        let during = Interval { from: Time(number as i64 * 1_000_003), until: Time(i64::MAX) };
        let event = RunEvent::incident(IncidentKind::Stall, "a line\n".repeat(number % 50));
        LoggedEvent { source: format!("driver-{}", number % 2), during, event }
    }

    fn packed(count: usize) -> PackedEvents {
        let mut packed = PackedEvents::default();
        (0..count).map(event).for_each(|event| packed.push(event.source.clone(), &event.to_json()));
        packed
    }

    #[test]
    fn every_event_is_read_back_from_any_place_a_page_at_a_time_and_takes_few_bytes() {
        let packed = packed(10_000);
        let ends = packed.pages.iter().flat_map(|(end, _)| [end - 1, *end, end + 1]);
        for first in ends.chain([0, 9_999]) {
            let page = packed.page_from(first);
            assert!((1..1000).contains(&page.len()));
            assert_eq!(page, Vec::from_iter((first..first + page.len()).map(event)));
        }
        assert_eq!([10_000, usize::MAX].map(|first| packed.page_from(first).len()), [0, 0]);
        assert!(packed.pages.iter().map(|(_, page)| page.len()).sum::<usize>() < 10_000 * 30);
    }

    #[test]
    fn a_record_that_is_short_of_one_event_of_one_source_lacks_some() {
        let are_among = |counts: &[(&str, usize)]| {
            packed(5).are_among(&counts.iter().map(|&(source, count)| (source.to_owned(), count)).collect())
        };
        assert!(are_among(&[("driver-0", 3), ("driver-1", 7)]));
        assert!(!are_among(&[("driver-0", 2), ("driver-1", 7)]) && !are_among(&[("driver-0", 9)]));
    }
}
