/** One gRPC stream for many transactions, since each stream and each message costs more than the rest of a checkout. */

import type { ClientDuplexStream, StatusObject } from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import * as pb from "./protocol.js";
import { Stream } from "./stream.js";

/** One fragment can take a message past this. */
const MESSAGE_BYTES = 30 << 10;
const FRAMING_BYTES = 20;

export class Multiplex {
  /** It takes no more streams, and ends with its last. */
  isSealed = false;
  readonly #call: ClientDuplexStream<pb.Fragments, pb.Responses>;
  readonly #streams = new Map<number, Stream>();
  #opened = 0;
  readonly #turns = new Set<Stream>();
  #isWriting = false;

  constructor(readonly connection: Connection) {
    this.#call = connection.converse(pb.GatewayService.multiplex);
    this.#call.on("metadata", () => this.#streams.forEach((stream) => stream.hear()));
    this.#call.on("data", ({ responses }: pb.Responses) => {
      connection.hear();
      for (const response of responses) this.#streams.get(response.stream)?.receive(response);
    });
    this.#call.on("status", (status) => {
      this.isSealed = true;
      // The status can overtake the last messages, which are then still to be emitted.
      setImmediate(() => this.#break(status));
    });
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
    if (this.#streams.size === 0) this.#call.cancel();
  }

  giveTurn(stream: Stream): void {
    this.#turns.add(stream);
    if (!this.#isWriting) setImmediate(() => this.#write());
    this.#isWriting = true;
  }

  #write(): void {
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
    this.#isWriting = fragments.length > 0 && !(this.isSealed && this.#streams.size === 0);
    if (this.#isWriting) this.#call.write({ fragments }, () => this.#write());
  }

  #break(status: StatusObject): void {
    for (const stream of this.#streams.values()) {
      void this.connection.diagnose(status).then((error) => stream.end(error));
    }
  }
}
