//! A history as one Parquet table, with a row for each operation. `docs/guides/ci.md` describes the columns.

use std::io::Write;
use std::sync::Arc;

use history::{Call, Found, Header, Reply, Scope, Value};
use parquet::basic::Compression;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, Int64Type};
use parquet::errors::Result;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use record::Timed;

use crate::export::columns::Column;

/// Bounds the memory of an export, at about 150 MB. Each element of a list counts as one.
const GROUP_ENTRIES: usize = 1 << 18;

const SCHEMA: &str = "message operation {
    optional int64 worker;
    optional int64 seq;
    optional binary host (STRING);
    optional binary node (STRING);
    optional binary key (STRING);
    optional binary f (STRING);
    optional binary outcome (STRING);
    optional int64 start_ns;
    optional int64 end_ns;
    optional int64 skew_ns;
    optional int64 value;
    optional int64 expect;
    optional boolean swapped;
    optional int64 found;
    optional boolean found_null;
    optional group list (LIST) { repeated group list { optional int64 element; } }
    optional binary damaged (STRING);
    optional boolean is_final;
    optional binary args (JSON);
    optional binary reply (JSON);
    optional int64 key_revision;
    optional int64 store_revision;
}";

pub struct Writer<W: Write + Send> {
    file: SerializedFileWriter<W>,
    header: Header,
    rows: Rows,
}

#[derive(Default)]
struct Rows {
    worker: Column<Int64Type>,
    seq: Column<Int64Type>,
    host: Column<ByteArrayType>,
    node: Column<ByteArrayType>,
    key: Column<ByteArrayType>,
    f: Column<ByteArrayType>,
    outcome: Column<ByteArrayType>,
    start_ns: Column<Int64Type>,
    end_ns: Column<Int64Type>,
    skew_ns: Column<Int64Type>,
    value: Column<Int64Type>,
    expect: Column<Int64Type>,
    swapped: Column<BoolType>,
    found: Column<Int64Type>,
    found_null: Column<BoolType>,
    list: Column<Int64Type>,
    damaged: Column<ByteArrayType>,
    is_final: Column<BoolType>,
    args: Column<ByteArrayType>,
    reply: Column<ByteArrayType>,
    key_revision: Column<Int64Type>,
    store_revision: Column<Int64Type>,
}

impl<W: Write + Send> Writer<W> {
    pub fn new(out: W, header: Header) -> Result<Writer<W>> {
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let file =
            SerializedFileWriter::new(out, Arc::new(parse_message_type(SCHEMA)?), Arc::new(properties))?;
        Ok(Writer { file, header, rows: Rows::default() })
    }

    pub fn push(&mut self, key: &str, timed: &Timed) -> Result<()> {
        self.rows.push_call(key, timed, &self.header);
        self.rows.push_values(&timed.op.call, timed.op.reply());
        if self.rows.list.entries() >= GROUP_ENTRIES { self.flush() } else { Ok(()) }
    }

    pub fn finish(mut self, complete: bool) -> Result<()> {
        self.flush()?;
        for (key, value) in [("model", self.header.model.to_string()), ("complete", complete.to_string())] {
            self.file.append_key_value_metadata(KeyValue::new(format!("faultline.{key}"), value));
        }
        Ok(self.file.into_inner()?.flush()?)
    }

    fn flush(&mut self) -> Result<()> {
        if self.rows.seq.entries() > 0 {
            let mut group = self.file.next_row_group()?;
            std::mem::take(&mut self.rows).write(&mut group)?;
            group.close()?;
        }
        Ok(())
    }
}

impl Rows {
    fn push_call(&mut self, key: &str, timed: &Timed, header: &Header) {
        let op = &timed.op;
        let host = header.host_of(op);

        self.worker.push(op.id.worker);
        self.seq.push(i64::try_from(op.id.seq).ok());
        self.host.push(host.map(|host| text(&host.name)));
        self.node.push(op.node.map(|node| text(&node.to_string())));
        self.key.push(text(key));
        self.f.push(text(op.call.name()));
        self.outcome.push(text(op.outcome.name()));
        self.start_ns.push(op.start.0);
        self.end_ns.push(op.end().map(|end| end.0));
        self.skew_ns.push(i64::try_from(op.skew.0).unwrap_or(i64::MAX));
        let revision = |scope| i64::try_from(op.revision(scope)?).ok();
        self.key_revision.push(revision(Scope::Key));
        self.store_revision.push(revision(Scope::Store));
        self.is_final.push(timed.is_final);
    }

    fn push_values(&mut self, call: &Call, reply: Option<&Reply>) {
        let (mut value, expect) = match call {
            Call::Write(value) | Call::Append(value) | Call::Enqueue(value) => (Some(value), None),
            Call::Cas { expect, value } => (Some(value), expect.as_ref()),
            Call::Read | Call::Delete | Call::Dequeue | Call::Group(_) => (None, None),
        };
        let args = if let Call::Group(call) = call { call.args() } else { None };
        self.args.push(args.map(|args| text(&args.to_string())));
        let group_reply = if let Some(Reply::Group(reply)) = reply { Some(reply.to_json()) } else { None };
        self.reply.push(group_reply.map(|reply| text(&reply.to_string())));

        let (mut list, mut swapped, mut found, mut found_null) = (None, None, None, None);
        match reply {
            None | Some(Reply::Done | Reply::Unowed | Reply::Group(_)) => {}
            Some(Reply::Saw(seen)) => value = seen.as_ref(),
            Some(Reply::List(values)) => list = Some(values.iter()),
            Some(Reply::Swapped) => swapped = Some(true),
            Some(Reply::Refused(what)) => {
                swapped = Some(false);
                (found, found_null) = match what {
                    Found::Untold => (None, None),
                    Found::Null => (None, Some(true)),
                    Found::Value(value) => (Some(value), Some(false)),
                };
            }
        }
        self.value.push(value.and_then(whole));
        self.expect.push(expect.and_then(whole));
        self.swapped.push(swapped);
        self.found.push(found.and_then(whole));
        self.found_null.push(found_null);
        self.damaged
            .push(value.into_iter().chain(found).chain(list.clone().unwrap_or_default()).find_map(damaged));
        self.list.push_list(list.map(|values| values.map(whole)));
    }

    fn write(self, group: &mut SerializedRowGroupWriter<impl Write + Send>) -> Result<()> {
        [self.worker, self.seq].into_iter().try_for_each(|column| column.write(group))?;
        [self.host, self.node, self.key, self.f, self.outcome]
            .into_iter()
            .try_for_each(|column| column.write(group))?;
        [self.start_ns, self.end_ns, self.skew_ns, self.value, self.expect]
            .into_iter()
            .try_for_each(|column| column.write(group))?;
        self.swapped.write(group)?;
        self.found.write(group)?;
        self.found_null.write(group)?;
        self.list.write(group)?;
        self.damaged.write(group)?;
        self.is_final.write(group)?;
        self.args.write(group)?;
        self.reply.write(group)?;
        self.key_revision.write(group)?;
        self.store_revision.write(group)
    }
}

fn text(text: &str) -> ByteArray {
    text.into()
}

/// A run writes only integers. Text is what a store returned that nobody wrote.
fn whole(value: &Value) -> Option<i64> {
    if let Value::Int(number) = value { Some(*number) } else { None }
}

fn damaged(value: &Value) -> Option<ByteArray> {
    if let Value::Text(bytes) = value { Some(text(bytes)) } else { None }
}
