//! `faultline schema`, `completions` and `man`: generated from this build, so none can be out of date.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use schemars::JsonSchema;
use schemars::generate::SchemaSettings;

use crate::exit::{self, usage};
use crate::output::Output;

/// The end of `faultline --help`.
pub fn after_help() -> String {
    format!(
        "Begin with `faultline init`, or with the tutorial. The book is in docs/ in a checkout, and the Debian package installs it in {BOOK}.\n\n{}",
        exit::CODES
    )
}

/// Where the Debian package installs the book.
pub const BOOK: &str = "/usr/share/doc/faultline/docs";

const DESCRIPTION: &str = "\
Faultline runs an unmodified replicated store under partitions, crashes, failing disks, wrong clocks and power loss. \
It records every client operation, and checks whether the store lost an acknowledged write, corrupted a value or \
served a stale read.

A plan, in TOML, says how to start the store, what load to send and which faults to inject. A run passes only if its \
record is complete, every fault took effect, and a separate verifier confirmed a legal order for every key.";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Document {
    /// A plan's file.
    Plan,
    /// The result of a run.
    Result,
    /// The result of checking a history file.
    Check,
    /// The result of a run with --seeds or --each.
    Batch,
    /// The result of a hunt.
    Hunt,
    /// The result of shrinking.
    Shrink,
    /// The result of `explain`.
    Explain,
    /// The result of `fleet report`.
    FleetReport,
}

pub fn schema(document: Document) -> Result<ExitCode> {
    let schema = match document {
        Document::Plan => plan::Plan::schema(),
        Document::Result => as_written::<verdict::RunResult>(),
        Document::Check => as_written::<analysis::batch::Checked>(),
        Document::Batch => as_written::<report::summary::Batch>(),
        Document::Hunt => as_written::<crate::hunt::HuntResult>(),
        Document::Shrink => as_written::<crate::shrink::Shrunk>(),
        Document::Explain => as_written::<crate::explain::Explained>(),
        Document::FleetReport => as_written::<crate::fleet::Reported>(),
    };
    let text = serde_json::to_string_pretty(&schema)? + "\n";
    Output::Text.print(&(), || text)?;
    Ok(ExitCode::SUCCESS)
}

/// Requires every field that is always written, even those that a reader could do without.
fn as_written<T: JsonSchema>() -> schemars::Schema {
    SchemaSettings::default().for_serialize().into_generator().into_root_schema_for::<T>()
}

pub fn completions(shell: clap_complete::Shell, command: &clap::Command, output: Output) -> Result<ExitCode> {
    // The generators offer hidden subcommands too, and the roles are not for people to start.
    let mut public = clap::Command::new("faultline")
        .version(env!("CARGO_PKG_VERSION"))
        .args(command.get_arguments())
        .subcommands(command.get_subcommands().filter(|subcommand| !subcommand.is_hide_set()).cloned());
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut public, "faultline", &mut script);
    let script = String::from_utf8(script)?;
    output.print(&serde_json::json!({"script": script}), || script.clone())?;
    Ok(ExitCode::SUCCESS)
}

pub fn man(folder: PathBuf, command: clap::Command, output: Output) -> Result<ExitCode> {
    let write = || {
        fs::create_dir_all(&folder)?;
        // The generator follows links, and a rename does not.
        let drafts = tempfile::Builder::new().prefix(".draft-").tempdir_in(&folder)?;
        clap_mangen::generate_to(command.clone(), &drafts)?;
        write_main_page(command.clone(), &mut fs::File::create(drafts.path().join("faultline.1"))?)?;
        let pages = fs::read_dir(&drafts)?.collect::<io::Result<Vec<_>>>()?;
        pages.iter().try_for_each(|page| fs::rename(page.path(), folder.join(page.file_name())))
    };
    write().map_err(|error| {
        usage(format!("can't write in {}: {error}; give --out another folder", folder.display()))
    })?;
    output.print(&serde_json::json!({"out": folder.to_string_lossy()}), || {
        format!("wrote the pages; read them with `man {}`\n", folder.join("faultline.1").display())
    })?;
    Ok(ExitCode::SUCCESS)
}

/// The generated page has no examples, and puts the exit codes under the heading "EXTRA".
fn write_main_page(command: clap::Command, page: &mut impl Write) -> io::Result<()> {
    let mut command = command.long_about(DESCRIPTION).disable_help_subcommand(true);
    command.build();
    let man = clap_mangen::Man::new(command);
    man.render_title(page)?;
    man.render_name_section(page)?;
    man.render_synopsis_section(page)?;
    man.render_description_section(page)?;
    man.render_options_section(page)?;
    man.render_subcommands_section(page)?;
    let codes = exit::CODES;
    write!(
        page,
        r#".SH "EXIT STATUS"
{codes}
.SH EXAMPLES
.nf
faultline init mystore && cd mystore    # a plan and a client to edit
faultline conform plan.toml             # check the client
faultline run plan.toml                 # one run, and its verdict
faultline hunt plan.toml \-\-shrink       # many runs, and a small plan for each failure
.fi
.SH FILES
.TP
.I {BOOK}
The book. Begin with tutorial.md. The static archive installs it under its own prefix.
.TP
.I /usr/share/faultline/examples
Plans for etcd, Kafka, PostgreSQL and other stores.
.SH "SEE ALSO"
.BR faultline\-verify (1),
.BR faultline\-refstore (1)
"#
    )
}
