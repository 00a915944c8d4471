/** A client's gateways. It uses one, drawn at random, until that fails, and then the next. */

import { randomInt } from "node:crypto";
import type { MethodDefinition } from "@grpc/grpc-js";
import { Asking } from "./asking.js";
import { Connection, type Endpoint } from "./connection.js";
import { Invalid, Overloaded, Unavailable } from "./errors.js";
import { check, clientClosed, mayBeTheGateways } from "./kinds.js";
import * as pb from "./protocol.js";
import { Countdown, now, sleep, waitAtMost } from "./time.js";
import { TlsFolder } from "./tls.js";
import { refuse, text } from "./values.js";

/** The first try is short, since the connection may be stuck while a new one would work. */
const FIRST_TRY_MS = 2000;
export const ROUND_PAUSE_MS = 50;
const CLOSE_MS = 1000;
const DIAL_MS = 10_000;
/** How long new work waits for a new connection, after the old one's gateway has failed it. */
const MOVE_MS = 1000;
/** A process that has nothing else to do ends meanwhile. */
const FOLLOW_UP_MS = 100;

export interface Question<Answer> {
  signal?: AbortSignal;
  /** Throws the error that an answer holds, so that another gateway is asked if that may help. */
  check?: (answer: Answer) => void;
}

/** In random order. */
export function endpointsOf(addresses: unknown, folder: string | undefined, timeoutMs: number): Endpoint[] {
  const tls = folder ? new TlsFolder(folder) : undefined;
  const listed = [addresses].flat().flatMap((one) => text("a gateway's address", one).match(/[^\s,]+/g) ?? []);
  if (listed.length === 0) throw new Invalid("a gateway's address is missing");
  const endpoints: Endpoint[] = [];
  const probeMs = Math.max(timeoutMs / listed.length, 3000);
  for (const address of listed) {
    const [, ipv6, name, port] = /^(?:\[([^\]]+)\]|([^:/[\]]+)):(\d+)$/.exec(address) ?? [];
    const host = ipv6 ?? name;
    if (!host || !(Number(port) > 0 && Number(port) < 2 ** 16))
      refuse("a gateway's address", "like host:7500 or [::1]:7500", address);
    endpoints.splice(randomInt(endpoints.length + 1), 0, { address, host, port: Number(port), tls, probeMs });
  }
  return endpoints;
}

export class Gateways {
  /** What must end before the client closes: its open transactions and watches. */
  readonly users = new Set<{ close(): Promise<void> | void }>();
  /** The one in use comes first. */
  readonly #connections: Connection[];
  readonly #retired = new Set<Connection>();
  readonly #dials = new Map<Connection, { successor: Connection; ended: Promise<void> }>();
  #failedAt = -Infinity;
  /** By their latest failures. */
  readonly #setUpWrongly = new Set<Endpoint>();
  readonly #questions = new Set<Promise<unknown>>();
  #feeds: Gateways | undefined;
  #closing: Promise<void> | undefined;
  #closed = false;
  #isFollowingUp = false;

  constructor(
    endpoints: Endpoint[],
    readonly timeoutMs: number,
  ) {
    this.#connections = endpoints.map((endpoint) => new Connection(endpoint));
  }

