# The systemd unit left no receipts if D-Bus had stopped first

**Found by** an independent tester (a model), on real processes of 0.5.0.

The unit's `ExecStop` was run against a real node, with a dead bus and without systemd. It sent no SIGUSR1, so after a reboot beside a dead node the cluster stayed down.

**Cause.** It asked `systemctl` as the user `leasehold`, which needs D-Bus. Only root may use systemd's own socket.

**Fix.** `ExecStop=-+` runs that one command as root. `After=dbus.service` would not help a server that has no D-Bus.

**Test.** `deploy/check` only reads and verifies the unit. No real shutdown has been run, since CI has no running systemd.
