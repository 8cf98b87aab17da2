-- The heartbeats, at a cost that does not depend on what else the server does.
--
-- A writer replaces its heartbeat for each batch, and one open transaction on the server keeps all of those versions.
-- With the time in the key, the live version is the node's last entry in the index. So every statement finds a
-- heartbeat by `order by at desc limit 1`, and none passes the dead ones. The planner counts only live rows, and
-- would as soon sort them, so it is told not to.

alter table freshet.heartbeats drop constraint if exists heartbeats_pkey, add primary key (node, at);

create or replace function freshet.beat(_node bigint, _report bytea)
returns void language plpgsql set jit = off as $$
begin
    perform set_config('enable_sort', 'off', true), set_config('enable_seqscan', 'off', true);
    perform set_config('synchronous_commit', 'off', true);
    update freshet.heartbeats set at = clock_timestamp(), report = _report
    where ctid = (select ctid from freshet.heartbeats where node = _node order by at desc limit 1);
end $$;

create or replace function freshet.survey() returns table (_node bigint, _age_us bigint, _report bytea)
stable language plpgsql set jit = off as $$
begin
    perform set_config('enable_sort', 'off', true), set_config('enable_seqscan', 'off', true);
    perform freshet.require_primary();
    return query
        select node, abs(extract(epoch from clock_timestamp() - at) * 1e6)::bigint, report
        from freshet.epochs, lateral (
            select at, report from freshet.heartbeats where node = epochs.node order by at desc limit 1
        ) as heartbeat
        order by node;
end $$;
