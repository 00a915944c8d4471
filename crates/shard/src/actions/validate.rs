//! Checks a request against the limits, before it can change anything.

use leasehold_proto::limits::*;
use leasehold_proto::*;
use rustc_hash::FxHashSet;

pub type Checked = Result<(), String>;

/// A request's keys and values go into one log entry, which must fit in a frame with all that it follows.
pub(super) const MAX_LOGGED_BYTES: usize = 4 * CHUNK_BYTES;

pub fn request(request: &Request, shard: GroupId, map: &ClusterMap, layout: Layout) -> Checked {
    // The primary cannot know which of its keys the shard has passed on since its birth.
    let layout = if let Request::Answer(_) = request { shard + 1 } else { layout };
    let key_of = |shard: GroupId, key: &[u8]| {
        require(!key.is_empty(), "a key cannot be empty")?;
        at_most("bytes in a key", key.len(), MAX_KEY_BYTES)?;
        require(map.owner(key, layout) == shard, "the key belongs to another shard")
    };
    let key = |key: &Key| key_of(shard, key);
    let rows = |shard: GroupId, writes: &[Mutation]| {
        all_keys(writes.iter().map(|write| &write.key))?;
        let mut bytes = 0;
        for write in writes {
            key_of(shard, &write.key)?;
            let value_bytes = write.value.as_ref().map_or(0, Value::len);
            at_most("bytes in a value", value_bytes, MAX_VALUE_BYTES)?;
            bytes += write.key.len() + value_bytes;
        }
        at_most("bytes written in one request", bytes, MAX_LOGGED_BYTES)
    };
    let writes = |start_ts: Timestamp, writes: &[Mutation]| {
        require(start_ts != Timestamp::NONE, "a write needs a start timestamp")?;
        rows(shard, writes)
    };
    let implicit_prepares = |shard: GroupId, carried: &[Mutation]| {
        let are_implicit_prepares =
            carried.iter().all(|write| write.held && write.delta.is_none() && !has_tag(&write.key));
        require(are_implicit_prepares, "only the values of votes can be carried")?;
        at_most("votes on a shard", carried.len(), MAX_IMPLICIT_PREPARES)?;
        at_most("bytes carried", carried.iter().map(Mutation::bytes).sum(), MAX_CARRIED_BYTES)?;
        rows(shard, carried)
    };
    let brought = |verdict: Verdict, carried: &[Mutation]| {
        require(carried.is_empty() || matches!(verdict, Verdict::Committed(_)), "a rollback carries no values")?;
        implicit_prepares(shard, carried)
    };
    let published = |rows: &[(Key, Value)]| {
        require(rows.is_sorted_by(|a, b| a.0 < b.0), "published rows must be in order, each key once")?;
        at_most("published rows", rows.len(), MAX_PUBLISHED_ROWS)?;
        at_most("bytes published", rows.iter().map(|(key, value)| key.len() + value.len()).sum(), MAX_PUBLISHED_BYTES)
    };
    let is_other = |&other: &GroupId| other != shard && (other as usize) < map.shards.len();
    if let Some(txn) = txn_of(request) {
        require(
            txn.id.coordinator != TxnId::of_expiry(shard, Timestamp::NONE).coordinator,
            "that id is the shard's own",
        )?;
        require((txn.primary as usize) < map.shards.len(), "the primary is not a shard")?;
        require((MIN_LEASE_MS..=MAX_LEASE_MS).contains(&txn.lease_ms), "the lease must be from 2 s to 10 min")?;
    }
    if let Some((txn, Terms { resumes: Some(turn), .. })) = terms_of(request) {
        require(turn.hold != txn.id, "a transaction cannot resume itself")?;
    }
    at_most("bytes in a range's bound", request.longest_bound(), MAX_BOUND_BYTES)?;
    match request {
        Request::Lock(lock) => {
            sequence(lock.seq)?;
            all_keys(lock.keys.iter().map(|(key, _)| key))?;
            at_most("bytes in a name", lock.open.as_ref().map_or(0, |open| open.name.len()), MAX_NAME_BYTES)?;
            require(!lock.is_pinned() || lock.start_ts != Timestamp::NONE, "a pinned lock needs a start timestamp")?;
            if let Wait::First(groups) = &lock.wait {
                all_groups(groups, &lock.keys)?;
            }
            lock.keys.iter().try_for_each(|(wanted, _)| key(wanted))
        }
        Request::Release(release) => {
            sequence(release.seq)?;
            all_keys(release.keys.iter())?;
            all_keys(release.shares.iter().map(|(key, _)| key))
        }
        Request::Prewrite(prewrite) => writes(prewrite.start_ts, &prewrite.writes),
        Request::Commit(commit) => {
            require(commit.txn.primary == shard, "only the primary takes a commit")?;
            let are_others = commit.others.iter().all(is_other) && commit.others.is_sorted_by(|a, b| a < b);
            require(are_others, "the other shards that it writes must be listed in order")?;
            // Their own shards cannot refuse them after the verdict.
            for (other, carried) in &commit.carried {
                require(is_other(other) && !commit.one_shot, "only the values of votes can be carried")?;
                implicit_prepares(*other, carried)?;
            }
            require(commit.carried.is_sorted_by(|a, b| a.0 < b.0), "carried values must be in the order of shards")?;
            let carried = commit.carried.iter().flat_map(|(_, writes)| writes);
            at_most("bytes carried", carried.map(Mutation::bytes).sum(), MAX_CARRIED_BYTES)?;
            commit
                .packed
                .iter()
                .try_for_each(|it| super::packed::validate(commit, &it.rows, |key| key_of(shard, key)))?;
            writes(commit.start_ts, &commit.writes)
        }
        Request::Resolve { verdict, carried, .. } => brought(*verdict, carried.as_deref().unwrap_or_default()),
        Request::Question { shard: asker, txns, .. } => {
            at_most("transactions", txns.len(), MAX_ASKED)?;
            require(is_other(asker), "a question must be for another shard")
        }
        Request::Answer(answer) => {
            require(answer.shard == shard, "the answer is for another shard")?;
            at_most("transactions", answer.fates.len(), MAX_ASKED)?;
            at_most("bytes carried", answer.values().map(Mutation::bytes).sum(), 2 * MAX_CARRIED_BYTES)?;
            answer.fates.iter().try_for_each(|(_, fate)| {
                if let Fate::Decided(verdict, values) = fate { brought(*verdict, values) } else { Ok(()) }
            })
        }
        Request::Stamped(ticket, _) => require(ticket.shard == shard, "the timestamp is for another shard"),
        Request::Prepare(prepare) => {
            at_most("writes", prepare.writes as usize, MAX_LOCKS + MAX_COUNTERS)?;
            at_most("bytes written", prepare.write_bytes as usize, MAX_WRITE_BYTES + MAX_COUNTERS * MAX_KEY_BYTES)?;
            published(prepare.published())?;
            prepare.published().iter().try_for_each(|(published, _)| key(published))?;
            all_keys(prepare.rows.iter().map(|row| &row.key))?;
            prepare.rows.iter().try_for_each(|row| key(&row.key))
        }
        Request::Detach(detach) => {
            require(detach.txn.primary == shard, "only the primary takes a detach")?;
            sequence(detach.seq)?;
            ttl(detach.ttl_ms)?;
            published(&detach.published.0)?;
            at_most("bytes detached in one request", detach.saved.len(), MAX_LOGGED_BYTES)?;
            at_most("parts", detach.part as usize, MAX_DETACHED_BYTES / CHUNK_BYTES)
        }
        Request::ExtendHold(extend) => ttl(extend.ttl_ms),
        Request::Publisher(published) => key(&published.0),
        Request::Get(get) => get.keys.iter().try_for_each(key),
        Request::Available(wanted) => key(&wanted.0),
        Request::Leases { txns } => at_most("transactions", txns.len(), MAX_ITEMS),
        Request::Verify(verify) => at_most("ranges", verify.ranges.0.len(), MAX_RANGES),
        Request::ListCommits(list) => at_most("ranges", list.ranges.0.len(), MAX_RANGES),
        Request::ListWrites(list) => at_most("transactions", list.txns.len(), MAX_LISTED),
        _ => Ok(()),
    }
}

