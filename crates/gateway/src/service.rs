//! The gRPC methods.

use crate::api::outcome::State;
use crate::api::{self, GetOutcomeRequest, Response, WatchRequest};
use crate::audit::{Answered, Asked, Audit};
use crate::connection::Caller;
use crate::encoded::Encoded;
use crate::finish::finish;
use crate::metrics::Metrics;
use crate::multiplex::{Batches, multiplex};
use crate::outbox::Outbox;
use crate::read_room::ReadMemory;
use crate::server::gateway_server::{Gateway, GatewayServer};
use crate::succession::{Body, Leg, NAME_HEADER, Successors};
use crate::transact::{read_to_end, transact};
use crate::turns::Turns;
use crate::watch::{self, legacy};
use leasehold::limits::MAX_FRAME_BYTES;
use leasehold::{Client, Error, Outcome, Token, WatchMemory};
use leasehold_net::{Access, Role};
use opentelemetry_sdk::trace::SdkTracer;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Status, Streaming};

const MAX_OPEN: i64 = 200_000;
/// Each has a few messages on their way, which no memory is set aside for.
pub const MAX_WATCHES: i64 = 256;
/// For the application to close its side first. Only then does nginx use the stream's connection again.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Service {
    pub db: Client,
    pub metrics: Arc<Metrics>,
    /// One permit for each byte of writes that the gateway may buffer.
    pub write_room: Arc<Semaphore>,
    pub read_memory: ReadMemory,
    pub watch_memory: WatchMemory,
    /// The highest that any worker has answered. The process's later commits land above it by themselves.
    pub last_commit: Arc<AtomicU64>,
    pub tracer: Option<Arc<SdkTracer>>,
    pub turns: Turns,
    /// That of the application's certificate.
    pub owner: Arc<str>,
    pub successors: Arc<Successors<Batches>>,
}

impl Service {
    /// Counts another transaction as open, or says why not.
    pub fn admit(&self) -> Result<(), String> {
        if self.metrics.open.get() >= MAX_OPEN {
            return Err(format!("the gateway has {MAX_OPEN} transactions open"));
        }
        self.metrics.open.inc();
        Ok(())
    }

    /// Runs a watch in a task of its own, if there is room for one more.
    fn feed<F>(
        self,
        mut audit: Audit,
        watch: impl FnOnce(Service, watch::Outbox) -> F,
    ) -> Result<tonic::Response<Feed>, Status>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if self.metrics.watches.get() >= MAX_WATCHES {
            let status = Status::resource_exhausted(format!("the gateway has {MAX_WATCHES} watches open"));
            audit.answer(Err::<&(), _>(&status));
            return Err(status);
        }
        self.metrics.watches.inc();
        let (outbox, messages) = mpsc::channel(1);
        let watch = watch(self.clone(), outbox);
        tokio::spawn(async move {
            self.turns.take(pin!(watch)).await;
            self.metrics.watches.dec();
        });
        let audited = move |message: Result<api::Commits, Status>| {
            audit.answer(message.as_ref());
            message
        };
        Ok(tonic::Response::new(Box::pin(ReceiverStream::new(messages).map(audited))))
    }
}

type Feed = tonic::codegen::BoxStream<api::Commits>;

/// It has a service once the cluster has been reached.
#[derive(Clone, Default)]
pub struct Methods(pub Arc<OnceLock<Service>>);

impl Methods {
    pub fn db(&self) -> Option<&Client> {
        self.0.get().map(|service| &service.db)
    }

    pub fn into_server(self) -> GatewayServer<Methods> {
        GatewayServer::new(self).max_decoding_message_size(MAX_FRAME_BYTES)
    }

    /// Every method starts here, and uses only the client that it gets.
    fn on_behalf_of(&self, request: &tonic::Request<impl Asked>) -> Result<(Service, Audit), Status> {
        let caller = Caller::of(request);
        let mut audit = Audit::begin(caller.who.as_ref(), request.get_ref());
        let service = self.limited_to(caller.access()).inspect_err(|status| audit.answer(Err::<&(), _>(status)))?;
        Ok((service, audit))
    }

