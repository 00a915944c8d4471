# The judge of prelocks missed a request that was already waiting

**Found by** seed 2 of `sick`, after a change of timing: "passed over a key which it had only prelocked".

**Cause.** The judge was wrong. A weak prelock gives way to a call that may not wait, and the judge allowed that only if such a request had *arrived* since the prelock.
This one had arrived 42 ms before, and was waiting for word of the row's last holder. That holder's rollback woke it just after the prelock was granted, so it took the row, and the prelock's owner rightly passed over it.

**Fix.** The judge also counts another transaction that was *granted* the key in that time. A request that came earlier and got nothing still excuses nothing.
