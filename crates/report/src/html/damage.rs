//! A corrupt value, byte by byte beside what was written.

use history::{Anomaly, OpId, Value};
use results::{DamagedValue, Payloads};

use crate::html::phrase::seen;
use crate::html::sighting::Sighting;
use crate::html::source::Run;
use crate::html::words::count;

const BYTES_IN_A_ROW: usize = 32;
const MAX_ROWS: usize = 4;
/// An excerpt in a result that was edited may have any offset.
const MAX_OFFSET: usize = 1 << 40;

pub struct Damage {
    pub summary: String,
    /// Only the rows that have a difference.
    pub rows: Vec<Row>,
    pub more_rows: u64,
}

pub struct Row {
    pub offset: usize,
    /// Empty if nobody can tell what was written.
    pub written: Vec<Byte>,
    pub returned: Vec<Byte>,
}

pub struct Byte {
    /// `None` past the end.
    value: Option<u8>,
    pub differs: bool,
}

impl Damage {
    /// A run keeps a value as text only when its bytes were no payload.
    pub fn find(sighting: &Sighting, run: &Run) -> Option<Damage> {
        let returned = sighting.ops.iter().flat_map(seen).find_map(|value| match value {
            Value::Text(text) => Some(text),
            Value::Int(_) => None,
        });
        let Some(returned) = returned else {
            let summary = "Every byte is as some write made it, but no write of this key: the store may have \
                           mixed its keys up.";
            let misplaced = Damage { summary: summary.into(), rows: Vec::new(), more_rows: 0 };
            return (sighting.violation.kind == Anomaly::CorruptValue).then_some(misplaced);
        };
        let payloads = Payloads::of(&run.facts.plan.workload);
        let (damaged, mut written) = (DamagedValue::parse(returned, payloads), Vec::new());
        damaged.original.inspect(|&value| payloads.write(value, &mut written));

        let (mut rows, mut more_rows) = (Vec::new(), 0);
        for (from, block) in damaged.blocks().filter(|&(from, _)| from <= MAX_OFFSET) {
            let returned = |at: usize| block.get(at - from).copied();
            let differs = |at: usize| written.get(at).copied() != returned(at);
            // The rows go on past the last block to show what is missing.
            let end = from + block.len();
            let end = if end == damaged.length { end.max(written.len()) } else { end };
            for offset in (from..end).step_by(BYTES_IN_A_ROW) {
                let places = offset..end.min(offset + BYTES_IN_A_ROW);
                let bytes = |of: &dyn Fn(usize) -> Option<u8>| {
                    let byte =
                        |at| Byte { value: of(at), differs: damaged.original.is_some() && differs(at) };
                    places.clone().map(byte).collect()
                };
                match (places.clone().any(differs), rows.len()) {
                    (false, _) => {}
                    (true, MAX_ROWS) => more_rows += 1,
                    (true, _) => rows.push(Row {
                        offset,
                        written: damaged
                            .original
                            .map(|_| bytes(&|at| written.get(at).copied()))
                            .unwrap_or_default(),
                        returned: bytes(&returned),
                    }),
                }
            }
        }
        Some(Damage { summary: summary(&damaged, written.len()), rows, more_rows })
    }
}

fn summary(damaged: &DamagedValue, written: usize) -> String {
    let bytes = |how_many: usize| count(how_many as u64, "byte");
    let Some(value) = damaged.original else {
        return format!("The store returned {}, like nothing that was written.", bytes(damaged.length));
    };
    let changes = [
        (damaged.changed, "changed"),
        (written.saturating_sub(damaged.length), "missing from its end"),
        (damaged.length.saturating_sub(written), "added to its end"),
    ];
    let changes = changes.iter().filter(|(how_many, _)| *how_many > 0);
    let changes: Vec<String> = changes.map(|&(how_many, how)| format!("{} {how}", bytes(how_many))).collect();
    format!("This is what {} wrote, with {}.", OpId::writer_of(value), changes.join(" and "))
}

impl Byte {
    pub fn hex(&self) -> String {
        self.value.map_or("––".into(), |value| format!("{value:02x}"))
    }

    pub fn glyph(&self) -> char {
        self.value.map_or('\u{a0}', |value| if value.is_ascii_graphic() { value.into() } else { '·' })
    }
}
