-- Reads the database's lineage. The name in braces is filled in.
--
-- Two servers from one image give the same OIDs to what they restore from a dump. So the lineage also has a
-- random number, in the comment of a type, beside that type's OID. A restore gives the type an OID among those
-- of the dump's objects, and so not that of one that was created after them. The type is then made anew.

do $lineage$
declare
    _type oid;
begin
    perform freshet.make_durable();
    -- The lock of `identify.sql`.
    perform pg_advisory_xact_lock(x'66726573686574'::bigint);
    select oid into _type from pg_type where typnamespace = 'freshet'::regnamespace and typname = 'lineage';
    if obj_description(_type, 'pg_type') like _type || '/%' then return; end if;
    drop type if exists freshet.lineage;
    create type freshet.lineage as enum ();
    execute format(
        'comment on type freshet.lineage is %L', to_regtype('freshet.lineage')::oid || '/' || md5(random() || ' ' || clock_timestamp())
    );
exception when insufficient_privilege or raise_exception then
    -- The rest of the lineage must do for a role that may not change the schema, by its rights or an event trigger.
end $lineage$;

select hashtextextended(concat_ws(
    '/', {server}, oid, 'freshet.cluster'::regclass::oid, (
        select obj_description(oid, 'pg_type') from pg_type
        where typnamespace = 'freshet'::regnamespace and typname = 'lineage'
    )
), 0)
from pg_database where datname = current_database();
