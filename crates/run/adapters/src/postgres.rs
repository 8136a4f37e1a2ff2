//! PostgreSQL, with a row for each key of a group and a connection for each client.
//!
//! A transaction has no effect until its `COMMIT` is sent, so any error before that is certain. After it, only a
//! serialization failure or a deadlock is. A commit whose wait for a synchronous standby is cancelled succeeds with only a
//! warning, and a failover may then lose it. So a commit with a warning is unknown.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use futures::future::{ready, try_join_all};
use history::transaction::{Reply, Step, StepResult};
use history::{GroupCall, GroupReply, NodeId, Value};
use parking_lot::Mutex;
use plan::PostgresIsolation;
use tokio::net::TcpStream;
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{AsyncMessage, Config, Error, NoTls, Row};
use tokio_util::task::AbortOnDropHandle;

use crate::request::key_number;
use crate::unfinished_frames::{POSTGRES, watched};
use crate::{Adapter, Client, Failure, Key, Shard, Target, async_trait, broken_frames, received};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS faultline_lists \
    (key_group bigint, key bigint, list bytea[] NOT NULL, PRIMARY KEY (key_group, key))";
const SELECT: &str = "SELECT list FROM faultline_lists WHERE key_group = $1 AND key = $2";
const SELECT_RANGE: &str =
    "SELECT list, key FROM faultline_lists WHERE key_group = $1 AND key >= $2 AND key < $3";
const APPEND: &str = "INSERT INTO faultline_lists AS old VALUES ($1, $2, ARRAY[$3]) \
    ON CONFLICT (key_group, key) DO UPDATE SET list = old.list || excluded.list RETURNING key";
const WRITE: &str = "INSERT INTO faultline_lists VALUES ($1, $2, ARRAY[$3]) \
    ON CONFLICT (key_group, key) DO UPDATE SET list = excluded.list RETURNING key";
const INSERT: &str =
    "INSERT INTO faultline_lists VALUES ($1, $2, ARRAY[$3]) ON CONFLICT DO NOTHING RETURNING key";
const REPLACE: &str = "UPDATE faultline_lists SET list = ARRAY[$3] \
    WHERE key_group = $1 AND key = $2 AND list = ARRAY[$4] RETURNING key";

const ROLLBACKS: [SqlState; 2] = [SqlState::T_R_SERIALIZATION_FAILURE, SqlState::T_R_DEADLOCK_DETECTED];

pub struct Postgres {
    pub target: Target,
    pub isolation: PostgresIsolation,
    pub user: String,
    pub database: String,
}

impl Postgres {
    async fn dial(&self, node: NodeId) -> anyhow::Result<Connection> {
        let socket = TcpStream::connect(self.target.address(node)).await?;
        socket.set_nodelay(true)?;
        let mut config = Config::new();
        config.user(&self.user).dbname(&self.database);
        let (client, mut connection) = config.connect_raw(watched(socket, POSTGRES), NoTls).await?;
        let begin = match self.isolation {
            PostgresIsolation::ReadCommitted => "BEGIN ISOLATION LEVEL READ COMMITTED",
            PostgresIsolation::RepeatableRead => "BEGIN ISOLATION LEVEL REPEATABLE READ",
            PostgresIsolation::Serializable => "BEGIN ISOLATION LEVEL SERIALIZABLE",
        };
        let warning = Arc::<Mutex<Option<String>>>::default();
        let last_warning = warning.clone();
        let socket_task = tokio::spawn(async move {
            while let Some(message) = poll_fn(|context| connection.poll_message(context)).await {
                match message {
                    Ok(AsyncMessage::Notice(notice))
                        if notice.parsed_severity() == Some(Severity::Warning) =>
                    {
                        *last_warning.lock() = Some(notice.message().to_owned());
                    }
                    Ok(_) => {}
                    // A statement learns only that the connection was closed.
                    Err(error) if is_parse_error(&error) => return broken_frames::report(error),
                    Err(_) => return,
                }
            }
        });
        Ok(Connection { client, begin, warning, _socket_task: AbortOnDropHandle::new(socket_task) })
    }

    async fn is_primary(&self, node: NodeId) -> anyhow::Result<bool> {
        let rows = self.dial(node).await?.client.query_typed("SELECT NOT pg_is_in_recovery()", &[]).await?;
        Ok(rows.first().context("the server returned no row")?.try_get(0)?)
    }

    /// A standby has the table only once it has replayed its creation.
    async fn ensure_table(&self, node: NodeId) -> anyhow::Result<bool> {
        let is_primary = self.is_primary(node).await.with_context(|| format!("{node} is not ready"))?;
        let statement = if is_primary { CREATE } else { "SELECT FROM faultline_lists LIMIT 0" };
        self.dial(node).await?.client.batch_execute(statement).await?;
        Ok(is_primary)
    }
}

#[async_trait]
impl Adapter for Postgres {
    async fn prepare(&self) -> anyhow::Result<()> {
        let primaries = try_join_all(self.target.node_ids().map(|node| self.ensure_table(node))).await?;
        ensure!(primaries.contains(&true), "no node is a primary");
        Ok(())
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        Ok(Box::new(self.dial(node).await?))
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        Ok(vec![self.target.whole(self.target.claimant(|node| self.is_primary(node)).await?)])
    }
}

