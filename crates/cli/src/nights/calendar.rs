//! Which night a moment belongs to.

use std::time::SystemTime;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, Zoned};

/// A night begins at noon, so that a job at 23:00 and one at 01:00 share it.
const START: SignedDuration = SignedDuration::from_hours(12);
/// At 06:00 the next day it becomes last night, and is missing if it has no run.
const MORNING: SignedDuration = SignedDuration::from_hours(24 + 6);

pub struct Calendar {
    pub zone: TimeZone,
    pub now: SystemTime,
}

impl Calendar {
    /// The date of that night's evening.
    pub fn night_of(&self, time: SystemTime) -> Date {
        self.date_before(time, START)
    }

    pub fn last_night(&self) -> Date {
        self.date_before(self.now, MORNING)
    }

    /// In RFC 3339.
    pub fn format(&self, time: SystemTime) -> String {
        self.local(time).strftime("%Y-%m-%dT%H:%M:%S%:z").to_string()
    }

    pub fn zone_name(&self) -> String {
        let offset = || self.local(self.now).strftime("UTC%:z").to_string();
        self.zone.iana_name().map_or_else(offset, str::to_owned)
    }

    /// By the clock on the wall, which a change to summer time does not shift.
    fn date_before(&self, time: SystemTime, earlier: SignedDuration) -> Date {
        self.local(time).datetime().saturating_sub(earlier).date()
    }

    /// Another machine's clock may be ahead, and its run must still be on the page.
    fn local(&self, time: SystemTime) -> Zoned {
        Timestamp::try_from(time.min(self.now)).unwrap_or_default().to_zoned(self.zone.clone())
    }
}
