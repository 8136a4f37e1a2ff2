//! What the drivers had seen at an earlier time, which tells whether the store met a limit that no nemesis watched.

use coordination::timeouts::LOAD_SILENCE_TIMEOUT;
use history::Interval;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::observe::traffic::Traffic;
use crate::requests::{DriverReport, PastReport};

/// The wait that is being asked about, and its report once that has come.
#[derive(Default)]
pub(crate) struct PastReports(watch::Sender<Option<(Interval, Option<DriverReport>)>>);

impl PastReports {
    pub fn wanted(&self) -> Option<Interval> {
        let asked = self.0.borrow();
        let (wait, _) = asked.as_ref().filter(|(_, report)| report.is_none() && !self.0.is_closed())?;
        Some(*wait)
    }

    pub fn note(&self, PastReport { wait, report }: PastReport) {
        if self.wanted() == Some(wait) {
            self.0.send_replace(Some((wait, Some(report))));
        }
    }

    /// The traffic as it was at the end of `wait`. `None` if no driver can say.
    pub async fn recall(&self, wait: Interval) -> Option<Traffic> {
        self.0.send_replace(Some((wait, None)));
        let mut asked = self.0.subscribe();
        let answered = asked.wait_for(|asked| matches!(asked, Some((_, Some(_)))));
        let (_, report) = timeout(LOAD_SILENCE_TIMEOUT, answered).await.ok()?.ok()?.clone()?;
        let traffic = Traffic::default();
        traffic.note_report(report?);
        Some(traffic)
    }
}
