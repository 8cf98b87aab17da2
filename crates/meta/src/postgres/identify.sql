-- Installs the schema once, however many nodes start together. The names in braces are filled in.

do $identify$
begin
    perform set_config('lock_timeout', '8s', true);
    -- Any number would do. This one spells "freshet".
    perform pg_advisory_xact_lock(x'66726573686574'::bigint);
    if not exists (select from pg_tables where schemaname = 'freshet' and tablename = 'cluster') then
        execute $install$ {schema} {guards} {reads} {writes} $install$;
        insert into freshet.cluster values ({version}, {fresh});
    end if;
    perform freshet.make_durable();
end $identify$;

select version || ' ' || encode(identity, 'hex') from freshet.cluster;
