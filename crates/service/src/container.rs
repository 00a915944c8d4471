//! Defaults that follow from a container and its limits. [`std::thread::available_parallelism`] already obeys its quota of cores.

use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// For `--memory-mib`. A process may take about twice that in all, and its page cache counts towards the limit too.
pub fn memory_mib() -> u64 {
    let system =
        System::new_with_specifics(RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram()));
    let machine = system.total_memory();
    // The call panics if /proc/meminfo is hidden.
    let limits = (machine > 0).then(|| system.cgroup_limits()).flatten();
    share_mib(limits.map(|limits| limits.total_memory), machine)
}

/// A container ends when its first process does, and takes its `/dev/shm` along.
pub fn ends_with_this_process() -> bool {
    std::process::id() == 1
}

/// A container without a limit shows the machine's memory, which others may need.
fn share_mib(limit: Option<u64>, machine: u64) -> u64 {
    limit.filter(|&limit| limit < machine).map_or(1024, |limit| (limit >> 22).max(16))
}

#[test]
fn a_process_counts_on_a_quarter_of_its_container_and_on_no_share_of_a_machine() {
    let limits = [None, Some(64 << 30), Some(16 << 30), Some(2 << 30), Some(1 << 20)];
    assert_eq!(limits.map(|limit| share_mib(limit, 64 << 30)), [1024, 1024, 4096, 512, 16]);
}
