//! A blocking connection to one node, one call at a time, for tools that create and watch clusters.

use crate::timed_socket::TimedSocket;
use crate::{Credential, Tls, explain, withdrawn};
use leasehold_proto::wire::{self, Hello, Lane, Purpose};
use leasehold_proto::{
    Call, ClusterMap, Digest, Format, GroupId, META, NodeId, NodeStatus, Notice, ReplicaStatus, Request, Response, Role,
};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::mpsc::channel;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// So many nodes at a time are asked, again and again, whether they serve.
const POLLED_AT_ONCE: usize = 32;

trait Stream: Read + Write + Send {
    fn socket(&mut self) -> &mut TimedSocket;
}

impl Stream for TimedSocket {
    fn socket(&mut self) -> &mut TimedSocket {
        self
    }
}

impl Stream for rustls::StreamOwned<rustls::ClientConnection, TimedSocket> {
    fn socket(&mut self) -> &mut TimedSocket {
        &mut self.sock
    }
}

pub struct Session {
    stream: Box<dyn Stream>,
    /// The node's certificate.
    pub credential: Option<Arc<Credential>>,
    /// The cluster's, as the node had it when it answered.
    pub format: Format,
    /// Of the node's map, as of its last reply. An operator's tool works with any node, so it repeats that in its calls.
    pub recoveries: Digest,
    received: Vec<u8>,
    last_id: u64,
}

impl Session {
    /// Connects and exchanges hellos, with whichever of the name's addresses answers first. Connecting, greeting and
    /// each call may take `timeout`. Looking the name up takes as long as the resolver allows.
    pub fn open(address: &str, tls: Option<&Tls>, timeout: Duration) -> io::Result<Session> {
        Session::open_any(address.to_socket_addrs()?, tls, timeout)
    }

    fn open_any(
        targets: impl Iterator<Item = SocketAddr>,
        tls: Option<&Tls>,
        timeout: Duration,
    ) -> io::Result<Session> {
        let (report, attempts) = channel();
        for target in targets {
            let (report, tls) = (report.clone(), tls.cloned());
            std::thread::Builder::new()
                .spawn(move || report.send(Session::open_at(target, tls.as_ref(), timeout)).is_ok())?;
        }
        drop(report);
        let mut failure = ErrorKind::AddrNotAvailable.into();
        for attempt in attempts {
            match attempt {
                Ok(session) => return Ok(session),
                Err(error) => failure = most_telling(failure, explain(error)),
            }
        }
        Err(failure)
    }

    fn open_at(target: SocketAddr, tls: Option<&Tls>, timeout: Duration) -> io::Result<Session> {
        let stream = TcpStream::connect_timeout(&target, timeout)?;
        stream.set_nodelay(true)?;
        let stream = TimedSocket::new(stream, timeout);
        let Some(tls) = tls else { return Session::greet(Box::new(stream), None) };
        let connection = rustls::ClientConnection::new(tls.client_config(), Tls::server_name());
        let mut stream = rustls::StreamOwned::new(connection.map_err(io::Error::other)?, stream);
        stream.flush()?;
        let credential = tls.credential(&stream.conn).ok_or_else(withdrawn)?;
        Session::greet(Box::new(stream), Some(credential))
    }

    fn greet(stream: Box<dyn Stream>, credential: Option<Arc<Credential>>) -> io::Result<Session> {
        let mut session =
            Session { stream, credential, format: 0, recoveries: Digest::default(), received: Vec::new(), last_id: 0 };
        let hello = Hello { purpose: Purpose::Operator, ..Hello::new(0, None, Lane::Work) };
        session.send(&hello.frame())?;
        let theirs = session.receive(|bytes| Ok(Hello::decode(bytes)?))?;
        theirs.check(&hello)?;
        session.format = theirs.format;
        Ok(session)
    }

    /// The first reply to `request`.
    pub fn call(&mut self, group: GroupId, request: Request) -> io::Result<Response> {
        self.exchange(Call::new(0, group, request))
    }

    /// Gives the call its number.
    pub fn exchange(&mut self, mut call: Call) -> io::Result<Response> {
        let response = self.attempt(&mut call)?;
        let is_refused = call.recoveries != self.recoveries && matches!(response, Response::NotLeader { .. });
        if is_refused { self.attempt(&mut call) } else { Ok(response) }
    }

    fn attempt(&mut self, call: &mut Call) -> io::Result<Response> {
        self.stream.socket().restart();
        self.last_id += 1;
        (call.id, call.recoveries) = (self.last_id, self.recoveries);
        let mut frame = Vec::new();
        wire::encode(call, &mut frame);
        self.send(&frame)?;
        loop {
            match self.receive(|bytes| wire::decode(bytes).map_err(io::Error::other))? {
                Notice::Reply(reply) if reply.id == self.last_id => {
                    self.recoveries = reply.recoveries;
                    return Ok(reply.response);
                }
                _ => {}
            }
        }
    }

    /// `None` if the node is in no cluster yet.
    pub fn map(&mut self) -> io::Result<Option<ClusterMap>> {
        match self.call(META, Request::Map)? {
            Response::Map(map) => Ok(map),
            _ => Err(io::Error::other("the node did not answer with its map")),
        }
    }

    pub fn status(&mut self) -> io::Result<NodeStatus> {
        match self.call(META, Request::Status)? {
            Response::Status(status) => Ok(*status),
            _ => Err(io::Error::other("the node did not answer with its status")),
        }
    }

