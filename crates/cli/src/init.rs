//! `faultline init`: a plan and an adapter to start from, which work before anything is changed.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use crate::exit::usage;
use crate::output::Output;
use crate::reference::BOOK;

const FILES: [(&str, &str); 3] = [
    ("plan.toml", include_str!("../../../examples/starter/plan.toml")),
    ("client.py", include_str!("../../../examples/starter/client.py")),
    ("adapter.py", include_str!("../../../libraries/python/faultline_adapter.py")),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write the files. No file is ever replaced.
    #[arg(default_value = ".")]
    dir: PathBuf,
}

pub fn run(Arguments { dir }: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let paths = FILES.map(|(name, _)| dir.join(name));
    if let Some(taken) = paths.iter().find(|path| path.symlink_metadata().is_ok()) {
        return Err(usage(format!("{} is there already; name another folder", taken.display())));
    }
    fs::create_dir_all(&dir)
        .and_then(|()| {
            FILES
                .iter()
                .try_for_each(|(name, text)| File::create_new(dir.join(name))?.write_all(text.as_bytes()))
        })
        .map_err(|error| usage(format!("can't write in {}: {error}; name another folder", dir.display())))?;

    output.print(&serde_json::json!({"files": paths.each_ref().map(|path| path.to_string_lossy())}), || {
        let [plan, client, adapter] = paths.each_ref().map(|path| path.display());
        format!(
            "Wrote three files, which test Faultline's reference store until you change the first two:\n\n  \
             {plan}: how to start the store, the load and the faults\n  \
             {client}: how to read and write the store\n  \
             {adapter}: speaks to Faultline, and needs no change\n\n\
             Check the adapter, and then the store:\n\n  \
             faultline conform {plan}\n  \
             faultline run {plan}\n\n\
             The files refer to docs/, which the Debian package installs as {BOOK}.\n"
        )
    })?;
    Ok(ExitCode::SUCCESS)
}
