//! The database on PostgreSQL: each method calls one function of the `.sql` files beside this one.

mod connection;
mod hosts;
mod literal;
mod options;
mod padding;
mod passwords;
mod server;
mod session;
mod text;
mod tls;
mod verifier;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};
use sha2::{Digest, Sha256};
use tokio_postgres::Row;
use tokio_postgres::types::{FromSql, Type};

use self::hosts::PostgresHosts;
use self::literal::Literal;
use self::padding::{PaddingSchedule, padding};
use self::server::Server;
use self::session::{Argument, PostgresSession};
use crate::columns::{self, count};
use crate::rows::*;
use crate::{Answered, Database, DatabaseLineage, Incarnation, OpenError, Pairing, Unavailable};

/// The version of the tables and of the functions.
const SCHEMA_VERSION: u32 = 7;
/// `freshet.require_primary()`, for a database that may have no functions yet. It must be the statement that fails,
/// since only that closes the connection, and has the server's name looked up again.
const REQUIRE_PRIMARY: &str = "do $$ begin
    if current_setting('transaction_read_only')::boolean then
        raise 'this server is read-only, so it is not the primary';
    end if;
end $$";
const REPLICA_IDENTITIES: &str = include_str!("replica_identities.sql");
/// Whether the schema lacks any of [`REPLICA_IDENTITIES`].
const LACKS_REPLICA_IDENTITIES: &str = "exists (select from pg_class where relkind = 'r'
    and relnamespace = to_regnamespace('freshet') and not relhasindex and relreplident <> 'f')";
const MAKE_DURABLE: &str = include_str!("make_durable.sql");
/// Whether the schema's `make_durable` still counts other applications' waits for a standby.
const HAS_EARLIER_MAKE_DURABLE: &str = "exists (select from pg_proc where proname = 'make_durable'
    and pronamespace = to_regnamespace('freshet') and prosrc not like '%pg_locks%')";
const HEARTBEATS: &str = include_str!("heartbeats.sql");
/// Whether the heartbeats' key is still the node alone.
const HAS_EARLIER_HEARTBEATS: &str = "exists (select from pg_index join pg_class on oid = indrelid
    where relname = 'heartbeats' and relnamespace = to_regnamespace('freshet')
    and indisprimary and indnatts = 1)";

/// A [`Database`] on PostgreSQL. It has one session for each kind of call, so that no kind queues
/// behind another. It needs a tokio runtime. A call has no time limit of its own: drop it to give
/// up.
pub struct Postgres {
    /// For heartbeats, whose delay would get the node sealed.
    control: Arc<PostgresSession>,
    /// For following the command log, which read barriers wait for.
    urgent: Arc<PostgresSession>,
    /// For the writes that wait for the disk, and for locks.
    durable: Arc<PostgresSession>,
    /// For reads and writes that may be large.
    bulk: Arc<PostgresSession>,
    /// For the control session.
    padding: PaddingSchedule,
}

impl Postgres {
    /// Connects only when it is first asked something. Beyond loopback it demands verified TLS, unless
    /// with `allow_plaintext`.
    pub fn new(url: &str, allow_plaintext: bool) -> Result<Self, OpenError> {
        let hosts = Arc::new(PostgresHosts::new(Server::parse(url, allow_plaintext)?));
        let [control, urgent, durable, bulk] = &std::array::from_fn(|_| Arc::default());
        let session = |own, lenders| PostgresSession::new(hosts.clone(), own, lenders);
        Ok(Self {
            control: PostgresSession::on_callers_runtime(hosts.clone(), control),
            urgent: session(urgent, [bulk, durable, control]),
            durable: session(durable, [bulk, urgent, control]),
            bulk: session(bulk, [durable, urgent, control]),
            padding: PaddingSchedule::default(),
        })
    }

    /// The address of the database on each of the URL's hosts. None has a secret in it.
    pub fn addresses(url: &str) -> Result<Vec<String>, OpenError> {
        Ok(Server::parse(url, true)?.iter().map(Server::database_address).collect())
    }