pub fn txn_of(request: &Request) -> Option<Txn> {
    match request {
        Request::Lock(Lock { txn, .. })
        | Request::Release(Release { txn, .. })
        | Request::Prepare(Prepare { txn, .. })
        | Request::Detach(Detach { txn, .. })
        | Request::Prewrite(Prewrite { txn, .. })
        | Request::Commit(Commit { txn, .. }) => Some(*txn),
        _ => None,
    }
}

/// The transaction whose fate the request's answer depends on, if this shard is its primary.
pub fn subject(request: &Request) -> Option<TxnId> {
    match *request {
        Request::Rollback { txn, .. } | Request::Outcome { txn, .. } | Request::Abort { txn } => Some(txn),
        Request::Resume(Resume { hold, .. }) | Request::EndHold(Turn { hold, .. }) => Some(hold),
        Request::ExtendHold(ref extend) => Some(extend.hold),
        Request::FindHold(ref find) => Some(find.0.hold),
        Request::Release(_) => None,
        _ => txn_of(request).map(|txn| txn.id),
    }
}

pub fn terms_of(request: &Request) -> Option<(Txn, Terms)> {
    match *request {
        Request::Lock(Lock { txn, terms, .. })
        | Request::Prewrite(Prewrite { txn, terms, .. })
        | Request::Release(Release { txn, unlock: Some(Unlock { terms, .. }), .. })
        | Request::Prepare(Prepare { txn, terms, .. }) => Some((txn, terms)),
        _ => None,
    }
}

/// The rows that the request locks, and those that it writes.
pub fn rows_of(request: &Request) -> (&[(Key, Expect)], &[Mutation]) {
    match request {
        Request::Lock(lock) => (&lock.keys, &[]),
        Request::Prewrite(Prewrite { writes, .. }) | Request::Commit(Commit { writes, .. }) => (&[], writes),
        Request::Prepare(Prepare { rows, .. }) => (&[], rows),
        _ => (&[], &[]),
    }
}

