/** One gRPC channel to one gateway, and the calls that are open on it. */

import type { EventEmitter } from "node:events";
import { isIP } from "node:net";
import { Readable } from "node:stream";
import type { PeerCertificate } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import { diagnose } from "./diagnosis.js";
import { Forbidden, Incompatible, Invalid, type LeaseholdError, Overloaded, Unavailable } from "./errors.js";
import { Session } from "./session.js";
import { Countdown, now } from "./time.js";
import type { Certificates, TlsFolder } from "./tls.js";

const REVIEW_MS = 1000;
/** Proxies allow 100 streams on a connection, and gRPC makes any more wait. */
const [CROWD, MOST_STREAMS] = [64, 96];

const OPTIONS: grpc.ChannelOptions = {
  // Or a new channel would share the connection of the one that it replaces.
  "grpc.use_local_subchannel_pool": 1,
  // Clients spread over the addresses of a name.
  "grpc.service_config": '{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}',
  // Neither http_proxy and its like, nor a DNS record, has a say in where calls go or whether they are repeated.
  "grpc.enable_http_proxy": 0,
  "grpc.service_config_disable_resolution": 1,
  "grpc.enable_retries": 0,
  // A write that fits in this buffer counts as done at once, even without retries. Echoes would wait behind all of it.
  "grpc.per_rpc_retry_buffer_size": 16 << 10,
  "grpc.enable_channelz": 0,
  "grpc-node.flow_control_window": 4 << 20,
};

const STATUSES: Partial<Record<grpc.status, typeof LeaseholdError>> = {
  [grpc.status.INVALID_ARGUMENT]: Invalid,
  [grpc.status.OUT_OF_RANGE]: Invalid,
  [grpc.status.PERMISSION_DENIED]: Forbidden,
  [grpc.status.FAILED_PRECONDITION]: Incompatible,
};

export interface Endpoint {
  address: string;
  host: string;
  port: number;
  tls: TlsFolder | undefined;
  /** How long a diagnosis may take: this gateway's share of the timeout. */
  probeMs: number;
}

export class Connection {
  readonly session: Session = new Session(this, () => new Connection(this.endpoint));
  heardAt = -Infinity;
  /** A call has timed out on it. */
  isSilent = false;
  hasAwaitedRenewal = false;
  /** When it was first full. A timeout later it takes streams past its limit, since no other can be had. */
  filledAt: number | undefined;
  readonly #calls = new Set<grpc.Call>();
  /** The calls that may last long. */
  #streams = 0;
  #client: grpc.Client | undefined;
  #certificates: Certificates | undefined;
  #unanswered: Countdown | undefined;
  #diagnosis: Promise<string | undefined> | undefined;
  #onIdle: (() => void) | undefined;
  #review: NodeJS.Timeout | undefined;
  /** The certificates that the channel has taken. It does not say which of those connections are still open. */
  #peers = new Map<string, PeerCertificate>();
  /** Those of the channel on which each call began. */
  readonly #peersOf = new WeakMap<grpc.Call, Map<string, PeerCertificate>>();

  constructor(readonly endpoint: Endpoint) {}

  get address(): string {
    return this.endpoint.address;
  }

