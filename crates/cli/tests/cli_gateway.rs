//! The gateway as a client generated from its `.proto` meets it. The Python package's tests go further.

mod cli_support;
mod server_support;

use cli_support::{Site, Talk, eventually};
use leasehold_gateway::api::gateway_client::GatewayClient;
use leasehold_gateway::api::lock_key::Expect;
use leasehold_gateway::api::{self, Empty, Request, Response, outcome::State, request::Call, response::Kind};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;
use tonic::transport::Channel;

fn write(key: &'static str, value: &'static str) -> Request {
    Request {
        writes: vec![api::Write { key: key.into(), value: Some(value.into()), ..Default::default() }],
        ..Default::default()
    }
}

struct App {
    requests: mpsc::Sender<Request>,
    responses: Streaming<Response>,
    token: String,
}

impl App {
    /// Asks for the seat, with a 2 s lease.
    async fn lock(gateway: &mut GatewayClient<Channel>) -> App {
        App::lock_for(gateway, 2_000).await
    }

    async fn lock_for(gateway: &mut GatewayClient<Channel>, lease_ms: u32) -> App {
        App::start(gateway, api::Options { lease_ms, ..Default::default() }, None).await
    }

    async fn lock_if_free(gateway: &mut GatewayClient<Channel>, options: api::Options) -> App {
        App::start(gateway, options, Some(Expect::Absent(Empty {}))).await
    }

    async fn start(gateway: &mut GatewayClient<Channel>, options: api::Options, expect: Option<Expect>) -> App {
        let lock = api::Lock { keys: vec![api::LockKey { key: "seat".into(), expect }], ..Default::default() };
        App::open(gateway, Request { options: Some(options), call: Some(Call::Lock(lock)), ..Default::default() }).await
    }

    async fn open(gateway: &mut GatewayClient<Channel>, first: Request) -> App {
        let (requests, stream) = mpsc::channel(8);
        requests.send(first).await.unwrap();
        let responses = gateway.transact(ReceiverStream::new(stream)).await.unwrap().into_inner();
        App { requests, responses, token: String::new() }
    }

    async fn call(&mut self, call: Call) -> Kind {
        self.requests.send(Request { call: Some(call), ..Default::default() }).await.unwrap();
        self.answer().await
    }

    async fn commit(&mut self, buyer: &'static str) -> Kind {
        self.send_commit(buyer).await;
        self.answer().await
    }

    async fn send_commit(&mut self, buyer: &'static str) {
        _ = self.requests.send(Request { call: Some(Call::Commit(Empty {})), ..write("seat", buyer) }).await;
    }

    async fn cancel(mut self) {
        _ = self.requests.send(Request { cancel: true, ..Default::default() }).await;
        while let Ok(Some(_)) = self.responses.message().await {}
    }

    /// Echoes pings only while it waits here.
    async fn answer(&mut self) -> Kind {
        loop {
            let Response { kind, token, .. } = self.responses.message().await.unwrap().unwrap();
            self.token.extend(self.token.is_empty().then_some(token));
            match kind.unwrap() {
                Kind::Ping(ping) => _ = self.requests.send(Request { pong: ping.number, ..Default::default() }).await,
                kind => return kind,
            }
        }
    }
}

#[tokio::test]
async fn a_silent_application_loses_the_seat_to_one_that_answers() {
    let site = Site::start(1, 2);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();

    let mut ann = App::lock(&mut gateway).await;
    assert!(matches!(ann.answer().await, Kind::Rows(_)));
    let mut bob = App::lock(&mut gateway).await;
    assert!(matches!(bob.answer().await, Kind::Rows(_)));
    assert!(matches!(bob.commit("bob").await, Kind::Committed(_)));
    assert!(matches!(ann.commit("ann").await, Kind::Ended(error) if error.kind == "expired"));

    assert_eq!(site.ok(&["get", "seat"]), "bob\n");
    assert_eq!(site.ok(&["outcome", &bob.token]), "committed\n");
    let outcome = gateway.get_outcome(api::GetOutcomeRequest { token: ann.token, settle: false }).await;
    assert_eq!(outcome.unwrap().into_inner().state(), State::RolledBack);
}