/// The highest timestamp that the request could raise `max_read_ts` to.
pub fn highest_timestamp(request: &Request) -> Timestamp {
    let floor = terms_of(request).and_then(|(_, terms)| terms.resumes).map_or(Timestamp::NONE, |turn| turn.floor);
    floor.max(match request {
        Request::Lock(Lock { start_ts: at, .. })
        | Request::Prewrite(Prewrite { start_ts: at, .. })
        | Request::Rollback { start_ts: at, .. }
        | Request::Detach(Detach { start_ts: at, .. })
        | Request::Release(Release { unlock: Some(Unlock { start_ts: at, .. }), .. })
        | Request::Stamped(_, at)
        | Request::Get(Get { at, .. })
        | Request::ListCommits(ListCommits { after: at, .. })
        | Request::Scan(Scan { at, .. }) => *at,
        Request::ListWrites(list) => list.txns.iter().map(|&(at, _)| at).max().unwrap_or_default(),
        Request::Reopen(reopen) => reopen.0.at,
        Request::Undated(at) => at.0,
        Request::Prepare(prepare) => prepare.publish.0.as_ref().map_or(Timestamp::NONE, |publish| publish.floor()),
        Request::Replay(replay) => replay.0.owner.max(replay.0.ended_at.unwrap_or_default()),
        // The leader has unwrapped it.
        Request::Restoring(_) => Timestamp::NONE,
        Request::Available(_) => Timestamp::NONE,
        Request::Restores(_) | Request::Lost(_) => Timestamp::NONE,
        Request::Verify(verify) => verify.start_ts.max(verify.at),
        Request::Commit(commit) => commit.start_ts.max(commit.min_commit),
        Request::Resolve { verdict, .. } => verdict.timestamp(),
        Request::Answer(answer) => answer.fates.iter().map(|(_, fate)| fate.timestamp()).max().unwrap_or_default(),
        // Their own timestamps are only compared, or not looked at.
        Request::Outcome { .. } | Request::EndHold(_) | Request::ExtendHold(_) => Timestamp::NONE,
        Request::Publisher(_) | Request::FindHold(_) => Timestamp::NONE,
        Request::Release(_) | Request::Resume(_) | Request::Abort { .. } | Request::Question { .. } => Timestamp::NONE,
        Request::Heartbeat(_) | Request::Held { .. } | Request::Locks { .. } | Request::Leases { .. } => {
            Timestamp::NONE
        }
        #[cfg(feature = "next-format")]
        Request::Mark(_) => Timestamp::NONE,
        // For the node or the meta group.
        Request::Refused(_) | Request::CancelBond(_) | Request::BondCancelled(_) => Timestamp::NONE,
        Request::Map | Request::Timestamp | Request::Probe | Request::Echo(_) | Request::Status => Timestamp::NONE,
        Request::Check { .. } | Request::Reserve { .. } | Request::Unreserve { .. } | Request::Activity => {
            Timestamp::NONE
        }
        Request::Pin(_) | Request::Subscribe(..) | Request::Snapshot(..) | Request::Command(_) => Timestamp::NONE,
        Request::SkipPast(_) | Request::OracleClock | Request::Stamp(_) | Request::Sealed(_) => Timestamp::NONE,
    })
}

pub fn at_most(what: &str, count: usize, limit: usize) -> Checked {
    if count <= limit { Ok(()) } else { Err(format!("{count} {what} is over the limit of {limit}")) }
}

fn all_keys<'a>(keys: impl ExactSizeIterator<Item = &'a Key> + Clone) -> Checked {
    at_most("keys in one request", keys.len(), MAX_REQUEST_KEYS)?;
    let distinct =
        keys.clone().is_sorted_by(|a, b| a < b) || keys.clone().collect::<FxHashSet<_>>().len() == keys.len();
    require(distinct, "a request cannot name a key twice")?;
    at_most("bytes of keys in one request", keys.map(Key::len).sum(), MAX_LOGGED_BYTES)
}

fn all_groups(groups: &Groups, keys: &[(Key, Expect)]) -> Checked {
    at_most("keys in groups", groups.members.len(), MAX_ITEMS)?;
    require(keys.iter().all(|(_, expect)| expect.share().is_none()), "a group cannot have a share")?;
    // Each key's last group.
    let mut last = vec![None; keys.len()];
    groups.iter().enumerate().try_for_each(|(number, group)| {
        let is_new = |&key: &u32| last.get_mut(key as usize).is_some_and(|it| it.replace(number) != Some(number));
        require(!group.is_empty() && group.iter().all(is_new), "a group must have some of the keys, each once")
    })
}

fn ttl(ms: u32) -> Checked {
    require(ms <= MAX_TTL_MS, "a ttl may be at most a day")
}

fn sequence(seq: u32) -> Checked {
    require((1..u32::MAX).contains(&seq), "the sequence number is out of range")
}

pub(super) fn require(holds: bool, problem: &str) -> Checked {
    if holds { Ok(()) } else { Err(problem.into()) }
}
