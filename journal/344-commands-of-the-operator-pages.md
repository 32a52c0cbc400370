# The commands of the operators' and auditors' pages

Tests execute the runbooks. The other commands of these pages were run once, in the pages' order, on a consortium of 4 members and an auditor
that was founded step by step. Host names became loopback addresses, and system paths became temporary ones.

| Page | Run |
| --- | --- |
| Founding, configuration | All five steps with the example file, `found show`, `--address`, `--role`, `--aggregator-machines`, and both environment variables |
| Operations | `serve` with `--listen`, `doctor` with `--data-directory` and `--acknowledge`, `monitor` and each of its paths, `keys rotate monitor`, the installation with `constraints.txt`, and `systemd-sysusers` with `--root` |
| Governance | `status`, `propose`, `list`, `approve`, `add-node`, `set-address`, and a rotation in two commands |
| Security | `firewall`, `keys encrypt` with a passphrase file, the backup and its extraction, and both `jq` filters on the servers' output |
| Audit | `watch`, `export`, `verify`, `replay`, `impact`, `round show`, `ledger log`, and both forms of a date |

All succeeded. The backup had mode 0644 ([340](340-caveats-for-operators.md)), and the restoration did not create the home directory first.

Not run, for lack of a running systemd, a container engine or Prometheus: `systemctl`, `journalctl`, `docker build`, `docker run` and the scrape
configuration. Nor were the `chown`, `install` and `cp` into `/etc` and `/var/lib`. `serve --machine`, `register-validator`, `register-aggregator` and
the proxy variables were left to the cluster tests.
