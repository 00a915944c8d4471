/** Each worker thread has its own copy of the package. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { Worker } from "node:worker_threads";
import { fresh, serve, startCluster } from "./support.js";

const { db, gateway, endpoints } = await startCluster();

async function step(worker: Worker): Promise<bigint> {
  worker.postMessage(fresh());
  return (await once(worker, "message"))[0] as bigint;
}

test("the commits of a process's threads are in order, through any gateway", async (t) => {
  const start = (address: string): Worker => {
    const worker = new Worker(new URL("committer.js", import.meta.url), { workerData: address });
    t.after(() => worker.terminate());
    return worker;
  };
  const other = await serve(t, ["gateway", "--listen", "127.0.0.1:0", "--endpoints", endpoints, "--threads", "2"]);
  const old = start(other.address);
  for (let threads = 0; threads < 3; threads++) {
    const young = start(gateway);
    for (let round = 0; round < 20; round++) {
      for (const [first, second] of [[old, young] as const, [young, old] as const]) {
        await step(second);
        await step(first);
        assert.ok((await step(first)) < (await step(second)));
      }
      await db.transaction(async (txn) => {
        const key = fresh();
        await txn.lock([key]);
        txn.put(key, "1");
        await step(old);
        assert.ok((await step(old)) < ((await txn.commit()) ?? 0n));
      });
    }
    await young.terminate();
  }
});
