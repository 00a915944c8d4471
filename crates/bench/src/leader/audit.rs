//! The audit after a run: no lock is left, and the store holds just what clients were told.

use super::{Actor, FREED_WITHIN, Leader, Stock};
use crate::books::{Books, Side};
use crate::clock::in_secs;
use crate::messages::{Answer, Counting, Findings, Task};
use crate::retry::patiently;
use crate::rows::{OPENING_COUNT, PREFIX};
use anyhow::Result;
use futures_util::{StreamExt, stream};

impl Leader {
    /// Every one of `actors` has finished or been killed.
    pub async fn audit(&self, actors: &[Actor], stock: Stock, opening: Books) -> Result<()> {
        self.say("auditing");
        let began = self.clock.now();
        if self.when_unlocked(PREFIX.into(), began + FREED_WITHIN).await?.is_none() {
            // As one violation, since only the first few are shown and a lost row matters more.
            let locks = self.locks(PREFIX.into(), 5).await?;
            if let [lock, others @ ..] = locks.as_slice() {
                let (key, more) = (lock.key.escape_ascii(), others.len());
                self.violation(format!("{key} is still locked by {}, and at least {more} more keys are", lock.holder));
            }
        }
        let mut found = Findings { books: opening, ..Findings::default() };
        let mut take = |answer: Answer| {
            let mut findings = answer.findings()?;
            self.tally.lock().add_violations(std::mem::take(&mut findings.violations));
            found.add(findings);
            Ok(())
        };
        let finished = self.begin_phase("reading journals");
        let read = async |actor: &Actor| actor.audit().await.inspect(|_| finished(actor.machine));
        let mut journals = stream::iter(actors).map(read).buffer_unordered(self.lanes());
        while let Some(answer) = journals.next().await {
            take(answer?)?;
        }
        let seats = (0..=u8::MAX).map(|slice| Task::AuditSeats { slice });
        let tasks = stock.audit_tasks(Side::Stored).into_iter().chain(seats).collect();
        self.share_out("auditing", tasks, take).await?;

        found.books.discrepancies().for_each(|discrepancy| self.violation(discrepancy));
        if let Some(counting) = self.variant.counter {
            let stored = patiently(async || self.db.snapshot().await?.get(self.run.counter()).await).await?;
            let due =
                if counting == Counting::Add { OPENING_COUNT + found.counted } else { OPENING_COUNT - found.counted };
            if stored != Some(due.to_string().into()) {
                self.violation(format!("the counter is {stored:?}, not {due} as acknowledged"));
            }
        }
        self.set("unknown_commits_settled", found.settled);
        self.set("rows_audited", found.rows);
        self.set("audit_secs", in_secs(self.clock.now() - began));
        Ok(())
    }
}
