-- The writes. A guarded one returns a position in the log, 'refused' or 'behind'.
--
-- Each statement in these functions takes a new snapshot, so what is read after a lock was granted
-- includes all that its last holder did. Locks are taken in one order: an epoch, its tables, its
-- heartbeat, the log.

-- The log only grows, so this needs no lock.
create function freshet.log_end() returns bigint language plpgsql as $$
begin
    return (select last from freshet.log);
end $$;

-- `Fingerprint::after`, in SQL.
create function freshet.fingerprint(_before integer, _command bytea)
returns integer immutable language sql as $$
    select ('x' || left(encode(sha256(int4send(_before) || _command), 'hex'), 8))::bit(32)::integer
$$;

create function freshet.append(_command bytea) returns bigint language plpgsql as $$
declare
    _log freshet.log;
begin
    update freshet.log set last = last + 1, fingerprint = freshet.fingerprint(fingerprint, _command)
    returning * into strict _log;
    insert into freshet.commands values (_log.last, _log.fingerprint, _command);
    return _log.last;
end $$;

create function freshet.add_tables(_rows freshet.tables[]) returns void language plpgsql as $$
declare
    _row freshet.tables;
begin
    foreach _row in array _rows loop
        insert into freshet.tables values (_row.*)
        on conflict (shard, node, serial) do update set body = excluded.body;
    end loop;
end $$;

create function freshet.save_snapshot(
    _at bigint, _fingerprint integer, _map bytea, _drop_through bigint
) returns void language plpgsql as $$
begin
    perform freshet.make_durable();
    update freshet.snapshot set at = _at, map = _map, dropped = greatest(dropped, _drop_through)
    where at <= _at
        and _fingerprint = (select fingerprint from freshet.commands where position = _at);
    if found then
        delete from freshet.commands where position <= _drop_through;
    end if;
end $$;

create function freshet.pair(_after bigint, _incarnation bigint, _generation bigint, _body bytea)
returns void language plpgsql as $$
begin
    perform freshet.make_durable();
    update freshet.pairing set generation = _generation, body = _body
    where generation = _after and freshet.incarnation() = _incarnation;
end $$;

create function freshet.replace(
    _identity bytea, _generation bigint, _pairing bytea, _position bigint, _map bytea,
    _tables freshet.tables[]
) returns void language plpgsql as $$
begin
    perform freshet.make_durable();
    -- Every other write waits, and then finds its epoch gone.
    lock table freshet.epochs, freshet.tables, freshet.heartbeats, freshet.log in exclusive mode;
    update freshet.log set last = _position, fingerprint = 0 where last < _position;
    if not found then return; end if;
    delete from freshet.epochs;
    delete from freshet.tables;
    delete from freshet.heartbeats;
    update freshet.snapshot set at = _position, dropped = _position, map = _map;
    delete from freshet.commands;
    update freshet.cluster set identity = _identity;
    update freshet.pairing set generation = _generation, body = _pairing;
    perform freshet.add_tables(_tables);
end $$;

create function freshet.propose(_seen bigint, _command bytea)
returns text language plpgsql as $$
begin
    perform freshet.make_durable();
    if freshet.log_end() < _seen then return 'behind'; end if;
    return freshet.append(_command);
end $$;

create function freshet.join(_seen bigint, _nonce bigint, _command bytea)
returns text language plpgsql as $$
declare
    _node bigint;
begin
    perform freshet.make_durable();
    if freshet.log_end() < _seen then return 'behind'; end if;
    -- Two attempts with one nonce take turns here. This keeps to the order of locks, since only
    -- new rows are written afterwards.
    perform from freshet.log for update;
    select node into _node from freshet.epochs where nonce = _nonce;
    if not found then
        _node := freshet.append(_command);
        insert into freshet.epochs (node, nonce) values (_node, _nonce);
        insert into freshet.heartbeats values (_node, clock_timestamp(), '');
    end if;
    return _node;
end $$;

create function freshet.commit(
    _seen bigint, _node bigint, _number bigint, _trim bigint, _floor bigint,
    _remove freshet.table_key[], _add freshet.tables[], _command bytea
) returns text language plpgsql as $$
declare
    _epoch freshet.epochs;
    _key   freshet.table_key;
begin
    perform freshet.make_durable();
    if freshet.log_end() < _seen then return 'behind'; end if;
    select * into _epoch from freshet.epochs where node = _node for update;
    if not found or _epoch.sealed or _epoch.commits > _number then return 'refused'; end if;
    if _epoch.commits = _number then return freshet.log_end(); end if;
    if _epoch.commits < _number - 1 then return 'behind'; end if;

    update freshet.epochs set commits = _number, trim = _trim, floor = _floor where node = _node;
    foreach _key in array _remove loop
        delete from freshet.tables
        where shard = _key.shard and node = _key.node and serial = _key.serial;
    end loop;
    perform freshet.add_tables(_add);
    if _command is null then return freshet.log_end(); end if;
    return freshet.append(_command);
end $$;

create function freshet.seal(_seen bigint, _node bigint, _command bytea)
returns text language plpgsql as $$
declare
    _position bigint;
begin
    perform freshet.make_durable();
    if freshet.log_end() < _seen then return 'behind'; end if;
    perform from freshet.epochs where node = _node and not sealed for update;
    if not found then return 'refused'; end if;
    _position := freshet.append(_command);
    update freshet.epochs
    set sealed = true, seal_fingerprint = (select fingerprint from freshet.log) where node = _node;
    return _position;
end $$;

-- The count of commits settles the rest of the row.
create function freshet.finish(
    _seen bigint, _node bigint, _seal_fingerprint integer, _commits bigint,
    _add freshet.tables[], _command bytea
) returns text language plpgsql as $$
declare
    _epoch freshet.epochs;
begin
    perform freshet.make_durable();
    if freshet.log_end() < _seen then return 'behind'; end if;
    select * into _epoch from freshet.epochs where node = _node and sealed for update;
    if not found then return 'refused'; end if;
    if _epoch.seal_fingerprint <> _seal_fingerprint or _epoch.commits <> _commits then
        return 'behind';
    end if;
    delete from freshet.epochs where node = _node;
    perform freshet.add_tables(_add);
    delete from freshet.heartbeats where node = _node;
    return freshet.append(_command);
end $$;