    async fn migrate(&self) -> Answered<()> {
        let sql = format!(
            include_str!("migrate.sql"),
            replica_identities = REPLICA_IDENTITIES,
            lacks_replica_identities = LACKS_REPLICA_IDENTITIES,
            make_durable = MAKE_DURABLE,
            has_earlier_make_durable = HAS_EARLIER_MAKE_DURABLE,
            heartbeats = HEARTBEATS,
            has_earlier_heartbeats = HAS_EARLIER_HEARTBEATS,
        );
        if self.durable.write(&sql).await? == "t" {
            tracing::warn!(
                "cannot update the schema, so a publication of its tables, a long transaction, or another \
                 application's wait for a standby could stop all failovers; run `freshet verify` once as its owner"
            );
        }
        Ok(())
    }

    async fn guarded(&self, function: &str, arguments: &[&dyn Literal]) -> Answered<WriteOutcome> {
        parse_outcome(&self.durable.write(&call(function, arguments)).await?)
    }
}

#[async_trait]
impl Database for Postgres {
    async fn identity(&self) -> Answered<Option<Bytes>> {
        let sql = format!(
            "{REQUIRE_PRIMARY}; select case
            when not exists (select from pg_tables where schemaname = 'freshet' and tablename = 'cluster')
                then 'missing'
            when {LACKS_REPLICA_IDENTITIES} or {HAS_EARLIER_MAKE_DURABLE} or {HAS_EARLIER_HEARTBEATS}
                then 'earlier'
            else 'current' end"
        );
        match self.bulk.write(&sql).await?.as_str() {
            "missing" => return Ok(None),
            // This comes first, since `make_durable` is among the statements that a publication stops.
            "earlier" => self.migrate().await?,
            _ => {}
        }
        let sql = "select version || ' ' || encode(identity, 'hex'), freshet.make_durable()
            from freshet.cluster";
        let rows = self.bulk.read(sql, Vec::new()).await?;
        parse_identity(get(rows.first().ok_or_else(malformed)?, 0)?).map(Some)
    }

    async fn identify(&self, fresh: Bytes) -> Answered<Bytes> {
        let sql = format!(
            include_str!("identify.sql"),
            schema = include_str!("schema.sql"),
            replica_identities = REPLICA_IDENTITIES,
            guards = include_str!("guards.sql"),
            make_durable = MAKE_DURABLE,
            reads = include_str!("reads.sql"),
            writes = include_str!("writes.sql"),
            heartbeats = HEARTBEATS,
            version = SCHEMA_VERSION,
            fresh = fresh.sql(),
        );
        parse_identity(&self.durable.write(&sql).await?)
    }

    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()> {
        let (after, generation) = (count(after.0), count(pairing.claim.generation.0));
        let incarnation = pairing.claim.incarnation.0.cast_signed();
        let sql = call("pair", &[&after, &incarnation, &generation, &pairing.to_bytes()]);
        self.durable.write(&sql).await.map(drop)
    }

    async fn replace(&self, rebuilt: &Rebuilt) -> Answered<()> {
        let Rebuilt { identity, pairing, position, map, tables } = rebuilt;
        let generation = count(pairing.claim.generation.0);
        let arguments: [&dyn Literal; 6] =
            [identity, &generation, &pairing.to_bytes(), position, map, &tables.as_slice()];
        self.bulk.write(&call("replace", &arguments)).await.map(drop)
    }

    async fn catch_up(&self, after: LogPosition) -> Answered<CatchUp> {
        // The function waits for the standby only if it has news, but "no news" can be as stale.
        let sql = "select *, freshet.incarnation(), freshet.make_durable()
            from freshet.catch_up($1)";
        let rows = self.urgent.read(sql, vec![(Box::new(count(after.0)), Type::INT8)]).await?;
        let row = rows.first().ok_or_else(malformed)?;
        Ok(CatchUp {
            incarnation: Incarnation(get::<i64>(row, 5)?.cast_unsigned()),
            end: LogPosition(get::<i64>(row, 0)?.cast_unsigned()),
            fingerprint: Fingerprint(get::<i32>(row, 1)?.cast_unsigned()),
            generation: Generation(get::<i64>(row, 4)?.cast_unsigned()),
            snapshot: get::<Option<Vec<u8>>>(row, 2)?.map(Bytes::from),
            commands: get::<Vec<Vec<u8>>>(row, 3)?.into_iter().map(Bytes::from).collect(),
        })
    }

    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()> {
        let MapSnapshot { at, fingerprint, map, drop_through } = snapshot;
        let sql = call("save_snapshot", &[&at, &fingerprint, &map, &drop_through.min(at)]);
        self.bulk.write(&sql).await.map(drop)
    }

