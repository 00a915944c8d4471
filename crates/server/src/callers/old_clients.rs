//! The connected clients that stand in the way of `leasehold finalize`.

use leasehold_proto::OldClient;
use leasehold_proto::format::NEWEST;
use leasehold_proto::wire::Hello;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

const MAX_LISTED: usize = 100;

/// Each of a client's connections shares its entry.
#[derive(Default)]
pub struct OldClients(Mutex<BTreeSet<Arc<OldClient>>>);

impl OldClients {
    /// If the hello is an old client's, that is listed for as long as the result is kept.
    pub fn note(&self, host: IpAddr, hello: Hello) -> Option<Arc<OldClient>> {
        let Hello { node: None, name, purpose, build, .. } = hello else { return None };
        let client = (build.format < NEWEST).then(|| Arc::new(OldClient { host, name, purpose, build }))?;
        let mut all = self.lock();
        all.insert(client.clone());
        all.get(&client).cloned()
    }

    pub fn forget_closed(&self) {
        self.lock().retain(|client| Arc::strong_count(client) > 1);
    }

    pub fn list(&self) -> Vec<OldClient> {
        self.forget_closed();
        self.lock().iter().take(MAX_LISTED).map(|client| OldClient::clone(client)).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<Arc<OldClient>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::Build;
    use leasehold_proto::wire::Lane;

    #[test]
    fn an_old_client_is_listed_once_until_its_last_connection_closes() {
        let clients = OldClients::default();
        let connect = |node, format| {
            let hello = Hello { build: Build { format, ..Build::own() }, ..Hello::new(0, node, Lane::Work) };
            clients.note([127, 0, 0, 1].into(), hello)
        };
        assert_eq!((connect(None, NEWEST), connect(Some(2), NEWEST - 1)), (None, None));
        for connection in [connect(None, NEWEST - 1), connect(None, NEWEST - 1)] {
            assert_eq!(clients.list().len(), 1);
            drop(connection);
        }
        assert_eq!(clients.list(), []);
    }
}
