import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as lh from "leasehold";
import { fresh, open, Proxy, serve, startCluster, twoGateways } from "./support.js";

const { db, gateway, endpoints } = await startCluster();
const next = async (watch: lh.Watch) => String((await watch.next()).value?.writes[0]?.value);

async function putAll(key: string, ...values: string[]): Promise<void> {
  for (const value of values) await db.put(key, value);
}

describe("watches", { concurrency: true }, () => {
  test("a commit arrives whole, and its cursor goes on after it", async () => {
    const prefix = fresh();
    const watch = await db.watch({ prefix });
    const large = Buffer.from(Array.from({ length: 200_000 }, (_, n) => n % 251));
    const writes = [large, null, Buffer.alloc(0), large].map((value, n) => ({
      key: Buffer.from(`${prefix}${n}`),
      value,
    }));
    await db.transaction((txn) => writes.forEach(({ key, value }) => (value ? txn.put(key, value) : txn.delete(key))));
    await db.put(prefix, "later");
    for await (const commit of watch) {
      assert.deepEqual(commit.writes, writes);
      break;
    }
    assert.equal((await watch.next()).done, true);
    assert.equal(await next(await db.watch({ prefix, since: watch.cursor })), "later");
  });

  for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
    test(`a watch misses and repeats nothing after its gateway's ${signal}`, async (t) => {
      const [prefix, { db: own, used }] = [fresh(), await twoGateways(t, endpoints)];
      const watch = await own.watch({ prefix });
      await putAll(prefix, "1", "2");
      assert.equal(await next(watch), "1");
      used.child.kill(signal);
      await putAll(prefix, "3", "4");
      assert.deepEqual([await next(watch), await next(watch), await next(watch)], ["2", "3", "4"]);
    });
  }

  test("a watch that has failed can be used again", async (t) => {
    const [prefix, way] = [fresh(), await Proxy.to(t, gateway)];
    const watch = await open(t, way.address, { timeoutMs: 4000 }).watch({ prefix });
    way.isDown = true;
    way.cut();
    await db.put(prefix, "1");
    await assert.rejects(watch.next(), { name: "Unavailable", transient: true });
    way.isDown = false;
    assert.equal(await next(watch), "1");
  });

  test("a feed that stalls says so, and goes on afterwards", async (t) => {
    const ways = await Promise.all(endpoints.split(",").map(async (node) => [node, await Proxy.to(t, node)] as const));
    const env = { LEASEHOLD_ROUTES: ways.map(([node, way]) => `${node}=${way.address}`).join() };
    const own = await serve(t, ["gateway", "--listen", "127.0.0.1:0", "--endpoints", endpoints], undefined, env);
    const prefix = fresh();
    const watch = await open(t, own.address, { timeoutMs: 4000 }).watch({ prefix });
    for (const [, way] of ways) {
      way.isDown = true;
      way.cut();
    }
    await db.put(prefix, "1");
    await assert.rejects(watch.next(), { name: "Unavailable", transient: true, message: /^(?!.*fallen silent)/ });
    for (const [, way] of ways) {
      way.isDown = false;
      way.reset();
    }
    assert.equal(await next(watch), "1");
  });

  test("a name goes on with the commit that it was not done with", async (t) => {
    const [prefix, own] = [fresh(), open(t, gateway)];
    const options = { prefix, name: `mail-${prefix.slice(0, 8)}` };
    const watch = await own.watch(options);
    await putAll(prefix, "1", "2", "3");
    assert.deepEqual([await next(watch), await next(watch)], ["1", "2"]);
    await own.close();
    assert.equal(await next(await db.watch(options)), "2");
  });

  test("with manualAck only acknowledge moves a name", async () => {
    const prefix = fresh();
    const options = { prefix, name: `mail-${prefix.slice(0, 8)}`, manualAck: true };
    const watch = await db.watch(options);
    await putAll(prefix, "1", "2", "3");
    const first = (await watch.next()).value;
    assert.deepEqual([await next(watch), await next(watch)], ["2", "3"]);
    await watch.acknowledge(first?.cursor);
    const waiting = watch.next();
    await sleep(1500);
    await watch.close();
    assert.equal((await waiting).done, true);
    await db.put(prefix, "4");
    assert.equal(await next(await db.watch(options)), "2");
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
});
