# The Helm chart, and defaults from a container

**The problem.** A team that deploys on Kubernetes had to work out zones, probes, volumes and restarts alone, and several usual choices stop this store. No Kubernetes or container engine was at hand, so each verdict below is by reasoning, except where it names the check.

## How a node learns its zone

| Option | Verdict |
|---|---|
| One StatefulSet, and the zone from its machine's label | A pod needs access to the API to read that, unless Kubernetes is recent enough to copy the label onto it |
| A StatefulSet for each zone, with rolling updates | Each rolls by itself, and none heeds a disruption budget. So every upgrade would restart a node in each zone at once, and end all holds |
| **A StatefulSet for each zone, with `OnDelete`** | Chosen. The operator restarts the nodes with a loop from the manual |

## The other choices

| Choice | Why |
|---|---|
| `/dev/shm` is an `emptyDir` in memory | It keeps the marker through a container's crash. The host's would outlast the pod too, but restricted pods may not mount that. [Orderly stops](orderly-stops.md) do without it |
| `--dir` is below the volume's root | A node makes its folder private. At the root that undoes `fsGroup`, so every mount would change all files, and the folder would count as a copy. The check fails with `--dir` at the root |
| No job runs `init` | After a loss of all volumes, a reinstall would found an empty cluster that sells every seat again |
| The default `--memory-mib` is a quarter of the limit | Connections and locks may add 82%, or 848 MiB if that is more, and the page cache counts towards the limit too. Without a limit it stays 1,024, since the machine may be shared |
| The default `--cores` is unchanged | Rust's `available_parallelism` already obeys a cgroup's quota. The check shows that |

## The check

`helm lint` knows nothing of Kubernetes' fields, and the usual validators fetch schemas. `kubectl-convert --local` decodes an object into the real types and drops what they lack, so the check compares its output with its input. It finds a misspelt `fsGroupChangePolicy`.

With the build from before orderly stops, the check passes the restarts in turn, and fails at the first new pod beside a dead node. It takes about 20 s.
