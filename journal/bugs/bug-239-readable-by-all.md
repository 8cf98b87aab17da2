# Bug 239: every user of the machine could read the data

**How it showed.** With the usual umask, `freshet-data/` and a directory of backups were readable by all, with every record and the peers' secret. Tokens made no difference.

**The fix** makes folders with mode 0700, and files with 0600, since their folder may have been there before. The SQLite file is made before SQLite opens it, which then gives its other files the same mode.
An export's folder gets 0700 too. Its files follow the umask, so that a folder which was made for sharing stays shared.

Setting the process's umask would have taken one line, but would also have hidden the public keys and shared exports. Existing files keep their modes, since an operator may have chosen them.

**The cost.** A backup of a directory must run as the nodes' user.

**The test** is `no_other_user_may_read_the_data_or_the_backups`.
