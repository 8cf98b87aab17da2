# Admission: one bound on memory, and fairness between tenants

`--memory` was a set of bounds that came to more than the whole, and each served whoever asked most.
They are now shares of one table, handed out by memory pools and fair queues that know the tenant.
From `cargo test -p freshet --test security memory:: -- --nocapture`, in peak MiB:

| | `--memory` | Before | Now |
|---|---|---|---|
| 100 unread answers to batches | 160 | 259 | 64 |
| Every pool at once | 256 | 410 | 189 |
