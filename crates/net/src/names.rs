//! Remembers the addresses that host names have stood for.
//!
//! Invariant: a lookup that fails or hangs takes no address away, and holds up nobody who has one for long.
//!
//! An old address is safe to try, since a hello names the node that is meant and any other refuses it.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a lookup is waited for, if an earlier one has found something.
const HEAD_START: Duration = Duration::from_millis(100);
const BETWEEN_FAILURES: Duration = Duration::from_millis(500);

type Resolver = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Clones share what they know. A name is `host:port`.
#[derive(Clone)]
pub struct Names {
    entries: Arc<Mutex<HashMap<String, Entry>>>,
    resolver: Arc<Resolver>,
}

#[derive(Default)]
struct Entry {
    addresses: Vec<SocketAddr>,
    /// Of the lookup that is under way.
    asked_at: Option<Instant>,
    /// Of the last lookup.
    failure: Option<(Instant, String)>,
}

impl Default for Names {
    fn default() -> Names {
        Names::with_resolver(|name| name.to_socket_addrs().map(Vec::from_iter))
    }
}

impl Names {
    /// It may block.
    pub fn with_resolver(resolver: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Names {
        Names { entries: Arc::default(), resolver: Arc::new(resolver) }
    }

    pub fn known(&self, name: &str) -> Vec<SocketAddr> {
        self.entries.lock().get(name).map(|it| it.addresses.clone()).unwrap_or_default()
    }

    /// The node that was meant has answered there.
    pub fn confirm(&self, name: &str, address: SocketAddr) {
        self.entries.lock().entry(name.to_owned()).or_default().addresses = vec![address];
    }

    /// Looks up those that are new, one after another, so that they are known before an outage.
    pub fn learn<'a>(&self, names: impl Iterator<Item = &'a str>) {
        let mut entries = self.entries.lock();
        let is_new = |name: &&str| name.parse::<SocketAddr>().is_err() && !entries.contains_key(*name);
        let new = Vec::from_iter(names.filter(is_new).map(String::from));
        entries.extend(new.iter().map(|name| (name.clone(), Entry::default())));
        drop(entries);
        if !new.is_empty() {
            // Without a thread they are looked up when they are needed.
            _ = self.in_background(move |names| new.iter().for_each(|name| names.resolve(name)));
        }
    }

    /// Begins a lookup, unless one is under way or has just failed.
    pub fn look_up(&self, name: &str) -> io::Result<()> {
        let mut entries = self.entries.lock();
        let (entry, name) = (entries.entry(name.to_owned()).or_default(), name.to_owned());
        if entry.asked_at.is_none() && entry.failure.as_ref().is_none_or(|(at, _)| at.elapsed() >= BETWEEN_FAILURES) {
            self.in_background(move |names| names.resolve(&name))?;
            entry.asked_at = Some(Instant::now());
        }
        Ok(())
    }

    /// The addresses to try after [`Names::look_up`], or `None` while that is worth waiting for.
    pub fn answer(&self, name: &str) -> Option<io::Result<Vec<SocketAddr>>> {
        let entries = self.entries.lock();
        match entries.get(name)? {
            Entry { asked_at: Some(at), addresses, .. } if addresses.is_empty() || at.elapsed() < HEAD_START => None,
            Entry { failure: Some((_, why)), addresses, .. } if addresses.is_empty() => {
                Some(Err(io::Error::other(&**why)))
            }
            Entry { addresses, .. } => Some(Ok(addresses.clone())),
        }
    }

    fn in_background(&self, work: impl FnOnce(Names) + Send + 'static) -> io::Result<()> {
        let names = self.clone();
        std::thread::Builder::new().name("resolver".to_owned()).spawn(move || work(names)).map(drop)
    }

    fn resolve(&self, name: &str) {
        let found = (self.resolver)(name);
        let mut entries = self.entries.lock();
        let entry = entries.entry(name.to_owned()).or_default();
        let failure = found.map(|found| entry.addresses = found).err().map(|error| error.to_string());
        let had_failed =
            std::mem::replace(&mut entry.failure, failure.clone().map(|why| (Instant::now(), why))).is_some();
        entry.asked_at = None;
        drop(entries);
        match failure {
            Some(error) if !had_failed => {
                tracing::warn!(name, error, "a lookup failed, so any earlier address stays in use")
            }
            None if had_failed => tracing::info!(name, "a lookup succeeded again"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::{Sender, channel};

    /// Each lookup hangs until it is sent its answer.
    fn names() -> (Names, Sender<io::Result<Vec<SocketAddr>>>) {
        let (answers, next) = channel();
        let next = Mutex::new(next);
        (Names::with_resolver(move |_| next.lock().recv().map_err(io::Error::other)?), answers)
    }

    fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
        let looks = (0..60_000).map(|_| look().ok_or_else(|| std::thread::sleep(Duration::from_millis(1))));
        looks.flatten().next().expect("it takes over a minute")
    }

    #[test]
    fn an_address_outlasts_lookups_that_hang_and_fail_until_one_finds_another() {
        let ((names, answers), [old, new]) =
            (names(), [1, 2].map(|port| vec![SocketAddr::from(([127, 0, 0, 1], port))]));
        let dial = || names.look_up("db:1").and_then(|()| eventually(|| names.answer("db:1"))).unwrap();
        answers.send(Ok(old.clone())).unwrap();
        assert_eq!(dial(), old);
        assert!((0..50).all(|_| dial() == old));
        eventually(|| (Arc::strong_count(&names.resolver) == 2).then_some(()));
        answers.send(Err(io::Error::other("no answer"))).unwrap();
        eventually(|| names.entries.lock()["db:1"].failure.clone());
        assert_eq!(dial(), old);
        answers.send(Ok(new.clone())).unwrap();
        eventually(|| (dial() == new).then_some(()));
    }

    #[test]
    fn a_name_that_was_never_found_is_waited_for_and_fails_with_the_reason() {
        let (names, answers) = names();
        names.look_up("db:1").unwrap();
        std::thread::sleep(2 * HEAD_START);
        assert!(names.answer("db:1").is_none());
        answers.send(Err(io::Error::other("no such host"))).unwrap();
        assert_eq!(eventually(|| names.answer("db:1")).unwrap_err().to_string(), "no such host");
    }
}
