/** Two clocks. A lease runs on while this process is paused, but a gateway's silence does not. */

import { setTimeout } from "node:timers/promises";

const TICK_MS = 50;
const CLOCK_STEP_MS = 5;

let wallOffset = Date.now() - performance.now();
let suspended = 0;

/** Counts suspended time too, which only the wall clock shows. A step of that clock can only make a lease look shorter. */
export function now(): number {
  const steady = performance.now();
  const step = Date.now() - steady - wallOffset;
  if (Math.abs(step) > CLOCK_STEP_MS) {
    wallOffset += step;
    suspended += Math.max(step, 0);
  }
  return steady + suspended;
}

/**
 * A timer that stands still while the event loop is blocked, and keeps no process alive.
 * A plain one would fire ahead of the answers that have waited in a socket meanwhile.
 */
export class Countdown {
  static readonly #running = new Set<Countdown>();
  static #ticker: NodeJS.Timeout | undefined;
  static #tickedAt = 0;

  constructor(
    public leftMs: number,
    private readonly expire: () => void,
  ) {
    Countdown.#running.add(this);
    if (!Countdown.#ticker) {
      Countdown.#tickedAt = performance.now();
      Countdown.#ticker = setInterval(() => Countdown.#tick(), TICK_MS).unref();
    }
  }

  stop(): void {
    Countdown.#running.delete(this);
  }

  static #tick(): void {
    const before = Countdown.#tickedAt;
    Countdown.#tickedAt = performance.now();
    const passed = Math.min(Countdown.#tickedAt - before, 2 * TICK_MS);
    for (const one of [...Countdown.#running]) {
      // It may have begun just before this tick, which it is therefore owed.
      if (one.leftMs <= 0 && Countdown.#running.delete(one)) one.expire();
      one.leftMs -= passed;
    }
    if (Countdown.#running.size === 0) {
      clearInterval(Countdown.#ticker);
      Countdown.#ticker = undefined;
    }
  }
}

/** Rejects with the signal's own reason. */
export async function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  await setTimeout(ms, undefined, { signal }).catch(() => signal?.throwIfAborted());
}

/** Waits until the promise has settled, in whatever way, or the time is up. */
export function waitAtMost(ms: number, promise: Promise<unknown>): Promise<void> {
  return new Promise((resolve) => {
    const limit = new Countdown(ms, resolve);
    const done = (): void => {
      limit.stop();
      resolve();
    };
    promise.then(done, done);
  });
}
