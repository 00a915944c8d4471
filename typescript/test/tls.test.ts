import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BINARY, open, Proxy, serve } from "./support.js";

/** A client that has used one gateway, at an address that now leads to another with a new certificate. */
async function renewal(t: TestContext) {
  const folder = mkdtempSync(join(tmpdir(), "leasehold-"));
  const certs = (...words: string[]) => execFileSync(BINARY, ["certs", "--dir", join(folder, "certs"), ...words]);
  const tls = (name: string) => ["--tls", join(folder, "certs", name)];
  const listen = ["--listen", "127.0.0.1:0"];
  certs("--host", "127.0.0.1");
  certs("--role", "gateway", "--name", "renewed", "--host", "127.0.0.1");
  const node = await serve(t, ["node", "--dir", join(folder, "node"), ...listen, ...tls("node")]);
  execFileSync(BINARY, ["init", "--nodes", node.address, "--replicas", "1", ...tls("operator")]);
  const gateway = (name: string) => serve(t, ["gateway", "--endpoints", node.address, ...listen, ...tls(name)]);
  const old = await gateway("gateway");
  const way = await Proxy.to(t, old.address);
  const db = open(t, way.address, { tls: join(folder, "certs", "client"), leaseMs: 60_000, timeoutMs: 60_000 });
  await db.put("seat", "free");

  way.target = (await gateway("renewed")).address;
  async function stopOld(): Promise<void> {
    const accepted = way.accepted;
    old.child.kill("SIGTERM");
    while (way.accepted === accepted) await sleep(500).then(() => db.get("seat").catch(() => undefined));
  }
  return { certs, stopOld, way, db };
}

test("revoking a stopping gateway's certificate ends only the transactions there", async (t) => {
  const { certs, stopOld, db } = await renewal(t);
  const atTheOldOne = db.transaction(async (first) => {
    await first.lock(["other"]);
    await stopOld();
    await db.transaction(async (second) => {
      await second.lock(["seat"]);
      certs("--revoke", "gateway");
      await sleep(3000);
      second.put("seat", "ann");
    });
    await first.get("price");
  });
  await assert.rejects(atTheOldOne);
  assert.equal(String(await db.get("seat")), "ann");
});

test("revoking its successor's certificate ends no transaction at a stopping gateway", async (t) => {
  const { certs, stopOld, db } = await renewal(t);
  await db.transaction(async (first) => {
    await first.lock(["seat"]);
    await stopOld();
    const atTheNewOne = db.transaction(async (second) => {
      await second.lock(["other"]);
      certs("--revoke", "renewed");
      await sleep(3000);
      await second.get("price");
    });
    await assert.rejects(atTheNewOne);
    await first.get("price");
    first.put("seat", "ann");
  });
});

test("revoking a replaced certificate ends no transaction", async (t) => {
  const { certs, way, db } = await renewal(t);
  way.reset();
  // The idle client must see the close by itself. A call that failed would give it a new channel.
  for (let turn = 0; turn < 20; turn++) await sleep(25);
  const sale = db.transaction(async (txn) => {
    await txn.lock(["seat"]);
    // This also writes the list into the client's folder.
    certs("--revoke", "gateway");
    await sleep(3000);
    return txn.get("seat");
  });
  assert.equal(String(await sale), "free");
});
