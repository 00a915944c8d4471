/**
 * Tells a block's own work from other code that has its transaction, such as a watchdog.
 *
 * Invariant: a call is the work's own only if the very function that the block was given makes it.
 *
 * JavaScript has no threads to compare, and a timer inherits its maker's `AsyncLocalStorage`. A stack trace shows who
 * awaits a function, but a watchdog in a `Promise.race` has the same one as a helper that the work waits for to its end.
 */

type AnyFunction = (...args: never[]) => unknown;

let blocks = 0;

export class Block {
  readonly #name = `leasehold block ${++blocks}`;
  #work: AnyFunction | undefined;

  run<A, T>(work: (argument: A) => Promise<T> | T, argument: A): Promise<T> {
    this.#work = work;
    const named = { [this.#name]: async () => await work(argument) };
    return (named[this.#name] as () => Promise<T>)();
  }

  /** Whether the work has called `method`, which is running. Other blocks may have the same work. */
  hasCalled(method: AnyFunction): boolean {
    const [caller, next] = framesBelow(method);
    const isBlock = (frame?: NodeJS.CallSite) => frame?.getFunctionName() === this.#name;
    // An asynchronous frame only waits for the call.
    return !!this.#work && !caller?.isAsync() && isBlock(next) && isBlock(framesBelow(this.#work)[0]);
  }
}

/** The two that called or await `running`. There are none unless it is on the stack. */
function framesBelow(running: AnyFunction): NodeJS.CallSite[] {
  const { stackTraceLimit, prepareStackTrace } = Error as { stackTraceLimit: number; prepareStackTrace: unknown };
  Object.assign(Error, { stackTraceLimit: 2, prepareStackTrace: (_: unknown, frames: unknown) => frames });
  try {
    const trace: { stack?: unknown } = {};
    Error.captureStackTrace(trace, running);
    return Array.isArray(trace.stack) ? (trace.stack as NodeJS.CallSite[]) : [];
  } finally {
    Object.assign(Error, { stackTraceLimit, prepareStackTrace });
  }
}
