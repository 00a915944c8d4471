/** These block the event loop, so they have a process of their own and run one after another. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import * as lh from "leasehold";
import { fresh, open, Proxy, startCluster, timeoutMs } from "./support.js";

const { db, gateway } = await startCluster();
const block = (ms: number) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

test("a loop that is blocked for a lease loses its locks, and knows at once", async () => {
  const k = fresh();
  const work = async (txn: lh.Transaction) => {
    await txn.lock([k]);
    txn.put(k, "ann");
    block(6000);
    assert.equal(txn.leaseLost, true);
    await setImmediate();
    await setImmediate();
    assert.equal(txn.leaseLost, true, "the pings that have waited prove nothing");
  };
  await assert.rejects(db.transaction(work, { leaseMs: 2000 }), { name: "Expired", transient: true });
  assert.equal(await db.get(k), null);
});

test("a loop that is blocked for longer than the timeout does not blame the gateway", async (t) => {
  const [k, way] = [fresh(), await Proxy.to(t, gateway)];
  await open(t, way.address, { timeoutMs, leaseMs: 60_000 }).transaction(async (txn) => {
    await txn.lock([k]);
    way.loseAnswers();
    const locking = txn.lock([`${k}more`]);
    block(timeoutMs + 500);
    setTimeout(() => way.passAnswers(), 300);
    await locking;
    assert.equal(txn.leaseLost, false);
    txn.put(k, "ann");
  });
  assert.equal(String(await db.get(k)), "ann");
});
