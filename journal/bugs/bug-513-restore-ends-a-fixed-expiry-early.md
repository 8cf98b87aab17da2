# Bug 513: a restore leaves out a stream whose fixed expiry has not come

**Found by** an independent check of the inventory. A cluster had begun with its database's clock ahead. `restore --prefix` called a stream expired half an hour early.

**The cause.** An owner judges a fixed expiry by its earliest clock, but a restore went by the cluster's time alone.

**The fix.** A restore allows for the largest lag that the backup's setting records for any clock. It costs no request. If that clock was slow, a stream can be restored and then expire at once.

**The test** is `a_restore_has_a_stream_whose_fixed_expiry_has_passed_only_by_the_databases_clock`.
