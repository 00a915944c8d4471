/**
 * Tells a block's own work from other code that has its transaction, such as a watchdog.
 *
 * Invariant: a call is the work's own only if the very function that the block was given makes it.
 *
 * JavaScript has no threads to compare, and a timer inherits its maker's `AsyncLocalStorage`. A stack trace shows who
 * awaits a function, but a watchdog in a `Promise.race` has the same one as a helper that the work waits for to its end.
 */

type AnyFunction = (...args: never[]) => unknown;

const BLOCK = "leasehold block";
let blocks = 0;

export class Block {
  readonly #name = `${BLOCK} ${++blocks}`;
  #work: AnyFunction | undefined;

  run<A, T>(work: (argument: A) => Promise<T> | T, argument: A): Promise<T> {
    this.#work = work;
    const named = { [this.#name]: async () => await work(argument) };
    return (named[this.#name] as () => Promise<T>)();
  }

  /** Whether the work has called `method`, which is running. Other blocks may have the same work. */
  hasCalled(method: AnyFunction): boolean {
    const [caller, ...rest] = framesBelow(method);
    // An asynchronous frame only waits for the call.
    if (!this.#work || caller?.isAsync() || framesBelow(this.#work).length !== rest.length) return false;
    // Frames of the event loop come before those that wait.
    const owner = rest.find((frame) => frame.isAsync() || frame.getFunctionName()?.startsWith(BLOCK));
    return owner?.getFunctionName() === this.#name;
  }
}

/** Those that have called or await `running`. There are none unless it is on the stack. */
function framesBelow(running: AnyFunction): NodeJS.CallSite[] {
  const { stackTraceLimit, prepareStackTrace } = Error as { stackTraceLimit: number; prepareStackTrace: unknown };
  Object.assign(Error, { stackTraceLimit: Infinity, prepareStackTrace: (_: unknown, frames: unknown) => frames });
  try {
    const trace: { stack?: unknown } = {};
    Error.captureStackTrace(trace, running);
    return Array.isArray(trace.stack) ? (trace.stack as NodeJS.CallSite[]) : [];
  } finally {
    Object.assign(Error, { stackTraceLimit, prepareStackTrace });
  }
}