/// As after a restore. `invalid` would have the webhook take a paid order for a forgery.
#[tokio::test]
async fn another_clusters_handle_and_token_send_a_webhook_to_the_rows() {
    let (lost, site) = (Site::start(1, 4), Site::start(1, 1));
    let mut ann = lost.shell(&[]);
    let handle = ann.ok(&["begin", "put seat ann", "detach 5m"])["handle"].as_str().unwrap().to_owned();
    let mut bob = leasehold::Client::connect(lost.cluster.endpoints()).await.unwrap().begin().await.unwrap();
    let token = bob.token().await.unwrap().to_string();
    for line in [format!("resume {handle}"), format!("extend {handle} 1m")] {
        assert_eq!(site.shell(&[]).ask(&line)["kind"], "too_old");
    }

    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();
    for settle in [false, true] {
        let outcome = gateway.get_outcome(api::GetOutcomeRequest { token: token.clone(), settle }).await;
        assert_eq!(outcome.unwrap().into_inner().state(), State::TooOld);
    }
}

#[tokio::test]
async fn a_detach_that_is_finished_late_starts_its_ttl_again_or_fails() {
    let (site, _process, mut gateway) = sold_out().await;
    let db = leasehold::Client::connect(site.cluster.endpoints()).await.unwrap();
    let (long, short, mut unheard) = (Duration::from_secs(600), Duration::from_millis(1), Vec::new());
    for (key, ttl) in [("kept", long), ("sold", long), ("gone", short)] {
        let mut txn = db.resume(large_hold(&site, key, 1, 60, 600).await.parse().unwrap()).await.unwrap();
        let (token, next) = (txn.token().await.unwrap().to_string(), txn.next_handle().unwrap());
        assert!(txn.detach(ttl).await.is_ok() || ttl == short);
        let resumed = Some(api::Resumed { next_handle: next.to_string(), ..Default::default() });
        let call = Some(api::finish_request::Call::Detach(Empty {}));
        unheard.push((api::FinishRequest { token, call, resumed }, next));
    }
    db.resume(unheard[1].1).await.unwrap().commit().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;

    let mut finish = async |index: usize| gateway.finish(unheard[index].0.clone()).await.unwrap().into_inner().kind;
    let asked = std::time::Instant::now();
    assert_eq!(finish(0).await, Some(Kind::Handle(unheard[0].1.to_string())));
    let ttl = db.extend(unheard[0].1, short).await.unwrap() + asked.elapsed();
    assert!(ttl > long - Duration::from_millis(200), "the hold has {ttl:?}");
    assert_eq!(finish(1).await, Some(Kind::Handle(unheard[1].1.to_string())));
    assert!(matches!(finish(2).await, Some(Kind::Error(error)) if error.kind == "expired"));
}

#[tokio::test]
async fn an_application_that_sends_ahead_outlasts_a_wait_for_its_first_lease() {
    let mut site = Site::start(1, 2);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();

    site.cluster.pause(0);
    let mut ann = App::lock_for(&mut gateway, 5_000).await;
    ann.send_commit("ann").await;
    timeout(Duration::from_secs(2), ann.answer()).await.unwrap_err();
    site.cluster.resume(0);
    let answer = ann.answer().await;
    assert!(matches!(answer, Kind::Rows(_)), "{answer:?}");
    assert!(matches!(ann.answer().await, Kind::Committed(_)));
}

/// It can give no more signs of life, so it gets no lease that would count from later.
#[tokio::test]
async fn an_application_that_closes_its_side_commits_only_if_nothing_holds_it_up() {
    let mut site = Site::start(1, 2);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();
    let mut buy = async |buyer| {
        let mut app = App::lock_for(&mut gateway, 5_000).await;
        app.send_commit(buyer).await;
        App { requests: mpsc::channel(1).0, ..app }
    };

    let mut ann = buy("ann").await;
    assert!(matches!(ann.answer().await, Kind::Rows(_)));
    assert!(matches!(ann.answer().await, Kind::Committed(_)));

    site.cluster.pause(0);
    // The gateway's reading of the lease clock is then too old for a new lease.
    tokio::time::sleep(Duration::from_millis(1_100)).await;
    let mut bob = buy("bob").await;
    timeout(Duration::from_secs(2), bob.answer()).await.unwrap_err();
    site.cluster.resume(0);
    assert!(matches!(bob.answer().await, Kind::Ended(error) if error.kind == "expired"));
    assert_eq!(site.ok(&["get", "seat"]), "ann\n");
}

