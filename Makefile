PYTHON ?= python3
VENV ?= .venv

.PHONY: demo test test-quick lint install clean

demo: $(VENV)/.installed
	$(VENV)/bin/fedvault demo $(ARGS)

# tests/conftest.py chooses the worker count from the cores and memory.
test: $(VENV)/.installed-dev
	$(VENV)/bin/python -m pytest -n auto --dist worksteal $(ARGS)

# The real rounds come first, because they take longest.
QUICK_TESTS = \
	tests/cluster/test_masked_round.py::test_members_get_the_mean_of_updates_that_the_store_has_only_masked \
	tests/cluster/test_aggregator.py::test_round_closes_at_the_deadline_without_the_late_member \
	tests/cluster/test_faulty_members.py::test_scaled_update_is_clipped \
	$(addprefix tests/unit/,ledger masking shards aggregation formats governance consensus/test_simplex.py \
		adapters/test_reader.py test_layers.py test_links.py test_pages.py test_purity.py)

test-quick: $(VENV)/.installed-dev
	$(VENV)/bin/python -m pytest -q -n 4 --dist worksteal $(QUICK_TESTS) $(ARGS)

lint: $(VENV)/.installed-dev
	$(VENV)/bin/ruff check
	$(VENV)/bin/ruff format --check
	$(VENV)/bin/mypy

install: $(VENV)/.installed

clean:
	rm -rf $(VENV)

$(VENV)/.installed: pyproject.toml constraints.txt
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "fedvault needs Python 3.11 or later: use make PYTHON=python3.11")'
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/python -m pip install --quiet --disable-pip-version-check -c constraints.txt -e .
	@touch $@

$(VENV)/.installed-dev: $(VENV)/.installed
	$(VENV)/bin/python -m pip install --quiet --disable-pip-version-check -c constraints.txt -e '.[dev]'
	@touch $@
