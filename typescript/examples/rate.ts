/** Measures checkouts a second from one process: `node rate.js [BUYERS] [SECONDS]`. Each locks a new seat and commits. */

import { randomUUID } from "node:crypto";
import { ABSENT, Client } from "leasehold";

const [buyers = 64, seconds = 10] = process.argv.slice(2).map(Number);
const db = new Client();
const prefix = `rate/${randomUUID()}/`;
const latencies: number[] = [];
const start = performance.now();
let seats = 0;

async function buyer(): Promise<void> {
  for (let began; (began = performance.now()) < start + seconds * 1000; latencies.push(performance.now() - began)) {
    const seat = `${prefix}${seats++}`;
    await db.run(async (txn) => {
      await txn.lockIf({ [seat]: ABSENT });
      txn.put(seat, "sold");
    });
  }
}

await Promise.all(Array.from({ length: buyers }, buyer));
const [elapsed, { user, system }] = [(performance.now() - start) / 1000, process.cpuUsage()];
const sold = (await db.run((txn) => txn.scan({ prefix }))).length;
await db.close();
if (sold !== seats) throw new Error(`${seats} checkouts sold ${sold} seats`);
const p99 = latencies.sort((a, b) => a - b)[Math.floor(0.99 * seats)] ?? NaN;
console.log(
  `${(seats / elapsed).toFixed()} a second, p99 ${p99.toFixed(1)} ms, ${((user + system) / seats).toFixed()} µs of CPU each`,
);
