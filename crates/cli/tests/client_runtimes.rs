//! What the application's runtime means for a client's leases.

mod client_support;

use client_support::{LEASE, Store, some};
use leasehold::proto::{Request, Response};
use leasehold::{Client, ClientBuilder, Error, Transaction, TxnOptions};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

async fn hold(db: &Client, lease: Duration) -> Transaction {
    let mut txn = db.begin_with(TxnOptions::default().lease(lease)).await.unwrap();
    txn.lock(["seat"]).await.unwrap();
    txn.put("seat", "ann");
    txn
}

fn impatient() -> ClientBuilder {
    Client::builder().hang_timeout(Duration::from_millis(500))
}

fn one_thread() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

/// Runs a future on no runtime at all.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    let (mut future, began) = (std::pin::pin!(future), Instant::now());
    loop {
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return value;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "it waits for a runtime");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Each task has a turn every 6 s, by a timetable that a slow machine does not stretch.
#[tokio::test]
async fn a_busy_runtime_keeps_its_locks() {
    const TASKS: u32 = 600;
    let store = Store::small().await;
    // If it were taken for hung, its lease would end well before the tasks do.
    let db = store.connect(Client::builder().hang_timeout(Duration::from_secs(8))).await;
    let (txn, began) = (hold(&db, Duration::from_secs(9)).await, Instant::now());
    let busy = |task| async move {
        for turn in 0..4 {
            let until = began + Duration::from_millis(10) * (turn * TASKS + task);
            std::thread::sleep(until.saturating_duration_since(Instant::now()));
            tokio::task::yield_now().await;
        }
    };
    JoinSet::from_iter((0..TASKS).map(busy)).join_all().await;
    txn.commit().await.unwrap();
}

#[test]
fn a_runtime_that_runs_no_task_loses_its_locks() {
    let (rival, hung) = (Runtime::new().unwrap(), tokio::runtime::Builder::new_current_thread().enable_all().build());
    let (store, hung) = (rival.block_on(Store::small()), hung.unwrap());
    let txn = hung.block_on(async { hold(&store.connect(impatient()).await, LEASE).await });
    drop(rival.block_on(hold(&store.db, LEASE)));
    assert!(txn.lease_lost());
    assert!(matches!(hung.block_on(txn.commit()), Err(Error::RolledBack(_))));
}

#[test]
fn a_client_outlives_the_runtime_that_connected_it() {
    let store = Runtime::new().unwrap().block_on(Store::small());
    let purchase = async {
        let txn = hold(&store.db, Duration::from_secs(5)).await;
        tokio::time::sleep(Duration::from_secs(7)).await;
        txn.commit().await.unwrap();
        store.get("seat").await
    };
    let bought =
        Runtime::new().unwrap().block_on(async { tokio::time::timeout(Duration::from_secs(60), purchase).await });
    assert_eq!(bought, Ok(some("ann")));
}

