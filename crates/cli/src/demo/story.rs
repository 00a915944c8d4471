//! What the demo does and says. Each claim is checked before it is made, and each time is measured.

use super::buyer::Buyer;
use super::crowd::{self, Crowd, Tally};
use super::sale::{self, PRICE, account};
use crate::output;
use anyhow::{Result, bail, ensure};
use leasehold::limits::DEFAULT_LEASE_MS;
use leasehold::{Client, Error, Expect, Transaction, TxnOptions};
use leasehold_local::{Cluster, Flow};
use leasehold_proto::{Request, Response};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const LEASE: Duration = Duration::from_millis(DEFAULT_LEASE_MS as u64);
const PROMISED: Duration = LEASE.saturating_add(Duration::from_secs(2));
const FROZEN: Duration = LEASE.saturating_add(Duration::from_secs(8));
const SLOW_PAYMENT: Duration = LEASE.saturating_add(Duration::from_secs(3));

pub struct Story<'a> {
    cluster: &'a Cluster,
    db: Client,
    tally: Arc<Tally>,
    start: Instant,
}

impl<'a> Story<'a> {
    pub async fn open(cluster: &'a Cluster) -> Result<Story<'a>> {
        let db = Client::connect(cluster.endpoints()).await?;
        let buyers: Vec<String> =
            ["Ann", "Bob", "Cy", "Dee", "Zoe"].map(String::from).into_iter().chain(crowd::names()).collect();
        sale::open_accounts(&db, &buyers).await?;
        Ok(Story { cluster, db, tally: Arc::default(), start: Instant::now() })
    }

    pub async fn tell(&self) -> Result<()> {
        output::line(format!(
            "Tickets are on sale at ${PRICE}, and {} buyers are racing for them. A buyer locks a seat while paying.\n\
             A lock is a lease: it lasts while its holder is heard from, and {} seconds longer.",
            crowd::SIZE,
            LEASE.as_secs()
        ))?;
        let crowd = Crowd::start(&self.db, &self.tally);
        output::line("\n1. A buyer is cut off")?;
        self.cut_off(&sale::seat("gala", 0)).await?;

        output::line("\n2. A zombie, and a buyer who is only slow")?;
        let seat = sale::seat("gala", 1);
        let mut zoe = Buyer::start(self.cluster, "Zoe")?;
        zoe.hold(&seat, self.tally.order_number()).await?;
        zoe.process.pause();
        let frozen = Instant::now();
        self.say(format!("Zoe locks {seat}, and then her whole process freezes. Nobody else wants her seat."))?;
        self.slow_payment(&sale::seat("gala", 2)).await?;
        sleep_until(frozen + FROZEN).await;
        zoe.process.resume();
        self.say(format!(
            "Zoe wakes after {:.0} s, a zombie who believes she holds the seat.",
            frozen.elapsed().as_secs_f64()
        ))?;
        self.say(format!("Her commit is refused: {}.", zoe.fail_to_commit().await?))?;
        ensure!(self.db.snapshot().await?.get(&seat).await?.is_none(), "the zombie's seat was sold");

        output::line("\n3. The books")?;
        crowd.stop().await?;
        self.check_books().await
    }

    /// More of the same, for the web page.
    pub async fn go_on(&self) -> Result<()> {
        let _crowd = Crowd::start(&self.db, &self.tally);
        for round in 0.. {
            output::line("\nThe sale goes on")?;
            self.cut_off(&sale::seat(&format!("encore{}", round / 20 + 1), round % 20)).await?;
            sleep(Duration::from_secs(3)).await;
        }
        Ok(())
    }

    async fn cut_off(&self, seat: &str) -> Result<()> {
        let mut ann = Buyer::start(self.cluster, "Ann")?;
        ann.hold(seat, self.tally.order_number()).await?;
        self.say(format!("Ann locks {seat} and starts to pay."))?;

        let mut bob = self.begin("Bob").await?;
        let wait = async { (bob.lock_if(wanted("Bob", seat)).await, Instant::now()) };
        let cut = async {
            self.say("Bob wants the same seat, and waits in line.")?;
            sleep(Duration::from_millis(1_500)).await;
            ann.network.set(Flow::Drop, Flow::Drop);
            self.say("Ann's network is cut. Nobody is told: her messages just stop arriving.").map(|()| Instant::now())
        };
        let ((values, granted), cut) = tokio::join!(wait, cut);
        let (values, cut) = (values?, cut?);
        ensure!(granted > cut, "Bob got the seat while Ann still held it");
        let delay = (granted - cut).as_secs_f64();
        ensure!(granted - cut <= PROMISED, "the seat was freed {delay:.2} s after the cut, which is too late");
        self.say(format!(
            "Her lease runs out, and the seat passes to Bob {delay:.2} s after the cut. The promise is {} s at most.",
            PROMISED.as_secs()
        ))?;

        for (key, value) in sale::purchase("Bob", self.tally.order_number(), seat, values[1].as_deref())? {
            bob.put(key, value);
        }
        bob.commit().await?;
        self.tally.sold.fetch_add(1, Relaxed);
        self.say("Bob pays and commits. The seat is his.")?;
        ann.network.heal();
        self.say(format!("Ann's network comes back. Her commit is refused: {}.", ann.fail_to_commit().await?))
    }

    async fn slow_payment(&self, seat: &str) -> Result<()> {
        let mut cy = Buyer::start(self.cluster, "Cy")?;
        cy.hold(seat, self.tally.order_number()).await?;
        let seconds = SLOW_PAYMENT.as_secs();
        self.say(format!(
            "Cy locks {seat}. His bank will take {seconds} s, longer than a lease. Dee waits behind him."
        ))?;
        let mut dee = self.begin("Dee").await?;
        let pay = async {
            sleep(SLOW_PAYMENT).await;
            cy.commit().await
        };
        let (paid, waited) = tokio::join!(pay, dee.lock_if(wanted("Dee", seat)).into_future());
        paid?;
        self.tally.sold.fetch_add(1, Relaxed);
        ensure!(matches!(waited, Err(Error::Unexpected { .. })), "Dee was not told that the seat is sold");
        self.say("Cy was alive all along, so he kept the seat. He commits, and Dee is told that it is sold.")
    }

    async fn check_books(&self) -> Result<()> {
        let books = sale::audit(&self.db, self.tally.sold.load(Relaxed)).await?;
        self.say(format!(
            "{} seats were sold, none of them twice, and every confirmed order is there.",
            books.seats_sold
        ))?;
        self.db.flush().await;
        let deadline = Instant::now() + PROMISED;
        while self.any_lock().await? {
            ensure!(Instant::now() < deadline, "a lock is left over");
            sleep(Duration::from_millis(100)).await;
        }
        self.say(format!("Buyers paid ${}, each for exactly their own seats. No lock is left.", books.paid))?;
        self.say("The books balance.")
    }

    async fn any_lock(&self) -> Result<bool> {
        let request = Request::Locks { prefix: Default::default(), limit: 1 };
        for response in self.db.call_portions(self.db.portions(), request).await? {
            match response {
                Response::Locks(locks) if locks.is_empty() => {}
                Response::Locks(_) => return Ok(true),
                _ => bail!("a shard did not list its locks"),
            }
        }
        Ok(false)
    }

    async fn begin(&self, name: &str) -> leasehold::Result<Transaction> {
        self.db.begin_with(TxnOptions::default().name(name)).await
    }

    fn say(&self, text: impl std::fmt::Display) -> Result<()> {
        Ok(output::line(format!("{:6.1} s  {text}", self.start.elapsed().as_secs_f64()))?)
    }
}

fn wanted(buyer: &str, seat: &str) -> [(String, Expect); 2] {
    [(seat.into(), Expect::Absent), (account(buyer), Expect::Any)]
}
