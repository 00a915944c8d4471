//! The gateway as a client generated from its `.proto` meets it. The Python package's tests go further.

mod cli_support;

use cli_support::{Site, Talk};
use leasehold_gateway::api::gateway_client::GatewayClient;
use leasehold_gateway::api::{self, Empty, Request, Response, outcome::State, request::Call, response::Kind};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;
use tonic::transport::Channel;

struct App {
    requests: mpsc::Sender<Request>,
    responses: Streaming<Response>,
    token: String,
}

impl App {
    /// Asks for the seat, with a 2 s lease.
    async fn lock(gateway: &mut GatewayClient<Channel>) -> App {
        let (requests, stream) = mpsc::channel(8);
        let lock = api::Lock { keys: vec![api::LockKey { key: "seat".into(), expect: None }], ..Default::default() };
        let options = Some(api::Options { lease_ms: 2_000, ..Default::default() });
        requests.send(Request { options, call: Some(Call::Lock(lock)), ..Default::default() }).await.unwrap();
        let responses = gateway.transact(ReceiverStream::new(stream)).await.unwrap().into_inner();
        App { requests, responses, token: String::new() }
    }

    async fn commit(&mut self, buyer: &'static str) -> Kind {
        let writes = vec![api::Write { key: "seat".into(), value: Some(buyer.into()) }];
        _ = self.requests.send(Request { writes, call: Some(Call::Commit(Empty {})), ..Default::default() }).await;
        self.answer().await
    }

    /// Echoes pings only while it waits here.
    async fn answer(&mut self) -> Kind {
        loop {
            let Response { kind, token } = self.responses.message().await.unwrap().unwrap();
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

    let status = std::fs::read_to_string(format!("/proc/{}/status", process.process.child.id())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()).unwrap();
    assert!(peak.parse::<usize>().unwrap() < (MIB << 10) * 3 / 4, "it took {peak} KiB");
}
