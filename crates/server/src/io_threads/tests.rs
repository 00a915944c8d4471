//! Real sockets and I/O threads. The test's own thread is each reactor in turn, and has no node.

use super::*;
use crate::callers::Calls;
use crate::jobs::{Home, Jobs};
use crate::mailbox::Letter;
use crate::shared::Settings;
use leasehold_node::Arrival;
use leasehold_proto::wire::{self, Hello, Lane};
use leasehold_proto::{Call, Get, Reply, Request, Response, Timestamp};
use leasehold_store::{DataFolder, Options};
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::thread::JoinHandle;
use std::time::Instant;

const PATIENCE: Duration = Duration::from_secs(60);

struct Rig {
    shared: Arc<Shared>,
    sockets: Sockets,
    poll: Poll,
    /// The reactor that is not running.
    other: Option<(Sockets, Poll)>,
    address: SocketAddr,
    threads: Vec<JoinHandle<()>>,
    began: Instant,
    _disk: (DataFolder, tempfile::TempDir),
}

impl Rig {
    fn new() -> Rig {
        Rig::with_reactors(1)
    }

    fn with_reactors(reactors: usize) -> Rig {
        let (shared, polls) = Shared::new(Settings { reactors, io_threads: 2, ..Settings::for_tests() }).unwrap();
        let mut node = shared.node();
        (node.format, node.start) = (leasehold_proto::format::NEWEST, 1);
        shared.set_node(node);
        let dir = tempfile::tempdir().unwrap();
        let options = Options { markers: dir.path().into(), ..Options::default() };
        let disk = DataFolder::open(&dir.path().join("data"), options, drop).unwrap();
        let listener = mio::net::TcpListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, mut listener) = (listener.local_addr().unwrap(), Some(listener));
        let home = Arc::new(Home { advertised: String::new(), bound: address, shared: shared.clone() });
        let set = |number| {
            let jobs = Jobs::new(home.clone(), |_, _, _| Box::pin(std::future::pending()));
            let calls = Calls::new(shared.clone(), jobs);
            SocketSet::new(number, Clients::new(number, shared.clone(), listener.take(), calls).unwrap())
        };
        let sets: Arc<[SocketSet]> = [0, 1].map(set).into();
        sets.iter().for_each(|set| set.open(disk.early_lookups()));
        let spawn = |(number, poll): (usize, Poll)| {
            let (shared, sets) = (shared.clone(), sets.clone());
            std::thread::spawn(move || run(number, &sets, &shared, poll).unwrap())
        };
        let threads = polls.io_threads.into_iter().enumerate().map(spawn).collect();
        let mut reactors = polls.reactors.into_iter().enumerate().map(|(number, poll)| {
            (Sockets::new(shared.clone(), sets.clone(), number, poll.registry().try_clone().unwrap()).unwrap(), poll)
        });
        let ((sockets, poll), other) = (reactors.next().unwrap(), reactors.next());
        Rig { shared, sockets, poll, other, address, threads, began: Instant::now(), _disk: (disk, dir) }
    }

    fn run_other_reactor(&mut self) {
        let (sockets, poll) = self.other.as_mut().unwrap();
        std::mem::swap(&mut self.sockets, sockets);
        std::mem::swap(&mut self.poll, poll);
    }

    /// Sends the last round's notices, and returns the next one's letters.
    fn round(&mut self) -> Vec<Letter> {
        assert!(self.began.elapsed() < PATIENCE, "it has waited in vain");
        self.sockets.write(Clock.now()).unwrap();
        let mailbox = &self.shared.mailboxes[self.sockets.reactor];
        let (mut events, mut letters) = (Events::with_capacity(8), Vec::new());
        let timeout = Duration::from_millis(if self.sockets.has_work() { 0 } else { 10 });
        mailbox.doorbell.wait(&mut self.poll, &mut events, timeout).unwrap();
        events.iter().filter(|it| SET_TOKENS.contains(&it.token().0)).for_each(|it| self.sockets.note(it.token()));
        self.sockets.read(Clock.now()).unwrap();
        mailbox.doorbell.answer();
        mailbox.take(&mut letters);
        letters
    }

    fn wait_until(&self, holds: impl Fn(&Shared) -> bool) {
        while !holds(&self.shared) {
            assert!(self.began.elapsed() < PATIENCE, "it has waited in vain");
            std::thread::sleep(STALL_STEP);
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.shared.has_ended.store(true, SeqCst);
        self.shared.wake_io_threads();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

fn connect(address: SocketAddr, lane: Lane) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_nodelay(true).and(stream.set_read_timeout(Some(PATIENCE))).unwrap();
    stream.write_all(&Hello::new(0, None, lane).frame()).unwrap();
    stream
}

fn frames(ids: impl IntoIterator<Item = u64>, request: &Request) -> Vec<u8> {
    let mut bytes = Vec::new();
    ids.into_iter().for_each(|id| wire::encode(&Call::new(id, 0, request.clone()), &mut bytes));
    bytes
}

fn call_ids(letters: Vec<Letter>) -> Vec<u64> {
    letters.into_iter().filter_map(|it| if let Letter::Call(it) = it { Some(it.call.id) } else { None }).collect()
}

const BURSTS: u64 = 100;
const BURST: u64 = 20;

/// Keeps two bursts on their way, and hangs up right after one more.
fn client(address: SocketAddr) {
    let (mut stream, mut input, mut answered) = (connect(address, Lane::Work), Vec::new(), None);
    for burst in 0..BURSTS {
        stream.write_all(&frames(burst * BURST + 1..=(burst + 1) * BURST, &Request::Probe)).unwrap();
        while answered.is_none_or(|id| id < (burst + u64::from(burst == BURSTS - 1)) * BURST) {
            let used = match answered {
                None => Hello::decode(&input).unwrap().map(|(_, used)| used),
                Some(last) => wire::decode::<Notice>(&input).unwrap().map(|(notice, used)| {
                    assert!(matches!(notice, Notice::Reply(Reply { id, .. }) if id == last + 1), "{notice:?}");
                    used
                }),
            };
            if let Some(used) = used {
                input.drain(..used);
                answered = Some(answered.map_or(0, |last| last + 1));
            } else {
                let mut more = [0; 4096];
                let count @ 1.. = stream.read(&mut more).unwrap() else { panic!("the node has hung up") };
                input.extend(&more[..count]);
            }
        }
    }
    stream.write_all(&frames(BURSTS * BURST + 1..=(BURSTS + 1) * BURST, &Request::Probe)).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    _ = stream.read_to_end(&mut input);
}

#[test]
fn calls_replies_and_closes_keep_their_order_while_the_sockets_move() {
    let (mut rig, mut last, mut closed) = (Rig::new(), BTreeMap::new(), 0);
    let clients = [rig.address; 8].map(|address| std::thread::spawn(move || client(address)));
    while closed < clients.len() {
        for letter in rig.round() {
            match letter {
                Letter::Call(Arrival { connection, call: Call { id, group, recoveries, .. }, .. }) => {
                    assert_eq!(last.insert(connection, id).unwrap_or(0) + 1, id);
                    let (issued, response) = (Default::default(), Response::Done);
                    let reply = Reply { id, group, term: 0, clock: 0, issued, recoveries, ways: None, response };
                    rig.sockets.notify(connection, Notice::Reply(reply));
                    // So that several rounds' replies meet in an outbox.
                    if id % 7 == 0 {
                        rig.sockets.write(Clock.now()).unwrap();
                    }
                }
                Letter::ClientClosed(connection) => {
                    assert_eq!(last[&connection], (BURSTS + 1) * BURST);
                    closed += 1;
                }
                _ => panic!("only clients have called"),
            }
        }
        rig.sockets.move_sets(rand::random_range(0..=2)).unwrap();
    }
    clients.into_iter().for_each(|client| client.join().unwrap());
    assert!(rig.shared.socket_moves() > 10 && rig.shared.io_micros.load(SeqCst) > 0);
    assert_eq!(last.keys().filter(|&&connection| rig.shared.set_of(connection) == 0).count(), 4);
}

#[test]
fn a_thread_that_has_both_sets_is_the_one_that_is_woken_for_either() {
    let (shared, mut polls) = Shared::new(Settings { io_threads: 2, ..Settings::for_tests() }).unwrap();
    let woken = [0, 1, 2].map(|threads| {
        shared.use_io_threads(threads);
        let bells = [&shared.mailboxes[0].doorbell, &shared.outboxes[0].doorbell, &shared.outboxes[1].doorbell];
        bells.iter().for_each(|bell| bell.answer());
        shared.send(1, &mut vec![ToClients::Broadcast(Notice::Committed)]);
        let (polls, mut events) = (polls.reactors.iter_mut().chain(&mut polls.io_threads), Events::with_capacity(1));
        bells.iter().zip(polls).position(|(bell, poll)| bell.wait(poll, &mut events, Duration::ZERO).unwrap())
    });
    assert_eq!(woken, [0, 1, 2].map(Some));
}

#[test]
fn a_reactor_stands_still_while_an_io_thread_has_stalled_in_a_round() {
    let mut rig = Rig::new();
    rig.sockets.move_sets(2).unwrap();
    let (sets, (stalls, has_stalled)) = (rig.sockets.sets.clone(), std::sync::mpsc::channel());
    let stall = std::thread::spawn(move || {
        let _in_a_round = sets[1].lock();
        stalls.send(Instant::now()).unwrap();
        std::thread::sleep(Duration::from_secs(1));
    });
    let since = has_stalled.recv().unwrap();
    std::thread::sleep(Duration::from_micros(2 * SOCKETS_OVERDUE));
    rig.round();
    assert!(since.elapsed() >= Duration::from_secs(1));
    stall.join().unwrap();
}

#[test]
fn a_reactor_serves_the_sockets_of_an_io_thread_that_does_not_run() {
    let mut rig = Rig::new();
    rig.shared.has_ended.store(true, SeqCst);
    rig.sockets.move_sets(2).unwrap();
    rig.threads.drain(..).for_each(|thread| thread.join().unwrap());
    let mut pulse = connect(rig.address, Lane::Pulse);
    pulse.write_all(&frames([7], &Request::Probe)).unwrap();
    while call_ids(rig.round()) != [7] {}
}

#[test]
fn a_reactor_that_takes_no_calls_stops_work_being_read_but_not_heartbeats_and_none_is_lost() {
    const CALLS: u64 = 100;
    let mut rig = Rig::new();
    rig.sockets.move_sets(2).unwrap();
    let (mut work, mut pulse) = (connect(rig.address, Lane::Work), connect(rig.address, Lane::Pulse));
    let large = Request::Get(Get { at: Timestamp::NONE, keys: vec![vec![0; 1 << 20].into()] });
    let flood = std::thread::spawn(move || work.write_all(&frames(1..=CALLS, &large)).map(|()| work).unwrap());
    rig.wait_until(|shared| shared.mailboxes[0].call_bytes() > 16 << 20);
    std::thread::sleep(Duration::from_millis(200));
    let before = rig.shared.mailboxes[0].call_bytes();
    assert!(before < 19 << 20, "{before}");
    pulse.write_all(&frames([0], &Request::Probe)).unwrap();
    rig.wait_until(|shared| shared.mailboxes[0].call_bytes() > before);

    let mut ids = call_ids(rig.round());
    assert_eq!(ids.extract_if(.., |id| *id == 0).count(), 1);
    while ids.len() < CALLS as usize {
        ids.extend(call_ids(rig.round()));
    }
    assert_eq!(ids, Vec::from_iter(1..=CALLS));
    flood.join().unwrap();
}

#[test]
fn only_a_connection_that_has_backed_up_is_not_read_and_only_for_so_long() {
    let mut rig = Rig::new();
    let (mut ann, mut bob) = (connect(rig.address, Lane::Work), connect(rig.address, Lane::Work));
    ann.write_all(&frames([1], &Request::Probe)).unwrap();
    let anns = std::iter::repeat_with(|| rig.round()).find_map(|mut letters| letters.pop());
    let Some(Letter::Call(Arrival { connection, .. })) = anns else { panic!("she has called") };
    rig.shared.mailboxes[0].set_backed_up([connection].into_iter());
    rig.round();
    for id in 2..5 {
        ann.write_all(&frames([id], &Request::Probe)).and(bob.write_all(&frames([10 * id], &Request::Probe))).unwrap();
        assert_eq!(std::iter::repeat_with(|| call_ids(rig.round())).find(|ids| !ids.is_empty()), Some(vec![10 * id]));
    }
    rig.shared.mailboxes[0].set_backed_up([].into_iter());
    assert_eq!(std::iter::repeat_with(|| call_ids(rig.round())).find(|ids| !ids.is_empty()), Some(vec![2, 3, 4]));
}

#[test]
fn a_node_with_several_reactors_needs_no_threads_for_few_clients() {
    let can_gain = |(reactors, clients)| {
        let (shared, _) = Shared::new(Settings { reactors, ..Settings::for_tests() }).unwrap();
        shared.outboxes[0].working.store(clients, SeqCst);
        threads_can_gain(&shared)
    };
    assert_eq!([(1, 20), (2, 20), (2, 400), (5, 20), (5, 400)].map(can_gain), [true, false, true, false, true]);
}

#[test]
fn a_small_nodes_second_reactor_reads_its_own_calls_unless_a_thread_does() {
    let mut rig = Rig::with_reactors(2);
    let mut stream = TcpStream::connect(rig.address).unwrap();
    stream.write_all(&Hello { reactor: 1, ..Hello::new(0, None, Lane::Work) }.frame()).unwrap();
    while rig.shared.outboxes[1].working.load(SeqCst) == 0 {
        rig.round();
    }
    for (id, threads, hosted) in [(1, 0, [1, 2]), (2, 1, [0, 0]), (3, 0, [1, 2])] {
        rig.sockets.move_sets(threads).unwrap();
        let firsts = rig.sockets.hosted;
        rig.run_other_reactor();
        let mut call = Vec::new();
        wire::encode(&Call::new(id, 1, Request::Probe), &mut call);
        stream.write_all(&call).unwrap();
        while call_ids(rig.round()) != [id] {}
        assert_eq!([firsts, rig.sockets.hosted], hosted);
        rig.run_other_reactor();
    }
    let mut input = [0; 1024];
    let count = stream.read(&mut input).unwrap();
    assert_eq!(Hello::decode(&input[..count]).unwrap().unwrap().0.reactor, 2);
}

#[test]
fn only_a_small_nodes_few_clients_connect_to_each_reactor() {
    let offer = |(reactors, clients)| {
        let (shared, _) = Shared::new(Settings { reactors, io_threads: 2, ..Settings::for_tests() }).unwrap();
        shared.outboxes[0].working.store(clients, SeqCst);
        (shared.connections_for_a_client(), shared.emptiest_set(0))
    };
    assert_eq!([(1, 20), (2, 20), (2, 400), (5, 20)].map(offer), [(1, 1), (2, 0), (1, 1), (1, 1)]);
}
