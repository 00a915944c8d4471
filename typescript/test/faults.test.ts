import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as lh from "leasehold";
import { eventually, fresh, open, Proxy, startCluster, timeoutMs, twoGateways } from "./support.js";

const { db: direct, gateway, endpoints } = await startCluster();
const read = async (key: string) => (await direct.get(key))?.toString();
const hold = (key: string) => direct.transaction((txn) => (txn.put(key, "ann"), txn.detach(600_000)));
/** Nothing in these tests may depend on a lease running out. */
const leaseMs = 600_000;

async function throughProxy(t: TestContext): Promise<{ db: lh.Client; way: Proxy }> {
  const way = await Proxy.to(t, gateway);
  return { db: open(t, way.address, { timeoutMs, leaseMs }), way };
}

describe("faults", { concurrency: true }, () => {
  test("a crowd whose gateway dies commits each checkout once", async (t) => {
    const [k, { db, used }] = [fresh(), await twoGateways(t, endpoints)];
    let begun = 0;
    const buyer = async (_: unknown, buyer: number) => {
      for (let n = 0; n < 10; n++) {
        const checkout = async (txn: lh.Transaction) => {
          await txn.lockIf({ [`${k}${buyer}/${n}`]: lh.ABSENT });
          txn.put(`${k}${buyer}/${n}`, "sold");
          txn.add(k, 1);
          if (++begun === 100) used.child.kill("SIGKILL");
        };
        await db.run(checkout, { leaseMs });
      }
    };
    await Promise.all(Array.from({ length: 20 }, buyer));
    assert.ok(begun > 200, "some work was interrupted");
    assert.equal(await read(k), "200");
  });

  test("a first call moves on from a paused gateway", async (t) => {
    const [k, { db, used }] = [fresh(), await twoGateways(t, endpoints)];
    used.child.kill("SIGSTOP");
    await db.transaction(async (txn) => {
      await txn.lock([k]);
      txn.put(k, "ann");
    });
    assert.equal(await read(k), "ann");
  });

  test("calls that are aborted early do not keep a client on a paused gateway", async (t) => {
    const { db, used } = await twoGateways(t, endpoints);
    used.child.kill("SIGSTOP");
    await eventually(() => db.get("ready", { signal: AbortSignal.timeout(1000) }).catch(() => null));
  });

  test("a first call is not refused by the copy that it left behind", async (t) => {
    const [k, { db, way }] = [fresh(), await twoGateways(t, endpoints)];
    way.loseAnswers();
    const buying = db.transaction((txn) => txn.lock([k], { waitMs: 0 }).then(() => txn.put(k, "ann")), { leaseMs });
    await eventually(async () => (await direct.held({ prefix: k })).length > 0 || (await read(k)));
    way.cut();
    await buying;
    assert.equal(await read(k), "ann");
  });

  for (const fault of ["cut", "loseAnswers"] as const) {
    test(`run commits once after ${fault} at its commit`, async (t) => {
      const [k, { db, way }] = [fresh(), await throughProxy(t)];
      let attempts = 0;
      await db.run(async (txn) => {
        await txn.lock([k]);
        txn.add(k, 1);
        if (++attempts === 1) way[fault]();
      });
      assert.deepEqual([attempts, await read(k)], [fault === "cut" ? 2 : 1, "1"]);
    });
  }

  test("a commit that no gateway can settle is unknown, and is not repeated", async (t) => {
    const [k, { db, way }] = [fresh(), await throughProxy(t)];
    let attempts = 0;
    const error = await db
      .run(async (txn) => {
        await txn.lock([k]);
        txn.add(k, ++attempts);
        way.loseAnswers();
        way.isDown = true;
      })
      .catch((error: unknown) => error);
    assert.ok(error instanceof lh.CommitUnknown && !error.transient);
    way.isDown = false;
    assert.deepEqual([await db.settle(error.token), attempts, await read(k)], ["committed", 1, "1"]);
  });

  test("a commit that wins against its signal is reported", async (t) => {
    const [k, { db, way }, stop] = [fresh(), await throughProxy(t), new AbortController()];
    const work = async (txn: lh.Transaction) => {
      await txn.lock([k]);
      txn.put(k, "ann");
      way.loseAnswers();
    };
    const buying = db.transaction(work, { signal: stop.signal });
    await eventually(() => read(k));
    stop.abort();
    await buying;
  });

  test("a holder that is cut off knows it, loses its locks and cannot commit", async (t) => {
    const [k, { db, way }] = [fresh(), await throughProxy(t)];
    const work = async (txn: lh.Transaction) => {
      await txn.lock([k]);
      txn.put(k, "ann");
      way.cut();
      await direct.transaction(async (bob) => {
        await bob.lock([k]);
        assert.equal(txn.leaseLost, true);
        bob.put(k, "bob");
      });
    };
    await assert.rejects(db.transaction(work, { leaseMs: 3000 }), lh.RolledBack);
    assert.equal(await read(k), "bob");
  });

  test("a ping that comes late does not prove the lease", async (t) => {
    const [k, { db, way }] = [fresh(), await throughProxy(t)];
    const work = async (txn: lh.Transaction) => {
      await txn.lock([k]);
      way.loseAnswers();
      await sleep(2000);
      const deliver = way.takeAnswers();
      await direct.transaction((bob) => bob.lock([k]));
      deliver();
      await sleep(300);
      assert.equal(txn.leaseLost, true);
      await txn.rollback();
    };
    await db.transaction(work, { leaseMs: 4000 });
  });

  test("a rollback that is cut off goes another way", async (t) => {
    const [k, { db, way }] = [fresh(), await throughProxy(t)];
    await db.transaction(async (txn) => {
      await txn.lock([k]);
      way.cut();
      await txn.rollback();
    });
    await direct.transaction((txn) => txn.lock([k]));
  });

  test("a first detach whose handle is lost leaves no hold", async (t) => {
    const [k, { db, way }] = [fresh(), await throughProxy(t)];
    const detaching = db.transaction(async (txn) => {
      await txn.lock([k]);
      way.loseAnswers();
      return txn.detach(600_000);
    });
    await assert.rejects(detaching, { name: "Unavailable", transient: true });
    await direct.transaction((txn) => txn.lock([k]));
  });

  test("a resumer's detach whose answer is lost still gives the handle", async (t) => {
    const [k, { db, way }] = [fresh(), await throughProxy(t)];
    await direct.resume(await db.resume(await hold(k), (txn) => (way.loseAnswers(), txn.detach(600_000))));
    assert.equal(await read(k), "ann");
  });

  test("a resumer's rollback returns only once the hold has ended", async (t) => {
    const [k, { db, way }] = [fresh(), await throughProxy(t)];
    const handle = await hold(k);
    await db.resume(handle, async (txn) => {
      way.cut();
      way.isDown = true;
      await assert.rejects(txn.rollback(), /may not have ended/);
      way.isDown = false;
      await txn.rollback();
    });
    await assert.rejects(direct.resume(handle), { name: "RolledBack", transient: false });
  });

  test("a resumer whose gateway dies is not told that the hold has ended", async (t) => {
    const [k, { db, used }] = [fresh(), await twoGateways(t, endpoints)];
    const handle = await hold(k);
    const resuming = db.resume(handle, async (txn) => {
      used.child.kill("SIGKILL");
      await eventually(() => txn.leaseLost);
    });
    await assert.rejects(resuming, { name: "Unavailable", transient: true });
    await db.resume(handle);
    assert.equal(await read(k), "ann");
  });
});
