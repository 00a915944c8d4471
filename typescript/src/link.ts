/**
 * A transaction's way to a gateway: one stream, and `Finish` at any gateway once that has failed.
 *
 * Invariant: every stream of a piece of work has a higher `attempt`, so the store ends what an earlier one left in its way.
 */

import { Unavailable } from "./errors.js";
import type { Gateways } from "./gateways.js";
import * as pb from "./protocol.js";
import { type Answer, encode, Stream } from "./stream.js";
import { Countdown, now, waitAtMost } from "./time.js";

/** How long a rollback waits for its own gateway, and then for the others. */
const ROLLBACK_MS = 1000;
/** A gateway sends no ping until a stream's first message is whole, so a larger one goes behind the options. */
const FIRST_BYTES = 4 << 10;

/** A proxy refuses the streams that cross the end of its connection, or that it has sent to a gateway that has stopped. */
const SPARE_TRIES = 2;

export type Call = Partial<pb.Request>;

export class Link {
  token = "";
  resumed: pb.Resumed | undefined;
  waited: pb.Waited | undefined;
  readonly #options: pb.Options;
  #stream: Stream | undefined;
  #wasAnswered = false;
  #isClosed = false;
  /** `Finish` frees the locks, even if the stream still works. */
  #isFinished = false;
  /** A gateway has said that the transaction has ended, so nothing is left to roll back. */
  #isDecided = false;

  /** The attempts of one piece of work share their `options`. */
  constructor(
    readonly gateways: Gateways,
    options: pb.Options,
  ) {
    this.#options = options;
  }

  get lockWaitMs(): number | undefined {
    return this.#options.lockWaitMs;
  }

  get isSerializable(): boolean {
    return this.#options.serializable;
  }

  get leaseLost(): boolean {
    return this.#isFinished || (this.#wasAnswered && now() >= (this.#stream?.goodUntil ?? -Infinity));
  }

  /** Sends the messages of one call. Rejects only if the stream has failed, which ends the transaction. */
  async exchange(messages: Call[]): Promise<Answer> {
    const { timeoutMs } = this.gateways;
    const answer = await (this.#stream
      ? this.#send(this.#stream, messages.map(encode), timeoutMs)
      : this.#open(messages));
    this.#wasAnswered = true;
    this.token = answer.token || this.token;
    this.waited = answer.waited;
    this.resumed ??= answer.resumed;
    this.#isDecided ||= answer.ended !== undefined;
    if ((answer.error ?? answer.ended)?.tryAnotherGateway && this.#stream)
      this.gateways.moveOn(this.#stream.connection);
    return answer;
  }

  /** What this call gets, or has got unheard. Rejects if no gateway can say. */
  finish(call: "commit" | "rollback" | "giveBack" | "detach"): Promise<Answer> {
    this.#isFinished = true;
    return this.gateways.ask(pb.GatewayService.finish, { token: this.token, resumed: this.resumed, [call]: {} });
  }

  /** Says whether its own stream has soon answered `done`. */
  async end(call: "rollback" | "giveBack"): Promise<boolean> {
    const stream = this.#stream;
    if (!stream || !this.token || this.#isDecided) return false;
    const answer = await this.#send(stream, [encode({ [call]: {} })], this.#hasteMs).catch(() => undefined);
    this.#isDecided = answer?.done !== undefined;
    return this.#isDecided;
  }

  /** Waits only for a moment, and then leaves it to the background, and in the end to the lease. */
  async giveBackElsewhere(): Promise<void> {
    if (this.token && !this.#isDecided) await waitAtMost(this.#hasteMs, this.finish("giveBack"));
  }

  /** Breaks the stream, for good. */
  close(): void {
    this.#isClosed = true;
    this.#stream?.cancel();
  }

  get #hasteMs(): number {
    return Math.min(this.gateways.timeoutMs / 2, ROLLBACK_MS);
  }

  /**
   * Until a gateway has answered, the application has seen nothing, so another gateway or a new connection can start
   * afresh. They share the timeout, from the last word of any: each may be silent for half of what is left.
   */
  async #open([first = {}, ...rest]: Call[]): Promise<Answer> {
    const { timeoutMs, size } = this.gateways;
    const waiting = (rest.at(-1) ?? first).lock ?? (rest.at(-1) ?? first).take;
    let total: Countdown | undefined;
    try {
      for (let others = size - 1; ; others--) {
        if (this.gateways.isMoving()) await this.gateways.moved();
        if (this.#isClosed) throw new Unavailable("the stream was cancelled");
        total ??= new Countdown(timeoutMs, () => undefined);
        const stream = (this.#stream = this.gateways.current().session.open(this.#options.leaseMs));
        this.#options.member = stream.member;
        const [body, options] = [encode(first), encode({ options: this.#options })];
        this.#options.attempt++;
        // Messages that are joined read as one. A resume and a rerun count only in the first.
        const isApart = body.length > FIRST_BYTES && first.resume === undefined && !first.rerun;
        const messages = [...(isApart ? [options, body] : [Buffer.concat([options, body])]), ...rest.map(encode)];
        const [began, share] = [now(), others > 0 ? 2 : 1];
        try {
          return await this.#send(stream, messages, total.leftMs / share, timeoutMs / share);
        } catch (error) {
          const hasSpare = others > -SPARE_TRIES && !stream.connection.isSilent;
          const mayGoOn = (others > 0 || hasSpare || stream.mayBeginAgain) && !this.#isClosed;
          if (!(mayGoOn && error instanceof Unavailable && error.transient)) throw error;
        }
        if (stream.heardAt !== undefined) {
          if (waiting?.waitMs) waiting.waitMs = Math.max(Math.round(waiting.waitMs - (stream.heardAt - began)), 1);
          total.stop();
          total = new Countdown(timeoutMs / 2, () => undefined);
        }
      }
    } finally {
      total?.stop();
    }
  }

  async #send(stream: Stream, messages: Buffer[], firstMs: number, patienceMs = firstMs): Promise<Answer> {
    try {
      return await stream.exchange(messages, firstMs, patienceMs);
    } catch (error) {
      if (this.#isClosed) this.gateways.followUp(() => this.#askForTimestamp());
      else this.gateways.moveOn(stream.connection, error);
      throw error;
    }
  }

  async #askForTimestamp(): Promise<void> {
    const link = new Link(this.gateways, { ...this.#options, traceparent: "", runId: undefined });
    this.gateways.users.add(link);
    await link.exchange([{ startTs: {} }]).catch(() => undefined);
    this.gateways.users.delete(link);
    link.close();
  }
}
