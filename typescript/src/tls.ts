/**
 * Reads a `client` folder from `leasehold certs`.
 *
 * Invariant: a certificate that `revoked.pem` has listed stays refused, whatever becomes of the file.
 *
 * Invariant: files that cannot be used never replace those that can.
 */

import { verify, X509Certificate } from "node:crypto";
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
  /** By the authority that has signed the list, in PEM. That is empty if `ca.pem` lacked it. */
  readonly #revoked = new Map<string, Set<string>>();
  #list: string | undefined;
  #failure = "";

  constructor(readonly path: string) {
    this.#absolute = resolve(path);
    this.certificates = this.#readCertificates();
    this.#readList();
  }

  /** It only grows. */
  get revocations(): number {
    return [...this.#revoked.values()].reduce((sum, listed) => sum + listed.size, 0);
  }

  /**
   * It, or an intermediate authority above it. Node links a chain by names alone, so a gateway could show another
   * authority in place of the one that has passed. Only a chain whose signatures lead to `ca` counts.
   */
  isRevoked(peer: PeerCertificate, { ca }: Certificates): boolean {
    if (this.#revoked.size === 0) return false;
    const authorities = authoritiesIn(ca);
    for (let link: Chain = peer, seen = new Set<Chain>(); !seen.has(link);) {
      const [certificate, next] = [new X509Certificate(link.raw), link.issuerCertificate];
      if (this.#isListed(certificate)) return true;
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

  /** A list spares the certificates of another authority of the same name. */
  #isListed(certificate: X509Certificate): boolean {
    const { issuer, serialNumber } = AsnConvert.parse(certificate.raw, Certificate).tbsCertificate;
    const isMeant = (signer: string) =>
      !signer || isRandom(serialNumber) || certificate.verify(new X509Certificate(signer).publicKey);
    return [...this.#revoked].some(([signer, listed]) => listed.has(identity(issuer, serialNumber)) && isMeant(signer));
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
    if (pem === this.#list) return;
    for (const list of this.#using(name, () => listsIn(pem))) {
      const signer = authoritiesIn(this.certificates.ca).find((authority) => hasSigned(authority, list));
      const [key, { issuer, revokedCertificates = [] }] = [signer?.toString() ?? "", list.tbsCertList];
      for (const { userCertificate } of revokedCertificates) {
        this.#revoked.set(key, (this.#revoked.get(key) ?? new Set<string>()).add(identity(issuer, userCertificate)));
      }
    }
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

function authoritiesIn(pem: string): X509Certificate[] {
  const blocks = pem.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g) ?? [];
  return blocks.map((block) => new X509Certificate(block));
}

/** A list that is signed in another way counts by its issuer's name alone. */
function hasSigned({ publicKey }: X509Certificate, { tbsCertList, signature }: CertificateList): boolean {
  const digests = ["rsa", "ec"].includes(publicKey.asymmetricKeyType ?? "") ? ["sha256", "sha384", "sha512"] : [null];
  const signed = Buffer.from(AsnConvert.serialize(tbsCertList));
  return digests.some((digest) => verify(digest, signed, publicKey, Buffer.from(signature)));
}

function listsIn(pem: string): CertificateList[] {
  const blocks = pem.split("-----BEGIN").slice(1);
  if (blocks.length === 0) throw new Error("it holds no revocation list");
  return blocks.map((block) => {
    const base64 = /^ X509 CRL-----([^-]+)-----END/.exec(block)?.[1];
    if (!base64) throw new Error("it holds something other than whole revocation lists");
    return AsnConvert.parse(Buffer.from(base64, "base64"), CertificateList);
  });
}

function isRandom(serial: ArrayBuffer): boolean {
  return serial.byteLength >= RANDOM_SERIAL_BYTES;
}

function identity(issuer: Name, serial: ArrayBuffer): string {
  const parts = isRandom(serial) ? [serial] : [AsnConvert.serialize(issuer), serial];
  return parts.map((der) => Buffer.from(der).toString("hex")).join();
}
