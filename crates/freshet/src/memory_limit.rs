//! How much memory this process may use: the machine's, or less in a container or a service of systemd.

use std::fs::read_to_string;
use std::path::Path;

use sysinfo::System;

pub fn memory_limit_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    let memberships = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let of_groups = limits_of_groups(&memberships, Path::new("/sys/fs/cgroup"));
    of_groups.into_iter().fold(system.total_memory(), u64::min)
}

/// The limits of the process's control group, and of each group above it. `sysinfo` reads only the topmost,
/// which has a container's limit but not a service's.
fn limits_of_groups(memberships: &str, mount: &Path) -> Vec<u64> {
    let mut limits = Vec::new();
    for (controllers, group) in
        memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"))
    {
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            // Version 1 has a tree for each controller.
            _ if controllers.contains("memory") => (mount.join("memory"), "memory.limit_in_bytes"),
            _ => continue,
        };
        let limit =
            |group| read_to_string(root.join(group).join(file)).ok()?.trim().parse::<u64>().ok();
        limits.extend(Path::new(group).ancestors().filter_map(limit));
    }
    limits
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn the_limits_of_a_service_and_of_the_groups_above_it_count() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("memory.max", "900\n"),
            ("system.slice/memory.max", "max\n"),
            ("system.slice/freshet.service/memory.max", "500\n"),
            ("memory/memory.limit_in_bytes", "700\n"),
        ] {
            let path = mount.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        let limits = |memberships| limits_of_groups(memberships, mount.path());
        assert_eq!(limits("0::/system.slice/freshet.service\n"), [500, 900]);
        assert_eq!(limits("0::/\n"), [900]);
        assert_eq!(limits("5:cpu:/docker/1\n4:memory:/docker/1\n"), [700]);
    }
}
