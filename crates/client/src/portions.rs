//! Raw requests about rows, which go on across a split.
//!
//! Invariant: the portions that a caller has left cover every key that its first ones did, each once.

use crate::{Client, Error, Result};
pub use leasehold_proto::Portion;
use leasehold_proto::{GroupId, META, NodeId, Request, Response};
use tokio::task::JoinSet;

pub enum Called {
    Answered(Box<Response>),
    /// The shard has split, and these have its keys. A cursor goes on from the same key in each.
    Divided(Vec<Portion>),
}

impl Client {
    /// All keys.
    #[doc(hidden)]
    pub fn portions(&self) -> Vec<Portion> {
        self.map().portions()
    }

    #[doc(hidden)]
    pub fn portion_of(&self, key: &[u8]) -> Portion {
        let map = self.map();
        Portion { shard: map.shard_of(key), layout: map.layout }
    }

    #[doc(hidden)]
    pub async fn call_portion(&self, portion: Portion, request: Request) -> Result<Called> {
        let layout = match self.call_planned(portion.shard, portion.layout, request).await?.response {
            Response::Moved { layout } => layout,
            response => return Ok(Called::Answered(response.into())),
        };
        let map = self.map();
        let shards = [portion.shard].into_iter().chain(map.heirs(portion.shard, portion.layout..layout));
        Ok(Called::Divided(shards.map(|shard| Portion { shard, layout }).collect()))
    }

    /// For a restore, from now on. Other clients' reads and locks of rows that were given up fail as [`Error::Damaged`].
    #[doc(hidden)]
    pub fn see_missing_rows_as_absent(&self) {
        self.pool().drivers.iter().for_each(|driver| driver.update(|state, _| state.restores = true));
    }

    /// Whether its certificate allows an operator's calls. Without TLS all are allowed.
    #[doc(hidden)]
    pub fn is_operator(&self) -> bool {
        self.pool().drivers[0].dialer.role().is_none_or(|role| role >= leasehold_net::Role::Operator)
    }

    /// One call to one node, on a connection of its own. It waits for as long as that stays open.
    #[doc(hidden)]
    pub async fn call_node(&self, node: NodeId, request: Request) -> Result<Response> {
        let map = self.map();
        let node = map.node(node).ok_or_else(|| Error::Unavailable(format!("the map has no node {node}")))?;
        self.pool().drivers[0].dialer.call(&node.address, META, request).await
    }

    /// Fetches a newer map if this one lacks the shard.
    #[doc(hidden)]
    pub async fn learn_of(&self, shard: GroupId) -> Result<()> {
        if shard >= self.map().layout {
            match self.call_leader(shard, Request::Probe).await {
                Ok(_) | Err(Error::Invalid(_)) => self.pool().gather_maps(),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// An answer from each shard that has keys of these portions, in no order.
    #[doc(hidden)]
    pub async fn call_portions(&self, mut unasked: Vec<Portion>, request: Request) -> Result<Vec<Response>> {
        let (mut asking, mut answers) = (JoinSet::new(), Vec::new());
        loop {
            for portion in unasked.drain(..) {
                let (client, request) = (self.clone(), request.clone());
                asking.spawn(async move { client.call_portion(portion, request).await });
            }
            match asking.join_next().await.map(|called| called.expect("a call does not panic")).transpose()? {
                Some(Called::Answered(response)) => answers.push(*response),
                Some(Called::Divided(heirs)) => unasked = heirs,
                None => return Ok(answers),
            }
        }
    }
}
