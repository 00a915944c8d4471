/**
 * Tells a block's own work from other code that has its transaction, such as a timer.
 *
 * JavaScript has no threads to compare, and a timer inherits its maker's `AsyncLocalStorage`. But a stack trace goes on
 * through the functions that await the one that is running.
 *
 * It is taken as a call ends. One from its start would also reach the work from a watchdog in a `Promise.race`, which the
 * work may then stop waiting for.
 */

import { setImmediate } from "node:timers/promises";

let blocks = 0;

export class Block {
  readonly #name = `leasehold block ${++blocks};`;

  run<T>(work: () => Promise<T> | T): Promise<T> {
    const named = { [this.#name]: async () => await work() };
    return (named[this.#name] as () => Promise<T>)();
  }

  /** Whether the work is waiting for the caller. */
  async awaitsCaller(): Promise<boolean> {
    // A promise that is returned takes a few turns to be linked to its function's.
    await setImmediate();
    const limit = Error.stackTraceLimit;
    Error.stackTraceLimit = Infinity;
    const trace = new Error();
    Error.stackTraceLimit = limit;
    return String(trace.stack).includes(this.#name);
  }
}

/** A stack trace stops at a promise that has no handler yet, or two. So this runs `check` anew for each handler. */
export class Checked<T> extends Promise<T> {
  static override readonly [Symbol.species] = Promise;
  readonly #check: () => Promise<void>;

  constructor(call: Promise<T>, check: () => Promise<void>) {
    super((resolve) => resolve(call));
    this.#check = check;
  }

  override then<A = T, B = never>(
    onValue?: ((value: T) => A | PromiseLike<A>) | null,
    onError?: ((error: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    return this.#wait().then(onValue, onError);
  }

  async #wait(): Promise<T> {
    try {
      return await super.then();
    } finally {
      await this.#check();
    }
  }
}