    /// Lets an empty node join this cluster. One whose build has no such command joins any that dials it.
    pub fn admit(&mut self, status: &NodeStatus, cluster: leasehold_proto::ClusterName) -> io::Result<()> {
        if status.build.format < 8 {
            return Ok(());
        }
        let command = leasehold_proto::Command::Admit(leasehold_proto::format::New(cluster));
        match self.call(META, Request::Command(command.into()))? {
            Response::Done => Ok(()),
            Response::Invalid(why) | Response::Forbidden(leasehold_proto::format::New(why)) => {
                Err(io::Error::other(why))
            }
            other => Err(io::Error::other(format!("the node answered {other:?}"))),
        }
    }

    /// Who leads `group`, as far as this node knows.
    pub fn leader(&mut self, group: GroupId) -> io::Result<Option<NodeId>> {
        match self.call(group, Request::Probe)? {
            Response::Leader { leader, .. } => Ok(leader),
            _ => Ok(None),
        }
    }

    fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        if self.credential.as_ref().is_some_and(|credential| credential.is_withdrawn()) {
            return Err(withdrawn());
        }
        self.stream.write_all(frame)
    }

    fn receive<T>(&mut self, decode: impl Fn(&[u8]) -> io::Result<Option<(T, usize)>>) -> io::Result<T> {
        loop {
            if let Some((message, used)) = decode(&self.received)? {
                self.received.drain(..used);
                return Ok(message);
            }
            let mut chunk = [0; 16 << 10];
            match self.stream.read(&mut chunk) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the node closed the connection")),
                Ok(count) => self.received.extend_from_slice(&chunk[..count]),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}

/// Of two addresses' failures, the one to report: what a node said tells more than a silence.
pub fn most_telling(earlier: io::Error, later: io::Error) -> io::Error {
    if earlier.kind() == ErrorKind::InvalidData { earlier } else { later }
}

/// One thread for each node, so that all the timeouts run together.
pub fn in_parallel<T: Send, R: Send>(items: impl IntoIterator<Item = T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("asking a node does not panic")).collect()
    })
}

/// Waits until these nodes are in one cluster, every replica on them has a leader, and timestamps are handed out.
pub fn wait_until_serving(addresses: &[String], tls: Option<&Tls>, patience: Duration) -> io::Result<()> {
    let deadline = Instant::now() + patience;
    let cluster = OnceLock::new();
    let wait_for = |address: &String| loop {
        let Err(error) = check_serving(address, tls, &cluster) else { return Ok(()) };
        if Instant::now() >= deadline || error.kind() == ErrorKind::InvalidData {
            return Err(io::Error::new(error.kind(), format!("{address} does not serve: {error}")));
        }
        std::thread::sleep(Duration::from_millis(20));
    };
    // The first says which cluster is meant.
    let Some((first, others)) = addresses.split_first() else { return Ok(()) };
    wait_for(first)?;
    let shares = others.chunks(addresses.len().div_ceil(POLLED_AT_ONCE));
    in_parallel(shares, |share| share.iter().try_for_each(wait_for)).into_iter().collect()
}

fn check_serving(address: &str, tls: Option<&Tls>, cluster: &OnceLock<u64>) -> io::Result<()> {
    let mut session = Session::open(address, tls, Duration::from_secs(1))?;
    let status = session.status()?;
    if status.cluster == 0 {
        return Err(io::Error::other("it is in no cluster"));
    }
    if *cluster.get_or_init(|| status.cluster) != status.cluster {
        return Err(io::Error::new(ErrorKind::InvalidData, "its folder belongs to another cluster"));
    }
    let leaderless = |replica: &&ReplicaStatus| replica.leader.is_none() || replica.role == Role::Candidate;
    if let Some(replica) = status.replicas.iter().find(leaderless) {
        let why = replica.waiting.as_deref().unwrap_or("it has no leader");
        let group =
            if replica.group == META { "the meta group".to_owned() } else { format!("shard {}", replica.group) };
        return Err(io::Error::other(format!("{group}: {why}")));
    }
    match session.call(META, Request::Timestamp)? {
        Response::Timestamp(_) => Ok(()),
        _ => Err(io::Error::other("it cannot get a timestamp")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;

    #[test]
    fn a_silent_first_address_does_not_keep_the_others_from_their_turn() {
        let [silent, node] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let targets = [&silent, &node].map(|listener| listener.local_addr().unwrap());
        let opening =
            std::thread::spawn(move || Session::open_any(targets.into_iter(), None, Duration::from_secs(600)));
        let (mut socket, hello) = (node.accept().unwrap().0, Hello::new(0, None, Lane::Work).frame());
        socket.write_all(&hello).unwrap();
        opening.join().unwrap().unwrap();
    }

    #[test]
    fn a_call_times_out_although_the_node_keeps_sending_other_notices() {
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = node.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            let (mut socket, mut notice) = (node.accept().unwrap().0, Vec::new());
            socket.write_all(&Hello::new(0, None, Lane::Work).frame()).unwrap();
            wire::encode(&Notice::Committed, &mut notice);
            // Then it hangs up, which is another error.
            for _ in 0..3_000 {
                socket.write_all(&notice)?;
                std::thread::sleep(Duration::from_millis(10));
            }
            io::Result::Ok(())
        });
        let mut session = Session::open(&address, None, Duration::from_secs(2)).unwrap();
        assert_eq!(session.call(META, Request::Timestamp).unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
