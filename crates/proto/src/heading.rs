//! Tells from a call's first bytes whether it is one of a transaction's usual steps, so that it can be routed undecoded.

use crate::{GroupId, Issued, Layout, wire};

/// Places among the variants of [`crate::Request`].
const LOCK: u32 = 8;
const HEARTBEAT: u32 = 14;

/// Of a lock, release, prewrite, commit, rollback, resolve or heartbeat. Any client without limits may make those.
#[derive(Debug, PartialEq)]
pub struct Heading {
    pub group: GroupId,
    pub is_heartbeat: bool,
}

impl Heading {
    /// `None` for any other frame. The rest of this one may still be malformed.
    pub fn of(frame: &[u8]) -> Option<Heading> {
        let ((_id, group, _relay, _issued, _layout, request), _) =
            wire::decode::<(u64, GroupId, bool, Issued, Layout, u32)>(frame).ok()??;
        (LOCK..=HEARTBEAT).contains(&request).then_some(Heading { group, is_heartbeat: request == HEARTBEAT })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::permissions::Permissions;
    use crate::{Call, Request, Request::*};

    #[test]
    fn only_steps_that_need_no_check_have_a_heading() {
        let mut steps = 0;
        for variant in 0..128 {
            let issued = Issued { tick: 1 << 40, checksum: [9; 4], seal: Some([9; 8]) };
            let (mut frame, call) =
                (Vec::new(), Call { relay: true, issued, layout: 999, ..Call::new(1 << 50, 300, Map) });
            wire::encode(&(call, [[0u8; 32]; 4]), &mut frame);
            *frame.iter_mut().nth_back(128).unwrap() = variant;
            let request = wire::decode::<Call>(&frame).ok().map(|call| call.unwrap().0.request);
            let is_step = |it: &Request| {
                matches!(
                    it,
                    Lock(_) | Release(_) | Prewrite(_) | Commit(_) | Rollback { .. } | Resolve { .. } | Heartbeat(_)
                )
            };
            let step = request.filter(is_step);
            let heading = step.as_ref().map(|step| Heading { group: 300, is_heartbeat: matches!(step, Heartbeat(_)) });
            assert_eq!(Heading::of(&frame), heading, "variant {variant}");
            if let Some(step) = step {
                let mut confined = step.clone();
                Permissions::default().confine(&mut confined);
                assert!(confined == step && !step.needs_operator());
                steps += 1;
            }
        }
        assert_eq!(steps, 7);
    }
}
