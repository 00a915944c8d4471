//! A connection that closes as soon as this process dies, so that its followers need not wait for a timeout.
//!
//! Any other closes late. Linux has a dying process's last thread free its memory, which takes about 150 ms for each
//! GiB, and only then let go of the table of descriptors that the threads share. A liveness connection's only descriptor is in
//! the private table of a sleeping thread, which is seldom the last.
#![allow(unsafe_code)]

use socket2::{SockRef, Socket, TcpKeepalive};
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, RawFd};
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::Duration;

const STACK_BYTES: usize = 128 << 10;

/// How often TCP asks whether the other end is still there.
const PROBE: Duration = Duration::from_secs(10);

pub struct Liveness {
    /// Says when the thread has a descriptor of its own, and ends with the thread. Dropped first.
    thread: Receiver<()>,
    /// The descriptor in the shared table, until then.
    shared: Option<Socket>,
}

impl Liveness {
    /// The caller must close `socket`.
    pub fn set(socket: &impl AsFd) -> io::Result<Liveness> {
        let shared = SockRef::from(socket).try_clone()?;
        shared.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE).with_interval(PROBE))?;
        // Or one lost probe would pass for this node's death.
        shared.set_tcp_user_timeout(None)?;
        shared.set_nonblocking(false)?;
        let (number, (tell, thread)) = (shared.as_raw_fd(), channel());
        std::thread::Builder::new().name("liveness".to_owned()).stack_size(STACK_BYTES).spawn(move || {
            // SAFETY: this thread uses no other descriptor.
            if unsafe { keep_only(number) } && tell.send(()).is_ok() {
                // SAFETY: the connection still exists, so `number` was open when it was copied. Nothing else owns the copy.
                let _ = io::copy(&mut unsafe { Socket::from_raw_fd(number) }, &mut io::sink());
            }
        })?;
        Ok(Liveness { thread, shared: Some(shared) })
    }

    /// Must be called now and then. Where the system gives a thread no table of its own, the connection stays an
    /// ordinary one.
    pub fn is_intact(&mut self) -> bool {
        match self.thread.try_recv() {
            Ok(()) => self.shared = None,
            Err(TryRecvError::Disconnected) => return self.shared.is_some(),
            Err(TryRecvError::Empty) => {}
        }
        true
    }
}

/// Gives the calling thread a table of descriptors of its own, with only this one. It must use no other afterwards.
#[cfg(target_os = "linux")]
unsafe fn keep_only(number: RawFd) -> bool {
    // SAFETY: takes no pointer, and makes the table private before it closes anything.
    let close = |first: RawFd, last: RawFd| unsafe {
        libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) == 0
    };
    number > 0 && close(number + 1, RawFd::MAX) && close(0, number - 1)
}

#[cfg(not(target_os = "linux"))]
unsafe fn keep_only(_: RawFd) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    fn eventually(mut holds: impl FnMut() -> bool) {
        let held = (0..30_000).any(|_| {
            std::thread::sleep(Duration::from_millis(1));
            holds()
        });
        assert!(held, "waited in vain");
    }

    #[test]
    fn its_thread_keeps_it_open_and_no_other_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect = || (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
        let ((near, mut far), (other_near, mut other_far)) = (connect(), connect());
        let mut liveness = Liveness::set(&near).unwrap();
        eventually(|| liveness.is_intact() && liveness.shared.is_none());

        drop((near, other_near));
        other_far.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        assert_eq!(other_far.read(&mut [0]).unwrap(), 0);
        far.set_nonblocking(true).unwrap();
        assert_eq!(far.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        drop(far);
        eventually(|| !liveness.is_intact());
    }
}