    async fn skip_log(&self, from: LogPosition, to: LogPosition, map: Bytes) -> Answered<()> {
        let (from, to, map) = (from.sql(), to.sql(), map.sql());
        // This is no function, since the schemas that releases have made would lack it.
        let sql = format!(
            "with skipped as (update freshet.log set last = {to} where last = {from} returning last),
            saved as (update freshet.snapshot set at = last, dropped = last, map = {map} from skipped),
            emptied as (delete from freshet.commands using skipped)
            select freshet.make_durable()"
        );
        self.bulk.write(&sql).await.map(drop)
    }

    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome> {
        self.guarded("propose", &[&seen, &command]).await
    }

    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome> {
        let sql = call("join", &[&seen, &nonce.cast_signed(), &command]);
        parse_outcome(&self.durable.write(&format!("{sql}, '{}'", padding())).await?)
    }

    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome> {
        let Commit { node, number, trim, floor, remove, add, command } = commit;
        let (number, trim, floor) = (count(*number), trim.0.cast_signed(), floor.cast_signed());
        let (remove, add) = (remove.as_slice(), add.as_slice());
        self.guarded("commit", &[&seen, node, &number, &trim, &floor, &remove, &add, command]).await
    }

    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        self.guarded("seal", &[&seen, &node, &command]).await
    }

    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        let seal = epoch.seal.unwrap_or_default();
        let commits = count(epoch.commits);
        self.guarded("finish", &[&seen, &epoch.node, &seal, &commits, &tables, &command]).await
    }

    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot> {
        let (node, shards, objects) = match wanted {
            Wanted::Shards(node, shards) => (Some(count(node.0)), &shards[..], &[][..]),
            Wanted::Objects(node, objects) => (Some(count(node.0)), &[][..], &objects[..]),
            Wanted::References(objects) => (None, &[][..], &objects[..]),
            Wanted::Epochs | Wanted::Everything => (None, &[][..], &[][..]),
        };
        let shards: Vec<_> = shards.iter().map(|shard| shard.0.cast_signed()).collect();
        let (nodes, serials): (Vec<_>, Vec<_>) =
            objects.iter().map(|id| (id.node.0.cast_signed(), id.serial.cast_signed())).unzip();
        let all_tables = *wanted == Wanted::Everything;
        let sql = "select * from freshet.ledger($1, $2, $3, $4, $5)";
        let arguments: Vec<Argument> = vec![
            (Box::new(node), Type::INT8),
            (Box::new(all_tables), Type::BOOL),
            (Box::new(shards), Type::INT8_ARRAY),
            (Box::new(nodes), Type::INT8_ARRAY),
            (Box::new(serials), Type::INT8_ARRAY),
        ];

        let mut snapshot = MetadataSnapshot::default();
        for row in &self.bulk.read(sql, arguments).await? {
            match (get(row, 0)?, &get::<Vec<i64>>(row, 1)?[..]) {
                ("end", &[end, fingerprint, incarnation]) => {
                    snapshot.incarnation = Incarnation(incarnation.cast_unsigned());
                    snapshot.pairing = Pairing::from_column(get(row, 3)?)?;
                    snapshot.end = LogPosition(end.cast_unsigned());
                    snapshot.fingerprint = Fingerprint(fingerprint as u32);
                }
                ("epoch", &[node, commits, trim, floor, seal]) => {
                    let numbers = [node, commits, trim, floor, seal];
                    snapshot.epochs.push(columns::to_epoch_row(get(row, 2)?, numbers));
                }
                ("table", &[shard, node, serial]) => snapshot.tables.push(TableRow {
                    key: columns::to_table_key([shard, node, serial]),
                    table: get::<Vec<u8>>(row, 3)?.into(),
                }),
                _ => return Err(malformed()),
            }
        }
        snapshot.tables.retain(|row| !(all_tables && row.key.is_of_outage()));
        Ok(snapshot)
    }

    async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        replaced: Bytes,
        report: Bytes,
    ) -> Answered<bool> {
        let beat = call("beat", &[&node, &report]);
        let digest = |report: &Bytes| Bytes::copy_from_slice(&Sha256::digest(report)).sql();
        let (node, old, new) = (node.sql(), digest(&replaced), digest(&report));
        // `heartbeats.sql` has the reason for these two.
        let by_index = "set local enable_sort = off; set local jit = off";
        let stored = format!(
            "select report from freshet.heartbeats where node = {node} order by at desc limit 1"
        );
        let if_expected =
            format!("from ({stored} for update) as stored where sha256(report) in ({old}, {new})");
        // The epoch is read after the commit, since a lock on it would wait for the node's other commits.
        let outcome = format!(
            "select coalesce((select \
             case when sha256(report) <> {new} then 'refused' when not sealed then 'unsealed' end \
             from freshet.epochs, ({stored}) as stored where node = {node}), 'sealed')"
        );
        let write = async |padding| {
            let sql = format!(
                "begin; {by_index}; {beat}, '{padding}' {if_expected}; commit; {by_index}; {outcome}"
            );
            match self.control.write(&sql).await?.as_str() {
                "refused" => Err(Unavailable::other_heartbeat()),
                outcome => Ok(outcome == "unsealed"),
            }
        };
        self.padding.run(write).await
    }

    async fn lineage(
        &self,
        recorded: Option<DatabaseLineage>,
    ) -> Answered<Option<DatabaseLineage>> {
        let sql = "select has_function_privilege('pg_control_system()', 'execute')";
        let rows = self.bulk.read(sql, Vec::new()).await?;
        let server = match get(rows.first().ok_or_else(malformed)?, 0)? {
            true => "(pg_control_system()).system_identifier",
            false => "0",
        };
        let recorded = recorded.map_or("null".to_owned(), |it| it.0.cast_signed().to_string());
        let sql = format!(include_str!("lineage.sql"), server = server, recorded = recorded);
        let hash = self.durable.write(&sql).await?;
        Ok(Some(DatabaseLineage(hash.parse::<i64>().map_err(|_| malformed())?.cast_unsigned())))
    }

    async fn time(&self) -> Answered<Timestamp> {
        let sql = "select floor(extract(epoch from clock_timestamp()) * 1000)::bigint";
        let rows = self.bulk.read(sql, Vec::new()).await?;
        Ok(Timestamp(get::<i64>(rows.first().ok_or_else(malformed)?, 0)?.cast_unsigned()))
    }

    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>> {
        let heartbeat = |row| {
            Ok(HeartbeatRow {
                node: NodeEpoch(get::<i64>(row, 0)?.cast_unsigned()),
                age: Duration::from_micros(get::<i64>(row, 1)?.cast_unsigned()),
                report: get::<Vec<u8>>(row, 2)?.into(),
            })
        };
        let sql = "select *, case when ordinality = 1 then $1 end
            from freshet.survey() with ordinality";
        let read =
            async |padding| self.control.read(sql, vec![(Box::new(padding), Type::TEXT)]).await;
        self.padding.run(read).await?.iter().map(heartbeat).collect()
    }
}

