import assert from "node:assert/strict";
import { appendFileSync, cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import * as lh from "leasehold";
import { cli, folder, open, serve } from "./support.js";

test("TLS checks both sides, and a certificate's limits hold", async (t) => {
  const [ours, theirs, used] = [`${folder}/ours`, `${folder}/theirs`, `${folder}/used`];
  for (const dir of [ours, theirs]) await cli("certs", "--dir", dir, "--host", "127.0.0.1");
  await cli("certs", "--dir", ours, "--role", "client", "--name", "map", "--read-only");
  cpSync(ours, used, { recursive: true });
  const listen = ["--listen", "127.0.0.1:0", "--tls"];
  const node = await serve(t, ["node", "--dir", `${folder}/node`, ...listen, `${used}/node`]);
  await cli("init", "--nodes", node.address, "--replicas", "1", "--tls", `${ours}/operator`);
  const { address } = await serve(t, ["gateway", "--endpoints", node.address, ...listen, `${used}/gateway`]);
  t.after(() => rmSync(folder, { recursive: true, maxRetries: 5 }));
  const get = (tls?: string, at = address) => open(t, at, { tls }).get("seat");

  await open(t, address, { tls: `${ours}/client` }).put("seat", "ann");
  assert.equal(String(await get(`${ours}/map`)), "ann");
  await assert.rejects(open(t, address, { tls: `${ours}/map` }).put("seat", "bob"), lh.Forbidden);
  await assert.rejects(get(), /uses TLS/);
  await assert.rejects(get(`${theirs}/client`), /certificate/);
  await assert.rejects(get(`${ours}/client`, address.replace("127.0.0.1", "localhost")), /altnames/);
  assert.throws(() => get(ours), { name: "Invalid", message: /ca\.pem/ });

  // In a change of authority, only one of the two has a list at first.
  await cli("certs", "--dir", theirs, "--revoke", "gateway");
  cpSync(`${theirs}/revoked.pem`, `${used}/client/revoked.pem`);
  appendFileSync(`${used}/client/ca.pem`, readFileSync(`${theirs}/client/ca.pem`));
  assert.equal(String(await get(`${used}/client`)), "ann");
  await cli("certs", "--dir", ours, "--revoke", "gateway");
  appendFileSync(`${used}/client/revoked.pem`, readFileSync(`${ours}/revoked.pem`));
  await assert.rejects(get(`${used}/client`), /revoked/);
  writeFileSync(`${used}/client/revoked.pem`, "");
  assert.throws(() => get(`${used}/client`), { name: "Invalid", message: /revoked\.pem/ });
});
