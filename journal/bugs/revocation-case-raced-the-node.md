# A conformance case raced the node for a revocation list

**Found** by running the Go client's checks on eight busy cores. `a_gateways_old_certificate_can_be_revoked_once_…` failed once, with `forbidden` where it waited for `unavailable`.

**Cause.** The case was wrong, and the product right. `certs --revoke` also writes the list into the folders beside the authority, and the node ran from one of them. It reads its folder every 5 s.
When it did so before the client, it refused the old gateway, which passed that on.

**Fix.** The node runs from a copy, and is given the list once the clients have it. The transaction must now outlast the node's revocation too, which it used to meet only by chance.
