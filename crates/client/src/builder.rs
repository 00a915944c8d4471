//! A client's settings, and its first contact with the cluster.

use crate::dial::Dialer;
use crate::driver::micros;
use crate::pool::Pool;
use crate::runtime::Threads;
use crate::{Client, Error, Result, TxnOptions};
use leasehold_coordinator::{Config, Memory};
use leasehold_net::parse_address;
use leasehold_proto::wire::{Purpose, STALL};
use leasehold_proto::{CLUSTER_VARIABLE, ClusterMap, ClusterName, META, Request, Response, WrongName, limits};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const ASK_AGAIN: Duration = Duration::from_millis(100);
const DEFAULT_HANG_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_HANG_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct ClientBuilder {
    pub(crate) name: String,
    pub(crate) lease: Duration,
    pub(crate) lock_wait: Duration,
    pub(crate) max_hold: Option<Duration>,
    pub(crate) timeout: Duration,
    pub(crate) hang_timeout: Option<Duration>,
    pub(crate) log_slow: Option<Duration>,
    pub(crate) check_lease: bool,
    pub(crate) cluster: Option<String>,
    pub(crate) routes: Vec<(String, String)>,
    pub(crate) tls: Option<PathBuf>,
    pub(crate) loaded_tls: Option<leasehold_net::Tls>,
    pub(crate) purpose: Purpose,
    pub(crate) memory: Option<Arc<Memory>>,
}

impl Default for ClientBuilder {
    fn default() -> ClientBuilder {
        ClientBuilder {
            name: String::new(),
            lease: Duration::from_millis(limits::DEFAULT_LEASE_MS.into()),
            lock_wait: Duration::from_secs(30),
            max_hold: None,
            timeout: Duration::from_secs(10),
            hang_timeout: None,
            log_slow: None,
            check_lease: true,
            cluster: None,
            routes: Vec::new(),
            tls: None,
            loaded_tls: None,
            purpose: Purpose::Application,
            memory: None,
        }
    }
}

impl ClientBuilder {
    /// The name that operators see beside this client's locks.
    pub fn name(self, name: impl Into<String>) -> Self {
        ClientBuilder { name: name.into(), ..self }
    }

    /// How long locks outlive this client's last renewal: from 2 s to 10 min, 5 s by default.
    pub fn lease(self, lease: Duration) -> Self {
        ClientBuilder { lease, ..self }
    }

    /// How long a lock call waits in line: 30 s by default.
    pub fn lock_wait(self, lock_wait: Duration) -> Self {
        ClientBuilder { lock_wait, ..self }
    }

    /// A transaction is rolled back this long after its first lock request, however alive it is. There is no limit by default.
    pub fn max_hold(self, max_hold: Duration) -> Self {
        ClientBuilder { max_hold: Some(max_hold), ..self }
    }

    /// How long connecting, or any call, may go without an answer: 10 s by default.
    pub fn timeout(self, timeout: Duration) -> Self {
        ClientBuilder { timeout, ..self }
    }

    /// A lease is no longer renewed once its transaction's runtime has run no task for this long. It is at least
    /// 100 ms. The default is 30 s, or the client's lease if that is longer.
    pub fn hang_timeout(self, hang_timeout: Duration) -> Self {
        ClientBuilder { hang_timeout: Some(hang_timeout), ..self }
    }

    /// Logs a `tracing` warning for each transaction that lasts this long. By default none is logged.
    pub fn log_slow(self, limit: Duration) -> Self {
        ClientBuilder { log_slow: Some(limit), ..self }
    }

    /// Uses only the cluster of this name, as `leasehold status` shows it. It is needed once an unsafe recovery has renamed
    /// the cluster. This wins over `LEASEHOLD_CLUSTER`, and an empty name means none.
    pub fn cluster(self, name: impl Into<String>) -> Self {
        ClientBuilder { cluster: Some(name.into()), ..self }
    }

    /// Dials `actual` in place of `advertised`. This wins over `LEASEHOLD_ROUTES`.
    pub fn route(mut self, advertised: impl Into<String>, actual: impl Into<String>) -> Self {
        self.routes.push((advertised.into(), actual.into()));
        self
    }

    /// Uses mutual TLS, with a folder that `leasehold certs` wrote. This wins over `LEASEHOLD_TLS`, and an empty path means none.
    pub fn tls(self, dir: impl Into<PathBuf>) -> Self {
        ClientBuilder { tls: Some(dir.into()), ..self }
    }

    /// In place of a folder.
    #[doc(hidden)]
    pub fn loaded_tls(self, loaded_tls: Option<leasehold_net::Tls>) -> Self {
        ClientBuilder { loaded_tls, ..self.tls("") }
    }

    /// Asks for the room that nodes keep for gateways or operators.
    #[doc(hidden)]
    pub fn purpose(self, purpose: Purpose) -> Self {
        ClientBuilder { purpose, ..self }
    }

    /// For a gateway: bounds what this builder's clients have resumed, locked and read, together.
    #[doc(hidden)]
    pub fn gateway_memory(self, bytes: usize) -> Self {
        ClientBuilder { memory: Some(Memory::of_gateway(bytes).into()), ..self }
    }

