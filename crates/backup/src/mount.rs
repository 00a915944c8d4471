//! Notices that a node's mount of a shared folder hangs, so that its jobs go to other nodes.
//!
//! A system call cannot be cancelled. So none is added to those that hang, and the folder is used again once one has returned.

use crate::failure::Unreachable;
use anyhow::{Result, ensure};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Without any answer. A folder that is only slow answers some request meanwhile.
const HUNG_AFTER: Duration = Duration::from_secs(60);

pub struct Mount {
    folder: String,
    requests: Mutex<Requests>,
}

struct Requests {
    unanswered: usize,
    silent_since: Instant,
}

impl Mount {
    pub fn at(folder: &str) -> Arc<Mount> {
        static IN_USE: Mutex<Vec<Weak<Mount>>> = Mutex::new(Vec::new());
        let mut all = IN_USE.lock().expect("nothing panics under this lock");
        all.retain(|it| it.strong_count() > 0);
        all.iter().filter_map(Weak::upgrade).find(|it| it.folder == folder).unwrap_or_else(|| {
            let requests = Requests { unanswered: 0, silent_since: Instant::now() }.into();
            let new = Arc::new(Mount { folder: folder.into(), requests });
            all.push(Arc::downgrade(&new));
            new
        })
    }

    pub async fn ask<T: Send + 'static>(
        self: &Arc<Self>,
        request: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        self.patience()?;
        let unanswered = Unanswered::begin(self.clone());
        let mut answer = tokio::spawn(async move {
            let _unanswered = unanswered;
            request.await
        });
        loop {
            if let Ok(answer) = timeout(self.patience()?, &mut answer).await {
                return Ok(answer?);
            }
        }
    }

    fn patience(&self) -> Result<Duration> {
        let Requests { unanswered, silent_since } = *self.requests();
        let silence = if unanswered == 0 { Duration::ZERO } else { silent_since.elapsed() };
        ensure!(
            silence < HUNG_AFTER,
            Unreachable(format!("{} has not answered for {} s", self.folder, silence.as_secs()))
        );
        Ok(HUNG_AFTER - silence)
    }

    fn requests(&self) -> MutexGuard<'_, Requests> {
        self.requests.lock().expect("nothing panics under this lock")
    }
}

struct Unanswered(Arc<Mount>);

impl Unanswered {
    fn begin(mount: Arc<Mount>) -> Unanswered {
        let mut requests = mount.requests();
        if requests.unanswered == 0 {
            requests.silent_since = Instant::now();
        }
        requests.unanswered += 1;
        Unanswered(mount.clone())
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        let mut requests = self.0.requests();
        *requests = Requests { unanswered: requests.unanswered - 1, silent_since: Instant::now() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::try_join_all;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn a_hung_folder_fails_at_once_until_it_has_answered() {
        let (ask, began) = (async |time| Mount::at("/hung").ask(sleep(time)).await, Instant::now());
        assert!(ask(3 * HUNG_AFTER).await.unwrap_err().is::<Unreachable>());
        assert!(ask(Duration::ZERO).await.is_err());
        assert!(Mount::at("/other").ask(async {}).await.is_ok());
        assert_eq!(began.elapsed(), HUNG_AFTER);
        sleep(3 * HUNG_AFTER).await;
        assert!(ask(HUNG_AFTER / 2).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_folder_is_waited_for() {
        let mount = Mount::at("/slow");
        try_join_all((1..10).map(|turn| mount.ask(sleep(turn * HUNG_AFTER / 2)))).await.unwrap();
    }
}
