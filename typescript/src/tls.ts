/**
 * Reads a `client` folder from `leasehold certs`.
 *
 * Invariant: a certificate that `revoked.pem` has listed stays refused, whatever becomes of the file.
 *
 * Invariant: files that cannot be used never replace those that can.
 */

import { X509Certificate } from "node:crypto";
import { lstatSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { checkServerIdentity, createSecureContext, type PeerCertificate, type SecureContext } from "node:tls";
import { AsnConvert } from "@peculiar/asn1-schema";
import { Certificate, CertificateList, type Name } from "@peculiar/asn1-x509";
import { Invalid } from "./errors.js";

/** A serial number of so many bytes was drawn at random, so it counts in any issuer's list. */
const RANDOM_SERIAL_BYTES = 8;

/** Replaced whenever the files are. */
export interface Certificates {
  ca: string;
  cert: string;
  key: string;
  context: SecureContext;
}

interface Chain {
  raw: Buffer;
  issuerCertificate?: Chain;
}

export class TlsFolder {
  certificates: Certificates;
  /** The process may change its directory. */
  readonly #absolute: string;
  readonly #revoked = new Set<string>();
  #list: string | undefined;
  #failure = "";

  constructor(readonly path: string) {
    this.#absolute = resolve(path);
    this.certificates = this.#readCertificates();
    this.#readList();
  }

  /** It only grows. */
  get revocations(): number {
    return this.#revoked.size;
  }

  /**
   * It, or an intermediate authority above it. Node links a chain by names alone, so a gateway could show another
   * authority in place of the one that has passed. Only a chain whose signatures lead to `ca` counts.
   */
  isRevoked(peer: PeerCertificate, { ca }: Certificates): boolean {
    if (this.#revoked.size === 0) return false;
    const blocks = ca.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g) ?? [];
    const authorities = blocks.map((block) => new X509Certificate(block));
    for (let link: Chain = peer, seen = new Set<Chain>(); !seen.has(link);) {
      const { issuer, serialNumber } = AsnConvert.parse(link.raw, Certificate).tbsCertificate;
      if (this.#revoked.has(identity(issuer, serialNumber))) return true;
      const [certificate, next] = [new X509Certificate(link.raw), link.issuerCertificate];
      if (authorities.some(({ publicKey }) => certificate.verify(publicKey))) return false;
      if (!next || !certificate.verify(new X509Certificate(next.raw).publicKey)) break;
      seen.add(link);
      link = next;
    }
    return true;
  }

  /** Node's `crl` option would refuse every gateway of an authority that has no list yet, as in a change of authority. */
  optionsFor(host: string): { secureContext: SecureContext; checkServerIdentity: typeof checkServerIdentity } {
    const { certificates } = this;
    return {
      secureContext: certificates.context,
      checkServerIdentity: (_, peer) => {
        this.refresh();
        return this.isRevoked(peer, certificates) ? new Error("it has been revoked") : checkServerIdentity(host, peer);
      },
    };
  }

  /** Takes up the files that are usable. */
  refresh(): void {
    let failure = "";
    for (const read of [
      () => (this.certificates = this.#readCertificates(this.certificates)),
      () => this.#readList(),
    ]) {
      try {
        read();
      } catch (error) {
        failure += `: ${(error as Error).message}`;
      }
    }
    if (failure && failure !== this.#failure) {
      process.emitWarning(`keeping the earlier TLS files${failure}`, "LeaseholdWarning");
    }
    this.#failure = failure;
  }

  #readCertificates(earlier?: Certificates): Certificates {
    const [ca, cert, key] = [this.#read("ca.pem"), this.#read("cert.pem"), this.#read("key.pem")];
    if (ca === earlier?.ca && cert === earlier.cert && key === earlier.key) return earlier;
    // Given an empty file, Node would trust the public authorities.
    this.#using("ca.pem", () => new X509Certificate(ca));
    // The authority may be an intermediate one.
    const options = { ca, cert: Buffer.from(cert), key: Buffer.from(key), allowPartialTrustChain: true };
    return { ca, cert, key, context: this.#using("cert.pem and key.pem", () => createSecureContext(options)) };
  }

  #readList(): void {
    const name = "revoked.pem";
    if (!this.#using(name, () => lstatSync(join(this.#absolute, name), { throwIfNoEntry: false }))) return;
    const pem = this.#read(name);
    if (pem !== this.#list) for (const one of this.#using(name, () => revokedBy(pem))) this.#revoked.add(one);
    this.#list = pem;
  }

  #read(name: string): string {
    return this.#using(name, () => readFileSync(join(this.#absolute, name), "utf8").replace(/^\uFEFF/, ""));
  }

  #using<Result>(files: string, work: () => Result): Result {
    try {
      return work();
    } catch (cause) {
      throw new Invalid(`cannot use ${files} in ${this.path} for TLS: ${String(cause)}`, { cause });
    }
  }
}

function revokedBy(pem: string): string[] {
  const blocks = pem.split("-----BEGIN").slice(1);
  if (blocks.length === 0) throw new Error("it holds no revocation list");
  return blocks.flatMap((block) => {
    const base64 = /^ X509 CRL-----([^-]+)-----END/.exec(block)?.[1];
    if (!base64) throw new Error("it holds something other than whole revocation lists");
    const list = AsnConvert.parse(Buffer.from(base64, "base64"), CertificateList).tbsCertList;
    return (list.revokedCertificates ?? []).map((entry) => identity(list.issuer, entry.userCertificate));
  });
}

function identity(issuer: Name, serial: ArrayBuffer): string {
  const parts = serial.byteLength < RANDOM_SERIAL_BYTES ? [AsnConvert.serialize(issuer), serial] : [serial];
  return parts.map((der) => Buffer.from(der).toString("hex")).join();
}