    /// For a method with one answer.
    async fn answer<T: Asked, A: Answered, F: Future<Output = Result<A, Status>>>(
        &self,
        request: tonic::Request<T>,
        work: impl FnOnce(Service, T) -> F,
    ) -> Result<tonic::Response<A>, Status> {
        let (service, mut audit) = self.on_behalf_of(&request)?;
        let answer = work(service, request.into_inner()).await;
        audit.answer(answer.as_ref());
        answer.map(tonic::Response::new)
    }

    fn limited_to(&self, access: &Access) -> Result<Service, Status> {
        if access.role < Role::Client {
            return Err(Status::permission_denied("a monitor's certificate is only for metrics and health"));
        }
        let service = self.0.get().ok_or_else(|| Status::unavailable("the gateway has not reached the cluster yet"))?;
        Ok(Service { db: service.db.limited_to(&access.permissions), owner: access.owner.clone(), ..service.clone() })
    }
}

#[tonic::async_trait]
impl Gateway for Methods {
    type TransactStream = ReceiverStream<Result<Response, Status>>;
    type MultiplexStream = Body<Batches>;
    type KeepAliveStream = ReceiverStream<Result<api::GroupPing, Status>>;
    type SubscribeStream = Feed;
    type WatchStream = Feed;

    async fn subscribe(&self, request: tonic::Request<api::Subscription>) -> Result<tonic::Response<Feed>, Status> {
        let (service, audit) = self.on_behalf_of(&request)?;
        service.feed(
            audit,
            |service, outbox| async move { watch::subscribe(&service, request.into_inner(), outbox).await },
        )
    }

    async fn advance(
        &self,
        request: tonic::Request<api::AdvanceRequest>,
    ) -> Result<tonic::Response<api::Advanced>, Status> {
        self.answer(request, async |service, request| match watch::advance(&service, request).await {
            Ok(answer) => Ok(answer),
            Err(error) if error.is_transient() => Err(unanswered(error)),
            Err(error @ (Error::Forbidden(_) | Error::Incompatible(_))) => Err(unanswered(error)),
            Err(error) => Ok(api::Advanced { error: Some(error.into()), ..Default::default() }),
        })
        .await
    }

    async fn watch(&self, request: tonic::Request<WatchRequest>) -> Result<tonic::Response<Feed>, Status> {
        let (service, audit) = self.on_behalf_of(&request)?;
        service
            .feed(audit, |service, outbox| async move { legacy::watch(&service, request.into_inner(), outbox).await })
    }

    async fn acknowledge(
        &self,
        request: tonic::Request<api::AcknowledgeRequest>,
    ) -> Result<tonic::Response<api::Acknowledged>, Status> {
        let refused = |error: Error| api::Acknowledged { error: Some(error.into()), ..Default::default() };
        self.answer(request, async |service, request| {
            Ok(legacy::acknowledge(&service, request).await.unwrap_or_else(refused))
        })
        .await
    }

    async fn transact(
        &self,
        request: tonic::Request<Streaming<Encoded>>,
    ) -> Result<tonic::Response<Self::TransactStream>, Status> {
        let (service, caller) = (self.on_behalf_of(&request)?.0, Caller::of(&request).clone());
        service.admit().map_err(Status::resource_exhausted)?;
        let (sender, responses) = mpsc::channel(2);
        tokio::spawn(async move {
            // That is where the tracing of gRPC's libraries puts it.
            let mut traceparent =
                request.metadata().get("traceparent").and_then(|it| it.to_str().ok()).map(String::from);
            let mut inbox = request.into_inner();
            let requests = (&mut inbox).map(|request| {
                let mut request = request?.decode_within(&service.write_room)?;
                if let Some(traceparent) = traceparent.take()
                    && let options = request.options.get_or_insert_default()
                    && options.traceparent.is_empty()
                {
                    options.traceparent = traceparent;
                }
                Ok(request)
            });
            transact(&service, &caller, requests, Outbox::new(sender.clone())).await;
            service.metrics.open.dec();
            let linger = async move {
                tokio::time::sleep(LINGER).await;
                drop(sender);
                std::future::pending().await
            };
            tokio::select! { () = read_to_end(inbox) => {}, () = linger => {} }
        });
        Ok(tonic::Response::new(ReceiverStream::new(responses)))
    }

