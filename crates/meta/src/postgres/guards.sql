-- What keeps a node from acting on anything that a failover of the database could take back.

-- A standby's data may be old, and would pass for a database that has lost history. Each statement
-- checks, because a pooler can move an open connection to another server.
create function freshet.require_primary() returns void language plpgsql as $$
begin
    if current_setting('transaction_read_only')::boolean then
        raise 'this server is read-only, so it is not the primary';
    end if;
end $$;