  /** Connects at its first use. */
  get client(): grpc.Client {
    const state = this.#client?.getChannel().getConnectivityState(false);
    // Or its next connection would end if the last one's certificate were revoked.
    if (state === grpc.connectivityState.IDLE && this.#peers.size > 0) this.#replaceChannel();
    if (this.#client) return this.#client;
    const { address, host, tls } = this.endpoint;
    const credentials = tls ? this.#secure(tls) : grpc.ChannelCredentials.createInsecure();
    // gRPC would send an IP address as the TLS server name, which Node deprecates. The credentials check the real host.
    const name = isIP(host) && { "grpc.ssl_target_name_override": "gateway.invalid" };
    // Without the scheme, a host called `unix` would be taken for one.
    return (this.#client = new grpc.Client(`dns:///${address}`, credentials, { ...OPTIONS, ...name }));
  }

  get works(): boolean {
    return !this.isSilent && this.#client?.getChannel().getConnectivityState(false) === grpc.connectivityState.READY;
  }

  /** The TLS files have changed since it was made. gRPC's channel keeps the old ones, even when it dials again. */
  get isOutdated(): boolean {
    return this.#client !== undefined && this.#certificates !== this.endpoint.tls?.certificates;
  }

  /** More than an addition has changed `ca.pem`. */
  get hasLostAuthority(): boolean {
    return this.endpoint.tls?.certificates.ca.includes(this.#certificates?.ca ?? "") === false;
  }

  get isCrowded(): boolean {
    return this.#streams >= CROWD;
  }

  get isFull(): boolean {
    return this.#streams >= MOST_STREAMS;
  }

  converse<Sent, Received>(
    { path, requestSerialize, responseDeserialize }: grpc.MethodDefinition<Sent, Received>,
    headers = new grpc.Metadata(),
  ): grpc.ClientDuplexStream<Sent, Received> {
    return this.track(this.client.makeBidiStreamRequest(path, requestSerialize, responseDeserialize, headers));
  }

  /** Keeps the channel open until the call has ended. */
  track<Call extends grpc.Call>(call: Call): Call {
    const streams = Number(call instanceof Readable);
    this.#streams += streams;
    this.#calls.add(call);
    this.#peersOf.set(call, this.#peers);
    (call as EventEmitter).on("error", () => undefined); // Its status says the same.
    call.on("metadata", () => this.hear());
    call.on("status", () => {
      this.#streams -= streams;
      this.#calls.delete(call);
      if (this.#calls.size === 0) this.#onIdle?.();
    });
    return call;
  }

  /** Calls back unless the gateway says something by then, even if the calls that it owes have been cancelled. */
  expectWord(ms: number, silent: () => void): void {
    this.#unanswered ??= new Countdown(ms, silent);
  }

  hear(): number {
    this.#unanswered?.stop();
    this.#unanswered = undefined;
    return (this.heardAt = now());
  }

  silence(): Unavailable {
    this.isSilent = true;
    return new Unavailable(`gateway ${this.address} has fallen silent`, { transient: true });
  }

  explain({ code, details }: Pick<grpc.StatusObject, "code" | "details">): LeaseholdError {
    const message = `gateway ${this.address}: ${details.trim() || "the stream was closed"}`;
    const Lasting = STATUSES[code];
    if (Lasting) return new Lasting(message);
    if (code === grpc.status.RESOURCE_EXHAUSTED) return new Overloaded(message, { transient: true });
    if (code !== grpc.status.UNIMPLEMENTED) return new Unavailable(message, { transient: true });
    const why = "that gRPC server is not a Leasehold gateway, or is too old: upgrade the gateways first";
    return new Unavailable(`gateway ${this.address}: ${why}`);
  }

  /** Like `explain`, but finds out why the gateway has never been heard. Calls that fail together share that. */
  async diagnose(status: Pick<grpc.StatusObject, "code" | "details">): Promise<LeaseholdError> {
    const error = this.explain(status);
    const isObscure = error instanceof Unavailable && status.code !== grpc.status.CANCELLED && this.heardAt < 0;
    const cause = isObscure && (await (this.#diagnosis ??= diagnose(this.endpoint)));
    return cause ? new Unavailable(`gateway ${this.address}: ${cause}`) : error;
  }

  /** Closes it once its calls have ended. No more may be started. */
  retire(closed: () => void): void {
    this.#unanswered?.stop();
    this.#onIdle = () => {
      this.session.stop();
      this.#closeChannel();
      closed();
    };
    if (this.#calls.size === 0) this.#onIdle();
  }

  close(): void {
    this.session.stop();
    this.#unanswered?.stop();
    for (const call of this.#calls) call.cancel();
    this.#closeChannel();
  }

  #closeChannel(client = this.#client, review = this.#review): void {
    clearInterval(review);
    client?.close();
  }

  /** The calls that are open go on, as they do at a gateway that is stopping. */
  #replaceChannel(): void {
    const [client, review] = [this.#client, this.#review];
    const ends = this.#callsAt(this.#peers).map((call) => new Promise((ended) => call.on("status", ended)));
    void Promise.all(ends).then(() => this.#closeChannel(client, review));
    this.#client = undefined;
  }

  /** Credentials for a channel, which from then on is watched for gateways that have been revoked. */
  #secure(tls: TlsFolder): grpc.ChannelCredentials {
    tls.refresh();
    const certificates = (this.#certificates = tls.certificates);
    const { secureContext, checkServerIdentity } = tls.optionsFor(this.endpoint.host);
    const peers = (this.#peers = new Map<string, PeerCertificate>());
    let reviewed = tls.revocations;
    this.#review = setInterval(() => {
      tls.refresh();
      if (tls.revocations === reviewed) return;
      reviewed = tls.revocations;
      if (![...peers.values()].some((peer) => tls.isRevoked(peer, certificates))) return;
      if (peers === this.#peers) this.#startAfresh();
      for (const call of this.#callsAt(peers)) call.cancel();
    }, REVIEW_MS).unref();
    return grpc.ChannelCredentials.createFromSecureContext(secureContext, {
      checkServerIdentity(host, peer) {
        const refusal = checkServerIdentity(host, peer);
        if (!refusal) peers.set(peer.fingerprint256, peer);
        return refusal;
      },
    });
  }

  #callsAt(peers: Map<string, PeerCertificate>): grpc.Call[] {
    return [...this.#calls].filter((call) => this.#peersOf.get(call) === peers);
  }

  #startAfresh(): void {
    this.#replaceChannel();
    this.#unanswered?.stop();
    this.#unanswered = this.#diagnosis = undefined;
    this.heardAt = -Infinity;
  }
}
