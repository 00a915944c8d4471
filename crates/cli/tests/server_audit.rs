//! The audit trail of real nodes and gateways, and who can read their folders.

mod server_support;

use leasehold::Client;
use leasehold_gateway::api::{self, Empty, request::Call as Grpc, response::Kind};
use leasehold_local::{Cluster, Options, free_ports};
use leasehold_net::{Session, Tls};
use leasehold_proto::{Command, Get, META, Request, Response, Timestamp};
use serde_json::{Value, json};
use server_support::*;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio_stream::StreamExt;

const SECRET: &str = "4111-1111-1111-1111";

/// One node and a gateway. `ann` is an operator, and `seats` may use only `seat/`.
struct Shop {
    cluster: Cluster,
    dir: tempfile::TempDir,
}

impl Shop {
    fn open() -> Shop {
        Shop::with(|_, options| options)
    }

    fn with(adjust: impl FnOnce(&Path, Options) -> Options) -> Shop {
        let dir = tempfile::tempdir().unwrap();
        let certs = dir.path().join("certs");
        issue(&certs, &[]);
        issue(&certs, &["--role", "operator", "--name", "ann"]);
        issue(&certs, &["--role", "client", "--name", "seats", "--prefix", "seat/"]);
        let gateway_port = Some(free_ports(1).unwrap()[0]);
        let options = Options { certs: Some(certs), gateway_port, ..options(&dir.path().join("data"), 1) };
        Shop { cluster: Cluster::start(adjust(dir.path(), options)).unwrap(), dir }
    }

    fn path(&self, name: &str) -> String {
        self.dir.path().join(name).to_str().unwrap().to_owned()
    }

    fn folder(&self, name: &str) -> PathBuf {
        self.dir.path().join("certs").join(name)
    }

    fn command(&self, name: &str, args: &[&str]) -> std::process::Output {
        let folder = self.folder(name);
        run(&[args, &["--endpoints", &self.cluster.node(0).address, "--tls", folder.to_str().unwrap()]].concat())
    }

    fn ok(&self, name: &str, args: &[&str]) {
        let output = self.command(name, args);
        assert!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
    }

    async fn client(&self, name: &str) -> Client {
        Client::builder().tls(self.folder(name)).connect(self.cluster.endpoints()).await.unwrap()
    }

    fn session(&self, name: &str) -> std::io::Result<Session> {
        Session::open(&self.cluster.node(0).address, Some(&Tls::load(self.folder(name)).unwrap()), PATIENCE)
    }

    fn node(&self) -> Trail {
        Trail(self.cluster.node(0).log.clone())
    }

    fn gateway(&self) -> Trail {
        Trail(self.cluster.gateway().unwrap().log.clone())
    }

    /// Sends the requests on one stream, each after the last one's answer, and gives the answers.
    async fn transact(&self, name: &str, requests: impl IntoIterator<Item = api::Request>) -> Vec<api::Response> {
        let mut gateway = gateway_client(&self.cluster.gateway().unwrap().address, &self.folder(name)).await.unwrap();
        let (sender, receiver) = tokio::sync::mpsc::unbounded_channel();
        let stream = gateway.transact(tokio_stream::wrappers::UnboundedReceiverStream::new(receiver)).await;
        let is_answer = |it: &api::Response| !matches!(it.kind, Some(Kind::Ping(_)));
        let (mut responses, mut answers) = (stream.unwrap().into_inner().map(Result::unwrap).filter(is_answer), vec![]);
        for (number, request) in requests.into_iter().enumerate() {
            let options = (number == 0).then(|| api::Options { lease_ms: 60_000, ..Default::default() });
            sender.send(api::Request { options, ..request }).unwrap();
            answers.push(responses.next().await.unwrap());
        }
        answers
    }
}

struct Trail(PathBuf);

impl Trail {
    fn text(&self) -> String {
        fs::read_to_string(&self.0).unwrap_or_default()
    }

