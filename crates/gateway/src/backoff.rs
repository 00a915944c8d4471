//! Has a connection's pings reach the application within a second of the end of a cut that loses packets.
//!
//! Invariant: TCP gives up no connection sooner than the longest lease that it has carried.
//!
//! TCP doubles its wait after each lost retransmission, so a ping could wait as long again as the cut lasted. A lease
//! would survive only a cut of half its length, and a call only one of half its timeout. Linux can cap that wait since
//! 6.15. But it gives up after 15 tries, which then come sooner. A user timeout lifts that limit for retransmissions,
//! and not for the probes that it sends while the peer's window is closed or the route is gone. So while those go
//! unanswered, the cap grows with the lease.

use std::os::fd::RawFd;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// Linux takes no lower cap.
const CAP_MS: u32 = 1_000;
/// This many unanswered probes leave [`LAST_PROBES`], even if they are noticed one late.
const FIRST_PROBES: u8 = 6;
const LAST_PROBES: u32 = 8;

#[derive(Default)]
pub struct Backoff {
    cap_ms: Option<u32>,
    /// For counting the probes. Only a lease that they would not outlast needs that.
    looks: Option<Interval>,
}

impl Backoff {
    /// Wakes the task when it is next due. A socket that refuses works all the same, and only recovers later.
    pub fn tune(&mut self, cx: &mut Context<'_>, socket: RawFd, lease_ms: u32) {
        let mut cap_ms = self.cap_ms.unwrap_or(CAP_MS);
        if lease_ms / LAST_PROBES > CAP_MS {
            let looks = self.looks.get_or_insert_with(|| {
                let mut looks = interval(Duration::from_millis(CAP_MS.into()));
                looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
                looks
            });
            while looks.poll_tick(cx).is_ready() {
                let has_many = tcp::unanswered_probes(socket).is_none_or(|probes| probes >= FIRST_PROBES);
                cap_ms = if has_many { lease_ms / LAST_PROBES } else { CAP_MS };
            }
        }
        if lease_ms > 0 && self.cap_ms.replace(cap_ms) != Some(cap_ms) {
            tcp::cap(socket, cap_ms);
        }
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod tcp {
    use super::RawFd;
    use libc::{IPPROTO_TCP, c_int, socklen_t};

    pub const RTO_MAX_MS: c_int = 44;

    pub fn cap(socket: RawFd, cap_ms: u32) {
        for (option, value) in [(libc::TCP_USER_TIMEOUT, leasehold::limits::MAX_LEASE_MS), (RTO_MAX_MS, cap_ms)] {
            let size = size_of_val(&value) as socklen_t;
            // SAFETY: the pointer and the size are those of `value`.
            if unsafe { libc::setsockopt(socket, IPPROTO_TCP, option, (&raw const value).cast(), size) } != 0 {
                return;
            }
        }
    }

    pub fn unanswered_probes(socket: RawFd) -> Option<u8> {
        Some(first_bytes(socket, libc::TCP_INFO)?[std::mem::offset_of!(libc::tcp_info, tcpi_probes)])
    }

    pub fn first_bytes(socket: RawFd, option: c_int) -> Option<[u8; 4]> {
        let mut value = [0; 4];
        let mut size = size_of_val(&value) as socklen_t;
        // SAFETY: the pointer and the size are those of `value`.
        (unsafe { libc::getsockopt(socket, IPPROTO_TCP, option, (&raw mut value).cast(), &mut size) } == 0)
            .then_some(value)
    }
}

#[cfg(not(target_os = "linux"))]
mod tcp {
    use super::RawFd;

    pub fn cap(_: RawFd, _: u32) {}

    pub fn unanswered_probes(_: RawFd) -> Option<u8> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use socket2::{SockFilter, SockRef};
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;
    use std::task::Poll;

    #[tokio::test]
    async fn the_cap_is_a_second_however_long_the_lease_unless_probes_go_unanswered() {
        const DEAF: SockFilter = SockFilter::new(0x06, 0, 0, 0);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let application = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, mut backoff) = (listener.accept().unwrap().0, Backoff::default());
        let fd = socket.as_raw_fd();
        let cap_ms = || tcp::first_bytes(fd, tcp::RTO_MAX_MS).map(u32::from_ne_bytes);
        if cap_ms().is_none() {
            return eprintln!("skipped: this kernel cannot cap TCP's backoff");
        }
        let mut reaches = async |wanted| {
            let reached = std::future::poll_fn(|cx| {
                backoff.tune(cx, fd, 80_000);
                if cap_ms() == Some(wanted) { Poll::Ready(()) } else { Poll::Pending }
            });
            tokio::time::timeout(Duration::from_secs(60), reached).await.expect("the cap stays as it was");
        };
        reaches(1_000).await;

        // A write times out only once the application's window has closed.
        socket.set_write_timeout(Some(Duration::from_millis(300))).unwrap();
        while socket.write(&[0; 1 << 16]).is_ok() {}
        SockRef::from(&application).attach_filter(&[DEAF]).unwrap();
        reaches(10_000).await;
    }
}
