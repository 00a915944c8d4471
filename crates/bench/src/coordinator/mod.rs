//! A coordinator process: one client on one thread, running what its worker orders.
//!
//! Standard input is a socket to the worker, and standard output is the journal.

mod clients;
mod contact;
mod failures;
mod sale_night;
mod staged;
mod transact;

use crate::clock::{self, Clock, MILLISECOND, Micros};
use crate::journal::Journal;
use crate::link::{Callee, Ticks};
use crate::messages::{Answer, Complaints, Drift, Job, Order, Setup, Steering, Tick, Variant, addresses};
use crate::retry::patiently;
use crate::rows::Run;
use anyhow::{Context, Result};
use leasehold::Client;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use std::fs::File;
use std::io::{stdin, stdout};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, Once, OnceLock};
use tokio::sync::watch;
use tokio_util::task::TaskTracker;

const TICK: Micros = 250 * MILLISECOND;

pub async fn run() -> Result<()> {
    let socket = UnixStream::from(stdin().as_fd().try_clone_to_owned()?);
    socket.local_addr().context("only `leasehold bench` can start a coordinator")?;
    socket.set_nonblocking(true)?;
    let callee = Callee::new(tokio::net::UnixStream::from_std(socket)?);
    let (ticks, connected) = (callee.ticks(), Arc::new(OnceLock::new()));
    let answer = |order| {
        let (ticks, connected) = (ticks.clone(), connected.clone());
        async move {
            if let Order::Connect { setup, life } = order {
                let coordinator = Coordinator::connect(setup, life, ticks).await?;
                connected.get_or_init(|| coordinator);
                return Ok(Answer::Done);
            }
            connected.get().context("the coordinator is not connected")?.clone().obey(order).await
        }
    };
    callee.serve(answer).await
}

struct Coordinator {
    db: Client,
    clock: Clock,
    run: Run,
    variant: Variant,
    life: u32,
    last_serial: AtomicU32,
    rng: Mutex<SmallRng>,
    journal: Mutex<Journal>,
    tick: Mutex<Tick>,
    ticks: Ticks,
    reporting: Once,
    steering: watch::Sender<Steering>,
    /// From each warning of a cut until it was over.
    cuts: Mutex<Vec<Range<Micros>>>,
    contact: Mutex<contact::Contact>,
    scenes: staged::Scenes,
    tasks: TaskTracker,
}

impl Coordinator {
    async fn connect(setup: Setup, life: u32, ticks: Ticks) -> Result<Arc<Coordinator>> {
        // Without the library's own check, it is the shards that have to refuse a zombie.
        let builder = || Client::builder().name(format!("bench-{life}")).without_lease_check();
        let db = patiently(|| builder().connect(&setup.endpoints)).await?;
        db.warm_up().await;
        let coordinator = Arc::new(Coordinator {
            db,
            clock: setup.clock,
            run: setup.run,
            variant: setup.variant,
            life,
            last_serial: AtomicU32::new(0),
            rng: Mutex::new(SmallRng::seed_from_u64(setup.seed ^ u64::from(life) << 44)),
            journal: Mutex::new(Journal::new(File::from(stdout().as_fd().try_clone_to_owned()?))),
            tick: Mutex::default(),
            ticks,
            reporting: Once::new(),
            steering: watch::Sender::default(),
            cuts: Mutex::default(),
            contact: Mutex::default(),
            scenes: staged::Scenes::default(),
            tasks: TaskTracker::new(),
        });
        Ok(coordinator)
    }

    async fn obey(self: Arc<Self>, order: Order) -> Result<Answer> {
        match order {
            Order::Connect { .. } => {}
            Order::Start(job, window) => {
                self.reporting.call_once(|| {
                    tokio::spawn(self.clone().keep_reporting());
                    tokio::spawn(self.clone().keep_looking());
                });
                match job {
                    Job::SaleNight { rate, accounts, hot_buyers } => {
                        sale_night::start(&self, rate, accounts, hot_buyers, window);
                    }
                    Job::Clients(clients) => clients::start(&self, clients, window),
                }
            }
            Order::Steer(steering) => self.steering.send_modify(|old| {
                *old = if steering.version > old.version { steering } else { *old };
            }),
            Order::Brace => {
                self.cuts.lock().push(self.clock.now()..Micros::MAX);
                self.journal.lock().write_through = true;
                self.report().await?;
            }
            Order::Recover => {
                self.db.warm_up().await;
                self.cuts.lock().last_mut().context("there was no cut")?.end = self.clock.now();
                self.journal.lock().write_through = false;
            }
            Order::Finish => {
                self.tasks.close();
                self.tasks.wait().await;
                self.tasks.reopen();
                self.db.flush().await;
                self.report().await?;
            }
            Order::Stage { scene, txns, until } => return Ok(Answer::Holders(self.stage(scene, txns, until).await?)),
            Order::Commit { scene } => return Ok(Answer::Outcomes(self.commit_scene(scene).await?)),
            Order::Clock(Drift::Freeze) => self.db.freeze_clock(),
            Order::Clock(Drift::Resume) => self.db.resume_clock(),
            Order::Clock(Drift::Jump { millis }) => self.db.jump_clock(millis),
            Order::Nodes => return Ok(Answer::Nodes(addresses(&self.db.map()))),
        }
        Ok(Answer::Done)
    }

    async fn keep_reporting(self: Arc<Self>) {
        loop {
            clock::sleep(TICK).await;
            if let Err(error) = self.report().await {
                self.violation(format!("{error:#}"));
            }
        }
    }

    async fn keep_looking(self: Arc<Self>) {
        loop {
            self.look();
            clock::sleep(contact::LOOK_EVERY).await;
        }
    }

    fn look(&self) {
        self.contact.lock().note(self.clock.now(), self.db.silences());
    }

    async fn report(&self) -> Result<()> {
        let tick = std::mem::take(&mut *self.tick.lock());
        self.ticks.send(tick).await;
        self.journal.lock().flush().context("cannot write the journal")
    }

    /// It does not wait for the next tick, since this process may be killed before that.
    fn violation(&self, what: impl ToString) {
        let (ticks, tick) = (self.ticks.clone(), Tick { violations: Complaints::one(what), ..Tick::default() });
        self.tasks.spawn(async move { ticks.send(tick).await });
    }

    /// Whether any cut has overlapped the time from `began` until now.
    fn was_cut_since(&self, began: Micros) -> bool {
        self.cuts.lock().last().is_some_and(|cut| cut.end > began)
    }

    fn fork_rng(&self) -> SmallRng {
        SmallRng::from_rng(&mut *self.rng.lock())
    }
}