#[test]
fn a_runtime_that_runs_no_task_does_not_get_back_in_line_until_it_does() {
    let (rival, hung) = (Runtime::new().unwrap(), tokio::runtime::Builder::new_current_thread().enable_all().build());
    let (store, hung) = (rival.block_on(Store::small()), hung.unwrap());
    let long = Duration::from_secs(300);
    let holder = rival.block_on(hold(&store.db, long));
    let db = hung.block_on(store.connect(impatient().timeout(long).lock_wait(long)));
    let shard = db.map().shard_of(b"seat");
    let until_a_second_with = async |waiters| {
        let (began, mut since) = (Instant::now(), Instant::now());
        while since.elapsed() < Duration::from_secs(1) {
            let reply = store.db.call_leader(shard, Request::Activity).await.unwrap();
            if !matches!(reply.response, Response::Activity(activity) if activity.waiters == waiters) {
                assert!(began.elapsed() < Duration::from_secs(30), "the line does not stay at {waiters}");
                since = Instant::now();
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let buyer = hung.spawn(async move { drop(hold(&db, LEASE).await) });
    hung.block_on(until_a_second_with(1));
    rival.block_on(until_a_second_with(0));
    drop(holder);
    hung.block_on(buyer).unwrap();
}

#[test]
fn a_hung_runtime_loses_its_locks_although_a_former_worker_keeps_the_client_busy() {
    let (rival, hung) =
        (Runtime::new().unwrap(), tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build());
    let (store, hung) = (rival.block_on(Store::small()), hung.unwrap());
    let db = hung.block_on(store.connect(impatient()));
    let (_txn, mut other) = hung.block_on(async { (hold(&db, LEASE).await, db.begin().await.unwrap()) });
    let (release, stuck) = std::sync::mpsc::channel::<()>();
    hung.spawn(async move {
        let worker = tokio::spawn(async move { stuck.recv() });
        tokio::task::block_in_place(|| {
            while !worker.is_finished() {
                (0..10_000).for_each(|_| other.put("log", "line"));
                db.stats();
                std::thread::sleep(Duration::from_millis(50));
            }
        })
    });
    drop(rival.block_on(hold(&store.db, LEASE)));
    drop(release);
}

/// No task ends or calls the client for longer than the lease, and tokio's metrics stand still.
#[test]
fn long_tasks_that_only_yield_keep_their_locks() {
    let runtimes = [one_thread(), Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()];
    let purchase = async || {
        let store = Store::small().await;
        let txn = hold(&store.db, Duration::from_secs(5)).await;
        let busy = |_| async {
            std::thread::sleep(Duration::from_millis(300));
            tokio::task::yield_now().await;
        };
        tokio::spawn(async move { JoinSet::from_iter((0..30).map(busy)).join_all().await }).await.unwrap();
        txn.commit().await.unwrap();
    };
    std::thread::scope(|scope| runtimes.iter().for_each(|it| drop(scope.spawn(|| it.block_on(purchase())))));
}

#[test]
fn calls_are_answered_and_leases_renewed_while_the_runtime_runs_nothing() {
    let stalled = one_thread();
    let store = stalled.block_on(Store::small());
    let txn = stalled.block_on(hold(&store.db, Duration::from_secs(5)));
    std::thread::sleep(Duration::from_secs(8));
    block_on(txn.commit()).unwrap();
    assert_eq!(block_on(store.get("seat")), some("ann"));
}

#[test]
fn a_runtime_that_has_hung_keeps_its_locks_if_it_is_back_within_their_lease() {
    let runtime = one_thread();
    let store = runtime.block_on(Store::small());
    let txn = runtime.block_on(async { hold(&store.connect(impatient()).await, Duration::from_secs(6)).await });
    std::thread::sleep(Duration::from_millis(1_500));
    runtime.block_on(async { tokio::time::sleep(Duration::from_secs(8)).await });
    runtime.block_on(txn.commit()).unwrap();
}

#[test]
fn the_runtime_that_takes_the_first_ones_place_can_hang_too() {
    let rival = Runtime::new().unwrap();
    let store = rival.block_on(Store::small());
    let (db, hung) =
        (one_thread().block_on(store.connect(impatient())), Builder::new_current_thread().build().unwrap());
    let txn = hung.block_on(hold(&db, LEASE));
    drop(rival.block_on(hold(&store.db, LEASE)));
    assert!(txn.lease_lost());
}

#[test]
fn a_client_needs_no_io_driver_no_timers_and_no_runtime() {
    let other = Runtime::new().unwrap();
    let store = other.block_on(Store::small());
    let purchase = async || {
        let db = store.connect(Client::builder()).await;
        hold(&db, Duration::from_secs(5)).await.commit().await.unwrap();
    };
    block_on(purchase());
    Builder::new_current_thread().enable_time().build().unwrap().block_on(purchase());
    Builder::new_current_thread().enable_io().build().unwrap().block_on(purchase());
    Builder::new_multi_thread().worker_threads(2).build().unwrap().block_on(purchase());
}

#[tokio::test]
async fn a_hang_timeout_of_nothing_is_refused() {
    let refused = Client::builder().hang_timeout(Duration::ZERO).connect([""; 0]).await.unwrap_err();
    assert!(matches!(&refused, Error::Invalid(why) if why.contains("hang_timeout")), "{refused}");
}

#[test]
fn a_healthy_runtime_that_locked_before_the_first_shut_down_keeps_its_locks() {
    let (first, healthy, idle) = (Runtime::new().unwrap(), Runtime::new().unwrap(), one_thread());
    let store = healthy.block_on(Store::small());
    let db = first.block_on(store.connect(impatient()));
    let txn = healthy.block_on(hold(&db, Duration::from_secs(5)));
    drop(first);
    idle.block_on(async { db.begin().await.unwrap().get("price").await.unwrap() });
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(30) {
        assert!(!txn.lease_lost(), "the idle runtime has ended the healthy one's lease");
        std::thread::sleep(Duration::from_millis(50));
    }
    healthy.block_on(txn.commit()).unwrap();
}

/// The runtime that connected is healthy, idle or gone.
#[test]
fn only_the_transactions_of_a_runtime_that_hangs_lose_their_locks() {
    let rival = Runtime::new().unwrap();
    let case = |first: Runtime, is_kept: bool| {
        let (store, healthy, hung) = (rival.block_on(Store::small()), Runtime::new().unwrap(), one_thread());
        let db = first.block_on(store.connect(impatient()));
        let _first = is_kept.then_some(first);
        let mut live = healthy.block_on(db.begin_with(TxnOptions::default().lease(Duration::from_secs(5)))).unwrap();
        healthy.block_on(live.lock(["another seat"]).into_future()).unwrap();
        let stuck = hung.block_on(hold(&db, Duration::from_secs(7)));
        let patient = rival.block_on(store.connect(Client::builder().lock_wait(Duration::from_secs(40))));
        drop(rival.block_on(hold(&patient, LEASE)));
        assert!(matches!(hung.block_on(stuck.commit()), Err(Error::RolledBack(_))));
        healthy.block_on(live.commit()).unwrap();
    };
    std::thread::scope(|scope| {
        for (first, is_kept) in [(Runtime::new().unwrap(), true), (one_thread(), true), (one_thread(), false)] {
            scope.spawn(move || case(first, is_kept));
        }
    });
}

/// A blocking wrapper: the runtime that connected stays idle, and the calls are made on a short-lived one, or on none.
#[test]
fn a_transaction_does_not_inherit_a_hang_from_before_its_last_call() {
    let (rival, idle) = (Runtime::new().unwrap(), one_thread());
    let store = rival.block_on(Store::small());
    let db = idle.block_on(store.connect(Client::builder().hang_timeout(Duration::from_secs(4))));
    let patient = rival.block_on(store.connect(Client::builder().lock_wait(Duration::from_secs(60))));
    let mut txn = one_thread().block_on(hold(&db, Duration::from_secs(5)));
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(12) {
        std::thread::sleep(Duration::from_millis(200));
        block_on(txn.get("price")).unwrap();
        assert!(!txn.lease_lost(), "after {:?}", began.elapsed());
    }
    drop(rival.block_on(hold(&patient, LEASE)));
    assert!(txn.lease_lost());
}
