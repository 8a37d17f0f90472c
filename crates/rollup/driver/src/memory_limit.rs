//! The memory that the machine and the process's control groups allow.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::LazyLock;

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// A quarter of the memory of the machine, or of the process's control group. A host can then run an operator and a
/// verifier, and keep half for their buffers and the page cache.
pub static DEFAULT_STATE_MEMORY_BYTES: LazyLock<usize> = LazyLock::new(|| {
    let membership = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = [read_hard_limit(), read_throttling_limit("/sys/fs/cgroup".as_ref(), &membership)];
    limits.into_iter().flatten().min().and_then(|bytes| usize::try_from(bytes / 4).ok()).unwrap_or(usize::MAX)
});

fn read_hard_limit() -> Option<u64> {
    let mut system = System::new();
    system.refresh_memory();
    let machine_bytes = Some(system.total_memory()).filter(|&bytes| bytes > 0)?;
    let group_limits = sysinfo::get_current_pid().ok().and_then(|pid| {
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
        system.process(pid)?.cgroup_limits()
    });
    Some(group_limits.or_else(|| system.cgroup_limits()).map_or(machine_bytes, |limits| limits.total_memory))
}

/// Returns the lowest `memory.high` of the process's group and its ancestors, which `sysinfo` does not read.
/// `membership` is the text of `/proc/self/cgroup`, and `root` the mount point of the groups.
fn read_throttling_limit(root: &Path, membership: &str) -> Option<u64> {
    let group = Path::new(membership.lines().find_map(|line| line.strip_prefix("0::/"))?);
    // A group without a limit has the value `max`.
    let read_limit = |group| read_to_string(root.join(group).join("memory.high")).ok()?.trim().parse().ok();
    group.ancestors().filter_map(read_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_memory_high_of_a_group_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("system.slice/node.service")).unwrap();
        let set_limit = |group: &str, text: &str| {
            std::fs::write(root.path().join(group).join("memory.high"), text).unwrap();
            read_throttling_limit(root.path(), "1:name=systemd:/other\n0::/system.slice/node.service\n")
        };
        assert_eq!(set_limit("system.slice/node.service", "max\n"), None);
        assert_eq!(set_limit("", "8589934592\n"), Some(8 << 30));
        assert_eq!(set_limit("system.slice/node.service", "1073741824\n"), Some(1 << 30));
        assert_eq!(set_limit("system.slice", "536870912\n"), Some(512 << 20));
    }
}
