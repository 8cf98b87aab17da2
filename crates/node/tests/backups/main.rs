//! Tests of whole nodes on a paused clock, one situation at a time: backups, restores, rebuilds, erasures, and copies of the bucket or the database.

mod backups;
mod conflicts;
mod copies;
mod database_witness;
mod eras;
mod erased_in_backups;
mod erasure;
mod erasure_floods;
mod fingerprints;
mod indistinguishable;
mod late_objects;
mod late_uploads;
mod later_wals;
mod lives;
mod packs;
mod pairing;
mod rebuild;
mod restore_model;
mod restored_streams;
mod rollbacks;
mod roots;
mod skipped_numbers;
mod snapshots;
mod versions;
