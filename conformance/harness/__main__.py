import argparse
import os
import signal
import sys

parser = argparse.ArgumentParser(prog="conformance/run", description="Checks clients of the gateway.")
parser.add_argument("leasehold", help="the path of the `leasehold` program")
parser.add_argument("drivers", nargs="+", metavar="driver", help="a command that starts a driver, as one argument")
parser.add_argument("-k", default="", metavar="PATTERN", help="only the cases whose names match")
parser.add_argument("--known-issues", metavar="CLIENT", help="also expect this shipped client's open bugs to show")
parser.add_argument("--jobs", type=int, default=os.environ.get("CONFORMANCE_JOBS"), help="how many cases run at once")
parser.add_argument("-v", "--verbose", action="store_true", help="name every case, with its time")
arguments = parser.parse_args()
os.environ["LEASEHOLD_BINARY"] = os.path.realpath(arguments.leasehold)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

from harness.runner import main  # noqa: E402

sys.exit(main(arguments.drivers, arguments.k, arguments.jobs, arguments.verbose, arguments.known_issues))
