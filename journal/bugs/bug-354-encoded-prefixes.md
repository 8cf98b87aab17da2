# Bug 354: a prefix with `é` or `~` was stored percent-encoded

**How it showed.** Found by the review of `72a49042`. An export to `s3://bucket/données` succeeded, and its files were under `donn%C3%A9es`.

**The cause.** `object_store`'s `Path::from` encodes such characters into the key itself.

**The fix.** Such a prefix is refused for a cluster, its backups, an export and `check-store`, unless its encoded form has objects. Then it is used as before, with a warning that names the real place.
Keeping the prefix as given would have moved every such cluster, backup and export to an empty place, and a rolling upgrade would have had two ideas of one log bucket.
A node does not check its log buckets: no other program reads them, and it must start while one is down or empty.

**The test** is `a_prefix_that_would_be_encoded_is_refused_unless_it_is_in_use`, which fails without the fix. The review's script `export_goes_to_another_prefix.py` finds no harm.

**The cost.** With such a prefix, a process lists one page as it starts, and fails if the store does not answer for 60 s.

**A later independent check.** A cluster and backups that 0.2.0 began under encoded prefixes went through a rolling upgrade, a backup, a prune, an erasure and a purge. New prefixes with a percent sign or a carriage return were refused.
