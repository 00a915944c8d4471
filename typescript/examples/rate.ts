/**
 * Measures checkouts a second from one process: `node rate.js [BUYERS] [SECONDS]`.
 *
 * Each locks 1-4 adjacent seats and an account, writes them and a 300-byte order, and commits. Accounts count their orders.
 */

import { randomUUID } from "node:crypto";
import { Client } from "leasehold";

const [buyers = 64, seconds = 10] = process.argv.slice(2).map(Number);
const [db, run] = [new Client(), randomUUID().slice(0, 8)];
const below = (limit: number): number => Math.floor(Math.random() * limit);
const latencies: number[] = [];
const start = performance.now();

async function buyer(): Promise<void> {
  for (let began; (began = performance.now()) < start + seconds * 1000; latencies.push(performance.now() - began)) {
    const [show, first, account] = [below(10_000), below(100_000), `account/${run}/${below(1_000_000)}`];
    const seats = Array.from({ length: 1 + below(4) }, (_, n) => `seat/{${run}-${show}}/${first + n}`);
    await db.run(async (txn) => {
      const [orders] = await txn.lock([account, ...seats]);
      const order = `order/${randomUUID()}`;
      txn.put(account, String(Number(orders) + 1));
      txn.put(order, order.padEnd(300));
      for (const seat of seats) txn.put(seat, order);
    });
  }
}

await Promise.all(Array.from({ length: buyers }, buyer));
const [elapsed, { user, system }] = [(performance.now() - start) / 1000, process.cpuUsage()];
const accounts = await db.run((txn) => txn.scan({ prefix: `account/${run}/` }));
const sold = accounts.reduce((sum, { value }) => sum + Number(value), 0);
await db.close();
if (sold !== latencies.length) throw new Error(`${latencies.length} checkouts made ${sold} orders`);
const p99 = latencies.sort((a, b) => a - b)[Math.floor(0.99 * sold)] ?? NaN;
console.log(
  `${(sold / elapsed).toFixed()} a second, p99 ${p99.toFixed(1)} ms, ${((user + system) / sold).toFixed()} µs of CPU each`,
);
