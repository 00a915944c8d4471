/**
 * A scan that is read a page at a time, while its transaction goes on writing.
 *
 * Invariant: it gives the rows that the transaction saw when it began.
 *
 * Each page shows the writes that were sent before it. So a row that is still to come is read before it is first written.
 */

import type * as pb from "./protocol.js";
import type { Row } from "./values.js";

export class PagedScan {
  isDone = false;
  /** What is still to come. */
  readonly #rest: pb.Scan;
  /** What such rows were before they were written. */
  readonly #earlier = new Map<string, Row>();

  /** `writesShown` is how many writes the transaction has made so far. */
  constructor(
    scan: pb.Scan,
    readonly writesShown: number,
  ) {
    this.#rest = { ...scan, onePage: true };
  }

  /** Whether the row must be given to `keep` before it is written. */
  needs(key: Buffer): boolean {
    return this.#isToCome(key) && !this.#earlier.has(key.toString("latin1"));
  }

  keep(row: Row): void {
    this.#earlier.set(row.key.toString("latin1"), row);
  }

  request(): pb.Scan {
    // Rows that were written since do not count.
    const { limit } = this.#rest;
    return { ...this.#rest, limit: limit && limit + BigInt(this.#earlier.size) };
  }

  /** The next rows, from the answer to `request`. */
  page(found: Row[], rest: Buffer | undefined): Row<Buffer>[] {
    if (rest) this.#rest[this.#rest.reverse ? "end" : "start"] = rest;
    else this.isDone = true;
    const { limit } = this.#rest;
    const rows = this.#asEarlier(found).filter((row): row is Row<Buffer> => row.value !== null);
    if (limit === undefined) return rows;
    rows.splice(Number(limit));
    this.#rest.limit = limit - BigInt(rows.length);
    this.isDone ||= this.#rest.limit === 0n;
    return rows;
  }

  #asEarlier(found: Row[]): Row[] {
    if (this.#earlier.size === 0) return found;
    const rows = found.filter(({ key }) => !this.#earlier.has(key.toString("latin1")));
    for (const [name, row] of this.#earlier) {
      if (!this.#isToCome(row.key) && this.#earlier.delete(name)) rows.push(row);
    }
    return rows.sort((a, b) => a.key.compare(b.key) * (this.#rest.reverse ? -1 : 1));
  }

  #isToCome(key: Buffer): boolean {
    const { start, end } = this.#rest;
    return !this.isDone && key.compare(start) >= 0 && (!end || key.compare(end) < 0);
  }
}
