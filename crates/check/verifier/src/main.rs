//! `faultline-verify`: confirms a result folder with none of the checker's code.

// The standard macros panic if the reader has gone.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod audit;
mod claims;
mod clocks;
mod deliveries;
mod faults;
mod keys;
mod load;
mod long_order;
mod obstacles;
mod orders;
mod parts;
mod restores;
mod segments;
mod source;

use std::io::{Write, stderr, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use history::count;

/// Confirms the witnesses and the pass certificates in a result folder against its history.
///
/// Exits with 0 only if every key has one or the other and all of them hold, with 1 if not, and with 2
/// if the folder can't be read.
#[derive(Parser)]
#[command(name = "faultline-verify", version)]
struct Arguments {
    /// A run's folder, or one made by `faultline check --out`.
    dir: PathBuf,

    /// How long to search for a legal order of one witness.
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = humantime::parse_duration)]
    key_timeout: Duration,

    /// Confirm a run's keys in so many parts, each of which reads the record again. By default, as many as keep memory under 1 GiB.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=parts::MAX_PARTS))]
    parts: Option<u64>,

    /// Print exactly one JSON object on stdout.
    // On, a script gets the result in a form that it can parse; no gain was measured. Off because the text is for
    // people. Turn it on whenever a program reads the output. No journal entry covers it.
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let limits = audit::Limits { key_timeout: arguments.key_timeout, parts: arguments.parts };
    let (message, code) = match std::panic::catch_unwind(|| segments::audit(&arguments.dir, limits)) {
        Ok(Ok(audit)) => return report(&audit, arguments.json),
        Ok(Err(error)) => (format!("{error:#}"), 2),
        Err(_) => ("faultline-verify has a bug; please report it with the lines above".to_owned(), 70),
    };
    print(stderr(), &format!("error: {message}"));
    if arguments.json {
        print(stdout(), &serde_json::json!({"confirmed": false, "error": message}).to_string());
    }
    ExitCode::from(code)
}

fn report(audit: &audit::Audit, json: bool) -> ExitCode {
    let confirmed = audit.objections.is_empty();
    if json {
        let mut object = serde_json::json!(audit);
        object["confirmed"] = confirmed.into();
        print(stdout(), &object.to_string());
    } else {
        let word = if confirmed { "confirmed" } else { "NOT CONFIRMED" };
        let (passed, violated) = (count(audit.passed, "key"), count(audit.violated, "key"));
        let rejected = count(audit.rejected, "key");
        print(
            stdout(),
            &format!(
                "{word}: {passed} with a legal order, {violated} with a witness, {rejected} with neither"
            ),
        );
        let mut model = serde_json::json!(audit.model);
        // A team's own model is named by its hash.
        model.as_object_mut().and_then(|settings| settings.remove("source"));
        print(stdout(), &format!("  by the model {model}"));
        for objection in &audit.objections {
            print(stdout(), &format!("  {objection}"));
        }
    }
    ExitCode::from(u8::from(!confirmed))
}

/// The line may quote the folder, which must not control the terminal. The exit code does not depend on the reader.
fn print(mut out: impl Write, line: &str) {
    writeln!(out, "{}", line.replace(char::is_control, " ")).ok();
}