struct Connection {
    client: tokio_postgres::Client,
    begin: &'static str,
    /// The server's last warning. It is set before the statement that caused it returns.
    warning: Arc<Mutex<Option<String>>>,
    /// Closes the socket when it is dropped, even with a statement in flight.
    _socket_task: AbortOnDropHandle<()>,
}

#[async_trait]
impl Client for Connection {
    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        let GroupCall::Transaction(call) = call else { return Err(Failure::unsupported()) };
        let reply = match self.run(group.0 as i64, call.steps()).await {
            Ok(reply) => reply,
            Err(failure) => {
                // If this fails the connection is closed, which rolls back too.
                self.client.batch_execute("ROLLBACK").await.ok();
                return Err(failure);
            }
        };
        self.warning.lock().take();
        match self.client.batch_execute("COMMIT").await {
            Ok(()) => self.warning.lock().take().map_or(Ok(reply.into()), |it| Err(Failure::Unknown(it))),
            Err(error) if is_parse_error(&error) => Err(Failure::unreadable(error)),
            Err(error) if error.code().is_some_and(|code| ROLLBACKS.contains(code)) => {
                Err(before_commit(error))
            }
            Err(error) => Err(Failure::Unknown(describe(&error))),
        }
    }

    fn is_open(&mut self) -> bool {
        !self.client.is_closed()
    }
}

impl Connection {
    /// Everything but the commit. The conditions are read first, so that a refused transaction writes nothing.
    async fn run(&self, group: i64, steps: &[Step]) -> Result<Reply, Failure> {
        self.client.batch_execute(self.begin).await.map_err(before_commit)?;
        let (mut found, mut refused) = (Vec::new(), false);
        for step in steps {
            if let Step::Cas { key, expect, .. } = step {
                let list = self.select(group, key).await?;
                refused |= list != expect.as_slice();
                found.push(list);
            }
        }

        let mut found = found.into_iter();
        let mut results = Vec::with_capacity(steps.len());
        for step in steps {
            results.push(match step {
                Step::Read { key } => StepResult::List(self.select(group, key).await?),
                Step::Range { from, to } => {
                    let entry = |row: &Row| {
                        let key = row.try_get(1).map_err(Failure::unreadable)?;
                        Ok((key, list(key, row)?))
                    };
                    StepResult::Entries(self.query(SELECT_RANGE, &[group, *from, *to], &[], entry).await?)
                }
                Step::Cas { .. } if refused => StepResult::List(found.next().unwrap_or_default()),
                Step::Cas { key, expect: Some(expect), value } => {
                    self.write(REPLACE, group, key, &[value, expect]).await?
                }
                Step::Cas { key, expect: None, value } => self.write(INSERT, group, key, &[value]).await?,
                Step::Append { key, value } => self.write(APPEND, group, key, &[value]).await?,
                Step::Write { key, value } => self.write(WRITE, group, key, &[value]).await?,
            });
        }
        Ok(Reply { refused, results })
    }

    async fn select(&self, group: i64, key: &Value) -> Result<Vec<Value>, Failure> {
        let key = key_number(key)?;
        // A second row for the key must reach the checker.
        Ok(self.query(SELECT, &[group, key], &[], |row| list(key, row)).await?.concat())
    }

    async fn write(
        &self,
        statement: &str,
        group: i64,
        key: &Value,
        values: &[&Value],
    ) -> Result<StepResult, Failure> {
        if self.query(statement, &[group, key_number(key)?], values, |_| Ok(())).await?.is_empty() {
            return Err(Failure::certain("a key changed after its condition was read"));
        }
        Ok(StepResult::Written)
    }

    /// The statement's parameters are `numbers` and then `values`. Each row is decoded as it arrives, since an error may follow.
    async fn query<T>(
        &self,
        statement: &str,
        numbers: &[i64],
        values: &[&Value],
        decode: impl Fn(&Row) -> Result<T, Failure>,
    ) -> Result<Vec<T>, Failure> {
        let payloads: Vec<&[u8]> = values.iter().map(|value| value.as_bytes()).collect();
        let numbers = numbers.iter().map(|number| (number as &(dyn ToSql + Sync), Type::INT8));
        let parameters: Vec<_> =
            numbers.chain(payloads.iter().map(|payload| (payload as _, Type::BYTEA))).collect();
        let rows = self.client.query_typed_raw(statement, parameters).await.map_err(before_commit)?;
        rows.map_err(before_commit).and_then(|row| ready(decode(&row))).try_collect().await
    }
}

fn list(key: i64, row: &Row) -> Result<Vec<Value>, Failure> {
    let payloads: Vec<&[u8]> = row.try_get(0).map_err(Failure::unreadable)?;
    Ok(payloads.into_iter().map(|payload| received::value_of_key(Some(key), payload)).collect())
}

fn before_commit(error: Error) -> Failure {
    if is_parse_error(&error) { Failure::unreadable(error) } else { Failure::Certain(describe(&error)) }
}

/// The library keeps its errors' kinds private, and passes its framer's errors on as I/O errors.
fn is_parse_error(error: &Error) -> bool {
    let io_kind =
        std::error::Error::source(error).and_then(|source| source.downcast_ref()).map(io::Error::kind);
    matches!(io_kind, Some(io::ErrorKind::InvalidInput | io::ErrorKind::InvalidData))
        || ["error parsing response", "unexpected message"]
            .iter()
            .any(|text| error.to_string().starts_with(text))
}

fn describe(error: &Error) -> String {
    error.as_db_error().map_or_else(|| error.to_string(), |error| error.message().to_owned())
}
