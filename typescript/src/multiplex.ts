/**
 * One gRPC stream for many transactions, since each stream and each message costs more than the rest of a checkout.
 *
 * Invariant: a stream carries under 1 MiB, which is all that a proxy may allow, for as long as another can be had at its
 * gateway to go on in.
 *
 * Invariant: an echo leaves with the next message. It waits for no request's end, and for no search for such a stream.
 *
 * Invariant: it ends only after all its transactions, and says so in its last message. A gateway keeps the locks of a
 * stream that only breaks.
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
/** So many for each other gateway that has answered. */
const MOVE_TRIES = 32;
/** A balancer may give a new stream to any gateway, even a dead one. So a try that is slow gets another beside it. */
const TRY_MS = 250;
/** For all but the first `MOVE_TRIES`. A gateway that is stopping is never found, and writes wait meanwhile. */
const SEARCH_MS = 4000;
/** For the gateway to take the last message. gRPC drops what a cancelled call has not yet sent. */
const PARTING_MS = 1000;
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
  #next: { leg: Leg; name: string } | undefined;
  readonly #name: Promise<string | undefined>;
  #carried = 0;
  readonly #streams = new Map<number, Stream>();
  #opened = 0;
  readonly #turns = new Set<Stream>();
  readonly #echoes = new Map<Stream, bigint>();
  #isWriting = false;
  #isSearching = false;
  #hasWritten = false;
  #isParting = false;

  constructor(readonly connection: Connection) {
    this.#leg = this.#openLeg();
    this.#leg.call.on("metadata", () => this.#streams.forEach((stream) => stream.hear()));
    this.#name = this.#leg.name;
    // A lease counts from when its first message was written, which must not be before the dial.
    if (!connection.works) {
      this.#isWriting = true;
      void this.#name.then(() => this.#write());
    }
    void this.#read();
  }

  open(member: pb.Member, leaseMs: number): Stream {
    const stream = new Stream(this, ++this.#opened, member, leaseMs);
    this.#streams.set(stream.number, stream);
    return stream;
  }

  remove(stream: Stream): void {
    this.#streams.delete(stream.number);
    this.#echoes.delete(stream);
    this.connection.session.leave(stream.member);
    if (this.isSealed) this.seal();
  }

  seal(): void {
    this.isSealed = true;
    if (this.#streams.size === 0 && !this.#isParting) this.#part();
  }

  giveTurn(stream: Stream): void {
    this.#turns.add(stream);
    this.#writeSoon();
  }

  echo(stream: Stream, ping: bigint): void {
    this.#echoes.set(stream, ping);
    this.#writeSoon();
  }

  get #isOver(): boolean {
    return this.#leg.hasEnded || (this.isSealed && this.#streams.size === 0);
  }

  #part(): void {
    this.#isParting = true;
    const last = this.#leg.call.writableEnded ? this.#next?.leg : this.#leg;
    if (!last || last.hasEnded || !this.#hasWritten) {
      this.#cancel();
      return;
    }
    last.call.end({ fragments: [], pongs: {}, next: "", cancel: true });
    this.connection.session.keep(waitAtMost(PARTING_MS, last.ended).then(() => this.#cancel()));
  }

  #cancel(): void {
    this.#leg.call.cancel();
    this.#next?.leg.call.cancel();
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

  #writeSoon(): void {
    if (!this.#isWriting) setImmediate(() => this.#write());
    this.#isWriting = true;
  }

  #write(): void {
    if (this.#carried > MOVE_BYTES && !this.#isSearching) void this.#search();
    const hasData = this.#turns.size > 0 && !this.#isSearching;
    this.#isWriting = (hasData || this.#echoes.size > 0 || this.#next !== undefined) && !this.#isOver;
    if (!this.#isWriting) return;
    const message: pb.Fragments = { fragments: [], pongs: {}, next: this.#next?.name ?? "", cancel: false };
    this.#hasWritten = true;
    let total = 0;
    for (const [stream, ping] of this.#echoes) {
      if ((total += FRAMING_BYTES) >= MESSAGE_BYTES) break;
      this.#echoes.delete(stream);
      stream.noteDeparture();
      message.pongs[stream.number] = ping;
    }
    // A stream that has more goes to the back, and so comes again.
    for (const stream of hasData ? this.#turns : []) {
      if (total >= MESSAGE_BYTES) break;
      this.#turns.delete(stream);
      const fragment = stream.nextFragment();
      message.fragments.push(fragment);
      total += fragment.data.length + FRAMING_BYTES;
    }
    if (this.#next) this.#leg.call.end(message);
    else this.#leg.call.write(message, () => this.#write());
    if ((this.#carried += total) > SEAL_BYTES) this.seal();
  }

  /** For a new gRPC stream to go on in. Without one, it stays in the one that it has for good. */
  async #search(): Promise<void> {
    this.#isSearching = true;
    const [name, headers, tries] = [await this.#name, new Metadata(), new Map<Leg, Promise<void>>()];
    headers.set(NAME_HEADER, name ?? "");
    let found: { leg: Leg; name: string } | undefined;
    const [others, deadline] = [new Set<string>(), performance.now() + SEARCH_MS];
    const most = (): number => MOVE_TRIES * Math.max(1, performance.now() < deadline ? others.size : 0);
    for (let tried = 0; name && tried < most() && !found && !this.#isOver; tried++) {
      const leg = this.#openLeg(headers);
      void leg.ended.then(({ code, details }) => code === status.NOT_FOUND && others.add(details));
      const judge = (next?: string): void => {
        tries.delete(leg);
        if (next && !found) found = { leg, name: next };
        else leg.call.cancel();
      };
      tries.set(leg, leg.name.then(judge));
      await waitAtMost(TRY_MS, Promise.race(tries.values()));
    }
    for (const { call } of tries.keys()) call.cancel();
    if (found && !this.#isOver) {
      this.#next = found;
    } else {
      found?.leg.call.cancel();
      [this.#carried, this.#isSearching] = [-Infinity, false];
    }
    if (!this.#isWriting) this.#write();
  }

  async #read(): Promise<void> {
    this.#leg.call.on("data", ({ responses }: pb.Responses) => {
      this.connection.hear();
      for (const response of responses) this.#streams.get(response.stream)?.receive(response);
    });
    const drained = new Promise((resolve) => this.#leg.call.on("end", resolve));
    const end = await this.#leg.ended;
    this.isSealed = true;
    // The status can overtake the last messages, which are then still to be emitted.
    await (end.code === status.OK ? drained : new Promise(setImmediate));
    if (end.code === status.OK && this.#next) {
      [this.#leg, this.#next, this.#carried, this.#isSearching] = [this.#next.leg, undefined, 0, false];
      void this.#read();
      this.#isWriting = false;
      this.#writeSoon();
      return;
    }
    this.#cancel();
    for (const stream of this.#streams.values()) {
      void this.connection.diagnose(end).then((error) => stream.end(error));
    }
  }
}
