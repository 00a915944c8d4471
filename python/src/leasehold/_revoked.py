"""The certificates that `revoked.pem` shuts out, each by its issuer and serial number."""

import contextlib
from collections.abc import Hashable

from cryptography import exceptions, x509

_BEGIN = b"-----BEGIN"
_LEAST_RANDOM_SERIAL = 1 << 55
"""One of eight bytes was drawn at random, so it counts in any issuer's list."""


def listed_in(pem: bytes) -> set[Hashable]:
    """Takes any number of lists, one after another. Raises `ValueError` if there is anything else."""
    lists = [x509.load_pem_x509_crl(_BEGIN + part) for part in pem.split(_BEGIN)[1:]]
    if not lists:
        raise ValueError("it holds no revocation list, in PEM")
    return {_identity(one.issuer, entry.serial_number) for one in lists for entry in one}


def identity(der: bytes) -> Hashable:
    certificate = x509.load_der_x509_certificate(der)
    return _identity(certificate.issuer, certificate.serial_number)


def _identity(issuer: x509.Name, serial: int) -> Hashable:
    return serial if serial >= _LEAST_RANDOM_SERIAL else (issuer, serial)


def has_no_intermediate(der: bytes, authorities: bytes) -> bool:
    for authority in x509.load_pem_x509_certificates(authorities):
        with contextlib.suppress(ValueError, TypeError, exceptions.InvalidSignature):
            x509.load_der_x509_certificate(der).verify_directly_issued_by(authority)
            return True
    return False
