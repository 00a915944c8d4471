//! Admission control: finds the share of new work to refuse, so that a queue stays short. A node has a controller for
//! the calls that wait in it, and a coordinator one for those that wait on the way.
//!
//! Invariant: it refuses nothing until it has been made strict, and a load that leaves the wait under [`Aim::busy`]
//! ends that.
//!
//! The share that it admits grows while the wait is under its aim and shrinks while it is over, each in proportion to
//! itself, so it behaves alike at twice the capacity and at twenty times. A wait well over the aim cuts it further at
//! once. The aim is shortest when much is refused anyway: then a longer queue would gain little, and slow all who pass.

use crate::shed::Shed;

/// Times are in microseconds.
pub struct Aim {
    /// The wait that it aims at while it admits nearly all.
    pub busy: u64,
    /// The same while it admits half or less.
    pub swamped: u64,
    /// At this much over its aim it refuses all.
    pub span: u64,
    /// The time in which the admitted share grows by a factor of e, while nothing waits.
    pub pace: u64,
    /// It stops being strict once it has refused nothing for this long.
    pub calm: u64,
    /// The share that it admits at first.
    pub start: f64,
}

/// A smaller share would take too long to grow back.
const LEAST_ADMITTED: f64 = 0.02;

#[derive(Default)]
pub struct Controller(Option<Strict>);

struct Strict {
    /// The share that it admits while the wait is no longer than its aim.
    admits: f64,
    shed: Shed,
    adjusted_at: u64,
    refused_at: u64,
}

impl Controller {
    pub fn make_strict(&mut self, aim: &Aim, now: u64) {
        self.0.get_or_insert(Strict { admits: aim.start, shed: Shed::NONE, adjusted_at: now, refused_at: now });
    }

    pub fn is_strict(&self) -> bool {
        self.0.is_some()
    }

    pub fn shed(&self) -> Shed {
        self.0.as_ref().map_or(Shed::NONE, |strict| strict.shed)
    }

    /// Takes the wait since it was last adjusted.
    pub fn adjust(&mut self, aim: &Aim, now: u64, wait: u64) {
        let Some(Strict { admits, shed, adjusted_at, refused_at }) = &mut self.0 else { return };
        let (wait, elapsed) = (wait as f64, (now - std::mem::replace(adjusted_at, now)) as f64);
        let target = aim.swamped as f64 + (aim.busy - aim.swamped) as f64 * (2.0 * *admits - 1.0).max(0.0);
        let room = (1.0 - (wait - target) / aim.span as f64).clamp(0.0, 1.0);
        // A cut that lasts becomes part of the share. But with no room at all, the queue is of the past.
        let error = (target - wait) / (target + wait) - 2.0 * (1.0 - room);
        let step = room * error * (elapsed / aim.pace as f64).min(0.5);
        *admits = (*admits * (1.0 + step)).clamp(LEAST_ADMITTED, 1.0);
        *shed = Shed::of(1.0 - *admits * room);
        if *shed > Shed::NONE {
            *refused_at = now;
        } else if now - *refused_at > aim.calm {
            self.0 = None;
        }
    }
}
