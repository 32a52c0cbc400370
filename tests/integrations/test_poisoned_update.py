"""The runbook for a poisoned update in docs/governance.md, with real PEFT training."""

import pytest

pytest.importorskip("peft")

import torch
from peft import PeftModel, get_peft_model_state_dict
from transformers import AutoModelForCausalLM

from fedvault import RefusedError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT
from tests.integrations.training import PRETRAINED_MODEL, compute_held_out_loss, create_training_rows

POISONER = "member-03"
BATCH_SIZE, STEP_COUNT = 4, 2


def train_update(parent, member_index, scale, directory):
    torch.manual_seed(member_index)
    parent.save(directory)
    base_model = AutoModelForCausalLM.from_pretrained(PRETRAINED_MODEL)
    model = PeftModel.from_pretrained(base_model, directory, is_trainable=True)
    optimizer = torch.optim.AdamW([item for item in model.parameters() if item.requires_grad], lr=3e-3)
    for rows in create_training_rows(member_index, BATCH_SIZE * STEP_COUNT, parent.next_round).split(
        BATCH_SIZE
    ):
        optimizer.zero_grad()
        model(input_ids=rows, labels=rows).loss.backward()
        optimizer.step()
    tensors = get_peft_model_state_dict(model, save_embedding_layers=False)
    return {name: torch.lerp(torch.tensor(parent.tensors[name]), tensors[name], scale) for name in tensors}


def test_scaled_update_is_clipped_revoked_traced_and_rolled_back(pretrained_cluster, tmp_path):
    cluster, auditor, directory = pretrained_cluster, pretrained_cluster.get_client(), tmp_path / "adapter"

    def run_round(scales):
        parent = auditor.get_model()
        for index, (member, scale) in enumerate(scales.items()):
            update = train_update(parent, index, scale, directory)
            cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
        return auditor.wait_for_model(parent.next_round, TIMEOUT)

    def get_impact():
        impact = cluster.run_cli("audit", "impact", "--round", 2, "--member", POISONER)
        return impact["rounds"], impact["affects_current_parent"]

    honest = dict.fromkeys(cluster.members, 1.0)
    clean, poisoned = run_round(honest), run_round(honest | {POISONER: -100.0})
    assert [item.member for item in poisoned.manifest.inputs if item.clip_factor < 0.1] == [POISONER]
    cluster.run_round()
    assert get_impact() == ([2, 3], True)

    execute_proposal(cluster, "--revoke", 2, POISONER, "--rollback", 1, "--suspend", POISONER)
    assert get_impact() == ([2, 3], False)
    restored = cluster.get_client("member-00").get_model()
    assert (restored.fingerprint, restored.next_round) == (clean.fingerprint, 5)
    with pytest.raises(RefusedError):
        cluster.get_client(POISONER).submit_update(auditor.get_update(2, POISONER).tensors, 5)

    del honest[POISONER]
    recovered = run_round(honest)
    assert (recovered.manifest.parent, get_impact()) == (clean.fingerprint, ([2, 3], False))
    recovered_loss, *other_losses = (
        compute_held_out_loss(model, directory) for model in (recovered, clean, poisoned)
    )
    assert recovered_loss < min(other_losses)
    rounds = cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 5)["rounds"]
    assert [item["outcome"] for item in rounds] == ["model", "model", "model", "cancelled", "model"]