  /** The same on other connections, for watches' streams. At a proxy, one that is unread can block its connection. */
  get feeds(): Gateways {
    return (this.#feeds ??= new Gateways(
      this.#connections.map(({ endpoint }) => endpoint),
      this.timeoutMs,
    ));
  }

  /** Transactions leave that gateway too. */
  moveFeedOn(connection: Connection, error: unknown): void {
    const own = this.#connections[0];
    if (connection === this.feeds.#connections[0] && connection.endpoint === own?.endpoint) this.moveOn(own);
    this.feeds.moveOn(connection, error);
  }

  get size(): number {
    return this.#connections.length;
  }

  checkOpen(): void {
    if (this.#closing) throw clientClosed();
  }

  /** The connection for a call that is about to start. */
  current(): Connection {
    const connection = this.#connections[0];
    if (this.#closed || !connection) throw clientClosed();
    // Calls that are aborted sooner than they would time out must not keep the client on a dead gateway.
    connection.expectWord(this.timeoutMs / 2, () => this.moveOn(connection, connection.silence()));
    if (connection.isCrowded) void this.#dialSuccessor(connection);
    return connection;
  }

  /** Ask it before `current`. Await `moved` then, so that the call gets a new connection if that comes soon. */
  isMoving(): boolean {
    if (this.#connections[0]?.isOutdated && !this.#closed) this.#takeUpFiles(this.#connections[0]);
    return this.#dials.size > 0 && now() < this.#failedAt + MOVE_MS;
  }

  async moved(): Promise<void> {
    const dial = this.#connections[0] && this.#dials.get(this.#connections[0]);
    if (dial) await waitAtMost(this.#failedAt + MOVE_MS - now(), dial.ended);
  }

  /** For watches, of which hundreds may open at once. While it gives anything, await that and ask again. */
  nextConnection(): Promise<void> | undefined {
    const connection = this.#connections[0];
    if (this.#closed || !connection?.isFull) return undefined;
    const leftMs = (connection.filledAt ??= now()) + this.timeoutMs - now();
    return leftMs > 0 ? waitAtMost(leftMs, this.#dialSuccessor(connection)) : undefined;
  }

  /** Makes a call in the place of those that were aborted, which would have shown whether the gateway works. */
  followUp(call: () => Promise<void>): void {
    if (this.#isFollowingUp) return;
    this.#isFollowingUp = true;
    setTimeout(() => {
      if (!this.#closing) void call().finally(() => (this.#isFollowingUp = false));
    }, FOLLOW_UP_MS).unref();
  }

  /** The calls that are open go on under the old certificate. */
  #takeUpFiles(connection: Connection): void {
    const successor = this.#dials.get(connection)?.successor;
    if (connection.hasLostAuthority || !connection.works) {
      this.#replace(connection, new Connection(connection.endpoint));
    } else if (successor?.isOutdated) {
      successor.close();
    } else if (!successor) {
      void this.#dialSuccessor(connection);
      // The gateway may refuse the new files for long, so only the first dial is waited for.
      if (!connection.hasAwaitedRenewal) this.#failedAt = now();
      connection.hasAwaitedRenewal = true;
    }
  }

  /** A connection that works is replaced only once the new one does, since its name may no longer resolve. */
  #dialSuccessor(connection: Connection): Promise<void> {
    const dial = this.#dials.get(connection);
    if (dial) return dial.ended;
    const successor = new Connection(connection.endpoint);
    const ended = new Promise<void>((resolve) => {
      successor.client.waitForReady(Date.now() + Math.min(this.timeoutMs, DIAL_MS), (failure) => {
        this.#dials.delete(connection);
        if (failure || !this.#replace(connection, successor)) successor.close();
        resolve();
      });
    });
    this.#dials.set(connection, { successor, ended });
    return ended;
  }

  #replace(connection: Connection, successor: Connection): boolean {
    const place = this.#connections.indexOf(connection);
    if (place < 0 || this.#closed) return false;
    this.#connections[place] = successor;
    this.#retired.add(connection);
    connection.retire(() => this.#retired.delete(connection));
    return true;
  }

  /**
   * Later calls go to the next gateway, and to this one on a new connection. The calls that are open go on.
   * An error of this gateway's setup is made transient, unless all the others have one too.
   */
  moveOn(connection: Connection, error?: unknown): void {
    if (!(error instanceof Unavailable) || error.transient) {
      this.#setUpWrongly.delete(connection.endpoint);
    } else if (this.#setUpWrongly.add(connection.endpoint).size < this.size) {
      error.transient = true;
      error.message += " (another gateway may work, or come back)";
    }
    const place = this.#connections.indexOf(connection);
    if (place < 0 || this.#closed) return;
    this.#connections.push(...this.#connections.splice(place, 1));
    if (!connection.works) {
      this.#replace(connection, new Connection(connection.endpoint));
    } else if (!this.#dials.has(connection)) {
      this.#failedAt = now();
      void this.#dialSuccessor(connection);
    }
  }

  /** Asks each gateway in turn until the timeout. */
  ask<Request, Answer>(
    method: MethodDefinition<Request, Answer>,
    request: Request,
    question: Question<Answer> = {},
  ): Promise<Answer> {
    const asking = this.#goRound(method, request, question);
    const forget = (): boolean => this.#questions.delete(asking);
    this.#questions.add(asking);
    asking.then(forget, forget);
    return asking;
  }

  /** Gives the time that is sure to be left. If that is under half of the answer's, it asks once more. */
  async extend(request: pb.ExtendHoldRequest, signal?: AbortSignal): Promise<number> {
    for (const isLast of [false, true]) {
      const began = now();
      const { leftMs } = await this.ask(pb.GatewayService.extendHold, request, { signal, check });
      const sureMs = Math.floor(began + leftMs - now());
      if (sureMs > (isLast ? 0 : leftMs / 2)) return sureMs;
    }
    throw new Unavailable("the gateway's answers take longer than the hold has left", { transient: true });
  }

  close(): Promise<void> {
    return (this.#closing ??= this.#close());
  }

  async #close(): Promise<void> {
    await Promise.all([...this.users].map(async (user) => user.close()));
    // The calls that this has interrupted now ask what became of them.
    await sleep(0);
    const partings = [...this.#connections, ...this.#retired].map(({ session }) => session.part());
    await waitAtMost(CLOSE_MS, Promise.allSettled([...this.#questions, ...partings]));
    this.#closed = true;
    for (const connection of [...this.#connections, ...this.#retired]) connection.close();
    for (const { successor } of this.#dials.values()) successor.close();
    await this.#feeds?.close();
  }

  async #goRound<Request, Answer>(
    method: MethodDefinition<Request, Answer>,
    request: Request,
    { signal, check }: Question<Answer>,
  ): Promise<Answer> {
    const total = new Countdown(this.timeoutMs, () => undefined);
    const asking = new Asking(method, request, Math.min(FIRST_TRY_MS, this.timeoutMs / 2));
    signal?.addEventListener("abort", asking.cancel);
    try {
      for (let tries = 1, refusals = 0; ; tries++) {
        if (this.isMoving()) await this.moved();
        signal?.throwIfAborted();
        const connection = this.current();
        try {
          const answer = await asking.on(connection, total.leftMs);
          check?.(answer);
          return answer;
        } catch (error) {
          signal?.throwIfAborted();
          if (!mayBeTheGateways(error) && !(error instanceof Overloaded)) throw error;
          this.moveOn(connection, error);
          refusals = error.transient ? 0 : refusals + 1;
          if (refusals >= this.size || total.leftMs <= ROUND_PAUSE_MS) throw error;
        }
        if (tries % this.size === 0) await sleep(ROUND_PAUSE_MS, signal);
      }
    } finally {
      total.stop();
      signal?.removeEventListener("abort", asking.cancel);
      asking.cancel();
    }
  }
}
