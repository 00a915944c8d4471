//! A first detach that publishes, and whose answer is lost: the library and the shell call it unknown, and leave it to be bought.

mod cli_support;

use cli_support::{Site, Talk, eventually};
use leasehold::{Client, Error};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

/// Only a detach's last message has the values that the hold will write.
const SALE: &str = "sold-to-ann";

/// A way to the cluster's one node, on which all replies are lost once a request has had [`SALE`] in it.
fn deafened_by_the_detach(site: &Site) -> String {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), site.cluster.endpoints().remove(0));
    let (address, is_deaf) = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicBool::new(false)));
    let pump = |mut from: TcpStream, mut to: TcpStream, is_request: bool, is_deaf: Arc<AtomicBool>| {
        let mut bytes = [0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            is_deaf.fetch_or(bytes[..length].windows(SALE.len()).any(|it| it == SALE.as_bytes()), SeqCst);
            if is_request || !is_deaf.load(SeqCst) {
                _ = to.write_all(&bytes[..length]);
            }
        }
    };
    std::thread::spawn(move || {
        for (client, node) in listener.incoming().map_while(|it| it.ok().zip(TcpStream::connect(&node).ok())) {
            for (from, to, is_request) in [(&client, &node, true), (&node, &client, false)] {
                let (from, to, is_deaf) = (from.try_clone().unwrap(), to.try_clone().unwrap(), is_deaf.clone());
                std::thread::spawn(move || pump(from, to, is_request, is_deaf));
            }
        }
    });
    address
}

fn find_and_buy(site: &Site) {
    let mut hook = site.shell(&[]);
    let found = hook.ok(&["find-hold seat"]);
    hook.ok(&[&format!("resume {}", found["handle"].as_str().expect("the hold has ended")), "commit"]);
    assert_eq!(site.ok(&["get", "seat"]).trim(), SALE);
}

#[tokio::test(flavor = "multi_thread")]
async fn run_reports_it_and_does_not_repeat_it() {
    let (site, attempts) = (Site::start(1, 1), AtomicU32::new(0));
    let builder = Client::builder().route(site.cluster.endpoints().remove(0), deafened_by_the_detach(&site));
    let db = builder.timeout(Duration::from_secs(5)).connect(site.cluster.endpoints()).await.unwrap();
    let result = db.run(async |mut txn| {
        attempts.fetch_add(1, SeqCst);
        txn.put("seat", SALE);
        txn.detach_publishing(Duration::from_secs(600), [("seat", "held")]).await
    });
    let result = result.await;
    assert!(matches!(result, Err(Error::Unknown { .. })) && attempts.into_inner() == 1, "{result:?}");
    db.close().await;
    find_and_buy(&site);
}

#[test]
fn so_does_a_shell_that_gives_up_or_is_interrupted() {
    for is_interrupted in [false, true] {
        let site = Site::start(1, 1);
        let mut command = site.command(&["shell", "--json"]);
        command.env("LEASEHOLD_ROUTES", format!("{}={}", site.cluster.endpoints()[0], deafened_by_the_detach(&site)));
        let mut shell = Talk::start(command);
        shell.ok(&["begin", &format!("put seat {SALE}")]);
        shell.send("detach 10m publish seat held");
        eventually(|| site.shell(&[]).ok(&["find-hold seat"]), |found| found["value"] == "held");
        if is_interrupted {
            shell.process.terminate();
        }
        let answer = shell.answer();
        assert!(answer["kind"] == "unknown" && answer["token"].is_string(), "{answer}");
        if !is_interrupted {
            assert_eq!(shell.ask("rollback")["error"], "no transaction is open: begin one first");
        }
        find_and_buy(&site);
    }
}
