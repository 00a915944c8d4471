/** Finds out what keeps every connection to an address from working. gRPC only says that the socket was closed. */

import { once } from "node:events";
import * as net from "node:net";
import * as tls from "node:tls";
import type { Endpoint } from "./connection.js";
import { Countdown } from "./time.js";

const HTTP2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const SETTINGS_FRAME = 4;
const TLS_ALERT = Buffer.of(0x15, 3);
const NOT_A_GATEWAY = "Give the address of `leasehold gateway`, whose default port is 7500";

/** Gives nothing if the trouble may pass. */
export async function diagnose({ host, port, tls: folder, probeMs }: Endpoint): Promise<string | undefined> {
  const servername = net.isIP(host) ? undefined : host;
  const socket = folder
    ? tls.connect({ host, port, servername, ALPNProtocols: ["h2"], ...folder.optionsFor(host) })
    : net.connect({ host, port });
  const patience = new Countdown(probeMs, () => socket.destroy());
  try {
    socket.on("error", () => undefined);
    socket.on(folder ? "secureConnect" : "connect", () => socket.write(HTTP2_PREFACE));
    const [answer] = (await Promise.race([once(socket, "data"), once(socket, "close")])) as unknown[];
    if (!Buffer.isBuffer(answer)) return undefined;
    if (answer.includes("LSHD")) return `that is a node's port. ${NOT_A_GATEWAY}`;
    if (answer.indexOf(TLS_ALERT) === 0) {
      return "it asks for TLS. Set `tls` or LEASEHOLD_TLS to a client folder from `leasehold certs`";
    }
    return answer[3] === SETTINGS_FRAME ? undefined : `it does not speak gRPC. ${NOT_A_GATEWAY}`;
  } catch (error) {
    const { code = "", message } = error as NodeJS.ErrnoException;
    if (!folder) return undefined;
    if ((socket as Partial<tls.TLSSocket>).authorizationError) return `its certificate is not accepted: ${message}`;
    const alert = code.split("_ALERT_")[1]?.replaceAll("_", " ").toLowerCase();
    if (alert) return `it refuses the certificate in ${folder.path}: ${alert}`;
    const isPlain = /WRONG_VERSION_NUMBER|RECORD_LAYER_FAILURE|PACKET_LENGTH_TOO_LONG/.test(code);
    return isPlain ? "it does not use TLS, but this client has `tls` or LEASEHOLD_TLS set" : undefined;
  } finally {
    patience.stop();
    socket.destroy();
  }
}
