# 786. A server's IP address changes

**Found by** a model that recreated public bug reports of similar systems. [532](532-outdated-addresses.md) had fixed the other two faults of addresses.

**Symptom.** A validator's host got a new IP address, and its DNS name followed. A minute later the validator still listened only on the old address, and had logged nothing.

**Cause.** Every server resolved its own name once, at its start.

**Fix.** A server with a host name looks it up every 10 s, and also listens on each new address that the machine has. It keeps the earlier listeners, since peers may have cached those addresses.

**Test.** `test_server_listens_on_the_new_ip_address_of_its_host_name`. **Cost.** One lookup every 10 s for each server that has a name.
