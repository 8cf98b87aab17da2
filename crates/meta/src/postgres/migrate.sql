-- Completes the schema of an earlier release, if it can. The names in braces are filled in.
--
-- Either release works with either schema, so the schema's version stays.

do $migrate$
begin
    -- Every other node queues behind these locks, and a dump can withhold them for hours.
    perform set_config('lock_timeout', '100ms', true);
    -- The lock of `identify.sql`.
    perform pg_advisory_xact_lock(x'66726573686574'::bigint);
    if {lacks_replica_identities} then
        {replica_identities}
    end if;
    if {has_earlier_heartbeats} then
        -- An index over rows that were updated in place is withheld from the planner until every older transaction
        -- of the server has ended. A rewritten table has no such rows.
        cluster freshet.heartbeats using heartbeats_pkey;
        {heartbeats}
    end if;
    {make_durable}
exception when insufficient_privilege or raise_exception or lock_not_available then
    -- The role may not change the tables, by its rights or an event trigger, or not now.
end $migrate$;

select {lacks_replica_identities} or {has_earlier_make_durable} or {has_earlier_heartbeats};
