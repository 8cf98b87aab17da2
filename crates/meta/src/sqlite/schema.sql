-- The tables. `user_version` is the schema's version.

-- One row. The log ends at `last`, and the commands up to and including `dropped` are gone.
create table cluster (
    last        integer not null,
    fingerprint integer not null,
    dropped     integer not null,
    identity    blob
) strict;
insert into cluster values (0, 0, 0, null);

-- One row.
create table pairing (
    generation integer not null,
    body       blob
) strict;
insert into pairing values (0, null);

-- One row, apart from the first so that an append does not rewrite the map.
create table snapshot (
    at  integer not null,
    map blob
) strict;
insert into snapshot values (0, null);

create table commands (
    position    integer primary key,
    fingerprint integer not null,
    command     blob    not null
) strict;

create table epochs (
    node             integer primary key,
    nonce            integer not null unique,
    sealed           integer not null default false,
    seal_fingerprint integer not null default 0,
    commits          integer not null default 0,
    trim             integer not null default 0,
    floor            integer not null default 0,
    beat_at_us       integer not null,
    report           blob    not null default x''
) strict;

-- By shard these rows are the manifests, and by object the references.
create table tables (
    shard  integer not null,
    node   integer not null,
    serial integer not null,
    body   blob    not null,
    primary key (shard, node, serial)
) strict;
create index tables_by_object on tables (node, serial);
