//! Cuts that lose TCP's packets, which a proxy cannot do.

mod server_support;

use leasehold_local::{Cluster, Options};
use leasehold_proto::{Call, META, Request};
use server_support::*;
use socket2::SockRef;
use std::io::{Read, Write};

/// Or its next answers would wait behind the lost one, for as long again as the cut lasted.
#[test]
fn a_node_gives_up_a_client_that_does_not_get_its_answer() {
    let (dir, metrics) = (tempfile::tempdir().unwrap(), free_address());
    let node_args = vec!["--metrics".to_owned(), metrics.clone()];
    let cluster = Cluster::start(Options { node_args, ..options(dir.path(), 1) }).unwrap();
    let has_connections =
        |count| http_get(&metrics, "/metrics").contains(&format!("\nleasehold_connections {count}\n"));
    eventually("the node is alone", || has_connections(0));
    let mut stream = connect(&cluster.node(0).address);
    stream.read_exact(&mut [0]).unwrap();
    eventually("the node has the client", || has_connections(1));

    SockRef::from(&stream).attach_filter(&[DEAF]).unwrap();
    stream.write_all(&frame(&Call::new(1, META, Request::Map))).unwrap();
    eventually("the node gives up", || has_connections(0));
}
