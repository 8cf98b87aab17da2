-- Makes this transaction end only when all that it wrote *or read* is on disk, and on the synchronous
-- standby if there is one. A commit can be visible without being on the standby: after its wait was
-- cancelled, or the primary restarted. Any later commit waits for it, the log being sequential.
create or replace function freshet.make_durable() returns void language plpgsql set jit = off as $$
declare
    _barrier tid;
    _stuck integer[];
begin
    perform freshet.require_primary();
    if current_setting('synchronous_commit') <> 'remote_apply' then
        perform set_config('synchronous_commit', 'on', true);
    end if;
    -- A session does not notice that its client has given up, and no client waits longer than this.
    perform set_config('lock_timeout', '8s', true);
    if current_setting('synchronous_standby_names') = '' then return; end if;

    -- A wait for the standby has no timeout, and holds a connection until the standby is back. So once
    -- one is stuck, others are refused. Only the sessions that have come through this function count:
    -- another application's may be waiting for more, such as for the standby to apply its commit.
    select array_agg(pid) into _stuck from pg_stat_get_activity(null)
    where wait_event = 'SyncRep' and query_start < clock_timestamp() - interval '0.5 s';
    if _stuck is not null and exists (
        select from pg_locks join pg_database on pg_database.oid = database
        where pid = any(_stuck) and datname = current_database() and relation = 'freshet.barriers'::regclass
    ) then
        raise 'commits are waiting for the synchronous standby';
    end if;
    -- Only a warning tells the client that its wait was cancelled.
    perform set_config('client_min_messages', 'warning', true);
    -- Only a transaction that has written something waits.
    insert into freshet.barriers default values returning ctid into _barrier;
    delete from freshet.barriers where ctid = _barrier;
end $$;
