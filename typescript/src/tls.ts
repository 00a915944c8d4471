/**
 * Reads a `client` folder from `leasehold certs`.
 *
 * Invariant: a certificate that `revoked.pem` has listed stays refused, whatever becomes of the file.
 */

import { X509Certificate } from "node:crypto";
import { lstatSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { checkServerIdentity, createSecureContext, type SecureContext } from "node:tls";
import { AsnConvert } from "@peculiar/asn1-schema";
import { Certificate, CertificateList, type Name } from "@peculiar/asn1-x509";
import { Invalid } from "./errors.js";

export interface TlsFolder {
  path: string;
  revoked: Revoked;
  optionsFor(host: string): { secureContext: SecureContext; checkServerIdentity: typeof checkServerIdentity };
}

export function readTlsFolder(folder: string): TlsFolder {
  const read = (name: string): string => readFileSync(join(folder, name), "utf8").replace(/^\uFEFF/, "");
  let files = "ca.pem";
  try {
    const ca = read("ca.pem");
    // Given an empty file, Node would trust the public authorities.
    new X509Certificate(ca);
    files = "revoked.pem";
    // The process may change its directory.
    const revoked = new Revoked(resolve(folder, files));
    files = "cert.pem and key.pem";
    const context = createSecureContext({ ca, cert: Buffer.from(read("cert.pem")), key: Buffer.from(read("key.pem")) });
    // Node's `crl` option would refuse every gateway of an authority that has no list yet, as during a change of authority.
    return {
      path: folder,
      revoked,
      optionsFor: (host) => ({
        secureContext: context,
        checkServerIdentity(_, peer) {
          revoked.refresh();
          if (revoked.has(peer.raw)) return new Error("it has been revoked");
          return checkServerIdentity(host, peer);
        },
      }),
    };
  } catch (cause) {
    throw new Invalid(`cannot use ${files} in ${folder} for TLS: ${String(cause)}`, { cause });
  }
}

class Revoked {
  readonly #identities = new Set<string>();
  #pem: string | undefined;
  #failure: string | undefined;

  constructor(private readonly path: string) {
    this.#read();
  }

  /** It only grows. */
  get size(): number {
    return this.#identities.size;
  }

  has(certificate: Buffer): boolean {
    const { issuer, serialNumber } = AsnConvert.parse(certificate, Certificate).tbsCertificate;
    return this.#identities.has(identity(issuer, serialNumber));
  }

  refresh(): void {
    let failure;
    try {
      this.#read();
    } catch (cause) {
      failure = `cannot use ${this.path}, so only the earlier revocations hold: ${String(cause)}`;
      if (failure !== this.#failure) process.emitWarning(failure, "LeaseholdWarning");
    }
    this.#failure = failure;
  }

  #read(): void {
    if (!lstatSync(this.path, { throwIfNoEntry: false })) return;
    const pem = readFileSync(this.path, "utf8");
    if (pem !== this.#pem) for (const one of revokedBy(pem)) this.#identities.add(one);
    this.#pem = pem;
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
  return [AsnConvert.serialize(issuer), serial].map((der) => Buffer.from(der).toString("hex")).join();
}
