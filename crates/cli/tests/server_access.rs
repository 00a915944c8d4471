//! A limited certificate is refused on every call that it must not make, by nodes and by gateways.

mod server_support;

use leasehold::{Client, Error, Outcome, Range, Transaction, WatchOptions};
use leasehold_gateway::api::gateway_client::GatewayClient;
use leasehold_gateway::api::{self, Empty, request::Call as Grpc, response::Kind};
use leasehold_local::{Cluster, Flow, Options, free_ports};
use leasehold_net::{Session, Tls};
use leasehold_proto::*;
use server_support::*;
use std::path::PathBuf;
use std::time::Duration;
use tonic::transport::Channel;

const ACCOUNT: &str = "account/ann";
const SEAT: &str = "seat/A1";

/// One node and a gateway. `seats` may use `seat/` and `show/`, `reader` may read everything, and `map` only `seat/`.
struct Shop {
    cluster: Cluster,
    certs: PathBuf,
    _dir: tempfile::TempDir,
}

impl Shop {
    fn open() -> Shop {
        let dir = tempfile::tempdir().unwrap();
        let certs = dir.path().join("certs");
        issue(&certs, &[]);
        issue(&certs, &["--role", "client", "--name", "seats", "--prefix", "seat/", "--prefix", "show/"]);
        issue(&certs, &["--role", "client", "--name", "reader", "--read-only"]);
        issue(&certs, &["--role", "client", "--name", "map", "--read-only", "--prefix", "seat/"]);
        let (gateway_port, data) = (Some(free_ports(1).unwrap()[0]), dir.path().join("data"));
        let cluster = Cluster::start(Options { certs: Some(certs.clone()), gateway_port, ..options(&data, 1) });
        Shop { cluster: cluster.unwrap(), certs, _dir: dir }
    }

    fn session(&self, name: &str) -> Session {
        Session::open(&self.cluster.node(0).address, Some(&Tls::load(self.certs.join(name)).unwrap()), PATIENCE)
            .unwrap()
    }

    async fn client(&self, name: &str) -> Client {
        Client::builder().name(name).tls(self.certs.join(name)).connect(self.cluster.endpoints()).await.unwrap()
    }

    /// An unlimited transaction that holds an account and a seat.
    async fn checkout(&self) -> Transaction {
        let mut txn = self.client("client").await.begin().await.unwrap();
        txn.lock([ACCOUNT, SEAT]).await.unwrap();
        txn.put(ACCOUNT, "paid");
        txn
    }

    async fn gateway(&self, name: &str) -> GatewayClient<Channel> {
        gateway_client(&self.cluster.gateway().unwrap().address, &self.certs.join(name)).await.unwrap()
    }
}

fn reads(key: &'static str) -> Vec<Request> {
    let (at, start) = (Timestamp::NONE, Key::from(key));
    vec![
        Request::Get(Get { at, keys: vec![SEAT.into(), start.clone()] }),
        Request::Scan(Scan { at, start: start.clone(), end: prefix_end(&start), limit: 1, order: Order::Ascending }),
        Request::Held { start: start.clone(), end: prefix_end(&start), limit: 1 },
        Request::Verify(Box::new(Verify {
            txn: None,
            start_ts: at,
            at,
            ranges: Ranges(vec![(start.clone(), prefix_end(&start))]),
        })),
        Request::Available(leasehold_proto::format::New(format!("{key}0").into())),
        Request::Locks { prefix: start, limit: 1 },
    ]
}

fn writes(txn: Txn, key: &'static str) -> Vec<Request> {
    let (start_ts, keys) = (Timestamp::NONE, vec![(Key::from(key), Expect::Any)]);
    let writes = vec![Mutation { key: key.into(), value: None, delta: None, held: false, ttl: None }];
    vec![
        Request::Lock(Lock {
            txn,
            seq: 99,
            open: None,
            start_ts,
            pinned: Pinned::No,
            keys,
            wait: Wait::No,
            yielding: false,
            terms: Terms::default(),
        }),
        Request::Release(Release { txn, seq: 99, keys: vec![key.into()], shares: Vec::new(), unlock: None }),
        Request::Prewrite(Prewrite { terms: Terms::default(), txn, start_ts, writes: writes.clone() }),
        Request::Prepare(Prepare {
            txn,
            terms: Terms::default(),
            rows: Vec::new(),
            writes: 0,
            write_bytes: 0,
            ttl_ms: 1,
            publish: format::Since(Some(
                Publish { start_ts, rows: vec![(key.into(), "held".into())], order: Default::default() }.into(),
            )),
            nets: Default::default(),
        }),
        Request::FindHold(format::New(FindHold { hold: txn.id, key: key.into(), prefixes: Vec::new() }.into())),
        Request::Commit(Commit {
            txn,
            start_ts,
            min_commit: start_ts,
            writes,
            carried: vec![],
            patience_ms: 0,
            others: Vec::new(),
            one_shot: true,
            packed: None,
        }),
    ]
}

