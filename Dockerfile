# One image for every command. docs/operations.md has the mounts.
FROM python:3.13-slim AS build
WORKDIR /build
COPY pyproject.toml constraints.txt README.md ./
COPY src src
RUN python -m venv /opt/fedvault && /opt/fedvault/bin/pip install --quiet --no-cache-dir -c constraints.txt .

FROM python:3.13-slim
COPY --from=build /opt/fedvault /opt/fedvault
RUN useradd --uid 7400 --user-group --no-create-home fedvault \
    && install -d -o fedvault -g fedvault -m 700 /var/lib/fedvault
ENV PATH=/opt/fedvault/bin:$PATH FEDVAULT_HOME=/etc/fedvault CACHE_DIRECTORY=/var/cache/fedvault
USER 7400:7400
ENTRYPOINT ["fedvault"]
CMD ["--help"]
