//! Bytes from the store that a built-in adapter's connection can't parse.
//!
//! Such an error belongs to a connection and not to a request. A client library turns it into a closed connection, and a
//! retry would hide it. So it is reported from where it occurs, straight to the process's one driver.

use std::fmt::{self, Display};

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;

use crate::{AdapterFailure, FailureReport};

static REPORT: Mutex<Option<FailureReport>> = Mutex::new(None);

pub(crate) fn report_to(report: FailureReport) {
    *REPORT.lock() = Some(report);
}

pub(crate) fn report(error: impl Display) {
    if let Some(report) = &*REPORT.lock() {
        report(AdapterFailure::lost_reply(format!("the store sent bytes that can't be parsed: {error:#}")));
    }
}

/// The clients for NATS, AMQP and ZooKeeper give the reason that they drop a connection only to the log. A process that runs a
/// driver must add this layer to its subscriber.
pub fn broken_frame_layer<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    let may_tell = |site: &Metadata| {
        matches!(site.target(), "async_nats" | "lapin::io_loop" | "lapin::channel" | "lapin::channels")
            && site.fields().field("error").is_some()
            || site.target() == "zookeeper_client::session"
                && site.is_event()
                && *site.level() == tracing::Level::INFO
    };
    ParseErrors.with_filter(filter_fn(may_tell).with_max_level_hint(tracing::Level::DEBUG))
}

struct ParseErrors;

impl<S: Subscriber> Layer<S> for ParseErrors {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut message, mut error) = (String::new(), String::new());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
            "message" => message = format!("{value:?}"),
            "error" => error = format!("{value:?}"),
            _ => {}
        });
        // The adapter opens only channel 1, whose last frames may follow its closing.
        let is_amqp = message == "parse error"
            || ["frame too large", "unexpected basic get-ok"].iter().any(|text| error.contains(text))
            || error.starts_with("invalid channel: ") && error != "invalid channel: 1";
        // NATS's parser makes its own `io::Error`, and a socket's errors come from the OS.
        let is_nats = message == "disconnected" && error.starts_with("Some(Custom {");
        if is_amqp || is_nats {
            report(error);
        } else if crate::zookeeper::is_parse_error(&message) {
            report(message);
        }
    }
}
