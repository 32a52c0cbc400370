PYTHON ?= python3
VENV ?= .venv

.PHONY: demo test lint install clean

# Without ARGS there are 40 members, whose masked rounds do not fit in 24 GB of memory.
demo: $(VENV)/.installed
	$(VENV)/bin/fedvault demo $(or $(ARGS),--privacy plaintext)

# tests/conftest.py chooses the worker count from the cores and memory.
test: $(VENV)/.installed-dev
	$(VENV)/bin/python -m pytest -n auto --dist worksteal $(ARGS)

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
