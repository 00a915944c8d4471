//! In a file of its own, since its child keeps a copy of every open file of this process.

use leasehold_local::{Cluster, Options};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

#[test]
fn a_cluster_starts_again_while_another_thread_is_starting_a_program() {
    let dir = tempfile::tempdir().unwrap();
    let binary = Some(env!("CARGO_BIN_EXE_leasehold").into());
    let start = || Cluster::start(Options { binary: binary.clone(), nodes: 1, shards: 1, ..Options::new(dir.path()) });
    let cluster = start().unwrap();

    let ((mut parent, mut child), mut command) = (UnixStream::pair().unwrap(), Command::new("true"));
    #[allow(unsafe_code, reason = "the closure makes two system calls, and allocates nothing")]
    unsafe {
        command.pre_exec(move || child.write_all(&[0]).and_then(|()| child.read_exact(&mut [0])))
    };
    let spawning = std::thread::spawn(move || command.status().unwrap());
    parent.read_exact(&mut [0]).unwrap();
    drop(cluster);
    let again = start();
    parent.write_all(&[0]).unwrap();
    spawning.join().unwrap();
    again.unwrap();
}
