/** What is particular to this package. The conformance suite has the rest. */

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import * as lh from "leasehold";
import { eventually, fresh, open, Proxy, startCluster, texts } from "./support.js";

const { db, gateway } = await startCluster();
const read = async (...keys: string[]) => texts(await db.transaction((txn) => txn.batchGet(keys)));
const isFree = async (prefix: string) => (await db.held({ prefix })).length === 0;
const hold = (key: string, ttlMs = 60_000) =>
  db.transaction((txn) => {
    txn.put(key, "ann");
    return txn.detach(ttlMs);
  });

describe("the client", { concurrency: true }, () => {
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

  test("a rollback is the work's own only if the block's function calls it", async () => {
    const helper = async (txn: lh.Transaction) => {
      await txn.get(fresh());
      await txn.rollback();
    };
    const repeats: lh.Work<void> = async (txn) => {
      await helper(txn);
      await txn.giveBack();
    };
    for (const own of [helper, repeats, (txn: lh.Transaction) => txn.rollback()]) await db.run(own);
    const others: lh.Work<unknown>[] = [
      (txn) => helper(txn),
      (txn) => Promise.race([helper(txn)]),
      async (txn) => await Promise.race([txn.get(fresh()).then(txn.rollback.bind(txn))]),
    ];
    for (const other of others) await assert.rejects(db.run(other), lh.RolledBack);

    // One function is the work of two blocks, and the second ends the first.
    let [first, wake]: [lh.Transaction | undefined, () => void] = [undefined, () => undefined];
    const shared = async (txn: lh.Transaction) => {
      if ((first ??= txn) === txn) return new Promise<void>((resolve) => (wake = resolve));
      await first.rollback();
      wake();
    };
    await Promise.all([assert.rejects(db.transaction(shared), lh.RolledBack), db.transaction(shared)]);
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

  test("an object is refused where it has lost an order that counts, or hides its keys", async () => {
    const numbered = { 1002: lh.ANY, 1001: lh.ANY } as const;
    const hidden = { [Symbol.iterator]: () => new Map([["1001", "ann"]]).entries() };
    await db.put("01", "ann");
    await db.transaction(async (txn) => {
      for (const given of [numbered, { seat: lh.ANY, 0: lh.ANY }, { seat: lh.ANY, 4294967294: lh.ANY }, hidden]) {
        await assert.rejects(txn.lockIf(given as never), { name: "Invalid", message: /a Map/ });
        await assert.rejects(txn.skipLocked(given as never, 1), { name: "Invalid", message: /a Map/ });
      }
      assert.equal(await txn.lockFirst([numbered]), 0);
      assert.deepEqual(await txn.lockIf({ 1003: lh.ABSENT }), [null]);
      const kept = await txn.lockIf({ "01": lh.ANY, 4294967295: lh.ANY, "-1": lh.ANY });
      assert.deepEqual(texts(kept), ["ann", null, null]);
    });
  });

  test("a later attempt has the signal that the call was given", async () => {
    const options: lh.RunOptions = {};
    let attempts = 0;
    const running = db.run(() => {
      if (++attempts === 1) throw new lh.Unavailable("from the payment", { transient: true });
    }, options);
    options.signal = AbortSignal.abort();
    await running;
    assert.equal(attempts, 2);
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

  test("a commit that wins against its signal is reported", async (t) => {
    const [k, way, stop] = [fresh(), await Proxy.to(t, gateway), new AbortController()];
    const work = async (txn: lh.Transaction) => {
      await txn.lock([k]);
      txn.put(k, "ann");
      way.loseAnswers();
    };
    const buying = open(t, way.address).transaction(work, { signal: stop.signal, leaseMs: 600_000 });
    await eventually(() => db.get(k));
    stop.abort();
    await buying;
  });

  test("a signal ends a watch, and bad options are refused", async () => {
    const stop = new AbortController();
    const waiting = (await db.watch({ prefix: fresh(), signal: stop.signal })).next();
    setTimeout(() => stop.abort(), 100);
    await assert.rejects(waiting, { name: "AbortError" });
    await assert.rejects(db.watch({ since: 7 as never }), /bigint/);
    await assert.rejects(db.watch({ since: "nonsense" }), lh.Invalid);
    await assert.rejects(db.watch({ part: 2, parts: 2 }), lh.Invalid);
  });

  test("a name's next run comes after the last acknowledgement of one that its signal has stopped", async () => {
    for (const replays of [true, false]) {
      const [prefix, stop] = [fresh(), new AbortController()];
      const [options, since] = [{ prefix, name: prefix }, await db.snapshot((now) => now.timestamp)];
      for (const value of "abc") await db.put(prefix, value);
      const first = await db.watch({ ...options, since, signal: stop.signal });
      for (let read = 0; read < 3; read++) await first.next();
      stop.abort();
      if (replays) await (await db.watch({ ...options, since })).close();
      const next = await db.watch(options);
      assert.equal((await next.next()).value?.writes[0]?.value?.toString(), replays ? "a" : "c");
      await next.close();
    }
  });

  test("leaving a loop closes its watch, and closing ends a wait", async () => {
    const prefix = fresh();
    const watch = await db.watch({ prefix });
    await db.put(prefix, "ann");
    for await (const { commitTs } of watch) {
      const later = await db.watch({ prefix, since: String(commitTs) });
      const waiting = later.next();
      await later.close();
      assert.equal((await waiting).done, true);
      break;
    }
    assert.equal((await watch.next()).done, true);
  });
});