    fn lines(&self) -> Vec<Value> {
        let text = self.text();
        let whole = text.split_inclusive('\n').filter(|line| line.starts_with('{') && line.ends_with('\n'));
        whole.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn matching(&self, fields: &Value) -> Vec<Value> {
        let has_fields = |line: &Value| fields.as_object().unwrap().iter().all(|(name, value)| line[name] == *value);
        self.lines().into_iter().filter(has_fields).collect()
    }

    /// Waits for a line with these fields.
    #[track_caller]
    fn has(&self, fields: Value) -> Value {
        let deadline = std::time::Instant::now() + PATIENCE;
        while self.matching(&fields).is_empty() {
            assert!(std::time::Instant::now() < deadline, "no line has {fields} in\n{}", self.text());
            std::thread::sleep(Duration::from_millis(20));
        }
        let line = self.matching(&fields).remove(0);
        assert!(humantime::parse_rfc3339(line["time"].as_str().unwrap()).unwrap().elapsed().unwrap() < 4 * PATIENCE);
        assert!(line["address"].as_str().unwrap().starts_with("127.0.0.1:"), "{line}");
        line
    }

    /// Of the acts that those lines stand for.
    fn count(&self, fields: Value) -> u64 {
        self.matching(&fields).iter().map(|line| line["count"].as_u64().unwrap_or(1)).sum()
    }
}

fn call(call: Grpc) -> api::Request {
    api::Request { call: Some(call), ..Default::default() }
}

fn writing(key: &'static str, last: Grpc) -> api::Request {
    let write = api::Write { key: key.into(), value: Some(SECRET.into()), ..Default::default() };
    api::Request { writes: vec![write], ..call(last) }
}

fn lock(key: &'static str) -> api::Request {
    call(Grpc::Lock(api::Lock { keys: vec![api::LockKey { key: key.into(), expect: None }], ..Default::default() }))
}

fn get(key: String) -> Request {
    Request::Get(Get { at: Timestamp::NONE, keys: vec![key.into()] })
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_who_reads_writes_aborts_and_backs_up_is_named_and_a_checkout_is_not() {
    let shop = Shop::open();
    let db = shop.client("client").await;
    let mut checkout = db.begin().await.unwrap();
    checkout.lock(["seat/A1"]).await.unwrap();
    checkout.put("order/1", SECRET);
    checkout.commit().await.unwrap();
    let mut basket = db.begin().await.unwrap();
    basket.lock(["seat/A2"]).await.unwrap();
    let (id, token) = (basket.identity().unwrap().id, basket.token().await.unwrap().to_string());
    let handle = basket.detach(Duration::from_secs(600)).await.unwrap();
    drop(shop.client("ann").await.resume(handle).await.unwrap());

    let url = format!("file://{}", shop.path("shared"));
    shop.ok("ann", &["scan", "--prefix", "order/"]);
    shop.ok("ann", &["put", "account/\"bob\"\\n", SECRET]);
    shop.ok("ann", &["abort", &id.to_string()]);
    shop.ok("ann", &["split", "--to", "4"]);
    shop.ok("ann", &["backup", &url]);
    assert_eq!(fs::metadata(shop.path("shared")).unwrap().permissions().mode() & 0o007, 0);
    let trail = shop.node();
    assert_eq!(trail.count(json!({"certificate": "client"})), 0);
    shop.ok("client", &["backup", &shop.path("file")]);

    let hold = format!("transaction {id}");
    let scan =
        trail.has(json!({"certificate": "ann", "act": "scan", "start": "order/", "end": "order0", "result": "ok"}));
    assert_eq!(scan["role"], "operator");
    assert_eq!(scan["serial"], Tls::load(shop.folder("ann")).unwrap().own().serial);
    trail.has(json!({"certificate": "ann", "act": "commit", "keys": ["account/\"bob\"\\n"], "result": "committed"}));
    trail.has(json!({"certificate": "ann", "act": "resume", "target": hold, "result": "ok"}));
    trail.has(json!({"certificate": "ann", "act": "abort", "target": hold, "result": "rolled_back"}));
    trail.has(json!({"certificate": "ann", "act": "split", "target": "to 4 shards", "result": "ok"}));
    trail.has(json!({"certificate": "ann", "act": "backup", "target": url, "start": "", "end": null, "result": "ok"}));
    trail.has(json!({"certificate": "client", "program": "leasehold backup", "act": "scan", "start": "", "end": null}));
    trail.has(json!({"certificate": "operator", "act": "init", "result": "ok"}));
    for secret in [SECRET, &token, &handle.to_string()] {
        assert!(!trail.text().contains(secret), "{secret}");
    }
    let numbers = Vec::from_iter(trail.lines().iter().map(|line| line["audit"].as_u64().unwrap()));
    assert_eq!(numbers, Vec::from_iter(1..=numbers.len() as u64));

    let empty = Shop::open();
    empty.ok("ann", &["restore", &url]);
    empty.node().has(json!({"certificate": "ann", "act": "restore", "target": url, "result": "ok"}));
    assert!(!empty.node().text().contains(SECRET));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_names_an_operator_whom_the_nodes_cannot_see() {
    let shop = Shop::open();
    let commit = || Grpc::Commit(Empty {});
    shop.transact("client", [lock("seat/A1"), writing("order/1", commit())]).await;
    let orders = api::Scan { start: "order/".into(), end: Some("order0".into()), ..Default::default() };
    let mark = api::Write { scan: Some(api::ScanMark { id: 1, open: Some(orders) }.into()), ..Default::default() };
    let page = api::Request { writes: vec![mark], ..call(Grpc::NextPage(1)) };
    let detach = Grpc::Detach(api::Detach { ttl_ms: 60_000, publish: Vec::new() });
    let answers = shop.transact("ann", [page, lock("account/bob"), writing("account/bob", detach)]).await;
    let (token, Some(Kind::Handle(handle))) = (&answers[1].token, &answers[2].kind) else { panic!("{answers:?}") };
    shop.transact("ann", [call(Grpc::Resume(handle.clone())), writing("order/2", commit())]).await;
    let mut gateway = gateway_client(&shop.cluster.gateway().unwrap().address, &shop.folder("ann")).await.unwrap();
    gateway.get_outcome(api::GetOutcomeRequest { token: token.clone(), settle: true }).await.unwrap();
    let watch = gateway.subscribe(api::Subscription { start: "order/".into(), ..Default::default() }).await;
    watch.unwrap().into_inner().message().await.unwrap();

    let (trail, hold) =
        (shop.gateway(), format!("transaction {}", handle.parse::<leasehold::HoldHandle>().unwrap().txn));
    trail.has(json!({"certificate": "ann", "act": "scan", "start": "order/", "end": "order0", "result": "ok"}));
    trail.has(json!({"certificate": "ann", "act": "lock", "keys": ["account/bob"], "result": "ok"}));
    trail.has(json!({"certificate": "ann", "act": "detach", "keys": ["account/bob"], "result": "ok"}));
    trail.has(json!({"certificate": "ann", "act": "resume", "target": hold, "result": "ok"}));
    trail.has(
        json!({"certificate": "ann", "act": "commit", "target": hold, "keys": ["order/2"], "result": "committed"}),
    );
    trail.has(json!({"certificate": "ann", "act": "settle", "target": hold, "result": "ok"}));
    trail.has(json!({"certificate": "ann", "act": "watch", "start": "order/", "end": null, "result": "ok"}));
    assert_eq!(trail.lines().len(), 7, "{}", trail.text());
    for secret in [SECRET, token, handle] {
        assert!(!trail.text().contains(secret), "{secret}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_and_gateways_record_every_kind_of_refusal() {
    let metrics = free_address();
    let shop = Shop::with(|_, options| Options { node_args: vec![format!("--metrics={metrics}")], ..options });
    let (certs, address) = (shop.dir.path().join("certs"), shop.cluster.gateway().unwrap().address.clone());
    let (node, gateway) = (shop.node(), shop.gateway());
    let refused = |name: &str, act: &str| json!({"certificate": name, "act": act, "result": "forbidden"});
    let reason = |line: Value| line["reason"].as_str().unwrap().to_owned();

    let mut seats = shop.session("seats").unwrap();
    seats.call(0, get("account/bob".into())).unwrap();
    seats.call(META, Request::Command(Command::Drain { node: 1 }.into())).unwrap();
    assert_eq!(node.has(refused("seats", "get"))["keys"], json!(["account/bob"]));
    assert_eq!(node.has(refused("seats", "drain"))["target"], "node 1");
    shop.transact("seats", [writing("account/bob", Grpc::Commit(Empty {}))]).await;
    assert!(reason(gateway.has(refused("seats", "transaction"))).contains("account/bob"));
    let mut grpc = gateway_client(&address, &shop.folder("seats")).await.unwrap();
    grpc.find_hold(api::FindHoldRequest { key: "basket/1".into() }).await.unwrap();
    gateway.has(refused("seats", "find_hold"));
    grpc.subscribe(api::Subscription::default()).await.unwrap().into_inner().message().await.unwrap();
    gateway.has(refused("seats", "watch"));

    let list =
        async |name| gateway_client(&address, &shop.folder(name)).await.ok()?.list_snapshots(Empty {}).await.ok();
    issue(&certs, &["--role", "monitor", "--name", "grafana"]);
    assert!(shop.session("grafana").is_err() && list("grafana").await.is_none());
    node.has(refused("grafana", "connect"));
    gateway.has(refused("grafana", "list_snapshots"));

    // It trusts this cluster, and claims an operator's name.
    let other = shop.dir.path().join("other");
    issue(&other, &[]);
    issue(&other, &["--role", "operator", "--name", "mallory"]);
    fs::copy(certs.join("ann/ca.pem"), other.join("mallory/ca.pem")).unwrap();
    assert!(shop.session("../other/mallory").is_err() && list("../other/mallory").await.is_none());
    assert_eq!([&node, &gateway].map(|trail| trail.has(refused("mallory", "connect"))["role"].is_null()), [true; 2]);

    until_closed(connect(&shop.cluster.node(0).address));
    node.has(json!({"certificate": null, "act": "connect", "result": "forbidden"}));
    assert!(http_get(&metrics, "/metrics").starts_with("HTTP/1.1 403"));
    node.has(json!({"certificate": null, "act": "http", "result": "forbidden"}));

    issue(&certs, &["--revoke", "seats"]);
    for (trail, pid) in [(&node, shop.cluster.node(0).pid), (&gateway, shop.cluster.gateway().unwrap().pid)] {
        hang_up(pid);
        eventually("it has the list", || trail.text().contains("took up new TLS files"));
    }
    assert!(seats.map().is_err() && grpc.list_snapshots(Empty {}).await.is_err());
    assert!(shop.session("seats").is_err() && list("seats").await.is_none());
    for trail in [&node, &gateway] {
        let line = |role| json!({"certificate": "seats", "act": "connect", "role": role});
        assert!(reason(trail.has(line(json!("client")))).contains("withdrawn"));
        assert!(reason(trail.has(line(Value::Null))).contains("Revoked"));
        assert!(!trail.text().contains(SECRET));
    }
    assert_eq!(node.count(json!({"certificate": "gateway"})), 0);
}

#[test]
fn what_a_command_or_the_rust_client_refuses_by_itself_has_its_line() {
    let shop = Shop::open();
    let (file, url) = (shop.path("backup"), format!("file://{}", shop.path("shared")));
    shop.ok("ann", &["backup", &file]);
    let commands: [(&[&str], _); 9] = [
        (&["get", "account/ann"], "does not cover \"account/ann\""),
        (&["put", "account/bob", SECRET], "does not cover \"account/bob\""),
        (&["scan", "--prefix", "order/"], "range from \"order/\""),
        (&["watch", "ledger/"], "range from \"ledger/\""),
        (&["abort", "0000000000000001-1"], "may not change the whole cluster"),
        (&["backup", &url], "a backup to a URL needs"),
        (&["restore", &file], "a restore needs"),
        (&["scrub"], "scrub needs"),
        (&["split", "--to", "4"], "split needs"),
    ];
    for (args, why) in commands {
        let said = String::from_utf8(shop.command("seats", args).stderr).unwrap();
        assert!(said.contains(why), "{args:?}: {said}");
        let has_it = |line: &Value| line["reason"].as_str().unwrap().contains(why);
        eventually(why, || {
            shop.node().matching(&json!({"certificate": "seats", "result": "forbidden"})).iter().any(has_it)
        });
    }
    assert!(!shop.node().text().contains(SECRET));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_use_of_anothers_snapshot_or_consumer_is_recorded_under_its_caller() {
    let shop = Shop::open();
    let snapshot = shop.client("ann").await.snapshot().await.unwrap();
    snapshot.keep("midnight", None).await.unwrap();
    let (at, address) = (snapshot.timestamp(), shop.cluster.gateway().unwrap().address.clone());
    assert!(shop.client("seats").await.drop_snapshot_at("midnight".into(), at, at).await.is_err());
    shop.node().has(json!({"certificate": "seats", "result": "forbidden"}));
    let mut seats = gateway_client(&address, &shop.folder("seats")).await.unwrap();
    let request = api::DropSnapshotRequest { name: "midnight".into(), timestamp: Some(at.0), heard: None };
    assert!(seats.drop_snapshot(request).await.is_err());
    shop.gateway().has(json!({"certificate": "seats", "act": "drop_snapshot", "result": "forbidden"}));

    issue(&shop.dir.path().join("certs"), &["--role", "client", "--name", "mailer"]);
    let mut watches = Vec::new();
    for name in ["client", "mailer"] {
        let mut gateway = gateway_client(&address, &shop.folder(name)).await.unwrap();
        let watch = gateway.subscribe(api::Subscription { name: "outbox".into(), ..Default::default() }).await;
        watches.push(watch.unwrap().into_inner());
        watches.last_mut().unwrap().message().await.unwrap();
    }
    shop.gateway().has(json!({"certificate": "mailer", "act": "watch", "result": "forbidden"}));
}

#[test]
fn floods_are_counted_in_few_lines_and_hide_no_command() {
    const CALLS: u64 = 20_000;
    let (shop, began) = (Shop::open(), std::time::Instant::now());
    std::thread::scope(|scope| {
        for name in ["seats", "ann"] {
            let mut session = shop.session(name).unwrap();
            scope.spawn(move || {
                for number in 0..CALLS {
                    let start = format!("order/{number:05}").into();
                    session.call(0, Request::Held { start, end: Some("order0".into()), limit: 1 }).unwrap();
                    if number == CALLS / 2 {
                        session.call(0, Request::Command(Command::Scrub.into())).unwrap();
                    }
                }
            });
        }
    });
    let trail = shop.node();
    for (name, result) in [("seats", "forbidden"), ("ann", "ok")] {
        let flood = json!({"certificate": name, "act": "locks", "result": result});
        eventually("all are counted", || trail.count(flood.clone()) == CALLS);
        assert!(trail.matching(&flood).len() as u64 <= 500 + 21 * (began.elapsed().as_secs() + 2));
        assert!(
            trail.has(json!({"certificate": name, "act": "scrub", "shard": 0, "result": result}))["count"].is_null()
        );
    }
}

/// An envelope's first byte says which of its trips it is on. Only one node can open it on the second or the third.
#[test]
fn a_client_is_not_blamed_for_an_envelope_that_is_for_another_replica() {
    let shop = Shop::open();
    let mut session = shop.session("seats").unwrap();
    let mut bring = |trip| session.call(0, Request::Sealed(vec![trip, 0, 0, 0].into())).unwrap();
    assert_eq!([1, 2].map(&mut bring), [Response::Done, Response::Done]);
    assert!(matches!(bring(0), Response::Forbidden(_)));
    shop.node().has(json!({"certificate": "seats", "result": "forbidden"}));
    assert_eq!(shop.node().count(json!({"certificate": "seats"})), 1);
}

#[test]
fn a_call_that_asks_for_no_answer_has_its_line() {
    let shop = Shop::open();
    let tls = Tls::load(shop.folder("ann")).unwrap();
    let connection = leasehold_net::rustls::ClientConnection::new(tls.client_config(), Tls::server_name()).unwrap();
    let socket = std::net::TcpStream::connect(&shop.cluster.node(0).address).unwrap();
    let mut stream = leasehold_net::rustls::StreamOwned::new(connection, socket);
    let hello = leasehold_proto::wire::Hello::new(0, None, leasehold_proto::wire::Lane::Work).frame();
    let scrub = frame(&leasehold_proto::Call::new(0, 1, Request::Command(Command::Scrub.into())));
    std::io::Write::write_all(&mut stream, &[hello, scrub].concat()).unwrap();
    shop.node().has(json!({"certificate": "ann", "act": "scrub", "shard": 1, "result": "unanswered"}));
}

#[test]
fn a_file_of_its_own_is_private_can_be_rotated_and_misses_nothing_while_it_cannot_be_written() {
    let mut shop = Shop::with(|dir, options| {
        fs::create_dir(dir.join("logs")).unwrap();
        Options { node_args: vec![format!("--audit-log={}/logs/audit", dir.display())], ..options }
    });
    let (trail, mut session) = (Trail(shop.path("logs/audit").into()), shop.session("ann").unwrap());
    trail.has(json!({"act": "init"}));
    assert_eq!(fs::metadata(&trail.0).unwrap().permissions().mode() & 0o777, 0o600);

    fs::rename(shop.path("logs"), shop.path("rotated")).unwrap();
    assert!(!matches!(session.call(0, get("order/1".into())).unwrap(), Response::Forbidden(_)));
    eventually("it has said so", || shop.node().text().contains("cannot write the audit trail"));
    fs::create_dir(shop.path("logs")).unwrap();
    trail.has(json!({"certificate": "ann", "act": "get", "keys": ["order/1"]}));

    // Some are still in a summary when it stops.
    (0..1_000).for_each(|_| _ = session.call(0, Request::Locks { prefix: "seat/".into(), limit: 1 }).unwrap());
    shop.cluster.terminate(0).unwrap();
    assert_eq!(trail.count(json!({"act": "locks"})), 1_000);
    assert_eq!(shop.node().lines(), [] as [Value; 0]);
    let said =
        refusal(&["node", "--dir", &shop.path("plain"), "--listen", &free_address(), "--audit-log", &shop.path("a")]);
    assert!(said.contains("--audit-log needs --tls"), "{said}");
}

fn with_audit_log(prepare: impl FnOnce(&Path)) -> Shop {
    Shop::with(|dir, options| {
        prepare(&dir.join("audit"));
        Options { node_args: vec![format!("--audit-log={}/audit", dir.display())], ..options }
    })
}

#[test]
fn a_blocked_trail_is_reported_and_its_last_lines_go_to_standard_error() {
    use rustix::fs::{CWD, FileType, Mode, OFlags};
    let mut pipe = None;
    let mut shop = with_audit_log(|path| {
        rustix::fs::mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0).unwrap();
        let pipe = pipe.insert(rustix::fs::open(path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap());
        while rustix::io::write(&pipe, &[b'\n'; 4096]).is_ok() {}
    });
    shop.ok("ann", &["delete", "account/bob"]);
    eventually("it has said so", || shop.node().text().contains("cannot write the audit trail"));
    shop.cluster.terminate(0).unwrap();
    shop.node().has(json!({"audit": 1}));
    shop.node().has(json!({"certificate": "ann", "act": "commit", "keys": ["account/bob"]}));
}

#[test]
fn an_act_is_not_glued_to_half_a_line_and_status_is_no_act() {
    let half = r#"{"audit":7,"ti"#;
    let mut shop = with_audit_log(|path| fs::write(path, half).unwrap());
    shop.ok("ann", &["status"]);
    shop.cluster.terminate(0).unwrap();
    let text = fs::read_to_string(shop.path("audit")).unwrap();
    let (first, rest) = text.split_once('\n').unwrap();
    assert_eq!(first, half);
    let acts = Vec::from_iter(rest.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert!(!acts.is_empty() && acts.iter().all(|line| line["certificate"] != "ann"), "{rest}");
}

#[test]
fn a_data_folder_is_private_even_if_an_earlier_release_left_it_open() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(options(&dir.path().join("cluster"), 1)).unwrap();
    let (mode, data) =
        (|path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777, cluster.node(0).dir.clone());
    assert_eq!([mode(&dir.path().join("cluster")), mode(&data)], [0o700; 2]);
    write_and_read(&cluster, "order/1", b"paid");
    cluster.terminate(0).unwrap();
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.restart(0).unwrap();
    write_and_read(&cluster, "order/2", b"paid");
    assert_eq!(mode(&data), 0o700);
}
