//! Confines processes to some of the runner's cores.

use std::io;

use anyhow::{Context, Result};

/// Lets every thread of the processes `pids` run only on the runner's first `core_count` cores, or with `None` on all.
#[allow(unsafe_code, reason = "the standard library has no CPU affinity")]
pub fn limit_cores(pids: &[u32], core_count: Option<usize>) -> Result<()> {
    // SAFETY: an all-zero `cpu_set_t` is the empty set, and each call gets the size of the set that it points to.
    let cores = unsafe {
        let mut cores: libc::cpu_set_t = std::mem::zeroed();
        if libc::sched_getaffinity(0, size_of_val(&cores), &mut cores) != 0 {
            return Err(io::Error::last_os_error()).context("cannot read the runner's cores");
        }
        let allowed = Vec::from_iter((0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &cores)));
        allowed.into_iter().skip(core_count.unwrap_or(usize::MAX)).for_each(|core| libc::CPU_CLR(core, &mut cores));
        cores
    };
    // A thread that starts during the first pass can inherit the old cores.
    for pid in pids.iter().chain(pids) {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        for thread_id in threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            // SAFETY: the call only reads `cores`, whose size it gets.
            let is_set = unsafe { libc::sched_setaffinity(thread_id, size_of_val(&cores), &cores) } == 0;
            let error = io::Error::last_os_error();
            if !is_set && error.raw_os_error() != Some(libc::ESRCH) {
                return Err(error).with_context(|| format!("cannot set the cores of thread {thread_id}"));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use procfs_core::FromRead;
    use procfs_core::process::Status;

    use super::*;

    #[test]
    fn process_is_confined_and_released() {
        let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
        let read_cores =
            |pid: u32| Status::from_file(format!("/proc/{pid}/status")).unwrap().cpus_allowed_list.unwrap();
        let all_cores = read_cores(child.id());
        limit_cores(&[child.id()], Some(1)).unwrap();
        let confined_cores = read_cores(child.id());
        limit_cores(&[child.id()], None).unwrap();
        let released_cores = read_cores(child.id());
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(matches!(confined_cores[..], [(first, last)] if first == last), "the cores are {confined_cores:?}");
        assert_eq!(released_cores, all_cores);
    }
}
