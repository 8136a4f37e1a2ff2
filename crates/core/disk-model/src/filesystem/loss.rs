//! Which unsynced changes survive one power loss. Every choice is drawn from a seed, and is legal for the model.

use alloc::collections::BTreeMap;
use core::fmt;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Seq;
use super::contents::Change;
use super::image::BLOCK;
use crate::{Persistence, Survival};

/// The least that a drive writes, and so the least alignment that `O_DIRECT` needs.
pub const SECTOR: u64 = 512;

/// A pattern of loss. Each pattern hides bugs that another shows, so each power loss draws one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    Everything,
    /// As `Everything`, but each file's first write is torn.
    AllButFragment,
    /// Names survive. So may sizes, if the model allows zero-filled tails.
    Data,
    /// All survives but the end of each file's last write.
    TornWrite,
    /// What was done before some moment survives.
    Suffix,
    /// Each sector or page is as it was at a moment of its own.
    Scattered,
}

/// The weights of the styles. Losing everything best exposes an early acknowledgement, which is the commonest
/// bug.
const STYLES: [(Style, u32); 5] = [
    (Style::Everything, 4),
    (Style::Data, 2),
    (Style::TornWrite, 2),
    (Style::Suffix, 1),
    (Style::Scattered, 2),
];

pub struct Loss {
    style: Style,
    model: Persistence,
    /// Writes are torn only at multiples of this.
    unit: u64,
    /// Whether a file may keep a size without the data that was appended to reach it.
    fills_zeros: bool,
    /// The first change that is lost, of those that are lost in order.
    cut: Seq,
    random: ChaCha8Rng,
}

/// A place in a file's undo log: an offset within one change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    pub index: usize,
    pub offset: u64,
}

/// What survives of one file: whatever comes before these points.
pub struct SurvivingPart {
    pub size: Point,
    /// `None` if each unit has a point of its own.
    data: Option<Point>,
    units: BTreeMap<u64, Point>,
    changes: usize,
}

impl Loss {
    /// `pending` has every unsynced change. Under `journal`, those to names and sizes up to `committed` are durable.
    /// The style depends on the seed alone, so that nodes that lose power together lose alike.
    pub fn draw(seed: u64, model: Persistence, survival: Survival, pending: &[Seq], committed: Seq) -> Loss {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let style =
            STYLES.choose_weighted(&mut random, |(_, weight)| *weight).expect("the weights are positive").0;
        let style = match (survival, style) {
            (Survival::Fragment, Style::Everything | Style::Data) => Style::Everything,
            (Survival::Fragment, _) => Style::AllButFragment,
            _ => style,
        };
        let unit = if random.random_ratio(2, 3) { SECTOR } else { BLOCK };
        let fills_zeros =
            random.random() && survival == Survival::PartialOrZeros && model != Persistence::Journal;
        let cut = match style {
            Style::Everything | Style::AllButFragment => 0,
            Style::Data | Style::TornWrite => Seq::MAX,
            Style::Suffix | Style::Scattered => pending.choose(&mut random).copied().unwrap_or(0),
        };
        let cut = if model == Persistence::Journal { cut.max(committed + 1) } else { cut };
        Loss { style, model, unit, fills_zeros, cut, random }
    }

    /// Loses every write, and no change of name or truncation.
    pub fn of_all_writes() -> Loss {
        let (model, random) = (Persistence::Journal, ChaCha8Rng::seed_from_u64(0));
        Loss { style: Style::Data, model, unit: BLOCK, fills_zeros: false, cut: Seq::MAX, random }
    }

    pub fn unit(&self) -> u64 {
        self.unit
    }

    pub fn keeps_name(&mut self, seq: Seq) -> bool {
        let is_reordered = self.style == Style::Scattered && self.model != Persistence::Journal;
        if is_reordered { self.random.random() } else { seq < self.cut }
    }

    pub fn of_file(&mut self, changes: &[Change], has_failed_sync: bool) -> SurvivingPart {
        let data = match self.style {
            _ if has_failed_sync => Some(Point::before(0)),
            Style::Everything | Style::Data => Some(Point::before(0)),
            Style::AllButFragment => Some(self.tear(changes, 0).unwrap_or(Point::before(0))),
            Style::TornWrite => {
                let torn = (0..changes.len()).rev().find_map(|index| self.tear(changes, index));
                Some(torn.unwrap_or(Point::before(changes.len().saturating_sub(1))))
            }
            Style::Suffix => {
                let index = changes.partition_point(|change| change.seq < self.cut);
                Some(self.tear(changes, index).unwrap_or(Point::before(index)))
            }
            Style::Scattered => None,
        };
        let mut size = match data {
            None => self.any_point(changes.len()),
            Some(_) if self.fills_zeros && self.style != Style::Everything => Point::before(changes.len()),
            Some(point) => point,
        };
        if self.model == Persistence::Journal {
            // Truncations are in the journal, in order with the names.
            for (index, change) in changes.iter().enumerate().filter(|(_, change)| change.range().is_none()) {
                let is_kept = change.seq < self.cut;
                size =
                    if is_kept { size.max(Point::before(index + 1)) } else { size.min(Point::before(index)) };
            }
        }
        SurvivingPart { size, data, units: BTreeMap::new(), changes: changes.len() }
    }

    /// The unit that holds `offset` keeps the writes before this point.
    pub fn survives_until(&mut self, surviving: &mut SurvivingPart, offset: u64, durable_size: u64) -> Point {
        let unit = offset / self.unit;
        let own = || *surviving.units.entry(unit).or_insert_with(|| self.any_point(surviving.changes));
        let point = surviving.data.unwrap_or_else(own);
        let is_appended = (unit + 1) * self.unit > durable_size;
        if is_appended && !self.fills_zeros { point.max(surviving.size) } else { point }
    }

    /// A boundary between two units of the change, if it is a write that has one.
    fn tear(&mut self, changes: &[Change], index: usize) -> Option<Point> {
        let range = changes.get(index)?.range()?;
        let boundaries = range.start / self.unit + 1..range.end.div_ceil(self.unit);
        (!boundaries.is_empty())
            .then(|| Point { index, offset: self.random.random_range(boundaries) * self.unit })
    }

    /// The two ends are as likely as all the rest.
    fn any_point(&mut self, changes: usize) -> Point {
        let choices = [0, changes, self.random.random_range(0..=changes)];
        Point::before(choices[self.random.random_range(0..choices.len())])
    }
}

impl Point {
    fn before(index: usize) -> Point {
        Point { index, offset: 0 }
    }

    /// The size that the file had here. `None` after the last change.
    pub fn size_at(self, changes: &[Change]) -> Option<u64> {
        changes.get(self.index).map(|change| change.old_size.max(self.offset))
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.style {
            Style::Everything => return f.write_str("all that was unsynced was dropped"),
            Style::AllButFragment => {
                write!(
                    f,
                    "all that was unsynced was dropped, and each file's first write torn at {} bytes",
                    self.unit
                )
            }
            Style::Data => f.write_str("unsynced data was dropped and names were kept"),
            Style::TornWrite => write!(f, "each file's last write was torn at {} bytes", self.unit),
            Style::Suffix => write!(f, "the latest changes were dropped, torn at {} bytes", self.unit),
            Style::Scattered => write!(f, "changes were dropped at random, in units of {} bytes", self.unit),
        }?;
        f.write_str(if self.fills_zeros { ", leaving zeros at the ends of files" } else { "" })
    }
}