/// TCP's own backoff would resend the first ping after 7.6 s, and then not before 14 s.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_lease_outlasts_a_shorter_cut_that_loses_packets() {
    use server_support::DEAF;
    use socket2::SockRef;
    use tokio::net::{TcpListener, TcpStream};

    if !std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists() {
        return eprintln!("skipped: this kernel cannot cap TCP's backoff");
    }
    let site = Site::start(1, 2);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut far = TcpStream::connect(process.listening_on()).await.unwrap();
    let socket = SockRef::from(&far).try_clone().unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("http://{}", relay.local_addr().unwrap());
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut relay.accept().await?.0, &mut far).await });
    let mut gateway = GatewayClient::connect(address).await.unwrap();

    let mut ann = App::lock_for(&mut gateway, 13_000).await;
    assert!(matches!(ann.answer().await, Kind::Rows(_)));
    socket.attach_filter(&[DEAF]).unwrap();
    tokio::time::sleep(Duration::from_secs(9)).await;
    socket.detach_filter().unwrap();
    timeout(Duration::from_secs(6), ann.answer()).await.expect_err("the transaction has ended");
    assert!(matches!(ann.commit("ann").await, Kind::Committed(_)));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_small_request_for_many_large_values_does_not_fill_the_gateways_memory() {
    const MIB: usize = 640;
    let site = Site::start(1, 2);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();
    let mut ann = App::lock(&mut gateway).await;
    ann.answer().await;
    assert!(matches!(ann.commit("x".repeat(1 << 20).leak()).await, Kind::Committed(_)));

    let (requests, stream) = mpsc::channel(8);
    let call = Some(Call::Get(api::Get { keys: vec!["seat".into(); MIB] }));
    let options = Some(api::Options { lease_ms: 60_000, ..Default::default() });
    requests.send(Request { options, call, ..Default::default() }).await.unwrap();
    let responses = gateway.transact(ReceiverStream::new(stream)).await.unwrap().into_inner();
    let (mut bob, mut bytes, mut more) = (App { requests, responses, token: String::new() }, 0, true);
    while more {
        let Kind::Rows(page) = bob.answer().await else { panic!("the get failed") };
        bytes += page.rows.iter().flat_map(|row| &row.value).map(|value| value.len()).sum::<usize>();
        more = page.more;
    }
    assert_eq!(bytes, MIB << 20);

    let peak = peak_kib(&process);
    assert!(peak < (MIB << 10) * 3 / 4, "it took {peak} KiB");
}

