"""The certificates that `revoked.pem` shuts out."""

from cryptography import x509

_BEGIN = b"-----BEGIN"


class Revoked:
    def __init__(self, pem: bytes) -> None:
        """Takes any number of lists, one after another. Raises `ValueError` if there is anything else."""
        lists = [x509.load_pem_x509_crl(_BEGIN + part) for part in pem.split(_BEGIN)[1:]]
        if not lists:
            raise ValueError("it holds no revocation list, in PEM")
        self._entries = {(one.issuer, entry.serial_number) for one in lists for entry in one}

    def __contains__(self, der: object) -> bool:
        assert isinstance(der, bytes)
        certificate = x509.load_der_x509_certificate(der)
        return (certificate.issuer, certificate.serial_number) in self._entries
