//! The history that a result folder holds: a copy of the file that was checked, or a run's record.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::mpsc::sync_channel;

use anyhow::{Context, bail};
use history::evidence::CheckSettings;
use history::{Caveats, Format, GroupModel, Header, Model, Moment, Op, OpId, Options, Summary, Time};
use record::{Record, Timed};

/// How many batches of operations the thread that decodes a record may be ahead.
const BATCHES_AHEAD: usize = 8;

pub struct Source {
    pub header: Header,
    pub drained: bool,
    /// As [`Summary::last_drains`].
    pub last_drains: BTreeMap<String, Time>,
    /// Whether a clock broke the drift limit.
    pub has_doubtful_clocks: bool,
    /// A run writes no value twice, and a file may.
    pub has_unique_values: bool,
    pub caveats: Caveats,
    pub gaps: Vec<String>,
}

/// Passes every operation of a run to `sink` roughly in order of time, with a watermark: neither it nor
/// any later operation began before that.
pub fn read_record(
    dir: &Path,
    settings: CheckSettings,
    mut sink: impl FnMut(Timed, Moment) -> anyhow::Result<()>,
) -> anyhow::Result<Source> {
    let record = results::event_log::with_redeliveries(Record::in_run_folder(dir)?, settings.model);
    let reading = std::thread::scope(|scope| {
        let (sender, batches) = sync_channel(BATCHES_AHEAD);
        let decoder = scope.spawn(|| {
            let sender = sender;
            record.each_by_time(|watermark, batch| sender.send((watermark, batch)))
        });
        for (watermark, batch) in batches {
            batch.into_iter().try_for_each(|timed| sink(timed, watermark))?;
        }
        anyhow::Ok(decoder.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
    })?;
    let reading = record.with_gaps_in_events(reading);
    let gaps = reading.gaps.into_iter().map(|gap| gap.what).collect();
    Ok(Source {
        header: record.header(settings.model),
        drained: settings.drained,
        last_drains: early_drains(dir)?,
        has_doubtful_clocks: reading.streams.iter().any(|stream| stream.contradictions > 0),
        has_unique_values: true,
        caveats: Caveats::default(),
        gaps,
    })
}

/// When each queue that was drained during the load had that drain begin. A missing file is reported elsewhere.
fn early_drains(dir: &Path) -> anyhow::Result<BTreeMap<String, Time>> {
    #[derive(serde::Deserialize)]
    struct Facts {
        #[serde(default)]
        drained_at: BTreeMap<u64, Time>,
    }
    let path = dir.join("facts.json");
    let Ok(json) = history::read_in(dir, "facts.json") else { return Ok(BTreeMap::new()) };
    let Facts { drained_at } = serde_json::from_slice(&json).with_context(|| path.display().to_string())?;
    Ok(drained_at.into_iter().map(|(key, at)| (record::key_name(key), at)).collect())
}

/// A read of a Jepsen set, counter or bank that breaks its rule, with its key. It reads the file again, with every read.
pub fn illegal_stale_read(dir: &Path, model: Model) -> anyhow::Result<Option<(String, OpId)>> {
    let Some(model @ (GroupModel::Set(_) | GroupModel::Counter(_) | GroupModel::Bank(_))) = model.group()
    else {
        return Ok(None);
    };
    let Some(name) = Format::ALL.map(Format::file_name).into_iter().find(|name| dir.join(name).is_file())
    else {
        return Ok(None);
    };
    let options = Options::load(dir)?;
    if options.linearizable || name == Format::JsonLines.file_name() {
        return Ok(None);
    }
    let mut keys: BTreeMap<String, Vec<verifier::Marked>> = BTreeMap::new();
    history::read_as(history::open_in(dir, name)?, &Options { linearizable: true, ..options }, |entry| {
        keys.entry(entry.key.to_owned()).or_default().push((entry.op.clone(), entry.place.is_final));
        Ok(())
    })?;
    Ok(keys.into_iter().find_map(|(key, ops)| Some((key, verifier::illegal_stale_read(model, &ops)?))))
}

/// Passes every operation of a checked file to `sink`, with its key.
pub fn read_file(dir: &Path, mut sink: impl FnMut(&str, &Op) -> io::Result<()>) -> anyhow::Result<Source> {
    for name in Format::ALL.map(Format::file_name) {
        let path = dir.join(name);
        if path.is_file() {
            let options = Options::load(dir)?;
            let summary =
                history::read_as(history::open_in(dir, name)?, &options, |entry| sink(entry.key, entry.op));
            let Summary { header, drained, last_drains, gaps, caveats, .. } =
                summary.with_context(|| path.display().to_string())?;
            return Ok(Source {
                header,
                drained,
                last_drains,
                has_doubtful_clocks: false,
                has_unique_values: false,
                caveats,
                gaps,
            });
        }
    }
    bail!("{} holds no history; give a run's folder, or one made by `faultline check --out`", dir.display())
}
