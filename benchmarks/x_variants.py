import os, sys, glob, tempfile
from pathlib import Path
from fedvault.local_cluster.bench.scenario import *
from fedvault.local_cluster.creation import create_default_settings
def usage(pid):
    f = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rsplit(")")[-1].split()
    return (int(f[11]) + int(f[12])) / 100, sum(int(l.split()[1]) for p in glob.glob(f"/proc/{pid}/task/*/status") for l in open(p) if l.startswith("voluntary")), sum(int(open(p).read().split()[1]) for p in glob.glob(f"/proc/{pid}/task/*/schedstat")) / 1e9, int(Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[12]) / 100
if __name__ == "__main__":
  with tempfile.NamedTemporaryFile() as t:
    os.environ["X_FILE"] = t.name; Path(t.name).write_text("2")
    with run_benchmark_cluster(create_default_settings(int(sys.argv[1])), None, None, 10, 60, Conditions(scale=int(sys.argv[2]))) as b:
        pids = [b.cluster.get_pid(p.name) for p in b.cluster.select_processes() if p.role == "aggregator"]
        names = ["2", *__import__("random").sample(sys.argv[3:], len(sys.argv) - 3)]
        for name, following in zip(names, names[1:] + ["2"]):
            Path(t.name).write_text(following); u = list(map(usage, pids))
            f = b.run_round(0.0); v = list(map(usage, pids))
            d = [sum(y[i] - x[i] for x, y in zip(u, v)) / len(pids) for i in range(4)]
            print(name, f"{f.round_seconds:.2f} {f.close_to_model_seconds:.2f} cpu={f.cpu_seconds['aggregator']/len(pids):.2f} loop={d[0]:.2f} switches={d[1]:.0f} runqueue={d[2]:.2f} system={d[3]:.2f}", flush=True)
