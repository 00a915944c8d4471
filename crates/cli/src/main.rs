//! The `leasehold` command: parses the arguments and hands them to the subcommand.

mod abandon_shard;
mod abort;
mod admin;
mod backup;
mod bulk;
mod damage;
mod dashboard;
mod data;
mod demo;
mod file;
mod finalize;
#[cfg(test)]
mod flag_tests;
mod help;
mod inspect;
mod output;
mod shell;
mod snapshots;
mod split;
mod target;
mod timestamps;
mod watch;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use leasehold_flags::spelling;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The heap is on huge pages. Each arena then takes at least one, so they are few. Giving memory back splits them, so
/// that waits until it has been free for minutes, however large it is.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 82] =
    b"thp:always,metadata_thp:auto,narenas:8,oversize_threshold:0,dirty_decay_ms:600000\0";

/// A sharded, replicated, transactional key-value store whose row locks are leases
#[derive(Parser)]
#[command(name = "leasehold", version = leasehold_server::version())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::Args),
    Up(leasehold_local::command::Args),
    Node(leasehold_server::command::node::Args),
    Init(leasehold_server::command::init::Args),
    Certs(leasehold_server::command::certs::Args),
    #[command(flatten)]
    Data(data::Data),
    Watch(watch::Args),
    Shell(shell::Args),
    Status(inspect::status::Args),
    Locks(inspect::locks::Args),
    Abort(abort::Args),
    Scrub(damage::scrub::Args),
    AbandonRange(damage::abandon::Args),
    Backup(backup::save::Args),
    Restore(backup::restore::Args),
    Import(bulk::import::Args),
    /// Run a workload, check every answer and report its figures
    Bench(leasehold_bench::command::Args),
    Check(leasehold_check::command::Args),
    Chaos(leasehold_check::chaos::Args),
    Gateway(leasehold_gateway::command::Args),
    Dashboard(dashboard::Args),
    #[command(flatten)]
    Admin(admin::Admin),
    /// Split shards while the cluster serves
    Split(split::Args),
    Finalize(finalize::Args),
    AbandonShard(abandon_shard::Args),
    Reopen(damage::reopen::Args),
}

impl Command {
    fn starts_its_own_cluster(&self) -> bool {
        match self {
            Command::Demo(_) => true,
            Command::Bench(args) => args.starts_its_own_cluster(),
            Command::Chaos(args) => args.starts_its_own_cluster(),
            _ => false,
        }
    }
}

fn main() -> ExitCode {
    leasehold_service::security::choose_cryptography();
    // A large cluster takes more sockets than the usual 1,024. A small one works without this.
    _ = rlimit::increase_nofile_limit(u64::MAX);
    let arguments = help::grouped(Cli::command()).get_matches();
    let command = Command::from_arg_matches(&arguments).unwrap_or_else(|error| error.exit());
    if command.starts_its_own_cluster() {
        // Such a cluster has no TLS and a name of its own, so its clients and processes must not obey these.
        #[allow(unsafe_code, reason = "no thread has been started that could read the environment")]
        unsafe {
            std::env::remove_var(leasehold_net::TLS_VARIABLE);
            std::env::remove_var(leasehold_proto::CLUSTER_VARIABLE);
        };
    }
    let result = match command {
        Command::Up(args) => leasehold_local::command::run(args),
        Command::Node(args) => leasehold_server::command::node::run(args, backup::jobs::work),
        Command::Init(args) => leasehold_server::command::init::run(args),
        Command::Certs(args) => leasehold_server::command::certs::run(args),
        Command::Data(command) => data::run(command),
        Command::Watch(args) => watch::run(args),
        Command::Shell(args) => shell::run(args),
        Command::Status(args) => inspect::status::run(args),
        Command::Locks(args) => inspect::locks::run(args),
        Command::Abort(args) => abort::run(args),
        Command::Scrub(args) => damage::scrub::run(args),
        Command::AbandonRange(args) => damage::abandon::run(args),
        Command::Backup(args) => backup::save::run(args),
        Command::Restore(args) => backup::restore::run(args),
        Command::Import(args) => bulk::import::run(args),
        Command::Bench(args) => leasehold_bench::command::run(args),
        Command::Check(args) => leasehold_check::command::run(args),
        Command::Chaos(args) => leasehold_check::chaos::run(args),
        Command::Gateway(args) => leasehold_gateway::command::run(args),
        Command::Dashboard(args) => dashboard::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Admin(command) => admin::run(command),
        Command::Split(args) => split::run(args),
        Command::Finalize(args) => finalize::run(args),
        Command::AbandonShard(args) => abandon_shard::run(args),
        Command::Reopen(args) => damage::reopen::run(args),
    };
    result.unwrap_or_else(|error| {
        if !output::is_unread(&error) {
            output::note(format_args!("error: {}", output::message(&error)));
        }
        ExitCode::FAILURE
    })
}
