-- What keeps a node from acting on anything that a failover of the database could take back.

-- A standby's data may be old, and would pass for a database that has lost history. Each statement
-- checks, because a pooler can move an open connection to another server.
create function freshet.require_primary() returns void language plpgsql as $$
begin
    if current_setting('transaction_read_only')::boolean then
        raise 'this server is read-only, so it is not the primary';
    end if;
end $$;

-- Makes this transaction end only when all that it wrote *or read* is on disk, and on the synchronous
-- standby if there is one. A commit can be visible without being on the standby: after its wait was
-- cancelled, or the primary restarted. Any later commit waits for it, the log being sequential.
create function freshet.make_durable() returns void language plpgsql as $$
declare
    _barrier tid;
begin
    perform freshet.require_primary();
    if current_setting('synchronous_commit') <> 'remote_apply' then
        perform set_config('synchronous_commit', 'on', true);
    end if;
    -- A session does not notice that its client has given up, and no client waits longer than this.
    perform set_config('lock_timeout', '8s', true);
    if current_setting('synchronous_standby_names') = '' then return; end if;

    -- A wait for the standby has no timeout, and holds a connection until the standby is back. So once
    -- one is stuck, others are refused.
    if exists (
        select from pg_stat_get_activity(null)
        where wait_event = 'SyncRep' and query_start < clock_timestamp() - interval '0.5 s'
    ) then
        raise 'commits are waiting for the synchronous standby';
    end if;
    -- Only a warning tells the client that its wait was cancelled.
    perform set_config('client_min_messages', 'warning', true);
    -- Only a transaction that has written something waits.
    insert into freshet.barriers default values returning ctid into _barrier;
    delete from freshet.barriers where ctid = _barrier;
end $$;
