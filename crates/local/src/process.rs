//! Child processes that never outlive their parent.
//!
//! Invariant: a child is killed when its [`Process`] is dropped, and on Linux also when the parent is killed.
//!
//! The kernel ties that signal to the *thread* that forked, so every child is forked by one thread that never ends.

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use std::io;
use std::process::{Child, Command, ExitStatus};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

type Order = (Command, Sender<io::Result<Child>>);

static FORKER: LazyLock<Sender<Order>> = LazyLock::new(|| {
    let (orders, inbox) = channel::<Order>();
    std::thread::spawn(move || {
        for (mut command, answer) in inbox {
            #[cfg(target_os = "linux")]
            die_with_parent(&mut command);
            answer.send(command.spawn()).expect("the caller waits for its child");
        }
    });
    orders
});

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn die_with_parent(command: &mut Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};
    use std::os::unix::process::CommandExt;

    // When a shell exits, the groups that it started are orphaned, and a paused process in one gets SIGHUP.
    // A group of its own is not orphaned while this process lives.
    command.process_group(0);
    let parent = getpid();
    // SAFETY: the closure makes two system calls and allocates nothing, which is allowed between fork and exec.
    unsafe {
        command.pre_exec(move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        });
    }
}

/// A child process. Signalling one that has ended does nothing.
#[derive(Debug)]
pub struct Process {
    /// For its pipes and its exit status.
    pub child: Child,
}

impl Process {
    pub fn spawn(command: Command) -> io::Result<Process> {
        let (answer, child) = channel();
        FORKER.send((command, answer)).expect("the forking thread never ends");
        Ok(Process { child: child.recv().expect("the forking thread answers")? })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// `None` while it runs or is paused.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// SIGKILL. Returns once the process is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.child.wait();
    }

    /// SIGSTOP.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
    }

    /// On a busy machine, its threads run on for a while after [`Process::pause`].
    pub fn wait_until_paused(&mut self) {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        if self.exit_status().is_none() {
            let _ = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), options));
        }
    }

    /// SIGCONT.
    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// SIGTERM. Returns at once.
    pub fn terminate(&mut self) {
        self.signal(Signal::TERM);
    }

    /// SIGUSR1, which tells a node that its machine is shutting down. Returns at once.
    pub fn shut_down(&mut self) {
        self.signal(Signal::USR1);
    }

    /// `None` if it still runs after `patience`.
    pub fn wait(&mut self, patience: Duration) -> Option<ExitStatus> {
        let deadline = Instant::now() + patience;
        while self.exit_status().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        self.exit_status()
    }

    fn signal(&mut self, signal: Signal) {
        // Until a child has been waited for, no other process can have its id.
        if self.exit_status().is_none() {
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and system time of all threads.
    pub cpu: Duration,
    /// Resident now.
    pub memory_bytes: u64,
}

/// What a process has used. Zero if there is no such process.
pub fn usage(pid: u32) -> Usage {
    let (pid, mut system) = (sysinfo::Pid::from_u32(pid), System::new());
    let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, wanted);
    system.process(pid).map_or_else(Usage::default, |process| Usage {
        cpu: Duration::from_millis(process.accumulated_cpu_time()),
        memory_bytes: process.memory(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_outlives_the_thread_that_asked_for_it_but_not_its_handle() {
        let mut command = Command::new("sleep");
        command.arg("60");
        let mut process = std::thread::spawn(|| Process::spawn(command).unwrap()).join().unwrap();
        assert_eq!(process.wait(Duration::from_millis(100)), None);
        let pid = process.pid();
        assert!(usage(pid).memory_bytes > 0);
        drop(process);
        assert_eq!(usage(pid), Usage::default());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_child_is_not_in_the_process_group_that_a_shell_can_orphan() {
        let mut command = Command::new("sleep");
        command.arg("60");
        let process = Process::spawn(command).unwrap();
        let pid = Pid::from_child(&process.child);
        assert_eq!(rustix::process::getpgid(Some(pid)).unwrap(), pid);
    }
}
