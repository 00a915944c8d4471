//! `handoff`: staged cases of locks changing hands, or rightly not doing so.

mod dead;
mod deadlocks;
mod holds;
mod live;
mod nodes;
mod queues;

use super::bystanders::Bystanders;
use crate::leader::Leader;
use anyhow::Result;
use clap::ValueEnum;
use leasehold_flags::{self as flags, List};

const ACCOUNTS: u64 = 100_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The cases to run [default: all]
    #[arg(long, value_parser = flags::list(clap::builder::EnumValueParser::<Case>::new()))]
    case: Vec<List<Case>>,
    /// What happens to the leaders in `dead-holder` [default: each in turn]
    #[arg(long, value_parser = flags::list(clap::builder::EnumValueParser::<nodes::Fault>::new()))]
    fault: Vec<List<nodes::Fault>>,
    /// Seconds for which `live-holder` holds. `hot-row` measures a twelfth of that for each queue length
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(12..=86_400))]
    secs: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Case {
    /// A holder is killed, paused or cut off, both ways or one
    CutHolder,
    /// A holder dies, and then the primary's leader, the row's leader or both fail. Needs a local cluster
    DeadHolder,
    /// A holder lives through leader kills, a meta outage, overload and a cut. Needs a local cluster
    LiveHolder,
    /// A coordinator is lost with a thousand waiters in one queue
    DeadWaiters,
    /// A coordinator is lost with locks that nobody asks for
    Unasked,
    /// A snapshot reads behind a dead coordinator's prewrite
    Reader,
    /// 3,000 wait for a seat that is sold, or released
    Seat,
    /// 20 to 3,000 wait for one row
    HotRow,
    /// Transactions wait for each other across shards
    Deadlock,
    /// Eight clients lock two rows, one time in a hundred in the reverse order
    ReverseOrder,
    /// Checkouts are detached, and resumed or left
    Detached,
    /// An operator aborts live holders
    Aborted,
    /// A seat map asks which seats are held, beside 100,000 other locks
    SeatMap,
}

/// The variants that were `chosen`, or all of them.
fn or_all<T: ValueEnum>(chosen: &[T]) -> Vec<T> {
    if chosen.is_empty() { T::value_variants() } else { chosen }.to_vec()
}

pub async fn run(leader: &Leader, args: Args) -> Result<()> {
    let bystanders = Bystanders::gather(leader, ACCOUNTS).await?;
    for case in or_all(&args.case.concat()) {
        leader.say(format!("case {}", case.to_possible_value().expect("no case is hidden").get_name()));
        match case {
            Case::CutHolder => dead::cut_holder(leader).await?,
            Case::DeadHolder => dead::dead_holder(leader, &or_all(&args.fault.concat())).await?,
            Case::LiveHolder => live::live_holder(leader, &bystanders, args.secs).await?,
            Case::DeadWaiters => dead::dead_waiters(leader).await?,
            Case::Unasked => dead::unasked(leader).await?,
            Case::Reader => dead::reader(leader).await?,
            Case::Seat => queues::seat(leader).await?,
            Case::HotRow => queues::hot_row(leader, &bystanders, args.secs / 12).await?,
            Case::Detached => holds::detached(leader).await?,
            Case::Aborted => holds::aborted(leader).await?,
            Case::SeatMap => holds::seat_map(leader).await?,
            Case::Deadlock => deadlocks::deadlock(leader).await?,
            Case::ReverseOrder => deadlocks::reverse_order(leader, args.secs / 12).await?,
        }
    }
    bystanders.audit().await
}
