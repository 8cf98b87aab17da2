# Bug 363: erased names stay in SQLite's files

**Found by** the review of `72a49042`. After a confirmed purge, erased names were still in `meta.db-wal`.

**The cause.** A table's row has the name of its first stream, and SQLite leaves deleted rows in free pages and in its write-ahead file.

**The fix.** Before a purge is confirmed, `Database::scrub` vacuums the file and truncates the write-ahead file. `secure_delete` would not have cleared what earlier releases left.

**The cost.** Each purge rewrites the database, and its other writes wait meanwhile. A program that holds a read of the file open holds the purge up. PostgreSQL's files are still the operator's to clear.

**The test** is `an_erased_name_has_left_sqlites_files_once_a_purge_is_confirmed`.
The review's script `erased_name_stays_in_sqlites_files.py` gives 0.

**An independent trial** of the first fix. The script gives 0.
