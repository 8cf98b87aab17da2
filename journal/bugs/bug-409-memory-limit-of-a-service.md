# Bug 409: the default `--memory` did not see systemd's `MemoryMax=`

**How it showed.** Found by the review of `72a49042`, by reading. A node in such a service planned for half of the machine, and so would be killed as its caches filled.

**The cause.** `sysinfo` reads only the topmost control group. That is a container's own, but not a service's.

**The fix.** The limit is the least of the machine's memory and the limits of the process's group and its ancestors.

**The test** is `the_limits_of_a_service_and_of_the_groups_above_it_count`, of the new function, on a folder that stands for the groups. It was not run under systemd.

**A later independent check.** Read only. No memory limit was set up.

**A later independent check.** Not tried: the machine has no memory limit, and its control groups were left alone. Reading the fix found nothing.
