/**
 * One gRPC stream for many transactions, since each stream and each message costs more than the rest of a checkout.
 *
 * Invariant: a stream carries under 1 MiB, which is all that a proxy may allow, for as long as another can be had at its
 * gateway to go on in.
 */

import { type ClientDuplexStream, Metadata, status, type StatusObject } from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import * as pb from "./protocol.js";
import { Stream } from "./stream.js";
import { waitAtMost } from "./time.js";

/** One fragment can take a message past this. */
const MESSAGE_BYTES = 30 << 10;
const FRAMING_BYTES = 20;
const SEAL_BYTES = 256 << 10;
const MOVE_BYTES = 900 << 10;
/** A balancer may give a new stream to any gateway, even a dead one. So a try that is slow gets another beside it. */
const MOVE_TRIES = 32;
const TRY_MS = 250;
const NAME_HEADER = "leasehold-multiplex";

type Call = ClientDuplexStream<pb.Fragments, pb.Responses>;

/** One of its gRPC streams. */
interface Leg {
  call: Call;
  /** Nothing if the gateway has not taken it. */
  name: Promise<string | undefined>;
  ended: Promise<StatusObject>;
  hasEnded: boolean;
}

export class Multiplex {
  /** It takes no more streams, and ends with its last. */
  isSealed = false;
  #leg: Leg;
  /** It is not written before the gateway has ended the other: data that waits unread can block a proxy. */
  #next: Leg | undefined;
  readonly #name: Promise<string | undefined>;
  #carried = 0;
  readonly #streams = new Map<number, Stream>();
  #opened = 0;
  readonly #turns = new Set<Stream>();
  #isWriting = false;

  constructor(readonly connection: Connection) {
    this.#leg = this.#openLeg();
    this.#leg.call.on("metadata", () => this.#streams.forEach((stream) => stream.hear()));
    this.#name = this.#leg.name;
    void this.#read();
  }

  open(member: pb.Member, leaseMs: number): Stream {
    const stream = new Stream(this, ++this.#opened, member, leaseMs);
    this.#streams.set(stream.number, stream);
    return stream;
  }

  remove(stream: Stream): void {
    this.#streams.delete(stream.number);
    this.connection.session.leave(stream.member);
    if (this.isSealed) this.seal();
  }

  seal(): void {
    this.isSealed = true;
    if (this.#streams.size === 0) this.#cancel();
  }

  giveTurn(stream: Stream): void {
    this.#turns.add(stream);
    if (!this.#isWriting) setImmediate(() => this.#write());
    this.#isWriting = true;
  }

  get #isOver(): boolean {
    return this.#leg.hasEnded || (this.isSealed && this.#streams.size === 0);
  }

  #cancel(): void {
    this.#leg.call.cancel();
    this.#next?.call.cancel();
  }

  #openLeg(headers?: Metadata): Leg {
    const call = this.connection.converse(pb.GatewayService.multiplex, headers);
    const ended = new Promise<StatusObject>((resolve) => call.on("status", resolve));
    const name = new Promise<string | undefined>((resolve) => {
      call.on("metadata", (taken) => resolve(taken.get(NAME_HEADER)[0]?.toString()));
      call.on("status", () => resolve(undefined));
    });
    const leg = { call, name, ended, hasEnded: false };
    call.on("status", () => (leg.hasEnded = true));
    return leg;
  }

  #write(): void {
    this.#isWriting = this.#turns.size > 0 && !this.#isOver;
    if (!this.#isWriting) return;
    if (this.#carried > MOVE_BYTES) {
      this.#carried = 0;
      void this.#move();
      return;
    }
    const fragments = [];
    let total = 0;
    // A stream that has more goes to the back, and so comes again.
    for (const stream of this.#turns) {
      this.#turns.delete(stream);
      const fragment = stream.nextFragment();
      fragments.push(fragment);
      total += fragment.data.length + FRAMING_BYTES;
      if (total >= MESSAGE_BYTES) break;
    }
    this.#leg.call.write({ fragments, next: "" }, () => this.#write());
    if ((this.#carried += total) > SEAL_BYTES) this.seal();
  }

  /** Goes on in a new gRPC stream, or else in the one that it has. */
  async #move(): Promise<void> {
    const [name, headers, tries] = [await this.#name, new Metadata(), new Map<Leg, Promise<void>>()];
    headers.set(NAME_HEADER, name ?? "");
    let found: { leg: Leg; next: string } | undefined;
    for (let tried = 0; name && tried < MOVE_TRIES && !found && !this.#isOver; tried++) {
      const leg = this.#openLeg(headers);
      const judge = (next?: string): void => {
        tries.delete(leg);
        if (next && !found) found = { leg, next };
        else leg.call.cancel();
      };
      tries.set(leg, leg.name.then(judge));
      await waitAtMost(TRY_MS, Promise.race(tries.values()));
    }
    for (const { call } of tries.keys()) call.cancel();
    if (found && !this.#isOver) {
      this.#next = found.leg;
      this.#leg.call.end({ fragments: [], next: found.next });
    } else {
      found?.leg.call.cancel();
      this.#write();
    }
  }

  async #read(): Promise<void> {
    this.#leg.call.on("data", ({ responses }: pb.Responses) => {
      this.connection.hear();
      for (const response of responses) this.#streams.get(response.stream)?.receive(response);
    });
    const end = await this.#leg.ended;
    this.isSealed = true;
    // The status can overtake the last messages, which are then still to be emitted.
    await new Promise(setImmediate);
    if (end.code === status.OK && this.#next) {
      [this.#leg, this.#next] = [this.#next, undefined];
      void this.#read();
      this.#write();
      return;
    }
    this.#cancel();
    for (const stream of this.#streams.values()) {
      void this.connection.diagnose(end).then((error) => stream.end(error));
    }
  }
}