#[cfg(target_os = "linux")]
fn peak_kib(gateway: &Talk) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.process.child.id())).unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()).unwrap().parse().unwrap()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn resumed_holds_stay_within_a_few_times_the_gateways_memory() {
    let site = Site::start(1, 1);
    let start = async |mib| {
        let args = ["gateway", "--listen", "127.0.0.1:0", "--threads", "1", "--memory-mib", mib];
        let mut process = Talk::start(site.command(&args));
        (GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap(), process)
    };
    let ((mut ample, _process), (mut small, process)) = (start("1024").await, start("2").await);
    let mut resume = async |hold: u32, rows: u32| {
        let keys = (0..rows).map(|row| api::LockKey { key: format!("{hold}/{row:04000}").into(), expect: None });
        let call = Some(Call::Lock(api::Lock { keys: keys.collect(), ..Default::default() }));
        let options = Some(api::Options { lease_ms: 600_000, ..Default::default() });
        let mut ann = App::open(&mut ample, Request { options: options.clone(), call, ..Default::default() }).await;
        while matches!(ann.answer().await, Kind::Rows(page) if page.more) {}
        let answer = ann.call(Call::Detach(api::Detach { ttl_ms: 600_000, publish: Vec::new() })).await;
        let Kind::Handle(handle) = answer else { panic!("{answer:?}") };
        Request { options, call: Some(Call::Resume(handle)), ..Default::default() }
    };
    let (before, (pay, paid), mut hooks) = (peak_kib(&process), tokio::sync::watch::channel(false), Vec::new());
    // Each has one or three megabytes of keys. Its resumer stays until all have asked.
    for hold in 0..24 {
        let request = resume(hold, if hold % 3 == 0 { 768 } else { 256 }).await;
        let (mut small, mut paid) = (small.clone(), paid.clone());
        let (mut began, mut is_repeat) = (std::time::Instant::now(), false);
        let mut hook = App::open(&mut small, request.clone()).await;
        hooks.push(tokio::spawn(async move {
            loop {
                match hook.answer().await {
                    Kind::Resumed(_) => break,
                    // It waits for 10 s first.
                    Kind::Ended(error) if error.kind == "overloaded" && began.elapsed().as_secs() >= 9 => {}
                    // It may meet its own last try, which is being given back.
                    Kind::Ended(error) if error.kind == "already_resumed" && is_repeat => {}
                    other => panic!("{other:?}"),
                }
                (began, is_repeat) = (std::time::Instant::now(), true);
                hook = App::open(&mut small, request.clone()).await;
            }
            paid.wait_for(|&is_paid| is_paid).await.map(drop).unwrap();
            hook.call(Call::Commit(Empty {})).await
        }));
    }
    let mut checkout = App::open(&mut small, resume(99, 2).await).await;
    assert!(matches!(checkout.answer().await, Kind::Resumed(_)), "a small hold waits for nobody");
    let grown = peak_kib(&process).saturating_sub(before);
    assert!(grown < 20 << 10, "the resumes exceed its memory: they took {grown} KiB");
    pay.send_replace(true);
    for hook in hooks {
        let answer = hook.await.unwrap();
        assert!(matches!(answer, Kind::Committed(_)), "{answer:?}");
    }
    // That is less than their keys alone. The allocator keeps some of what earlier resumers have freed.
    let grown = peak_kib(&process).saturating_sub(before);
    assert!(grown < 38 << 10, "those that waited were let in together: they took {grown} KiB");
}

/// A gateway whose memory for resumes is taken for as long as the returned application lives.
async fn crowded_gateway(site: &Site) -> (Talk, GatewayClient<Channel>, App, String) {
    let args = ["gateway", "--listen", "127.0.0.1:0", "--threads", "1", "--memory-mib", "2"];
    let mut process = Talk::start(site.command(&args));
    let address = process.listening_on();
    let mut gateway = GatewayClient::connect(format!("http://{address}")).await.unwrap();
    let mut other = App::open(&mut gateway, resume(large_hold(site, "other", 30, 600, 600).await, 600)).await;
    assert!(matches!(other.answer().await, Kind::Resumed(_)));
    (process, gateway, other, address)
}

/// It writes 100 kB to each row. Times are in seconds.
async fn large_hold(site: &Site, name: &str, rows: u32, lease: u64, ttl: u64) -> String {
    let db = leasehold::Client::connect(site.cluster.endpoints()).await.unwrap();
    let mut txn = db.begin_with(leasehold::TxnOptions::default().lease(Duration::from_secs(lease))).await.unwrap();
    (0..rows).for_each(|row| txn.put(format!("{name}/{row}"), [7; 100_000]));
    txn.detach(Duration::from_secs(ttl)).await.unwrap().to_string()
}

fn resume(handle: String, lease: u32) -> Request {
    let options = Some(api::Options { lease_ms: lease * 1_000, ..Default::default() });
    Request { options, call: Some(Call::Resume(handle)), ..Default::default() }
}

#[tokio::test]
async fn a_resumer_that_waits_for_memory_survives_a_pause_within_its_holds_lease() {
    let site = Site::start(1, 1);
    let (_process, mut gateway, other, _) = crowded_gateway(&site).await;
    let mut webhook = App::open(&mut gateway, resume(large_hold(&site, "seat", 1, 60, 6).await, 5)).await;
    tokio::time::sleep(Duration::from_secs(9)).await;
    other.cancel().await;
    let answer = webhook.answer().await;
    assert!(matches!(answer, Kind::Resumed(_)), "{answer:?}");
    assert!(matches!(webhook.call(Call::Commit(Empty {})).await, Kind::Committed(_)));
}

