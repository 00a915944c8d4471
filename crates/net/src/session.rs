//! A blocking connection to one node, one call at a time, for tools that create and watch clusters.

use crate::Tls;
use leasehold_proto::wire::{self, Hello, Lane};
use leasehold_proto::{Call, ClusterMap, GroupId, META, NodeId, Notice, Request, Response};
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

/// Waits until each of these nodes is in a cluster, knows a leader for all its replicas and hands out timestamps.
pub fn wait_until_serving(addresses: &[String], tls: Option<&Tls>, patience: Duration) -> io::Result<()> {
    let deadline = Instant::now() + patience;
    for address in addresses {
        while let Err(error) = check_serving(address, tls) {
            if Instant::now() >= deadline {
                return Err(io::Error::new(ErrorKind::TimedOut, format!("{address} does not serve: {error}")));
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    Ok(())
}

fn check_serving(address: &str, tls: Option<&Tls>) -> io::Result<()> {
    let mut session = Session::open(address, tls, Duration::from_secs(1))?;
    let map = session.map()?.ok_or_else(|| io::Error::other("it is in no cluster"))?;
    let id = map.nodes.iter().find(|node| node.address == address).map(|node| node.id);
    for shard in 0..map.shards.len() as GroupId {
        if id.is_some_and(|id| map.replicas(shard).contains(&id)) && session.leader(shard)?.is_none() {
            return Err(io::Error::other(format!("shard {shard} has no leader")));
        }
    }
    match session.call(META, Request::Timestamp)? {
        Response::Timestamp(_) => Ok(()),
        _ => Err(io::Error::other("it cannot get a timestamp")),
    }
}
