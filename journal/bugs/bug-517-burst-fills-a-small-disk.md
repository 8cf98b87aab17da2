# Bug 517: a burst filled a very small disk for good

**How it showed.** An independent check of the inventory found it. Four writers filled a disk of 48 MiB with records of 1 MiB. Deletions then freed nothing, and a restarted node took no create. Disks of 128 and 256 MiB recovered in five runs of five.

**Cause.** Appends were refused once only a quarter of the disk was free, by a measurement that a burst outran. On such a disk, that quarter does not hold the checkpoint of the burst's WAL.

**The fix.** Each write is taken off the free space at once. An append is also refused while the accepted changes may need all of that: twice their size until their checkpoint, and four times until they are durable.

**The cost.** A burst can get 507 on a small disk that has room again after the next checkpoint.

**The test** is `a_burst_leaves_a_very_small_disk_the_room_for_a_restart_and_a_deletion`. With sixteen writers it failed in six runs of six without the fix.