#[tokio::test]
async fn a_silent_resumer_that_waits_for_memory_keeps_its_hold_only_for_the_holds_lease() {
    let site = Site::start(1, 1);
    let (_process, mut gateway, _other, _) = crowded_gateway(&site).await;
    let _webhook = App::open(&mut gateway, resume(large_hold(&site, "seat", 1, 5, 6).await, 600)).await;
    let db = leasehold::Client::connect(site.cluster.endpoints()).await.unwrap();
    db.begin().await.unwrap().lock(["seat/0"]).await.expect("the seat stays held");
}

/// With the relay's sockets that hear the application, and the gateway.
#[cfg(target_os = "linux")]
async fn relayed(address: &str) -> (GatewayClient<Channel>, [socket2::Socket; 2]) {
    let mut far = tokio::net::TcpStream::connect(address).await.unwrap();
    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateway = tokio::spawn(GatewayClient::connect(format!("http://{}", relay.local_addr().unwrap())));
    let (mut near, _) = relay.accept().await.unwrap();
    let sockets = [&near, &far].map(|it| socket2::SockRef::from(it).try_clone().unwrap());
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    (gateway.await.unwrap().unwrap(), sockets)
}

/// Uncapped, TCP resends the lost ping after about 6.6 s, and then not before 13 s.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_resumer_that_waits_on_a_new_connection_is_pinged_soon_after_a_cut() {
    if !std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists() {
        return eprintln!("skipped: this kernel cannot cap TCP's backoff");
    }
    let site = Site::start(1, 1);
    let (_process, _, _other, address) = crowded_gateway(&site).await;
    let (mut gateway, [_, socket]) = relayed(&address).await;
    let mut webhook = App::open(&mut gateway, resume(large_hold(&site, "seat", 1, 60, 6).await, 60)).await;
    assert!(timeout(Duration::from_secs(4), webhook.answer()).await.is_err(), "it does not wait");
    socket.attach_filter(&[server_support::DEAF]).unwrap();
    assert!(timeout(Duration::from_secs(8), webhook.answer()).await.is_err(), "it is not cut off");
    socket.detach_filter().unwrap();
    let heard = timeout(Duration::from_secs(4), webhook.responses.message()).await.expect("the ping is late");
    assert!(matches!(heard.unwrap().unwrap().kind, Some(Kind::Ping(_))));
}

/// An open bug: docs/protocol.md, "Cuts that lose packets". The application's own TCP resends the lost echo after about
/// 6.6 s, and then not before 13 s.
#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "the cut has ended the lease")]
async fn a_lease_outlasts_a_shorter_cut_that_loses_its_echoes() {
    let site = Site::start(1, 2);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let (mut gateway, [socket, _]) = relayed(&process.listening_on()).await;

    let mut ann = App::lock_for(&mut gateway, 9_000).await;
    assert!(matches!(ann.answer().await, Kind::Rows(_)));
    let Some(Kind::Ping(ping)) = ann.responses.message().await.unwrap().unwrap().kind else { panic!("no ping") };
    socket.attach_filter(&[server_support::DEAF]).unwrap();
    ann.requests.send(Request { pong: ping.number, ..Default::default() }).await.unwrap();
    tokio::time::sleep(Duration::from_millis(7_500)).await;
    socket.detach_filter().unwrap();
    let answer = match timeout(Duration::from_secs(10), ann.answer()).await {
        Ok(answer) => answer,
        Err(_) => ann.commit("ann").await,
    };
    assert!(!matches!(&answer, Kind::Ended(error) if error.kind == "expired"), "the cut has ended the lease");
    assert!(matches!(answer, Kind::Committed(_)), "{answer:?}");
}

/// A cluster in which ann has bought the seat, and a connection to its gateway.
async fn sold_out() -> (Site, Talk, GatewayClient<Channel>) {
    let site = Site::start(1, 2);
    site.ok(&["put", "seat", "ann"]);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();
    (site, process, gateway)
}

