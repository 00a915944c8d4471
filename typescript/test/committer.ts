/** A worker thread. For each key that it is sent, it locks and writes the row, says so, and commits at the next message. */

import assert from "node:assert/strict";
import { on } from "node:events";
import { parentPort, workerData } from "node:worker_threads";
import { Client } from "leasehold";

const [db, port] = [new Client(workerData as string, { leaseMs: 600_000 }), parentPort ?? assert.fail()];
const messages = on(port, "message");
for await (const [key] of messages) {
  await db.transaction(async (txn) => {
    await txn.lock([key as string]);
    txn.put(key as string, "1");
    port.postMessage(0n);
    await messages.next();
    port.postMessage(await txn.commit());
  });
}
