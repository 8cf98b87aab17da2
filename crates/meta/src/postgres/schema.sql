-- The tables. All but the first two are rewritten without end, so each leaves room in its pages for
-- updates in place, or is vacuumed early, or both. None lets vacuum truncate it, because that
-- locks readers out.

create table freshet.cluster (
    version  integer not null,
    identity bytea   not null
);

-- One row, apart from the other because that must never be written again: see `incarnation`.
create table freshet.pairing (
    generation bigint not null,
    body       bytea
);
insert into freshet.pairing values (0, null);

-- One row. Whoever appends holds its lock until commit, so positions have no gaps and become
-- visible in order.
create table freshet.log (
    last        bigint  not null,
    fingerprint integer not null
) with (
    vacuum_truncate = false,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500
);
insert into freshet.log values (0, 0);

create table freshet.commands (
    position    bigint  primary key,
    fingerprint integer not null,
    command     bytea   not null
) with (
    vacuum_truncate = false,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500
);

-- One row. The commands up to and including `dropped` are gone.
create table freshet.snapshot (
    at      bigint not null,
    dropped bigint not null,
    map     bytea
) with (
    vacuum_truncate = false, toast.vacuum_truncate = false,
    toast.autovacuum_vacuum_scale_factor = 0, toast.autovacuum_vacuum_threshold = 100
);
insert into freshet.snapshot values (0, 0, null);

create table freshet.epochs (
    node             bigint  primary key,
    nonce            bigint  not null unique,
    sealed           boolean not null default false,
    seal_fingerprint integer not null default 0,
    commits          bigint  not null default 0,
    trim             bigint  not null default 0,
    floor            bigint  not null default 0
) with (
    fillfactor = 30, vacuum_truncate = false,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500
);

-- Apart from the epochs, so that a heartbeat never waits for a commit's lock. `heartbeats.sql` adds the key.
create table freshet.heartbeats (
    node   bigint      not null,
    at     timestamptz not null,
    report bytea       not null
) with (
    fillfactor = 30, vacuum_truncate = false,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500
);

-- By shard these rows are the manifests, and by object the references.
create table freshet.tables (
    shard  bigint not null,
    node   bigint not null,
    serial bigint not null,
    body   bytea  not null,
    primary key (shard, node, serial)
) with (
    vacuum_truncate = false,
    autovacuum_vacuum_scale_factor = 0.05, autovacuum_vacuum_threshold = 500,
    autovacuum_vacuum_cost_delay = 0
);
create index on freshet.tables (node, serial);

-- Always empty: see `make_durable`.
create table freshet.barriers () with (
    vacuum_truncate = false,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500
);

create type freshet.table_key as (shard bigint, node bigint, serial bigint);
