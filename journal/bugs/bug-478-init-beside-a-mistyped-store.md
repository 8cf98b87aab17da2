# Bug 478: `init` approved a used database beside a mistyped store

**Found by** an independent test of [bug 304's fix](bug-304-missing-data.md).

**How it showed.** `freshet init` succeeded, and said to start the nodes on the mistyped store. They then refused it.

**The cause.** A database with an identity ended the command, before it had looked at the bucket.

**The fix.** It makes the check of the pairing that a starting node makes. That costs one GET.

**The test** is `an_init_refuses_a_used_database_beside_another_store`.
