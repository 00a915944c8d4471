# The systemd unit leaves no receipts if D-Bus has stopped first

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

The unit's `ExecStop` was run against a real node, with a dead bus and without systemd. It sent no SIGUSR1, so after a reboot beside a dead node the cluster stayed down. How often a real shutdown loses that race was not measured.

**Cause.** Only read. It asks `systemctl` as the user `leasehold`, which needs D-Bus, and nothing keeps that running for longer.

**A possible fix.** Run it as root, with `ExecStop=-+`, and add `After=dbus.service`.

**Test.** `known_issues.the_systemd_unit_learns_of_a_reboot_without_d_bus`. It only reads the unit, since CI runs no systemd.
