#!/bin/sh
# Usage: export_release.sh DIRECTORY, in the root of a clone.
# Writes release 0.1's package, so that this directory's scripts measure it with PYTHONPATH=DIRECTORY.
set -eu
output_directory=${1:?usage: export_release.sh DIRECTORY}
package=$output_directory/fedvault
release_commit=a4e2dce
# The benchmark's traffic and checks, in the release's package layout.
benchmark_commit=5f5cf32

mkdir -p "$output_directory"
mkdir "$package"
git archive "$release_commit:src/fedvault" | tar -x -C "$package"
git archive "$benchmark_commit:src/fedvault" adapters/synthetic.py cli/bench cluster/emulation cluster/ports.py |
    tar -x -C "$package"
cp src/fedvault/local_cluster/bench/traffic.py "$package/cli/bench/"

# The names that the scripts import resolve to the release's modules and classes.
cat > "$package/local_cluster.py" <<'END'
from pathlib import Path

__path__ = [str(Path(__file__).with_name(name)) for name in ("cluster", "cli", "adapters")]
END
echo "SimulatedAuditor = Auditor" >> "$package/cli/bench/auditor.py"
echo "SimulatedMember = Member" >> "$package/cli/bench/member.py"