    /// Fetches the cluster map from whichever endpoint (`host:port`) answers first.
    pub async fn connect(self, endpoints: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Client> {
        TxnOptions::default().resolve(&self).check()?;
        let hang_timeout = self.hang_timeout.unwrap_or(DEFAULT_HANG_TIMEOUT.max(self.lease));
        if hang_timeout < MIN_HANG_TIMEOUT {
            return Err(Error::Invalid(format!("hang_timeout must be at least {MIN_HANG_TIMEOUT:?}")));
        }
        let name = self.cluster.clone().or(std::env::var_os(CLUSTER_VARIABLE).map(|it| it.to_string_lossy().into()));
        let parse =
            |text: String| text.parse().map_err(|error| Error::Invalid(format!("the cluster {text:?}: {error}")));
        let name = name.filter(|text| !text.is_empty()).map(parse).transpose()?;
        let dialer = Arc::new(Dialer::new(&self)?);
        let address = |text: &str| parse_address(text).map_err(|error| Error::Invalid(format!("{text:?}: {error}")));
        let endpoints: Vec<_> =
            endpoints.into_iter().map(|endpoint| address(endpoint.as_ref())).collect::<Result<_>>()?;
        let cannot_start = |error| Error::Unavailable(format!("the client cannot start: {error}"));
        let threads = Threads::start().await.map_err(cannot_start)?;
        let search = threads.work.spawn(first_map(dialer.clone(), endpoints.clone(), name, self.timeout));
        let map = AbortOnDropHandle::new(search).await.map_err(|error| cannot_start(error.into()))??;
        let memory = self.memory.clone().unwrap_or_default();
        let config = Config {
            timeout: micros(self.timeout),
            hang_timeout: micros(hang_timeout),
            check_lease: self.check_lease,
            memory,
            ..Config::new(0)
        };
        let pool = Pool::start(config, map, dialer, endpoints, threads, hang_timeout).map_err(cannot_start)?;
        Ok(Client::new(pool, self))
    }
}

async fn first_map(
    dialer: Arc<Dialer>,
    endpoints: Vec<String>,
    name: Option<ClusterName>,
    limit: Duration,
) -> Result<ClusterMap> {
    if endpoints.is_empty() {
        return Err(Error::Invalid("no endpoint was given".into()));
    }
    let mut failures: Vec<String> = endpoints.iter().map(|endpoint| format!("{endpoint}: no answer")).collect();
    let (mut asking, mut lasting) = (JoinSet::new(), None);
    let ask = |asking: &mut JoinSet<_>, index: usize, delay: Duration| {
        let (dialer, address) = (dialer.clone(), endpoints[index].clone());
        asking.spawn(async move {
            sleep(delay).await;
            let began = Instant::now();
            (index, dialer.call(&address, META, Request::Map).await, began.elapsed())
        });
    };
    (0..endpoints.len()).for_each(|index| ask(&mut asking, index, Duration::ZERO));
    let search = async {
        while let Some(Ok((index, answer, took))) = asking.join_next().await {
            match answer {
                Ok(Response::Map(Some(map))) => match map.check_name(name) {
                    Ok(()) => return Some(map),
                    // It may be about to hear of the recovery.
                    Err(missed @ WrongName::Missed(_)) => {
                        failures[index] = format!("{}: {missed}", endpoints[index]);
                        ask(&mut asking, index, ASK_AGAIN);
                    }
                    Err(renamed @ WrongName::Renamed(_)) => {
                        lasting = Some(Error::Incompatible(renamed.to_string()));
                        return None;
                    }
                    Err(other) => lasting = Some(Error::Incompatible(format!("{}: {other}", endpoints[index]))),
                },
                Ok(_) => {
                    failures[index] = format!("{}: the node is in no cluster yet", endpoints[index]);
                    ask(&mut asking, index, ASK_AGAIN);
                }
                Err(Error::Unavailable(why)) => {
                    failures[index] = why;
                    // The link may only be slow, and the next dial takes over what this one has begun.
                    if took >= STALL && lasting.is_none() {
                        ask(&mut asking, index, Duration::ZERO);
                    }
                }
                Err(error) => lasting = Some(error),
            }
        }
        None
    };
    let found = timeout(limit, search).await.ok().flatten();
    found.ok_or_else(|| lasting.unwrap_or_else(|| Error::Unavailable(failures.join("; "))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::wire::{self, Hello, Lane};
    use leasehold_proto::{Issued, Notice, Reply};
    use tokio::io::AsyncWriteExt;

    /// Each connection is answered only once the next has come.
    #[tokio::test]
    async fn the_first_contact_waits_for_a_slow_link() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let map = ClusterMap::new(1, vec![(address.clone(), String::new())], 1, 1, 600_000).unwrap();
        let (response, mut answer) = (Response::Map(Some(map)), Vec::new());
        let reply = Reply {
            id: 1,
            group: META,
            term: 1,
            clock: 1,
            issued: Issued::default(),
            recoveries: Default::default(),
            ways: None,
            response,
        };
        answer.extend(Hello::new(1, Some(1), Lane::Work).frame());
        wire::encode(&Notice::Reply(reply), &mut answer);
        tokio::spawn(async move {
            let mut sockets = Vec::<tokio::net::TcpStream>::new();
            while let Ok((next, _)) = listener.accept().await {
                if let Some(earlier) = sockets.last_mut() {
                    _ = earlier.write_all(&answer).await;
                }
                sockets.push(next);
            }
        });
        let dialer = Arc::new(Dialer::new(&Client::builder()).unwrap());
        first_map(dialer, vec![address], None, Duration::from_secs(600)).await.unwrap();
    }
}
