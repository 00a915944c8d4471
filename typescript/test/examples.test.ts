import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { serve, startCluster } from "./support.js";

const env = { LEASEHOLD_GATEWAY: (await startCluster()).gateway, PORT: "0" };
const example = (name: string) => join(import.meta.dirname, "../examples", name);

test("the shop's webhook may come twice, and to another server", async (t) => {
  const start = () => serve(t, [example("shop.js")], process.execPath, env);
  const [first, second] = await Promise.all([start(), start()]);
  const post = async (url: string, body = "") => (await fetch(url, { method: "POST", body })).json();
  const seats = async () => (await fetch(`${second.address}/seats`)).json();

  const { reference } = (await post(`${first.address}/checkout?seat=A-17&buyer=ann`)) as { reference: string };
  first.child.kill("SIGKILL");
  assert.deepEqual(await seats(), { "A-17": "held" });
  assert.equal(await post(`${second.address}/checkout?seat=A-17&buyer=bob`), "in another basket");
  assert.equal(await post(`${second.address}/paid`, reference), "bought");
  assert.equal(await post(`${second.address}/paid`, reference), "bought");
  assert.deepEqual(await seats(), { "A-17": "sold" });
});

test("the benchmark runs, and its process ends", async () => {
  const { stdout } = await promisify(execFile)(process.execPath, [example("rate.js"), "4", "0.2"], { env });
  assert.match(stdout, /^\d+ a second/);
});
