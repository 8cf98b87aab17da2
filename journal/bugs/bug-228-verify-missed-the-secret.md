# Bug 228: `backup verify` passed a damaged secret

**How it showed.** Found by a trial that attacked the fix of [bug 219](bug-219-public-secret.md). The command said that every checksum holds, while each `restore --prefix` failed on `backup-secret`.

**The cause.** It did not read the new object. **The fix** reads it, which costs one GET. One that ends too early counts as a torn upload, and the next backup replaces it.

**The test** is `a_check_of_a_backup_finds_damage_in_what_names_its_cluster`, which now has this object too, and fails without the fix.
