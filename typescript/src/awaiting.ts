/**
 * Tells a block's own work from other code that has its transaction, such as a timer.
 *
 * JavaScript has no threads to compare, and a timer inherits its maker's `AsyncLocalStorage`. But a stack trace goes on
 * through the functions that await the one that is running.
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
