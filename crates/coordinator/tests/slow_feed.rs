//! A page of the feed that takes longer to arrive than the client's timeout.

use leasehold_coordinator::*;
use leasehold_proto::*;
use std::sync::Arc;

#[test]
fn a_slow_answer_is_waited_for() {
    let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 60_000).unwrap();
    let mut coordinator = Coordinator::new(Config::new(1), Arc::new(map), 0);
    let (handle, ranges) = (coordinator.begin(Options::default()).unwrap(), Ranges(vec![(Key::new(), None)]));
    let request = Request::ListWrites(ListWrites { txns: Vec::new(), ranges, page: 1, resume: None, prefetched: None });
    coordinator.submit(0, handle, Op::Raw { group: 0, layout: 0, request });
    let (mut sent, minute) = (Vec::new(), 60_000_000);
    for now in (0..minute).step_by(10_000) {
        coordinator.tick(now);
        while let Some(output) = coordinator.poll() {
            let Output::Send { node, call, .. } = output else { panic!("it has given up") };
            sent.extend(matches!(call.request, Request::ListWrites(_)).then_some((node, call.id)));
        }
    }
    let [(node, id)] = sent[..] else { panic!("it has asked {} times", sent.len()) };
    let (ways, response) = (Some(Ways::straight_to(node)), Response::Writes(Writes::default()));
    let reply = Reply {
        id,
        group: 0,
        term: 1,
        clock: 1,
        issued: Issued::default(),
        recoveries: Default::default(),
        ways,
        response,
    };
    coordinator.receive(minute, node, Notice::Reply(reply));
    assert!(std::iter::from_fn(|| coordinator.poll()).any(|it| matches!(it, Output::Done { result: Ok(_), .. })));
}
