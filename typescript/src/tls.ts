/** Reads a `client` folder from `leasehold certs`. */

import { X509Certificate } from "node:crypto";
import { lstatSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { checkServerIdentity, createSecureContext, type SecureContext } from "node:tls";
import { AsnConvert } from "@peculiar/asn1-schema";
import { Certificate, CertificateList, type Name } from "@peculiar/asn1-x509";
import { Invalid } from "./errors.js";

export interface TlsFolder {
  path: string;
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
    const hasList = lstatSync(join(folder, files), { throwIfNoEntry: false });
    const revoked = new Set(hasList ? revokedBy(read(files)) : []);
    files = "cert.pem and key.pem";
    const context = createSecureContext({ ca, cert: Buffer.from(read("cert.pem")), key: Buffer.from(read("key.pem")) });
    // Node's `crl` option would refuse every gateway of an authority that has no list yet, as during a change of authority.
    return {
      path: folder,
      optionsFor: (host) => ({
        secureContext: context,
        checkServerIdentity(_, peer) {
          const { issuer, serialNumber } = AsnConvert.parse(peer.raw, Certificate).tbsCertificate;
          if (revoked.has(identity(issuer, serialNumber))) return new Error("it has been revoked");
          return checkServerIdentity(host, peer);
        },
      }),
    };
  } catch (cause) {
    throw new Invalid(`cannot use ${files} in ${folder} for TLS: ${String(cause)}`, { cause });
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
