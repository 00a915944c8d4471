//! A client's threads and files, and what a fork leaves of them. One test has the process to itself.
#![cfg(target_os = "linux")]
#![allow(unsafe_code)]

mod client_support;

use client_support::Store;
use leasehold::{Client, Error};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

fn in_a_child(work: impl FnOnce()) {
    let mut status = 0;
    // SAFETY: the other threads are idle, and the child never returns.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::alarm(60);
            libc::_exit(catch_unwind(AssertUnwindSafe(work)).is_err().into());
        }
        assert_eq!(libc::waitpid(child, &mut status, 0), child);
    }
    assert_eq!(status, 0, "the child has failed");
}

/// Returns the earlier limit.
fn limit_files(rlim_cur: libc::rlim_t) -> libc::rlim_t {
    let mut limit = libc::rlimit { rlim_cur, rlim_max: 0 };
    // SAFETY: both pointers are to an `rlimit`.
    unsafe {
        assert_eq!(libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit), 0);
        assert_eq!(libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur, ..limit }), 0);
    }
    limit.rlim_cur
}

fn threads_and_files() -> [usize; 2] {
    ["task", "fd"].map(|it| std::fs::read_dir(format!("/proc/self/{it}")).unwrap().count())
}

#[test]
fn each_client_has_threads_of_its_own_also_after_a_fork_or_a_failed_start() {
    let parent = runtime();
    let store = parent.block_on(Store::small());
    // Fails if another client has had the same id.
    let register = async || {
        let db = store.connect(Client::builder()).await;
        let mut txn = db.begin().await.unwrap();
        txn.lock(["clients"]).await.unwrap();
        let id = format!("client/{}", txn.identity().unwrap().id.coordinator);
        assert_eq!(txn.lock([&id]).await.unwrap(), [None]);
        txn.put(id, "");
        txn.commit().await.unwrap();
        db.close().await;
    };

    in_a_child(|| {
        let refused = runtime().block_on(store.db.timestamp()).unwrap_err();
        assert!(matches!(&refused, Error::Invalid(why) if why.contains("forked")), "{refused}");
        runtime().block_on(register());
    });
    in_a_child(|| {
        let runtime = runtime();
        let limit = limit_files(0);
        let failed = runtime.block_on(Client::connect(store.cluster.endpoints())).unwrap_err();
        assert!(matches!(&failed, Error::Unavailable(why) if why.contains("cannot start")), "{failed}");
        limit_files(limit);
        runtime.block_on(register());
    });
    in_a_child(|| {
        let (before, began) = (threads_and_files(), Instant::now());
        runtime().block_on(register());
        while threads_and_files() != before {
            assert!(began.elapsed() < Duration::from_secs(30), "{:?} are left of {before:?}", threads_and_files());
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    parent.block_on(register());
    parent.block_on(store.put("seat", "ann"));
}
