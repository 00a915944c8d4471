"""See conformance/with-cluster."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.servers import start_cluster

with tempfile.TemporaryDirectory() as folder, start_cluster(Path(folder, "up"), "--nodes", "1") as cluster:
    status = subprocess.call(sys.argv[1:], env=os.environ | {"LEASEHOLD_GATEWAY": cluster.gateway, "LEASEHOLD_TLS": ""})
sys.exit(status)
