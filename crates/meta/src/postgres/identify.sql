-- Installs the schema once, however many nodes start together. The names in braces are filled in.

do $identify$
declare
    _function regprocedure;
begin
    perform set_config('lock_timeout', '8s', true);
    -- Any number would do. This one spells "freshet".
    perform pg_advisory_xact_lock(x'66726573686574'::bigint);
    if not exists (select from pg_tables where schemaname = 'freshet' and tablename = 'cluster') then
        if current_setting('server_version_num')::integer < 120000 then
            raise 'this is PostgreSQL %; use 12 or later', current_setting('server_version');
        end if;
        -- Even `if not exists` would need the right to create schemas.
        if to_regnamespace('freshet') is null then create schema freshet; end if;
        execute $install$ {schema} {replica_identities} {guards} {make_durable} {reads} {writes} {heartbeats} $install$;
        -- The planner takes a table that it has not analysed for a thousand rows, so it would have a
        -- join of two tables of one row compiled by LLVM, at up to half a second for each call.
        for _function in
            select pg_proc.oid from pg_proc join pg_language on pg_language.oid = prolang
            where pronamespace = 'freshet'::regnamespace and lanname = 'plpgsql'
        loop
            execute format('alter function %s set jit = off', _function);
        end loop;
        insert into freshet.cluster values ({version}, {fresh});
    end if;
    perform freshet.make_durable();
end $identify$;

select version || ' ' || encode(identity, 'hex') from freshet.cluster;
