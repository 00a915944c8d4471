//! A client's own two threads.
//!
//! Invariant: they belong to one client, and end with it. So nothing is left of a failed start, and a forked child
//! inherits nothing that its own clients need.

use rand::distr::{Distribution, StandardUniform};
use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Once};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

#[derive(Clone)]
pub(crate) struct Threads {
    /// Opens connections, and runs the [engines](crate::engine) while the application does not.
    pub work: Handle,
    /// For the heartbeats' connections and the watchdog. None of its tasks may step a coordinator, or wait for one.
    pub pulse: Handle,
    pub process: Process,
    /// Both run until the last clone is dropped.
    _stop: Arc<[oneshot::Sender<()>; 2]>,
}

impl Threads {
    pub async fn start() -> io::Result<Threads> {
        let ((work, stop_work), (pulse, stop_pulse)) = (start("leasehold").await?, start("leasehold-pulse").await?);
        Ok(Threads { work, pulse, process: Process::this(), _stop: Arc::new([stop_work, stop_pulse]) })
    }

    #[cfg(test)]
    pub fn of(work: &Handle, pulse: &Handle) -> Threads {
        let _stop = Arc::new([(); 2].map(|()| oneshot::channel().0));
        Threads { work: work.clone(), pulse: pulse.clone(), process: Process::this(), _stop }
    }
}

/// The thread builds its own runtime, since an async caller could not drop one.
async fn start(name: &str) -> io::Result<(Handle, oneshot::Sender<()>)> {
    let ((built, handle), (stop, stopped)) = (oneshot::channel(), oneshot::channel());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        match Builder::new_current_thread().thread_name("leasehold").enable_all().build() {
            Ok(runtime) => {
                _ = built.send(Ok(runtime.handle().clone()));
                _ = runtime.block_on(stopped);
            }
            Err(error) => _ = built.send(Err(error)),
        }
    })?;
    Ok((handle.await.map_err(io::Error::other)??, stop))
}

/// Tells a process from its forked children, without a system call.
#[derive(Clone, Copy)]
pub(crate) struct Process(u32);

static FORKS: AtomicU32 = AtomicU32::new(0);

impl Process {
    #[allow(unsafe_code)]
    fn this() -> Process {
        extern "C" fn count() {
            FORKS.fetch_add(1, Relaxed);
        }
        static COUNTING: Once = Once::new();
        // SAFETY: the handler only adds to an atomic, which a child may do at once.
        COUNTING.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(count)) });
        Process(FORKS.load(Relaxed))
    }

    /// The caller is a child, which shares that process's sockets but has none of its threads.
    pub fn is_ancestor(self) -> bool {
        self.0 != FORKS.load(Relaxed)
    }
}

/// Forked children would all draw the same numbers from the generator of the thread that forked.
pub(crate) fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    thread_local!(static SEEDED_IN: Cell<Option<Process>> = const { Cell::new(None) });
    if SEEDED_IN.replace(Some(Process::this())).is_none_or(Process::is_ancestor) {
        rand::rng().reseed().expect("the system gives random numbers");
    }
    rand::random()
}
