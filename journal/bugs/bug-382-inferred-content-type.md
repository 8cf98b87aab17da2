# Bug 382: one interrupted export in JSON lines blocked that export for good

**How it showed.** Found by the review of `72a49042`, on SeaweedFS. After an export had been killed between its commit and the naming of its file, every later run failed.

**The cause.** Uploads to S3 named no `Content-Type`, so the store inferred one. A read refuses text that says so, as a proxy's notice, and so refused the staged file.

**The fix.** Every upload is `application/octet-stream`.

**The test** is `every_upload_names_its_type`, which fails without the fix. The review's script `export_is_stuck_on_a_store_that_names_types.py` finds no harm.

**The cost** is one header in each PUT. A file that 0.2.0 has staged keeps its type, so an export that is stuck already needs that file uploaded again with this type.

**An independent trial** of the first fix. The reproducer passes. On real SeaweedFS and Ceph, the store check, a failover, an export, backups and a purge all work with typed uploads.
