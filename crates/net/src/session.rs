//! A blocking connection to one node, one call at a time, for tools that create and watch clusters.

use crate::Tls;
use leasehold_proto::wire::{self, Hello, Lane};
use leasehold_proto::{
    Call, ClusterMap, GroupId, META, NodeId, NodeStatus, Notice, ReplicaStatus, Request, Response, Role,
};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

pub struct Session {
    stream: Box<dyn Stream>,
    received: Vec<u8>,
    last_id: u64,
}

impl Session {
    /// Connects and exchanges hellos. Each later read and write may also take `timeout`.
    pub fn open(address: &str, tls: Option<&Tls>, timeout: Duration) -> io::Result<Session> {
        let target = address.to_socket_addrs()?.next().ok_or(ErrorKind::AddrNotAvailable)?;
        let stream = TcpStream::connect_timeout(&target, timeout)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        let stream: Box<dyn Stream> = match tls {
            None => Box::new(stream),
            Some(tls) => {
                let connection = rustls::ClientConnection::new(tls.client_config(), Tls::server_name());
                Box::new(rustls::StreamOwned::new(connection.map_err(io::Error::other)?, stream))
            }
        };
        let mut session = Session { stream, received: Vec::new(), last_id: 0 };
        session.send(&Hello::new(0, None, Lane::Work))?;
        let hello: Hello = session.receive()?;
        if (hello.magic, hello.version) != (wire::MAGIC, wire::VERSION) {
            return Err(io::Error::other(format!(
                "it does not speak version {} of Leasehold's protocol",
                wire::VERSION
            )));
        }
        Ok(session)
    }

    /// The first reply to `request`.
    pub fn call(&mut self, group: GroupId, request: Request) -> io::Result<Response> {
        self.last_id += 1;
        self.send(&Call { id: self.last_id, group, relay: false, request })?;
        loop {
            match self.receive()? {
                Notice::Reply(reply) if reply.id == self.last_id => return Ok(reply.response),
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

    /// Who leads `group`, as far as this node knows.
    pub fn leader(&mut self, group: GroupId) -> io::Result<Option<NodeId>> {
        match self.call(group, Request::Probe)? {
            Response::Leader { leader, .. } => Ok(leader),
            _ => Ok(None),
        }
    }

    fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut frame = Vec::new();
        wire::encode(message, &mut frame);
        self.stream.write_all(&frame)
    }

    fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some((message, used)) = wire::decode(&self.received).map_err(io::Error::other)? {
                self.received.drain(..used);
                return Ok(message);
            }
            let mut chunk = [0; 16 << 10];
            match self.stream.read(&mut chunk) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the node closed the connection")),
                Ok(count) => self.received.extend_from_slice(&chunk[..count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(ErrorKind::TimedOut.into()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}

/// Waits until these nodes are in one cluster, every replica on them has a leader, and timestamps are handed out.
pub fn wait_until_serving(addresses: &[String], tls: Option<&Tls>, patience: Duration) -> io::Result<()> {
    let deadline = Instant::now() + patience;
    let mut first = None;
    for address in addresses {
        while let Err(error) = check_serving(address, tls, &mut first) {
            if Instant::now() >= deadline || error.kind() == ErrorKind::InvalidData {
                return Err(io::Error::new(error.kind(), format!("{address} does not serve: {error}")));
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    Ok(())
}

fn check_serving(address: &str, tls: Option<&Tls>, cluster: &mut Option<u64>) -> io::Result<()> {
    let mut session = Session::open(address, tls, Duration::from_secs(1))?;
    let status = session.status()?;
    if status.cluster == 0 {
        return Err(io::Error::other("it is in no cluster"));
    }
    if *cluster.get_or_insert(status.cluster) != status.cluster {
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
