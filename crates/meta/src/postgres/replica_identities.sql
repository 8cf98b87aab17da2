-- PostgreSQL refuses to update or delete the rows of a published table that has neither a key nor this.
-- A publication of all tables, as for a blue-green upgrade, includes Freshet's.

alter table freshet.barriers replica identity full;
alter table freshet.cluster  replica identity full;
alter table freshet.log      replica identity full;
alter table freshet.pairing  replica identity full;
alter table freshet.snapshot replica identity full;
