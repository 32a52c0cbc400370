"""The steps of docs/founding.md, with one directory for each organization and a port for each server."""

import shutil

from tests.cluster.harness import SMALL_MODEL, run_cli

MEMBERS = ["north", "east", "south", "west"]
MASKED_CONFIG = "[aggregation]\n[storage]\nparity_shards = 1\n" + "".join(
    f'[[members]]\nname = "{name}"\nweight = {weight}\n' for weight, name in enumerate(MEMBERS, 1)
)
PLAINTEXT_CONFIG = MASKED_CONFIG.replace(
    "[storage]", 'privacy = "plaintext"\naggregators = ["north"]\n[storage]'
)
NEUTRALS = ["notary", "registry", "university"]


def found_consortium(root, base_port, inspectors=()):
    shared, model = root / "shared", ("--model", SMALL_MODEL)
    shared.mkdir()

    def run_step(name, *arguments):
        (root / name).mkdir(exist_ok=True)
        return run_cli("found", *arguments, "--home", "home", "--json", cwd=root / name).json

    for index, name in enumerate(MEMBERS):
        options = ("--host", "127.0.0.1", "--base-port", base_port + 3 * index, "--storage-nodes", 1)
        run_step(name, "member", "--name", name, "--region", f"region-{name}", *options)
    run_step("audit", "auditor", "--name", "audit")
    for port, name in enumerate(inspectors, base_port + 3 * len(MEMBERS)):
        run_step(name, "inspector", "--name", name, "--host", "127.0.0.1", "--port", port)
    public_files = [
        shutil.copy(root / name / "home/public.json", shared / f"{name}.json")
        for name in [*MEMBERS, "audit", *inspectors]
    ]
    (shared / "consortium.toml").write_text(MASKED_CONFIG if inspectors else PLAINTEXT_CONFIG)
    run_cli(
        "found",
        "draft",
        *public_files,
        "--config",
        "consortium.toml",
        *model,
        "--output",
        "draft",
        cwd=shared,
    )
    consortium_id = run_step("audit", "keys", shared / "draft", "--output", shared / "proposal")[
        "consortium_id"
    ]
    approvals = [shared / f"{name}.approval" for name in MEMBERS]
    for name, approval in zip(MEMBERS, approvals, strict=True):
        run_step(name, "approve", shared / "proposal", *model, "--output", approval)
    run_cli("found", "merge", "proposal", *approvals, "--output", "genesis.json", cwd=shared)
    for name in MEMBERS:
        run_step(name, "install", shared / "genesis.json", *model, "--data-directory", "validator")
    for name in ("audit", *inspectors):
        assert run_step(name, "install", shared / "genesis.json")["consortium_id"] == consortium_id
    return shared