#[tokio::test]
async fn work_sent_before_a_failure_could_be_read_does_not_commit() {
    let (site, _process, mut gateway) = sold_out().await;
    let refused = |answer| matches!(answer, Kind::Ended(error) if error.kind == "unexpected" && !error.transient);

    // After the pause, the commit and the error cross on the way.
    for pause in [0, 500] {
        let mut bob = App::lock_if_free(&mut gateway, api::Options::default()).await;
        tokio::time::sleep(Duration::from_millis(pause)).await;
        bob.send_commit("bob").await;
        assert!(matches!(bob.answer().await, Kind::Error(_)));
        assert!(refused(bob.answer().await));
    }

    let mut bob = App::lock_if_free(&mut gateway, api::Options::default()).await;
    bob.requests.send(write("seat", "bob")).await.unwrap();
    assert!(matches!(bob.answer().await, Kind::Error(_)));
    _ = bob.requests.send(Request { call: Some(Call::Commit(Empty {})), ..Default::default() }).await;
    assert!(refused(bob.answer().await));
    assert_eq!(site.ok(&["get", "seat"]), "ann\n");
}

#[tokio::test]
async fn an_application_that_has_read_an_error_or_does_not_care_goes_on() {
    let (site, _process, mut gateway) = sold_out().await;

    let mut bob = App::lock_if_free(&mut gateway, api::Options::default()).await;
    let get = Call::Get(api::Get { keys: vec!["seat".into()] });
    bob.requests.send(Request { call: Some(get), ..Default::default() }).await.unwrap();
    assert!(matches!(bob.answer().await, Kind::Error(_)));
    assert!(matches!(bob.answer().await, Kind::Rows(_)));
    assert!(matches!(bob.commit("bob").await, Kind::Committed(_)));

    let options = api::Options { commit_despite_errors: true, ..Default::default() };
    let mut cat = App::lock_if_free(&mut gateway, options).await;
    assert!(matches!(cat.commit("cat").await, Kind::Error(_)));
    assert!(matches!(cat.answer().await, Kind::Committed(_)));
    assert_eq!(site.ok(&["get", "seat"]), "cat\n");
}

/// A take from the transaction's own write asks no shard. Its token does, and after an unsafe recovery that is refused as too old.
#[tokio::test(flavor = "multi_thread")]
async fn a_take_that_has_been_applied_is_confirmed_although_its_token_is_refused() {
    // The meta group is on the last three nodes, so the cluster keeps its name.
    let mut site = Site::start(6, 1);
    site.cluster.kill(0);
    eventually(|| site.run(&["put", "seat", "ann"]), |ran| ran.code == 0);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();
    let options = Some(api::Options { lease_ms: 600_000, ..Default::default() });
    let first = Request { options, call: Some(Call::StartTs(Empty {})), ..write("left", "10") };
    let mut ann = App::open(&mut gateway, first).await;
    assert!(matches!(ann.answer().await, Kind::StartTs(_)));

    let wiped = site.cluster.node(1).clone();
    site.cluster.kill(1);
    std::fs::remove_dir_all(&wiped.dir).unwrap();
    site.cluster.restart(1).unwrap();
    eventually(|| site.run(&["status"]), |ran| ran.out.contains(&format!("leasehold accept-risk {}", wiped.address)));
    site.ok(&["accept-risk", &wiped.address, "--yes"]);
    loop {
        match ann.call(Call::Token(Empty {})).await {
            Kind::Error(error) if error.kind == "too_old" => break,
            Kind::Error(error) if ["unavailable", "overloaded"].contains(&&*error.kind) => {}
            answer => panic!("the token is not refused as too old: {answer:?}"),
        }
    }

    let answer = ann.call(Call::Take(api::Take { key: "left".into(), amount: 3, wait_ms: None })).await;
    let Kind::Rows(seen) = ann.call(Call::Get(api::Get { keys: vec!["left".into()] })).await else { panic!() };
    assert_eq!(seen.rows[0].value.as_deref(), Some(&b"7"[..]));
    assert!(matches!(answer, Kind::Done(_)), "it has taken, and is told {answer:?}");
}

