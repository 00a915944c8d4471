//! The signals that ask a command to stop, for those that have something to clean up.

use std::io;
use std::process::ExitCode;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Catches them from its creation on, so one that comes between two waits is not lost.
pub struct Interrupts {
    interrupt: Signal,
    terminate: Signal,
    hangup: Signal,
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
            hangup: signal(SignalKind::hangup())?,
        })
    }

    pub async fn next(&mut self) -> Interrupt {
        tokio::select! {
            _ = self.interrupt.recv() => Interrupt::CtrlC,
            _ = self.terminate.recv() => Interrupt::Terminate,
            _ = self.hangup.recv() => Interrupt::Terminate,
        }
    }
}

impl Interrupt {
    pub fn exit_code(self) -> ExitCode {
        ExitCode::from(if self == Interrupt::CtrlC { 130 } else { 143 })
    }
}
