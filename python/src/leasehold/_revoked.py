"""The certificates that `revoked.pem` shuts out, each by its issuer and serial number."""

from collections.abc import Hashable

from cryptography import x509

_BEGIN = b"-----BEGIN"


def listed_in(pem: bytes) -> set[Hashable]:
    """Takes any number of lists, one after another. Raises `ValueError` if there is anything else."""
    lists = [x509.load_pem_x509_crl(_BEGIN + part) for part in pem.split(_BEGIN)[1:]]
    if not lists:
        raise ValueError("it holds no revocation list, in PEM")
    return {(one.issuer, entry.serial_number) for one in lists for entry in one}


def identity(der: bytes) -> Hashable:
    certificate = x509.load_der_x509_certificate(der)
    return certificate.issuer, certificate.serial_number