    async fn multiplex(
        &self,
        request: tonic::Request<Streaming<Encoded>>,
    ) -> Result<tonic::Response<Self::MultiplexStream>, Status> {
        let (service, caller) = (self.on_behalf_of(&request)?.0, Caller::of(&request).clone());
        let asked = request.metadata().get(NAME_HEADER).cloned();
        let (mut leg, body) = Leg::new(request.into_inner());
        let name = if let Some(first) = asked {
            service.successors.offer(first.to_str().unwrap_or_default(), caller.access(), leg)?
        } else {
            let (entry, metrics) = (service.successors.enter(caller.access()), service.metrics.clone());
            let (name, (answers, responses)) = (entry.name.clone(), mpsc::channel(32));
            leg.begin(Batches::new(responses));
            metrics.multiplexes.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                let outbox = Outbox::new(answers);
                if let Err(status) = multiplex(service, caller, leg, entry, &outbox).await {
                    _ = outbox.sender.try_send(Err(status));
                }
                metrics.multiplexes.fetch_sub(1, Relaxed);
            });
            name
        };
        let mut response = tonic::Response::new(body);
        response.metadata_mut().insert(NAME_HEADER, name.parse().expect("it is in hex"));
        Ok(response)
    }

    async fn keep_alive(
        &self,
        request: tonic::Request<Streaming<api::GroupEcho>>,
    ) -> Result<tonic::Response<Self::KeepAliveStream>, Status> {
        self.on_behalf_of(&request)?;
        let (groups, (outbox, pings)) = (Caller::of(&request).groups.clone(), mpsc::channel(1));
        tokio::spawn(async move {
            let mut inbox = request.into_inner();
            groups.keep_alive(&mut inbox, outbox).await;
            read_to_end(inbox).await;
        });
        Ok(tonic::Response::new(ReceiverStream::new(pings)))
    }

    async fn finish(&self, request: tonic::Request<api::FinishRequest>) -> Result<tonic::Response<Response>, Status> {
        self.answer(request, async |Service { db, .. }, request| {
            finish(&db, parse_token(&request.token)?, request).await.map_err(unanswered)
        })
        .await
    }

    async fn extend_hold(
        &self,
        request: tonic::Request<api::ExtendHoldRequest>,
    ) -> Result<tonic::Response<api::HoldExtended>, Status> {
        self.answer(request, async |Service { db, .. }, api::ExtendHoldRequest { handle, ttl_ms, restarts }| {
            let extended = async {
                let (handle, ttl) = (handle.parse()?, Duration::from_millis(ttl_ms.into()));
                if restarts { db.restart_ttl(handle).await } else { db.extend(handle, ttl).await }
            };
            Ok(match extended.await {
                Ok(left) => api::HoldExtended { error: None, left_ms: left.as_millis() as u32 },
                Err(error) => api::HoldExtended { error: Some(error.into()), left_ms: 0 },
            })
        })
        .await
    }

    async fn find_hold(
        &self,
        request: tonic::Request<api::FindHoldRequest>,
    ) -> Result<tonic::Response<api::FoundHold>, Status> {
        self.answer(request, async |Service { db, .. }, request| {
            Ok(match db.find_hold(request.key).await {
                Ok(Some(leasehold::FoundHold { value, left, handle })) => {
                    let (value, left_ms) = (Some(value), left.as_millis() as u32);
                    api::FoundHold { error: None, value, left_ms, handle: handle.to_string() }
                }
                none => api::FoundHold { error: none.err().map(Into::into), ..Default::default() },
            })
        })
        .await
    }

    async fn get_available(
        &self,
        request: tonic::Request<api::GetAvailableRequest>,
    ) -> Result<tonic::Response<api::Available>, Status> {
        self.answer(request, async |Service { db, .. }, request| {
            Ok(match db.available(request.key).await {
                Ok(amount) => api::Available { error: None, amount },
                Err(error) => api::Available { error: Some(error.into()), amount: 0 },
            })
        })
        .await
    }

    async fn list_snapshots(
        &self,
        request: tonic::Request<api::Empty>,
    ) -> Result<tonic::Response<api::NamedSnapshots>, Status> {
        self.answer(request, async |service, _| list_snapshots(&service.db).await).await
    }

    async fn drop_snapshot(
        &self,
        request: tonic::Request<api::DropSnapshotRequest>,
    ) -> Result<tonic::Response<api::SnapshotDropped>, Status> {
        self.answer(request, async |service, request| drop_snapshot(&service.db, request).await).await
    }

    async fn get_outcome(
        &self,
        request: tonic::Request<GetOutcomeRequest>,
    ) -> Result<tonic::Response<api::Outcome>, Status> {
        self.answer(request, async |service, request| outcome(&service.db, request).await).await
    }
}