/// The calls that act for a transaction and name no key.
fn keyless(txn: Txn) -> Vec<Request> {
    let (start_ts, TxnId { coordinator, number }) = (Timestamp::NONE, txn.id);
    let heartbeat = Heartbeat { coordinator, reading: 1, ..Heartbeat::default() };
    vec![
        Request::Rollback { txn: txn.id, start_ts },
        Request::Resolve { txn: txn.id, verdict: Verdict::Committed(Timestamp(1)), carried: None },
        Request::Release(Release { txn, seq: 99, keys: Vec::new(), shares: Vec::new(), unlock: None }),
        Request::Commit(Commit {
            txn,
            start_ts,
            min_commit: start_ts,
            writes: Vec::new(),
            carried: vec![],
            patience_ms: 0,
            others: Vec::new(),
            one_shot: false,
            packed: None,
        }),
        Request::Heartbeat(Heartbeat { numbers: vec![number], ..heartbeat.clone() }),
        Request::Abort { txn: txn.id },
        Request::Detach(Detach {
            txn,
            seq: 99,
            reading: 1,
            ttl_ms: 1,
            start_ts: Timestamp::NONE,
            part: 0,
            saved: Bytes::new(),
            secret: Some(1),
            published: Default::default(),
        }),
        Request::Resume(Resume {
            hold: txn.id,
            secret: 1,
            txn: txn.id,
            nonce: None,
            reading: 1,
            part: 0,
            address: None,
            prefixes: Vec::new(),
        }),
        Request::Prepare(Prepare {
            txn,
            terms: Terms::default(),
            rows: Vec::new(),
            writes: 0,
            write_bytes: 0,
            ttl_ms: 1,
            publish: Default::default(),
            nets: Default::default(),
        }),
        Request::Question { shard: 0, number: 1, since: Default::default(), txns: vec![txn.id] },
        Request::Answer(Box::new(CarriedAnswer {
            shard: 0,
            primary: 1,
            number: 1,
            fates: vec![(txn.id, Fate::Decided(Verdict::Committed(Timestamp(1)), Vec::new()))],
        })),
        Request::Sealed(vec![0; 64].into()),
        Request::ExtendHold(
            ExtendHold {
                hold: txn.id,
                secret: 0,
                reading: 0,
                ttl_ms: 1,
                prefixes: Vec::new(),
                restarts: Default::default(),
            }
            .into(),
        ),
        Request::EndHold(Turn { hold: txn.id, number: 1, floor: Timestamp::NONE }),
        Request::Heartbeat(Heartbeat { capped: vec![(1, vec![number])], ..heartbeat }),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_every_call_beyond_a_certificates_limits() {
    let shop = Shop::open();
    let checkout = shop.checkout().await;
    let mut own = shop.client("seats").await.begin().await.unwrap();
    own.lock(["seat/B2"]).await.unwrap();
    let (theirs, ours) = (checkout.identity().unwrap(), own.identity().unwrap());

    let beyond_seats = |end: Option<&'static str>| {
        Request::Scan(Scan {
            at: Timestamp::NONE,
            start: SEAT.into(),
            end: end.map(Key::from),
            limit: 1,
            order: Order::Ascending,
        })
    };
    let ticket = Ticket { shard: 0, leader: (1, 1), number: 1 };
    let unlimited = vec![
        Request::SkipPast(Timestamp(1)),
        Request::Command(Command::Drain { node: 1 }.into()),
        Request::Stamp(ticket),
        Request::Stamped(ticket, Timestamp(1)),
    ];
    let outside = [
        reads(ACCOUNT),
        reads("seat"),
        reads(""),
        vec![beyond_seats(None), beyond_seats(Some("show/z")), Request::Outcome { txn: theirs.id, unopened: None }],
    ];
    let on_theirs = [writes(theirs, SEAT), keyless(theirs), writes(ours, ACCOUNT), unlimited].concat();
    let on_ours = [writes(ours, "seat/B2"), keyless(ours)].concat();
    for (name, calls) in [
        ("seats", [outside.concat(), on_theirs.clone()].concat()),
        ("reader", [on_theirs.clone(), on_ours.clone()].concat()),
        ("map", [outside.concat(), on_theirs, on_ours].concat()),
    ] {
        let mut session = shop.session(name);
        for (call, group) in calls.iter().flat_map(|call| [0, 1, 2, META].map(|group| (call, group))) {
            let response = session.call(group, call.clone()).unwrap();
            assert!(
                matches!(&response, Response::Forbidden(why) if why.0.contains("certificate")),
                "{name}: {call:?}: {response:?}"
            );
        }
    }
    checkout.commit().await.unwrap();
    own.commit().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn listings_show_a_limited_certificate_no_other_key_or_holder() {
    let shop = Shop::open();
    let checkout = shop.checkout().await;
    let (holder, mut waiter) = (checkout.identity().unwrap(), shop.client("client").await.begin().await.unwrap());
    tokio::spawn(async move { waiter.lock([ACCOUNT]).await });
    let shown = |name| {
        let mut session = shop.session(name);
        let calls = [Request::Status, Request::Activity, Request::Leases { txns: vec![holder.id] }];
        let replies = (0..3).flat_map(|group| calls.clone().map(|call| session.call(group, call).unwrap()));
        let replies = format!("{:?}", Vec::from_iter(replies));
        [replies.contains(ACCOUNT), replies.contains("LeaseInfo")]
    };
    eventually("the wait shows", || shown("reader") == [true, true]);
    assert_eq!(["seats", "map"].map(shown), [[false, false]; 2]);

    let (folder, backup) = (shop.certs.join("map"), shop.certs.join("backup"));
    let flags = ["--endpoints", &shop.cluster.node(0).address, "--tls", folder.to_str().unwrap()];
    assert!(String::from_utf8(run(&[&["locks", "seat/"][..], &flags].concat()).stdout).unwrap().contains(SEAT));
    for command in [&["locks"][..], &["delete", ACCOUNT], &["put", SEAT, "bob"], &["backup", backup.to_str().unwrap()]]
    {
        assert!(refusal(&[command, &flags].concat()).contains("the certificate"), "{command:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_client_does_its_own_work_and_is_told_at_once_of_the_rest() {
    let shop = Shop::open();
    let (db, seats) = (shop.client("seats").await, Vec::from_iter((0..12).map(|seat| format!("seat/B{seat}"))));
    let mut txn = db.begin_with(leasehold::TxnOptions::default().lease(Duration::from_secs(2))).await.unwrap();
    txn.lock(&seats).await.unwrap();
    assert!(matches!(txn.lock([ACCOUNT]).await, Err(Error::Forbidden(_))));
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    seats.iter().for_each(|seat| txn.put(seat, "ann"));
    let token = txn.token().await.unwrap();
    let at = txn.commit().await.unwrap();
    assert_eq!(shop.client("seats").await.settle(token).await, Ok(Outcome::Committed(at)));
    assert_eq!(shop.client("reader").await.outcome(token).await, Ok(Outcome::Committed(at)));

    // A commit without a lock has no record before its verdict.
    let (one_shot, reader) = (leasehold::Token { opened: false, ..token }, shop.client("reader").await);
    assert_eq!(reader.outcome(one_shot).await, Ok(Outcome::Committed(at)));
    let unsent = leasehold::Token { txn: TxnId { number: token.txn.number + 1, ..token.txn }, ..one_shot };
    assert_eq!(reader.outcome(unsent).await, Ok(Outcome::Undecided));
    let settled = shop.client("seats").await.outcome(unsent).await;
    assert!(matches!(settled, Ok(Outcome::RolledBack(_))), "{settled:?}");
    assert_eq!(reader.outcome(unsent).await, settled);

    let map = shop.client("map").await;
    assert_eq!(map.snapshot().await.unwrap().scan(Range::prefix("seat/"), 99).await.unwrap().len(), 12);
    assert!(matches!(map.settle(token).await, Err(error @ Error::Forbidden(_)) if !error.is_retry_safe()));
    let mut txn = map.begin().await.unwrap();
    txn.put(SEAT, "bob");
    assert_eq!(txn.commit().await.unwrap_err().to_string(), "forbidden: the certificate is read-only");
}

/// The kind of error that a stream of this one request gets, if any, and its token.
async fn transact(gateway: &mut GatewayClient<Channel>, request: api::Request) -> (Option<String>, String) {
    use tokio_stream::StreamExt;
    let requests = tokio_stream::once(request).chain(tokio_stream::pending());
    let mut responses = gateway.transact(requests).await.unwrap().into_inner();
    loop {
        let api::Response { kind, token, .. } = responses.message().await.unwrap().unwrap();
        match kind.unwrap() {
            Kind::Ping(_) => {}
            Kind::Error(error) | Kind::Ended(error) => return (Some(error.kind), token),
            _ => return (None, token),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_holds_each_application_to_its_certificate() {
    let shop = Shop::open();
    let mut checkout = shop.checkout().await;
    let call = |call| api::Request { call: Some(call), ..Default::default() };
    let reads = |key: &'static str| {
        let scan = api::Scan { start: key.into(), end: prefix_end(key.as_bytes()), ..Default::default() };
        let held = api::Held { start: scan.start.clone(), end: scan.end.clone(), limit: None };
        vec![call(Grpc::Get(api::Get { keys: vec![key.into()] })), call(Grpc::Scan(scan)), call(Grpc::Held(held))]
    };
    let writes = |key: &'static str| {
        let lock = api::Lock { keys: vec![api::LockKey { key: key.into(), expect: None }], ..Default::default() };
        let take = api::Take { key: format!("{key}/left").into(), ..Default::default() };
        let write = |value, add| api::Request {
            writes: vec![api::Write { key: key.into(), value, add, ..Default::default() }],
            ..call(Grpc::Commit(Empty {}))
        };
        let skip = api::Lock { skip_locked: Some(1), ..lock.clone() };
        let first = api::Lock { group_sizes: vec![1], ..lock.clone() };
        let unlock = Grpc::Unlock(api::Unlock { keys: vec![key.into()] });
        let calls = [Grpc::Lock(lock), Grpc::Lock(skip), Grpc::Lock(first), unlock, Grpc::Take(take)].map(call);
        [&[write(Some("bob".into()), None), write(None, None), write(None, Some(1))][..], &calls].concat()
    };
    let (token, start_ts) = (vec![call(Grpc::Token(Empty {}))], vec![call(Grpc::StartTs(Empty {}))]);
    for (name, allowed, forbidden) in [
        ("seats", [reads(SEAT), writes("show/1"), token.clone()], [reads(ACCOUNT), reads("s"), writes("account/bob")]),
        ("reader", [reads(SEAT), reads(ACCOUNT), start_ts.clone()], [writes("show/1"), writes(ACCOUNT), token.clone()]),
        ("map", [reads(SEAT), reads("seat/"), start_ts], [reads(ACCOUNT), writes("seat/B2"), token.clone()]),
    ] {
        let mut gateway = shop.gateway(name).await;
        for (requests, error) in [(allowed, None), (forbidden, Some("forbidden"))] {
            for request in requests.concat() {
                assert_eq!(transact(&mut gateway, request.clone()).await.0.as_deref(), error, "{name}: {request:?}");
            }
        }
    }

    let theirs = checkout.token().await.unwrap().to_string();
    let ours = transact(&mut shop.gateway("seats").await, token[0].clone()).await.1;
    for (name, token, denied) in [
        ("seats", &ours, [false, false]),
        ("seats", &theirs, [true, true]),
        ("reader", &theirs, [false, true]),
        ("map", &theirs, [true, true]),
        ("monitor", &theirs, [true, true]),
    ] {
        for (settle, denied) in [false, true].into_iter().zip(denied) {
            let answer =
                shop.gateway(name).await.get_outcome(api::GetOutcomeRequest { token: token.clone(), settle }).await;
            assert_eq!(
                answer.err().map(|status| status.code()),
                denied.then_some(tonic::Code::PermissionDenied),
                "{name}"
            );
        }
    }
    let refused = shop.gateway("monitor").await.transact(tokio_stream::iter(reads(SEAT))).await.unwrap_err();
    assert_eq!(refused.code(), tonic::Code::PermissionDenied);
    checkout.commit().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_brings_a_limited_application_nothing_beyond_its_limits() {
    let shop = Shop::open();
    let (seats, unlimited, ttl) = (shop.client("seats").await, shop.client("client").await, PATIENCE);
    let detached = async |db: &Client, seat: &str| {
        let mut txn = db.begin().await.unwrap();
        txn.lock([seat]).await.unwrap();
        txn.detach(ttl).await.unwrap()
    };
    // A limited holder could save the same with a raw request.
    let mut txn = unlimited.resume(detached(&seats, "seat/1").await).await.unwrap();
    txn.put(ACCOUNT, "paid");
    let smuggled = txn.detach(ttl).await.unwrap();
    let mut txn = unlimited.resume(detached(&seats, "seat/4").await).await.unwrap();
    txn.put("account/bob", "paid");
    let Err(Error::Forbidden(why)) = seats.resume(txn.detach(ttl).await.unwrap()).await else {
        panic!("not forbidden")
    };
    assert!(!why.contains("account"), "{why}");
    let (ours, theirs) = (detached(&seats, "seat/2").await, detached(&unlimited, "seat/3").await);

    let forbidden = Some("forbidden");
    for (name, handle, error) in [
        ("seats", smuggled, forbidden),
        ("seats", theirs, forbidden),
        ("reader", ours, forbidden),
        ("seats", ours, None),
    ] {
        let extend = api::ExtendHoldRequest { handle: handle.to_string(), ttl_ms: 60_000, restarts: false };
        let extended = shop.gateway(name).await.extend_hold(extend).await.unwrap().into_inner();
        assert_eq!(extended.error.map(|error| error.kind).as_deref(), error, "{name}: {handle}");
        let resume = api::Request { call: Some(Grpc::Resume(handle.to_string())), ..Default::default() };
        assert_eq!(transact(&mut shop.gateway(name).await, resume).await.0.as_deref(), error, "{name}: {handle}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_publishes_finds_and_counts_only_within_the_applications_limits() {
    let shop = Shop::open();
    let (seats, unlimited) = (shop.client("seats").await, shop.client("client").await);
    let published =
        async |db: &Client, seat: &str| db.begin().await?.detach_publishing(PATIENCE, [(seat, "held")]).await;
    published(&seats, "seat/ours").await.unwrap();
    published(&unlimited, "seat/theirs").await.unwrap();
    let mut txn = unlimited.resume(published(&seats, "seat/smuggled").await.unwrap()).await.unwrap();
    txn.detach_publishing(PATIENCE, [("account/bob", "secret")]).await.unwrap();

    let forbidden = Some("forbidden");
    for (name, key, finding, counting) in [
        ("client", "seat/smuggled", None, None),
        ("seats", "seat/ours", None, None),
        ("seats", "seat/theirs", forbidden, None),
        ("seats", "seat/smuggled", forbidden, None),
        ("seats", "account/bob", forbidden, forbidden),
        ("reader", "seat/ours", forbidden, None),
        ("map", "account/bob", forbidden, forbidden),
    ] {
        let mut gateway = shop.gateway(name).await;
        let found = gateway.find_hold(api::FindHoldRequest { key: key.into() }).await.unwrap().into_inner();
        assert_eq!(found.error.map(|error| error.kind).as_deref(), finding, "{name}: {key}");
        assert_eq!((found.value.is_some(), found.handle.is_empty()), (finding.is_none(), finding.is_some()));
        let counted = gateway.get_available(api::GetAvailableRequest { key: format!("{key}/left").into() }).await;
        assert_eq!(counted.unwrap().into_inner().error.map(|error| error.kind).as_deref(), counting, "{name}: {key}");
    }
    for (name, key, error) in
        [("seats", "seat/9", None), ("seats", "account/9", forbidden), ("reader", "seat/8", forbidden)]
    {
        let publish = vec![api::Row { key: key.into(), value: Some("held".into()) }];
        let detach =
            api::Request { call: Some(Grpc::Detach(api::Detach { ttl_ms: 1_000, publish })), ..Default::default() };
        assert_eq!(transact(&mut shop.gateway(name).await, detach).await.0.as_deref(), error, "{name}: {key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_sends_a_limited_resumer_no_key_beyond_its_limits() {
    let shop = Shop::open();
    let client = async |name| {
        let builder = Client::builder().tls(shop.certs.join(name)).lease(Duration::from_secs(120)).timeout(PATIENCE);
        builder.connect(shop.cluster.endpoints()).await.unwrap()
    };
    let (seats, unlimited, ttl) = (client("seats").await, client("client").await, Duration::from_secs(120));
    let mut txn = seats.begin().await.unwrap();
    txn.lock([SEAT]).await.unwrap();
    let mut txn = unlimited.resume(txn.detach(ttl).await.unwrap()).await.unwrap();
    txn.put(ACCOUNT, "paid");
    let handle = txn.detach(ttl).await.unwrap();

    // The library's request, with a reading that no delay makes stale.
    let (hold, reading) = (handle.txn, LeaseTime::MAX);
    let secret = handle.proof();
    let txn = TxnId { number: hold.number + 1, ..hold };
    // It names prefixes that its certificate lacks.
    let prefixes = vec!["seat/".into(), "account/".into()];
    let resume = Request::Resume(Resume { hold, secret, txn, nonce: None, reading, part: 0, address: None, prefixes });
    let saved = until(async || match shop.session("seats").call(handle.primary, resume.clone()).unwrap() {
        Response::Resumed(Resumed { saved, .. }) => Some(saved),
        Response::BeyondPrefixes => Some(Bytes::new()),
        _ => None,
    });
    let sent = String::from_utf8_lossy(&saved.await).into_owned();
    assert!(!sent.contains(ACCOUNT), "the node sent a key beyond the certificate's prefixes: {sent:?}");
    unlimited.resume(handle).await.unwrap().commit().await.unwrap();

    // One that has stayed within the prefixes comes back whole, in several parts.
    let (mut txn, large) = (seats.begin().await.unwrap(), Value::from(vec![7; 700 << 10]));
    txn.scan(Range::prefix("show/"), 9).await.unwrap();
    txn.lock([SEAT]).await.unwrap();
    let mut txn = unlimited.resume(txn.detach(ttl).await.unwrap()).await.unwrap();
    [SEAT, "seat/A2"].into_iter().for_each(|seat| txn.put(seat, large.clone()));
    let mut txn = seats.resume(txn.detach(ttl).await.unwrap()).await.unwrap();
    assert_eq!(txn.get("seat/A2").await.unwrap(), Some(large));
    txn.commit().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumers_name_belongs_to_one_certificate_and_its_renewals_with_the_same_limits() {
    let shop = Shop::open();
    for flags in [
        &["alike", "--read-only"][..],
        &["renewed", "--read-only", "--renews", "reader"],
        &["narrowed", "--renews", "reader", "--prefix", "seat/"],
        &["successor", "--renews", "client"],
    ] {
        issue(&shop.certs, &[&["--role", "client", "--name"], flags].concat());
    }
    let (start, end) = (Key::from("seat/"), prefix_end(b"seat/"));
    let watch = async |certificate, name| {
        let options = WatchOptions::default().name(name).manual_ack();
        shop.client(certificate).await.watch_with(Range::prefix("seat/"), options).await
    };
    let cursor = watch("client", "outbox").await.unwrap().cursor();
    drop(watch("reader", "report").await.unwrap());
    let mut checkout = shop.checkout().await;
    checkout.put(SEAT, "ann");
    checkout.commit().await.unwrap();

    for (certificate, name, refusal) in [
        ("reader", "outbox", Some("other limits")),
        ("seats", "outbox", Some("other limits")),
        ("map", "report", Some("other limits")),
        ("client", "report", Some("other limits")),
        ("narrowed", "report", Some("other limits")),
        ("operator", "outbox", Some("certs --renews client")),
        ("alike", "report", Some("certs --renews reader")),
        ("successor", "outbox", None),
        ("renewed", "report", None),
    ] {
        let is_owner = refusal.is_none();
        match watch(certificate, name).await {
            Ok(mut watch) => assert!(is_owner && watch.next().await.unwrap().writes[0].0 == SEAT, "{certificate}"),
            Err(error) => assert!(refusal.is_some_and(|it| error.to_string().contains(it)), "{certificate}: {error}"),
        }
        let (start, end, from) =
            (start.clone(), end.clone(), Some(api::watch_request::From::Cursor(cursor.to_string())));
        let watch = Some(api::WatchRequest { start, end, from, name: name.into(), ..Default::default() });
        let mut stream = shop.gateway(certificate).await.watch(watch.clone().unwrap()).await.unwrap().into_inner();
        assert_eq!(stream.message().await.unwrap().unwrap().ended.is_none(), is_owner, "{certificate}");
        let request = api::AcknowledgeRequest { watch, ..Default::default() };
        let acknowledged = shop.gateway(certificate).await.acknowledge(request).await.unwrap().into_inner();
        assert_eq!(acknowledged.error.is_none(), is_owner, "{certificate}: {acknowledged:?}");
    }

    // A node does not ask a limited client whose it is.
    let (name, keep_ms) = ("outbox".into(), DEFAULT_KEEP_MS);
    let who =
        Subscriber { name, named: true, part: (0, 1), start, end, keep_ms, owner: 0, program: Default::default() };
    let open = |who| Request::Subscribe(Box::new(who), Subscribe::Open(None));
    assert!(matches!(shop.session("reader").call(META, open(who.clone())).unwrap(), Response::Invalid(_)));
    for claimed in ["reader", ""] {
        let who = Subscriber { name: "report".into(), program: format::Since(claimed.into()), ..who.clone() };
        assert!(matches!(shop.session("alike").call(META, open(who)).unwrap(), Response::OtherOwner(_)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_watch_fails_once_its_dropped_name_belongs_to_another() {
    let shop = Shop::open();
    let (first, second, options) =
        (shop.client("client").await, shop.client("operator").await, WatchOptions::default().name("outbox"));
    let mut watch = first.watch_with(.., options.clone()).await.unwrap();
    let command = Request::Command(Command::DropConsumer { name: "outbox".into() }.into());
    assert_eq!(shop.session("operator").call(META, command).unwrap(), Response::Done);
    second.watch_with(.., options).await.unwrap();
    let mut checkout = shop.checkout().await;
    checkout.put(SEAT, "ann");
    checkout.commit().await.unwrap();
    let end = async {
        loop {
            if let Err(error) = watch.next().await {
                break error;
            }
        }
    };
    assert!(matches!(tokio::time::timeout(PATIENCE, end).await, Ok(Error::Invalid(why)) if why.contains("--renews")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_from_before_finalize_claims_its_names_afterwards() {
    let mut shop = Shop::open();
    let node = shop.cluster.node(0).clone();
    shop.cluster.kill(0);
    std::fs::remove_dir_all(&node.dir).unwrap();
    shop.cluster.restart(0).unwrap();
    let mut operator = shop.session("operator");
    let map =
        ClusterMap { format: 7, ..ClusterMap::new(7, vec![(node.address, String::new())], 1, 1, 600_000).unwrap() };
    let founding = Founding { map, starts: vec![operator.status().unwrap().start] };
    let mut command = |command: Command| operator.call(META, Request::Command(command.into())).unwrap();
    assert_eq!(command(Command::Init(founding)), Response::Done);
    shop.cluster.wait_until_serving(PATIENCE).unwrap();

    let named = |name: &str| WatchOptions::default().name(name).manual_ack();
    let (idle, watcher) = (shop.client("client").await, shop.client("client").await);
    let mut running = watcher.watch_with(.., named("running")).await.unwrap();
    assert_eq!(command(Command::Finalize(8)), Response::Done);
    idle.watch_with(.., named("new")).await.unwrap();
    let mut checkout = shop.checkout().await;
    checkout.put(SEAT, "ann");
    checkout.commit().await.unwrap();
    running.consumer().acknowledge(running.next().await.unwrap().cursor).await.unwrap();

    let other = shop.client("operator").await;
    for name in ["new", "running"] {
        let refusal = other.watch_with(.., named(name)).await.err();
        assert!(matches!(refusal, Some(Error::Invalid(why)) if why.contains("--renews client")), "{name} is unclaimed");
    }
}

#[test]
fn a_renewal_has_the_first_owner_whatever_has_become_of_that_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
    let renew = |certs: &std::path::Path, name, renewed: &str| {
        issue(certs, &["--role", "client", "--name", name, "--renews", renewed]);
        Tls::load(certs.join(name)).unwrap().own().access.owner.to_string()
    };
    issue(&old, &["--role", "client", "--name", "mailer"]);
    let first = Tls::load(old.join("mailer")).unwrap().own().access.owner.to_string();
    issue(&old, &["--revoke", "mailer"]);
    std::fs::remove_dir_all(old.join("mailer")).unwrap();
    assert_eq!(renew(&old, "second", "mailer"), first);
    assert_eq!(renew(&old, "third", "second"), first);
    assert_eq!(renew(&new, "fourth", old.join("third").to_str().unwrap()), first);

    let mut mistyped = std::process::Command::new(env!("CARGO_BIN_EXE_leasehold"));
    mistyped.args(["certs", "--role", "client", "--name", "fifth", "--renews", "miler", "--dir"]).arg(&old);
    assert!(String::from_utf8(mistyped.output().unwrap().stderr).unwrap().contains("no certificate is known as"));
    assert!(!old.join("fifth").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshots_name_belongs_to_its_certificate_and_opens_no_other_rows() {
    let shop = Shop::open();
    let (all, seats, map) = (shop.client("client").await, shop.client("seats").await, shop.client("map").await);
    let mut checkout = shop.checkout().await;
    checkout.put(SEAT, "ann");
    checkout.commit().await.unwrap();
    all.snapshot().await.unwrap().keep("audit", None).await.unwrap();
    seats.snapshot().await.unwrap().keep("doors", None).await.unwrap();

    let audit = seats.snapshot_at(leasehold::At::Name("audit".into())).await.unwrap();
    assert_eq!(audit.get(SEAT).await.unwrap().unwrap(), "ann");
    assert!(audit.get(ACCOUNT).await.unwrap_err().to_string().contains("certificate"));
    assert!(audit.keep("audit", None).await.unwrap_err().to_string().contains("other limits"));
    assert_eq!(seats.drop_snapshot("audit").await, Ok(false));
    let names = async |db: &Client| Vec::from_iter(db.snapshots().await.unwrap().into_iter().map(|it| it.name));
    assert_eq!(names(&seats).await, ["doors"]);
    assert!(!names(&map).await.contains(&"audit".into()));

    // A node does not ask a limited client whose it is.
    let call = Box::new(SnapshotCall::Drop { name: "audit".into(), at: audit.timestamp() });
    assert!(matches!(shop.session("reader").call(META, Request::Snapshot(0, call)).unwrap(), Response::Invalid(_)));
    assert_eq!(seats.drop_snapshot("doors").await, Ok(true));
    assert_eq!(names(&all).await, ["audit"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_learns_a_holders_name_from_any_shard_unless_its_certificate_forbids() {
    let shop = Shop::open();
    let (all, seats) = (shop.client("client").await, shop.client("seats").await);
    let limits = Permissions::new(false, vec!["seat/".into()]);
    let behind_gateway = all.limited_to(&limits.into());
    let mut holder = all.begin().await.unwrap();
    let shard = |key: &str| all.map().shard_of(key.as_bytes());
    let far = (0..).map(|seat| format!("seat/{seat}")).find(|key| shard(key) != shard(SEAT)).unwrap();
    holder.lock([SEAT]).await.unwrap();
    holder.lock([&far]).await.unwrap();
    let name = async |db: &Client, key: &str| {
        let mut txn = db.begin().await.unwrap();
        txn.lock([key]).wait(Duration::from_secs(2)).await.unwrap_err();
        txn.waited().unwrap().holder.name.clone()
    };
    let names = async |db| tokio::join!(name(db, SEAT), name(db, &far));
    let (known, hidden) = ((Some("client".into()), Some("client".into())), (None, None));
    assert_eq!(tokio::join!(names(&all), names(&seats), names(&behind_gateway)), (known, hidden.clone(), hidden));
    for (db, expected) in [(&all, Some("client")), (&behind_gateway, None)] {
        let refusal = db.begin().await.unwrap().take_within(SEAT, 1, Duration::ZERO).await.unwrap_err();
        let Error::Locked { holder: Some(holder), .. } = refusal else { panic!("{refusal}") };
        assert_eq!(holder.name.as_deref(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_ends_open_connections_at_nodes_and_gateways() {
    let mut shop = Shop::open();
    let (db, mut gateway) = (shop.client("seats").await, shop.gateway("seats").await);
    db.timestamp().await.unwrap();
    let start_ts = api::Request { call: Some(Grpc::StartTs(Empty {})), ..Default::default() };
    assert_eq!(transact(&mut gateway, start_ts.clone()).await.0, None);

    issue(&shop.certs, &["--revoke", "seats"]);
    let list = |holder: &str| shop.certs.join(holder).join(Tls::REVOKED_FILE);
    for (holder, entry) in [("node", shop.cluster.node(0)), ("gateway", shop.cluster.gateway().unwrap())] {
        std::fs::copy(list(""), list(holder)).unwrap();
        hang_up(entry.pid);
        eventually("it has read the list", || {
            std::fs::read_to_string(&entry.log).unwrap().contains("took up new TLS files")
        });
    }
    assert!(gateway.transact(tokio_stream::once(start_ts.clone())).await.is_err());
    let error = until(async || db.timestamp().await.err()).await;
    assert!(matches!(&error, Error::Forbidden(why) if why.contains("revoked")), "{error}");
    assert_eq!(transact(&mut shop.gateway("map").await, start_ts).await.0, None);

    std::fs::remove_file(list("node")).unwrap();
    hang_up(shop.cluster.node(0).pid);
    let log = || std::fs::read_to_string(&shop.cluster.node(0).log).unwrap();
    eventually("it has refused to forget the list", || log().contains("would let revoked certificates in"));
    assert!(db.timestamp().await.is_err());
    shop.cluster.kill(0);
    shop.cluster.restart(0).unwrap();
    until(async || db.timestamp().await.ok()).await;
}

#[test]
fn only_a_client_can_be_limited() {
    let dir = tempfile::tempdir().unwrap();
    let certs = ["certs", "--dir", dir.path().to_str().unwrap()];
    assert!(refusal(&[&certs[..], &["--role", "gateway", "--read-only"]].concat()).contains("only for --role client"));
    assert!(refusal(&[&certs[..], &["--role", "client", "--prefix", ""]].concat()).contains("every key"));
}

#[tokio::test(flavor = "multi_thread")]
async fn prefixes_whose_hashes_collide_cannot_end_each_others_transactions() {
    let shop = Shop::open();
    let prefixes = ["tenant/1290/", "tenant/6868/"];
    let [first, second] = prefixes.map(|prefix| Permissions::new(false, vec![prefix.into()]).scope());
    assert_eq!(first, second);
    for (name, prefix) in [("first", prefixes[0]), ("second", prefixes[1]), ("renewed", prefixes[1])] {
        issue(&shop.certs, &["--role", "client", "--name", name, "--prefix", prefix]);
        if name == "first" {
            // As if an earlier release had issued it.
            std::fs::remove_file(shop.certs.join("authority/scopes.json")).unwrap();
        }
    }
    let mut txn = shop.client("second").await.begin().await.unwrap();
    txn.lock(["tenant/6868/A1"]).await.unwrap();
    let token = txn.token().await.unwrap();
    assert!(matches!(shop.client("first").await.settle(token).await, Err(Error::Forbidden(_))));
    let at = txn.commit().await.unwrap();
    assert_eq!(shop.client("renewed").await.settle(token).await, Ok(Outcome::Committed(at)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_hides_the_name_of_a_holder_under_other_prefixes() {
    let shop = Shop::open();
    let (_checkout, gateway) = (shop.checkout().await, shop.client("gateway").await);
    for (application, expected) in [("client", Some("client")), ("seats", None)] {
        let permissions = Tls::load(shop.certs.join(application)).unwrap().own().access.permissions.clone();
        let options = leasehold::TxnOptions::default().lock_wait(Duration::ZERO);
        let mut txn = gateway.limited_to(&permissions).begin_with(options).await.unwrap();
        // The name is asked for only briefly.
        let name = until(async || match txn.lock([SEAT]).await {
            Err(Error::Locked { holder, .. }) => {
                holder.map(|it| it.name).filter(|it| it.is_some() || expected.is_none())
            }
            other => panic!("{other:?}"),
        });
        assert_eq!(name.await.as_deref(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_not_take_a_limited_certificates_word_for_a_timestamp() {
    let shop = Shop::open();
    let (db, at) = (shop.client("client").await, Timestamp::from_tick(1 << 40));
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&at.tick().to_le_bytes(), db.map().cluster) as u32;
    let issued = Issued { tick: at.tick(), checksum: checksum.to_le_bytes(), seal: None };
    let read = |name, issued| {
        let get = Call::new(1, db.map().shard_of(SEAT.as_bytes()), Request::Get(Get { at, keys: vec![SEAT.into()] }));
        shop.session(name).exchange(Call { issued, ..get }).unwrap()
    };
    let seal_with = |name, issued| Tls::load(shop.certs.join(name)).unwrap().seal(issued);
    let moved = Issued { seal: seal_with("node", Issued { tick: 1, ..issued }).seal, ..issued };
    for forged in [issued, seal_with("map", issued), moved] {
        assert!(matches!(read("map", forged), Response::Invalid(why) if why.contains("issued")));
    }
    assert!(
        matches!(read("client", issued), Response::Values { .. }),
        "the test's proof is not what a node would make"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_certificate_commits_on_a_shard_that_cannot_ask_the_oracle() {
    let dir = tempfile::tempdir().unwrap();
    let (certs, data) = (dir.path().join("certs"), dir.path().join("data"));
    issue(&certs, &[]);
    issue(&certs, &["--role", "client", "--name", "seats", "--prefix", "seat/"]);
    let options = Options { certs: Some(certs.clone()), shards: 1, proxied: true, ..options(&data, 6) };
    let cluster = Cluster::start(options).unwrap();
    let builder = Client::builder().tls(certs.join("seats")).lease(Duration::from_secs(120)).timeout(PATIENCE);
    let db = builder.connect(cluster.endpoints()).await.unwrap();
    let mut txn = db.begin().await.unwrap();
    txn.lock([SEAT]).await.unwrap();
    txn.put(SEAT, "ann");

    let map = db.map();
    for (&shard, &meta) in map.replicas(0).iter().flat_map(|shard| map.meta.iter().map(move |meta| (shard, meta))) {
        let (shard, meta) = (shard as usize - 1, meta as usize - 1);
        cluster.cut(shard, meta, Flow::Hold);
        cluster.cut(meta, shard, Flow::Hold);
    }
    let unheard_of = db.timestamp().await.unwrap();
    assert!(txn.commit().await.unwrap() > unheard_of);
}

/// No courier can ask the oracle either, so the seal alone must do.
#[tokio::test(flavor = "multi_thread")]
async fn a_limited_certificate_commits_above_a_timestamp_that_only_it_has_heard_of() {
    let dir = tempfile::tempdir().unwrap();
    let (certs, data) = (dir.path().join("certs"), dir.path().join("data"));
    issue(&certs, &[]);
    issue(&certs, &["--role", "client", "--name", "seats", "--prefix", "seat/"]);
    // With one replica the shard cannot change its leader, which would need the oracle.
    let options = Options { certs: Some(certs.clone()), shards: 1, replicas: 1, proxied: true, ..options(&data, 2) };
    let mut cluster = Cluster::start(options).unwrap();
    let builder = Client::builder().tls(certs.join("seats")).lease(Duration::from_secs(120)).timeout(PATIENCE);
    let db = builder.connect(cluster.endpoints()).await.unwrap();
    let mut txn = db.begin().await.unwrap();
    txn.lock([SEAT]).await.unwrap();
    txn.put(SEAT, "ann");

    assert_ne!(db.map().replicas(0), db.map().meta);
    cluster.cut(0, 1, Flow::Hold);
    cluster.cut(1, 0, Flow::Hold);
    let unheard_of = db.timestamp().await.unwrap();
    cluster.kill(db.map().meta[0] as usize - 1);
    assert!(txn.commit().await.unwrap() > unheard_of);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_operator_moves_the_oracle_or_restores_and_any_client_backs_up_to_a_file() {
    let shop = Shop::open();
    let skip = |name| shop.session(name).call(META, Request::SkipPast(Timestamp::from_tick(1 << 40))).unwrap();
    assert!(matches!(skip("client"), Response::Forbidden(why) if why.0.contains("operator")));
    assert_eq!(skip("operator"), Response::Done);
    let (folder, backup) = (shop.certs.join("client"), shop.certs.join("backup"));
    let flags = ["--endpoints", &shop.cluster.node(0).address, "--tls", folder.to_str().unwrap()];
    let job = Request::Command(Box::new(leasehold_proto::Command::Job(leasehold_proto::Job(Default::default()))));
    assert!(
        matches!(shop.session("client").call(META, job), Ok(Response::Forbidden(why)) if why.0.contains("operator"))
    );
    let shared = |name| {
        let (url, tls) = (format!("file://{}/shared", shop.certs.display()), shop.certs.join(name));
        run(&["backup", &url, flags[0], flags[1], "--tls", tls.to_str().unwrap()])
    };
    assert!(String::from_utf8_lossy(&shared("client").stderr).contains("operator's certificate"));
    assert!(shared("operator").status.success());
    let (as_client, backup) = (|args: &[&str]| run(&[args, &flags].concat()), backup.to_str().unwrap());
    for args in [&["put", SEAT, "ann"][..], &["backup", backup], &["delete", SEAT]] {
        assert!(as_client(args).status.success(), "{args:?}");
    }
    for args in [&["restore", backup][..], &["restore", backup, "--shard=0"]] {
        assert!(String::from_utf8_lossy(&as_client(args).stderr).contains("operator's certificate"), "{args:?}");
        assert_eq!(as_client(&["scan"]).stdout, b"");
    }
}

#[tokio::test]
async fn only_an_operator_loads_packed_rows_and_only_sound_ones() {
    let shop = Shop::open();
    let load = async |name: &str, key: &str| {
        let mut loader = shop.client(name).await.loader();
        loader.put(key, name).await.unwrap();
        loader.flush().await.map_err(|error| error.to_string())
    };
    assert!(load("client", SEAT).await.unwrap_err().contains("operator's certificate"));
    assert!(
        load("seats", ACCOUNT).await.is_err()
            && load("seats", SEAT).await.is_err()
            && load("reader", SEAT).await.is_err()
    );
    load("operator", "price").await.unwrap();

    let db = shop.client("operator").await;
    let row = |key: &'static str| PackedRow::new(key.as_bytes(), Some(b"x"));
    let [sorted, unsorted, twice] =
        [["{s}1", "{s}2"], ["{s}2", "{s}1"], ["{s}1"; 2]].map(|it| PackedRows::from_iter(it.map(row)));
    for bad in [PackedRows(sorted.0.slice(..sorted.0.len() - 1)), unsorted, twice, [row("")].into_iter().collect()] {
        assert!(matches!(
            db.commit_packed(PackedWrites { rows: bad, ..Default::default() }, PATIENCE).await,
            Err(Error::Invalid(_))
        ));
    }
    assert_eq!(db.snapshot().await.unwrap().scan(.., 9).await.unwrap(), [("price".into(), "operator".into())]);
}
