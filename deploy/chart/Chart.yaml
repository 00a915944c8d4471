apiVersion: v2
name: leasehold
description: A sharded, replicated, transactional key-value store whose row locks are leases
version: 0.5.0
appVersion: "0.5.0"
kubeVersion: ">=1.30.0-0"
