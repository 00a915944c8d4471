//! A machine that is suspended, with all its nodes.
#![cfg(target_os = "linux")]

mod client_support;

use client_support::*;
use leasehold::{Client, Error};
use leasehold_local::Options;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

/// Leaves out of `CLOCK_MONOTONIC` each second or more in which the process did not read it, as Linux leaves out a suspension.
const STOPPING_CLOCK: &str = r"
#include <pthread.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static time_t last, lost;
    pthread_mutex_lock(&lock);
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC) {
        if (last && time->tv_sec > last + 1) lost += time->tv_sec - last - 1;
        last = time->tv_sec;
        time->tv_sec -= lost;
    }
    pthread_mutex_unlock(&lock);
    return result;
}";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lease_runs_out_while_the_machine_is_suspended() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [source, library, binary] = ["clock.c", "clock.so", "leasehold"].map(|name| dir.path().join(name));
    std::fs::write(&source, STOPPING_CLOCK).unwrap();
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());
    let script = format!("#!/bin/sh\nLD_PRELOAD={library:?} exec {:?} \"$@\"\n", env!("CARGO_BIN_EXE_leasehold"));
    std::fs::write(&binary, script).unwrap();
    std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o755)).unwrap();

    let mut store = Store::start(|options| Options { binary: Some(binary), nodes: 1, shards: 1, ..options }).await;
    let db = store.connect(Client::builder().lease(Duration::from_secs(2))).await;
    let mut txn = db.begin().await.unwrap();
    txn.lock(["seat"]).await.unwrap();
    txn.put("seat", "ann");
    store.cluster.pause(0);
    tokio::time::sleep(Duration::from_secs(4)).await;
    store.cluster.resume(0);
    let outcome = txn.commit().await;
    assert!(matches!(outcome, Err(Error::RolledBack(_))), "{outcome:?}");
    assert_eq!(db.snapshot().await.unwrap().get("seat").await.unwrap(), None);
}
