/** Keeps this thread's commits in order, whichever gateways they go through. */

let last = 0n;

export function lastCommit(): bigint {
  return last;
}

export function noteCommit(timestamp: bigint): void {
  if (timestamp > last) last = timestamp;
}
