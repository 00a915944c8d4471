//! What the leader of a run, its workers and their coordinator processes say to each other.
//!
//! No message names a command, a file or a key: a worker starts only its own program, and touches
//! only the rows of [`crate::rows`].

use crate::books::{Books, Side};
use crate::clock::{Clock, Micros};
use crate::rows::{Run, Seats, Table};
use leasehold::testing::Step;
use leasehold_proto::{ClusterMap, GroupId, Overload, Txn};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// In one [`Task::Load`].
pub const MAX_LOAD_ROWS: u64 = 1 << 20;

/// Changes whenever these messages do.
pub const VERSION: u32 = 6;

/// From the leader to a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum Task {
    /// [`Answer::Moment`] on the machine's own monotonic clock.
    Time {
        version: u32,
    },
    Join(Setup),
    Load {
        table: Table,
        rows: Range<u64>,
        bytes: u32,
    },
    /// [`Answer::Holds`].
    Detach(Detach),
    /// Starts a coordinator process. Only one that is `proxied` can be cut off.
    Spawn {
        life: u32,
        proxied: bool,
    },
    Tell {
        life: u32,
        order: Order,
    },
    /// [`Answer::Moment`] at which the cut began, or [`Answer::KilledInstead`].
    Cut {
        life: u32,
        cut: Cut,
    },
    /// Ends a pause, and every cut of its links.
    Mend {
        life: u32,
    },
    /// [`Answer::Moment`]: the processor time of the coordinators that are running.
    Cpu,
    /// [`Answer::Findings`] for what this life was told.
    AuditJournal {
        life: u32,
    },
    /// [`Answer::Findings`].
    AuditBalances {
        table: Table,
        rows: Range<u64>,
        side: Side,
    },
    /// [`Answer::Findings`].
    AuditSeats {
        slice: u8,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Detach {
    pub numbers: Range<u32>,
    pub at_once: u32,
    pub audit_every: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub endpoints: Vec<String>,
    pub clock: Clock,
    pub run: Run,
    pub seed: u64,
    pub variant: Variant,
}

/// How the transactions differ from a workload's plain form.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
pub struct Variant {
    /// Also lock the key of the order or ledger row, expected absent, as an idempotent checkout does
    #[arg(long)]
    pub lock_receipt: bool,
    /// Every checkout also counts its seats in one counter. In hot-row, that replaces the lock
    #[arg(long, value_name = "CALL")]
    pub counter: Option<Counting>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Counting {
    Add,
    Take,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cut {
    Kill,
    Pause,
    /// To and from one node, by its place in the cluster map, or all of them.
    Links {
        node: Option<u32>,
        sends: Flow,
        hears: Flow,
    },
}

impl Cut {
    pub const OFF: Cut = Cut::Links { node: None, sends: Flow::Drop, hears: Flow::Drop };

    pub fn name(self) -> &'static str {
        match self {
            Cut::Kill => "killed",
            Cut::Pause => "paused",
            Cut::Links { sends: Flow::Pass, .. } => "cut off from its replies",
            Cut::Links { hears: Flow::Pass, .. } => "cut off from sending",
            Cut::Links { .. } => "cut off",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Flow {
    Pass,
    Hold,
    Drop,
}

/// To a coordinator process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Connect {
        setup: Setup,
        life: u32,
    },
    Start(Job, Window),
    /// This coordinator's part of the sale night, from now on.
    Steer(Steering),
    /// A cut comes next. Takes no more arrivals, and from now on journals each commit before it is sent.
    Brace,
    /// The cut is over.
    Recover,
    /// Answers once the window has closed, and all its transactions have ended and been reported.
    Finish,
    /// Opens transactions on a scene's rows, and answers once each has come as far as `until`. [`Answer::Holders`].
    Stage {
        scene: u32,
        txns: Vec<Calls>,
        until: Until,
    },
    /// Lets the scene's transactions go on to write their rows and commit. [`Answer::Outcomes`].
    Commit {
        scene: u32,
    },
    /// Acts on the clock of the client library.
    Clock(Drift),
    /// [`Answer::Nodes`] that its cluster map has.
    Nodes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Until {
    Begun,
    Holding,
    /// Frozen at this one of [`Step::ALL`].
    Step(u8),
}

impl Until {
    pub fn step(step: Step) -> Until {
        Until::Step(Step::ALL.iter().position(|&other| other == step).expect("every step is listed") as u8)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Drift {
    Freeze,
    Resume,
    Jump { millis: i64 },
}

/// The rows that a staged transaction locks, call by call.
pub type Calls = Vec<Vec<u32>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steering {
    /// Orders may overtake each other. The highest version holds.
    pub version: u64,
    pub rate: f64,
    /// The share of those arrivals that stay away. The gaps are still drawn at the full rate, so a change acts at once.
    pub absent: f64,
    /// Further seat maps, for each arrival of the usual mix.
    pub extra_maps: f64,
    pub hot_block: u32,
}

/// Work starts at `opens`. What begins in `from..to` is measured.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Window {
    pub opens: Micros,
    pub from: Micros,
    pub to: Micros,
}

impl Window {
    pub fn contains(self, moment: Micros) -> bool {
        (self.from..self.to).contains(&moment)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    /// `rate` is that of the whole run.
    SaleNight {
        rate: f64,
        accounts: u64,
        hot_buyers: u32,
    },
    Clients(Clients),
}

/// A coordinator runs every `step`th of the run's `total` clients, from the `first`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clients {
    pub mix: Mix,
    pub accounts: u64,
    pub first: u32,
    pub step: u32,
    pub total: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mix {
    Payment {
        skew: f64,
    },
    Checkout,
    HotRow,
    /// Each client also has an account to itself.
    HotAndPrivateRow,
    /// Each reads one account at a new snapshot.
    Reads {
        skew: f64,
    },
    OnSale,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Moment(Micros),
    Findings(Findings),
    Outcomes(Outcomes),
    Nodes(Vec<String>),
    /// Those of the staged transactions that have all their locks.
    Holders(Vec<Txn>),
    /// The handles of those that are to be audited, each with a time before which it must not end.
    Holds(Vec<(String, Micros)>),
    /// It knew a node that is newer than its proxies, so it could not be cut off from all.
    KilledInstead(Micros),
}

pub fn addresses(map: &ClusterMap) -> Vec<String> {
    map.nodes.iter().map(|node| node.address.clone()).collect()
}

impl Answer {
    pub fn moment(self) -> anyhow::Result<Micros> {
        let Answer::Moment(moment) = self else { anyhow::bail!("a worker answered out of turn") };
        Ok(moment)
    }

    pub fn findings(self) -> anyhow::Result<Findings> {
        let Answer::Findings(findings) = self else { anyhow::bail!("a worker answered out of turn") };
        Ok(findings)
    }

    pub fn outcomes(self) -> anyhow::Result<Outcomes> {
        let Answer::Outcomes(outcomes) = self else { anyhow::bail!("a worker answered out of turn") };
        Ok(outcomes)
    }
}

/// How staged transactions ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Outcomes {
    pub committed: u64,
    pub rolled_back: u64,
}

/// Counts complaints, and keeps the first few.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Complaints {
    pub count: u64,
    pub first: Vec<String>,
}

impl Complaints {
    const KEPT: usize = 20;

    pub fn one(complaint: impl ToString) -> Complaints {
        Complaints { count: 1, first: vec![complaint.to_string()] }
    }

    pub fn note(&mut self, complaint: impl ToString) {
        self.add(Complaints::one(complaint));
    }

    pub fn add(&mut self, other: Complaints) {
        self.count += other.count;
        for complaint in other.first {
            if self.first.len() < Self::KEPT && !self.first.contains(&complaint) {
                self.first.push(complaint);
            }
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub books: Books,
    pub violations: Complaints,
    pub rows: u64,
    /// Commits whose outcome their coordinator never heard.
    pub settled: u64,
    /// What the acknowledged commits would have put in a counter.
    pub counted: u64,
}

impl Findings {
    pub fn add(&mut self, other: Findings) {
        self.books.add(other.books);
        self.violations.add(other.violations);
        self.rows += other.rows;
        self.settled += other.settled;
        self.counted += other.counted;
    }
}

/// What has happened in a coordinator since its last tick.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    /// Open-loop arrivals within the window.
    pub arrivals: u64,
    pub samples: Vec<Sample>,
    pub hot: Vec<HotAttempt>,
    pub refusals: Complaints,
    /// Those of them that were for an overload, by cause and shard.
    pub overloads: BTreeMap<(Overload, Option<GroupId>), u64>,
    /// The others by their kind alone, and again under each shard that may have been at fault.
    pub failures: BTreeMap<(String, Option<GroupId>), u64>,
    /// When the last of either came.
    pub refused_at: Micros,
    pub violations: Complaints,
    /// By a coordinator that was not cut.
    pub lost_leases: Vec<LostLease>,
    pub zombie_commits: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LostLease {
    pub life: u32,
    /// Unknown if its lock call failed before it had one.
    pub txn: Option<Txn>,
    pub began: Micros,
    /// When its client first knew of the loss, to within a second.
    pub noticed: Micros,
    /// Between those two, the longest time without an answer from any replica of its primary.
    pub silence: Option<Micros>,
    /// And the longest for which the coordinator itself stood still.
    pub own_pause: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// What the workload's headline figures describe.
    Main,
    Payment,
    SeatMap,
    Read,
    Hot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    Committed,
    Declined,
    SoldOut,
    /// It waited for a holder as long as it would.
    GaveUp,
    /// An error, or a commit whose outcome is unknown.
    Refused,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub kind: Kind,
    pub end: End,
    /// It met another holder, or its coordinator was cut.
    pub apart: bool,
    pub seats: u32,
    /// When it was meant to begin.
    pub began: Micros,
    /// How long after that it did.
    pub late: Micros,
    /// How long after that it had its locks.
    pub locking: Micros,
    pub ended: Micros,
    pub held: Micros,
}

impl Sample {
    /// Of work that has no seats and no hold.
    pub fn plain(kind: Kind, end: End, began: Micros, ended: Micros) -> Sample {
        Sample { kind, end, apart: false, seats: 0, began, late: 0, locking: 0, ended, held: 0 }
    }
}

/// A hot buyer who was granted her seats, or waited for them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HotAttempt {
    pub seats: Seats,
    pub end: End,
    pub asked: Micros,
    /// When the lock call returned.
    pub answered: Micros,
    /// When she asked to commit or roll back, if she was granted them.
    pub released: Option<Micros>,
}
