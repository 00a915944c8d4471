"""The certificates that `revoked.pem` shuts out, each by its issuer and serial number."""

import contextlib
from collections.abc import Hashable
from typing import cast

from cryptography import exceptions, x509
from cryptography.hazmat.primitives.asymmetric.types import CertificateIssuerPublicKeyTypes

_BEGIN = b"-----BEGIN"
_LEAST_RANDOM_SERIAL = 1 << 55
"""One of eight bytes was drawn at random, so it counts in any issuer's list."""


class Revoked:
    """It only grows."""

    def __init__(self) -> None:
        self._signers: dict[Hashable, set[x509.Certificate | None]] = {}
        """For each entry, the authorities whose lists have it. `None` is one that `ca.pem` lacked."""

    def __bool__(self) -> bool:
        return bool(self._signers)

    def add(self, pem: bytes, authorities: bytes) -> None:
        """Takes any number of lists, one after another. Raises `ValueError` if there is anything else."""
        lists = [x509.load_pem_x509_crl(_BEGIN + part) for part in pem.split(_BEGIN)[1:]]
        if not lists:
            raise ValueError("it holds no revocation list, in PEM")
        for one in lists:
            signer = _signer_of(one, authorities)
            for entry in one:
                self._signers.setdefault(_identity(one.issuer, entry.serial_number), set()).add(signer)

    def has(self, der: bytes) -> bool:
        """A list spares the certificates of another authority of the same name."""
        certificate = x509.load_der_x509_certificate(der)
        signers = self._signers.get(_identity(certificate.issuer, certificate.serial_number), ())
        is_random = certificate.serial_number >= _LEAST_RANDOM_SERIAL
        return any(is_random or signer is None or _may_have_issued(signer, certificate) for signer in signers)


def _signer_of(listed: x509.CertificateRevocationList, authorities: bytes) -> x509.Certificate | None:
    with contextlib.suppress(ValueError, TypeError, exceptions.UnsupportedAlgorithm):
        for authority in x509.load_pem_x509_certificates(authorities):
            if listed.is_signature_valid(cast(CertificateIssuerPublicKeyTypes, authority.public_key())):
                return authority
    return None


def _may_have_issued(authority: x509.Certificate, certificate: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except exceptions.InvalidSignature:
        return False
    except (ValueError, TypeError, exceptions.UnsupportedAlgorithm):
        pass
    return True


def _identity(issuer: x509.Name, serial: int) -> Hashable:
    return serial if serial >= _LEAST_RANDOM_SERIAL else (issuer, serial)


def is_issued_by(der: bytes, authorities: bytes) -> bool:
    for authority in x509.load_pem_x509_certificates(authorities):
        with contextlib.suppress(ValueError, TypeError, exceptions.InvalidSignature):
            x509.load_der_x509_certificate(der).verify_directly_issued_by(authority)
            return True
    return False