#[tokio::test]
async fn writes_that_wait_their_turn_hold_up_no_echo() {
    let (site, _process, mut gateway) = sold_out().await;
    let mut ann = App::lock(&mut gateway).await;
    assert!(matches!(ann.answer().await, Kind::Rows(_)));

    // Together they have more than the connection's window behind their lock calls.
    let (mut waiters, value) = (tokio::task::JoinSet::new(), &*"x".repeat(1 << 20).leak());
    let flood = async {
        for _ in 0..40 {
            let mut waiter = App::lock_for(&mut gateway, 20_000).await;
            waiters.spawn(async move {
                for _ in 0..4 {
                    waiter.requests.send(write("large", value)).await.unwrap();
                }
                let answer = waiter.answer().await;
                waiter.cancel().await;
                answer
            });
        }
        tokio::time::sleep(Duration::from_secs(4)).await;
    };
    // Opening their streams can take longer than her lease, so she echoes meanwhile too.
    tokio::select! {
        answer = ann.answer() => panic!("the transaction has ended: {answer:?}"),
        () = flood => {}
    }
    assert!(matches!(ann.commit("still ann").await, Kind::Committed(_)));
    assert!(waiters.join_all().await.iter().all(|answer| matches!(answer, Kind::Rows(_))));
    assert_eq!(site.ok(&["get", "seat"]), "still ann\n");
}

/// Passes what the node sends at half a megabit a second.
async fn slow_link(relay: tokio::net::TcpListener, node: String) -> std::io::Result<()> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    loop {
        let (mut requests, mut near) = relay.accept().await?.0.into_split();
        let (mut replies, mut far) = tokio::net::TcpStream::connect(&node).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut far).await });
        tokio::spawn(async move {
            let mut packet = [0; 4096];
            while let Ok(length @ 1..) = replies.read(&mut packet).await
                && near.write_all(&packet[..length]).await.is_ok()
            {
                tokio::time::sleep(Duration::from_micros(16 * length as u64)).await;
            }
        });
    }
}

/// The row takes 17 s, and the gateway is not ready meanwhile.
#[tokio::test]
async fn a_watch_with_default_settings_gets_a_row_that_is_slow_to_reach_the_gateway() {
    let site = Site::start(1, 1);
    let (node, relay) = (&site.cluster.node(0).address, tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let db = leasehold::Client::builder().timeout(server_support::PATIENCE).connect([node]).await.unwrap();
    let before = db.timestamp().await.unwrap();
    let mut txn = db.begin().await.unwrap();
    txn.put("order", vec![b'x'; 1 << 20]);
    txn.commit().await.unwrap();

    let mut command = site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]);
    command.env("LEASEHOLD_ROUTES", format!("{node}={}", relay.local_addr().unwrap()));
    tokio::spawn(slow_link(relay, node.clone()));
    let mut process = Talk::start(command);
    let listening = tokio::task::spawn_blocking(move || (process.listening_on(), process));
    let (address, _process) = listening.await.unwrap();
    let mut gateway = GatewayClient::connect(format!("http://{address}")).await.unwrap();

    let request = api::WatchRequest { from: Some(api::watch_request::From::After(before.0)), ..Default::default() };
    let mut stream = gateway.watch(request).await.unwrap().into_inner();
    loop {
        let api::Commits { commits, ended, .. } = stream.message().await.unwrap().unwrap();
        assert_eq!(ended, None);
        if let Some(commit) = commits.first() {
            return assert_eq!(commit.writes[0].key, "order");
        }
    }
}

/// The node that is left answers the gateway's searches all the while.
#[tokio::test]
async fn a_watch_ends_as_unavailable_once_the_cluster_has_no_majority() {
    let mut site = Site::start(3, 1);
    let mut process = Talk::start(site.command(&["gateway", "--listen", "127.0.0.1:0", "--threads", "1"]));
    let mut gateway = GatewayClient::connect(format!("http://{}", process.listening_on())).await.unwrap();
    let mut stream = gateway.watch(api::WatchRequest::default()).await.unwrap().into_inner();
    assert_eq!(stream.message().await.unwrap().unwrap().ended, None);

    (0..2).for_each(|node| site.cluster.kill(node));
    let end = async {
        loop {
            if let Some(error) = stream.message().await.unwrap().unwrap().ended {
                return error;
            }
        }
    };
    let error = timeout(server_support::PATIENCE, end).await.unwrap();
    assert!(error.kind == "unavailable" && error.message.contains("no answer from shard 0"), "{error:?}");
}
