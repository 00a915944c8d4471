/** A real cluster for each test file, and gateways and proxies for single tests. */

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions } from "leasehold";

export const BINARY = process.env.LEASEHOLD_BINARY ?? assert.fail("set LEASEHOLD_BINARY, or run typescript/check");

const folder = mkdtempSync(join(tmpdir(), "leasehold-"));

// A file that times out is sent SIGTERM, and must not leave its servers behind.
const children: ChildProcess[] = [];
process.on("SIGTERM", () => process.exit(1));
process.on("exit", () => children.forEach((child) => child.kill()));

/** A key, or a prefix, that no other test uses. */
export const fresh = (): string => `${randomUUID()}/`;
export const texts = (values: (Buffer | null)[]): (string | null)[] => values.map((value) => value?.toString() ?? null);

export async function eventually(condition: () => unknown): Promise<void> {
  const deadline = Date.now() + 30_000;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `waited in vain for ${String(condition)}`);
    await sleep(20);
  }
}

/** Starts a program that prints where it listens. */
export async function serve(t: TestContext, words: string[], program = BINARY, env = {}): Promise<Server> {
  const child = spawn(program, words, { stdio: ["ignore", "pipe", "ignore"], env: { ...process.env, ...env } });
  children.push(child);
  t.after(() => child.kill("SIGKILL"));
  for await (const line of createInterface(child.stdout)) {
    return { child, address: line.replace(/^Listening on (.*)\.$/, "$1") };
  }
  throw new Error(`${words.join(" ")} has ended`);
}

export interface Server {
  child: ChildProcess;
  address: string;
}

export function open(t: TestContext, gateways: string | string[], options?: ClientOptions): Client {
  const db = new Client(gateways, options);
  t.after(() => db.close());
  return db;
}

export async function startCluster(): Promise<{ db: Client; gateway: string; endpoints: string }> {
  const up = spawn(BINARY, ["up", "--dir", join(folder, "up"), "--shards", "4", "--port", "0"], { stdio: "ignore" });
  const ended = once(up, "exit");
  children.push(up);
  let manifest: { gateway?: { address: string }; nodes?: { address: string }[] } = {};
  await eventually(() => {
    assert.equal(up.exitCode, null);
    try {
      manifest = JSON.parse(readFileSync(join(folder, "up", "cluster.json"), "utf8")) as typeof manifest;
    } catch {
      // It has yet to be written.
    }
    return manifest.gateway;
  });
  const gateway = manifest.gateway?.address ?? "";
  const db = new Client(gateway);
  after(async () => {
    await db.close();
    up.kill();
    await ended;
    rmSync(folder, { recursive: true });
  });
  await db.put("ready", "");
  return { db, gateway, endpoints: (manifest.nodes ?? []).map((node) => node.address).join() };
}

/** A TCP proxy whose connections can be cut without being closed. */
export class Proxy {
  address = "";
  target = "";
  readonly #pairs: [near: Socket, far: Socket][] = [];

  static async to(t: TestContext, target: string): Promise<Proxy> {
    const proxy = new Proxy();
    proxy.target = target;
    const server = createServer({ noDelay: true, allowHalfOpen: true }, (near) => {
      const far = connect({ host: "127.0.0.1", port: Number(proxy.target.split(":")[1]), noDelay: true });
      for (const socket of [near, far]) socket.on("error", () => near.destroy());
      proxy.#pairs.push([near, far]);
      near.pipe(far).pipe(near);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    proxy.address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
    t.after(() => {
      server.close();
      proxy.reset();
    });
    return proxy;
  }

  get accepted(): number {
    return this.#pairs.length;
  }

  /** The present connections lose the gateway's messages. */
  loseAnswers(): void {
    for (const [near, far] of this.#pairs) far.unpipe(near);
  }

  reset(): void {
    for (const socket of this.#pairs.flat()) socket.destroy();
  }
}
