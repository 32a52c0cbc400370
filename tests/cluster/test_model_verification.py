"""What `model verify` says about a file that is not the certified one."""

from safetensors.numpy import save_file

from fedvault.adapters.directory import WEIGHTS_FILE


def test_equal_tensors_in_another_encoding_are_not_called_another_model(cluster, tmp_path):
    model = cluster.get_client().get_model()
    model.save(tmp_path)
    for offset, expected in ((0, "has the tensors of model 0"), (1, "is not model 0")):
        tensors = {name: tensor + offset for name, tensor in model.tensors.items()}
        save_file(tensors, tmp_path / WEIGHTS_FILE, metadata={"format": "pt"})
        result = cluster.run_cli("model", "verify", tmp_path, "--round", 0, expected_status=1)
        assert expected in result["message"]