async fn list_snapshots(db: &Client) -> Result<api::NamedSnapshots, Status> {
    let listed = db.snapshots().await.map_err(unanswered)?;
    let heard = Some(db.timestamp().await.map_err(unanswered)?.0);
    let snapshots = listed.into_iter().map(|leasehold::NamedSnapshot { name, at, age_ms, left_ms, lost, .. }| {
        api::NamedSnapshot { name, timestamp: at.0, age_ms, left_ms, lost }
    });
    Ok(api::NamedSnapshots { snapshots: snapshots.collect(), heard })
}

async fn drop_snapshot(db: &Client, request: api::DropSnapshotRequest) -> Result<api::SnapshotDropped, Status> {
    let api::DropSnapshotRequest { name, timestamp, heard } = request;
    let existed = match timestamp {
        Some(at) => {
            let heard = match heard {
                Some(heard) => leasehold::Timestamp(heard),
                None => db.timestamp().await.map_err(unanswered)?,
            };
            db.drop_snapshot_at(name, leasehold::Timestamp(at), heard).await.map(|()| true)
        }
        None => db.drop_snapshot(&name).await,
    };
    Ok(api::SnapshotDropped { existed: existed.map_err(unanswered)? })
}

async fn outcome(db: &Client, GetOutcomeRequest { token, settle }: GetOutcomeRequest) -> Result<api::Outcome, Status> {
    let token = parse_token(&token)?;
    let outcome = if settle { db.settle(token).await } else { db.outcome(token).await };
    let (state, timestamp, cause) = match outcome {
        Ok(Outcome::Committed(at)) => (State::Committed, at.0, None),
        Ok(Outcome::RolledBack(reason)) => (State::RolledBack, 0, Some(Error::RolledBack(reason).into())),
        Ok(Outcome::Undecided) => (State::Undecided, 0, None),
        Err(Error::TooOld | Error::ForeignToken { .. }) => (State::TooOld, 0, None),
        Err(error) => return Err(unanswered(error)),
    };
    Ok(api::Outcome { state: state.into(), timestamp, cause })
}

fn parse_token(text: &str) -> Result<Token, Status> {
    text.parse().map_err(|_| Status::invalid_argument("that is not a transaction's token"))
}

/// For a question about a transaction or a snapshot.
fn unanswered(error: Error) -> Status {
    match error {
        Error::Invalid(_) => Status::invalid_argument(error.to_string()),
        Error::Forbidden(why) => Status::permission_denied(why),
        Error::Incompatible(why) => Status::failed_precondition(why),
        error => Status::unavailable(error.to_string()),
    }
}
