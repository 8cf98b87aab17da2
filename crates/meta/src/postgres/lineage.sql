-- Reads the database's lineage. The names in braces are filled in.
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

select case when hashtextextended(place, 0) = {recorded} then hashtextextended(place, 0)
    else hashtextextended(concat_ws('/', place, number), 0) end
from (
    select concat_ws('/', {server}, oid, 'freshet.cluster'::regclass::oid) as place, (
        -- A number that came with a dump tells nothing, and goes once the role may replace it.
        select obj_description(oid, 'pg_type') from pg_type
        where typnamespace = 'freshet'::regnamespace and typname = 'lineage'
        and obj_description(oid, 'pg_type') like oid || '/%'
    ) as number
    from pg_database where datname = current_database()
) as parts;
