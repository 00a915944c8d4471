//! How many threads a node has, where they run, and at what priority.

use leasehold_proto::wire::{MAX_REACTORS, REACTORS_WITH_META_APART};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::fs;
use std::path::Path;

/// Reactors give up at most one core in this many.
const CORES_FOR_EACH_AVOIDED: u32 = 8;

/// Shards get fewer than half the cores: the rest is for sockets, the WAL, compaction and the kernel's networking.
fn shard_reactors(cores: usize) -> usize {
    // A power of two shares no factor with three, the period in which shards' leaders go round the nodes.
    1 << ((cores - 1) / 2).clamp(1, MAX_REACTORS).ilog2()
}

pub fn reactors(cores: usize) -> usize {
    shard_reactors(cores) + usize::from(shard_reactors(cores) + 1 >= REACTORS_WITH_META_APART)
}

/// With hundreds of clients, their sockets take about as long as the shards. Two cores have none to spare for them.
pub fn io_threads(cores: usize) -> usize {
    cores.saturating_sub(2).min(shard_reactors(cores).max(2))
}

/// For a reactor or an I/O thread. Neither step is needed for a right answer, so each may fail.
pub fn settle_in() {
    let allowed = sched_getaffinity(None).ok();
    if let Some(cores) = allowed.and_then(|allowed| without(allowed, &disk_interrupt_cores(Path::new("/")))) {
        let _ = sched_setaffinity(None, &cores);
    }
    if rlimit::Resource::RTPRIO.get_soft().is_ok_and(|highest| highest > 0) {
        take_real_time_priority();
    }
}

/// The lowest, which the threads that this one starts do not inherit. A reactor then keeps its core when it wakes somebody.
#[allow(unsafe_code)]
fn take_real_time_priority() {
    let policy = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
    // SAFETY: the parameters outlive the call. On Linux, zero names the calling thread.
    if unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 1 }) } != 0 {
        tracing::warn!(error = %std::io::Error::last_os_error(), "a reactor cannot have real-time priority");
    }
}

/// A disk with one queue completes all its writes on one core, and holds up whatever runs there. One with a queue for each
/// core leaves nothing to avoid.
fn without(mut allowed: CpuSet, avoided: &[usize]) -> Option<CpuSet> {
    let before = allowed.count();
    avoided.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| allowed.unset(core));
    ((before - allowed.count()) * CORES_FOR_EACH_AVOIDED <= before).then_some(allowed)
}

/// Of all disks, since a folder may lie on several, under RAID or a container's file system.
fn disk_interrupt_cores(root: &Path) -> Vec<usize> {
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let controller = |disk: fs::DirEntry| {
        disk.path().canonicalize().ok()?.ancestors().map(|device| device.join("msi_irqs")).find(|irqs| irqs.exists())
    };
    let core = |irq: fs::DirEntry| {
        let read = |folder, file| fs::read_to_string(root.join(folder).join(irq.file_name()).join(file)).ok();
        let has_fired = read("sys/kernel/irq", "per_cpu_count")?.trim().split(',').any(|count| count != "0");
        read("proc/irq", "effective_affinity_list")?.trim().parse().ok().filter(|_| has_fired)
    };
    list(&root.join("sys/block")).filter_map(controller).flat_map(|irqs| list(&irqs)).filter_map(core).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_have_under_half_the_cores_and_a_small_node_has_no_io_thread() {
        assert_eq!([1, 4, 5, 13, 32, 256].map(reactors), [1, 1, 2, 5, 9, 17]);
        assert_eq!([1, 2, 3, 4, 13, 32].map(io_threads), [0, 0, 1, 2, 4, 8]);
    }

    #[test]
    fn interrupts_are_avoided_only_where_they_are_few_and_cores_are_many() {
        let left = |cores, avoided: &[usize]| {
            let mut allowed = CpuSet::new();
            (0..cores).for_each(|core| allowed.set(core));
            without(allowed, avoided).map(|set| set.count())
        };
        assert_eq!([left(32, &[31, 31]), left(16, &[3, 31]), left(8, &[])], [Some(31), Some(15), Some(8)]);
        assert_eq!([left(4, &[3]), left(32, &Vec::from_iter(0..32))], [None, None]);
    }

    #[test]
    fn only_a_disks_interrupts_that_have_fired_count() {
        let root = tempfile::tempdir().unwrap();
        let write = |path: String, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        for (device, irq, counts, core) in
            [("disk", 35, "0,0\n", 4), ("disk", 36, "0,9\n", 31), ("net", 38, "7,0\n", 2)]
        {
            write(format!("sys/devices/{device}/msi_irqs/{irq}"), "msix\n");
            write(format!("sys/kernel/irq/{irq}/per_cpu_count"), counts);
            write(format!("proc/irq/{irq}/effective_affinity_list"), &format!("{core}\n"));
        }
        write("sys/devices/disk/virtio1/block/vda/size".into(), "1\n");
        write("sys/block/loop0/size".into(), "0\n");
        std::os::unix::fs::symlink("../devices/disk/virtio1/block/vda", root.path().join("sys/block/vda")).unwrap();
        assert_eq!(disk_interrupt_cores(root.path()), [31]);
    }
}
