/**
 * Keeps the process's commits in order, whichever threads and gateways they go through.
 *
 * Each thread has its own copy of this module, and the threads need have no parent that has loaded it. So each keeps
 * its highest commit in a cell of shared memory, and broadcasts that cell whenever another thread may lack it.
 *
 * Invariant: when `noteCommit` returns, every thread that had joined has the timestamp or the cell, if only in its queue.
 */

import { BroadcastChannel, type MessagePort, receiveMessageOnPort } from "node:worker_threads";
import { randomId } from "./random.js";

/** Commits that are this far apart are in order anyway. */
const ORDERED_APART_MS = 50;
/** Has the gateway put a commit above all that have been acknowledged to anybody. */
const ANY_COMMIT = 2n ** 64n - 1n;
/** The words of a cell. */
const [ID, HIGHEST, IS_KNOWN] = [0, 1, 2];

type Message = BigUint64Array | "joined";

let last = 0n;
const own = new BigUint64Array(new SharedArrayBuffer(3 * BigUint64Array.BYTES_PER_ELEMENT));
own[ID] = randomId();
const others = new Map<bigint, BigUint64Array>();
const channel = new BroadcastChannel("leasehold: the order of commits");
channel.onmessage = (event) => hear((event as { data: Message }).data);
channel.unref();
channel.postMessage("joined");
const joinedAt = performance.now();

/** At least the highest commit that any thread has been told of. */
export function lastCommit(): bigint {
  readQueue();
  for (const cell of others.values()) raise(Atomics.load(cell, HIGHEST));
  return performance.now() - joinedAt < ORDERED_APART_MS ? ANY_COMMIT : last;
}

export function noteCommit(timestamp: bigint): void {
  readQueue();
  raise(timestamp);
  Atomics.store(own, HIGHEST, last);
  if (Atomics.exchange(own, IS_KNOWN, 1n) === 0n) channel.postMessage(own);
}

function raise(timestamp: bigint): void {
  if (timestamp > last) last = timestamp;
}

/** The application's own word from another thread may come ahead of `onmessage`. */
function readQueue(): void {
  // Node takes a BroadcastChannel here, although its types do not say so.
  for (let next; (next = receiveMessageOnPort(channel as unknown as MessagePort));) hear(next.message as Message);
}

function hear(message: Message): void {
  if (message !== "joined") {
    others.set(Atomics.load(message, ID), message);
    return;
  }
  // Each thread broadcasts its cell again at its next commit, so those of threads that have ended do not pile up.
  for (const cell of [own, ...others.values()]) {
    Atomics.store(cell, IS_KNOWN, 0n);
    raise(Atomics.load(cell, HIGHEST));
  }
  others.clear();
}
