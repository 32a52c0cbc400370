import os, sys, shutil, time, multiprocessing
from benchmarks.repair import *
from fedvault.local_cluster.bench.scenario import Conditions
from fedvault.local_cluster.bench.topology import override_aggregators
from fedvault.local_cluster.emulation.profile import load_profile
def copy(a, b):
    shutil.copytree(a, b, symlinks=True, copy_function=lambda s, d: os.link(s, d) if str(s).endswith(".shard") else os.path.isfile(s) and shutil.copy2(s, d))
if __name__ == "__main__":
    count, nodes, scale, rounds = map(int, sys.argv[1:5]); t0 = time.time()
    settings = override_aggregators(ConsortiumSettings(tuple(MemberSettings(f"member-{i:02}", storage_nodes=nodes) for i in range(count))), "members", None)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as snap, run_benchmark_cluster(settings, None, None, rounds, 60, Conditions(profile=load_profile("equal"), scale=scale)) as b:
        for _ in range(rounds):
            if time.time() < t0 + 95: f = b.run_round(0.0)
        print("history", b.next_round, f.round_seconds, round(time.time() - t0), flush=True)
        for child in multiprocessing.active_children(): child.kill()
        c = b.cluster; root = c.auditor_home.parents[1]; time.sleep(1.5)
        control.stop_processes(c, grace_seconds=0)
        dirs = [p for p in root.iterdir() if p.is_dir()]
        for p in dirs: copy(p, Path(snap, p.name))
        for variant in sys.argv[5:]:
            if time.time() > t0 + 270: break
            os.environ["X_REPAIRS"], os.environ["X_MIN"] = variant.split(",")
            control.start_processes(c, timeout=60)
            with ExitStack() as stack:
                o = Operator(b, stack); region = o.config.members[5].region
                names = [n for n, m in o.owners.items() if m.region == region]
                o.connect_owners(names); n = o.count_shards(names)
                control.stop_processes(c, names, grace_seconds=0)
                w = o.start_watching(n); s = time.time(); o.set_states(names, "lost"); commits = w.result()
                times = [at for at, _, k in commits for _ in range(k)]
                a, z = times[len(times) // 5], times[4 * len(times) // 5]
                links = len({m.name for m in o.owners.values() if m.region != region})
                rate = sum(a < x <= z for x in times) * b.genesis.update_length / max(z - a, .01) / 1e6 / links
                peak = max(int(l.split()[1]) for name in o.owners if name not in names for l in open(f"/proc/{c.get_pid(name)}/status") if l.startswith("VmHWM"))
                print(variant, f"blobs={len(times)} shards={n} links={links} s={times[-1]-s:.1f} 20%={a-s:.1f} 80%={z-s:.1f} rate={rate:.0f} MB={peak*1.024/1000:.0f} t={time.time()-t0:.0f}", flush=True)
            control.stop_processes(c, grace_seconds=0)
            for p in dirs: shutil.rmtree(p); copy(Path(snap, p.name), p)
