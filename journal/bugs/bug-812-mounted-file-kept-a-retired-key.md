# Bug 812: a container that mounted the file of keys went on trusting a retired key

**Found by** reading, as the remainder of [bug 532](bug-532-key-retire-leaves-the-key.md).

**The cause.** A mount of a single file holds on to that file, and `key retire` renamed another over its name.

| Option | Verdict |
|---|---|
| Nodes report their keys, and the command checks them | The command needs no cluster today, and would only warn. |
| Write the new contents to the old file too | It works once. The second change reaches only the second file. |
| Write in place | A crash tears the only copy. |
| **Let the name lead to a draft while the file is written, and then to the file again** | Chosen. The name always has whole contents, and the file stays the same. |

A node that reads through its mount at that moment may find torn contents. It ignores those, and reads again. Hard links now follow too, so their refusal is gone.
At first every replaced file was written so. But an export's folder may be on a file system without hard links, and its hard links may be backups.

**The cost.** Two more syncs. The user must own the file or be allowed to write it, and its file system must have hard links.
A crash between the two renames leaves the name with the draft, so mounts must then be made again.

**The tests** are `a_mount_of_the_file_shows_every_change`, in which an open file stands for the mount, and `every_hard_link_to_a_file_shows_its_change`. No container was run.
