import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as lh from "leasehold";
import { cli, eventually, fresh, open, startCluster, texts } from "./support.js";

const { db, gateway, endpoints } = await startCluster();
const read = async (...keys: string[]) => texts(await db.transaction((txn) => txn.batchGet(keys)));
const isFree = async (prefix: string) => (await db.held({ prefix })).length === 0;
const hold = (key: string, ttlMs = 60_000) =>
  db.transaction((txn) => {
    txn.put(key, "ann");
    return txn.detach(ttlMs);
  });

describe("transactions", { concurrency: true }, () => {
  test("work that returns commits, and work that throws does not", async () => {
    const k = fresh();
    const result = await db.transaction(async (txn) => {
      assert.deepEqual(await txn.lockIf({ [k]: lh.ABSENT }), [null]);
      txn.put(k, "änn 🎟");
      txn.put(`${k}empty`, "");
      return 7;
    });
    assert.equal(result, 7);
    const failing = db.transaction(async (txn) => {
      await txn.lockIf(new Map([[Buffer.from(k), "änn 🎟"]]));
      txn.delete(k);
      throw new RangeError("declined");
    });
    await assert.rejects(failing, RangeError);
    assert.deepEqual(await read(k, `${k}empty`, `${k}absent`), ["änn 🎟", "", null]);
    await eventually(() => isFree(k));
  });

  test("a refused lock names the row and its holder, and the transaction goes on", async () => {
    const k = fresh();
    await db.put(`${k}sold`, "");
    const bob = async (txn: lh.Transaction) => {
      await assert.rejects(txn.lock([k], { waitMs: 0 }), { name: "Locked", keys: [Buffer.from(k)], transient: false });
      // The holder is named only if its shard says so in time.
      const namesAnn = (error: unknown) => error instanceof lh.LockTimeout && error.holderName === "ann";
      await eventually(() => txn.lock([k], { waitMs: 300 }).then(() => assert.fail(), namesAnn));
      await assert.rejects(txn.lockIf({ [`${k}sold`]: lh.ABSENT }), lh.Unexpected);
      await txn.lockIf({ [`${k}sold`]: "" });
      txn.put(`${k}other`, "bob");
    };
    await db.transaction((ann) => ann.lock([k]).then(() => db.transaction(bob)), { name: "ann" });
    assert.deepEqual(await read(`${k}other`), ["bob"]);
  });

  test("baskets take the first free keys, and unlock drops a write", async () => {
    const k = fresh();
    const [a, b, c, d] = [`${k}a`, `${k}b`, `${k}c`, `${k}d`];
    await hold(a);
    await db.put(d, "sold");
    await db.transaction(async (txn) => {
      assert.equal(await txn.lockFirst([[a, b], { [d]: lh.ABSENT }]), null);
      assert.equal(await txn.lockFirst([[b, c], [d]]), 0);
      assert.deepEqual(await txn.skipLocked([a, d], 2), [{ key: Buffer.from(d), value: Buffer.from("sold") }]);
      txn.put(b, "bob");
      txn.put(c, "bob");
      await txn.unlock([c, d]);
      await eventually(async () => texts(await db.held({ prefix: k })).join() === [a, b].join());
    });
    assert.deepEqual(await read(b, c), ["bob", null]);
  });

  test("counters and timestamps keep all 64 bits", async () => {
    const k = fresh();
    await db.add(k, 2n ** 62n + 3n);
    const [before, at] = await db.transaction(async (txn) => {
      await txn.take(k, 2);
      await assert.rejects(txn.take(k, 2n ** 62n + 2n), lh.Insufficient);
      return [await txn.startTs(), await txn.commit()];
    });
    assert.deepEqual(await read(k), [String(2n ** 62n + 1n)]);
    assert.ok(at !== null && at > before);
    const since = await db.watch({ prefix: k, since: at - 1n });
    const after = await db.watch({ prefix: k, since: String(at) });
    await db.delete(k);
    assert.equal((await since.next()).value?.commitTs, at);
    assert.deepEqual((await after.next()).value?.writes, [{ key: Buffer.from(k), value: null }]);
  });

  test("a scan keeps to its range", async () => {
    const key = (...bytes: number[]) => Buffer.from([1, ...bytes]);
    await db.transaction(async (txn) => {
      for (const one of [key(1), key(1, 255), key(1, 255, 0), key(2)]) txn.put(one, "");
      const keys = async (range: lh.ScanOptions) => (await txn.scan(range)).map((row) => row.key);
      assert.deepEqual(await keys({ prefix: key(1, 255) }), [key(1, 255), key(1, 255, 0)]);
      assert.deepEqual(await keys({ prefix: key(), start: key(1, 0), end: key(2), limit: 1 }), [key(1, 255)]);
      assert.deepEqual(await keys({ prefix: key(), end: key(1, 0) }), [key(1)]);
    });
  });

  test("calls and answers may be larger than a message", async () => {
    const k = fresh();
    const rows = new Map(Array.from({ length: 18 }, (_, n) => [`${k}${n + 10}`, Buffer.alloc(1 << 20, n)]));
    const options = { leaseMs: 60_000 };
    await db.transaction((txn) => rows.forEach((value, key) => txn.put(key, value)), options);
    await db.transaction(async (txn) => {
      txn.put(k.padEnd(4096, "~"), "the longest key");
      assert.deepEqual(await txn.lockIf(rows), [...rows.values()]);
      assert.equal((await txn.scan({ prefix: k })).length, 19);
    }, options);
  });

  test("bad arguments are named, and leave the transaction as it was", async () => {
    const k = fresh();
    await db.transaction(async (txn) => {
      await txn.lock([k]);
      const value = Buffer.from("ann");
      txn.put(k, value);
      value.fill(0);
      const mistakes: [() => unknown, RegExp][] = [
        [() => txn.put(k, 7 as never), /a value must be a string or a Uint8Array, not 7/],
        [() => txn.put(k, "\ud83c"), /surrogate/],
        [() => txn.put("", "x"), /empty/],
        [() => txn.put("k".repeat(4097), "x"), /limit is 4096/],
        [() => txn.put(k, Buffer.alloc(2 ** 20 + 1)), /limit is 1048576/],
        [() => txn.add(k, 2 ** 53), /safe integer/],
        [() => txn.add(k, 2n ** 63n), /64 bits/],
        [() => txn.take(k, -1), /negative/],
        [() => txn.lock(k as never), /an array/],
        [() => txn.lock([k], { waitMs: NaN }), /waitMs/],
        [() => txn.lock([k], { wait: 0 } as never), /no option `wait`/],
        [() => txn.lockIf([k] as never), /an object or a Map/],
        [() => txn.lockIf({ [k]: undefined as never }), /ABSENT/],
        [() => txn.lockFirst([k] as never), /an array/],
        [() => txn.skipLocked([k], 1.5), /limit/],
        [() => txn.scan(k as never), /an object/],
        [() => txn.detach(-1), /ttlMs/],
        [() => txn.detach(2 * 86_400_000), /ttl/],
      ];
      for (const [call, message] of mistakes) {
        await assert.rejects(Promise.resolve().then(call), { name: "Invalid", message });
      }
    });
    assert.deepEqual(await read(k), ["ann"]);
    assert.throws(() => new lh.Client("localhost"), /host:7500/);
    assert.throws(() => new lh.Client(gateway, { lease: 5 } as never), /no option `lease`/);
    await assert.rejects(db.outcome("nonsense"), lh.Invalid);
    await assert.rejects(db.resume("nonsense"), lh.Invalid);
  });

  test("nothing commits behind a call that was not awaited", async () => {
    const k = fresh();
    const forgetful = db.transaction((txn) => {
      txn.put(k, "bob");
      txn.lockIf({ [k]: "ann" }).catch(() => undefined);
    });
    await assert.rejects(forgetful, /one call at a time/);
    assert.deepEqual(await read(k), [null]);
  });

  test("run repeats conflicts, and loses no update", async () => {
    const k = fresh();
    let attempts = 0;
    await db.run(async (txn) => {
      const seen = Number((await txn.get(k)) ?? 0);
      if (++attempts === 1) await db.add(k, 100);
      else assert.deepEqual(texts(await db.held({ prefix: k })), [k], "the rerun locks what was contested");
      txn.put(k, String(seen + 1));
    });
    assert.equal(attempts, 2);
    const increment = async (txn: lh.Transaction) => txn.put(k, String(Number(await txn.get(k)) + 1));
    await Promise.all(Array.from({ length: 20 }, () => db.run(increment)));
    assert.deepEqual(await read(k), ["121"]);
  });

  test("run repeats nothing that has committed or been aborted", async () => {
    const k = fresh();
    let attempts = 0;
    const committed = db.run(async (txn) => {
      txn.add(k, ++attempts);
      await txn.commit();
      throw new lh.Unavailable("a later call failed", { transient: true });
    });
    await assert.rejects(committed, { transient: false });
    const aborted = db.run(async (txn) => {
      attempts++;
      await txn.lock([k]);
      await cli("abort", k, "--key", "--endpoints", endpoints);
      throw new lh.Unavailable("another call failed", { transient: true });
    });
    await assert.rejects(aborted, { name: "RolledBack", transient: false });
    assert.equal(attempts, 2);
  });

  test("run leaves a hold that it has detached", async () => {
    let handle = "";
    const detached = db.run(async (txn) => {
      await txn.lock([fresh()]);
      handle = await txn.detach(60_000);
      throw new lh.Unavailable("a later call failed", { transient: true });
    });
    await assert.rejects(detached, { message: "a later call failed", transient: false });
    await db.resume(handle);
  });

  test("outcomes follow the transaction, and a failed commit cannot be swallowed", async () => {
    const k = fresh();
    const settled = db.transaction(async (txn) => {
      await txn.lock([k]);
      txn.put(k, "ann");
      assert.equal(await db.outcome(await txn.token()), "undecided");
      assert.equal(await db.settle(await txn.token()), "rolled_back");
      await txn.commit().catch(() => undefined);
    });
    await assert.rejects(settled, lh.RolledBack);
    assert.equal(await db.outcome(await db.transaction((txn) => (txn.put(k, "bob"), txn.token()))), "committed");
  });

  test("a signal ends a wait for a lock, and frees the earlier locks", async () => {
    const k = fresh();
    await hold(`${k}taken`);
    const stop = new AbortController();
    const reason = new Error("the buyer has left");
    const work = async (txn: lh.Transaction) => {
      await txn.lock([`${k}mine`]);
      txn.put(`${k}mine`, "bob");
      setTimeout(() => stop.abort(reason), 100);
      await assert.rejects(txn.lock([`${k}taken`]), reason);
      await eventually(() => isFree(`${k}mine`));
    };
    await assert.rejects(db.run(work, { signal: stop.signal, leaseMs: 600_000 }), reason);
    await assert.rejects(db.put(`${k}mine`, "bob", { signal: stop.signal }), reason);
    assert.deepEqual(await read(`${k}mine`), [null]);
  });

  test("a lease is renewed while the work waits", async () => {
    const k = fresh();
    await db.transaction(async (txn) => {
      await txn.lock([k]);
      await sleep(7000);
      assert.equal(txn.leaseLost, false);
      txn.put(k, "ann");
    });
    assert.deepEqual(await read(k), ["ann"]);
  });

  test("closing a client rolls back", async (t) => {
    const [k, own] = [fresh(), open(t, gateway, { leaseMs: 600_000 })];
    const closed = own.run(async (txn) => {
      await txn.lock([k]);
      await own.close();
    });
    await assert.rejects(closed, /client is closed/);
    await assert.rejects(own.get(k), /client is closed/);
    await eventually(() => isFree(k));
  });

  test("a hold outlives a resumer that fails, and commits once", async () => {
    const k = fresh();
    const first = await hold(k);
    assert.ok((await db.extend(first, 900_000)) > 800_000);
    const failing = db.resume(first, async () => {
      await assert.rejects(db.resume(first), { name: "AlreadyResumed", transient: true });
      throw new RangeError();
    });
    await assert.rejects(failing, RangeError);
    const second = await db.resume(first, async (txn) => {
      const [expected, handle] = [txn.nextHandle, await txn.detach(60_000)];
      assert.equal(handle, expected);
      assert.throws(() => txn.put(k, "bob"), lh.Detached);
      return handle;
    });
    await assert.rejects(db.resume(first), lh.HandleReplaced);
    await db.resume(second);
    await assert.rejects(db.resume(second), lh.AlreadyCommitted);
    await assert.rejects(db.extend(second, 1000), lh.AlreadyCommitted);
    assert.deepEqual(await read(k), ["ann"]);
  });

  test("a hold ends by a rollback or by its time", async () => {
    const k = fresh();
    const [cancelled, brief] = [await hold(`${k}a`), await hold(`${k}b`, 1000)];
    await db.resume(cancelled, (txn) => txn.rollback());
    await assert.rejects(db.resume(cancelled), { name: "RolledBack", transient: false });
    await db.transaction((txn) => txn.lock([`${k}a`, `${k}b`]));
    await assert.rejects(db.resume(brief), { name: "Expired", transient: false });
  });
});
