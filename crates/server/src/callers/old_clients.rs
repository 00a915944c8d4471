//! The clients that stand in the way of `leasehold finalize`.

use leasehold_proto::OldClient;
use leasehold_proto::format::NEWEST;
use leasehold_proto::limits::MAX_LEASE_MS;
use leasehold_proto::wire::{Hello, Purpose};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard};

const MAX_LISTED: usize = 100;
/// With more in all, those that fall silent are forgotten at once.
const MAX_KEPT: usize = 10_000;
const SILENCE_MICROS: u64 = MAX_LEASE_MS as u64 * 1_000;

#[derive(Default)]
pub struct OldClients(Mutex<BTreeMap<OldClient, Presence>>);

#[derive(Default)]
struct Presence {
    connections: usize,
    /// If it has none.
    kept_until: u64,
}

impl OldClients {
    /// Returns the client if it is old. [`OldClients::closed`] must then follow.
    pub fn connected(&self, host: IpAddr, hello: Hello) -> Option<Box<OldClient>> {
        let Hello { node: None, name, purpose, build, .. } = hello else { return None };
        let client = (build.format < NEWEST).then_some(OldClient { host, name, purpose, build, is_silent: false })?;
        self.lock().entry(client.clone()).or_default().connections += 1;
        Some(client.into())
    }

    /// The connections of a process that has ended are closed or reset, and do not time out.
    pub fn closed(&self, client: &OldClient, why: ErrorKind, now: u64) {
        let mut all = self.lock();
        let is_cut_off =
            matches!(why, ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable);
        let kept_until = match client.purpose {
            _ if all.len() > MAX_KEPT => 0,
            _ if is_cut_off => now + SILENCE_MICROS,
            Purpose::Operator => now + OldClient::COMMAND_KEPT_MS * 1_000,
            Purpose::Application | Purpose::Gateway => 0,
        };
        let presence = all.get_mut(client).expect("it was connected");
        *presence = Presence { connections: presence.connections - 1, kept_until };
    }

    pub fn sweep(&self, now: u64) {
        self.lock().retain(|_, presence| presence.connections > 0 || now < presence.kept_until);
    }

    pub fn list(&self, now: u64) -> Vec<OldClient> {
        self.sweep(now);
        let all = self.lock();
        let those = |is_silent| {
            let matching = all.iter().filter(move |(_, presence)| is_silent == (presence.connections == 0));
            matching.map(move |(client, _)| OldClient { is_silent, ..client.clone() })
        };
        those(false).chain(those(true)).take(MAX_LISTED).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<OldClient, Presence>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::Build;
    use leasehold_proto::wire::Lane;

    fn connect(clients: &OldClients, node: Option<u64>, format: u8) -> Option<Box<OldClient>> {
        let hello = Hello { build: Build { format, ..Build::own() }, ..Hello::new(0, node, Lane::Work) };
        clients.connected([127, 0, 0, 1].into(), hello)
    }

    fn silences(clients: &OldClients, now: u64) -> Vec<bool> {
        clients.list(now).iter().map(|client| client.is_silent).collect()
    }

    #[test]
    fn an_old_client_is_listed_once_until_its_last_connection_closes() {
        let clients = OldClients::default();
        assert_eq!((connect(&clients, None, NEWEST), connect(&clients, Some(2), NEWEST - 1)), (None, None));
        for client in [(); 2].map(|()| connect(&clients, None, NEWEST - 1).unwrap()) {
            assert_eq!(silences(&clients, 0), [false]);
            clients.closed(&client, ErrorKind::UnexpectedEof, 0);
        }
        assert_eq!(clients.list(0), []);
    }

    #[test]
    fn one_that_is_cut_off_is_listed_for_as_long_as_it_may_have_a_lease() {
        let clients = OldClients::default();
        clients.closed(&connect(&clients, None, NEWEST - 1).unwrap(), ErrorKind::TimedOut, 1);
        assert_eq!(silences(&clients, SILENCE_MICROS), [true]);
        assert_eq!(clients.list(SILENCE_MICROS + 1), []);
    }
}
