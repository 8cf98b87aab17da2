-- Completes the schema of an earlier release, if it can. The names in braces are filled in.
--
-- Either release works with either schema, so the schema's version stays.

do $migrate$
begin
    -- Every other node queues behind these locks, and a dump can withhold them for hours.
    perform set_config('lock_timeout', '100ms', true);
    {replica_identities}
exception when insufficient_privilege or raise_exception or lock_not_available then
    -- The role may not change the tables, by its rights or an event trigger, or not now.
end $migrate$;

select {is_outdated};
