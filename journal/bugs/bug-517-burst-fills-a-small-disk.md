# Bug 517: a burst fills a very small disk for good

**Open.**

**How it showed.** An independent check of the inventory found it. Four writers filled a disk of 48 MiB with records of 1 MiB. Deletions then freed nothing, and a restarted node took no create. Disks of 128 and 256 MiB recovered in five runs of five.

**Cause.** Appends are refused once only a quarter of the disk is free. On such a disk, that does not hold the checkpoint of a burst's WAL.

**No fix was tried.** The headroom could grow by the WAL's bytes that are in no checkpoint yet, as they are admitted.

**It has no test.** The burst must outrun the node's measurements of free space, which one writer did in only one run of two.
