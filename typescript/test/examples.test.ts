import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { eventually, serve, startCluster } from "./support.js";

const env = { LEASEHOLD_GATEWAY: (await startCluster()).gateway, PORT: "0" };
const example = (name: string) => join(import.meta.dirname, "../examples", name);

test("the shop's webhook may come twice, and to another server", async (t) => {
  const start = () => serve(t, [example("shop.js")], process.execPath, env);
  const [first, second] = await Promise.all([start(), start()]);
  const post = async (path: string, body = "", { address } = second) =>
    (await fetch(address + path, { method: "POST", body })).json();
  const get = async (path: string) => (await fetch(second.address + path)).json();
  type Basket = { seats: string[]; reference: string };

  const three = (await post("/checkout?buyer=ann&count=3", "", first)) as Basket;
  first.child.kill("SIGKILL");
  assert.deepEqual(await get("/seats"), { "A-01": "held", "A-02": "held", "A-03": "held" });
  assert.equal(await post("/checkout?buyer=bob&count=38"), "there are not so many seats side by side");
  const { reference } = (await post("/remove?seat=A-02", three.reference)) as Basket;
  await eventually(async () => !("A-02" in ((await get("/seats")) as object)));
  assert.deepEqual(((await post("/checkout?buyer=bob")) as Basket).seats, ["A-02"]);
  assert.ok(((await post("/extend", reference)) as { leftMs: number }).leftMs > 800_000);
  assert.match(String(await post("/paid", three.reference)), /refund/);
  assert.equal(await post("/paid", reference), "bought");
  assert.equal(await post("/paid", reference), "bought");
  assert.match(String(await post("/paid", three.reference)), /refund/);
  assert.deepEqual(await get("/seats"), { "A-01": "sold", "A-02": "held", "A-03": "sold" });
  assert.deepEqual(await get("/tickets?buyer=ann"), ["A-03", "A-01"]);
});

test("the benchmark runs, and its process ends", async () => {
  const { stdout } = await promisify(execFile)(process.execPath, [example("rate.js"), "4", "0.2"], { env });
  assert.match(stdout, /^\d+ a second/);
});
