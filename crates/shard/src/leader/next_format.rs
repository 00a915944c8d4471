//! What the made-up format of the upgrade tests adds to a shard: one effect that a client asks for, and one that the
//! leader adds by itself.

use super::Leader;
use crate::outbox::Draft;
use crate::table::effect::Effect;
use leasehold_machine::contract::{Context, ReplyTo};
use leasehold_proto::Response;
use leasehold_proto::format::{NEXT, New};

impl Leader {
    /// It needs no gate, since the node refuses the request until the cluster has its format.
    pub(super) fn mark_for(&mut self, from: ReplyTo, mark: u64) {
        let effect = Effect::Mark(New(mark));
        self.state.apply(&effect, &mut self.puts);
        self.out.entry().add(&effect);
        self.out.reply(from, Response::Done);
    }

    pub(super) fn marked(&mut self, cx: &Context, mut draft: Draft) -> Draft {
        if let Some(entry) = draft.entry.as_mut().filter(|_| cx.map.format >= NEXT && cx.map.planned().is_none()) {
            let effect = Effect::Mark(New(1));
            self.state.apply(&effect, &mut self.puts);
            entry.add(&effect);
        }
        draft
    }
}
