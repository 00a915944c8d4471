//! Opens connections: routes, TLS, then the exchange of hellos.

use crate::socket::Socket;
use crate::{ClientBuilder, Error, Result};
use leasehold_net::{Routes, TLS_VARIABLE, Tls};
use leasehold_proto::wire::{self, Hello, Lane, STALL};
use leasehold_proto::{Call, GroupId, Notice, Request, Response};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

const READ_BYTES: usize = 16 << 10;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub(crate) struct Dialer {
    routes: Routes,
    tls: Option<TlsConnector>,
}

impl Dialer {
    pub fn new(settings: &ClientBuilder) -> Result<Dialer> {
        let mut routes = Routes::from_env().map_err(|error| Error::Invalid(error.to_string()))?;
        settings.routes.iter().for_each(|(advertised, actual)| routes.insert(advertised, actual));
        let dir = settings.tls.clone().or(std::env::var_os(TLS_VARIABLE).filter(|dir| !dir.is_empty()).map(Into::into));
        let tls = dir.map(Tls::load).transpose().map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(Dialer { routes, tls: tls.map(|tls| tls.client_config().into()) })
    }

    /// Connects and says hello. The node's hello is the first frame to read.
    pub async fn dial(&self, address: &str, cluster: u64, lane: Lane) -> io::Result<Box<dyn Stream>> {
        let socket = TcpStream::connect(self.routes.resolve(address)).await?;
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(STALL))?;
        let socket = Socket::new(socket);
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => Box::new(tls.connect(Tls::server_name(), socket).await?),
            None => Box::new(socket),
        };
        send(&mut stream, &Hello::new(cluster, None, lane)).await?;
        Ok(stream)
    }

    /// One call on a connection of its own.
    pub async fn call(&self, address: &str, group: GroupId, request: Request) -> Result<Response> {
        let exchange = async {
            let mut stream = self.dial(address, 0, Lane::Work).await?;
            send(&mut stream, &Call { id: 1, group, relay: false, request }).await?;
            let mut frames = Frames::greeted(stream, 0).await?;
            loop {
                for notice in frames.notices().await? {
                    if let Notice::Reply(reply) = notice {
                        return io::Result::Ok(reply.response);
                    }
                }
            }
        };
        exchange.await.map_err(|error| Error::Unavailable(format!("{address}: {error}")))
    }
}

async fn send(stream: &mut impl Stream, message: &impl serde::Serialize) -> io::Result<()> {
    let mut frame = Vec::new();
    wire::encode(message, &mut frame);
    stream.write_all(&frame).await?;
    stream.flush().await
}

/// What a node sends on one connection.
pub(crate) struct Frames<R> {
    reader: R,
    buffer: Vec<u8>,
}

impl<R: AsyncRead + Unpin> Frames<R> {
    /// Reads the node's hello. It must be of `cluster`, unless that is zero.
    pub async fn greeted(reader: R, cluster: u64) -> io::Result<Self> {
        let mut frames = Frames { reader, buffer: Vec::new() };
        let stranger = || io::Error::other("it is not a Leasehold node, or it wants TLS");
        loop {
            if let Some((hello, length)) = wire::decode::<Hello>(&frames.buffer).map_err(|_| stranger())? {
                frames.buffer.drain(..length);
                return match hello {
                    Hello { magic, .. } if magic != wire::MAGIC => Err(stranger()),
                    Hello { version, .. } if version != wire::VERSION => Err(io::Error::other(format!(
                        "it speaks version {version} of the protocol, and this client speaks {}",
                        wire::VERSION
                    ))),
                    _ if cluster != 0 && hello.cluster != cluster => Err(io::Error::other("it is in another cluster")),
                    _ => Ok(frames),
                };
            }
            frames.fill().await?;
        }
    }

    /// All that has arrived, and at least one.
    pub async fn notices(&mut self) -> io::Result<Vec<Notice>> {
        let (mut notices, mut used) = (Vec::new(), 0);
        loop {
            while let Some((notice, length)) = wire::decode(&self.buffer[used..]).map_err(io::Error::other)? {
                notices.push(notice);
                used += length;
            }
            if used > 0 {
                self.buffer.drain(..used);
                return Ok(notices);
            }
            self.fill().await?;
        }
    }

    async fn fill(&mut self) -> io::Result<()> {
        self.buffer.reserve(READ_BYTES);
        match self.reader.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::other("it closed the connection")),
            _ => Ok(()),
        }
    }
}
