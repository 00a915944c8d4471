//! The signals that ask a command to stop, for those that have something to clean up.
//!
//! Invariant: a hangup never stops a service, and stops a command only if it was not started under `nohup`.

use std::io;
use std::process::ExitCode;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Catches them from its creation on, so one that comes between two waits is not lost.
pub struct Interrupts {
    interrupt: Signal,
    terminate: Signal,
    /// `None` leaves it ignored, for child processes too.
    hangup: Option<Signal>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Interrupt {
    CtrlC,
    Terminate,
}

impl Interrupts {
    pub fn catch() -> io::Result<Interrupts> {
        Ok(Interrupts {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: (!ignores_hangup()).then(|| signal(SignalKind::hangup())).transpose()?,
        })
    }

    /// A signal that has once been caught stays caught, though nobody listens.
    pub fn for_service() -> io::Result<Interrupts> {
        Ok(Interrupts { hangup: None, ..Interrupts::catch()? })
    }

    pub async fn next(&mut self) -> Interrupt {
        tokio::select! {
            _ = self.interrupt.recv() => Interrupt::CtrlC,
            _ = self.terminate.recv() => Interrupt::Terminate,
            Some(()) = async { self.hangup.as_mut()?.recv().await } => Interrupt::Terminate,
        }
    }
}

impl Interrupt {
    pub fn exit_code(self) -> ExitCode {
        self.status().into()
    }

    pub fn status(self) -> u8 {
        if self == Interrupt::CtrlC { 130 } else { 143 }
    }
}

/// `nohup` sets it to be ignored, which catching it would undo.
fn ignores_hangup() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (SignalKind::hangup().as_raw_value() - 1) & 1 == 1)
}
