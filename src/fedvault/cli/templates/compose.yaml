# Save as compose.yaml. Build the image with `docker build -t fedvault .` in a checkout.
# uid 7400 must own the three directories on the host.
name: fedvault
services:
  servers:
    image: fedvault
    pull_policy: never
    command:
      - serve
      - all
      - --data-directory=/var/lib/fedvault
      - --listen=0.0.0.0:7400
      - --monitor=0.0.0.0:7390
    # For an archive, this file sets FEDVAULT_ARCHIVE, FEDVAULT_ARCHIVE_ENDPOINT and FEDVAULT_ARCHIVE_CREDENTIALS.
    env_file:
      - path: archive.env
        required: false
    ports:
      # FEDVAULT_PORT is the port of the address on the ledger.
      - "${FEDVAULT_PORT:-7400}:7400"
      - "127.0.0.1:7390:7390"
    volumes:
      - /etc/fedvault:/etc/fedvault
      - /var/lib/fedvault:/var/lib/fedvault
      # The proofs of past epochs, which must outlast an old copy of the data directory.
      - /var/cache/fedvault:/var/cache/fedvault
    restart: unless-stopped
    stop_grace_period: 30s
    read_only: true
    tmpfs: [/tmp]
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536
      core: 0
    # Equal limits disable swap, which would hold keys and an inspector's seeds.
    mem_limit: ${FEDVAULT_MEMORY:-16g}
    memswap_limit: ${FEDVAULT_MEMORY:-16g}