fn call(function: &str, arguments: &[&dyn Literal]) -> String {
    let arguments: Vec<_> = arguments.iter().map(|argument| argument.sql()).collect();
    format!("select freshet.{function}({})", arguments.join(","))
}

fn get<'a, T: FromSql<'a>>(row: &'a Row, column: usize) -> Answered<T> {
    row.try_get(column).map_err(Unavailable::because)
}

fn parse_outcome(found: &str) -> Answered<WriteOutcome> {
    Ok(match found {
        "refused" => WriteOutcome::Refused,
        "behind" => WriteOutcome::Behind,
        position => {
            WriteOutcome::Done(LogPosition(position.parse().map_err(Unavailable::because)?))
        }
    })
}

/// Reads "{schema version} {identity in hexadecimal}".
fn parse_identity(found: &str) -> Answered<Bytes> {
    let (version, identity) = found.split_once(' ').ok_or_else(malformed)?;
    if version != SCHEMA_VERSION.to_string() {
        return Err(Unavailable(format!(
            "its schema has version {version}, and this program needs {SCHEMA_VERSION}"
        )));
    }
    Ok(hex::decode(identity).map_err(Unavailable::because)?.into())
}

fn malformed() -> Unavailable {
    Unavailable("its answer has a shape that this program does not know".into())
}
