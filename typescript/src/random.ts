import { randomFillSync } from "node:crypto";

const pool = new BigUint64Array(256);
let used = pool.length;

/** 64 random bits. One call of the generator serves many. */
export function randomId(): bigint {
  if (used === pool.length) {
    randomFillSync(pool);
    used = 0;
  }
  return pool[used++] as bigint;
}
