-- The reads. All statements of a stable function see the snapshot of the query that called it.

-- A physical restore or a failover brings a server that started at another time. A logical restore
-- inserts the cluster's row anew, which is otherwise never written again. A database that is made
-- with another as its template has the same of both, and differs in its OID.
create function freshet.incarnation() returns bigint stable language plpgsql as $$
begin
    return (
        select hashtextextended(concat_ws(
            '/', extract(epoch from pg_postmaster_start_time()), cluster.xmin, pg_database.oid
        ), 0)
        from freshet.cluster, pg_database where datname = current_database()
    );
end $$;

create function freshet.catch_up(
    _after bigint,
    out _end bigint, out _fingerprint integer, out _snapshot bytea, out _commands bytea[],
    out _generation bigint
) stable language plpgsql as $$
begin
    select last, fingerprint, generation into strict _end, _fingerprint, _generation
    from freshet.log, freshet.pairing;
    _commands := '{}';
    if _end = _after then perform freshet.require_primary(); else perform freshet.make_durable(); end if;
    if _end <= _after then return; end if;

    if _after < (select dropped from freshet.snapshot) then
        select at, map into strict _after, _snapshot from freshet.snapshot;
    end if;
    _commands := array(
        select command from freshet.commands where position > _after order by position
    );
end $$;

-- One epoch's row, or all of them for null; the tables of some shards, of some objects, or all.
-- The first column says what each row is.
create function freshet.ledger(
    _node bigint, _all_tables boolean, _shards bigint[], _nodes bigint[], _serials bigint[]
) returns table (kind text, numbers bigint[], is_sealed boolean, bytes bytea)
stable language plpgsql as $$
begin
    perform freshet.make_durable();
    return query
        select 'end', array[last, fingerprint, freshet.incarnation()], null::boolean, pairing.body
        from freshet.log, freshet.pairing;
    return query
        select 'epoch', array[node, commits, trim, floor, seal_fingerprint], sealed, null::bytea
        from freshet.epochs
        where node between coalesce(_node, 0) and coalesce(_node, 9223372036854775807)
        order by node;
    return query
        select 'table', array[shard, node, serial], null::boolean, body from (
            select * from freshet.tables where _all_tables
            union all
            select * from freshet.tables where shard = any (_shards)
            union all
            select * from freshet.tables
            where (node, serial) in (select * from unnest(_nodes, _serials))
        ) as wanted;
end $$;
