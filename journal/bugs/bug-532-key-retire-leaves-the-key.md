# Bug 532: `key retire` exits with 0, and the key still works

**Found by** the review of `68a9f1c4`, through a symbolic link, and under the umask 077 with nodes of another user.

**The cause.** The command renamed a new file over the old name. That replaced the link and not its target, and lost the mode and the owner. A node that cannot read the file keeps its last keys.

**The fix.** `replace_file` follows links, and copies the owner, the group, the mode and the access list. It refuses a file with hard links, and one that not everybody may read and whose owner it cannot keep. The lock is on the target's folder.

| File that is renamed | Now |
|---|---|
| The trusted keys, by `key new` and `key retire` | `replace_file` |
| An export's notice for 0.1.0 | `replace_file` |
| An export's parts | Unchanged. They are new files. |
| The objects of a bucket in a directory, and a spool's | Unchanged. They are the store's own, and no operator names them. |

| Option | Why not |
|---|---|
| The crate `atomic-write-file` | It does not follow links or copy access lists, and brings a second version of `nix`. `tempfile` does the rest already. |
| Writing in place | It keeps everything, even a mount of the single file. But a crash or a full disk tears the only copy of the keys. |

**What was left.** A container that mounted the file, and not its folder, went on seeing the old one. That is [bug 812](bug-812-mounted-file-kept-a-retired-key.md).

**The tests** are in `crates/freshet/src/replace_file.rs`, and `a_key_is_retired_in_the_file_that_a_link_leads_to_whose_permissions_stay`. None of them covers the owner or an access list.
