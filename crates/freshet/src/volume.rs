//! Keeps a node from creating a SQLite database where a volume should have been mounted.
//!
//! If the bucket is on that volume too, both look unused, and the node would serve an empty cluster.

use std::fs;
use std::path::Path;

use anyhow::bail;

use crate::bucket_name::resolve;

/// Fails if `sql` names a new SQLite file on a volume that `/etc/fstab` lists, and that is not mounted.
pub fn check_is_mounted(sql: &str) -> anyhow::Result<()> {
    let Some(file) = freshet_meta::sqlite_path(sql) else { return Ok(()) };
    let file = resolve(file.as_ref())?;
    if !file.exists()
        && let Ok(expected) = fs::read_to_string("/etc/fstab")
        && let Ok(mounted) = fs::read_to_string("/proc/self/mounts")
        && let Some(volume) = missing_volume(&file, &expected, &mounted)
    {
        bail!(
            "--sql is in {volume}, which /etc/fstab lists but which is not mounted; mount it, or \
             this node would create a new, empty cluster"
        );
    }
    Ok(())
}

/// A mount point above `file` that is in the table `expected`, and not in the table `mounted`.
fn missing_volume(file: &Path, expected: &str, mounted: &str) -> Option<String> {
    let is_mounted = |point: &Path| mount_points(mounted).any(|it| point == Path::new(&it));
    let mut above = mount_points(expected).filter(|point| point != "/" && file.starts_with(point));
    above.find(|point| !is_mounted(point.as_ref()))
}

/// The second column of a table in the format of fstab(5).
fn mount_points(table: &str) -> impl Iterator<Item = String> {
    let rows = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    rows.filter_map(|row| Some(row.split_whitespace().nth(1)?.replace("\\040", " ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_refused_only_below_a_listed_volume_that_is_not_mounted() {
        let expected = "/dev/a / ext4\n# /dev/b /old ext4\n/dev/c /my\\040data/ xfs nofail\n";
        let missing = |file, mounted| missing_volume(Path::new(file), expected, mounted);
        assert_eq!(missing("/my data/freshet/meta.db", ""), Some("/my data/".to_owned()));
        assert_eq!(missing("/my data/freshet/meta.db", "/dev/c /my\\040data xfs rw 0 0"), None);
        assert_eq!(missing("/my database/meta.db", ""), None);
        assert_eq!(missing("/old/meta.db", ""), None);
    }
}
